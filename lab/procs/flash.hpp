#pragma once

#include <sys/types.h>

#include <atomic>
#include <map>
#include <mutex>
#include <string>

#include "procs/system.hpp"
#include "scenario/scenario.hpp"

namespace tidemesh::lab::procs {

// Makes each fsync and fdatasync of this thread, and of its children, wait for an answer on the result.
Fd intercept_syncs();

// A router's state folder, as flash would keep it. This keeps a copy of what has
// been synced. A file's bytes last from its own sync, and its name from the folder's. Any thread may call.
class Flash {
 public:
  // With `real_syncs`, each sync that succeeds here goes on to the disk that the folder lies on.
  explicit Flash(fs::path folder, bool real_syncs = false);

  const fs::path& folder() const { return folder_; }
  uint64_t pages_synced() const { return pages_; }

  // Carries out one sync that waits on a descriptor from intercept_syncs(). It takes that long.
  void serve_sync(int syncs, Duration takes);

  // Disk::ok, full, read_only or hung. While it is hung, no sync may be served.
  void set_condition(Disk condition) { condition_ = condition; }
  bool hung() const { return condition_ == Disk::hung; }
  // No sync succeeds from now until prepare(), which also drops all that was not synced.
  void cut_power() { powered_ = false; }
  // Keeps the present contents for Disk::old.
  void remember();
  // Lays the folder out as a starting daemon is to find it. No daemon may be running.
  void prepare(Disk disk, uint64_t seed);

 private:
  using Files = std::map<std::string, std::string>;

  int sync(const fs::path& file, bool appended);
  void sync_folder();
  Files synced_files() const;

  fs::path folder_;
  bool real_syncs_;
  std::atomic<Disk> condition_ = Disk::ok;
  std::atomic<bool> powered_ = true;
  std::atomic<uint64_t> pages_ = 0;

  mutable std::mutex mutex_;
  std::map<std::string, ino_t> names_;
  std::map<ino_t, std::string> contents_;
  Files remembered_;
};

}  // namespace tidemesh::lab::procs
