#pragma once

#include "procs/sandbox.hpp"

namespace tidemesh::lab::procs {

// The contents of a file that the lab writes, and that preload/wall_clock.cpp maps into a daemon.
struct ClockError {
  static constexpr const char* kVariable = "TIDEMESH_LAB_CLOCK";

  int64_t earlier_offset_ns = 0;  // for packets that were stamped before the clock was set
  int64_t since_ns = 0;           // by the true wall clock
  int64_t offset_ns = 0;
};

// One router's wall clock.
class WallClock {
 public:
  explicit WallClock(fs::path folder);

  void set_offset(Duration offset);
  void impose_on(Command& command) const;

 private:
  fs::path folder_;
  ClockError error_;
};

}  // namespace tidemesh::lab::procs
