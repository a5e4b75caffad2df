#pragma once

#include <map>

#include "base/address.hpp"
#include "core/views.hpp"
#include "history/wall_time.hpp"
#include "linux/io/system.hpp"

namespace tidemesh::shell {

// What the history says of an address.
struct Use {
  std::optional<Mac> phone;
  bool others : 1 = false;   // a rival, or a station with no lease, may be using it
  bool exposed : 1 = false;  // a router that is out of reach may have given it to another phone
  bool operator==(const Use&) const = default;
};

// The history on disk. Each file is named by its first moment, and begins with every address in use at that
// moment, so that one file answers a question and old ones can simply be removed. All of this waits for the
// disk.
class HistoryFiles {
 public:
  // An absence line with these words is followed at once by one for the routers that are still missing.
  static constexpr std::string_view kCameBack = "a router came back";
  // A file lasts no longer than this.
  static constexpr auto kLength = 24h;
  // A lease that took longer than this to be heard of must be marked as late.
  static constexpr auto kHeardWithin = 5s;

  // No link that keeps its routes is further behind.
  static constexpr auto kLatestNews = 1h;

  struct Opening {
    WallTime begun;
    // The same moment by the machine's own clock, which shows later whether the time of day was set since.
    Time uptime;
    DistrictTime district;
    bool synchronised = false;  // the time of day
    std::vector<std::pair<Ipv4, Use>> uses;
  };
  // Continues the last one with no gap, unless it opens a file.
  struct Batch {
    std::optional<Opening> opening;
    std::string lines;
    WallTime until;
  };
  struct Answer {
    bool covered = false;
    std::string doubt;  // why it may be wrong, or nothing
    std::optional<Mac> phone;
    WallTime from;  // this may be the start of the file, so the phone may have had the address before
    std::optional<WallTime> until;
    bool apart = false;          // some routers were out of reach
    bool given_up = false;       // some had been for so long that they were taken for dead
    std::optional<Mac> station;  // seen using it with no lease
  };

  // `boot` is the same for as long as the machine's own clock runs on.
  HistoryFiles(std::string folder, std::string boot) : folder_(std::move(folder)), boot_(std::move(boot)) {}

  static std::string line(WallTime time, Ipv4 address, const Use& use);
  // The lease that was heard of then had begun so much earlier.
  static std::string line(WallTime time, Ipv4 address, Duration late);
  // That station was using it with no lease.
  static std::string line(WallTime time, Ipv4 address, Mac station);
  // From then on those routers may have given a free or exposed address to a phone. With none, that ends.
  static std::string absence_line(WallTime time, std::string_view routers);
  // Whether, from then on, any router has been out of reach for so long that it is taken for dead.
  static std::string given_up_line(WallTime time, bool any);
  // From then on nothing is certain, for that reason. With none, all is certain again.
  static std::string line(WallTime time, std::string_view doubt);

  // After a failure, so does each batch fail until one opens a file.
  void write(const Batch& batch);
  // All that was recorded until `now` must have been written.
  Answer search(Ipv4 address, WallTime time, WallTime now) const;
  void remove_old(std::chrono::days retention, WallTime now) const;
  void remove_all() const;

 private:
  struct File;

  std::vector<File> files(std::vector<File> unwritten) const;
  std::vector<File> files() const;
  static void compare_boots(std::vector<File>& files);
  static void spread_dating(std::vector<File>& files);
  static std::string dispute(const std::vector<File>& files, Ipv4 address, WallTime time);
  static bool rival_follows(std::vector<File> files, Ipv4 address, Mac phone, WallTime time);
  bool dated(const Opening& opening) const;
  void begin(const Opening& opening);
  void append(const std::string& lines, WallTime until);

  const std::string folder_;
  const std::string boot_;
  std::string path_;  // of the file being written
  os::Fd file_;
  off_t size_ = 0;
};

}  // namespace tidemesh::shell
