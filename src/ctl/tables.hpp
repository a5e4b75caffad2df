#pragma once

#include "ctl/json.hpp"

// The daemon's answers, for people.
namespace tidemesh::ctl {

std::string format_status(const Json& status);
// `command` is neighbours, routes, leases or conflicts.
std::string format_list(const std::string& command, const std::vector<Json>& lines);
std::string format_found(const Json& lease);

}  // namespace tidemesh::ctl
