#pragma once

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

namespace tidemesh::os {

// A thread that runs, in order, jobs that may block.
class JobThread {
 public:
  static constexpr size_t kMaxJobs = 64;

  JobThread() : thread_([this] { work(); }) {}
  // Runs the jobs that are left.
  ~JobThread();
  JobThread(const JobThread&) = delete;
  JobThread& operator=(const JobThread&) = delete;

  // Waits only while kMaxJobs are left. The job must not throw.
  void add(std::function<void()> job);
  bool idle() const { return idle_; }
  // Returns when no job is left, or the thread has been busy for `patience`. A job must not call these two.
  void wait(std::chrono::steady_clock::duration patience);
  void finish();

 private:
  void work();

  std::atomic<bool> idle_ = true;  // every turn of the loop asks
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::function<void()>> jobs_;  // the first is running
  std::chrono::steady_clock::time_point busy_since_;
  bool stopping_ = false;
  std::thread thread_;
};

}  // namespace tidemesh::os
