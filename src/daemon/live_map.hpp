#pragma once

#include "commands/replies.hpp"

namespace tidemesh::shell {

// Answers a browser: the map's page, and the two control requests that the page makes. It can change nothing.
Reply serve_map(std::string_view request, const std::function<Reply(const Json&)>& ask);

}  // namespace tidemesh::shell
