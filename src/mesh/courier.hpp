#pragma once

#include <boost/container/small_vector.hpp>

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

  // NOLINTNEXTLINE(bugprone-exception-escape): a small vector allocates nothing when it moves
  struct Held {
    Ends ends;
    uint8_t hops = 0;
    boost::container::small_vector<uint8_t, 64> payload;

    size_t bytes() const { return Letter::kMaxHeader + payload.size(); }
    uint8_t topic() const { return payload.empty() ? 0 : payload.front(); }
  };

  struct Bundle {
    RouterId peer;
    std::vector<Held> letters;
    size_t bytes = 0;
    TokenBucket frames;
    TokenBucket headers;  // of frames that a link with nothing to spare must carry all the same
  };

  void forward(Ends ends, uint8_t hops, Bytes payload);
  void shed(Bundle& bundle);
  void flush(NeighbourId neighbour, Bundle& bundle);

  Context& context_;
  Links& links_;
  const Anchors& anchors_;
  const Routes& routes_;
  const Pacer& pacer_;
  Mesh::Listener& listener_;
  ByNeighbour<Bundle> bundles_;
  Letters out_;
  bool waiting_ = false;
};

}  // namespace tidemesh::mesh
