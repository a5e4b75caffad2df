#pragma once

#include "commands/replies.hpp"
#include "commands/roster.hpp"

namespace tidemesh::shell {

inline constexpr std::string_view kShowQuery = "show ";

// A line for each router with that name or id: its line of `routers`, its links, and diagnosed().
Answer show_lines(const std::string& word, const std::optional<Prefix>& management,
                  const Roster::List& routers, const std::map<RouterId, Buffer>& statuses);

}  // namespace tidemesh::shell
