#pragma once

#include <linux/perf_event.h>

#include <optional>

#include "procs/system.hpp"

namespace tidemesh::lab::procs {

// One of the kernel's performance counters, for a process and the threads that it starts from now on.
class Counter {
 public:
  Counter(pid_t process, perf_type_id type, uint64_t event);

  // Nothing if the machine cannot count that event, as many virtual ones cannot count instructions.
  std::optional<uint64_t> count() const;

 private:
  Fd fd_;
};

}  // namespace tidemesh::lab::procs
