#pragma once

#include "scenario/scenario.hpp"

namespace tidemesh::lab {

// Puts the steps in order, and drops those that make no sense where they fall, and phones that never appear.
// The result is exactly what reading its own file gives, so a saved failure repeats.
Scenario tidy(Scenario scenario);

}  // namespace tidemesh::lab
