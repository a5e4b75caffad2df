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
    unanswered_ = 0;
  }
  void on_keepalive(__u64 now) {
    on_forwarding(now, Return::keepalives);
    answers_ = 1;
    kept_alive_at_ = now;
  }
  // These two say whether to send a keepalive.
  bool on_probe(__u64 now) { return speaks(now, kBetweenProbes); }
  bool on_phones_packet(__u64 now, __u32 bytes) {
    // Packets that have lately left gaps for keepalives are no steadier than those.
    on_forwarding(now, now - kept_alive_at_ > kSteady ? Return::packets : Return::keepalives);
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
      coming_ = Return::nothing;
    }
    ++unanswered_;
    if (!overdue(now) || unanswered_ < kLeastUnanswered) return Alarm::none;
    const Alarm alarm = coming_ != Return::nothing ? Alarm::stopped : Alarm::one_way;
    quiet_since_ = now;
    asked_at_ = 0;
    coming_ = Return::nothing;
    return alarm;
  }

  // What the daemon shares.
  __u32& gap() { return gap_; }
  __u32& received() { return received_; }
  __u32& answers() { return answers_; }
  __u32& forwarded_at() { return forwarded_at_; }

 private:
  enum class Return : __u8 { nothing, keepalives, packets };

  // A packet now and then is no flow.
  static constexpr __u64 kFlowGap = 120'000'000;
  // A call has a packet every 20 ms.
  static constexpr __s64 kBothWays = 25'000'000;
  static constexpr __u64 kSteady = 500'000'000;
  static constexpr __s64 kJitter = 3'000'000;
  // With no keepalives, each of these alarms costs a probe and its answer.
  static constexpr __s64 kOneWay = 45'000'000;
  static constexpr __u32 kLeastUnanswered = 2;
  static constexpr __u32 kBetweenProbes = 2'000'000;

  bool overdue(__u64 now) {
    // Another processor may have just heard something, and at a later time.
    const auto quiet = static_cast<__s64>(now - quiet_since_);
    const __s64 gap = gap_;
    if (coming_ == Return::packets) return quiet >= (gap != 0 ? gap + kJitter : kBothWays);
    if (gap == 0) return quiet >= kOneWay;
    if (quiet < gap) return false;
    // This one must draw a keepalive.
    if (asked_at_ == 0) asked_at_ = now;
    return static_cast<__s64>(now - asked_at_) >= (gap >> 2) + (gap >> 3);
  }
  void on_forwarding(__u64 now, Return kind) {
    on_heard(now);
    coming_ = kind;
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
  __u64 kept_alive_at_;
  __u32 gap_;  // between keepalives, or 0 for none
  __u32 received_;
  __u32 answers_;       // a keepalive has come at some time
  __u32 forwarded_at_;  // when the last of those or of phones' packets came, shifted
  __u16 unanswered_;
  Return coming_;
};

// What wakes the daemon.
struct Alert {
  __u8 place;  // in Tables::hops
  Alarm alarm;
};

}  // namespace tidemesh::bpf
