#pragma once

#include <linux/fib_rules.h>

#include <set>
#include <vector>

#include "linux/kernel/netlink.hpp"

// The kernel's routes and rules, as far as they are ours.
namespace tidemesh::os {

// It leads the pool to the hub, and drops the rest.
inline constexpr uint8_t kPhonesTable = kProtocol;
inline constexpr uint32_t kPhonesPriority = 11600;
// It has the mesh's default routes. pppd, for one, adds none of its own while the main table has any.
inline constexpr uint8_t kDefaultsTable = kPhonesTable + 1;
inline constexpr uint32_t kMainPriority = 32766;

// Names a route.
struct RouteKey {
  // Of routes to one prefix, the first of these wins.
  enum Metric : uint32_t {
    first = 512,
    babel = 2048,
    last = 4096,
    bound = 8192,  // only for sockets that are bound to its interface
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
  std::optional<Prefix> source;  // for the router's own packets
  bool operator==(const Way&) const = default;
};

struct ListedRoute {
  RouteKey key;
  Way way;
};

struct Rule {
  Prefix from;
  Prefix to;
  std::string entrance;  // an interface's name, or none for any
  uint32_t table = kPhonesTable;
  uint32_t priority = kPhonesPriority;
  bool skips_defaults = false;  // of that table's routes
  bool unmarked = false;        // and no other packets
  bool operator==(const Rule&) const = default;
};

// Adds, replaces or removes.
Request set_route(const RouteKey& key, const Way& way);
// To add one that exists does nothing.
Request add_rule(const Rule& rule);
Request remove_rule(const Rule& rule);

// In the order of their keys, each of which comes once.
std::vector<ListedRoute> read_routes(Netlink& netlink);
std::vector<Rule> read_rules(Netlink& netlink);
// The interface by which the router's own packets for that address leave, or 0.
int link_toward(Netlink& netlink, const Prefix& address);
// The interfaces of others' routes to any part of these IPv4 ranges, but for default routes.
std::set<int> links_into(Netlink& netlink, const std::vector<Prefix>& ranges);

}  // namespace tidemesh::os
