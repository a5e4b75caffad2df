#pragma once

#include <algorithm>
#include <optional>

#include "base/time.hpp"

namespace tidemesh::mesh {

// Tells a link's own delay from a queue, by a run of echoes that all waited alike. A queue stays level only
// while it overflows, or is fed exactly as fast as it drains. So a delay is the link's own if all that was
// sent arrived, and sending less did not shorten it.
class Plateau {
 public:
  // The bytes are running totals.
  struct Sample {
    Time sent;
    double allowed = 0;     // by the pace, until the echo left
    uint32_t passed = 0;    // by then
    uint32_t received = 0;  // when it was answered
    Duration wait{};
  };

  static constexpr Duration kLevel = 8ms;

  // Gives whether the wait has turned out to be the link's own delay. Waits may differ by `jitter` more than
  // on a steady link.
  bool add(const Sample& sample, Duration jitter) {
    const Duration level = kLevel + jitter;
    if (!first_ || std::chrono::abs(sample.wait - first_->wait) > level) {
      first_ = unheld_ = sample;
      return false;
    }
    const double usual = rate() * Span(sample.sent - unheld_.sent).count();
    const double spared =
        usual - std::max<double>(sample.allowed - unheld_.allowed, sample.received - unheld_.received);
    if (spared <= 0) unheld_ = sample;
    return lossless() && spared > kTwoFrames + rate() * Span(2 * level).count();
  }

  bool begun() const { return first_.has_value(); }

  bool lossless() const {
    return rate() > 0 &&
           unheld_.received - first_->received >= kNearlyAll * (unheld_.passed - first_->passed);
  }

 private:
  using Span = std::chrono::duration<double>;

  static constexpr double kTwoFrames = 3000;
  // The two ends do not count at quite the same point of the stream.
  static constexpr double kNearlyAll = 0.75;

  // In bytes a second. The link carries at least this.
  double rate() const {
    if (!first_ || unheld_.sent <= first_->sent) return 0;
    return std::min(unheld_.passed - first_->passed, unheld_.received - first_->received) /
           Span(unheld_.sent - first_->sent).count();
  }

  std::optional<Sample> first_;
  Sample unheld_;  // the last before the pace fell below that rate
};

}  // namespace tidemesh::mesh
