#pragma once

#include <algorithm>

#include "procs/options.hpp"

namespace tidemesh::lab::procs {

// How the lab fits so many routers to this machine's cores, where the options leave that open.
struct Sizing {
  Sizing(size_t routers, const RunOptions& options, const ProcsOptions& procs);

  std::optional<int> cpu_of(uint32_t shard) const {
    return pins.empty() ? std::nullopt : std::optional(pins[shard % pins.size()]);
  }

  // While daemons wait that long on a full machine, a shorter tick would only take more of the cores from
  // them.
  Duration tick_for(Duration crowded_wait) const { return std::clamp(2 * crowded_wait, tick, longest_tick); }

  std::vector<int> pins;
  uint32_t shards;
  Duration tick;
  Duration longest_tick;
  RunOptions paced;
};

}  // namespace tidemesh::lab::procs
