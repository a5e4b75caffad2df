#include <getopt.h>
#include <malloc.h>

#include <cstdio>

#include "daemon/daemon.hpp"
#include "daemon/run_files.hpp"

namespace {

using namespace tidemesh;

constexpr const char* kUsage =
    R"(Usage: tidemeshd [--config FILE] [--check | --clean | --hold | --stage LABEL | --release]

A mesh router that lets phones keep their address while they roam.

  -c, --config FILE  the settings (default /etc/tidemesh/tidemesh.toml)
      --check        read the settings and keys, and change nothing
      --clean        remove the routes, addresses and sysctls that a stopped daemon left
      --hold         keep running this program and these settings while new ones are installed
      --stage LABEL  check the new ones, and be ready for `tidemeshctl switch LABEL`
      --release      end the hold, so that the next start uses what is installed
      --version
  -h, --help

SIGHUP reloads the settings. SIGTERM stops the daemon once its neighbours have routed round it.
)";

// Asks the service manager for a new start, as EX_TEMPFAIL does.
constexpr int kStartAgain = 75;

enum Action : uint8_t { serve, check, clean, hold, stage, release };

shell::Config warned(shell::Config config, const std::string& path) {
  for (const std::string& warning : warnings_about(config)) os::log("{}: warning: {}", path, warning);
  return config;
}

// A change may move the control socket, and what is kept beside it must follow, there or back.
void follow_socket(const shell::Hold& hold, bool back) try {
  const std::string former = hold.read_former_paths().control_socket;
  const std::string present = hold.read_paths().control_socket;
  shell::move_run_files(back ? present : former, back ? former : present);
} catch (const std::runtime_error& error) {
  os::log_line(error.what());
}

int run_daemon(const shell::Hold& hold, const std::string& path) {
  using enum shell::Hold::Start;
  os::queue_log();
  const auto go_back = [&](const std::string& why) {
    follow_socket(hold, true);
    hold.fall_back();
    os::log("{}, so this router goes back to its held copy", why);
    return kStartAgain;
  };
  const shell::Hold::Start start = hold.note_start();
  if (start == after_crashes) return go_back("the change keeps crashing");
  if (start == first) follow_socket(hold, false);
  std::optional<shell::Daemon> daemon;
  shell::Config config;
  try {
    config = warned(hold.read_config(), path);
    daemon.emplace(path, config);
  } catch (const std::exception& error) {
    // The service manager does not try refused settings again, so they would never count as crashes.
    const bool refused = dynamic_cast<const shell::ConfigError*>(&error) != nullptr;
    if (start != first && (start != again || !refused)) throw;
    return go_back(fmt::format("{}; the change does not start", error.what()));
  }
  if (!daemon->run().told_to_stop) return kStartAgain;
  hold.note_stop();
  return 0;
}

int run(Action action, const std::string& path, const std::string& label, char** argv) {
  const shell::Hold held(path);
  switch (action) {
    case serve:
      held.enter(argv);
      return run_daemon(held, path);
    case check:
      warned(shell::read_config(path), path);
      fmt::print("{} is valid{}\n", path, held.held() ? ", but is not used while this router is held" : "");
      break;
    case clean:
      shell::clean(held.read_paths());
      break;
    case hold:
      held.begin(shell::read_config(path));
      break;
    case stage:
      held.stage(warned(shell::read_config(path), path), label);
      break;
    case release:
      held.release();
  }
  return 0;
}

}  // namespace

int main(int argc, char** argv) try {
#ifdef __GLIBC__
  // The store's thread needs no heap of its own, and a table that has grown gives its old pages back.
  mallopt(M_ARENA_MAX, 1);
  mallopt(M_MMAP_THRESHOLD, 64 << 10);
#endif

  const std::array<option, 9> options{{{"config", required_argument, nullptr, 'c'},
                                       {"check", no_argument, nullptr, check},
                                       {"clean", no_argument, nullptr, clean},
                                       {"hold", no_argument, nullptr, hold},
                                       {"stage", required_argument, nullptr, stage},
                                       {"release", no_argument, nullptr, release},
                                       {"version", no_argument, nullptr, 'v'},
                                       {"help", no_argument, nullptr, 'h'}}};
  std::string path = "/etc/tidemesh/tidemesh.toml";
  std::string label;
  Action action = serve;
  bool understood = true;
  for (int letter = 0; (letter = getopt_long(argc, argv, "c:h", options.data(), nullptr)) != -1;) {
    if (letter == 'h' || letter == 'v') {
      std::fputs(letter == 'h' ? kUsage : "tidemeshd " TIDEMESH_VERSION "\n", stdout);
      return 0;
    }
    if (letter == 'c') path = optarg;
    if (letter == stage) label = optarg;
    if (letter <= release) understood &= std::exchange(action, static_cast<Action>(letter)) == serve;
    understood &= letter != '?';
  }
  if (understood && optind == argc) return run(action, path, label, argv);
  std::fputs(kUsage, stderr);
  return 2;
} catch (const shell::ConfigError& error) {
  os::log_line(error.what());
  return 2;
} catch (const std::invalid_argument& error) {
  os::log_line(error.what());
  return 2;
} catch (const std::exception& error) {
  os::log("tidemeshd: {}{}", error.what(), geteuid() == 0 ? "" : " (it is not running as root)");
  return 1;
}
