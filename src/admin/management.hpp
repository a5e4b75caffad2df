#pragma once

#include <boost/container/flat_map.hpp>

#include "mesh/mesh.hpp"

namespace tidemesh::admin {

Ipv6 management_address(const Prefix& prefix, uint32_t hardware);

// A router's own packets for the internet come from these, one for each of the pool's families. IPv4's is in
// a range that is reserved, so it is no phone's and no other network's, and IPv6's is in the gateway's /64.
inline constexpr Prefix kOutboundRange{.v4 = true, .length = 8, .bytes = {240}};
// That range, and the next, which a border lends to phones whose addresses are its own too.
inline constexpr Prefix kBesidePool{.v4 = true, .length = 7, .bytes = {240}};
std::vector<Prefix> outbound_addresses(const Pool& pool, uint32_t hardware);
// Those of all routers.
std::vector<Prefix> outbound_ranges(const Pool& pool);

// Routes each router's addresses along the mesh's own route to that router, so the addresses need
// no announcements.
class Management {
 public:
  Management(Context& context, const babel::Speaker& speaker, const mesh::Mesh& mesh);

  void on_next_hop_changed(Anchor anchor);
  void on_forgotten(Anchor anchor);

 private:
  bool is_superseded(Anchor anchor) const;
  std::optional<Anchor> latest_of(uint32_t hardware) const;
  void fall_back();

  Context& context_;
  const babel::Speaker& speaker_;
  const mesh::Mesh& mesh_;
  // The anchors with a route, by RouterId::hardware. For a moment after a restart there are two, and the
  // later is used.
  boost::container::flat_multimap<uint32_t, Anchor> routed_;
  // Packets for a router with no route still follow its trail, since its daemon may only be restarting.
  std::map<uint32_t, Anchor> lost_;
  Timer falling_back_;
};

}  // namespace tidemesh::admin
