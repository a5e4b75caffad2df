#pragma once

#include <optional>

#include "linux/io/system.hpp"

namespace tidemesh::os {

// A copy in memory of what has been saved in a file. A restore writes over the file, and if the daemon is
// killed before it notices, this is all that is left of what the backup lacks. It is never synced, and one
// that cannot be written is given up until the file is next replaced.
class Spare {
 public:
  // `file` is what has just been read from `original`.
  Spare(std::string path, std::string original, Bytes file, size_t limit);

  // Whether the one at `path` has anything that `original` lacks.
  static bool has_more(const std::string& path, const std::string& original);

  // What an earlier daemon had saved, if the file no longer had it. Given once, and it must be in the next
  // replacement.
  std::optional<Buffer> take_lost() { return std::exchange(lost_, std::nullopt); }
  void replace(Bytes bytes);
  void append(Bytes bytes);

 private:
  const std::string path_;
  const std::string original_;
  std::optional<Buffer> lost_;
  Fd file_;
};

}  // namespace tidemesh::os
