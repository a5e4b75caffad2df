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

  // These two are as a FlowSet's, for the flow that place_for() was asked about.
  struct Place {
    __attribute__((always_inline)) const Entry* find(__u32 beat, __u32 fingerprint) const {
      return entry.fingerprint == fingerprint && entry.lives(beat) ? &entry : nullptr;
    }

    __attribute__((always_inline)) bool let_out(__u64 now, __u32 fingerprint, Role role, bool guess,
                                                __u32 mark = 0) {
      if (role == Role::query) return true;
      const __u32 beat = FlowSet::beat_of(now);
      const Entry* known = find(beat, fingerprint);
      if (guess && !FlowSet::bears_out_guess(known, beat)) return false;
      entry = FlowSet::after_use(FlowSet::as_let_out(known, fingerprint, role, mark), beat, role);
      return true;
    }

    Entry entry;
  };

  // The flow's own, or else a free one, or else kMost.
  __attribute__((always_inline)) __u32 place_for(__u64 now, __u32 fingerprint) const {
    const __u32 beat = FlowSet::beat_of(now);
    for (__u32 place = 0; place < kMost; ++place) {
      if (places[place].find(beat, fingerprint) != nullptr) return place;
    }
    for (__u32 place = 0; place < kMost; ++place) {
      if (!places[place].entry.lives(beat)) return place;
    }
    return kMost;
  }

  // A border never clears an entry, so doing this again changes nothing.
  __attribute__((always_inline)) void add_to(FlowSet& set) const {
    static_assert(kMost <= FlowSet::kWays);
    for (__u32 way = 0; way < kMost; ++way) {
      const Entry entry = places[way].entry;
      Entry& place = set.row_of(entry.fingerprint)[way];
      if (__builtin_bit_cast(__u64, place) == 0) place = entry;
    }
  }

  Place places[kMost];
};

}  // namespace tidemesh::bpf
