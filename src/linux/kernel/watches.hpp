#pragma once

#include <atomic>
#include <optional>

#include "base/time.hpp"
#include "linux/bpf/watch.hpp"

// The daemon's side of bpf::Watch.
namespace tidemesh::os {

inline void set_gap(bpf::Watch& watch, Duration gap) {
  std::atomic_ref(watch.gap()).store(gap / 1ns, std::memory_order_relaxed);
}

// The programs may have a later time than `now`.
inline std::optional<Time> last_forwarded(bpf::Watch& watch, Time now) {
  if (std::atomic_ref(watch.answers()).load() == 0) return std::nullopt;
  constexpr int kShift = bpf::Watch::kStampShift;
  const int64_t stamp = now.time_since_epoch() / 1ns >> kShift;
  const auto ago = static_cast<int32_t>(stamp - std::atomic_ref(watch.forwarded_at()).load());
  constexpr int32_t kMostAhead = 1 << 20;
  if (ago < -kMostAhead) return Time{};
  return Time{std::chrono::floor<Duration>(std::chrono::nanoseconds((stamp - ago) << kShift))};
}

}  // namespace tidemesh::os
