#pragma once

#include "procs/sandbox.hpp"

namespace tidemesh::lab::procs {

// The contents of a file that the lab writes, and that preload/clocks.cpp maps into a daemon.
struct ClockError {
  static constexpr const char* kVariable = "TIDEMESH_LAB_CLOCK";

  int64_t earlier_offset_ns = 0;  // for packets that were stamped before the clock was set
  int64_t since_ns = 0;           // by the true wall clock
  int64_t offset_ns = 0;
  double slowness = 1;  // of the processor
};

// One router's wall clock, and the speed of its processor.
class Clocks {
 public:
  explicit Clocks(fs::path folder);

  void set_offset(Duration offset);
  void set_slowness(double factor);
  double slowness() const { return error_.slowness; }
  void impose_on(Command& command) const;

 private:
  void publish() const;

  fs::path folder_;
  ClockError error_;
};

}  // namespace tidemesh::lab::procs
