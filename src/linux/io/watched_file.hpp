#pragma once

#include <functional>
#include <optional>
#include <tuple>

#include "linux/io/system.hpp"

namespace tidemesh::os {

// A file that is never written over unread. Another may take its place at any time, when a disk is mounted
// late or a backup is unpacked. All of this waits for the disk, and is for one thread at a time.
class WatchedFile {
 public:
  static constexpr Duration kLookEvery = 2s;

  WatchedFile(std::string path, size_t limit) : path_(std::move(path)), limit_(limit) {}

  // Empty if there is none, or it cannot be read.
  Buffer read();
  // The same, but nothing if it is as it was last read or written.
  std::optional<Buffer> look();
  // Calls `change` unless look() finds something, which is then given. A file that cannot be read is set
  // aside.
  std::optional<Buffer> write(const std::function<void()>& change);

 private:
  using Version = std::tuple<dev_t, ino_t, off_t, time_t, long>;

  Version version() const;

  const std::string path_;
  const size_t limit_;
  Version known_;
  bool unread_ = false;
};

}  // namespace tidemesh::os
