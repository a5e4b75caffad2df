#pragma once

#include "world/world.hpp"

namespace tidemesh::lab {

// Runs the protocol core in virtual time. The record depends on the scenario and its seed, and not on the
// number of threads.
Record simulate(const Scenario& scenario, const RunOptions& options);

}  // namespace tidemesh::lab
