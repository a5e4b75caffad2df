#pragma once

#include "linux/bpf/addresses.hpp"

// Keeps the answers of a phone's connections from its address's next holder. A border that cannot be sure who
// has the address names the phone in each answer, and the router that delivers it compares.
namespace tidemesh::bpf {

INLINE bool border_is_attended() { return current_second() <= tables.holders_reviewed + 1; }

// For a packet from outside for that place in the pool. Gives a Wrapping's word, or 0 if it needs none.
VERIFIED_ONCE __u32 name_holder(__u32 index) {
  const volatile Holding* holding = lookup<Holding>(&holdings, &index);
  if (holding == nullptr || (current_second() < holding->sure_until && border_is_attended())) return 0;
  const __u32 tag = holding->tag;
  return tag != 0 ? Wrapping::kForPhone | tag : 0;
}

// Gives the word with which such a packet goes on: the same, or 0 once it has found its phone here, or
// kWrongHolder.
constexpr __u32 kWrongHolder = 1;
VERIFIED_ONCE __u32 compare_holder(__u32 index, __u32 word) {
  const __u64 mac = mac_of_holder(index);
  if (mac == 0) return word;
  const __u32 tag = 1 + (swapped(mac) >> 16) % ((1 << 15) - 1);  // as table::tag_of
  return word == (Wrapping::kForPhone | tag) ? 0 : kWrongHolder;
}

}  // namespace tidemesh::bpf
