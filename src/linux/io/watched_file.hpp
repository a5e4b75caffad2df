#pragma once

#include <optional>

#include "linux/io/system.hpp"

namespace tidemesh::os {

// A file that is never written over unread, though a disk that is mounted late may put another in its place.
// All of this waits for the disk, and is for one thread at a time.
class WatchedFile {
 public:
  static constexpr Duration kLookEvery = 2s;
  // A restore leaves a backup's file under the same name in this folder, which is beside it. That is found
  // like one that took its place, and is removed once the next replacement is synced.
  static constexpr const char* kRestored = "/restored";

  WatchedFile(std::string path, size_t limit);

  // Empty if there is none, or it cannot be read.
  Buffer read();
  // A file that has come since, if any. It must be merged into the next replacement.
  std::optional<Buffer> look();
  // These sync the bytes, unless another file has the name before or after, which is then given. A file that
  // cannot be read is set aside.
  std::optional<Buffer> replace(Bytes bytes);
  std::optional<Buffer> append(Bytes bytes);

 private:
  struct Version {
    std::pair<dev_t, ino_t> inode;
    off_t size = 0;
    std::pair<time_t, long> written;
    bool operator==(const Version&) const = default;
  };

  // Of the file that has the name, if no descriptor is given.
  Version version(const Fd& file = {}) const;
  std::optional<Buffer> look_at_name();
  void sync_name();

  const std::string path_;
  const std::string restored_;
  const size_t limit_;
  Version known_;
  off_t sound_ = 0;  // the known size, without what a failed append left
  bool unread_ = false;
  bool name_synced_ = false;  // a replacement may have got only as far as its rename
  bool restored_given_ = false;
};

}  // namespace tidemesh::os
