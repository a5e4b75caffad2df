#pragma once

#include "base/token_bucket.hpp"

namespace tidemesh::shell {

// Slows a daemon that is being kept waiting for the processor. It then wakes less often, and answers several
// neighbours with one batch, which spares them too. Without that, it falls silent and is taken for dead.
class Pace {
 public:
  // While it is, only unicast and phones should end a sleep early.
  bool slowed(Time now) const { return now < slowed_until_; }
  // When a sleep that starts now should end, given when work is due.
  Time wake_at(Time now, Time due) const { return slowed(now) ? now + kLeastSleep : std::max(due, now); }
  void on_woken(Time now, Time planned) {
    if (now - planned < kLate) return;
    ++late_turns_;
    if (!hiccups_.try_spend(now)) slowed_until_ = now + kSlowedFor;
  }
  uint64_t late_turns() const { return late_turns_; }

 private:
  static constexpr Duration kLate = 3ms;
  static constexpr Duration kSlowedFor = 250ms;
  // Half the time between a link's probes.
  static constexpr Duration kLeastSleep = 12ms;

  TokenBucket hiccups_{2, 1};  // one late turn alone means nothing
  Time slowed_until_;
  uint64_t late_turns_ = 0;
};

}  // namespace tidemesh::shell
