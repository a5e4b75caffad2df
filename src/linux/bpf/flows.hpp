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
  opening,  // SYN without ACK
  closing,  // FIN or RST
  query,    // a DNS question over UDP, which is a whole connection, and so is not recorded
};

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

// One phone's flows. Zeros are an empty set that is complete, which is what a missing one means.
struct FlowSet {
  // A beat is about a second, and their count wraps after 4.9 hours.
  static constexpr int kBeatShift = 30;
  static constexpr __u32 kBeats = 1 << 14;
  static constexpr __u32 kTcpLife = 6930;  // 2 hours and 4 minutes (RFC 5382, REQ-5)
  static constexpr __u32 kOtherLife = 168;
  static constexpr __u32 kClosingLife = 112;  // the far end may not have finished
  // A flow that has been silent here for longer may have been ended, and have begun again elsewhere.
  static constexpr __u32 kGuessLife = 28;
  static constexpr __u32 kRows = 7;
  static constexpr __u32 kWays = 16;
  // The rest of a row is for a handover, which must fit beside what the phone has opened since it came.
  static constexpr __u32 kOpenWays = 14;

  enum State : __u32 { open, waiting, ended, only_syn };  // Flow::State, and `open` with Flow::opening

  // Of a place, by the flow that has it. A `closed` or `silent` one is spent, and would be forgotten.
  enum class Price : __u32 { free, closed, silent, connection, call, barred };

  // Read and written whole, since nothing locks it.
  struct Entry {
    __u64 fingerprint : 22;
    __u64 exit : 25;
    __u64 used : 14;  // a beat
    __u64 state : 2;
    __u64 closing : 1;

    __attribute__((always_inline)) __u32 plain_state() const { return static_cast<__u32>(state) % only_syn; }
    __attribute__((always_inline)) __u32 idle(__u32 beat) const { return (beat - used) % kBeats; }
    __attribute__((always_inline)) bool lives(__u32 beat) const {
      const __u32 life = kOtherLife + (fingerprint / kFlowIsTcp & 1) * (kTcpLife - kOtherLife);
      return __builtin_bit_cast(__u64, *this) != 0 && idle(beat) <= life - closing * (life - kClosingLife);
    }
    __attribute__((always_inline)) bool is_spent(__u32 beat) const {
      const __u32 limit = kGuessLife + (fingerprint / kFlowIsTcp & 1) * kTcpLife;
      return idle(beat) > limit - closing * (limit - 1);
    }
    __attribute__((always_inline)) bool counts(__u32 beat) const { return lives(beat) && !is_spent(beat); }
  };

  static __u32 beat_of(__u64 now) { return (now >> kBeatShift) % kBeats; }

