#pragma once

#include <map>

#include "mesh/anchors.hpp"
#include "mesh/links.hpp"
#include "mesh/wire.hpp"

namespace tidemesh::mesh {

// What one neighbour advertises, by this router's anchors, and what it costs to go through it.
struct Offers {
  RouterId id;
  uint16_t cost = 0;
  Time fit_at;
  bool paused = false;  // with its session
  bool suspect = false;
  bool draining = false;
  bool lagging = false;
  uint16_t toll = 0;
  std::vector<Distance> distances;

  Distance of(Anchor anchor) const { return anchor < distances.size() ? distances[anchor] : Distance{}; }
  uint32_t metric(Anchor anchor) const { return of(anchor).metric + cost; }
  bool reaches(Anchor anchor) const { return metric(anchor) < babel::kInfinity; }
  // A last resort. A neighbour that is stopping is still the way to itself.
  bool shunned(Anchor anchor) const { return suspect || (draining && of(anchor).metric != 0); }
};

// A perfect link costs 32 and the worst 250, so 260 hops fit 16 bits and each hop leaves room for discounts.
inline constexpr uint16_t kCleanHop = 32;
constexpr uint16_t hop_cost(uint16_t babel_cost) { return std::clamp(babel_cost / 2, 1, 250); }

}  // namespace tidemesh::mesh
