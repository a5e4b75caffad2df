#pragma once

#include "linux/bpf/arithmetic.hpp"

// Shares a link's bulk lane equally among phones. journal/sharing-by-phone.md has the reasons.
namespace tidemesh::bpf {

// The shaper serves so many queues in turn.
inline constexpr __u32 kBulkQueues = 16;
inline constexpr __u64 kFullFrame = 1514;

// One phone's part in one link's bulk lane. Its positions are the low bits of those in Turns.
struct Share {
  __u32 key;
  __u32 paid_at;   // the value of Turns::given at which it will have had no more than its share
  __u32 last_end;  // of its last packet, in its queue
  __u16 tick;      // when that came
  __u8 queue;

  static constexpr int kTickShift = 24;

  __attribute__((always_inline)) __u64 quiet(__u64 now) const {
    return __u64{static_cast<__u16>((now >> kTickShift) - tick)} << kTickShift;
  }
};

// The phones that have been quiet for longest are forgotten first.
class Shares {
 public:
  __attribute__((always_inline)) Share& of(__u64 now, __u32 link, __u32 phone) {
    const __u32 key = phone ^ link << 24;
    const auto tick = static_cast<__u16>(now >> Share::kTickShift);
    auto& set = sets_[scattered(key) >> 55];
    __u64 best = 0;
    for (__u32 way = 0; way < kWays; ++way) {
      const __u64 matches = is_below(set[way].key ^ key, 1);
      best += beyond((matches << 16 | static_cast<__u16>(tick - set[way].tick)) * kWays + way, best);
    }
    Share& chosen = set[opaque(best) % kWays];
    if (chosen.key != key) chosen = {.key = key, .tick = static_cast<__u16>(tick - kLongAgo)};
    return chosen;
  }

 private:
  static constexpr __u32 kWays = 4;
  static constexpr __u16 kLongAgo = 1024;

  Share sets_[512][kWays];
};

// When each flow last had a packet through a bulk lane. A flow has two slots, which it shares with others, so
// its pause may read short if both are shared with busy ones.
class Pauses {
 public:
  __attribute__((always_inline)) __u64 of(__u64 now, __u64 flow) const {
    const auto since = [&](__u16 tick) { return static_cast<__u16>((now >> Share::kTickShift) - tick); };
    const __u64 first = since(ticks_[flow >> 52]);
    return (first + beyond(since(ticks_[(flow >> 40) % kSlots]), first)) << Share::kTickShift;
  }

  __attribute__((always_inline)) void end(__u64 now, __u64 flow) {
    ticks_[flow >> 52] = ticks_[(flow >> 40) % kSlots] = now >> Share::kTickShift;
  }

 private:
  static constexpr __u32 kSlots = 4096;

  __u16 ticks_[kSlots];
};

// Reckons what is in each queue of a bulk lane. All that hold anything move equally fast, so one position, in
// bytes, stands for the heads of them all.
struct Turns {
  __u64 head;
  __u64 tail;  // the farthest of the ends
  __u64 ends[kBulkQueues];
  __u32 given;  // the share of a phone that always wanted more; it wraps

  struct Survey {
    __u64 busy;  // queues
    __u32 shortest;
  };

  // Moves on until only `backlog` is left. Phones that share queues get `part`, in 1,024ths, of what each
  // queue does.
  __attribute__((always_inline)) Survey drain_to(__u64 backlog, __u64 part) {
    if (backlog == 0) {
      pass_unused(beyond(tail, head));
      // Any queue will do, but phones that then fill the link should not all be in one.
      return {0, static_cast<__u32>(scattered(head) >> 32) % kBulkQueues};
    }
    __u64 held = 0;
    __u64 busy = 0;
    __u64 least = ends[0] * kBulkQueues;
    for (__u32 queue = 0; queue < kBulkQueues; ++queue) {
      const __u64 is_busy = is_below(head, ends[queue]);
      held += (ends[queue] - head) * is_busy;
      busy += is_busy;
      least -= beyond(least, ends[queue] * kBulkQueues + queue);
    }
    // This falls short if a queue runs dry on the way, and the next packet makes that up.
    const __u64 step = beyond(held, backlog) / greater(busy, 1);
    head += step;
    given += (step * part + 512) / 1024;
    return {busy, static_cast<__u32>(least % kBulkQueues)};
  }

  // The lane could have carried so many bytes more.
  __attribute__((always_inline)) void pass_unused(__u64 bytes) {
    head += bytes;
    given += bytes;
  }

  __attribute__((always_inline)) __u64 length(__u32 queue) const {
    return beyond(ends[opaque(queue) % kBulkQueues], head);
  }

  // How far the phone is ahead of its share. More than `most` is left from before the position wrapped.
  __attribute__((always_inline)) __u64 lead(const Share& share, __u64 most) const {
    const auto bytes = static_cast<__u32>(share.paid_at - given);
    return bytes <= most ? bytes : 0;
  }

  __attribute__((always_inline)) void set_lead(Share& share, __u64 bytes) const {
    share.paid_at = given + bytes;
  }

  // A phone keeps its queue while it may have a packet there, so that they stay in order. But it does not
  // wait behind another's while a queue has long stood empty.
  __attribute__((always_inline)) __u32 queue_for(const Share& share, __u64 lead, __u32 shortest) const {
    const __u64 own = length(share.queue);
    const bool present = static_cast<__u32>(share.last_end - head + kSlack) <= own + kSlack;
    const bool crowded = own > lead + kSlack && ends[opaque(shortest) % kBulkQueues] + 8 * kSlack < head;
    return present && !crowded ? share.queue : shortest;
  }

  __attribute__((always_inline)) void add(__u64 now, Share& share, __u32 queue, __u32 bytes) {
    share.last_end = ends[opaque(queue) % kBulkQueues] = head + length(queue) + bytes;
    tail = greater(tail, head + length(queue));
    share.tick = now >> Share::kTickShift;
    share.queue = queue;
  }

 private:
  // Real queues move by whole frames.
  static constexpr __u64 kSlack = 2 * kFullFrame;
};

}  // namespace tidemesh::bpf
