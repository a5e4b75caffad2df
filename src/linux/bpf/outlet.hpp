#pragma once

#include <linux/types.h>

// Sorts phones' packets for one neighbour into the two queues of os::Shaper, and drops from heavy flows to
// keep the second short. The BPF program and the simulator's kernel both compile this file. Times are in
// nanoseconds.
namespace tidemesh::bpf {

// A sparse flow has sent no more than this lately (see Usage), which is about 100 kbit/s.
inline constexpr __u32 kSparseBytes = 1200;
// Sparse flows pass at once, so their bursts wait in the radio's own queue.
inline constexpr __u64 kSparseBurst = 16'000'000;
// Drops begin at this wait, which is enough for one TCP connection to keep the link full. They reach every
// packet of an average flow when it is kDropRange longer.
inline constexpr __u64 kTargetQueue = 50'000'000;
inline constexpr __u64 kDropRange = 1 << 28;
inline constexpr __u64 kLongestQueue = 400'000'000;
// In 1,024ths. A flow that needs more marks than this is not heeding them, so its packets are dropped.
inline constexpr __u64 kMostMarks = 256;
inline constexpr __u64 kLately = 1 << 27;
// The shaper makes up for a timer that is this late.
inline constexpr __u64 kShaperBurst = 2'000'000;

enum class Lane : __u8 { dropped, sparse, bulk };

// A packet that is about to leave. A flow is a phone and a pair of ports.
struct Offer {
  __u32 bytes;
  __u32 link;  // tells its outlet from the others that share a Usage
  __u32 phone;
  __u32 ports;
  bool markable;  // its sender slows down for a mark of congestion as it would for a loss (RFC 3168)
};

struct Fate {
  Lane lane;
  bool marked;
};

// The shaper's handle, and its classes. Class 0 of a neighbour is the parent of its lanes.
inline constexpr __u32 kShaper = 0x116 << 16;
inline constexpr __u32 class_of(__u32 place, Lane lane = {}) {
  return kShaper | place << 4 | static_cast<__u32>(lane);
}

inline __u64 scattered(__u64 value) { return value * 0x9e3779b97f4a7c15; }

// What each phone and each of its flows has sent by each link lately. That fades in 67 ms, so none is shut
// out for long. The lightest are forgotten first, which loses little.
class Usage {
 public:
  struct Entry {
    __u32 bytes;
    __u16 tag : 15;
    __u16 dropped : 1;  // its last packet was
    __u16 tick;
  };

  __attribute__((always_inline)) Entry& of(__u64 now, __u32 link, __u32 phone, __u32 ports) {
    const __u64 hash = scattered(__u64{ports} << 32 | (phone ^ link << 22));
    const auto tag = static_cast<__u16>(hash >> 40 & 0x7fff);
    const auto tick = static_cast<__u16>(now >> 20);
    auto& set = sets_[hash >> 56];
    // The kernel's verifier follows each branch through the rest of the program, and gives up on too many. So
    // this has none: it ranks the ways, with the one that matches before the lightest.
    __u64 best = kWorstRank;
    __u64 searching = 1;
    for (__u32 way = 0; way < kWays; ++way) {
      Entry& entry = set[way];
      const __u64 passed = static_cast<__u16>(tick - entry.tick) * searching;
      entry.bytes = entry.bytes * (kTicks - passed) * is_below(passed, kTicks) / kTicks;
      entry.tick += passed;
      const __u64 differs = is_below(0, entry.tag ^ tag);
      const __u64 rank = (entry.bytes + __u64{1}) * differs * kWays + way;
      best -= (best - rank) * is_below(rank, best);
      searching *= differs;
    }
    Entry& chosen = set[opaque(best) % kWays];
    if (searching != 0) chosen = {.tag = tag, .tick = tick};
    return chosen;
  }

 private:
  static constexpr __u32 kTicks = 64;  // of about a millisecond
  static constexpr __u32 kWays = 4;
  static constexpr __u64 kWorstRank = __u64{1} << 40;

  // Keeps the compiler from making a branch of the arithmetic.
  __attribute__((always_inline)) static __u64 opaque(__u64 value) {
    asm volatile("" : "+r"(value));
    return value;
  }
  // 1 or 0.
  __attribute__((always_inline)) static __u64 is_below(__u64 value, __u64 limit) {
    return opaque(opaque(value - limit) >> 63);
  }

  Entry sets_[256][kWays];
};

// The way out to one neighbour. A program cannot see the shaper's queue, so the outlet reckons it.
struct Outlet {
  __u64 empty_at;
  __u64 sparse_empty_at;
  __u64 offered_at;
  __u32 sparse_time;   // what the sparse lane has taken of the last kLately
  __u32 usual;         // what the flow of an average bulk packet has sent lately
  __u32 ns_per_byte;   // 0 lets everything pass
  __u32 reckoned_at;   // the same, as of `empty_at`
  __u32 overreckoned;  // how much shorter the real queue is
  // In bytes. They wrap.
  __u32 passed;
  __u32 queued;  // a part of `passed`
  __u32 dropped;
  __u32 waited;  // as Traffic::waited

