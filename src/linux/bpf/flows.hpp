#pragma once

#include "linux/bpf/arithmetic.hpp"
#include "linux/bpf/homecoming.hpp"

// Keeps each of a phone's connections to the border where it began (docs/exits.md). The BPF programs, the
// daemon and the simulator's kernel all compile this file. Times are in nanoseconds.
namespace tidemesh::bpf {

// An exit is kExit with the lasting 24 bits of a border's id, or 0 for none.
inline constexpr __u32 kExit = 1 << 24;

// What the daemon has decided for all phones. Zeros send everything by the default route.
struct Steering {
  static constexpr int kLotBits = 5;

  __u32 best[2];                 // the exit for a new connection: IPv6, then IPv4
  __u32 wraps;                   // 0 while there is no other exit to mistake for the right one
  __u32 holds;                   // an unsure packet goes only to the daemon
  __u32 last;                    // where IPv4 flows go while they have no exit
  __u32 translates;              // as a border, this router has a NAT
  __u32 lots[2][1 << kLotBits];  // as ExitLots

  // All of a phone's connections draw the same, so that many get it no more shares than one.
  __attribute__((always_inline)) __u32 draw(__u32 family, __u32 phone) const {
    const __u32 exit = lots[family][opaque(scattered(phone) >> (64 - kLotBits)) % (1 << kLotBits)];
    return exit != 0 ? exit : best[family];
  }
};

// What a packet shows of its connection.
enum class Role : __u32 {
  middle,
  opening,    // a SYN, which from a phone has no ACK
  closing,    // RST
  query,      // a DNS question over UDP, which is a whole connection, and so is not recorded
  finishing,  // FIN
};

inline constexpr __u32 kTcpFlagsAt = 13;
inline constexpr __u8 kFin = 0x01;
inline constexpr __u8 kSyn = 0x02;
inline constexpr __u8 kReset = 0x04;
inline constexpr __u8 kAck = 0x10;

__attribute__((always_inline)) inline Role role_by_flags(__u8 flags, bool answer) {
  if ((flags & kReset) != 0) return Role::closing;
  if ((flags & kFin) != 0) return Role::finishing;
  return (flags & (answer ? kSyn : kSyn | kAck)) == kSyn ? Role::opening : Role::middle;
}

// The low bits of a fingerprint. Alone, they stand for the flows of that kind that found no room.
inline constexpr __u32 kFlowIsV4 = 1;
inline constexpr __u32 kFlowIsTcp = 2;
inline constexpr __u32 kFlowKinds = 4;
inline constexpr __u32 kFingerprints = 1 << 22;

// The same at every router, so the arguments are in host byte order. `peer` is the last 32 bits of the far
// address. `ports` has the phone's port, or a ping's identifier, above the far port. Only TCP goes by the far
// end: a call tells its peer the public address that a third host saw (RFC 4787, REQ-1).
__attribute__((always_inline)) inline __u32 fingerprint_of(bool v6, __u8 protocol, __u32 peer, __u32 ports) {
  const bool tcp = protocol == 6;
  const __u64 once = scattered(tcp ? __u64{peer} << 32 | ports : (ports & 0xffff0000) | protocol);
  const __u32 hash = scattered(once ^ once >> 32) >> 32;
  return (hash % (kFingerprints / kFlowKinds - 1) + 1) * kFlowKinds + (tcp ? kFlowIsTcp : 0) +
         (v6 ? 0 : kFlowIsV4);
}

// Tells two phones with one address apart, in a wrapping. 0 names nobody.
__attribute__((always_inline)) inline __u32 sender_tag(__u16 end_of_mac) { return end_of_mac % 4096 + 1; }

// In place of a flow's exit, a border keeps the union of its senders' marks. A mark is twelve bits and their
// complement, so none is a part of another.
__attribute__((always_inline)) inline __u32 mark_of(__u32 tag) { return tag * 4095 % kExit; }

// What becomes of a phone's packet for the internet, at the phone's router.
struct Course {
  enum Action : __u32 {
    send,   // wrapped toward the exit; with none, unwrapped by the default route
    guess,  // wrapped and flagged, or dropped if there is no exit. Either way the daemon gets a copy.
    drop,
    end,  // answer with a TCP reset, or else with "port unreachable"
  } action;
  __u32 exit;
};

// Of a packet whose flow is not recorded.
__attribute__((always_inline)) inline Course unrecorded(__u32 fingerprint, const Steering& steering,
                                                        __u32 network = 0) {
  if (network != 0) return {Course::send, network};
  return {Course::send, steering.wraps != 0 ? steering.best[fingerprint & kFlowIsV4] : 0};
}

// A page of one phone's flows. Zeros are an empty set that is complete, which is what a missing one means.
// One daemon hands it to the next, so its layout is that of 0.5.0.
struct FlowSet {
  // A beat is about a second, and their count wraps after 4.9 hours. The daemon clears lapsed entries before.
  static constexpr int kBeatShift = 30;
  static constexpr __u32 kBeats = 1 << 14;
  static constexpr __u32 kTcpLife = 6930;  // 2 hours and 4 minutes (RFC 5382, REQ-5)
  static constexpr __u32 kOtherLife = 168;
  static constexpr __u32 kClosingLife = 112;  // also of a SYN that nothing has followed
  // A flow that has been silent here for longer may have been ended, and have begun again elsewhere.
  static constexpr __u32 kGuessLife = 28;
  static constexpr __u32 kRows = 7;
  static constexpr __u32 kWays = 16;
  // A datagram flow never gives up its place, so the rest of a row is kept for TCP.
  static constexpr __u32 kDatagramWays = 14;

