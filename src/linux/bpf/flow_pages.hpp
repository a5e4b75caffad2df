#pragma once

#include "linux/bpf/flows.hpp"

// A phone's flows at its router fill up to four pages, each a FlowSet. The BPF programs, the daemon and the
// simulator all compile this file.
namespace tidemesh::bpf {

inline constexpr __u32 kPages = 4;

// That of the first page is the owner's address.
using PageKey = __u64;
__attribute__((always_inline)) inline PageKey page_key(__u32 owner, __u32 page) {
  return __u64{page} << 32 | owner;
}

// A connection's ends take a word in IPv4, and all of these in IPv6. Each has pages of its own.
enum EndsWord : __u32 { peer_and_ports, peer_subnet, peer_middle, own_interface, ends_words };

__attribute__((always_inline)) inline __u32 page_of_ends(__u32 page, __u32 word) {
  return word * kPages + page;
}

// What fingerprint_of() was given for a connection.
__attribute__((always_inline)) inline __u64 ends_of(__u32 peer, __u32 ports) {
  return __u64{peer} << 32 | ports;
}

// Those of each entry of a page. They count only if they give its fingerprint.
struct PageEnds {
  __attribute__((always_inline)) __u64& at(__u32 fingerprint, FlowSet::Offer offer) {
    return rows[FlowSet::row_for(fingerprint)][opaque(offer) % FlowSet::kWays];
  }

  __u64 rows[FlowSet::kRows][FlowSet::kWays];
};

// A page, and the place that it offers.
struct Spot {
  __attribute__((always_inline)) __u32 page() const { return word % kPages; }
  __attribute__((always_inline)) FlowSet::Offer offer() const { return word / kPages; }
  __attribute__((always_inline)) bool is_own() const {
    return offer() < FlowSet::offer_at(FlowSet::Price::free);
  }
  // A datagram flow keeps its place for as long as it lives, since nothing could bring its exit back.
  __attribute__((always_inline)) bool exists() const {
    return offer() < FlowSet::offer_at(FlowSet::Price::silent);
  }
  // A guess takes no place.
  __attribute__((always_inline)) bool keeps_ends(__u32 fingerprint, Course course) const {
    return (fingerprint & kFlowIsTcp) != 0 && (course.action != Course::guess ? exists() : is_own());
  }

  __u64 word;
};

// `offer_in` gives a page's offer, which is at Price::new_page for one that the phone does not have.
template <typename OfferIn>
__attribute__((always_inline)) inline Spot best_spot(const OfferIn& offer_in) {
  Spot best{FlowSet::offer_at(FlowSet::Price::barred) * kPages};
  for (__u32 page = 0; page < kPages; ++page) {
    const Spot spot{offer_in(page) * kPages + page};
    if (spot.is_own()) return spot;
    // A flow spills only from a row that is full of live ones.
    if (best.offer() >= FlowSet::offer_at(FlowSet::Price::new_page))
      best.word -= beyond(best.word, spot.word);
    if (spot.offer() == FlowSet::offer_at(FlowSet::Price::new_page)) break;
  }
  return best;
}

// The maps that hold pages.
enum class Shelf : __u32 { hosted, ends, let_out, few_let_out };

// The daemon changes a page word by word, and only where the programs have not done so since it looked.
struct Edit {
  static constexpr __u32 kMostAtOnce = 32;

  PageKey key;
  Shelf shelf;
  __u32 word;
  __u64 before;
  __u64 after;
};

}  // namespace tidemesh::bpf
