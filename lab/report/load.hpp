#pragma once

#include <iosfwd>
#include <nlohmann/json_fwd.hpp>

#include "world/record.hpp"

// Where the time went, in a run of real processes.
namespace tidemesh::lab {

// Each figure, by second.
nlohmann::ordered_json json_of_load(const Scenario& scenario, const Record& record);

// A row for each few seconds, and for the second in which a daemon waited longest.
void print_load(std::ostream& out, const Scenario& scenario, const Record& record);

}  // namespace tidemesh::lab
