#pragma once

#include "linux/bpf/arithmetic.hpp"

// Slows a download without loss. The router at a full link flags the phone's packets, the phone's router
// flags their acknowledgements, and the border lowers the window in those. The BPF programs and the
// simulator's kernel both compile this file. journal/slowing-without-loss.md has the reasons.
namespace tidemesh::bpf {

// The flag. It is for local use (RFC 2474), and never leaves the mesh.
inline constexpr __u8 kBacklogDscp = 3;

// As its phone's packets have it.
struct ConnectionKey {
  __u32 phone;
  __u32 peer;  // the last 32 bits of its address
  __u32 ports;
};

// The connections that this router has delivered a flagged packet of, and that have not yet answered. One
// that loses its slot is only slowed a little later.
class Backlogs {
 public:
  __attribute__((always_inline)) void note(__u32 phone, __u32 ports) {
    const __u32 hash = hash_of(phone, ports);
    tags_[hash % kSlots] = tag_of(hash);
  }

  __attribute__((always_inline)) bool has(__u32 phone, __u32 ports) const {
    const __u32 hash = hash_of(phone, ports);
    return tags_[hash % kSlots] == tag_of(hash);
  }

  __attribute__((always_inline)) bool take(__u32 phone, __u32 ports) {
    if (!has(phone, ports)) return false;
    tags_[hash_of(phone, ports) % kSlots] = 0;
    return true;
  }

 private:
  static constexpr __u32 kSlots = 512;

  __attribute__((always_inline)) static __u32 hash_of(__u32 phone, __u32 ports) {
    return scattered(scattered(phone) + ports) >> 32;
  }
  __attribute__((always_inline)) static __u16 tag_of(__u32 hash) { return hash >> 16 | 1; }

  __u16 tags_[kSlots];
};

// What the options of a SYN say.
struct Greeting {
  __u16 segment;
  __u8 scale;  // 1 more than the shift, or 0 for no such option
  // They are well formed, and the window is neither signed nor shared with other paths. They also permit
  // SACK: without it a sender sees a loss only by three more acknowledgements, all with the same window.
  bool plain;
};

inline constexpr __u32 kMostOptionBytes = 40;

// The options are padded with zeros, to 3 bytes more than the most.
__attribute__((always_inline)) inline Greeting read_greeting(const __u8* options) {
  enum Kind : __u8 {
    end,
    nothing,
    segment_size,
    window_scale,
    sack_permitted,
    md5 = 19,
    authentication = 29,
    multipath = 30
  };
  const auto is = [](__u64 one, __u64 other) __attribute__((always_inline)) {
    return is_below(one ^ other, 1);
  };
  __u64 next = 0;
  __u64 segment = 0;
  __u64 scale = 0;
  __u64 sack = 0;
  __u64 faults = 0;
  // One step for each byte, with no branch, is what the verifier takes most easily.
  for (__u64 at = 0; at < kMostOptionBytes; ++at) {
    const __u64 starts = is(at, next);
    const __u64 kind = options[at];
    const __u64 size = options[at + 1];
    const __u64 has_size = is_below(nothing, kind);
    segment |= starts * is(kind, segment_size) * is(size, 4) * (options[at + 2] << 8 | options[at + 3]);
    const __u64 scales = starts * is(kind, window_scale);
    faults |= scales * (scale | (size ^ 3));
    scale |= scales * (options[at + 2] + 1);
    sack |= starts * is(kind, sack_permitted);
    faults |= starts *
              (is(kind, md5) | is(kind, authentication) | is(kind, multipath) | has_size * is_below(size, 2));
    next += starts * (is(kind, end) * (kMostOptionBytes - at) + is(kind, nothing) + has_size * size);
  }
  return {static_cast<__u16>(segment), static_cast<__u8>(scale),
          faults == 0 && sack != 0 && next == kMostOptionBytes && scale <= 15};
}

// What a border lets the far end of one connection have in flight. It never raises the phone's own window,
// never closes it, and never takes back room that was offered. Of a connection whose handshake it has not
// seen, it does not know the window's scale, and so changes nothing.
class Window {
 public:
  __attribute__((always_inline)) static Window opened(__u64 now, Greeting phones) {
    Window window{};
    window.phase_ = phones.plain ? Phase::opening : Phase::unknown;
    window.shift_ = beyond(phones.scale, 1);
    window.segment_ = greater(phones.segment, kLeastSegment);
    window.span_began_ = tick_of(now);
    return window;
  }

