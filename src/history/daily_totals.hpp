#pragma once

#include "base/bytes.hpp"
#include "core/roam_meter.hpp"
#include "history/wall_time.hpp"

namespace tidemesh::shell {

using Day = std::chrono::sys_days;

// What one router has served in some stretch of time.
struct Totals {
  uint64_t recorded_ms = 0;  // how much of that time these cover
  uint64_t visitors = 0;
  uint64_t bytes_down = 0;
  uint64_t bytes_up = 0;
  decltype(RoamTimes::counts) roams{};

  // Adds what has been counted between the two. A count that has fallen has begun again from zero.
  void add(const Totals& reading, const Totals& earlier);
  void write(Writer& out) const;
  static Totals read(Reader& in);
  bool operator==(const Totals&) const = default;
};

// One router's totals for each day in UTC. Each says how much of its day it covers, so whatever is lost, as
// in a power cut, is known to be missing.
class DailyTotals {
 public:
  static constexpr std::chrono::days kKept{35};
  // With room for today, and for days that a wrong clock has made up.
  static constexpr size_t kMostDays = 42;

  // `reading` has the counts since this was made, and the time since then.
  void count(WallTime now, const Totals& reading);
  Totals sum(Day first, Day last) const;

  Buffer file() const;
  // Takes each day of which the file covers more, so that merging twice does no harm. False if it is damaged.
  bool merge(Bytes file);

 private:
  Totals& touch(Day day);

  // The one that was changed longest ago is first, and goes first, so a wrong clock erases nothing early.
  std::vector<std::pair<Day, Totals>> days_;
  Totals last_reading_;
};

}  // namespace tidemesh::shell
