#pragma once

#include <linux/types.h>

// Notices that phones' packets are going to a neighbour from which nothing comes back, as REAP does (RFC
// 5534). A kernel that gets them and has nothing to send in return sends keepalives, so a link that works
// wakes no daemon. The packets themselves are the clock, so an idle link costs nothing. Times are in
// nanoseconds.
namespace tidemesh::bpf {

enum class Alarm : __u8 {
  none,
  one_way,  // nothing was coming back anyway
  stopped,  // phones' packets or keepalives were coming back, and have stopped
};

class Watch {
 public:
  static constexpr int kStampShift = 16;

  // A frame that is the neighbour's own, and so shows nothing of its forwarding.
  void on_heard(__u64 now) {
    quiet_since_ = now;
    asked_at_ = 0;
  }
  void on_keepalive(__u64 now) {
    on_forwarding(now);
    answers_ = 1;
  }
  // These two say whether to send a keepalive.
  bool on_probe(__u64 now) { return speaks(now, kBetweenProbes); }
  bool on_phones_packet(__u64 now, __u32 bytes) {
    on_forwarding(now);
    received_ += bytes;
    const bool flow = now - received_at_ <= kFlowGap;
    received_at_ = now;
    return flow && speaks(now, gap_);
  }

  bool idle(__u64 now) const { return now - sent_at_ > kFlowGap; }

  // A phone's packet is going to the neighbour. With an alarm, the daemon checks the link.
  Alarm on_sent(__u64 now) {
    const bool flow = !idle(now);
    sent_at_ = spoke_at_ = now;
    if (!flow) {
      on_heard(now);
      both_ways_ = false;
    }
    // Another processor may have just heard something, and at a later time.
    const __s64 gap = gap_ != 0 ? gap_ : kUnsetGap;
    if (static_cast<__s64>(now - quiet_since_) < gap) return Alarm::none;
    // This one must draw a keepalive.
    if (asked_at_ == 0) asked_at_ = now;
    if (static_cast<__s64>(now - asked_at_) < (gap >> 2) + (gap >> 3)) return Alarm::none;
    const Alarm alarm = both_ways_ ? Alarm::stopped : Alarm::one_way;
    on_heard(now);
    both_ways_ = false;
    return alarm;
  }

  // What the daemon shares.
  __u32& gap() { return gap_; }
  __u32& received() { return received_; }
  __u32& answers() { return answers_; }
  __u32& forwarded_at() { return forwarded_at_; }

 private:
  // A packet now and then is no flow.
  static constexpr __u64 kFlowGap = 120'000'000;
  static constexpr __u32 kUnsetGap = 22'000'000;
  static constexpr __u32 kBetweenProbes = 2'000'000;

  void on_forwarding(__u64 now) {
    on_heard(now);
    both_ways_ = true;
    forwarded_at_ = now >> kStampShift;
  }
  bool speaks(__u64 now, __s64 after) {
    if (gap_ == 0 || static_cast<__s64>(now - spoke_at_) < after) return false;
    spoke_at_ = now;
    return true;
  }

  __u64 quiet_since_;
  __u64 asked_at_;
  __u64 sent_at_;
  __u64 spoke_at_;  // that, or a keepalive
  __u64 received_at_;
  __u32 gap_;  // between keepalives, or 0 for none
  __u32 received_;
  __u32 answers_;       // a keepalive has come at some time
  __u32 forwarded_at_;  // when the last of those or of phones' packets came, shifted
  bool both_ways_;
};

// What wakes the daemon.
struct Alert {
  __u8 place;  // in Tables::hops
  Alarm alarm;
};

}  // namespace tidemesh::bpf
