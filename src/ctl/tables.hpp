#pragma once

#include "commands/json.hpp"

// The daemon's answers, for people.
namespace tidemesh::ctl {

std::string format_answer(const std::string& command, const std::vector<Json>& lines);
// Joins the lines of `topology` into one NetJSON object.
Json network_graph(const std::vector<Json>& lines);

}  // namespace tidemesh::ctl
