#pragma once

#include <memory>

#include "babel/speaker.hpp"
#include "mesh/load_meter.hpp"

namespace tidemesh::mesh {

using babel::NeighbourId;

// The most that the listener may put in one batch or message.
inline constexpr size_t kMaxPayload = 1100;

// What tidemesh routers share beyond stock Babel: a loop-free route to every router, a reliable ordered
// stream of batches to the neighbours, and single messages to a neighbour or to any router.
//
// The listener's state for each anchor (its row) only ever grows. A neighbour gets every row once, as it
// was at some time after the session began, and every batch from before that time on, in order. At most
// one call of write_batch comes before a row but arrives after it, and the table's wire format relies on
// that.
class Mesh {
 public:
  // A listener may call any of Mesh's queries and send methods, and intern().
  class Listener {
   public:
    virtual ~Listener() = default;

    // Rows start arriving after on_session_opened; on_session_synced says that all have come. After
    // on_session_closed, no route uses the neighbour and all that it said is void.
    virtual void on_session_opened(NeighbourId neighbour) = 0;
    virtual void on_session_synced(NeighbourId neighbour) = 0;
    virtual void on_session_closed(NeighbourId neighbour) = 0;
    // While its link is down, no route uses the neighbour but what it said stands. The batches that were
    // missed come before on_session_resumed. A paused session may be paused again, or closed.
    virtual void on_session_paused(NeighbourId neighbour) = 0;
    virtual void on_session_resumed(NeighbourId neighbour) = 0;
    // restarting() has turned false for a session that goes on.
    virtual void on_neighbour_restarted(NeighbourId /*neighbour*/) {}

    // A row takes 40 bytes at most. A later release may add to its end.
    virtual void write_row(Anchor anchor, Writer& out) = 0;
    virtual void read_row(NeighbourId neighbour, Anchor anchor, Reader& in) = 0;
    // The neighbour is forgetting that router, so all that it said of it is void.
    virtual void on_row_withdrawn(NeighbourId /*neighbour*/, Anchor /*anchor*/) {}

    struct News {
      size_t items = 0;  // in any steady unit
      bool urgent = false;
      bool lazy = false;  // none of it is waited for, so batches may be further apart
    };
    virtual News news() const = 0;
    // Appends at most `room` bytes. If news() then says that more is left, that goes as soon as it can.
    virtual void write_batch(Writer& out, size_t room) = 0;
    // The batch was written at least `age` ago. Failing `in` ends the session.
    virtual void read_batch(NeighbourId neighbour, Reader& in, Duration age) = 0;

    // Nothing calls these three any more.
    virtual bool up_to_date(NeighbourId /*neighbour*/, Anchor /*anchor*/) const { return true; }
    virtual bool ahead_of_stream(NeighbourId /*neighbour*/, Anchor /*anchor*/) const { return false; }
    virtual void on_needed(NeighbourId /*neighbour*/, Anchor /*anchor*/) {}
    // Called once next_hop() gives the new answer, and before the forwarding tables change.
    virtual void on_next_hop_changed(Anchor anchor) = 0;

    // Any message whose topic is not the mesh's own.
    virtual void on_direct(NeighbourId neighbour, Reader& in) = 0;
    virtual void on_routed(RouterId from, Reader& in) = 0;

    // An anchor that has had no route and no use for ten minutes is forgotten, and its number reused.
    virtual bool in_use(Anchor anchor) const = 0;
    virtual void on_forgotten(Anchor anchor) = 0;
  };

  Mesh(Context& context, babel::Speaker& speaker, Listener& listener);
  ~Mesh();

  // From babel::Speaker::Listener.
  void on_neighbour_up(NeighbourId neighbour, RouterId id);
  void on_neighbour_down(NeighbourId neighbour);
  void on_neighbour_gone(NeighbourId neighbour);
  void on_cost_changed(NeighbourId neighbour);
  void on_message(NeighbourId neighbour, Bytes message, bool multicast);

