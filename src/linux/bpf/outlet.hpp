#pragma once

#include "linux/bpf/shares.hpp"

// Sorts phones' packets for one neighbour into the queues of os::Shaper, and drops from phones that are ahead
// of their share. The BPF program and the simulator's kernel both compile this file. Times are in
// nanoseconds.
namespace tidemesh::bpf {

// A sparse flow has sent no more than this lately (see Usage), which is about 100 kbit/s.
inline constexpr __u32 kSparseBytes = 1200;
// Sparse flows pass at once, so their bursts wait in the radio's own queue. On a very slow link that time
// would not hold two small packets.
inline constexpr __u64 kSparseBurst = 16'000'000;
inline constexpr __u64 kSparseBurstBytes = 600;
// A phone may be so far ahead of its share before drops begin, in time and in bytes. That is enough for one
// TCP connection to use it all. Drops reach every packet when it is ahead by the range more.
inline constexpr __u64 kFreeLead = 50'000'000;
inline constexpr __u64 kFreeBytes = 7 * kFullFrame;
inline constexpr __u64 kDropRange = 1 << 28;
inline constexpr __u64 kDropRangeBytes = 8 * kFullFrame;
// A phone that is so far ahead, and by over two frames, is asked to slow down (see Window).
inline constexpr __u64 kBacklog = 22'000'000;
// A byte's time at 10 Mbit/s. With a larger share, losses are too rare to be worth avoiding.
inline constexpr __u64 kQuickTurn = 800;
// Beyond this wait, every phone's share halves with each kHalving more.
inline constexpr __u64 kCrowdedQueue = 300'000'000;
inline constexpr __u64 kHalving = 1 << 25;
// A packet may wait the first, and up to the second the longer its flow has had none through.
inline constexpr __u64 kLongQueue = 400'000'000;
inline constexpr __u64 kLongestQueue = 1'000'000'000;
inline constexpr __u64 kLongestSparseWait = 150'000'000;
// TCP's shortest timeout, less the tick by which Share::quiet may read short.
inline constexpr __u64 kPause = 200'000'000 - (1 << Share::kTickShift);
// After so long without, a phone gets a packet through even if it is ahead.
inline constexpr __u64 kHunger = 2'500'000'000;
// In 1,024ths. A flow that needs more marks than this is not heeding them, so its packets are dropped.
inline constexpr __u64 kMostMarks = 256;
// Likewise, the most drops of downstream packets. More would keep the line full, if the sender ignores them.
inline constexpr __u64 kMostDownstream = 8;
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
  // It has used the narrow place even if it is dropped, and its sender will be slowed by its window.
  bool downstream = false;
};

struct Fate {
  Lane lane;
  bool marked;
  __u8 queue;       // of the bulk lane
  bool backlogged;  // its phone has more waiting than it needs to use its share
};

// The shaper's handle, and its classes. Class 0 of a neighbour is the parent of its queues. Those under 8000
// were 0.4.0's, and may still be there.
inline constexpr __u32 kShaper = 0x116 << 16;
inline constexpr __u32 class_of(__u32 place, Fate fate = {}) {
  return kShaper | 0x8000 | place << 5 | (static_cast<__u32>(fate.lane) + fate.queue);
}

// What each phone and each of its flows has sent by each link lately. That fades in 67 ms, so none is shut
// out for long. The lightest are forgotten first, which loses little.
class Usage {
 public:
  __attribute__((always_inline)) __u32& of(__u64 now, __u32 link, __u32 phone, __u32 ports) {
    const __u64 hash = scattered(__u64{ports} << 32 | (phone ^ link << 22));
    const auto tag = static_cast<__u16>(hash >> 40);
    const auto tick = static_cast<__u16>(now >> 20);
    auto& set = sets_[hash >> 56];
    // This ranks the ways, with the one that matches before the lightest.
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
    return chosen.bytes;
  }

  Shares shares;
  Pauses pauses;

 private:
  struct Entry {
    __u32 bytes;
    __u16 tag;
    __u16 tick;
  };

  static constexpr __u32 kTicks = 64;  // of about a millisecond
  static constexpr __u32 kWays = 4;
  static constexpr __u64 kWorstRank = __u64{1} << 40;

