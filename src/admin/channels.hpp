#pragma once

#include <list>

#include "core/messages.hpp"
#include "mesh/mesh.hpp"

namespace tidemesh::admin {

using mesh::NeighbourId;

// Delivers messages to each neighbour once and in order, for as long as the link is up. One parcel is under
// way at a time, with as many messages as fit.
class Channels {
 public:
  static constexpr size_t kMaxMessage = mesh::kMaxPayload - 10;
  static constexpr size_t kMaxQueued = 512;  // for each neighbour; more are dropped

  struct Parcel {
    static constexpr Topic kTopic = Topic::parcel;
    uint32_t number = 0;
    std::vector<Bytes> messages;
    auto fields() { return std::tie(number, messages); }
  };
  struct Receipt {
    static constexpr Topic kTopic = Topic::receipt;
    uint32_t number = 0;
    auto fields() { return std::tie(number); }
  };
  using Message = std::variant<Parcel, Receipt>;

  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_parcel(NeighbourId from, Bytes message) = 0;
    // All that was sent to the neighbour has arrived.
    virtual void on_idle(NeighbourId neighbour) = 0;
  };

  Channels(Context& context, mesh::Mesh& mesh, Listener& listener)
      : context_(context), mesh_(mesh), listener_(listener) {}

  void open(NeighbourId neighbour, RouterId id);
  void close(NeighbourId neighbour) { channels_.erase(neighbour); }
  void on_message(NeighbourId from, const Parcel& parcel);
  void on_message(NeighbourId from, const Receipt& receipt);

  void send(NeighbourId to, Buffer message);
  bool idle(NeighbourId neighbour) const { return channels_.at(neighbour).queue.empty(); }
  // Fewer bytes than that are queued.
  bool has_room(NeighbourId neighbour, size_t bytes = kMaxMessage) const;
  std::vector<NeighbourId> neighbours() const;
  RouterId id_of(NeighbourId neighbour) const { return channels_.at(neighbour).id; }

 private:
  struct Channel {
    RouterId id;
    std::list<Buffer> queue;
    uint32_t number = 0;  // of the parcel that is under way
    size_t packed = 0;    // how many of the queue it has
    unsigned attempt = 0;
    uint32_t received = 0;
    Timer timer;
  };

  void transmit(NeighbourId to);

  Context& context_;
  mesh::Mesh& mesh_;
  Listener& listener_;
  std::map<NeighbourId, Channel> channels_;
  // One count serves all neighbours, so that it goes on rising over a link that only this end saw fail.
  uint32_t next_number_ = 1;
};

}  // namespace tidemesh::admin
