#pragma once

#include <variant>

#include "core/settings.hpp"
#include "linux/kernel/blind_spots.hpp"
#include "linux/kernel/next_hops.hpp"

namespace tidemesh::os {

// The device that the pool is routed to, and the neighbour that the kernel believes is behind it.
inline constexpr const char* kHubName = "tidemesh0";
inline constexpr Ipv6 kHubNeighbour{{0xfe, 0x80, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 2}};

// What the kernel had of ours. Any thread may read it, with a socket of its own.
struct Listing {
  void read(Netlink& netlink);

  Netlink::Batch after = 0;  // what had been done before the reading began
  std::vector<Rule> rules;
  std::vector<OthersRule> others_rules;
  std::vector<Neighbour> neighbours;
  std::optional<std::vector<ListedRoute>> routes;  // which may be many, and are read apart
};

// The routes and rules that the kernel should have. Packets from the pool look in a table of
// their own, so that they follow Babel and never a default route that the operator keeps for the router
// itself.
class Routes {
 public:
  // Closes the pool. An earlier daemon's other routes stay as they are until take_over(), which puts this
  // one's in their place.
  Routes(Netlink& netlink, NextHops& next_hops, const Pool& pool);
  void take_over();
  static void remove_all(Netlink& netlink);
  void set_hub(int index);
  // For the routes into the pool, from the next comparison on. At 0 each has its link's.
  void set_mtu(uint32_t mtu) { mtu_ = mtu; }

  // Whether it is the pool or a part of it.
  bool in_pool(const Prefix& prefix) const;

  void to_hub(const RouteKey& key) { set(key, Hub{}); }
  // No next hop drops, silently.
  void to_neighbour(const RouteKey& key, const std::optional<NextHop>& via) { set(key, through(via)); }
  void remove(const RouteKey& key);

  // Babel's routes outside the pool.
  void route_outside(const Prefix& prefix, const std::optional<NextHop>& via);
  void forget_outside(const Prefix& prefix);
  // While the uplink has a default route, phones take that unless Babel has installed one. Unless
  // it is open, those packets are dropped, silently.
  void set_uplink(bool working);
  void open_uplink(bool open);
  // Phones' packets for the prefix follow the main table from now on, also before take_over().
  void throw_to_main(const Prefix& prefix);
  // It is written by the next comparison, also before take_over().
  void set_cover(Cover cover);

  // Whether the kernel may not yet have made the last change to the prefix's routes, or has refused it.
  bool lags(const Prefix& prefix);

  // Puts right whatever differs. The listing's routes are left for compare_more(), which does as many as take
  // about a millisecond, and no other routes may be given while comparing().
  void compare(Listing listing);
  bool comparing() const { return listed_.has_value(); }
  void compare_more();
  // Whether, since the last call, something that the kernel had was found changed or gone.
  bool take_drift() { return std::exchange(drifted_, false); }

 private:
  struct Hub {
    bool operator==(const Hub&) const = default;
  };
  // The first is a type of route that needs no next hop, or RTN_UNSPEC for a route that is being removed.
  using Target = std::variant<int, Hub, NextHop>;

  struct Wanted {
    Target target = RTN_UNSPEC;
    bool seen = false;           // in the kernel, since it was written
    Netlink::Batch written = 0;  // 0 while it waits for take_over()
  };

  Target through(const std::optional<NextHop>& via);
  Way way_of(const Target& target) const;
  Way way_of(const RouteKey& key, const Target& target) const;
  void set(const RouteKey& key, const Target& target);
  void set_at_once(const RouteKey& key, const Target& target);
  void write(Wanted& wanted, const Request& request);
  bool differs(Wanted& wanted, const Way& way, const Way& found, Netlink::Batch listed_after);
  void compare_rules(const std::vector<Rule>& rules);
  void install_default(const Prefix& everything);

  Netlink& netlink_;
  NextHops& next_hops_;
  std::vector<Prefix> pools_;
  std::vector<Rule> rules_;
  Cover cover_;
  std::vector<Rule> seen_rules_;  // by the last comparison
  Netlink::Batch rules_written_ = 0;
  int hub_ = 0;
  uint32_t mtu_ = 0;
  bool in_charge_ = false;
  bool uplink_ = false;
  bool uplink_open_ = false;
  bool drifted_ = false;
  std::map<Prefix, std::optional<NextHop>> defaults_;
  // The core's routes bound these. A removed route stays until a listing lacks it.
  std::map<RouteKey, Wanted> routes_;

  // The routes that are being compared.
  struct Comparison {
    std::vector<ListedRoute> routes;
    Netlink::Batch after = 0;
    std::optional<RouteKey> done;  // the last key
  };
  std::optional<Comparison> listed_;
};

}  // namespace tidemesh::os
