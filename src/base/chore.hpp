#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace tidemesh {

// A router wakes at least this often. As a rule that is for its Hellos.
inline constexpr Duration kLongestSleep = 200ms;

// Says whether to do a periodic chore now, and if so moves `deadline` on. A chore is done at a wake-up
// shortly before its deadline, so it needs none of its own, is never late, and keeps its mean period.
inline bool take_chore(Time now, Time& deadline, Duration period) {
  if (now + kLongestSleep < deadline) return false;
  deadline = std::max(deadline, now) + period;
  return true;
}

}  // namespace tidemesh
