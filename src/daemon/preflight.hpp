#pragma once

#include "daemon/config.hpp"

// What is checked before a hold or a switch, while a refusal is still cheap. Refusals throw ConfigError.
namespace tidemesh::shell {

// What the running daemon says of itself, which may differ from what is installed.
struct Running {
  pid_t process = 0;  // 0 if it cannot be seen from here
  Prefix pool;
  uint32_t checksum = 0;  // as Config::checksum
};

// Nothing if no daemon runs.
std::optional<Running> find_running(const Config& config);

// Whether the program starts, and exits with 0.
bool runs(const std::string& program, std::vector<std::string> arguments);

// Refuses a change from `held` that would cost phones their addresses, or after which the daemon cannot
// start.
void check_change(const Config& held, const Config& fresh, const std::string& config_path);

}  // namespace tidemesh::shell
