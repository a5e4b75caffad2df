#pragma once

#include <map>
#include <set>

#include "core/settings.hpp"
#include "linux/kernel/next_hops.hpp"

namespace tidemesh::os {

// The device that the pool is routed to, and the neighbour that the kernel believes is behind it.
inline constexpr const char* kHubName = "tidemesh0";
inline constexpr Ipv6 kHubNeighbour{{0xfe, 0x80, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 2}};

// Names one of our kernel routes.
struct RouteKey {
  // Of routes to one prefix, the first of these wins.
  enum Metric : uint32_t {
    first = 512,
    host = bpf::kHostMetric,
    babel = bpf::kBabelMetric,
    uplink = 3072,
    last = 4096,
    fallback = bpf::kFallbackMetric,
  };

  Prefix prefix;
  Metric metric = babel;
  uint8_t table = RT_TABLE_MAIN;
  auto operator<=>(const RouteKey&) const = default;
};

// Our routes in the kernel. Packets from the pool look in a table of their own, so that they follow Babel
// and never a default route that the operator keeps for the router itself.
class Routes {
 public:
  Routes(Netlink& netlink, NextHops& next_hops, const Pool& pool);

  // Closes the pool. An earlier daemon's other routes stay as they are until take_over(), which puts this
  // one's in their place.
  void start() { close_pool(); }
  void take_over();
  // Installs its rules and routes again, but for those of to_hub and to_nexthop_object.
  void restore();
  static void remove_all(Netlink& netlink);
  void set_hub(int index);

  // Whether it is the pool or a part of it.
  bool in_pool(const Prefix& prefix) const;

  void to_hub(const RouteKey& key);
  void to_nexthop_object(const RouteKey& key, uint32_t id);
  // No next hop drops, silently.
  void to_neighbour(const RouteKey& key, const std::optional<NextHop>& via);
  void remove(const RouteKey& key);

  // Babel's routes outside the pool.
  void route_outside(const Prefix& prefix, const std::optional<NextHop>& via);
  void forget_outside(const Prefix& prefix);
  // While the uplink has a default route, phones take that unless Babel has installed one.
  void set_uplink(bool working);

 private:
  std::set<RouteKey> close_pool();
  void change(const Request& request);
  void install_default(const Prefix& everything);

  Netlink& netlink_;
  NextHops& next_hops_;
  std::vector<Prefix> pools_;
  int hub_ = 0;
  bool in_charge_ = false;
  bool uplink_ = false;
  std::map<Prefix, std::optional<NextHop>> defaults_;
  std::map<RouteKey, std::optional<NextHop>> to_neighbours_;
};

}  // namespace tidemesh::os
