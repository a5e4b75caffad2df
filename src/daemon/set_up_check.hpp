#pragma once

#include "daemon/config.hpp"

namespace tidemesh::shell {

// Throws ConfigError if this machine, as it is now, would not do what its operator means it to: a routing
// rule would miss phones, or a border cannot load its firewall. It changes nothing.
void refuse_bad_set_up(const Config& config);

// Why a daemon would refuse one of the radios that run now, or nothing.
std::string refusal_of_radios(const Config& config);

}  // namespace tidemesh::shell
