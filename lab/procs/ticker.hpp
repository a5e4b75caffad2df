#pragma once

#include <atomic>
#include <mutex>

#include "procs/system.hpp"

namespace tidemesh::lab::procs {

// Takes a turn on every tick, though a core stands still. A real-time thread wakes on the core where it
// slept, and waits there while the kernel does long work, such as removing a namespace. So a second thread
// stands by on another core, and takes over when a turn is overdue. A pinned thread has no second.
class Ticker {
 public:
  // Is told how late it is, and gives false to end the run. No two turns overlap.
  using Turn = std::function<bool(Duration late)>;
  using Sleep = std::function<void(Time)>;

  Ticker(const char* name, Duration tick, Sleep sleep = sleep_until)
      : name_(name), tick_(tick), sleep_(std::move(sleep)) {}

  // Lends the calling thread as one of the two, and throws what a turn threw.
  void run(const Turn& turn);
  void set_tick(Duration tick) { tick_ = tick; }
  // By both threads. Only a turn may ask.
  Duration cpu_used() const;

 private:
  void take_turns(size_t self, const Turn& turn);
  void attempt(size_t self, const Turn& turn);

  const char* name_;
  std::atomic<Duration> tick_;
  Sleep sleep_;
  std::atomic<bool> over_ = false;
  std::atomic<Time> due_;
  std::atomic<size_t> leader_ = 0;  // the thread that took the last turn
  std::atomic<int> leaders_cpu_ = -1;
  std::mutex mutex_;  // for a turn, and these
  std::vector<clockid_t> clocks_;
  std::exception_ptr error_;
};

}  // namespace tidemesh::lab::procs
