#pragma once

#include "linux/bpf/arithmetic.hpp"

namespace tidemesh::bpf {

// Routers' lasting ids, of 24 bits, to their anchors. A router that finds its row full goes into a trie,
// which costs nothing while it is empty. journal/empty-buckets.md has the reasons.
struct RouterRows {
  static constexpr __u32 kRows = 1 << 12;
  static constexpr __u32 kWays = 4;

  __attribute__((always_inline)) static __u32 tag_of(__u32 id) { return id / kRows; }
  __attribute__((always_inline)) static __u32 row_of(__u32 id) { return (id ^ tag_of(id)) % kRows; }
  // A row and a tag give the whole id. An entry changes in one store, and is 0 while free.
  __attribute__((always_inline)) static __u32 entry_of(__u32 id, __u16 anchor) {
    return tag_of(id) << 16 | anchor;
  }
  // For an entry of the id's row. It gives 0 for another's.
  __attribute__((always_inline)) static __u32 anchor_in(__u32 entry, __u32 id) {
    const __u32 rest = entry ^ entry_of(id, 0);
    return rest * is_below(rest, 1 << 16);
  }

  // Or 0.
  __attribute__((always_inline)) __u32 anchor_of(__u32 id) const {
    for (const volatile __u32& entry : rows[row_of(id)]) {
      if (const __u32 anchor = anchor_in(entry, id)) return anchor;
    }
    return 0;
  }

  __u32 rows[kRows][kWays];
};

// In the trie.
struct RouterKey {
  __u32 length;
  __u32 id;
};
inline constexpr __u32 kRouterKeyBits = 32;

}  // namespace tidemesh::bpf
