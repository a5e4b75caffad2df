#pragma once

#include "daemon/config.hpp"

namespace tidemesh::shell {

// The MAC address from which the router takes the lasting part of its id. It is kept in the state folder,
// because a radio may appear only after the daemon has started, and a tunnel has none.
Mac lasting_identity(const Config& config);

}  // namespace tidemesh::shell
