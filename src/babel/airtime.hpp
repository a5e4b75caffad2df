#pragma once

#include <array>
#include <vector>

#include "base/token_bucket.hpp"

namespace tidemesh::babel {

// Control traffic that can wait. Each kind has its own part of the budget, so that none can starve another.
enum class Use : uint8_t {
  probes,   // and challenges, together with the answers that they cause
  news,     // batches
  repairs,  // requests, what they bring, and prefix routes
  bulk,     // pages and catch-up
};

// For one attempt at a frame that carries so many bytes beyond its headers and its MAC.
std::chrono::duration<double> frame_time(uint32_t kbps, size_t bytes);

// One radio's budget for control traffic.
//
// Neighbours may share the air, and what makes one of them talk often makes them all talk. So the budget is
// a share of the channel divided by the number of routers on it. Whether the air really is shared shows only
// in trouble, so the budget starts at many times that, falls to it when the channel seems full, and recovers.
class Airtime {
 public:
  void configure(uint32_t kbps, size_t neighbours);

  // `frames` counts copies and retries.
  void spend(Time now, Use use, size_t bytes, double frames = 1);
  Time ready_at(Time now, Use use) const { return bucket(use).ready_at(now, 0); }
  bool ready(Time now, Use use) const { return bucket(use).available(now) >= 0; }

  // That neighbour has let something go unanswered. True if the budget is cut, because so many have.
  bool on_unanswered(Time now, uint8_t neighbour);
  bool congested(Time now) const;

 private:
  const TokenBucket& bucket(Use use) const { return buckets_.at(static_cast<size_t>(use)); }
  double level(Time now) const;

  // Tokens are seconds of the whole channel, as if every router on it sent the same.
  std::array<TokenBucket, 4> buckets_{{{0.1, 0.1}, {0.15, 0.05}, {0.25, 0.05}, {0.25, 0.03}}};
  uint32_t kbps_ = 1;
  size_t routers_ = 1;
  std::vector<std::pair<uint8_t, Time>> unanswered_;  // lately, once for each neighbour
  Time cut_at_ = Time::min();
  double cut_to_ = 0;  // or 0 if it never was cut
};

}  // namespace tidemesh::babel
