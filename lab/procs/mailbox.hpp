#pragma once

#include <functional>
#include <mutex>
#include <utility>
#include <vector>

namespace tidemesh::lab::procs {

// Jobs that any thread posts, and that one thread runs in order.
class Mailbox {
 public:
  using Job = std::function<void()>;

  void post(Job job) {
    const std::lock_guard lock(mutex_);
    jobs_.push_back(std::move(job));
  }

  void run_jobs() {
    for (const Job& job : take()) job();
  }

 private:
  std::vector<Job> take() {
    const std::lock_guard lock(mutex_);
    return std::exchange(jobs_, {});
  }

  std::mutex mutex_;
  std::vector<Job> jobs_;
};

}  // namespace tidemesh::lab::procs
