#pragma once

#include "procs/sandbox.hpp"
#include "world/record.hpp"

// Where the machine's time goes.
namespace tidemesh::lab::procs {

// Processor time so far.
struct Reading {
  Time at;
  Duration lab{};
  // These two are of the cores that the lab may use.
  Duration idle{};
  Duration stolen{};
};

Reading read_machine(const std::vector<int>& cpus);

// One daemon's use of the processors in each second.
struct DaemonLoad {
  RouterIndex router = 0;
  std::span<const CpuUse> seconds;
};

// There is a reading at each second's start, and one at the last one's end. `carrying` is the part of the
// lab's time in each second that its carriers took.
std::vector<Load> loads_of(size_t cores, std::span<const Reading> readings,
                           std::span<const Duration> carrying, std::span<const DaemonLoad> daemons);

}  // namespace tidemesh::lab::procs
