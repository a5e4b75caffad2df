#pragma once

#include <map>

#include "mesh/mesh.hpp"
#include "table/table.hpp"

namespace tidemesh::table {

// Keeps a phone's packets from a location that may be wrong, though it has the higher version: another
// phone's that would take a firm lease's route, or one from a clock that was ahead.
//
// All routers must order locations alike, or routes could loop. So that location is not refused, but put off:
// its log waits while the router that has the route is asked. That either publishes a later one still, or
// concedes. It always does one of them, so the routers along the way do not each wait their full time.
class Usurpers {
 public:
  // For a router that is in reach, and yet does not answer.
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
  bool usurps(const Move& move);
  // Whether that version may be from before this router's clock last jumped.
  bool predates_era(Stamp version);
  void on_conceded(Ipv4 address, Stamp version);
  void forget(Anchor origin) { held_.erase(origin); }

 private:
  struct Held {
    std::vector<Move> moves;  // of one run; none once the log is released
    Mark to = 0;              // no location up to here is held twice
    Time until;
    Timer look;
  };

  void look(Anchor origin);

  Context& context_;
  const Table& table_;
  const mesh::Mesh& mesh_;
  Warn warn_;
  std::function<void(Anchor origin)> on_released_;
  std::map<Anchor, Held> held_;  // at most one for each anchor
  Reading joined_;               // the clock's, when its era was first noticed
};

}  // namespace tidemesh::table