  // Flow::State. `in_between` is open too, and means this:
  //              | without `closing`              | with it
  //   TCP        | only its SYN has been seen     | one end has sent its FIN
  //   datagrams  | unanswered, in its first beat  | unanswered, in its second
  // That end is the peer if `used` is odd, so such a connection may be dated a beat early.
  // A datagram flow that is `waiting` and `closing` is unanswered too, and begins afresh if it tries again.
  enum State : __u32 { open, waiting, ended, in_between };

  // Of a place, by the flow that has it.
  enum class Price : __u32 { own, free, closed, new_page, connection, silent, barred };
  // A place's price, then how lately its flow was used, and then its way.
  using Offer = __u64;
  static constexpr Offer kPerPrice = Offer{kBeats} * kWays;
  static constexpr Offer offer_at(Price price) { return static_cast<__u32>(price) * kPerPrice; }

  // Read and written whole, since nothing locks it.
  struct Entry {
    __u64 fingerprint : 22;
    __u64 exit : 25;
    __u64 used : 14;  // a beat
    __u64 state : 2;
    __u64 closing : 1;

    __attribute__((always_inline)) bool tcp() const { return (fingerprint & kFlowIsTcp) != 0; }
    __attribute__((always_inline)) __u32 plain_state() const {
      return static_cast<__u32>(state) % in_between;
    }
    __attribute__((always_inline)) __u32 idle(__u32 beat) const { return (beat - used) % kBeats; }
    // 1 for a TCP connection that has opened, and has not closed both ways.
    __attribute__((always_inline)) __u32 lasts() const {
      return fingerprint / kFlowIsTcp & ~(closing ^ (state & state >> 1)) & 1;
    }
    __attribute__((always_inline)) bool lives(__u32 beat) const {
      const __u32 least = kOtherLife - (fingerprint / kFlowIsTcp & 1) * (kOtherLife - kClosingLife);
      return __builtin_bit_cast(__u64, *this) != 0 &&
             idle(beat) <= least + lasts() * (kTcpLife - kClosingLife);
    }
    __attribute__((always_inline)) bool is_spent(__u32 beat) const {
      const __u32 closed = closing & ~(state & state >> 1);
      return idle(beat) > kGuessLife + lasts() * kTcpLife - closed * (kGuessLife - 1);
    }
    __attribute__((always_inline)) bool counts(__u32 beat) const { return lives(beat) && !is_spent(beat); }
    __attribute__((always_inline)) bool is(__u32 beat, __u32 flow) const {
      return fingerprint == flow && lives(beat);
    }

