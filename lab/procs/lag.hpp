#pragma once

#include <array>

#include "world/record.hpp"

namespace tidemesh::lab::procs {

// A run is void beyond any of these.
inline constexpr Duration kMaxUsualLag = 5ms;      // the 99th percentile of frames
inline constexpr Duration kMaxStall = 100ms;       // any frame or tick
inline constexpr Duration kMaxCpuWait = 5ms;       // the daemons' mean wait for a processor, for each wake-up
inline constexpr Duration kMaxStarvation = 500ms;  // any daemon's total wait within one second
inline constexpr Duration kMaxClockError = 5ms;    // between machines

// The run cannot go on, through no fault of the routers.
struct Void : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Makes the run void if what crossed between machines was late beyond the same limits, or a clock unsure.
void judge(const Span& span, Lag& lag);

// How late frames were handed to routers.
class LagMeter {
 public:
  void frame(Duration late);
  // A thread can stall while no frame is due, and routers' frames then wait to be read.
  void tick(Duration late) { max_ = std::max(max_, late); }
  void add(const LagMeter& other);

  uint64_t frames() const;
  Duration p99() const;
  Duration max() const { return max_; }
  Lag verdict(Duration cpu_wait, Duration starvation = {}) const;

 private:
  static constexpr Duration kBucket = 50us;

  std::array<uint64_t, 2000> buckets_{};  // the last also holds all that is later
  Duration max_{};
};

}  // namespace tidemesh::lab::procs
