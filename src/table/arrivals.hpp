#pragma once

#include "babel/per_neighbour.hpp"
#include "mesh/anchor_set.hpp"
#include "mesh/mesh.hpp"
#include "table/lane.hpp"

namespace tidemesh::table {

class Flood;

// Knows which of the routers in reach have brought their leases. Routes cross a new link long before claims
// do, and being in step with a neighbour shows nothing while that neighbour is behind.
//
// So each router's word travels back along the routes to it, and is passed on only by a router that has all
// the claims of the one that it heard it from. It is void once the route is lost.
class Arrivals {
 public:
  using NeighbourId = mesh::NeighbourId;

  Arrivals(Context& context, const Flood& flood, const mesh::Mesh& mesh);

  // Some router in reach has leases that may not have come. One that was met while it was starting has none.
  bool awaited() const { return !awaited_.empty(); }
  // Fewer are awaited than have come, so this router has the table of the larger side.
  bool mostly_complete() const { return awaited_.size() < complete_; }
  // When the larger side last went out of reach, and left its leases with no neighbour.
  Time broke_off() const { return broke_off_; }
  // This router has had all the claims that that one had, at some time since it was ready and in reach.
  bool complete(Anchor anchor) const {
    return anchor < routers_.size() && routers_[anchor].is == State::complete;
  }
  // How many of those there are, with this one. It does not grow until none is awaited.
  size_t merged() const { return merged_; }

  // This router has the table of its own fragment.
  void on_informed();
  void on_next_hop_changed(Anchor anchor, std::optional<NeighbourId> before);
  void on_session_closed(NeighbourId neighbour) { heard_[neighbour] = {}; }
  void on_row_withdrawn(NeighbourId neighbour, Anchor anchor) { hear(neighbour, anchor, State::unheard); }
  // The stream has had every mark in the logs of claims.
  void on_marks_sent();
  void review();

  bool has_news() const { return !untold_.empty() || !unsent_.empty(); }
  void write_row(Anchor anchor, Writer& out) const;
  void read_row(NeighbourId neighbour, Anchor anchor, Reader& in);
  void write_batch(Writer& out, size_t room);
  void read_batch(NeighbourId neighbour, Reader& in);

 private:
  enum class State : uint8_t { unheard, starting, pending, complete };
  static constexpr uint32_t kStates = 4;

  struct Router {
    Time came;
    State is = State::unheard;
    State told = State::unheard;
  };
  struct Heard {
    std::vector<State> states;  // by anchor
    bool worth_a_look = false;
    Anchor ahead_in = kSelf;  // the log in which the neighbour was last found to have more
  };

  State heard(NeighbourId neighbour, Anchor anchor) const;
  void hear(NeighbourId neighbour, Anchor anchor, State state);
  void set(Anchor anchor, State state);
  void tell(Anchor anchor, State state);
  void begin(Anchor anchor);
  void on_leases_lost(Anchor anchor);
  void follow(Anchor anchor);
  bool has_claims_of(NeighbourId neighbour);
  void take_words(NeighbourId neighbour);
  void give_up_overdue();

  Context& context_;
  const Flood& flood_;
  const mesh::Mesh& mesh_;
  std::vector<Router> routers_;  // by anchor
  babel::PerNeighbour<Heard> heard_;
  mesh::AnchorSet incomplete_;  // of those in reach
  mesh::AnchorSet awaited_;     // of those
  mesh::AnchorSet unsent_;      // complete, by marks that the stream may lack
  mesh::AnchorSet untold_;
  size_t complete_ = 0;
  size_t merged_ = 0;
  Time overdue_at_ = kNever;
  Time broke_off_ = Time::min();
};

}  // namespace tidemesh::table