    // 1 or 0.
    __attribute__((always_inline)) __u32 half_closed() const { return lasts() & closing; }

    // After a packet from the phone, or a segment from its peer.
    __attribute__((always_inline)) Entry after_use(__u32 beat, Role role, __u32 from_peer = 0) const {
      Entry next = *this;
      next.used = beat;
      next.state = plain_state();
      if (fingerprint < kFlowKinds) return next;
      const __u32 first_to_close = from_peer ^ (half_closed() & (used ^ from_peer));
      if (role != Role::middle) {
        next.closing = role != Role::opening;
        const __u32 other_end_has_closed = (closing ^ half_closed()) | (first_to_close ^ from_peer);
        if (role == Role::opening) next.state = in_between;
        if (role == Role::finishing)
          next.state |= in_between * is_below(other_end_has_closed | next.state, 1);
      } else if (state == in_between) {
        if (!tcp() && used != beat) next.closing = closing ^ 1;
        if (next.closing != 0 || (!tcp() && used == beat)) next.state = in_between;
      }
      next.used = beat - (next.half_closed() & (beat ^ first_to_close));
      return next;
    }

    // After one for the phone. A flow that waits is dated only by its phone, which shows that it is here.
    // One with no exit has been sent to `last`, which has thus let it out.
    __attribute__((always_inline)) Entry after_answer(__u32 beat, Role role, __u32 last = 0) const {
      Entry next = *this;
      if (!tcp()) next.closing = 0;
      if (plain_state() != open && role != Role::closing) return next;
      if (tcp() && role != Role::opening) return after_use(beat, role, 1);
      next.used = beat;
      if (!tcp()) next.state = open;
      if (exit == 0) next.exit = last * (fingerprint & kFlowIsV4);
      return next;
    }
  };

  static __u32 beat_of(__u64 now) { return (now >> kBeatShift) % kBeats; }

  // At the phone's router, in its first page. `place` is the one that best_spot() names, if any, and it
  // `spills` if it is in a later page. A caller that cannot answer for an ended flow leaves it to one that
  // can. A connection to a `network` behind only some borders begins by that exit.
  __attribute__((always_inline)) Course steer(Entry* place, bool spills, __u64 now, __u32 fingerprint,
                                              Role role, const Steering& steering, bool answers, __u32 phone,
                                              __u32 network = 0) {
    const __u32 family = fingerprint & kFlowIsV4;
    const __u32 is_usual = 1 - network / kExit;
    const __u32 best =
        network + is_usual * (role == Role::opening ? steering.draw(family, phone) : steering.best[family]);
    const bool wraps = steering.wraps != 0;
    const __u32 beat = beat_of(now);
    Entry entry{.fingerprint = fingerprint, .exit = best, .used = beat, .state = in_between};
    if (place != nullptr && place->is(beat, fingerprint)) {
      const bool begins = role == Role::opening || (!entry.tcp() && place->closing != 0);
      if (!begins || place->plain_state() == open) entry = *place;
    } else {
      Entry& rest = overflow[fingerprint % kFlowKinds];
      const bool overflowed = is_usual != 0 && rest.counts(beat);
      const Course guess{Course::guess, best * (1 - steering.holds)};
      if (entry.tcp()) {
        if (wraps && role != Role::opening)
          return overflowed && rest.state == open ? Course{Course::guess, static_cast<__u32>(rest.exit)}
                                                  : guess;
        // These share one exit, so that a router of 0.5.0, which has one page, can keep them all. The
        // daemon half closes an overflow whose exit should get no more.
        if (spills && is_usual != 0) {
          if (overflowed && rest.state == open) entry.exit = rest.exit;
          rest = {fingerprint % kFlowKinds, entry.exit, beat};
        }
      } else if (wraps && (incomplete != 0 || (!overflowed && may_be_a_call(now, fingerprint)))) {
        return guess;
      } else if (overflowed) {
        entry.exit = rest.exit;
        entry.state = rest.state;
      }
      place = take(place, entry, beat);
    }
    if (entry.state == ended) {
      // A sender of datagrams that takes no notice goes on by another exit.
      if (answers) *place = entry.tcp() ? entry.after_use(beat, Role::closing) : Entry{};
      return {Course::end, 0};
    }
    entry.exit |= best * is_below(entry.exit | entry.plain_state(), 1);  // if it is open, and has none
    *place = entry.after_use(beat, role);
    // Its border's kernel may be at work, though the daemon there does not answer.
    if (entry.exit == 0 && entry.state == waiting) return {best != 0 ? Course::guess : Course::drop, best};
    if (entry.exit == 0) return {Course::send, steering.last * (fingerprint & kFlowIsV4)};
    return {Course::send, wraps ? static_cast<__u32>(entry.exit) : 0};
  }

