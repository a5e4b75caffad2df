#include <getopt.h>
#include <malloc.h>

#include <cstdio>

#include "daemon/daemon.hpp"

namespace {

using namespace tidemesh;

constexpr const char* kUsage = R"(Usage: tidemeshd [--config FILE] [--check | --clean]

A mesh router that lets phones keep their address while they roam.

  -c, --config FILE  the settings (default /etc/tidemesh/tidemesh.toml)
      --check        read the settings and keys, and change nothing
      --clean        remove the routes, addresses and sysctls that a stopped daemon left
      --version
  -h, --help

SIGHUP reloads the settings. SIGTERM stops the daemon once its neighbours have routed round it.
)";

int run(const std::string& path, bool check, bool clean) {
  shell::Config config = shell::read_config(path);
  if (!clean) {
    for (const std::string& warning : warnings_about(config)) os::log("{}: warning: {}", path, warning);
  }
  if (check) {
    std::printf("%s is valid\n", path.c_str());
  } else if (clean) {
    shell::clean(config);
  } else {
    shell::Daemon(path, std::move(config)).run();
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

  const std::array<option, 6> options{{{"config", required_argument, nullptr, 'c'},
                                       {"check", no_argument, nullptr, 'k'},
                                       {"clean", no_argument, nullptr, 'x'},
                                       {"version", no_argument, nullptr, 'v'},
                                       {"help", no_argument, nullptr, 'h'}}};
  std::string path = "/etc/tidemesh/tidemesh.toml";
  bool check = false;
  bool clean = false;
  bool understood = true;
  for (int letter = 0; (letter = getopt_long(argc, argv, "c:h", options.data(), nullptr)) != -1;) {
    if (letter == 'h' || letter == 'v') {
      std::fputs(letter == 'h' ? kUsage : "tidemeshd " TIDEMESH_VERSION "\n", stdout);
      return 0;
    }
    if (letter == 'c') path = optarg;
    check |= letter == 'k';
    clean |= letter == 'x';
    understood &= letter != '?';
  }
  if (understood && optind == argc && !(check && clean)) return run(path, check, clean);
  std::fputs(kUsage, stderr);
  return 2;
} catch (const shell::ConfigError& error) {
  os::log_line(error.what());
  return 2;
} catch (const std::exception& error) {
  os::log("tidemeshd: {}{}", error.what(), geteuid() == 0 ? "" : " (it is not running as root)");
  return 1;
}
