#pragma once

#include <cstdint>

#include "base/token_bucket.hpp"

namespace tidemesh {

// How far a clock of 32 bits may jump to another's reading, so that no router can use up its range.
//
// A fixed ceiling would not do, since a clock that was pushed to just below it soon runs past it. So the
// lower half of the range is free, and jumps in the upper half are rationed.
class JumpLimit {
 public:
  // `tick` is the clock's unit.
  explicit JumpLimit(Duration tick)
      : young_(kYoung / tick),
        ration_(1.0 * (kDailyRation / tick) / (24h / 1s), 1.0 * (kDailyRation / tick)) {}

  // Counts the jump, if there is one and it is allowed.
  bool allows(Time now, uint32_t own, uint32_t heard) {
    if (heard <= std::max(own, kFree)) return true;
    // A new router must be able to join a district whose clock has been pushed.
    if (own < young_) return heard <= kMostForTheYoung;
    return ration_.try_spend(now, heard - std::max(own, kFree));
  }

 private:
  static constexpr uint32_t kFree = 0x8000'0000;
  static constexpr uint32_t kMostForTheYoung = 0xd000'0000;
  static constexpr Duration kYoung = 1h;
  static constexpr Duration kDailyRation = 30 * 24h;

  int64_t young_;
  TokenBucket ration_;
};

}  // namespace tidemesh
