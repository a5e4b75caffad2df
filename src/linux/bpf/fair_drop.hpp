#pragma once

#include <linux/types.h>

// Holds phones' traffic to what a link can carry, so that the radio's queue stays short for everyone.
// Nothing waits here: the queue is only reckoned, and what would stand in it is dropped, heavy flows first.
// The BPF program and the simulator's kernel both compile this file. Times are in nanoseconds.
namespace tidemesh::bpf {

// A burst may fill about this much, and so may a light flow at any time.
inline constexpr __u64 kLongestQueue = 80'000'000;
// A queue that has not emptied for kStanding is cut back to kStandingQueue, and some room at random.
inline constexpr __u64 kStanding = 100'000'000;
inline constexpr __u64 kStandingQueue = 6'000'000;
inline constexpr __u64 kMostRoom = 26'000'000;

inline __u64 scattered(__u64 value) { return value * 0x9e3779b97f4a7c15; }

// What each phone and each of its flows has sent by each link lately. That fades in 67 ms, so none is shut
// out for long. The lightest are forgotten first, which loses little.
class Usage {
 public:
  __attribute__((always_inline)) __u32& of(__u64 now, __u32 link, __u32 phone, __u32 ports) {
    const __u64 hash = scattered(__u64{ports} << 32 | (phone ^ link << 22));
    const auto tag = static_cast<__u16>(hash >> 40);
    const auto tick = static_cast<__u16>(now >> 20);
    auto& set = sets_[hash >> 56];
    Entry* lightest = set;
    for (Entry& entry : set) {
      const __u16 passed = tick - entry.tick;
      entry.bytes = passed < kTicks ? __u64{entry.bytes} * (kTicks - passed) / kTicks : 0;
      entry.tick = tick;
      if (entry.tag == tag) return entry.bytes;
      if (entry.bytes < lightest->bytes) lightest = &entry;
    }
    *lightest = {.tag = tag, .tick = tick};
    return lightest->bytes;
  }

 private:
  static constexpr __u32 kTicks = 64;  // of about a millisecond

  struct Entry {
    __u32 bytes;
    __u16 tag;
    __u16 tick;
  };

  Entry sets_[256][4];
};

// The way out to one neighbour.
struct Outlet {
  __u64 empty_at;
  __u64 last_empty;
  __u32 usual;        // what the flow of an average packet has sent lately
  __u32 largest;      // of the recent packets
  __u32 ns_per_byte;  // 0 lets everything pass
  __u32 queue_us;     // as the last packet left it
  // In bytes. They wrap.
  __u32 passed;
  __u32 dropped;

  // A flow is a phone and a pair of ports. `link` tells this outlet from the others that share `usage`.
  __attribute__((always_inline)) bool admit(__u64 now, __u32 bytes, __u32 link, __u32 phone, __u32 ports,
                                            Usage& usage) {
    __u32& flow = usage.of(now, link, phone, ports);
    __u32& all = usage.of(now, link, phone, ~0U);
    // A phone's download leaves room for its call, but many flows get it eight shares at most.
    const __u32 own = flow > all / 8 ? flow : all / 8;
    if (empty_at <= now) empty_at = last_empty = now;
    const __u64 queue = empty_at - now;
    largest = bytes > largest - largest / 32 ? bytes : largest - largest / 32;
    const __u64 slack = __u64{largest} * ns_per_byte;
    usual = (__u64{usual} * 7 + own + 4) / 8;
    // TCP needs room for a few packets, and recovers well only from drops that come one at a time.
    const __u64 room = 4 * slack < kMostRoom ? 4 * slack : kMostRoom;
    const __u64 allowed = kStandingQueue + (room >> 2) + (room * 3 * (scattered(now) >> 56) >> 10);
    // A flow that has sent half the usual may queue twice as long.
    const bool over_share = (queue >> 10) * own > (allowed >> 10) * usual;
    // Large packets stop sooner, so there is always room for a small one.
    const __u64 airtime = __u64{bytes} * ns_per_byte;
    if (queue + 2 * airtime > kLongestQueue + 2 * slack || (now - last_empty > kStanding && over_share)) {
      dropped += bytes;
      return false;
    }
    empty_at += airtime;
    queue_us = (empty_at - now) / 1000;
    flow += bytes;
    all += bytes;
    passed += bytes;
    return true;
  }
};

}  // namespace tidemesh::bpf
