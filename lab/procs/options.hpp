#pragma once

#include <string>
#include <vector>

#include "world/world.hpp"

namespace CLI {
class App;
}

namespace tidemesh::lab {

struct ProcsOptions {
  std::string daemon = "tidemeshd";  // or babeld, or bird
  bool kernel_tcp = false;           // downloads use real sockets, and not the model
  std::optional<bool> pin;  // each shard and its daemons to one core; by default, if the machine is full
  std::optional<uint32_t> tick_us;
  // For real losses of power. Each is empty if it is not wanted.
  std::string state;        // a folder on a real disk, for the routers' state folders
  bool drop_syncs = false;  // that disk is never synced, though the daemons are told so
  std::string leases;       // a file that takes what phones see of their leases, as it happens
  std::string recover;      // such a file of an earlier run, whose leases are looked for
  // HOST:PORT of each machine that takes part, if there are several, and this one's place among them.
  std::vector<std::string> machines;
  std::vector<uint32_t> machine_of;  // each router's, by the scenario before --recover empties it
  uint32_t index = 0;
  uint32_t wait_s = 30;  // for the others to start
  // For babeld and bird, in seconds.
  double hello_s = 1;
  double update_s = 60;
  uint32_t shape_kbps = 0;  // 0: their messages leave in bursts
  std::string extra;        // more configuration, which follows the settings of the radio interface
};

void add_procs_options(CLI::App& command, ProcsOptions& options);

}  // namespace tidemesh::lab
