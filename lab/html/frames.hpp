#pragma once

#include <nlohmann/json_fwd.hpp>

#include "checks/checks.hpp"

namespace tidemesh::lab {

// The time that one position of the slider covers: a long run has longer frames, so the page stays small.
Seconds frame_length(const Scenario& scenario, const Record& record);

// The district in each frame. `control`, `traffic` and `routers` are strings, with one character for each
// link or router: '#' if it is down, or else '(' plus a level from 0 to 50. A link's level is 50 times the
// square root of its busier direction's share of the rate. A router's is the rank of its fragment by size.
nlohmann::json district_frames(const Scenario& scenario, const Record& record, const Verdict& verdict);

}  // namespace tidemesh::lab
