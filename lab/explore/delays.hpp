#pragma once

#include "base/random.hpp"
#include "scenario/scenario.hpp"

namespace tidemesh::lab {

// Adds stories in which something that a router has read, saved or been told is old by the time it is used.
void tell_delays(Scenario& scenario, Random& random);

}  // namespace tidemesh::lab
