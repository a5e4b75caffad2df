#pragma once

#include "mesh/messages.hpp"
#include "mesh/pacer.hpp"
#include "mesh/routes.hpp"

namespace tidemesh::mesh {

// Carries messages to any router, hop by hop. They are much shorter than a frame's headers, so on a busy
// link they wait a few milliseconds and travel together.
class Courier {
 public:
  Courier(Context& context, Links& links, const Anchors& anchors, const Routes& routes, const Pacer& pacer,
          Mesh::Listener& listener)
      : context_(context),
        links_(links),
        anchors_(anchors),
        routes_(routes),
        pacer_(pacer),
        listener_(listener) {}

  void add(NeighbourId neighbour, RouterId id);
  void remove(NeighbourId neighbour) { bundles_.erase(neighbour); }

  void send(Anchor to, Bytes payload);
  void on_letters(NeighbourId neighbour, const Letters& bundle);
  Time poll();

 private:
  struct Ends {
    RouterId to;
    RouterId from;
  };

  struct Bundle {
    RouterId peer;
    Letters out;
    std::vector<Buffer> payloads;  // which `out` points into
    size_t bytes = 0;
    Ends last;
    TokenBucket frames;
    TokenBucket headers;  // of frames that a link with nothing to spare must carry all the same
  };

  void forward(Ends ends, uint8_t hops, Bytes payload);
  void flush(NeighbourId neighbour, Bundle& bundle);

  Context& context_;
  Links& links_;
  const Anchors& anchors_;
  const Routes& routes_;
  const Pacer& pacer_;
  Mesh::Listener& listener_;
  ByNeighbour<Bundle> bundles_;
  bool waiting_ = false;
};

}  // namespace tidemesh::mesh
