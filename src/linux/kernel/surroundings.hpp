#pragma once

#include <set>

#include "core/settings.hpp"
#include "linux/kernel/netlink.hpp"

// What others have set up on this router, as far as it bears on phones. Reading it takes the routing lock.
namespace tidemesh::os {

struct Roles;

// Each list holds this many at most.
inline constexpr size_t kMostSurroundings = 64;
// IPv6 works on no narrower link.
inline constexpr uint16_t kLeastMtu = 1280;

struct Surroundings {
  // Routing rules that are meant for phones and do not apply to them, and the like. One sentence for each.
  std::vector<std::string> faults;
  // The same of a lamppost's firewall, or empty. It stops no start, since it rests on a guess at what is
  // meant.
  std::string idle_garden;
  // It leaves room for the longest wrapping on each mesh interface, and so may be under kLeastMtu.
  uint16_t phones_mtu = kLeastMtu;
  // The rest is read only on a border.
  bool has_rules = false;    // of others, that may apply to phones
  std::set<uint32_t> marks;  // by which rules may send phones to the uplink
  uint32_t heeded_bits = 0;  // each of which, as a mark, some rule would tell from no mark
  std::set<Prefix> uplink_subnets;
  std::set<Prefix> uplink_addresses;  // of IPv4, however many
  // The IPv6 addresses of an uplink that translates IPv4 (RFC 6877), which has routes to them alone.
  std::set<Prefix> translator;
  // Those that `masquerade` would choose from, in its order, each after the subnet of the gateways that it is
  // for.
  std::vector<std::pair<Prefix, Ipv4>> nat_sources;
  bool only_masquerades = false;  // of all the ways of NAT that may apply to phones
  bool has_flowtable = false;
  std::set<Prefix> own_defaults;  // the main table's best default routes, where those do not take the uplink
  // The uplink's subnets, and up to 1,024 networks and own addresses on interfaces that have no role.
  std::set<Prefix> nearby;
  std::set<Prefix> wired;          // those that are neither on the uplink nor behind a tunnel
  std::set<Prefix> beyond_uplink;  // those that are private, and are routed by the uplink
  std::set<Prefix> own_in_pool;    // phones' IPv4 addresses that the kernel takes for its own
};

Surroundings read_surroundings(Netlink& netlink, const Pool& pool, const Roles& roles);

}  // namespace tidemesh::os
