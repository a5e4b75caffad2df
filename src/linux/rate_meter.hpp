#pragma once

#include <optional>

#include "base/time.hpp"

namespace tidemesh::os {

// Turns a rising count of bytes into the rate of the last few seconds.
class RateMeter {
 public:
  void sample(Time now, uint64_t bytes) {
    if (began_ && now - *began_ < kWindow) return;
    if (began_) kbps_ = 8 * (bytes - bytes_) / ((now - *began_) / 1ms);
    began_ = now;
    bytes_ = bytes;
  }
  uint32_t kbps() const { return kbps_; }

 private:
  static constexpr Duration kWindow = 5s;

  std::optional<Time> began_;
  uint64_t bytes_ = 0;
  uint32_t kbps_ = 0;
};

}  // namespace tidemesh::os
