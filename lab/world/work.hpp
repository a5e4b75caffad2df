#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

namespace tidemesh::lab {

// What simulated daemons do. It is counted and not timed, so a seed repeats it exactly.
enum class Effort : uint8_t {
  wake_ups,
  woken_by_mesh,  // a frame that cannot wait
  woken_by_timer,
  frames_sent,  // to other routers
  multicasts_sent,
  frames_heard,
  bytes_sent,
  bytes_heard,
  events,
  map_calls,  // each is a system call of a real daemon
  syncs,
  allocations,
};

inline constexpr std::array<std::string_view, 12> kEffortNames{
    "wake_ups",   "woken_by_mesh", "woken_by_timer", "frames_sent", "multicasts_sent", "frames_heard",
    "bytes_sent", "bytes_heard",   "events",         "map_calls",   "syncs",           "allocations"};

// In one second.
struct Work {
  std::array<uint64_t, kEffortNames.size()> counts{};

  uint64_t& operator[](Effort effort) { return counts[static_cast<size_t>(effort)]; }
  uint64_t operator[](Effort effort) const { return counts[static_cast<size_t>(effort)]; }
  Work& operator+=(const Work& more) {
    for (size_t index = 0; index < counts.size(); ++index) counts[index] += more.counts[index];
    return *this;
  }
};

inline std::vector<uint64_t> by_second(std::span<const Work> work, size_t effort) {
  std::vector<uint64_t> counts;
  counts.reserve(work.size());
  for (const Work& second : work) counts.push_back(second.counts.at(effort));
  return counts;
}

}  // namespace tidemesh::lab