  Entry sets_[256][kWays];
};

// The way out to one neighbour. A program cannot see the shaper's queue, so the outlet reckons it.
struct Outlet {
  __u64 empty_at;
  __u64 sparse_empty_at;
  __u64 offered_at;
  Turns turns;
  __u32 sparse_time;   // what the sparse lane has taken of the last kLately
  __u32 usual_wait;    // of the bulk lane, lately
  __u32 ns_per_byte;   // 0 is taken for 1
  __u32 reckoned_at;   // the same, as of `empty_at`
  __u32 overreckoned;  // how much shorter the real queue is
  bool steady;         // the last bulk packet was backlogged, but in no danger of a drop
  // In bytes. They wrap.
  __u32 passed;
  __u32 queued;  // a part of `passed`
  __u32 dropped;
  __u32 waited;  // as Traffic::waited

  __attribute__((always_inline)) Fate admit(__u64 now, const Offer& offer, Usage& usage) {
    const Moment moment = move_on_to(now);
    const __u32 bytes = offer.bytes;
    const __u64 airtime = bytes * moment.pace;
    __u32& flow = usage.of(now, offer.link, offer.phone, offer.ports);
    bool small = flow + bytes <= kSparseBytes;
    bool sparse = false;
    if (small) {
      __u32& all_sparse = usage.of(now, offer.link, offer.phone, ~0U);
      small = all_sparse <= 4 * kSparseBytes;
      sparse = small && sparse_has_room(moment, flow, bytes);
      if (sparse) all_sparse += bytes;
    }
    const Fate fate = sparse ? Fate{Lane::sparse} : admit_bulk(moment, offer, small, usage);
    if (fate.lane == Lane::dropped) {
      dropped += bytes;
      return fate;
    }
    if (sparse) {
      // That leaves a ninth of the link to bulk flows.
      sparse_empty_at = greater(sparse_empty_at, now) + airtime + airtime / 8;
      sparse_time += airtime;
    } else if (moment.queue > kShaperBurst) {
      queued += bytes;
      waited += bytes * (moment.wait() / 1000 * (moment.queue - overreckoned) / moment.queue) / 10'000;
    }
    // Reckoning a little slow keeps the real queue from creeping past this one. But it would make a queue
    // that windows hold steady seem to grow.
    const __u64 margin = steady ? 0 : airtime / 256;
    empty_at += airtime + margin;
    overreckoned += margin;
    // A sparse flow that missed its turn keeps its claim to the next.
    if (sparse == small) flow += bytes;
    passed += bytes;
    return fate;
  }

 private:
  static constexpr __u32 kOverflow = ~2U;  // in place of a phone

  struct Moment {
    __u64 now;
    __u64 pace;
    __u64 queue;  // the airtime of all that waits
    // In 1,024ths. The bulk lane moves only while the sparse lane leaves the link free.
    __u64 slowness;

    __attribute__((always_inline)) __u64 wait() const { return queue * slowness / 1024; }
  };

  __attribute__((always_inline)) Moment move_on_to(__u64 now) {
    const __u64 pace = greater(ns_per_byte, 1);
    __u64 queue = beyond(empty_at, now);
    if (reckoned_at != pace && reckoned_at != 0) queue = queue * pace / reckoned_at;
    reckoned_at = pace;
    turns.pass_unused(lesser(beyond(now, empty_at), kLongestQueue) / pace);
    empty_at = now + queue;
    overreckoned = lesser(overreckoned, queue);

    const __u64 kept = beyond(kLately, beyond(now, offered_at));
    offered_at = now;
    sparse_time = sparse_time * kept / kLately;
    const Moment moment{now, pace, queue,
                        1024 * kLately / greater(beyond(kLately, sparse_time), kLately / 9)};
    usual_wait = (usual_wait * kept + lesser(moment.wait(), kLongestQueue) * (kLately - kept)) / kLately;
    return moment;
  }

