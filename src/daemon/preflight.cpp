#include "daemon/preflight.hpp"

#include <fcntl.h>
#include <linux/capability.h>
#include <spawn.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <climits>

#include "admin/management.hpp"
#include "commands/client.hpp"
#include "linux/io/stream_server.hpp"
#include "linux/mesh_socket.hpp"

namespace tidemesh::shell {
namespace {

pid_t process_behind(const os::Fd& socket) {
  ucred peer{};
  socklen_t size = sizeof peer;
  if (getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) < 0) return {};
  const std::string path = fmt::format("/proc/{}/exe", peer.pid);
  std::array<char, PATH_MAX> target{};
  const bool seen = readlink(path.c_str(), target.data(), target.size() - 1) > 0;
  return seen && std::string_view(target.data()).find("/tidemeshd") != std::string_view::npos ? peer.pid : 0;
}

bool babel_port_taken() try {
  os::bind_babel_port();
  return false;
} catch (const std::runtime_error&) {
  return true;
}

// A phone's addresses stay valid only if the new pools begin where the old ones did, and are no smaller.
void refuse_lost_addresses(const Pool& before, const Pool& after) {
  const auto refuse = [](std::string_view key, const Prefix& prefix) {
    throw ConfigError(
        fmt::format("phones would lose their addresses: {} must begin where {} does, and be no smaller", key,
                    to_string(prefix)));
  };
  if (after.ipv4.bytes != before.ipv4.bytes || after.ipv4.length > before.ipv4.length)
    refuse("pool", before.ipv4);
  if (before.ipv6 && !(after.ipv6 && after.ipv6->bytes == before.ipv6->bytes)) refuse("ipv6", *before.ipv6);
}

void refuse_taken_ports(const Config& held, const Config& fresh) {
  for (const std::optional<Endpoint>& at : {fresh.metrics_listen, fresh.map_listen}) {
    const auto is_ours = [&](const std::optional<Endpoint>& old) { return old && old->port == at->port; };
    if (!at || is_ours(held.metrics_listen) || is_ours(held.map_listen)) continue;
    // Any address of the management prefix shows a program that listens at all of them.
    const Prefix address = at->address ? *at->address : *fresh.settings.management;
    try {
      os::listen_at_port(address, at->port);
    } catch (const std::system_error& error) {
      throw ConfigError(fmt::format("the daemon could not start after the switch: {}", error.what()));
    }
  }
}

// Acts as a daemon would at its start, which its service manager confines: it looks at files in the daemon's
// mounts, and has no more than its capabilities.
class Confined {
 public:
  explicit Confined(pid_t daemon)
      : root_(open(fmt::format("/proc/{}/root", daemon).c_str(), O_PATH | O_CLOEXEC)) {
    Capabilities fewer = own_;
    const uint64_t its = capabilities_at_start(daemon);
    for (size_t word = 0; word < fewer.size(); ++word) fewer.at(word).effective &= its >> (32 * word);
    adopt(fewer);
  }
  ~Confined() { adopt(own_); }
  Confined(const Confined&) = delete;
  Confined& operator=(const Confined&) = delete;

  void require(const std::string& path, int mode) const {
    if (!root_ || faccessat(root_.get(), ("." + os::real_path(path)).c_str(), mode, AT_EACCESS) == 0) return;
    throw ConfigError(fmt::format(
        "the daemon could not start after the switch: as its service runs it, it cannot {} {}: {}",
        mode == R_OK ? "read" : "write in", path, std::generic_category().message(errno)));
  }

 private:
  using Capabilities = std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3>;

  // It has dropped most of them since, but its bounding set stays.
  static uint64_t capabilities_at_start(pid_t daemon) {
    constexpr std::string_view kField = "\nCapBnd:";
    const std::string status = os::read_text(fmt::format("/proc/{}/status", daemon));
    return std::stoull(status.substr(status.find(kField) + kField.size()), nullptr, 16);
  }
  static Capabilities own_capabilities() {
    __user_cap_header_struct self{.version = _LINUX_CAPABILITY_VERSION_3};
    Capabilities found{};
    os::check(syscall(SYS_capget, &self, found.data()), "cannot read capabilities");
    return found;
  }
  static void adopt(const Capabilities& capabilities) {
    __user_cap_header_struct self{.version = _LINUX_CAPABILITY_VERSION_3};
    syscall(SYS_capset, &self, capabilities.data());
  }

  const os::Fd root_;
  const Capabilities own_ = own_capabilities();
};

void refuse_confined_start(pid_t daemon, const Config& held, const Config& fresh,
                           const std::string& config_path) {
  std::string folder = os::folder_of(fresh.control_socket);
  while (access(folder.c_str(), F_OK) < 0 && folder != os::folder_of(folder)) folder = os::folder_of(folder);
  const Confined confined(daemon);
  confined.require(config_path, R_OK);
  if (!fresh.key_file.empty()) confined.require(fresh.key_file, R_OK);
  confined.require(folder, W_OK);
  refuse_taken_ports(held, fresh);
}

}  // namespace

std::optional<Running> find_running(const Config& config) {
  os::Fd socket;
  try {
    socket = reach_daemon(config.control_socket);
  } catch (const std::system_error& error) {
    if (!babel_port_taken()) return std::nullopt;
    throw ConfigError(fmt::format("a daemon runs, but not with these settings: {}", error.what()));
  }
  Running running{.process = process_behind(socket)};
  ask(socket, {{"command", "status"}}, [&](const Json& status) {
    running.pool = parse_prefix(status.at("pool").get<std::string>()).value();
    running.checksum = status.at("settings_checksum").get<uint32_t>();
  });
  return running;
}

bool runs(const std::string& program, std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), program);
  std::vector<char*> argv(arguments.size() + 1);
  std::ranges::transform(arguments, argv.begin(), [](std::string& each) { return each.data(); });
  posix_spawn_file_actions_t quiet;
  posix_spawn_file_actions_init(&quiet);
  for (const int output : {STDOUT_FILENO, STDERR_FILENO})
    posix_spawn_file_actions_addopen(&quiet, output, "/dev/null", O_WRONLY, 0);
  pid_t child = 0;
  const int error = posix_spawn(&child, program.c_str(), &quiet, nullptr, argv.data(), environ);
  posix_spawn_file_actions_destroy(&quiet);
  int status = 0;
  return error == 0 && waitpid(child, &status, 0) == child && status == 0;
}

void check_change(const Config& held, const Config& fresh, const std::string& config_path) {
  refuse_lost_addresses(held.settings.pool, fresh.settings.pool);
  const std::optional<Running> running = find_running(held);
  if (held.state_dir != fresh.state_dir)
    throw ConfigError("phones would lose their addresses: state_dir has changed");
  if (running && running->process != 0)
    return refuse_confined_start(running->process, held, fresh, config_path);
  refuse_taken_ports(held, fresh);
}

}  // namespace tidemesh::shell
