#pragma once

#include "commands/replies.hpp"
#include "history/history.hpp"

namespace tidemesh::shell {

Json history_json(const History::Search& search);
// Answers for the times in the request. A bad one throws std::invalid_argument.
Reply ask_history(History& history, const std::variant<Ipv4, Mac>& about, const Json& request);

}  // namespace tidemesh::shell
