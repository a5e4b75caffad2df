#pragma once

#include <array>

#include "base/token_bucket.hpp"

namespace tidemesh::babel {

// Control traffic that can wait. Each kind has its own part of the budget, so that none can starve another.
enum class Use : uint8_t {
  probes,    // and challenges, together with the answers that they cause
  news,      // batches
  requests,  // for batches, pages and catch-up
  repairs,   // batches that were missed, and prefix routes
  bulk,      // pages and catch-up
};

// For one attempt at a frame that carries so many bytes beyond its headers and its MAC.
std::chrono::duration<double> frame_time(uint32_t kbps, size_t bytes);

// One radio's budget for control traffic.
//
// Neighbours may share the air, and what makes one of them talk often makes them all talk. So the budget is
// a share of the channel divided by the number of routers on it. Whether the air really is shared shows only
// in trouble, so the budget starts at many times that fair share. It falls when the channel seems full, and
// rises again with each Hello that arrives while it does not.
class Airtime {
 public:
  void configure(uint32_t kbps, size_t neighbours);

  // `frames` counts copies and retries.
  void spend(Time now, Use use, size_t bytes, double frames = 1);
  bool affords(Time now, Use use, size_t bytes, double frames) const {
    return bucket(use).available(now) >= price(bytes, frames);
  }
  Time ready_at(Time now, Use use) const { return bucket(use).ready_at(now, 0); }
  bool ready(Time now, Use use) const { return bucket(use).available(now) >= 0; }

  // These two return true if the budget is cut. A Hello has come, and so many just before it have not.
  bool on_hello(Time now, int missed);
  // So many of the links that are up have been in doubt for over a round trip.
  bool on_overdue(size_t links, size_t up);

  bool congested() const { return level_ < kHighestLevel / 4; }
  // Nearly everyone has gone quiet, so a batch would only have to be repaired.
  bool jammed() const { return jammed_; }
  size_t neighbours() const { return routers_ - 1; }

 private:
  // This holds nothing back on a radio with a few neighbours.
  static constexpr double kHighestLevel = 64;

  double price(size_t bytes, double frames) const;
  const TokenBucket& bucket(Use use) const { return buckets_.at(static_cast<size_t>(use)); }

  // Tokens are seconds of the whole channel, as if every router on it sent the same.
  std::array<TokenBucket, 5> buckets_{{{0.15, 0.1}, {0.1, 0.05}, {0.15, 0.03}, {0.2, 0.05}, {0.2, 0.03}}};
  uint32_t kbps_ = 1;
  size_t routers_ = 1;
  double level_ = kHighestLevel;  // times the fair share
  double loss_ = 0.15;            // of Hellos
  double usual_loss_ = loss_;
  double excess_ = 0;  // Hellos lost beyond that, lately
  bool jammed_ = false;
  Time last_hello_;
  Time cut_at_ = Time::min();
};

}  // namespace tidemesh::babel
