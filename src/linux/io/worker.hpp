#pragma once

#include <optional>

#include "linux/io/event_loop.hpp"
#include "linux/io/job_thread.hpp"

namespace tidemesh::os {

// Does for the event loop what may wait for a file, one job at a time, on a thread of its own.
class Worker {
 public:
  using Job = std::function<void()>;
  // Called by the loop. `error` is what the job threw, or empty.
  using Done = std::function<void(const std::string& error)>;

  explicit Worker(EventLoop& loop);
  // Waits for the job, whose `done` is not called.
  ~Worker();

  // Until just before `done` is called. What the job uses is the thread's for that long.
  bool busy() const { return done_ != nullptr; }
  // Not while it is busy. A thread takes its capabilities from its maker, so not before those are dropped.
  void start(Job job, Done done);
  // Waits for the job, if there is one, and calls its `done`. For use once the loop has ended.
  void finish();

 private:
  void on_signal();

  EventLoop& loop_;
  const Fd signal_;
  Done done_;
  std::string error_;
  std::optional<JobThread> thread_;  // last, since its jobs use the rest
};

}  // namespace tidemesh::os
