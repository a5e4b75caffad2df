#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace tidemesh::lab {

// What a daemon's work takes on a server core, in nanoseconds, its system calls included.
// journal/loaded-lab.md says how these were fitted to real daemons.
namespace cost {
inline constexpr int64_t kTurn = 60'000;  // waking, polling the router, and going back to sleep
inline constexpr int64_t kInput = 8'000;
inline constexpr int64_t kByteRead = 10;
inline constexpr int64_t kFrameSent = 20'000;
inline constexpr int64_t kEvent = 1'200;  // a record that was taken into the table, with its route
inline constexpr int64_t kSave = 100'000;
}  // namespace cost

// A simulated router's one core. Work takes no time until a `slow` step gives it a factor.
class Processor {
 public:
  void set_factor(double factor) { factor_ = factor; }

  // The work begins at `now`, or when the earlier work is done.
  void spend(Time now, int64_t ns) {
    if (factor_ == 0) return;
    const std::chrono::nanoseconds taken(static_cast<int64_t>(ns * factor_));
    free_at_ = std::max<std::chrono::nanoseconds>(free_at_, now - Time{}) + taken;
    busy_ += taken;
  }
  void interrupt() { free_at_ = {}; }

  Time free_at() const { return Time{std::chrono::ceil<Duration>(free_at_)}; }
  bool slowed() const { return factor_ != 0; }
  std::chrono::nanoseconds busy() const { return busy_; }

 private:
  double factor_ = 0;
  std::chrono::nanoseconds free_at_{};
  std::chrono::nanoseconds busy_{};
};

}  // namespace tidemesh::lab
