#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/time.hpp"

namespace tidemesh::babel {

// A link that loses nothing, and a poor one: 130 of those still fit a 16-bit metric.
inline constexpr uint16_t kMinCost = 64;
inline constexpr uint16_t kPoorCost = 500;
// Only loss that retries do not hide, or failing again and again, makes a link dearer still.
inline constexpr uint16_t kMaxCost = 96 * kMinCost;

// A path's metric with one more link. So that no path of working links runs out of metric, the link's `cost`
// counts in full only up to the `ceiling`, and its `least` always does.
constexpr uint32_t extended(uint32_t metric, uint32_t cost, uint32_t least, uint32_t ceiling) {
  return std::max(metric + least, std::min(metric + cost, ceiling));
}

// An rxcost is 256 divided by the share of Hellos that arrive (RFC 8966 A.2.2).
double delivery_of(uint16_t rxcost);
uint16_t link_cost(uint16_t rxcost, uint16_t txcost);

// Estimates the share of a neighbour's multicast Hellos that arrive. What it reports moves only when the
// estimate has moved further than chance explains. After a sudden change it starts afresh.
class HelloHistory {
 public:
  void on_hello(uint16_t seqno);
  // The Hellos missed during an outage say nothing about the link once it is back.
  void skip_gap() { expected_.reset(); }
  uint16_t rxcost() const;

 private:
  void sample(bool arrived);

  std::optional<uint16_t> expected_;
  // An estimate starts as if it had seen a few Hellos over a typical link.
  static constexpr double kFirstSamples = 10;
  double samples_ = kFirstSamples;
  double estimate_ = 0.9;
  double recent_ = 0.9;
  uint64_t latest_ = UINT64_MAX;  // one bit for each Hello
  double reported_ = 0.9;
  bool rough_ = false;  // what is reported rests on few samples, and is to be corrected once
};

// A link that keeps failing comes back at once, since it may be the only way, but counts as poor until
// it has stayed up for a while. A third failure makes it twice as dear.
class FlapDamper {
 public:
  void on_failure(Time now);
  void on_up(Time now);
  bool damped(Time now) const { return now < damped_until_; }
  uint16_t least_cost(Time now) const {
    return damped(now) ? kPoorCost * std::min(failures_ - 1, 2) : kMinCost;
  }

 private:
  int failures_ = 0;
  Time forgiven_at_ = Time::min();
  Time damped_until_ = Time::min();
};

}  // namespace tidemesh::babel