  // At the phone's router. A caller that cannot answer for an ended flow leaves it to one that can.
  __attribute__((always_inline)) Course steer(__u64 now, __u32 fingerprint, Role role,
                                              const Steering& steering, bool answers = true,
                                              __u32 phone = 0) {
    const __u32 family = fingerprint & kFlowIsV4;
    const __u32 best = role == Role::opening ? steering.draw(family, phone) : steering.best[family];
    const bool wraps = steering.wraps != 0;
    if (role == Role::query) return {Course::send, wraps ? best : 0};
    const __u32 beat = beat_of(now);
    Entry entry{.fingerprint = fingerprint, .exit = best};
    Entry* place = find(beat, fingerprint);
    if (place != nullptr) {
      if (role != Role::opening || place->plain_state() == open) entry = *place;
      entry.state = entry.plain_state();
    } else {
      // Ahead of the branches, or the kernel's verifier would walk the row once for each.
      const Offer offer = cheapest(beat, fingerprint, kOpenWays);
      Entry& rest = overflow[fingerprint % kFlowKinds];
      const bool overflowed = rest.counts(beat);
      const bool may_be_old = incomplete != 0 || (!overflowed && looks_old(now, fingerprint));
      if (wraps && may_be_old && role != Role::opening) return {Course::guess, best * (1 - steering.holds)};
      // A connection loses nothing in an overflow that works, but a call there cannot wait for its exit.
      const bool can_overflow = (fingerprint & kFlowIsTcp) != 0 && rest.state == open;
      place = take(beat, fingerprint, offer, can_overflow ? Price::connection : Price::call);
      // To give an overflow that waits another exit would reset all its connections, so the new one waits
      // too.
      if (overflowed && (role != Role::opening || (place == nullptr && rest.state != ended))) {
        entry.exit = rest.exit;
        entry.state = rest.state;
      }
      if (place == nullptr) {
        place = &rest;
        entry.fingerprint = fingerprint % kFlowKinds;
      }
    }
    if (entry.state == ended) {
      // A sender of datagrams that takes no notice goes on by another exit.
      if (answers) *place = (fingerprint & kFlowIsTcp) != 0 ? after_use(entry, beat, Role::closing) : Entry{};
      return {Course::end, 0};
    }
    if (entry.exit == 0 && entry.state == open) entry.exit = best;
    if (role == Role::opening && entry.fingerprint >= kFlowKinds) entry.state = only_syn;
    *place = after_use(entry, beat, role);
    // Its border's kernel may be at work, though the daemon there does not answer.
    if (entry.exit == 0 && entry.state == waiting) return {best != 0 ? Course::guess : Course::drop, best};
    if (entry.exit == 0) return {Course::send, steering.last * (fingerprint & kFlowIsV4)};
    return {Course::send, wraps ? static_cast<__u32>(entry.exit) : 0};
  }

  // At a border, in the set of what it has let out. False if the packet is a wrong guess.
  __attribute__((always_inline)) bool let_out(__u64 now, __u32 fingerprint, Role role, bool guess,
                                              __u32 mark = 0) {
    if (role == Role::query) return true;
    const __u32 beat = beat_of(now);
    Entry* place = find(beat, fingerprint);
    if (guess && !bears_out_guess(place, beat)) return false;
    Entry entry = as_let_out(place, fingerprint, role, mark);
    if (place == nullptr) place = make_room(beat, fingerprint);
    if (place == nullptr) {
      place = &overflow[fingerprint % kFlowKinds];
      entry.fingerprint = fingerprint % kFlowKinds;
    }
    *place = after_use(entry, beat, role);
    return true;
  }

  // For an ICMP error about the flow, which is no use of it. 0 if it has none.
  __attribute__((always_inline)) __u32 exit_of(__u64 now, __u32 fingerprint) {
    const __u32 beat = beat_of(now);
    if (const Entry* place = find(beat, fingerprint)) return place->exit;
    const Entry& rest = overflow[fingerprint % kFlowKinds];
    return rest.lives(beat) ? rest.exit : 0;
  }

  __attribute__((always_inline)) Entry* find(__u32 beat, __u32 fingerprint) {
    Entry* row = row_of(fingerprint);
    for (__u32 way = 0; way < kWays; ++way) {
      if (row[way].fingerprint == fingerprint && row[way].lives(beat)) return &row[way];
    }
    return nullptr;
  }

  __attribute__((always_inline)) Entry* make_room(__u32 beat, __u32 fingerprint, Price most = Price::call) {
    return take(beat, fingerprint, cheapest(beat, fingerprint, kWays), most);
  }

  Entry rows[kRows][kWays];
  Entry overflow[kFlowKinds];  // the one exit of all the flows of a kind that found no room
  __u64 incomplete;            // the phone may have flows that began elsewhere, and are not here
  Homecoming homecoming;

 private:
  friend struct FewFlows;

  // A place's price, then what its flow is worth beside others at that price, and then its way.
  using Offer = __u64;
  static constexpr Offer kPerPrice = Offer{2} * kBeats * kWays;

