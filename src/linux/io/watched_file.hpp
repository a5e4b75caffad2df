#pragma once

#include <deque>
#include <optional>
#include <tuple>

#include "linux/io/spare.hpp"

namespace tidemesh::os {

// A file that is never written over unread. Another may take its place at any time, when a disk is mounted
// late or a backup is unpacked. So only what went through a descriptor counts as known, and never what has
// the name. All of this waits for the disk, and is for one thread at a time.
class WatchedFile {
 public:
  static constexpr Duration kLookEvery = 2s;

  WatchedFile(std::string path, size_t limit) : path_(std::move(path)), limit_(limit) {}

  // Empty if there is none, or it cannot be read.
  Buffer read();
  // From now on it has a Spare at that path. What only that has is found by the next look.
  void keep_spare(const std::string& path, Bytes just_read);
  // What another program has written since, if anything.
  std::optional<Buffer> look();
  bool changed() const;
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
  // A file that was read. A slow copy may go on writing it, even when it has lost its name.
  struct Source {
    Fd file;
    Version known;
    Time read_at;
    std::string second_name;  // which lets the next daemon read the rest
    enum class Taken : uint8_t { not_yet, given, saved } taken = Taken::given;
  };

  // Of the file that has the name, if no descriptor is given.
  Version version(const Fd& file = {}) const;
  bool name_is_known() const;
  std::optional<Buffer> look_at_name();
  std::optional<Buffer> look_at_displaced();
  void displace_source();
  // If another program is still writing the source, gives it a second name. False if not.
  bool keep_unfinished();
  void find_unfinished();
  void forget_finished();
  void sync_name();

  const std::string path_;
  const size_t limit_;
  Version known_;
  off_t sound_ = 0;  // the known size, without what a failed append left
  bool unread_ = false;
  bool name_synced_ = false;  // a replacement may have got only as far as its rename
  std::optional<Spare> spare_;
  std::optional<Source> source_;  // of what has the name, until that is written here
  std::deque<Source> displaced_;  // at most kMaxDisplaced
};

}  // namespace tidemesh::os
