#pragma once

#include <map>

#include "babel/per_neighbour.hpp"
#include "mesh/mesh.hpp"
#include "table/codec.hpp"

namespace tidemesh::table {

using mesh::NeighbourId;

// How far each router answers for a log of locations: up to there it has installed every one, or a newer.
//
// A mark alone does not say so. A run that is late skips what has been superseded, and the newer location
// is in another router's log, which may be later still. Until that comes, its taker forwards by an older one.
class Vouching {
 public:
  // `on_healed` is told of each log that this router answers for in full again.
  Vouching(Context& context, std::function<void(Anchor)> on_healed)
      : context_(context), on_healed_(std::move(on_healed)) {}

  // This router has taken or sent a run that skips something after `mark`.
  void on_skip(Anchor origin, Mark mark);
  // Nothing if it answers for all that it has.
  std::optional<Mark> own_limit(Anchor origin) const;

  Mark by(NeighbourId neighbour, Anchor origin) const {
    return origin < by_[neighbour].size() ? by_[neighbour][origin] : 0;
  }
  void note(NeighbourId neighbour, Anchor origin, Mark mark);
  void note(NeighbourId neighbour, Anchor origin, const Run& run);

  void on_session_closed(NeighbourId neighbour) { by_[neighbour] = std::vector<Mark>(); }
  void withdraw(NeighbourId neighbour, Anchor origin) { grown_to(by_[neighbour], origin) = 0; }
  void forget(Anchor origin);

 private:
  Context& context_;
  std::function<void(Anchor)> on_healed_;
  std::map<Anchor, Mark> limits_;
  Timer heal_;
  babel::PerNeighbour<std::vector<Mark>> by_;  // by anchor
};

}  // namespace tidemesh::table
