#pragma once

#include <map>

#include "mesh/mesh.hpp"
#include "table/table.hpp"

namespace tidemesh::table {

// Keeps a firm lease's packets from another phone, whose later location has come from across a split.
//
// All routers must order locations alike, or routes could loop. So that location is not refused, but put off:
// its log waits while the firm phone's router is told, and publishes a later one still.
class Usurpers {
 public:
  // The rest of the log has to arrive within a merge's 10 s. This counts from the merge, since each router
  // along the way would otherwise add its own wait.
  static constexpr Duration kLongestHold = 3s;

  // Asks the router that has the address's location to outbid this one.
  using Warn = std::function<void(const Move& usurper)>;

  Usurpers(Context& context, const Table& table, const mesh::Mesh& mesh, Warn warn,
           std::function<void(Anchor origin)> on_released)
      : context_(context),
        table_(table),
        mesh_(mesh),
        warn_(std::move(warn)),
        on_released_(std::move(on_released)) {}

  // Of a run of locations: the part before its first usurper, if it has one. The log is then held.
  std::optional<Run> hold(Anchor origin, const Run& run);
  bool holds(Anchor origin) const;
  void on_next_hop_changed(Anchor origin);
  void forget(Anchor origin);

 private:
  struct Held {
    std::vector<Move> moves;  // of one run; none once the log is released
    Mark to = 0;              // no location up to here is held twice
    Time until;
    Timer look;
  };

  bool usurps(const Move& move) const;
  bool too_late(Anchor origin) const;
  void look(Anchor origin);

  Context& context_;
  const Table& table_;
  const mesh::Mesh& mesh_;
  Warn warn_;
  std::function<void(Anchor origin)> on_released_;
  std::map<Anchor, Held> held_;    // at most one for each anchor
  std::vector<Time> holds_until_;  // by anchor; kNever while it is out of reach
};

}  // namespace tidemesh::table
