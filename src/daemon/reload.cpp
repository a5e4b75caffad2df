#include "daemon/reload.hpp"

#include <csignal>
#include <thread>

#include "commands/client.hpp"
#include "daemon/config.hpp"
#include "upgrade/service.hpp"

namespace tidemesh::shell {

// The daemon may be of another release than this program, and all releases take a signal.
void reload_and_wait(const std::string& path) {
  const std::string socket = places_in(path).value_or(Config()).control_socket;
  const pid_t daemon = peer_of(reach_daemon(socket));
  if (daemon == 0) throw std::runtime_error("the daemon is in another process namespace");
  os::check(kill(daemon, SIGHUP), "cannot signal the daemon");
  for (const Time end = os::now() + Seconds(kClientPatience.tv_sec); os::now() < end;) {
    const Json status = find_service(socket).status;
    if (status.value("reloading", false)) {
      std::this_thread::sleep_for(50ms);
    } else if (const std::string error = status.value("reload_error", ""); !error.empty()) {
      throw ConfigError(error);
    } else {
      for (const std::string& sentence : status.value("overridden", std::vector<std::string>()))
        os::log("{}: warning: {}", path, sentence);
      return;
    }
  }
  throw std::runtime_error("the daemon is still waiting to read " + path);
}

}  // namespace tidemesh::shell
