#pragma once

#include <iosfwd>
#include <nlohmann/json_fwd.hpp>

#include "checks/checks.hpp"

namespace tidemesh::lab {

// Writes report.html: the files in assets/, with the run's data in them. It loads nothing else.
void write_page(std::ostream& out, const Scenario& scenario, const Record& record, const Verdict& verdict,
                const nlohmann::ordered_json& report);

}  // namespace tidemesh::lab
