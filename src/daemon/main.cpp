#include <getopt.h>
#include <malloc.h>

#include <cstdio>

#include "daemon/daemon.hpp"
#include "daemon/preflight.hpp"
#include "daemon/reload.hpp"
#include "daemon/run_files.hpp"
#include "linux/kernel/backstop.hpp"
#include "upgrade/releases.hpp"

namespace {

using namespace tidemesh;

constexpr const char* kUsage =
    R"(Usage: tidemeshd [--config FILE] [--check | --reload | --clean | --hold | --stage LABEL | --release]

A mesh router that lets phones keep their address while they roam.

  -c, --config FILE  the settings (default /etc/tidemesh/tidemesh.toml)
      --check        read the settings and keys, and change nothing
      --reload       have the daemon read them again, and fail if it refuses them
      --clean        remove the routes, addresses and sysctls that a stopped daemon left
      --hold         keep running this program and these settings while new ones are installed
      --stage LABEL  check and copy the new ones, and be ready for `tidemeshctl switch LABEL`
      --release      end the hold, so that the next start uses what is installed
      --version
  -h, --help

SIGHUP reloads the settings. SIGTERM stops the daemon once its neighbours have routed round it.
)";

// Asks the service manager for a new start, as EX_TEMPFAIL does.
constexpr int kStartAgain = 75;

enum Action : uint8_t { serve, check, reload, clean, hold, stage, release };

// A change may move the control socket, and what is kept beside it must follow.
void follow_socket(const shell::Hold& hold, const std::string& from, const std::string& to) try {
  const auto socket_in = [&](const std::string& settings) {
    return shell::read_paths(settings, hold.installed_settings()).control_socket;
  };
  shell::move_run_files(socket_in(from), socket_in(to));
} catch (const std::runtime_error& error) {
  os::log_line(error.what());
}

// The held program may be of an earlier release, which would not know what this one has left in the kernel.
void clean_up(const std::string& settings, const shell::Hold& hold) try {
  shell::clean(shell::read_paths(settings, hold.installed_settings()), shell::NextDaemon::takes_the_firewall);
  follow_socket(hold, settings, hold.held_settings());
} catch (const std::runtime_error& error) {
  os::log_line(error.what());
}

// Whatever is asked of the installed program, an update's takes its place.
void hand_over(const std::string& program, bool on_trial, char** argv) {
  if (program.empty()) return;
  execv(program.c_str(), argv);
  const std::string why = fmt::format("cannot run {}: {}", program, std::generic_category().message(errno));
  if (on_trial) throw std::runtime_error(why);
  os::log("{}, so the installed program takes its place", why);
}

void become_chosen_program(const shell::Hold& hold, const std::optional<shell::Slots>& slots, char** argv) {
  const auto become_holds_copy = [&] {
    if (const std::string copy = hold.choose_program(); !copy.empty())
      os::check(execv(copy.c_str(), argv), "cannot run " + copy);
  };
  // A held copy counts its own starts, since it may be of another release.
  if (hold.held()) become_holds_copy();
  if (slots) {
    const std::string program = slots->program_for_start(hold);
    hand_over(program, slots->on_trial(), argv);
  }
  if (hold.on_trial()) become_holds_copy();
}

// No update is on trial during a switch.
std::optional<shell::Trial> trial_in(const shell::Hold& hold, const std::optional<shell::Slots>& slots) {
  if (hold.on_trial()) return hold.trial([&hold] { clean_up(hold.staged_settings(), hold); });
  return slots && slots->on_trial() ? std::optional(slots->trial()) : std::nullopt;
}

int run_daemon(const shell::Hold& hold, const std::optional<shell::Slots>& slots, char** argv) {
  bool never_started = false;
  try {
    become_chosen_program(hold, slots, argv);
    shell::name_this_release();
    os::queue_log();
    // An update's start has been counted by the installed program.
    if (const std::optional<shell::Trial> trial = trial_in(hold, std::nullopt)) {
      never_started = trial->untried();
      if (trial->start() == shell::Trial::Start::went_back) return kStartAgain;
      if (never_started) follow_socket(hold, hold.held_settings(), hold.staged_settings());
    }
    std::optional<shell::Daemon> daemon(std::in_place, hold,
                                        shell::read_and_warn(hold.settings(), hold.installed_settings()));
    never_started = false;
    const auto retire_superseded = [&, installed = hold.program().empty()] {
      if (slots && installed && !hold.on_trial()) slots->retire_superseded();
    };
    const bool switched = hold.on_trial();
    retire_superseded();
    const bool told_to_stop = daemon->run();
    daemon.reset();
    if (switched) retire_superseded();
    // The next daemon may be of an earlier release, whose guard takes no packet past them.
    if (hold.on_trial() && !(switched && told_to_stop)) os::Backstop::remove_all();
    if (hold.found_late()) {
      os::log("the disk has come, so this router goes back to its copies");
      clean_up(hold.installed_settings(), hold);
    }
    if (slots) slots->note_sound_start();
    if (!told_to_stop) return kStartAgain;
    if (const std::optional<shell::Trial> trial = trial_in(hold, slots)) trial->note_stop();
    return 0;
  } catch (const std::exception& error) {
    const bool refused = dynamic_cast<const shell::ConfigError*>(&error) != nullptr;
    const std::optional<shell::Trial> trial = trial_in(hold, slots);
    if (trial && trial->fail(error.what(), never_started || refused)) return kStartAgain;
    throw;
  }
}

int run(Action action, const std::string& path, const std::string& label, char** argv) {
  shell::Hold held(path);
  std::optional<shell::Slots> slots;
  if (const std::optional<shell::Config> places = shell::places_in(path))
    slots.emplace(places->state_dir, path);
  if (slots && action != serve) hand_over(slots->program_for_command(), false, argv);
  switch (action) {
    case serve:
      // A second daemon that is started by mistake must not count as the first one's crash.
      os::bind_babel_port();
      held.await_disk();
      return run_daemon(held, slots, argv);
    case check:
      shell::check_settings(path);
      fmt::print("{} is valid{}\n", path, held.held() ? ", but is not used while this router is held" : "");
      break;
    case reload:
      shell::reload_and_wait(path);
      break;
    case clean:
      shell::clean(shell::read_paths(held.settings(), path), shell::NextDaemon::none);
      break;
    case hold:
      shell::begin_hold(held);
      break;
    case stage:
      shell::stage_change(held, label);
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

  const std::array<option, 10> options{{{"config", required_argument, nullptr, 'c'},
                                        {"check", no_argument, nullptr, check},
                                        {"reload", no_argument, nullptr, reload},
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
    if (letter == 'v') shell::refuse_daemon_that_cannot_mix();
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
