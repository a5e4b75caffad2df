#include "linux/io/job_thread.hpp"

namespace tidemesh::os {

JobThread::~JobThread() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  changed_.notify_all();
  thread_.join();
}

void JobThread::add(std::function<void()> job) {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [this] { return jobs_.size() < kMaxJobs; });
  if (jobs_.empty()) busy_since_ = std::chrono::steady_clock::now();
  jobs_.push_back(std::move(job));
  idle_ = false;
  lock.unlock();  // or the thread would wake only to wait for it
  changed_.notify_all();
}

void JobThread::wait(std::chrono::steady_clock::duration patience) {
  std::unique_lock lock(mutex_);
  changed_.wait_until(lock, busy_since_ + patience, [this] { return jobs_.empty(); });
}

void JobThread::finish() {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [this] { return jobs_.empty(); });
}

void JobThread::work() {
  std::unique_lock lock(mutex_);
  while (true) {
    changed_.wait(lock, [this] { return !jobs_.empty() || stopping_; });
    if (jobs_.empty()) return;
    const std::function<void()> job = std::move(jobs_.front());
    lock.unlock();
    job();
    lock.lock();
    jobs_.pop_front();
    idle_ = jobs_.empty();
    changed_.notify_all();
  }
}

}  // namespace tidemesh::os
