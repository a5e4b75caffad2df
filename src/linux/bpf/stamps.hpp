#pragma once

#include "linux/bpf/addresses.hpp"

// A packet for a phone is stamped with the router and the version of a location, and follows the route to
// that router. docs/roaming.md has the rules, and why they make no loop.
namespace tidemesh::bpf {

struct Stamp {
  static constexpr __u32 kDropped = 1;  // in place of a Wrapping's word

  Wrapping wrapping;
  __u16 tag;
  __u16 anchor;  // whose route it is to follow from here
};

// Locations that are too old to be told apart have version 0. The others are within half the range.
INLINE bool is_later(__u16 version, __u16 other) {
  return version != 0 && (other == 0 || static_cast<__s16>(version - other) > 0);
}

// For a packet that has come as far as its stamp says, or has none, or has met a later location.
INLINE Stamp turned(Stamp stamp, HostEntry own, bool later) {
  const __u32 box = tables.boxes[own.place % kAnchors];
  const Wrapping came = stamp.wrapping;
  __u32 kept = came.word & Wrapping::kForPhone;
  if (came.has(Wrapping::kStamped) && !later) {
    if ((came.word & Wrapping::kTurns) == Wrapping::kTurns) return {{Stamp::kDropped}};
    kept |= (came.word & (Wrapping::kTurns | Wrapping::kPastHeir)) + Wrapping::kTurn;
  }
  if (box == own_box()) return {{Stamp::kDropped}};
  return {{Wrapping::kStamped | kept | box}, later ? own.version : stamp.tag};
}

// Gives the Stamp with which a packet for that place in the pool goes on. It keeps no router if the packet is
// delivered here or follows a prefix.
VERIFIED_ONCE __u64 restamp(__u32 index, __u32 word, __u32 tag) {
  Stamp stamp{{word}, static_cast<__u16>(tag)};
  const HostEntry own = host_at(index);
  const bool named = stamp.wrapping.names_phone();
  const __u16 version = named ? 0 : stamp.tag;
  const bool arrived = !stamp.wrapping.has(Wrapping::kStamped) || stamp.wrapping.router() == own_box();
  const bool earlier = is_later(version, own.version);
  const bool later = !named && is_later(own.version, version);
  // An heir may be behind, and then its own location is the best way on.
  const bool is_past_heir = stamp.wrapping.has(Wrapping::kPastHeir);
  if ((own.place & kLocal) != 0) {
    if (arrived || !earlier)
      return __builtin_bit_cast(__u64, Stamp{{word & Wrapping::kForPhone}, named ? stamp.tag : __u16{0}});
  } else if (own.place != 0 && (later || (arrived && (!earlier || is_past_heir)))) {
    stamp = turned(stamp, own, later);
  } else if (arrived && stamp.wrapping.has(Wrapping::kStamped)) {
    return __builtin_bit_cast(__u64, Stamp{{Stamp::kDropped}});
  }
  if (!stamp.wrapping.has(Wrapping::kStamped)) return __builtin_bit_cast(__u64, stamp);
  stamp.anchor = anchor_of(stamp.wrapping.router());
  const __u32 heir = tables.heirs[stamp.anchor % kAnchors];
  if (heir != 0 && !stamp.wrapping.has(Wrapping::kPastHeir)) {
    stamp.wrapping.word |= Wrapping::kPastHeir;
    if (heir % kExit != own_box()) {
      stamp.wrapping.word += heir % kExit - stamp.wrapping.router();
      stamp.anchor = anchor_of(heir % kExit);
    }
  }
  return __builtin_bit_cast(__u64, stamp);
}

INLINE Stamp stamp_for(const Packet& packet) {
  return __builtin_bit_cast(Stamp,
                            restamp(index_of(packet, packet.destination), packet.wrapping.word, packet.tag));
}

}  // namespace tidemesh::bpf
