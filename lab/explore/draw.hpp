#pragma once

#include "explore/stories.hpp"

namespace tidemesh::lab {

// A random district, mostly small, with a random mix of faults that leans to the edges of the promises.
Scenario draw_scenario(uint64_t seed, uint32_t most_routers, Mix mix = Mix::all);

}  // namespace tidemesh::lab
