#pragma once

#include "procs/sandbox.hpp"

namespace tidemesh::lab::procs {

struct ClockError {
  int64_t earlier_offset_ns = 0;  // for packets that were stamped before the clock was set
  int64_t since_ns = 0;           // by the true wall clock
  int64_t offset_ns = 0;
  double slowness = 0;  // of the processor; 0 until it is slowed
};

// The contents of a file that preload/clocks.cpp maps into a daemon.
struct ClockFile {
  static constexpr const char* kVariable = "TIDEMESH_LAB_CLOCK";

  ClockError error;     // the lab writes this
  int64_t busy_ns = 0;  // and the daemon this
};

// One router's wall clock, and the speed of its processor.
class Clocks {
 public:
  explicit Clocks(fs::path folder);

  void set_offset(Duration offset);
  void set_slowness(double factor);
  // The daemons' work since they were slowed, times the factor. Nothing if they never were.
  std::optional<Duration> busy() const;
  void impose_on(Command& command) const;

 private:
  void publish() const;

  fs::path folder_;
  ClockError error_;
};

}  // namespace tidemesh::lab::procs
