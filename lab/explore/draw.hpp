#pragma once

#include "scenario/scenario.hpp"

namespace tidemesh::lab {

// A random district, mostly small, with a random mix of faults that leans to the edges of the promises.
Scenario draw_scenario(uint64_t seed, uint32_t most_routers);

}  // namespace tidemesh::lab
