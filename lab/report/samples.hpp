#pragma once

#include <nlohmann/json_fwd.hpp>

#include "checks/checks.hpp"

namespace tidemesh::lab {

// With 1e9 for kLost.
double milliseconds(Duration time);

// What an `_ms` key of report.json holds.
nlohmann::ordered_json json_of(const Samples& samples);

// What samples.json holds.
nlohmann::ordered_json samples_of(const Verdict& verdict);

// The verdicts and figures of several runs together, from their `--out` folders. Throws BadInput.
nlohmann::ordered_json pool_runs(std::span<const std::string> folders);

}  // namespace tidemesh::lab
