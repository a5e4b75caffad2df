#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace tidemesh {

// When to send a message again, from the round trips measured so far (RFC 6298). A timer that is shorter than
// the real round trip would multiply the very traffic that made the path slow.
//
// An answer is a sample only if it is known which attempt it answers (Karn's algorithm).
class RoundTrip {
 public:
  static constexpr Duration kGranularity = 10ms;  // the least allowance for variation
  static constexpr Duration kLongestBackoff = 8s;

  // The guess counts as a first sample, until a real one replaces it.
  explicit RoundTrip(Duration guess = 100ms) : smoothed_(guess), variation_(guess / 2) {}

  void sample(Duration trip) {
    if (!measured_)
      *this = RoundTrip(trip);
    else
      variation_ += (std::chrono::abs(smoothed_ - trip) - variation_) / 4;
    smoothed_ += (trip - smoothed_) / 8;
    measured_ = true;
  }

  bool measured() const { return measured_; }
  Duration smoothed() const { return smoothed_; }

  // How long to wait for the answer to an attempt. The first attempt is 0, and each later one waits twice as
  // long.
  Duration timeout(unsigned attempt = 0) const {
    return backed_off(smoothed_ + std::max(kGranularity, 4 * variation_), attempt);
  }

  // The cap limits the doubling alone: a first timeout that is longer stands.
  static Duration backed_off(Duration first, unsigned attempt) {
    return std::max(first, std::min(first * (1 << std::min(attempt, 16U)), kLongestBackoff));
  }

  bool operator==(const RoundTrip&) const = default;

 private:
  Duration smoothed_;
  Duration variation_;
  bool measured_ = false;
};

}  // namespace tidemesh
