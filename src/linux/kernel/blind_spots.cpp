#include "linux/kernel/blind_spots.hpp"

namespace tidemesh::os {
namespace {

constexpr size_t kMostRoutes = 1024;  // in each table

struct OthersRoute {
  uint8_t type;

  bool refuses() const { return type == RTN_BLACKHOLE || type == RTN_UNREACHABLE || type == RTN_PROHIBIT; }
};

using Table = std::map<Prefix, OthersRoute>;

class Survey {
 public:
  Survey(Netlink& netlink, const Prefix& pool, const std::vector<OthersRule>& others, Cover& cover);

  void cover_misread_tables();

 private:
  const Table& table(uint32_t number);
  void ask_mesh_first(const Rule& before);

  Netlink& netlink_;
  const Prefix pool_;
  Cover& cover_;
  std::vector<OthersRule> rules_;  // that may apply to a phone's packet, after the one for local addresses
  std::map<uint32_t, Table> tables_;
};

Survey::Survey(Netlink& netlink, const Prefix& pool, const std::vector<OthersRule>& others, Cover& cover)
    : netlink_(netlink), pool_(pool), cover_(cover) {
  bool past_local = false;
  for (const OthersRule& other : others) {
    if (other.rule.from.v4 != pool.v4) continue;
    if (past_local && (other.inverted || other.rule.from.contains(pool) || pool.contains(other.rule.from)))
      rules_.push_back(other);
    past_local |= other.rule.table == RT_TABLE_LOCAL;
  }
}

// Empty if it is too long. Of the routes to one prefix, the kernel lists first the one that it uses.
const Table& Survey::table(uint32_t number) {
  const auto [entry, unread] = tables_.try_emplace(number);
  Table& routes = entry->second;
  if (!unread) return routes;
  const auto note = [&](const rtmsg& route, const Attributes& attributes) {
    if (route.rtm_protocol == kProtocol || (route.rtm_flags & (RTM_F_CLONED | RTNH_F_DEAD)) != 0 ||
        attributes.get<uint32_t>(RTA_TABLE) != number || routes.size() > kMostRoutes)
      return;
    routes.try_emplace(attributes.prefix(RTA_DST, route.rtm_family, route.rtm_dst_len),
                       OthersRoute{route.rtm_type});
  };
  netlink_.dump<rtmsg>(RTM_GETROUTE, note, {.rtm_family = family_of(pool_)});
  if (routes.size() > kMostRoutes) {
    routes.clear();
    cover_.complete = false;
  }
  return routes;
}

// Rules of one priority are in the order in which they came, so ours might pass over another that has theirs.
void Survey::ask_mesh_first(const Rule& before) {
  const auto shares = [&](const OthersRule& other) { return other.rule.priority == before.priority - 1; };
  if (std::ranges::any_of(rules_, shares)) return;
  for (Rule rule : {rule_within(pool_), rule_from(pool_)}) {
    rule.priority = before.priority - 1;
    cover_.rules.push_back(rule);
  }
}

// The guards drop what they misread, though the kernel would go on to the phones' table. So that table is
// asked first, unless this would pass over a refusal, or over a rule that the guards can follow.
void Survey::cover_misread_tables() {
  const OthersRule* misread = nullptr;
  const OthersRule* first = nullptr;
  for (size_t left = rules_.size(); left != 0; --left) {
    const OthersRule& other = rules_[left - 1];
    if (other.rule.priority >= kPhonesPriority) continue;
    if (misread != nullptr && other.rule.priority < misread->rule.priority)
      first = std::exchange(misread, nullptr);
    if (other.steers_by_mark() && !other.inverted) continue;
    const auto misleads = [&](const auto& each) {
      return each.second.type == RTN_THROW || each.first.length <= other.suppressed;
    };
    const auto refuses = [](const auto& each) { return each.second.refuses(); };
    if (other.action != FR_ACT_TO_TBL || other.rule.priority == 0 ||
        std::ranges::none_of(table(other.rule.table), misleads) ||
        std::ranges::any_of(table(other.rule.table), refuses)) {
      misread = nullptr;
      break;
    }
    misread = &other;
  }
  if (misread != nullptr) first = misread;
  if (first != nullptr) ask_mesh_first(first->rule);
}

}  // namespace

Cover read_cover(Netlink& netlink, const Pool& pool, const std::vector<OthersRule>& others) {
  if (!pool.ipv6) return {};
  Cover cover{.complete = others.size() <= kMostOthersRules};
  Survey(netlink, *pool.ipv6, others, cover).cover_misread_tables();
  return cover;
}

}  // namespace tidemesh::os
