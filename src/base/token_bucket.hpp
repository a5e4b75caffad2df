#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace tidemesh {

// Starts full. spend() may overdraw it, for traffic that must go now and be paid for later.
class TokenBucket {
 public:
  TokenBucket(double per_second, double burst) : per_second_(per_second), burst_(burst) {}

  double burst() const { return burst_; }
  double available(Time now) const {
    if (owed_ == 0) return burst_;
    return burst_ - std::max(0.0, owed_ - per_second_ * std::chrono::duration<double>(now - at_).count());
  }
  void spend(Time now, double tokens) {
    owed_ = burst_ - available(now) + tokens;
    at_ = now;
  }
  bool try_spend(Time now, double tokens = 1) {
    if (available(now) < tokens) return false;
    spend(now, tokens);
    return true;
  }
  // When available() will reach `tokens`, which must not exceed the burst.
  Time ready_at(Time now, double tokens) const {
    const double missing = std::max(0.0, tokens - available(now));
    return now + std::chrono::ceil<Duration>(std::chrono::duration<double>(missing / per_second_));
  }

 private:
  double per_second_;
  double burst_;
  double owed_ = 0;
  Time at_;
};

}  // namespace tidemesh
