#pragma once

#include <boost/circular_buffer.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <set>

#include "core/settings.hpp"
#include "history/files.hpp"

namespace tidemesh::shell {

// Turns what the router knows into the history's lines, and marks the times in which it could not know.
class Recorder {
 public:
  static constexpr Duration kLookEvery = 500ms;
  // Tables agree this long after a merge.
  static constexpr Duration kSettle = 10s;

  struct Sight {
    Ipv4 address;
    Use use;
    Seconds remaining{};           // of the phone's lease
    Duration age{};                // since it was granted or renewed
    Duration held{};               // since it was granted, as far as is known
    uint32_t owner = 0;            // routers are given as RouterId::hardware
    std::optional<uint32_t> host;  // where the phone was last seen
  };
  struct Reach {
    std::string trouble;         // why news of any lease may not reach this router now, or nothing
    std::set<uint32_t> missing;  // routers that may be dead, or may be serving phones beyond a cut
    bool given_up = false;       // others are taken for dead
  };
  struct Source {
    // Of `count` addresses from `first`, those with a lease. Also those with only a route, as `others`.
    std::function<std::vector<Sight>(Ipv4 first, uint32_t count)> look;
    std::function<Reach()> reach;
    std::function<DistrictTime()> clock;
    std::function<bool()> synchronised;  // the time of day
  };

  Recorder(const Pool& pool, Source source, std::function<void(HistoryFiles::Batch)> write)
      : pool_(pool), source_(std::move(source)), write_(std::move(write)) {}

  static std::string out_of_reach(size_t routers);

  // A lease on it has changed, or only its route.
  void touch(Ipv4 address, bool moved);
  // That phone's lease on it, granted so long ago, has been released or revoked.
  void on_ended(Ipv4 address, Mac phone, Duration held);
  // That station uses it with no lease.
  void on_station(Ipv4 address, Mac station);
  bool leased(Ipv4 address) const;
  // Recording begins with the first call, which should wait until the router has caught up.
  Time poll(Time now, WallTime wall);
  // Writes all that is recorded up to now.
  void flush(Time now, WallTime wall);
  // A batch was lost, so the next must open a file.
  void on_lost() { lost_ = true; }

 private:
  struct Known {
    Use use;
    Time check;  // no event says that a lease has run out, or a route has gone
  };

  void list_more(Time now);
  void update(const Sight& sight, Time now);
  void note_late(const Sight& sight, Time now);
  void look_round(Time now);
  void judge(std::string trouble, Time now);
  void note_missing(const std::set<uint32_t>& missing, Time now);
  void set_doubt(std::string doubt);
  void open(Time now, WallTime wall);
  void write(Time now);

  const Pool pool_;
  const Source source_;
  const std::function<void(HistoryFiles::Batch)> write_;
  boost::unordered_flat_map<uint32_t, Known> known_;  // by address, as the file has them
  std::set<Ipv4> touched_;
  // The last leases to end in the record, of whose endings more news may come.
  boost::circular_buffer<std::pair<Ipv4, Mac>> ended_{256};
  // How much of the pool has been looked at: before the first file, and again whenever `apart_` changes.
  uint32_t listed_ = 0;

  std::optional<HistoryFiles::Batch> batch_;  // its `until` is the time of the last poll
  bool lost_ = false;
  bool synchronised_ = false;  // some file of this run says so
  WallTime begun_;
  Time opened_;
  Time polled_;
  Time look_at_;
  Time write_at_;

  std::string doubt_;
  Time troubled_since_ = kNever;
  Time settled_at_;

  // These two have no more than the routers that are known.
  std::map<uint32_t, Time> missed_;  // since when, for each that is missing now
  std::map<uint32_t, Time> apart_;   // those that stayed missing, and when each was last found to be
  std::string absence_;              // as the file has it
  bool given_up_ = false;            // likewise
};

}  // namespace tidemesh::shell
