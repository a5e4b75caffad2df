#pragma once

#include "commands/replies.hpp"
#include "commands/roster.hpp"
#include "router/router.hpp"

namespace tidemesh::shell {

// Answers `switch`: asks every router whether it is ready, and gives the order unless that would split the
// district. `save_notices` is called once the order is among them. A bad request throws
// std::invalid_argument.
Reply order_switch(const Json& request, Router& router, Roster& roster,
                   std::function<os::Disk::Receipt()> save_notices);

}  // namespace tidemesh::shell
