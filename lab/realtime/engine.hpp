#pragma once

#include "procs/options.hpp"

namespace tidemesh::lab {

// Runs each router as a process, in real time (docs/procs-engine.md). Throws BadInput without the privilege.
// Of several machines, only the first gets the Record.
std::optional<Record> run_procs(const Scenario& scenario, const RunOptions& options,
                                const ProcsOptions& procs = {});

}  // namespace tidemesh::lab
