#pragma once

#include <list>

#include "core/messages.hpp"
#include "mesh/mesh.hpp"

namespace tidemesh::admin {

using mesh::NeighbourId;

// Delivers messages to each neighbour once and in order, for as long as the link is up. A parcel has as many
// messages as fit. One is under way at a time, or as many as keep a link with a long round trip busy.
class Channels {
 public:
  static constexpr size_t kMaxMessage = mesh::kMaxPayload - 15;
  static constexpr size_t kMaxQueued = 512;  // for each neighbour; more are dropped

  struct Parcel {
    static constexpr Topic kTopic = Topic::parcel;
    uint32_t number = 0;
    std::vector<Bytes> messages;
    uint32_t after = 0;  // one that is still under way, and must be taken first
    auto fields() { return std::tie(number, messages, after); }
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
    // The channel has become idle().
    virtual void on_idle(NeighbourId neighbour) = 0;
  };

  Channels(Context& context, mesh::Mesh& mesh, Listener& listener)
      : context_(context), mesh_(mesh), listener_(listener) {}

  void open(NeighbourId neighbour, RouterId id);
  void close(NeighbourId neighbour) { channels_.erase(neighbour); }
  void on_message(NeighbourId from, const Parcel& parcel);
  void on_message(NeighbourId from, const Receipt& receipt);

  void send(NeighbourId to, Buffer message);
  // Another message would wait for no receipt.
  bool idle(NeighbourId neighbour) const;
  // Fewer bytes than that are queued.
  bool has_room(NeighbourId neighbour, size_t bytes = kMaxMessage) const;
  std::vector<NeighbourId> neighbours() const;
  RouterId id_of(NeighbourId neighbour) const { return channels_.at(neighbour).id; }

 private:
  struct Packed {
    uint32_t number = 0;
    size_t messages = 0;
  };
  struct Channel {
    RouterId id;
    std::list<Buffer> queue;
    std::vector<Packed> under_way;  // the front of the queue
    size_t sent = 0;                // of those, since the last timeout
    unsigned timeouts = 0;
    Time repeat_at = kNever;
    uint32_t received = 0;
    Timer timer;

    size_t messages_before(size_t parcel) const;
    Parcel next_parcel() const;
  };

  Duration on_air(size_t bytes) const;
  size_t window(NeighbourId neighbour) const;
  void transmit(NeighbourId to);

  Context& context_;
  mesh::Mesh& mesh_;
  Listener& listener_;
  std::map<NeighbourId, Channel> channels_;
  // One count serves all neighbours, so that it goes on rising over a link that only this end saw fail.
  uint32_t next_number_ = 1;
};

}  // namespace tidemesh::admin
