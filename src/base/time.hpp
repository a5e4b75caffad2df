#pragma once

#include <chrono>

namespace tidemesh {

using namespace std::chrono_literals;

using Duration = std::chrono::microseconds;
using Seconds = std::chrono::seconds;

// Monotonic time from any epoch. It has no now(): the shell tells the core what time it is.
struct Monotonic {
  using duration = Duration;
};
using Time = std::chrono::time_point<Monotonic, Duration>;

inline constexpr Time kNever = Time::max();

}  // namespace tidemesh
