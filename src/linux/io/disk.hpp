#pragma once

#include <map>

#include "linux/io/watched_file.hpp"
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
  // The same, and looks once more at the watched files. False if found() has something.
  bool settle();

  // Waits for the disk, so it is for the start. From then on the file is watched: if another takes its place,
  // nothing is saved there until found() has given that, and a new save has come.
  Buffer read(const std::string& path, size_t limit);
  // Empty if the file has gone.
  std::optional<Buffer> found(const std::string& path);

  // Replaces the file all at once. The path is the job's name.
  Receipt save(const std::string& path, Buffer bytes);
  // For a file that has been read, and whose last job has succeeded.
  Receipt append(const std::string& path, Buffer bytes);
  // The job runs on another thread, so it must own what it uses. It throws if it fails, and is then run
  // again.
  Receipt add(const std::string& name, Worker::Job job);
  // Jobs begin only here.
  Time poll(Time now);
  // What has failed or is overdue, or nothing.
  std::string problem(Time now) const;

 private:
  // Gives the file that it found in its way, if any.
  using Job = std::function<std::optional<Buffer>()>;
  struct File {
    Job job;  // none once the latest has succeeded
    uint64_t asked = 0;
    uint64_t done = 0;
    Time due;
    std::string error;
    std::optional<WatchedFile> watched;  // the thread's
    std::optional<Buffer> found;
  };
  using Files = std::map<std::string, File>;
  // One file's part in a run of the thread.
  struct Turn {
    File& file;
    Job job;  // none to look at it
    uint64_t number = 0;
    std::optional<Buffer> found;
    std::string error;
  };

  Receipt ask(File& file, Job job);
  static Time due(const Files::value_type& named);
  void take_stock();
  void begin(Files::value_type& named, Time now);
  static void end(Turn& turn);

  Files files_;
  Files::value_type* next_ = nullptr;  // the first that is due
  Time next_due_ = kNever;
  Time begin_from_ = kNever;
  bool any_found_ = false;
  std::string running_;
  Time begun_;
  Worker worker_;
};

}  // namespace tidemesh::os
