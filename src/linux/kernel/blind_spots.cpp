#include "linux/kernel/blind_spots.hpp"

namespace tidemesh::os {
namespace {

constexpr size_t kMostRoutes = 1024;  // in each table
constexpr size_t kMostRules = 32;

struct OthersRoute {
  uint8_t type;

  bool refuses() const { return type == RTN_BLACKHOLE || type == RTN_UNREACHABLE || type == RTN_PROHIBIT; }
};

struct Ends {
  Prefix to;
  Prefix from;
  auto operator<=>(const Ends&) const = default;
};

using Table = std::map<Ends, OthersRoute>;

bool overlap(const Prefix& a, const Prefix& b) { return a.contains(b) || b.contains(a); }

class Survey {
 public:
  Survey(Netlink& netlink, const Prefix& pool, const std::vector<OthersRule>& others, Cover& cover);

  void cover_misread_tables();
  void cover_single_throws();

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
    if (past_local && (other.inverted || overlap(other.rule.from, pool))) rules_.push_back(other);
    past_local |= other.rule.table == RT_TABLE_LOCAL;
  }
}

// Empty if it is too long. Of the routes with the same ends, the kernel lists first the one that it uses.
const Table& Survey::table(uint32_t number) {
  const auto [entry, unread] = tables_.try_emplace(number);
  Table& routes = entry->second;
  if (!unread) return routes;
  const auto note = [&](const rtmsg& route, const Attributes& attributes) {
    if (route.rtm_protocol == kProtocol || (route.rtm_flags & (RTM_F_CLONED | RTNH_F_DEAD)) != 0 ||
        attributes.get<uint32_t>(RTA_TABLE) != number || routes.size() > kMostRoutes)
      return;
    routes.try_emplace({attributes.prefix(RTA_DST, route.rtm_family, route.rtm_dst_len),
                        attributes.prefix(RTA_SRC, route.rtm_family, route.rtm_src_len)},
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
      return each.second.type == RTN_THROW || each.first.to.length <= other.suppressed;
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

// Where that cannot be done for all destinations, it can for a thrown one that nothing else speaks of, since
// the kernel would take its packets to the phones' table anyway.
void Survey::cover_single_throws() {
  const uint32_t covered = cover_.rules.empty() ? kPhonesPriority : cover_.rules.front().priority;
  for (const OthersRule& thrower : rules_) {
    const uint32_t priority = thrower.rule.priority;
    if (priority == 0 || priority >= covered || thrower.action != FR_ACT_TO_TBL || thrower.mark != 0)
      continue;
    const Table& routes = table(thrower.rule.table);
    for (const auto& [ends, route] : routes) {
      if (route.type != RTN_THROW || ends.from.length != 0 || cover_.rules.size() == kMostRules) continue;
      const Prefix& to = ends.to;
      const auto rule_meets = [&](const OthersRule& other) {
        return &other != &thrower && other.rule.priority >= priority - 1 &&
               other.rule.priority <= kPhonesPriority && (other.inverted || overlap(other.rule.to, to));
      };
      const auto route_meets = [&](const auto& each) {
        return each.second.type != RTN_THROW && to.contains(each.first.to);
      };
      if (std::ranges::none_of(rules_, rule_meets) && std::ranges::none_of(routes, route_meets))
        cover_.rules.push_back({pool_, to, kPhonesTable, priority - 1});
    }
  }
}

}  // namespace

Cover read_cover(Netlink& netlink, const Pool& pool, const std::vector<OthersRule>& others) {
  if (!pool.ipv6) return {};
  Cover cover{.complete = others.size() <= kMostOthersRules};
  Survey survey(netlink, *pool.ipv6, others, cover);
  survey.cover_misread_tables();
  survey.cover_single_throws();
  return cover;
}

}  // namespace tidemesh::os
