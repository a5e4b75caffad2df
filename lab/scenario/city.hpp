#pragma once

#include "base/random.hpp"
#include "scenario/scenario.hpp"

// A city is several districts, joined only by trunks: links that are too long to walk.
namespace tidemesh::lab {

// A link with this delay or more is a trunk. It covers a frame's journey between two of the lab's machines.
inline constexpr Duration kTrunkDelay = 20ms;

// With no number of districts, there is one for each 300 routers. Returns the trunks, which it leaves out of
// the scenario. Throws BadInput.
std::vector<LinkSpec> draw_city(Scenario& scenario, uint32_t routers, std::optional<uint32_t> districts,
                                Random& random);

// Each router's, numbered from 0 in order of their first routers.
std::vector<uint32_t> districts_of(const Scenario& scenario);

}  // namespace tidemesh::lab
