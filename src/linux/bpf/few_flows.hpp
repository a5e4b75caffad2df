#pragma once

#include "linux/bpf/flows.hpp"

namespace tidemesh::bpf {

// A border gives any more phones a FlowSet at once.
inline constexpr __u32 kPhonesWithFewFlows = 1 << 14;

// What a border has let out for a quiet phone, in a quarter of a FlowSet's memory. It acts as a FlowSet does,
// until a flow finds no room. Then a FlowSet takes over.
struct FewFlows {
  using Entry = FlowSet::Entry;
  // With the kernel's own 64 bytes, they fill an allocation of 128.
  static constexpr __u32 kMost = 8;

  __attribute__((always_inline)) bool has_place(__u64 now, __u32 fingerprint) {
    const __u32 beat = FlowSet::beat_of(now);
    return find(beat, fingerprint) != nullptr || room(beat) != nullptr;
  }

  __attribute__((always_inline)) bool let_out(__u64 now, __u32 fingerprint, Role role, bool guess) {
    if (role == Role::query) return true;
    const __u32 beat = FlowSet::beat_of(now);
    Entry* place = find(beat, fingerprint);
    if (guess && !FlowSet::bears_out_guess(place, beat)) return false;
    const Entry entry = FlowSet::as_let_out(place, fingerprint, role);
    if (place == nullptr) place = room(beat);
    if (place != nullptr) *place = FlowSet::after_use(entry, beat, role);
    return true;
  }

  __attribute__((always_inline)) Entry* find(__u32 beat, __u32 fingerprint) {
    for (Entry& entry : entries) {
      if (entry.fingerprint == fingerprint && entry.lives(beat)) return &entry;
    }
    return nullptr;
  }

  // A border never clears an entry, so doing this again changes nothing.
  __attribute__((always_inline)) void add_to(FlowSet& set) const {
    static_assert(kMost <= FlowSet::kWays);
    for (__u32 way = 0; way < kMost; ++way) {
      const Entry entry = entries[way];
      Entry& place = set.row_of(entry.fingerprint)[way];
      if (__builtin_bit_cast(__u64, place) == 0) place = entry;
    }
  }

  Entry entries[kMost];

 private:
  __attribute__((always_inline)) Entry* room(__u32 beat) {
    for (Entry& entry : entries) {
      if (!entry.lives(beat)) return &entry;
    }
    return nullptr;
  }
};

}  // namespace tidemesh::bpf
