#pragma once

#include <map>

#include "core/settings.hpp"
#include "history/wall_time.hpp"
#include "linux/io/disk.hpp"

namespace tidemesh::shell {

// A list of routers on disk.
class RouterFile {
 public:
  struct Entry {
    std::string name;
    std::optional<Position> position;
    std::optional<WallTime> last_seen;
    std::optional<WallTime> down_since;
  };
  using Entries = std::map<uint32_t, Entry>;  // by RouterId::hardware

  RouterFile(os::Disk& disk, std::string path) : disk_(disk), path_(std::move(path)) {}

  // Nothing if it is damaged.
  static std::optional<Entries> parse(Bytes file);
  // Empty if it is damaged. It waits for the disk, so it is for the start.
  Entries load();
  // Those of a file that has taken this one's place. Nothing more is saved until this has given them.
  std::optional<Entries> found();
  // Only if the file would change.
  os::Disk::Receipt save(const Entries& entries);

 private:
  Entries take(Bytes file);

  os::Disk& disk_;
  const std::string path_;
  uint32_t saved_ = 0;  // the contents' checksum
  os::Disk::Receipt synced_ = [] { return true; };
};

}  // namespace tidemesh::shell
