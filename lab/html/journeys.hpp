#pragma once

#include <nlohmann/json_fwd.hpp>

#include "checks/checks.hpp"

namespace tidemesh::lab {

// What a few phones saw, in words: those that moved most, had the slowest handovers, or were in a conflict.
nlohmann::json journeys(const Scenario& scenario, const Record& record, const Verdict& verdict);

}  // namespace tidemesh::lab
