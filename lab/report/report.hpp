#pragma once

#include <iosfwd>
#include <nlohmann/json_fwd.hpp>

#include "checks/checks.hpp"

namespace tidemesh::lab {

// What report.json holds.
nlohmann::ordered_json report_of(const Scenario& scenario, const Record& record, const Verdict& verdict);

// Adds to the verdict each figure that the scenario expects and the run missed.
void check_expectations(const Scenario& scenario, const Record& record, Verdict& verdict);

// Writes report.json, samples.json, history.jsonl and report.html into a folder that exists. Throws BadInput
// if it cannot.
void write_report(const std::string& folder, const Scenario& scenario, const Record& record,
                  const Verdict& verdict);

void print_summary(std::ostream& out, const Scenario& scenario, const Record& record, const Verdict& verdict);

}  // namespace tidemesh::lab