  // Of a packet that opens no connection. A datagram in IPv6 loses nothing by another exit.
  __attribute__((always_inline)) bool looks_old(__u64 now, __u32 fingerprint) {
    if (fingerprint % kFlowKinds != kFlowIsV4) return (fingerprint & kFlowIsTcp) != 0;
    return homecoming.holds(now, fingerprint / kFlowKinds);
  }

  // As it would be with that flow in it.
  __attribute__((always_inline)) Entry overflow_for(const Entry& flow, __u32 beat) const {
    const __u32 kind = flow.fingerprint % kFlowKinds;
    return overflow[kind].counts(beat) ? overflow[kind] : Entry{.fingerprint = kind, .exit = flow.exit};
  }

  __attribute__((always_inline)) Price price_of(const Entry& flow, __u32 beat, bool reserved) const {
    const bool tcp = (flow.fingerprint & kFlowIsTcp) != 0;
    if (!flow.counts(beat)) {
      if (reserved) return Price::barred;
      if (!flow.lives(beat)) return Price::free;
      return tcp ? Price::closed : Price::silent;
    }
    const Entry rest = overflow_for(flow, beat);
    if (flow.exit != rest.exit || flow.plain_state() != rest.plain_state()) return Price::barred;
    return tcp ? Price::connection : Price::call;
  }

  __attribute__((always_inline)) Offer cheapest(__u32 beat, __u32 fingerprint, __u32 ways) {
    const Entry* row = row_of(fingerprint);
    Offer least = static_cast<__u32>(Price::barred) * kPerPrice;
    for (__u32 way = 0; way < kWays; ++way) {
      const auto price = static_cast<__u32>(price_of(row[way], beat, way >= ways));
      const __u64 worth = (2 - row[way].closing) * kBeats - 1 - row[way].idle(beat);
      least -= beyond(least, price * kPerPrice + worth * kWays + way);
    }
    return least;
  }

  // A flow in use is left to its kind's overflow. Its next packet takes another's place in turn, so the
  // places settle on the busiest.
  __attribute__((always_inline)) Entry* take(__u32 beat, __u32 fingerprint, Offer offer, Price most) {
    if (offer / kPerPrice > static_cast<__u32>(most)) return nullptr;
    Entry& flow = row_of(fingerprint)[opaque(offer) % kWays];
    if (flow.counts(beat))
      overflow[flow.fingerprint % kFlowKinds] = after_use(overflow_for(flow, beat), beat, Role::middle);
    return &flow;
  }

  __attribute__((always_inline)) static bool bears_out_guess(const Entry* known, __u32 beat) {
    return known != nullptr && known->state == open && known->idle(beat) <= kGuessLife;
  }

  __attribute__((always_inline)) static Entry as_let_out(const Entry* known, __u32 fingerprint, Role role,
                                                         __u32 mark) {
    Entry entry{.fingerprint = fingerprint, .exit = kExit};
    if (known != nullptr) entry = *known;
    entry.exit |= mark;
    // A SYN may yet be repeated by another exit.
    entry.state = role == Role::opening ? only_syn : open;
    return entry;
  }

  // A product, since the kernel's verifier knows no bound for a remainder.
  __attribute__((always_inline)) Entry* row_of(__u32 fingerprint) {
    unsigned long row = __u64{fingerprint % kFingerprints} * kRows / kFingerprints;
    asm volatile("" : "+r"(row));  // or it becomes a mask, for which 6.1's bound is too high
    return rows[row];
  }

  __attribute__((always_inline)) static Entry after_use(Entry entry, __u32 beat, Role role) {
    entry.used = beat;
    if (role != Role::middle) entry.closing = role == Role::closing && entry.fingerprint >= kFlowKinds;
    return entry;
  }
};

// With the kernel's own 64 bytes, it fits an allocation of 1,024.
static_assert(sizeof(FlowSet) <= 960);

}  // namespace tidemesh::bpf
