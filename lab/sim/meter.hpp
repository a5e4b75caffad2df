#pragma once

#include <utility>

#include "world/work.hpp"

namespace tidemesh::lab {

// While one lives, what this thread does is added to that Work. The models give null, to keep their own
// allocations off the account of the router that called them.
class Meter {
 public:
  explicit Meter(Work* work) : outer_(std::exchange(running, work)) {}
  Meter(const Meter&) = delete;
  Meter& operator=(const Meter&) = delete;
  ~Meter() { running = outer_; }

  static void count(Effort effort, uint64_t amount = 1) {
    if (running != nullptr) (*running)[effort] += amount;
  }

 private:
  static inline thread_local Work* running = nullptr;
  Work* const outer_;
};

}  // namespace tidemesh::lab