  __attribute__((always_inline)) Fate admit(__u64 now, const Offer& offer, Usage& usage) {
    const auto [bytes, link, phone, ports, markable] = offer;
    const __u32 pace = ns_per_byte;
    __u64 queue = empty_at > now ? empty_at - now : 0;
    if (reckoned_at != pace && reckoned_at != 0) queue = queue * pace / reckoned_at;
    reckoned_at = pace;
    empty_at = now + queue;
    overreckoned = overreckoned < queue ? overreckoned : queue;
    const __u64 airtime = __u64{bytes} * pace;
    const __u64 wait = bulk_wait(now, queue);

    Usage::Entry& entry = usage.of(now, link, phone, ports);
    __u32& flow = entry.bytes;
    __u32& all_sparse = usage.of(now, link, phone, ~1U).bytes;
    __u32& all = usage.of(now, link, phone, ~0U).bytes;
    const bool small = flow + bytes <= kSparseBytes && all_sparse <= 4 * kSparseBytes;
    const bool sparse = small && sparse_has_room(now, flow, bytes);
    const __u64 chance = small ? 0 : signal_chance(wait, flow, all, bytes);
    // A sender that has lost its last packet and paused can slow down no further. Each loss doubles its
    // pause.
    const bool spared = entry.dropped && flow == 0 && wait <= kLongestQueue;
    const bool signal = !spared && draw(now) < chance;
    entry.dropped = false;
    if (sparse) {
      // That leaves a ninth of the link to bulk flows.
      sparse_empty_at = (sparse_empty_at > now ? sparse_empty_at : now) + airtime + airtime / 8;
      sparse_time += airtime;
      all_sparse += bytes;
    } else if (small ? wait > 3 * kTargetQueue : signal && (!markable || chance > kMostMarks)) {
      dropped += bytes;
      entry.dropped = true;
      return {Lane::dropped, false};
    } else if (queue > kShaperBurst) {
      queued += bytes;
      waited += bytes * (wait / 1000 * (queue - overreckoned) / queue) / 10'000;
    }
    // Reckoning a little slow keeps the real queue from creeping past this one.
    empty_at += airtime + airtime / 256;
    overreckoned += airtime / 256;
    // A sparse flow that missed its turn keeps its claim to the next.
    if (sparse == small) flow += bytes;
    all += bytes;
    passed += bytes;
    return {sparse ? Lane::sparse : Lane::bulk, signal};
  }

 private:
  // From 0 to 1,023. A fixed limit would shut out whichever steady flow keeps coming just after another.
  __attribute__((always_inline)) __u64 draw(__u64 now) const {
    const __u64 once = scattered(now + passed + dropped);
    return scattered(once ^ once >> 32) >> 54;
  }

  // When sparse flows alone fill the link, the lightest go first, and the rest join the bulk lane while it
  // has room.
  __attribute__((always_inline)) bool sparse_has_room(__u64 now, __u32 flow, __u32 bytes) const {
    const __u64 weight = flow < 2 * bytes ? flow * 192 / bytes : 384;
    return sparse_empty_at + (kSparseBurst * draw(now) * weight >> 19) <= now + kSparseBurst;
  }

  // The bulk lane moves only while the sparse lane leaves the link free, which may be a ninth of the time.
  __attribute__((always_inline)) __u64 bulk_wait(__u64 now, __u64 queue) {
    const __u64 since = now > offered_at ? now - offered_at : 0;
    offered_at = now;
    sparse_time = since < kLately ? sparse_time * (kLately - since) / kLately : 0;
    return queue * kLately / (sparse_time < kLately - kLately / 9 ? kLately - sparse_time : kLately / 9);
  }

  // Of a drop or a mark, in 1,024ths.
  __attribute__((always_inline)) __u64 signal_chance(__u64 wait, __u32 flow, __u32 all, __u32 bytes) {
    // Many flows get a phone eight shares at most.
    const __u32 own = (flow > all / 8 ? flow : all / 8) + bytes / 4;
    usual = (__u64{usual} * 7 + own) / 8;
    if (wait <= kTargetQueue) return 0;
    // The square keeps drops rare while a few connections share the link.
    const __u64 excess = (wait - kTargetQueue) / (kDropRange >> 10);
    const __u64 chance = excess * excess / 1024 + excess / 16;
    return wait > kLongestQueue ? 1024 : chance * own / (usual + 1);
  }
};

}  // namespace tidemesh::bpf
