#pragma once

#include <linux/types.h>

// The BPF programs and the simulator's kernel both compile this file.
namespace tidemesh::bpf {

inline constexpr __u32 kDetourSlots = 64;
// In nanoseconds, from when one was last set. A daemon that has stopped would never end its detours.
inline constexpr __u64 kDetourLifetime = 150'000'000;

// Numbers of links, from the top byte down, and then zeros.
struct HopList {
  __u64 high;
  __u64 low;

  __attribute__((always_inline)) __u8 first() const { return high >> 56; }
  __attribute__((always_inline)) HopList rest() const { return {high << 8 | low >> 56, low << 8}; }
};

// What a packet on a detour carries.
struct Itinerary {
  __u32 end;  // the lasting part of a router's id
  HopList hops;
};

// From the core's Detour.
template <typename Detour>
Itinerary itinerary_of(const Detour& detour) {
  static_assert(Detour::kSlots == kDetourSlots && Detour::kMaxHops == sizeof(HopList));
  HopList hops{};
  for (const __u8 hop : detour.hops) {
    hops = hops.rest();
    hops.low |= hop;
  }
  return {detour.end, hops};
}

}  // namespace tidemesh::bpf
