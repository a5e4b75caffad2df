#include "world/habits.hpp"

namespace tidemesh::lab {

Habits habits_of(Make make, uint64_t seed) {
  static constexpr auto kAndroidCheck =
      std::to_array<Duration>({0ms, 750ms, 1500ms, 2250ms, 3000ms, 3750ms, 4500ms, 5250ms, 6000ms});
  static constexpr auto kAppleCheck = std::to_array<Duration>({0ms, 20ms, 60ms, 140ms, 300ms, 620ms, 1260ms});
  const Duration chance = 1ms * static_cast<int64_t>(seed >> 32 & 0x3ff);  // about a second at most
  if (make == Make::android) {
    return {.rapid_commit = true,
            .longest_retry = 512s,
            .rebooting_for = 5s,
            .requesting_for = 18s,
            .shortest_lease = 60s,
            .gateway_check = kAndroidCheck};
  }
  if (make == Make::apple) {
    return {.longest_retry = 8s,
            .shortest_renewal_retry = 60s,
            .rebooting_for = std::min<Duration>(7s + 3 * chance, 10s),
            .gateway_check = kAppleCheck,
            .races = true};
  }
  return {.rapid_commit = seed >> 63 != 0,
          .rebooting_for = std::min<Duration>(5s + 5 * chance, 10s),
          .forgets = make == Make::stock_linux};
}

}  // namespace tidemesh::lab
