#pragma once

#include <cmath>

#include "scenario/truth.hpp"

namespace tidemesh::lab {

// One direction of one link.
struct Hop {
  LinkIndex link;
  uint32_t end;  // the sender's place in LinkSpec::ends
};
using Way = std::vector<Hop>;

Way reversed(Way way);

// The lab's guess at the paths that probes will take from the nearest of some sources: those with the fewest
// expected attempts. It only decides where probes are sent. What they measure goes by their traced paths.
class Ways {
 public:
  // It looks no further than `most_attempts`.
  Ways(const Truth& truth, size_t routers, std::span<const RouterIndex> sources,
       double most_attempts = HUGE_VAL);

  // Nearest first.
  std::span<const RouterIndex> reached() const { return reached_; }
  // Empty for a source, and for a router that was not reached.
  Way to(RouterIndex router) const;
  RouterIndex source_of(RouterIndex router) const;

 private:
  struct Visit {
    RouterIndex from = kNone;
    Hop hop{};
  };

  std::vector<Visit> visits_;
  std::vector<RouterIndex> reached_;
};

Ways ways_from_uplinks(const Truth& truth, size_t routers);

}  // namespace tidemesh::lab
