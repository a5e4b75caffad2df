#pragma once

#include "linux/bpf/arithmetic.hpp"

// What the programs and the daemon share to keep each flow to its border (docs/exits.md).
namespace tidemesh::bpf {

// An exit is kExit with the lasting 24 bits of a border's id, or 0 for none.
inline constexpr __u32 kExit = 1 << 24;

// Flows are dated in beats of about 17 ms. Their count wraps, and is never 0.
inline constexpr int kBeatShift = 24;
inline constexpr __u32 kBeatsPerSecond = 60;
inline constexpr __u32 beat_of(__u64 nanoseconds) { return nanoseconds >> kBeatShift | 1; }

// For which a flow is owed its exit: the 30 s that are promised, and the time to hear that it is back.
inline constexpr __u32 kWaitSeconds = 34;

// What a packet shows of its flow.
enum class Role : __u32 {
  middle,
  opening,    // a SYN, which from a phone has no ACK
  closing,    // RST
  query,      // a DNS question over UDP, which is a whole flow, and so is not recorded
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

// Which ends of a TCP connection have finished.
inline constexpr __u8 kPhoneFinished = 1;
inline constexpr __u8 kPeerFinished = 2;
inline constexpr __u8 kClosed = kPhoneFinished | kPeerFinished;

__attribute__((always_inline)) inline __u8 finished_by(Role role, __u8 sender) {
  return role == Role::closing ? kClosed : role == Role::finishing ? sender : 0;
}

// In network byte order. IPv4 is mapped: ::ffff:a.b.c.d.
struct Address {
  __u32 words[4];
};

// A flow's name, which is the same at every router. These are its low bits.
inline constexpr __u64 kFlowIsV4 = 1;
inline constexpr __u64 kFlowIsTcp = 2;

// The numbers are in host byte order. `ports` has the phone's port, or a ping's identifier, above the far
// port. `peer` is 0 for a flow that goes by the phone's port alone, as datagrams for the internet do: a call
// tells its peer the public address that a third host saw (RFC 4787, REQ-1).
__attribute__((always_inline)) inline __u64 fingerprint_of(bool v6, __u8 protocol, __u64 peer, __u32 ports) {
  const __u64 once = scattered(peer) ^ (__u64{protocol} << 32 | (peer != 0 ? ports : ports >> 16));
  const __u64 twice = scattered(once ^ once >> 32);
  return scattered(twice ^ twice >> 32) >> 2 << 2 | (protocol == 6 ? kFlowIsTcp : 0) | (v6 ? 0 : kFlowIsV4);
}

// Of the two halves of its address.
__attribute__((always_inline)) inline __u64 peer_of(__u64 high, __u64 low) { return scattered(high) + low; }

// Tells two phones with one address apart, in a wrapping. 0 names nobody.
__attribute__((always_inline)) inline __u32 sender_tag(__u16 end_of_mac) { return end_of_mac % 4096 + 1; }

// Between two of TCP's numbers.
__attribute__((always_inline)) inline __u32 distance(__u32 one, __u32 other) {
  return lesser(one - other, other - one);
}

// No more of a connection is ever in flight, so an acknowledgement that is further from the last is
// another's.
inline constexpr __u32 kWidestFlight = 1 << 26;

// The borders among which a flow's exit is sought.
struct Stops {
  static constexpr __u32 kMost = 5;
  // Beside an exit: a tour ends before it, if an earlier stop has the flow.
  static constexpr __u32 kIfUnknown = 2 * kExit;
  // In place of the remaining exits: each stop names the next, which is its Steering::next_border.
  static constexpr __u32 kOnward = 4 * kExit;
  // Beside the second of two exits: no datagram flow can be there yet.
  static constexpr __u32 kForConnections = 8 * kExit;

  __attribute__((always_inline)) bool has(__u32 exit) const {
    __u64 count = 0;
    for (const __u32 each : borders) count += is_below(each % kIfUnknown ^ exit, 1);
    return exit != 0 && count != 0;
  }

  __attribute__((always_inline)) bool awaits(__u32 exit) const {
    __u64 count = 0;
    for (const __u32 each : awaited) count += is_below(each ^ exit, 1);
    return count != 0;
  }
  __attribute__((always_inline)) bool goes_onward() const { return borders[kMost - 1] == kOnward; }

  __u32 borders[kMost];  // and then zeros; a new datagram flow takes the first
  __u32 opens;           // the one of them that a new TCP connection or a question takes
  __u32 revision;        // a datagram flow tours again when this changes
  __u32 alone;           // the first is the only border, so the default route leads to it
  __u32 awaited[kMost];  // they have only just stopped, so a flow that knows one keeps to it
};

// Of one phone.
struct Plan {
  Stops of[2];  // IPv6, then IPv4
};

// What a phone's router remembers of a flow. It only saves tours, and times the wait for a lost exit.
struct Hint {
  // A flow has a choice of so many of its phone's slots, and takes the stalest.
  static constexpr __u32 kSlots = 2048;
  static constexpr __u32 kChoices = 8;

