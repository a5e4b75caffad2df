#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace tidemesh::lab::span {

// How far another machine's clock is ahead of this one's, from the quickest recent round trip, as in NTP.
class Offset {
 public:
  // An answer came `now`. It left at `theirs`, and the question and it were under way for `round_trip`.
  void sample(Time now, Time theirs, Duration round_trip) {
    if (measured_at_ != kNever && round_trip / 2 > doubt(now)) return;
    measured_ = theirs + round_trip / 2 - now;
    doubt_ = round_trip / 2;
    measured_at_ = now;
  }
  // Moves value() toward the measurement, by `most` at most, so that the run's time does not jump.
  void slew(Duration most) { value_ += std::clamp(measured_ - value_, -most, most); }

  bool known() const { return measured_at_ != kNever; }
  Duration value() const { return value_; }
  // The most by which value() can be wrong.
  Duration error(Time now) const { return doubt(now) + std::chrono::abs(measured_ - value_); }

 private:
  static constexpr int kDrift = 10'000;  // two clocks part by one in this many at most

  Duration doubt(Time now) const { return doubt_ + (now - measured_at_) / kDrift; }

  Duration measured_{};
  Duration doubt_{};
  Time measured_at_ = kNever;
  Duration value_{};
};

}  // namespace tidemesh::lab::span
