#pragma once

#include "linux/io/worker.hpp"

namespace tidemesh::os {

// Writes the daemon's small files without holding up the event loop, and tries each until it is synced. Only
// the latest job of each name is kept, so the names, which are fixed, bound the queue.
class Disk {
 public:
  static constexpr Duration kRetry = 1s;
  static constexpr Duration kOverdue = 5s;

  // Says whether a job has succeeded, or a later one of its name has. It must not outlive the disk.
  using Receipt = std::function<bool()>;

  explicit Disk(EventLoop& loop) : worker_(loop) {}
  ~Disk() { finish(); }
  // Tries once more what is left, and waits for it.
  void finish();

  // Replaces the file all at once. The path is the job's name.
  Receipt save(const std::string& path, Buffer bytes);
  // The job runs on another thread, so it must own what it uses. It throws if it fails, and is then run
  // again.
  Receipt add(const std::string& name, Worker::Job job);
  // Jobs begin only here.
  Time poll(Time now);
  // What has failed or is overdue, or nothing.
  std::string problem(Time now) const;

 private:
  struct File {
    Worker::Job job;  // none once the latest has succeeded
    uint64_t asked = 0;
    uint64_t done = 0;
    Time due;
    std::string error;
  };
  using Files = std::map<std::string, File>;

  void begin(Files::value_type& named, Time now);

  Files files_;
  std::string running_;
  Time begun_;
  Worker worker_;
};

}  // namespace tidemesh::os