  __attribute__((always_inline)) Entry* find(__u32 beat, __u32 fingerprint) {
    Entry* row = row_of(fingerprint);
    for (__u32 way = 0; way < kWays; ++way) {
      if (row[way].is(beat, fingerprint)) return &row[way];
    }
    return nullptr;
  }

  // The flow's own place, or else the cheapest.
  __attribute__((always_inline)) Offer offer_for(__u32 beat, __u32 fingerprint) {
    const Entry* row = row_of(fingerprint);
    for (__u32 way = 0; way < kWays; ++way) {
      if (row[way].is(beat, fingerprint)) return offer_at(Price::own) + way;
    }
    const __u32 ways = (fingerprint & kFlowIsTcp) != 0 ? kWays : kDatagramWays;
    Offer least = offer_at(Price::barred);
    for (__u32 way = 0; way < ways; ++way)
      least -= beyond(least, offer_at(price_of(row[way], beat)) +
                                 (kBeats - 1 - row[way].idle(beat)) * __u64{kWays} + way);
    return least;
  }

  __attribute__((always_inline)) Entry& place_at(__u32 fingerprint, Offer offer) {
    return row_of(fingerprint)[opaque(offer) % kWays];
  }

  // Where a flow that is new to the set is written: at that place, or with none in this page's overflow. A
  // connection that loses its place leaves its exit there, as the first guess for its next segment.
  __attribute__((always_inline)) Entry* take(Entry* place, Entry& flow, __u32 beat) {
    if (place == nullptr) {
      flow.fingerprint %= kFlowKinds;
      return &overflow[flow.fingerprint % kFlowKinds];
    }
    const __u32 kind = place->fingerprint % kFlowKinds;
    if (place->counts(beat) && place->plain_state() == open) overflow[kind] = {kind, place->exit, beat};
    return place;
  }

  // A product, since the kernel's verifier knows no bound for a remainder.
  __attribute__((always_inline)) static unsigned long row_for(__u32 fingerprint) {
    unsigned long row = __u64{fingerprint % kFingerprints} * kRows / kFingerprints;
    asm volatile("" : "+r"(row));  // or it becomes a mask, for which 6.1's bound is too high
    return row;
  }
  __attribute__((always_inline)) Entry* row_of(__u32 fingerprint) { return rows[row_for(fingerprint)]; }

  Entry rows[kRows][kWays];
  // These three count only in a phone's first page.
  Entry overflow[kFlowKinds];  // the one exit of the datagram flows that found no room, and a hint for TCP
  __u64 incomplete;            // the phone may have flows that began elsewhere, and are not here
  Homecoming homecoming;

 private:
  // A datagram in IPv6 loses nothing by another exit.
  __attribute__((always_inline)) bool may_be_a_call(__u64 now, __u32 fingerprint) {
    return (fingerprint & kFlowIsV4) != 0 && homecoming.holds(now, fingerprint / kFlowKinds);
  }

  __attribute__((always_inline)) static Price price_of(const Entry& flow, __u32 beat) {
    if (!flow.lives(beat)) return Price::free;
    if (flow.is_spent(beat)) return flow.tcp() ? Price::closed : Price::silent;
    return flow.tcp() ? Price::connection : Price::barred;
  }
};

// With the kernel's own 64 bytes, it fits an allocation of 1,024.
static_assert(sizeof(FlowSet) <= 960);

}  // namespace tidemesh::bpf
