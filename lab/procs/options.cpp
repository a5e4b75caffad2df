#include <CLI/CLI.hpp>

#include "procs/options.hpp"

namespace tidemesh::lab {

void add_procs_options(CLI::App& command, ProcsOptions& options) {
  const auto add = [&](const char* name, auto& value, const char* help) {
    return command.add_option(name, value, help)->capture_default_str()->group("For --engine procs");
  };
  add("--daemon", options.daemon, "What each router runs")
      ->check(CLI::IsMember({"tidemeshd", "babeld", "bird"}));
  add("--pin", options.pin, "Keep each of the lab's carriers on one core (from 24 routers a core)");
  add("--tick-us", options.tick_us,
      "Microseconds between the lab's looks at its TAPs (200, or 500 to 2000 if pinned)")
      ->check(CLI::Range(20, 5000));
  CLI::Option* machines =
      add("--machines", options.machines, "HOST:PORT of every machine that shares the run, with commas")
          ->delimiter(',')
          ->default_str("");
  // Shows the real stack's stalls. Off because it cannot follow a phone to another machine, nor be compared
  // with the simulator; turn it on to check the model (journal/loaded-lab.md).
  command.add_flag("--kernel-tcp", options.kernel_tcp, "Download with the kernel's TCP, and not the model")
      ->group(machines->get_group())
      ->excludes(machines);
  machines->needs(add("--index", options.index, "This machine's place in --machines; 0 writes the report")
                      ->needs(machines));
  add("--wait", options.wait_s, "Seconds to wait for the other machines to start")
      ->check(CLI::Range(1, 3600));
  CLI::Option* state =
      add("--state", options.state, "Keep the routers' files in this folder, and really sync them");
  // Shows that the check of a power cut can fail: it lost all of 68,504 leases. Off because it loses them;
  // turn it on only for that control run (journal/several-machines.md).
  command
      .add_flag("--drop-syncs", options.drop_syncs, "Only pretend to sync, to show that --recover can fail")
      ->group(state->get_group())
      ->needs(state);
  add("--leases", options.leases, "Write each ACK, and each end of a lease, to this file as it happens");
  add("--recover", options.recover, "Start from --state with no phones, and look for the leases in this file")
      ->needs(state)
      ->excludes("--leases");
  add("--peer-hello", options.hello_s, "Seconds between the Hellos of babeld or bird")
      ->check(CLI::Range(0.01, 60.0));
  add("--peer-update", options.update_s, "Seconds between the full updates of babeld or bird")
      ->check(CLI::Range(0.01, 600.0));
  add("--peer-kbps", options.shape_kbps, "Queue the messages of babeld or bird, and send them at this rate")
      ->default_str("")
      ->check(CLI::Range(100, 1'000'000));
  add("--peer-extra", options.extra, "More configuration for the radio interface of babeld or bird");
}

}  // namespace tidemesh::lab