  __attribute__((always_inline)) static __u64 key(__u32 owner, __u32 slot) {
    return __u64{owner} << 32 | slot % kSlots;
  }
  __attribute__((always_inline)) static __u32 slot(__u64 fingerprint, __u32 choice) {
    return ((fingerprint >> 48) + choice * (fingerprint >> 32 | 1)) % kSlots;
  }

  __attribute__((always_inline)) void end_wait() {
    waiting_since = refused = 0;
    disowned = ended = false;
  }

  __attribute__((always_inline)) void on_refused(__u32 now) {
    refused = now;
    if (waiting_since == 0) waiting_since = now;
  }

  __u64 fingerprint;
  __u32 exit;
  __u32 revision;
  __u32 used;
  __u32 waiting_since;  // or 0
  __u32 refused;        // when no border would last take it, or 0
  bool confirmed;       // by `exit` itself
  bool disowned;        // by that exit, and no other border has it
  bool ended;           // by the daemon, so the phone's packets are refused

  // The rest is for TCP: what it takes to prod the phone. The numbers are in host byte order.
  Address peer;
  __u32 interface[2];  // the end of the phone's address in IPv6
  __u32 ports;
  __u32 sent;  // the phone's next sequence number
  __u32 acknowledged;
  __u32 settled;  // the peer has acknowledged at least so much
  __u32 finished;
};

// What a border offers for a datagram flow that it has. Of several such borders, one whose peer has answered
// keeps the flow, and then the oldest. So a flow goes back to its exit, unless it has settled elsewhere. One
// that has never carried it has no age.
struct Bid {
  static constexpr __u32 kAgeShift = 7;
  static constexpr __u32 kAnsweredShift = 23;
  static constexpr __u32 kIdleStep = 2 * kBeatsPerSecond;
  static constexpr __u32 kExactAges = 1 << 15;  // nine minutes, after which steps of 4 s will do
  // An outage of that length, as the gap between two datagrams shows it.
  static constexpr __u32 kOwed = (kWaitSeconds + 1) * kBeatsPerSecond + kIdleStep;

  // Never 0.
  __attribute__((always_inline)) static Bid of(bool answered, __u32 age, __u32 idle) {
    const __u64 steps = lesser(age, kExactAges) + lesser(beyond(age, kExactAges) >> 8, kExactAges - 3) + 1;
    return {static_cast<__u32>(__u64{answered} << kAnsweredShift | steps << kAgeShift |
                               lesser(idle / kIdleStep, (1 << kAgeShift) - 1))};
  }

  __attribute__((always_inline)) __u32 age() const { return word % (1 << kAnsweredShift) >> kAgeShift; }
  __attribute__((always_inline)) bool has_standing() const { return word >> kAgeShift > 1; }
  __attribute__((always_inline)) __u32 idle() const { return word % (1 << kAgeShift) * kIdleStep; }

  // It was in use for longer than a flow is owed its exit, and the other not at all meanwhile. How long the
  // other has been idle says nothing by itself, since a flow may send only a keep-alive a minute.
  __attribute__((always_inline)) bool supersedes(Bid other) const {
    return lesser(age(), other.idle()) > idle() + kOwed;
  }

  __attribute__((always_inline)) bool beats(Bid other) const {
    const bool alike = other.word != 0 && (word ^ other.word) >> kAnsweredShift == 0;
    if (alike && (age() == other.age() || supersedes(other) || other.supersedes(*this)))
      return idle() < other.idle();
    return word >> kAgeShift > other.word >> kAgeShift;
  }

  __u32 word;  // of 24 bits, or 0 for none
};

// A time in which a border's packets may have got no further than its provider.
struct Outage {
  __attribute__((always_inline)) bool is_over() const { return until != 0; }
  __attribute__((always_inline)) bool covers(__u32 beat, __u32 now) const {
    return beat - from <= (is_over() ? until : now) - from;
  }

  __u32 from;
  __u32 until;
};

// What a border knows of a flow. A sweep keeps these in step with the kernel's connection tracking.
struct Binding {
  struct Key {
    __u64 fingerprint;
    __u64 owner;
  };

  enum State : __u8 {
    open,          // for TCP, `number` is the phone's last acknowledgement, if it is `numbered`
    marked,        // a tour has passed, and will give the flow to the exit in `number` if no border has it
    syn_sent,      // and no more
    syn_answered,  // by a SYN-ACK with the sequence number in `number`
    unsure,        // by a SYN-ACK whose number is not known
  };