  // A `small` packet is one that found the sparse lane full. All of those together have one share.
  __attribute__((always_inline)) Fate admit_bulk(const Moment& moment, const Offer& offer, bool small,
                                                 Usage& usage) {
    const auto [busy, shortest] = turns.drain_to(moment.queue / moment.pace, part_of_queue());
    // What a byte takes in one of the busy queues.
    const __u64 turn = greater(busy, 1) * moment.pace * moment.slowness / 1024;
    Share& share = usage.shares.of(moment.now, offer.link, small ? kOverflow : offer.phone);
    // Nobody is ahead on a link that nobody waits for.
    const __u64 lead = moment.queue <= kShaperBurst
                           ? turns.length(share.queue)
                           : turns.lead(share, 2 * kLongestQueue / moment.pace + 64 * kFullFrame);
    const __u32 queue = turns.queue_for(share, lead, shortest);
    const __u64 flow = scattered(scattered(offer.phone ^ offer.link << 22) + offer.ports);
    // Each loss doubles a sender's pause, so a phone's drops should fall on its busiest flows.
    const __u64 pause = lesser(usage.pauses.of(moment.now, flow), 4 * (kLongestQueue - kLongQueue));
    const __u64 longest = kLongQueue + pause / 4;
    if (small ? moment.wait() > kLongestSparseWait : turns.length(queue) * turn > longest) return {};

    const __u64 chance = lesser(signal_chance(beyond(lead, pause * 3 / 8 / turn), turn),
                                offer.downstream ? kMostDownstream : ~0U);
    // A phone that has paused can slow down no further.
    const bool spared = share.quiet(moment.now) > (chance < 1024 ? kPause + moment.wait() : kHunger);
    const bool signal = !spared && draw(moment.now) < chance;
    if (signal && (!offer.markable || chance > kMostMarks)) return {};
    // A lead that is left from a crowded time would stay for good with a sender that never pauses.
    const bool forgiven = lead > turns.length(queue) && usual_wait < kCrowdedQueue * 3 / 4;
    usage.pauses.end(moment.now, flow);
    turns.add(moment.now, share, queue, offer.bytes);
    if (chance < 1024) turns.set_lead(share, lead + offer.bytes - (forgiven ? offer.bytes / 8 : 0));
    const bool backlogged = turn > kQuickTurn && lead * turn > greater(kBacklog, 2 * kFullFrame * turn);
    steady = backlogged && chance == 0;
    return {Lane::bulk, signal || (offer.markable && chance > kMostMarks), static_cast<__u8>(queue),
            backlogged};
  }

  // From 0 to 1,023. A fixed limit would shut out whichever steady flow keeps coming just after another.
  __attribute__((always_inline)) __u64 draw(__u64 now) const {
    const __u64 once = scattered(now + passed + dropped);
    return scattered(once ^ once >> 32) >> 54;
  }

  // When sparse flows alone fill the link, the lightest go first, and the rest join the bulk lane while it
  // has room.
  __attribute__((always_inline)) bool sparse_has_room(const Moment& moment, __u32 flow, __u32 bytes) const {
    const __u64 burst = greater(kSparseBurst, kSparseBurstBytes * moment.pace);
    const __u64 weight = flow < 2 * bytes ? flow * 192 / bytes : 384;
    return sparse_empty_at + (burst * draw(moment.now) * weight >> 19) <= moment.now + burst;
  }

  // What a phone gets of one queue's turns, in 1,024ths. Nothing counts the phones: the wait grows until this
  // fits them.
  __attribute__((always_inline)) __u64 part_of_queue() const {
    const __u64 over = beyond(usual_wait, kCrowdedQueue);
    return (1024 - over % kHalving * 512 / kHalving) >> over / kHalving;
  }

  // Of a drop or a mark, in 1,024ths.
  __attribute__((always_inline)) static __u64 signal_chance(__u64 lead, __u64 turn) {
    const __u64 over = beyond(lead * turn, greater(kFreeLead, kFreeBytes * turn));
    const __u64 excess = over * 1024 / greater(kDropRange, kDropRangeBytes * turn);
    // The square keeps drops rare for a phone with few connections.
    return excess * excess / 1024 + excess / 16;
  }
};

}  // namespace tidemesh::bpf
