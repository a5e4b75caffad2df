#pragma once

#include <set>
#include <variant>

#include "core/settings.hpp"
#include "core/upstreams.hpp"
#include "linux/kernel/next_hops.hpp"
#include "linux/kernel/routing_tables.hpp"

namespace tidemesh::os {

// The interfaces whose packets routing rules keep from being forwarded. A border's firewall marks the
// uplink's.
struct ForwardingBars {
  std::vector<std::string> all_ipv6;
  std::string unmarked_ipv6;
  std::string unmarked_ipv4;
};

// The device that the pool is routed to, and the neighbour that the kernel believes is behind it.
inline constexpr const char* kHubName = "tidemesh0";
inline constexpr const char* kQueueName = "tidemesh1";  // see border/uplink_queue.hpp
inline constexpr Ipv6 kHubNeighbour{{0xfe, 0x80, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 2}};

// What the kernel had of ours. Any thread may read it, with a socket of its own.
struct Listing {
  void read(Netlink& netlink);

  Netlink::Batch after = 0;  // what had been done before the reading began
  std::vector<Rule> rules;
  std::vector<Neighbour> neighbours;
  std::optional<std::vector<ListedRoute>> routes;  // which may be many, and are read apart
};

// The routes and rules that the kernel should have. They lead its packets for the pool to the hub, and serve
// packets that are neither from nor to a phone.
class Routes {
 public:
  // Closes the pool. An earlier daemon's other routes stay as they are until take_over(), which puts this
  // one's in their place.
  Routes(Netlink& netlink, NextHops& next_hops, const Pool& pool);
  void take_over();
  static void remove_all(Netlink& netlink);
  void set_hub(int index);
  // For services that are bound to it, which need a route in IPv6. 0 while it is not up.
  void set_access(int index);
  // The kernel is to forward no phone's packet from that interface, even if its guard is removed.
  void close_entrance(const std::string& name);
  // Packets for the pool from that interface go to the hub, even if another network overlaps the pool.
  void lead_to_hub_from(const std::string& name);
  // So do those from these IPv4 networks, and no longer those from the last call's.
  void lead_to_hub_from(const std::vector<Prefix>& networks);
  void bar_forwarding(const ForwardingBars& bars);

  void to_hub(const RouteKey& key) { set(key, Hub{}); }
  // No next hop drops, silently.
  void to_neighbour(const RouteKey& key, const std::optional<NextHop>& via) { set(key, through(via)); }
  void remove(const RouteKey& key);

  // Babel's routes outside the pool.
  void route_outside(const Prefix& prefix, const std::optional<NextHop>& via);
  void forget_outside(const Prefix& prefix);
  void set_uplink(std::optional<Upstreams> states);  // none on a lamppost
  // The default routes that a border has beside its uplink. They keep its own packets, whatever that does.
  void set_own_defaults(std::set<Prefix> defaults);
  // The router's own packets that take the mesh's default route come from these, which the hub has.
  void set_outbound(std::vector<Prefix> addresses);

  // Puts right whatever differs. The listing's routes are left for compare_more(), which does as many as take
  // about a millisecond, and no other routes may be given while comparing().
  void compare(Listing listing);
  bool comparing() const { return listed_.has_value(); }
  void compare_more();
  // Whether, since the last call, something that the kernel had was found changed or gone.
  bool take_drift() { return std::exchange(drifted_, false); }

 private:
  struct Hub {
    std::optional<Prefix> source;
    bool operator==(const Hub&) const = default;
  };
  struct OnLink {
    int link;
    bool operator==(const OnLink&) const = default;
  };
  // The first is a type of route that needs no next hop, or RTN_UNSPEC for a route that is being removed.
  using Target = std::variant<int, Hub, OnLink, NextHop>;

  struct Wanted {
    Target target = RTN_UNSPEC;
    bool seen = false;           // in the kernel, since it was written
    Netlink::Batch written = 0;  // 0 while it waits for take_over()
  };

  Target through(const std::optional<NextHop>& via);
  Way way_of(const Target& target) const;
  void set(const RouteKey& key, const Target& target);
  void set_at_once(const RouteKey& key, const Target& target);
  void write(Wanted& wanted, const Request& request);
  bool differs(Wanted& wanted, const Way& way, const Way& found, Netlink::Batch listed_after);
  void add(const Rule& rule);
  void replace(std::vector<Rule>& group, std::vector<Rule> wanted);
  void compare_rules(const std::vector<Rule>& rules);
  void install_default(const Prefix& everything);

  Netlink& netlink_;
  NextHops& next_hops_;
  std::vector<Prefix> pools_;
  std::vector<Prefix> outbound_;
  std::vector<Rule> rules_;
  // Parts of those.
  std::vector<Rule> network_rules_;
  std::vector<Rule> closing_rules_;
  std::vector<Rule> default_rules_;
  Netlink::Batch rules_written_ = 0;
  int hub_ = 0;
  bool in_charge_ = false;
  std::optional<Upstreams> uplink_;
  std::set<Prefix> own_defaults_;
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
