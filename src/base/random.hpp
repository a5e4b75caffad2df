#pragma once

#include <cstdint>

#include "base/time.hpp"

namespace tidemesh {

// SplitMix64's finaliser: a bijection that spreads every bit of its input.
constexpr uint64_t mix(uint64_t x) {
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

// The standard distributions differ between libraries, and a seed must repeat everywhere. Not for secrets.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(mix(seed)) {}

  uint64_t next() { return mix(state_ += 0x9e3779b97f4a7c15); }
  uint64_t below(uint64_t bound) { return next() % bound; }
  double fraction() { return static_cast<double>(next() >> 11) * 0x1p-53; }
  bool chance(double probability) { return fraction() < probability; }
  Duration between(Duration low, Duration high) { return low + Duration(below((high - low).count() + 1)); }

 private:
  uint64_t state_;
};

}  // namespace tidemesh
