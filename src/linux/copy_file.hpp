#pragma once

#include "core/table_file.hpp"
#include "linux/io/watched_file.hpp"
#include "linux/io/worker.hpp"

namespace tidemesh::os {

// The table's copy in `state_dir`. It has a thread of its own, so that no lease waits behind it, and takes no
// room that the leases need.
class CopyFile final : public TableFile {
 public:
  CopyFile(EventLoop& loop, std::string folder);

  State state() override { return state_; }
  Buffer take() override { return std::exchange(unread_, {}); }
  void read_again() override;
  void write(Bytes bytes, bool replace) override;
  // Reads it for a router that is about to start. Waits for the disk.
  void open();

 private:
  void save(Bytes bytes, bool replace);

  const std::string folder_;
  const std::string path_;
  State state_ = State::sound;
  // These two are the thread's while it runs.
  WatchedFile file_;
  std::optional<Buffer> found_;
  Buffer unread_;
  Worker writer_;  // last, since its jobs use the rest
};

}  // namespace tidemesh::os
