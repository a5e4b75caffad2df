#pragma once

#include "mesh/routes.hpp"

namespace tidemesh::mesh {

// Carries messages to any router, hop by hop. They are much shorter than a frame's headers, so on a busy
// link they wait a few milliseconds and travel together.
class Courier {
 public:
  Courier(Context& context, Links& links, const Anchors& anchors, const Routes& routes,
          Mesh::Listener& listener)
      : context_(context), links_(links), anchors_(anchors), routes_(routes), listener_(listener) {}

  void add(NeighbourId neighbour, RouterId id) { bundles_.insert_or_assign(neighbour, Bundle{.peer = id}); }
  void remove(NeighbourId neighbour) { bundles_.erase(neighbour); }

  void send(Anchor to, Bytes payload);
  bool on_bundle(NeighbourId neighbour, Reader& in);  // false if malformed
  Time poll();

 private:
  struct Ends {
    RouterId to;
    RouterId from;
  };

  struct Letter {
    Ends ends;
    uint8_t hops_left = 0;
    Bytes payload;
  };

  struct Bundle {
    RouterId peer;
    Writer out;
    Ends last;
    TokenBucket frames{70, 6};
  };

  void forward(const Letter& letter);
  void flush(NeighbourId neighbour, Bundle& bundle);

  Context& context_;
  Links& links_;
  const Anchors& anchors_;
  const Routes& routes_;
  Mesh::Listener& listener_;
  ByNeighbour<Bundle> bundles_;
  bool waiting_ = false;
};

}  // namespace tidemesh::mesh
