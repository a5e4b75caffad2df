#pragma once

#include "base/token_bucket.hpp"

namespace tidemesh::mesh {

// Whether one router's batches are so rare that each wakes its neighbours. They reckon it too, to know when
// they must look for batches that do not wake them.
class Rarity {
 public:
  bool next_is_rare(Time now) const { return allowance_.available(now) >= kRare; }
  // Says whether it is a rare one.
  bool on_batch(Time now) {
    const bool rare = next_is_rare(now);
    allowance_.try_spend(now);
    return rare;
  }
  // Until then, a neighbour cannot count on the next being rare. It may have missed a few.
  Time in_doubt_until(Time now) const { return allowance_.ready_at(now, kRare + kMissed); }

 private:
  static constexpr double kRare = 2;
  static constexpr double kMissed = 2;

  TokenBucket allowance_{3, 8};
};

}  // namespace tidemesh::mesh