  // A graceful restart begins with the first, and ends with the second once Context::restarting is false.
  void restore(const Preserved& preserved);
  std::vector<Anchor> on_restarted();  // gives those whose trails are the last daemon's routes, in order
  void drain();
  // Runs the timers, writes a batch if one is due, and says when to call again.
  Time poll();

  // Anchors are numbered densely from kSelf. intern() fails only when kMaxAnchors are known.
  std::optional<Anchor> intern(RouterId id);
  std::optional<Anchor> find(RouterId id) const;
  RouterId id_of(Anchor anchor) const;
  std::vector<RouterId> known() const;  // with a route or not
  // A batch may name an anchor by this router's number, once it has been defined.
  void define(Anchor anchor);
  bool defined(Anchor anchor) const;
  // These turn a neighbour's number into this router's, and back. Nothing if the row is still to come.
  std::optional<Anchor> ours(NeighbourId neighbour, uint32_t theirs) const;
  std::optional<Anchor> theirs(NeighbourId neighbour, Anchor ours) const;
  // All of ours(), by the neighbour's number, with kMaxAnchors for nothing. It lasts until the next row.
  std::span<const Anchor> dictionary(NeighbourId neighbour) const;

  std::optional<NeighbourId> next_hop(Anchor anchor) const;
  uint32_t metric(Anchor anchor) const;  // through the next hop, or 0 with none
  // Has the anchor's true metrics restored, if this router wrongly advertises it as nearer than `rival`.
  void disclose(Anchor anchor, uint32_t rival);
  // It has lately been hailed, and has not answered.
  bool sought(Anchor anchor) const;
  // It changes when those answers may have.
  uint32_t hail_revision() const;
  // For a route that has just lost its next hop: if it is retracted, those who use it are told at once.
  void hurry_loss(Anchor anchor);
  size_t reachable() const;                         // routers with a route, this one included
  std::vector<Anchor> nearest(size_t count) const;  // other routers with a route, nearest first
  std::vector<RouteView> routes() const;

  // A neighbour may be about to show that this router is behind.
  bool joining() const;
  // All its rows have come.
  bool synced(NeighbourId neighbour) const;
  // The neighbour is in a graceful restart, and its routes are still to come.
  bool restarting(NeighbourId neighbour) const;
  // A router has just begun to be heard, and may be about to become a neighbour, or to end a restart as this
  // one does.
  bool meeting() const;
  // An unknown router hears this one and is heard by it, but their link has not come up.
  bool awaits_link() const;

  // These four are unicast, and may be lost. A direct message that mends the table counts as bulk.
  void send_bulk(NeighbourId neighbour, Bytes payload);
  // A direct message that asks for bulk. The link is checked if several `earlier` ones have not sufficed.
  void send_request(NeighbourId neighbour, Bytes payload, unsigned earlier = 0);
  // The message may wait 15 ms at each busy link.
  void send_routed(Anchor to, Bytes payload);
  void send_routed(RouterId to, Bytes payload) {
    if (const auto anchor = find(to)) send_routed(*anchor, payload);
  }
  // A direct message that only hastens what batches will bring. It is dropped rather than crowd them out.
  void send_express(NeighbourId neighbour, Bytes payload);
  // Control has lately taken little enough of the link that messages which nothing needs may be added.
  bool has_slack(NeighbourId neighbour) const;
  // When the link's control budget will have room for a whole bulk message to that neighbour.
  Time bulk_ready_at(NeighbourId neighbour) const;
  Time request_ready_at(NeighbourId neighbour) const;

  // How long to wait for the answer to a routed message before sending it again. The first attempt is 0.
  Duration timeout(Anchor to, unsigned attempt) const;
  // An answer came this long after the very attempt that it answers.
  void on_round_trip(Anchor to, Duration trip);
  // The same for a direct message.
  Duration direct_timeout(NeighbourId neighbour, unsigned attempt) const;
  RoundTrip round_trip(NeighbourId neighbour) const;
  // Of phones' packets to a neighbour that is up.
  const LoadMeter& meter(NeighbourId neighbour) const;
  void on_sent(Time left);  // see Router::on_sent()

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace tidemesh::mesh