  __attribute__((always_inline)) void on_accepted(__u64 now, Greeting peers, __u32 seq) {
    if (peers.scale == 0) shift_ = 0;
    // With a unit of over a segment, the window could shrink only by taking room back.
    if (!peers.plain || 1 << shift_ > segment_) phase_ = Phase::unknown;
    if (phase_ != Phase::opening) return;
    phase_ = Phase::open;
    span_ = lesser(tick_of(now) - span_began_, kLongestTrip) + kClockStep;
    acknowledged_ = edge_ = round_end_ = span_start_ = sent_ = seq + 1;
  }

  __attribute__((always_inline)) bool can_fall() const { return phase_ == Phase::open; }

  // `end` is the number after the segment's last.
  __attribute__((always_inline)) void on_data(__u32 end) {
    if (end - acknowledged_ < kLargestStep) sent_ += ahead(end, sent_);
  }

  // Gives the window field that the acknowledgement is to leave with.
  __attribute__((always_inline)) __u16 on_acknowledgement(__u64 now, __u32 ack, __u16 field, bool flagged) {
    if (phase_ != Phase::open || ack - acknowledged_ + kLargestStep > 2 * kLargestStep) return field;
    if (ahead(ack, acknowledged_) != 0) {
      acknowledged_ = ack;
      repeats_ = 0;
      measure(tick_of(now));
      if (ahead(ack, round_end_) != 0) end_round(flagged);
    } else if (ack == acknowledged_ && !flagged && repeats_ < kMostRepeats) {
      // A segment beyond a hole has left the mesh, so another may come.
      ++repeats_;
    }
    __u64 bytes = __u64{field} << shift_;
    if (limit_ != 0) bytes = lesser(bytes, greater((limit_ + __u64{repeats_}) * segment_, ahead(edge_, ack)));
    const __u64 rounded = (bytes + (1 << shift_) - 1) >> shift_;
    edge_ += ahead(ack + (rounded << shift_), edge_);
    return rounded;
  }

 private:
  enum class Phase : __u8 { unknown, opening, open };

  static constexpr __u32 kLeastSegment = 1220;
  static constexpr __u32 kLargestStep = 1 << 24;
  // In segments.
  static constexpr __u32 kLeastLimit = 3;
  static constexpr __u32 kLeastLeap = 8;  // it falls no further than this at once
  static constexpr __u32 kLastLimit = 1024;
  static constexpr __u32 kMostRepeats = 32;
  // The limit doubles in each round after so many with no flag.
  static constexpr __u32 kRoundsToDouble = 12;
  // In ticks.
  static constexpr __u32 kClockStep = 10;
  static constexpr __u32 kLongestTrip = 1000;

  // About a millisecond.
  __attribute__((always_inline)) static __u32 tick_of(__u64 now) { return now >> 20; }
  // By how much one sequence number is after another, or 0.
  __attribute__((always_inline)) static __u32 ahead(__u32 one, __u32 other) {
    return (one - other) * is_below(one - other, 1U << 31);
  }

  __attribute__((always_inline)) void measure(__u32 tick) {
    if (tick - span_began_ < span_) return;
    used_ = lesser(ahead(sent_, span_start_) / segment_ + 1, kLastLimit);
    span_start_ = acknowledged_;
    span_began_ = tick;
  }

  // A round ends when data is acknowledged that the last change had a bearing on. The limit moves by a
  // segment, and faster while the rounds agree.
  __attribute__((always_inline)) void end_round(bool flagged) {
    if (limit_ == 0 && !flagged) {
      round_end_ = acknowledged_;
      return;
    }
    alike_ = flagged == was_flagged_ ? lesser(alike_ + 1, kRoundsToDouble) : 0;
    was_flagged_ = flagged;
    round_end_ = edge_;
    if (flagged) {
      const __u64 needed = greater(used_, kLeastLeap);
      const __u64 lower = beyond(limit_, greater((limit_ << lesser(alike_, 3)) / 32, 1));
      limit_ = limit_ == 0 ? needed : greater(lesser(lower, needed), kLeastLimit);
    } else if (limit_ <= used_ + 1 || alike_ == kRoundsToDouble) {
      // Room that the sender does not use would only make the next fall slower.
      limit_ += greater(limit_ << alike_ >> kRoundsToDouble, 1);
      if (limit_ > kLastLimit) limit_ = 0;
    }
  }

  __u32 sent_;
  __u32 acknowledged_;
  __u32 edge_;  // the farthest that the sender has been allowed
  __u32 round_end_;
  // A span is a round trip to the far end. What has come by its end is what the sender had in flight.
  __u32 span_began_;
  __u32 span_start_;
  __u16 used_;  // in segments, as of the last span
  __u16 span_;
  __u16 segment_;
  __u16 limit_;  // in segments, or 0 for none
  Phase phase_;
  __u8 shift_;
  __u8 repeats_;  // of the last acknowledgement
  __u8 alike_;    // rounds in a row
  bool was_flagged_;
};

}  // namespace tidemesh::bpf