  // Another processor may have dated it a moment later.
  __attribute__((always_inline)) __u32 idle(__u32 now) const {
    return static_cast<__s32>(now - used) > 0 ? now - used : 0;
  }

  // It was outbid, or all its datagrams went to a dead provider.
  __attribute__((always_inline)) bool lacks_flow(__u32 now, Outage outage) const {
    return outbid != 0 || (answered == 0 && outage.covers(born, now) && outage.covers(used, now));
  }

  __attribute__((always_inline)) Bid bid(__u32 now, Outage outage) const {
    return lacks_flow(now, outage) ? Bid::of(false, 0, idle(now))
                                   : Bid::of(answered != 0, now - born, idle(now));
  }

  // A datagram is leaving. A flow that this border failed for longer than its wait is only a visitor here.
  __attribute__((always_inline)) void on_datagram(__u32 now, Outage outage) {
    const bool long_failed =
        outage.is_over() && idle(outage.until) > Bid::kOwed && outage.until - outage.from > Bid::kOwed;
    if (lacks_flow(now, outage) || long_failed) born = now;
    if (outbid != 0) answered = outbid = 0;
  }

  __attribute__((always_inline)) void on_answer(__u32 now) {
    if (answered == 0) born = now;
    answered = 1;
  }

  // Its number shows that the segment is of another connection with the same ends. A SYN that is repeated by
  // two borders opens two at the server, and a phone may use the port of one that it has lost. With Fast
  // Open, the first acknowledgement may cover a first flight of data. 0 stands for none.
  __attribute__((always_inline)) bool misfits(__u32 acknowledged) const {
    if (state == syn_answered) return acknowledged - number > kFirstFlight;
    return state == syn_sent ||
           (numbered != 0 && acknowledged != 0 && distance(acknowledged, number) > kWidestFlight);
  }

  static constexpr __u32 kFirstFlight = 1 << 17;

  __u32 born;
  __u32 used;
  __u32 number;
  __u16 sender;  // its sender_tag(), or 0
  State state;
  __u8 finished : 2;
  __u8 answered : 1;
  __u8 unsolicited : 1;  // it came from outside, and no phone has sent on it
  __u8 outbid : 1;       // and unused since; a sweep would bring back an entry that was erased
  __u8 numbered : 1;     // these programs have seen `number`, so it is up to date
};

// The last few numbers that the programs have had to tell the daemon.
struct Notes {
  static constexpr __u32 kKept = 128;

  __attribute__((always_inline)) void add(__u32 note) {
    const __u32 place = count;
    notes[place % kKept] = note;
    *static_cast<volatile __u32*>(&count) = place + 1;
  }

  __u32 count;  // it wraps
  __u32 notes[kKept];
};

// The exits' part of Tables.
struct Steering {
  __u32 in_reach[2];      // whether any border is: IPv6, then IPv4
  __u32 next_border[2];   // the live one with the next higher id, or 0
  Outage outages[2];      // the last, of this border's provider
  __u32 has_peers;        // the district has more than one
  __u32 adopts_ipv4;      // no border translates, so any may take up a TCP connection
  __u32 keeps_ipv4;       // this one does not
  __u32 marks_from;       // an earlier Binding::marked may name a border that has been lost since
  __u32 swept;            // this border has an entry for every flow that its kernel tracks
  __u32 last_is_foreign;  // the last daemon's programs would let a tour out as a plain packet
  __u32 refusals;         // of hosted phones' packets; it wraps
  __u32 associated[256];  // the beat of the last layer 2 update, by a hash of the phone's MAC address
  Notes alive;            // the exits that have answered a probe
  Notes new_clients;
  Notes departed;  // phones whose hints may have yet to follow them
};

// A border's word to the router of a packet's sender, from the gateway's address. docs/wire.md has the
// format.
struct Receipt {
  static constexpr __u8 kProtocol = 253;  // for experiments (RFC 3692)

  enum Kind : __u16 {
    taken,
    misdirected,  // it came straight, and this border does not have its flow
    unclaimed,    // no stop of its tour has
    alive,        // it was a probe
  };

  __u64 fingerprint;
  __u32 wrapping;  // that the packet had, but naming this border
  __u16 kind;
  __u16 checksum;
};

// By which the next daemon reads these programs' maps, since it cannot open them. It is on no wire, and takes
// the place of a frame's MAC addresses. A Hint, Binding, Plan or Notes follows the header.
struct Question {
  static constexpr __u16 kEtherType = 0x88b6;
  static constexpr __u32 kSlotsAtOnce = 256;
  // The numbers change with the layout of what is asked for.
  enum Kind : __u32 { hint = 0x600, binding, plan, found, departed };

  Kind kind;
  __u32 owner;
  __u32 slot;  // from which a hint is sought, and then where it is
};

}  // namespace tidemesh::bpf
