#pragma once

#include "mesh/mesh.hpp"

namespace tidemesh::admin {

Ipv6 management_address(const Prefix& prefix, uint32_t hardware);

// Routes each router's management address along the mesh's own route to that router, so the addresses need
// no announcements.
class Management {
 public:
  Management(Context& context, const babel::Speaker& speaker, const mesh::Mesh& mesh);

  void on_next_hop_changed(Anchor anchor);

 private:
  Context& context_;
  const babel::Speaker& speaker_;
  const mesh::Mesh& mesh_;
  // The anchors with a route, by RouterId::hardware. For a moment after a restart there are two, and the
  // later is used.
  std::multimap<uint32_t, Anchor> routed_;
};

}  // namespace tidemesh::admin
