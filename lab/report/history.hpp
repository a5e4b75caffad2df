#pragma once

#include "world/record.hpp"

// The lines of history.jsonl.
namespace tidemesh::lab {

// With its newline.
std::string history_line(const Scenario& scenario, const Sight& sight);

// In order of time, however the lines were joined. Throws BadInput.
std::vector<Sight> read_history(const Scenario& scenario, const std::string& path);

}  // namespace tidemesh::lab
