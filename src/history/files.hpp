#pragma once

#include <algorithm>
#include <vector>

#include "base/address.hpp"
#include "history/wall_time.hpp"
#include "linux/io/system.hpp"

namespace tidemesh::shell {

// What is known of an address at one moment.
struct Use {
  // It ends a line. The last release reads past it.
  static constexpr std::string_view kSavedOnly = "^disk";

  std::optional<Mac> phone;     // whose lease wins
  std::vector<Mac> losers;      // with a running lease that does not
  bool routed = false;          // though it has no lease
  std::vector<Mac> saved_only;  // those of the phones whose leases are known only from a disk

  bool has(Mac mac) const { return phone == mac || std::ranges::count(losers, mac) != 0; }
  bool only_saved(Mac mac) const { return std::ranges::count(saved_only, mac) != 0; }
  bool operator==(const Use&) const = default;
};

// What vouches for the times in a file, from worst to best.
enum class ClockState : uint8_t { changed_later, unchecked, set, synchronised };

struct HistoryFile {
  // A file lasts no longer than this.
  static constexpr auto kLength = 24h;

  std::string path;
  WallTime begun;
  bool sealed = false;  // by checksums, which those of 0.3.0 are not
  std::string boot;     // empty if it is not known
  std::chrono::milliseconds uptime{};
  ClockState clock = ClockState::unchecked;
  // How far the clock was put forward between this file and the last of its boot.
  std::chrono::milliseconds moved{};

  // Shows each line's time, and the rest of it, to `on_line`. Then `on_seal` says that all is recorded up to
  // some time, and whether the lines since the last seal are as they were written.
  void read(const std::function<void(std::string_view time, std::string_view rest)>& on_line,
            const std::function<void(WallTime until, bool sound)>& on_seal) const;
};

// The history on disk, in the format of docs/wire.md. Each file is named by its first moment and stands by
// itself, so old ones can simply be removed. All of this waits for the disk.
class HistoryFiles {
 public:
  struct Opening {
    WallTime begun;
    Time uptime;  // the same moment by the machine's own clock, which shows later whether the other was set
    bool synchronised = false;
    std::vector<std::pair<Ipv4, Use>> uses;
  };
  // Continues the last one with no gap, unless it opens a file.
  struct Batch {
    std::optional<Opening> opening;
    std::string lines;
    WallTime until;
  };

  // `boot` is the same for as long as the machine's own clock runs on.
  HistoryFiles(std::string folder, std::string boot) : folder_(std::move(folder)), boot_(std::move(boot)) {}

  // A line but for its time.
  static std::string describe(Ipv4 address, const Use& use);

  // After a failure, so does each batch fail until one opens a file.
  void write(const Batch& batch);
  void sync() const { os::check(fdatasync(file_.get()), "cannot write in " + folder_); }
  // In order of their first moments.
  std::vector<HistoryFile> list() const;
  enum class Merged : uint8_t { whole, both_kept, no_room };
  // Takes in a backup's file, and syncs it. A daemon may be recording meanwhile. Both copies are kept if
  // damage has made them differ.
  Merged merge(const std::string& backup, const std::function<bool(size_t)>& has_room) const;
  void remove_old(std::chrono::days retention, WallTime now) const;
  void remove_all() const;

 private:
  void begin(const Opening& opening);
  void make_room(size_t bytes) const;
  void append(std::string_view lines, WallTime until);

  const std::string folder_;
  const std::string boot_;
  std::string path_;  // of the file being written
  os::Fd file_;
  off_t size_ = 0;
  WallTime sealed_until_;
};

}  // namespace tidemesh::shell
