#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace tidemesh::mesh {

// The mean time between batches of live news, while there is plenty of it.
inline constexpr Duration kBatchInterval = 50ms;

// Chooses the moments for live batches. One goes when its items have waited long enough in total, so a
// large batch that is crossing the district is passed on almost at once, and sweeps up what was waiting
// for it. How long is enough adjusts itself to keep the mean interval.
class Tempo {
 public:
  explicit Tempo(Time now) : last_(now - kLongestGap), looked_(now) {}

  Time last() const { return last_; }

  // News has two seconds to cross the district, so a very large or long one waits less at each hop. Lazy news
  // has five.
  // In a crowd, each batch is missed and asked for by several routers, and has few hops to go.
  void set_district(size_t routers, uint32_t span, size_t neighbours = 0) {
    const double excess = std::max(routers / kManyRouters, span / kLongMetric);
    interval_ = std::chrono::ceil<Duration>(kBatchInterval / std::clamp(excess, 1.0, 2.0));
    lazy_interval_ = std::chrono::ceil<Duration>(2 * kBatchInterval / std::clamp(excess, 1.0, 4.0));
    if (neighbours > kCrowd) interval_ += (neighbours - kCrowd) * kIntervalPerNeighbour;
  }

  // When the next batch is due, given how many items are waiting now, and whether all of them are `lazy`.
  // After one that is not, the pace stays up for a while, or it would never settle.
  Time due(Time now, size_t waiting, bool lazy = false) {
    if (waiting > 0 && !lazy) hurried_until_ = now + kHurry;
    waited_ += waiting_ * (now - looked_);
    looked_ = now;
    waiting_ = waiting;
    if (waiting == 0) return kNever;
    const Time enough = now + std::chrono::ceil<Duration>((patience_ - waited_) / waiting_);
    return std::clamp(enough, last_ + kShortestGap, last_ + std::max(kLongestGap, 3 * interval(now) / 2));
  }

  // A batch that is due by then may go now, and so needs no wake-up of its own.
  Time horizon(Time now) const { return now < last_ + kShortestGap ? now : now + interval(now) / 3; }

  // A batch that was urgent, or the rest of a full one, is not `chosen` here.
  void on_batch(Time now, bool chosen) {
    // Rational, since exp() may differ between machines in its last bit.
    const double gap = std::min<double>(1.0 * (now - last_) / interval(now), 2 / kGain);
    if (chosen)
      patience_ =
          std::clamp<Span>(patience_ * (1 + kGain) / (1 + kGain * gap), kLeastPatience, kMostPatience);
    last_ = now;
    waited_ = {};
    waiting_ = 0;
  }

 private:
  using Span = std::chrono::duration<double, std::micro>;

  Duration interval(Time now) const {
    return now < hurried_until_ ? interval_ : std::max(interval_, lazy_interval_);
  }

  static constexpr Duration kHurry = 500ms;
  static constexpr double kManyRouters = 2000;
  static constexpr double kLongMetric = 2000;  // about 55 hops
  static constexpr size_t kCrowd = 16;
  static constexpr Duration kIntervalPerNeighbour = 12ms;
  static constexpr Duration kShortestGap = 5ms;
  static constexpr Duration kLongestGap = 3 * kBatchInterval;
  static constexpr Duration kLeastPatience = 2ms;
  static constexpr Duration kMostPatience = 20s;
  static constexpr double kGain = 0.2;

  Duration interval_ = kBatchInterval;
  Duration lazy_interval_ = kBatchInterval;
  Time hurried_until_;
  Time last_;
  Time looked_;
  double waiting_ = 0;
  Span waited_{};
  Span patience_ = kLeastPatience;
};

}  // namespace tidemesh::mesh
