#pragma once

#include "base/random.hpp"
#include "scenario/scenario.hpp"

namespace tidemesh::lab {

// Adds a few short stories to a district, each a fault and what phones do around it. They overlap and know
// nothing of each other, so the steps need tidy().
void tell_stories(Scenario& scenario, Random& random);

}  // namespace tidemesh::lab
