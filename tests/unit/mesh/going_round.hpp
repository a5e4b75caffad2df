#pragma once

#include <functional>

#include "unit/mesh/node.hpp"

namespace tidemesh::test {

inline constexpr uint64_t kSeeds = 5;

// On how many seeds the first router of a ring sends to the last by the long way, once `spoil` has been at
// the link between them.
inline uint64_t seeds_going_round(size_t routers, const std::function<void(MeshNetwork&)>& spoil) {
  uint64_t count = 0;
  for (uint64_t seed = 1; seed <= kSeeds; ++seed) {
    MeshNetwork net(routers, seed);
    net.ring();
    net.run(10s);
    spoil(net);
    bool round = true;
    for (int sample = 0; sample < 50; ++sample) {
      net.run(100ms);
      round = round && net.next(0, net.context(routers - 1).id) == 1;
    }
    count += round ? 1 : 0;
  }
  return count;
}

}  // namespace tidemesh::test
