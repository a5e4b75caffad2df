#pragma once

#include <string>
#include <vector>

namespace tidemesh::shell {

// The starts of a program that have not ended well. The file has a line for each, with the machine's boot id.
// All of this waits for that file.
class Starts {
 public:
  static constexpr size_t kMostCrashes = 5;
  // The file stays within one block by forgetting this many starts at a time.
  static constexpr size_t kRound = 32;

  explicit Starts(std::string path) : path_(std::move(path)) {}

  // Makes the file before the first start, since the disk may be full by then. This one throws.
  void reserve() const;
  bool reserved() const;
  size_t all() const { return boots().size(); }
  // A power cut is no fault of the program's.
  size_t in_this_boot() const;
  // These write in place, so a file that exists needs no room. A failure is logged.
  bool add() const;
  void clear() const;

 private:
  std::vector<std::string> boots() const;
  bool write(const std::vector<std::string>& boots) const;

  std::string path_;
};

// A file system that has stopped itself after an error may still be mounted as writable, but opens no file
// for writing.
bool can_write(const std::string& file);

}  // namespace tidemesh::shell
