#include "linux/kernel/blind_spots.hpp"

#include "linux/kernel/exits.hpp"

namespace tidemesh::os {
namespace {

// For each family.
constexpr size_t kMostMarkRules = 32;
constexpr size_t kMostRoutes = 1024;  // in each table

struct OthersRoute {
  uint8_t type;
  Exits exits;

  bool refuses() const { return type == RTN_BLACKHOLE || type == RTN_UNREACHABLE || type == RTN_PROHIBIT; }
};

using Table = std::map<Prefix, OthersRoute>;

class Survey {
 public:
  Survey(Netlink& netlink, const Prefix& pool, const std::vector<OthersRule>& others, Cover& cover);

  void cover_marks(const std::optional<WayOut>& way_out);
  void cover_misread_tables();

 private:
  const Table& table(uint32_t number);
  void add(const Rule& rule);
  void ask_mesh_first(const Rule& before, uint32_t mark, uint32_t mask);
  void fence_in(const OthersRule& other, const WayOut& way_out);

  Netlink& netlink_;
  const Prefix pool_;
  Cover& cover_;
  std::vector<OthersRule> rules_;  // that may apply to a phone's packet, after the one for local addresses
  std::map<uint32_t, Table> tables_;
  uint32_t fences_ = 0;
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
                       OthersRoute{route.rtm_type, Exits(attributes)});
  };
  netlink_.dump<rtmsg>(RTM_GETROUTE, note, {.rtm_family = family_of(pool_)});
  if (routes.size() > kMostRoutes) {
    routes.clear();
    cover_.complete = false;
  }
  return routes;
}

void Survey::add(const Rule& rule) {
  if (std::ranges::count(cover_.rules, rule) == 0) cover_.rules.push_back(rule);
}

// A new rule goes behind all others of its priority.
void Survey::ask_mesh_first(const Rule& before, uint32_t mark, uint32_t mask) {
  for (Rule rule : {rule_within(pool_), rule_from(pool_)}) {
    rule.priority = before.priority - 1;
    rule.mark = mark;
    rule.mask = mask;
    add(rule);
  }
}

// The fence is a table that refuses what the rule's own table would send to a closed network, and throws the
// rest on to that rule. The guards have judged private addresses already, so only the operator's NAT can have
// led to one that is closed.
void Survey::fence_in(const OthersRule& other, const WayOut& way_out) {
  std::map<Prefix, uint8_t> fence;
  for (const auto& [to, route] : table(other.rule.table)) {
    const bool strays = route.type == RTN_UNICAST &&
                        std::ranges::any_of(route.exits.list(netlink_),
                                            [&](const Exit& exit) { return exit.link != way_out.uplink; });
    fence[to] = strays && to.length > other.suppressed ? RTN_PROHIBIT : RTN_THROW;
  }
  for (const auto& [network, reach] : way_out.networks) {
    if (network.v4 != pool_.v4 || reach == bpf::Reach::internet) continue;
    std::erase_if(fence, [&network = network](const auto& each) { return network.contains(each.first); });
    fence[network] = RTN_THROW;
  }
  if (std::ranges::none_of(fence, [](const auto& each) { return each.second == RTN_PROHIBIT; })) return;
  Rule rule = other.rule;
  if (rule.from.contains(pool_)) rule.from = pool_;
  rule.priority -= 1;
  rule.table = kFirstFenceTable + fences_++;
  add(rule);
  for (const auto& [to, type] : fence) cover_.routes[{to, RouteKey::first, rule.table}] = type;
}

// A marked packet takes the mesh if the phones' table has a route or refuses it. On a border that is in use
// it does neither.
void Survey::cover_marks(const std::optional<WayOut>& way_out) {
  size_t count = 0;
  for (const OthersRule& other : rules_) {
    if (!other.steers_by_mark()) continue;
    if (other.rule.priority == 0 || ++count > kMostMarkRules) {
      cover_.complete = false;
      continue;
    }
    ask_mesh_first(other.rule, other.rule.mark, other.rule.mask);
    if (way_out && !other.inverted && other.action == FR_ACT_TO_TBL) fence_in(other, *way_out);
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
  if (first != nullptr) ask_mesh_first(first->rule, 0, 0);
}

}  // namespace

Cover read_cover(Netlink& netlink, const Pool& pool, const std::vector<OthersRule>& others,
                 const std::optional<WayOut>& way_out) {
  Cover cover{.complete = others.size() <= kMostOthersRules};
  Survey(netlink, pool.ipv4, others, cover).cover_marks(way_out);
  if (pool.ipv6) {
    Survey survey(netlink, *pool.ipv6, others, cover);
    survey.cover_misread_tables();
    survey.cover_marks(way_out);
  }
  return cover;
}

}  // namespace tidemesh::os
