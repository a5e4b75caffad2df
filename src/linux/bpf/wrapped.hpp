#pragma once

#include "linux/bpf/flows.hpp"

// What a packet carries to go elsewhere than its destination says. Both compilers read this file.
namespace tidemesh::bpf {

// Why a packet goes to the border that its wrapping names.
enum class Purpose : __u32 {
  straight,   // its router knows that to be its exit
  touring,    // to ask, and then the other stops of its Tour
  last_stop,  // to leave there or nowhere
  probe,      // to learn whether that border's kernel is at work
};

// Sends a packet somewhere that its destination does not say. docs/wire.md has the format.
struct Wrapping {
  // With kExit.
  static constexpr int kPurposeShift = 25;
  static constexpr __u32 kLastChance = 1 << 27;   // its connection is lost if this segment is refused
  static constexpr __u32 kOutbid = kLastChance;   // a datagram's: this stop has lost its flow to a later one
  static constexpr __u32 kInDoubt = kLastChance;  // in the receipt of a packet that may have got no further
  static constexpr int kRevisionShift = 28;
  // Without it. A stamp names a phone's router, and the packet's tag is that location's version.
  static constexpr __u32 kTurn = 1 << 25;  // counts the changes of router that brought no later version
  static constexpr __u32 kTurns = 7 * kTurn;
  static constexpr __u32 kForPhone = 1 << 28;  // the tag is a phone's name, and no other holder may get it
  static constexpr __u32 kFollowsQuote = 1 << 29;  // an ICMP error, on its way to the phone's router
  static constexpr __u32 kPastHeir = 1 << 30;
  static constexpr __u32 kStamped = 1U << 31;
  static constexpr __u32 kBehindDetour = 1;  // in place of one that was not read

  __u32 word;

  // It has room for the last bits of a Stops::revision.
  __attribute__((always_inline)) static Wrapping of(__u32 exit, Purpose purpose, __u32 revision) {
    return {exit % kExit | kExit | static_cast<__u32>(purpose) << kPurposeShift | revision << kRevisionShift};
  }
  __attribute__((always_inline)) Wrapping toward(__u32 exit, Purpose purpose) const {
    return {of(exit, purpose, word >> kRevisionShift).word | (word & kLastChance)};
  }
  __attribute__((always_inline)) bool has(__u32 flag) const { return (word & flag) != 0; }
  __attribute__((always_inline)) bool is_inward(__u32 flag) const { return (word & (kExit | flag)) == flag; }
  __attribute__((always_inline)) bool names_phone() const { return is_inward(kForPhone); }
  __attribute__((always_inline)) bool names_router() const { return has(kExit | kStamped); }
  __attribute__((always_inline)) __u32 router() const { return word % kExit; }
  __attribute__((always_inline)) Purpose purpose() const {
    return Purpose{word >> kPurposeShift & (word / kExit % 2 * 3)};
  }
  __attribute__((always_inline)) bool is_of(__u32 revision) const {
    return (word ^ revision << kRevisionShift) >> kRevisionShift == 0;
  }
};

// Follows the Wrapping of a packet that is to visit several borders. It is in network byte order.
struct Tour {
  __u32 rest[Stops::kMost - 1];
  __u32 claimant;     // as in Claim
  __u32 ttl_and_bid;  // the first is that with which it came to its first stop
};

inline constexpr int kWrappingBytes = 8;
// What comes before it: an option of IPv4, or one alone in a Destination Options header (RFC 4727).
inline constexpr __u32 kFraming4 = 158U << 24 | kWrappingBytes << 16;  // and the tag
inline constexpr __u32 kFraming6 = 0x1e << 8 | sizeof(Wrapping);
inline constexpr int kTourBytes = kWrappingBytes + sizeof(Tour);
inline constexpr __u32 kTourFraming4 = 158U << 24 | kTourBytes << 16;
inline constexpr __u32 kTourFraming6 = (kTourBytes / 8 - 1) << 16 | 0x1e << 8 | (kTourBytes - 4);
// An Itinerary travels in the same way, ahead of any Wrapping.
inline constexpr int kDetourBytes = 24;
inline constexpr __u32 kDetourFraming4 = 158U << 24 | kDetourBytes << 16;
inline constexpr __u32 kDetourFraming6 = (kDetourBytes / 8 - 1) << 16 | 0x1e << 8 | (kDetourBytes - 4);
// To try a link, a daemon's packet travels in a stamped IPv4 datagram, which is for Babel's group.
inline constexpr __u32 kCarrierGroup = 0xe000006f;
inline constexpr int kCarrierBytes = 20 + kWrappingBytes + 8;

}  // namespace tidemesh::bpf
