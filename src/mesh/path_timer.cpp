#include "mesh/path_timer.hpp"

namespace tidemesh::mesh {
namespace {

constexpr Duration kRemembered = 30s;
// For the other router's own work, which may include a write to its disk.
constexpr Duration kTurnaround = 30ms;

}  // namespace

// No hop costs less than a clean one, so this errs on the long side.
int PathTimer::hops(Anchor to) const { return std::max<int>(routes_.metric(to) / kCleanHop, 1); }

void PathTimer::sample(Anchor to, Duration trip) {
  Path& path = paths_[to];
  path.round_trip.sample(trip);
  path.measured = context_.now;
  per_hop_.sample(trip / hops(to));
}

Duration PathTimer::timeout(Anchor to, unsigned attempt) const {
  const auto path = paths_.find(to);
  if (path != paths_.end()) return path->second.round_trip.timeout(attempt);
  const auto via = routes_.next_hop(to);
  const Duration link = (via ? speaker_.round_trip(*via) : RoundTrip()).smoothed();
  // On a thin link, a letter and its answer may each wait for a frame.
  const Duration turnaround = std::max(kTurnaround, 2 * links_.least_gap());
  return RoundTrip::backed_off(turnaround + 2 * hops(to) * std::max(link, per_hop_.smoothed()), attempt);
}

void PathTimer::sweep() {
  erase_if(paths_, [&](const auto& path) { return context_.now - path.second.measured > kRemembered; });
}

}  // namespace tidemesh::mesh
