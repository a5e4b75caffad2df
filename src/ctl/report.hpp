#pragma once

#include "commands/json.hpp"

namespace tidemesh::ctl {

// Sums the daemon's lines for `report`, and ranks the routers.
Json sum_report(std::vector<Json> lines);

}  // namespace tidemesh::ctl
