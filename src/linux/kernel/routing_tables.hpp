#pragma once

#include <linux/fib_rules.h>

#include <map>
#include <set>
#include <vector>

#include "linux/bpf/tables.hpp"
#include "linux/kernel/netlink.hpp"

// The kernel's routes and rules, as far as they are ours.
namespace tidemesh::os {

inline constexpr uint8_t kPhonesTable = kProtocol;
// On a border, it refuses phones' packets that no other table has a route for.
inline constexpr uint8_t kLastTable = kProtocol + 1;

inline constexpr uint32_t kPhonesPriority = 11600;

// Names a route.
struct RouteKey {
  // Of routes to one prefix, the first of these wins.
  enum Metric : uint32_t {
    first = 512,
    host = bpf::kHostMetric,
    babel = bpf::kBabelMetric,
    last = 4096,
    fallback = bpf::kFallbackMetric,
  };

  Prefix prefix;
  Metric metric = babel;
  uint32_t table = RT_TABLE_MAIN;
  auto operator<=>(const RouteKey&) const = default;
};

// What a route does with packets. The default is that there is none.
struct Way {
  uint8_t type = RTN_UNSPEC;
  int link = 0;
  Ipv6 gateway;
  uint32_t mtu = 0;  // in place of the link's
  bool operator==(const Way&) const = default;
};

struct ListedRoute {
  RouteKey key;
  Way way;
};

struct Rule {
  Prefix from;
  Prefix to;
  uint32_t table = 0;
  uint32_t priority = 0;
  bool operator==(const Rule&) const = default;
};

// For packets from a pool: to the phones' table, to the main one if they are for the same pool, and to the
// last.
Rule rule_from(const Prefix& pool);
Rule rule_within(const Prefix& pool);
Rule last_rule(const Prefix& pool);

struct OthersRule {
  Rule rule;
  uint32_t mark;
  uint8_t action;
  bool inverted;
  int32_t suppressed;  // the longest prefix that it passes over, or -1

  bool refuses() const { return action >= FR_ACT_BLACKHOLE; }
  bool steers_by_mark() const { return mark != 0 && !refuses(); }
};

inline constexpr size_t kMostOthersRules = 512;

// Adds, replaces or removes.
Request set_route(const RouteKey& key, const Way& way);
// To add one that exists does nothing.
Request add_rule(const Rule& rule);
Request remove_rule(const Rule& rule);

// In the order of their keys, each of which comes once.
std::vector<ListedRoute> read_routes(Netlink& netlink);
// `others` gets the rest, in their order. It stops at one more than kMostOthersRules.
std::vector<Rule> read_rules(Netlink& netlink, std::vector<OthersRule>* others = nullptr);
// The firewall marks that any rule goes by, or the first few of them.
std::set<uint32_t> read_marks(Netlink& netlink);
// The interface by which the router's own packets for that address leave, or 0.
int link_toward(Netlink& netlink, const Prefix& address);
// The interfaces of others' routes to any part of these IPv4 ranges, but for default routes.
std::set<int> links_into(Netlink& netlink, const std::vector<Prefix>& ranges);

}  // namespace tidemesh::os
