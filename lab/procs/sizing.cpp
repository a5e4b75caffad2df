#include "procs/sizing.hpp"

#include "procs/system.hpp"

namespace tidemesh::lab::procs {
namespace {

constexpr size_t kRoutersPerShard = 40;
// A short stretch may have a whole crowd, whose frames filled one thread (journal/city-on-many-machines.md).
constexpr size_t kRoutersPerShardOfStretch = 5;
constexpr size_t kRoutersPerBusyCore = 24;
constexpr size_t kLeasesPerCoreSecond = 27'000;
constexpr uint32_t kTickUs = 200;
constexpr uint32_t kPinnedTickUs = 500;
constexpr Duration kLongestTick = 2ms;

}  // namespace

Sizing::Sizing(size_t routers, const RunOptions& options, const ProcsOptions& procs)
    : pins(allowed_cpus()), shards(options.threads), paced(options) {
  const size_t cores = pins.size();
  // Pinned runs cannot avoid each other, so only one that fills the machine pins its carriers.
  if (!procs.pin.value_or(routers >= kRoutersPerBusyCore * cores)) pins.clear();
  const size_t per_shard = procs.machines.empty() ? kRoutersPerShard : kRoutersPerShardOfStretch;
  if (shards == 0) shards = pins.empty() ? std::min(1 + routers / per_shard, (cores + 1) / 2) : cores;
  tick = Duration(procs.tick_us.value_or(pins.empty() ? kTickUs : kPinnedTickUs));
  longest_tick = procs.tick_us ? tick : kLongestTick;
  // Every router takes in every lease, so the usual rate of admission would overload a full machine.
  if (options.admit_per_s == RunOptions{}.admit_per_s)
    paced.admit_per_s =
        std::clamp<size_t>(kLeasesPerCoreSecond * cores / (routers + 1), 1, options.admit_per_s);
}

}  // namespace tidemesh::lab::procs
