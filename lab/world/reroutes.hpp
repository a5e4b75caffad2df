#pragma once

#include "world/budget.hpp"
#include "world/plan.hpp"

namespace tidemesh::lab {

// Adds vigils to the plan whose probes should cross each link or router as it fails.
void plan_reroutes(Plan& plan, ProbeBudget& budget, Random random);

}  // namespace tidemesh::lab
