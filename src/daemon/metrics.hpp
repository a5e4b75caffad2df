#pragma once

#include "commands/json.hpp"

namespace tidemesh::shell {

// Prometheus's text format, from the answers to "status" and "neighbours".
std::string format_metrics(const Json& status, const Json& neighbours);

}  // namespace tidemesh::shell
