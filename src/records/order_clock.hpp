#pragma once

#include <span>

#include "core/context.hpp"

namespace tidemesh::records {

// When an order was given.
struct Stamp {
  // Of a clock that was read from a disk, and so has lost the time for which its router was off.
  static constexpr uint32_t kInterrupted = 0;
  // Of a clock that has agreed with a time server.
  static constexpr uint32_t kTrue = UINT32_MAX;

  Duration time{};              // since 1970, in whole milliseconds; 0 if it is unknown
  uint32_t era = kInterrupted;  // clocks of one era have run together since one of them was set

  bool known() const { return time > 0s; }
  bool surely_after(const Stamp& other) const {
    return era == other.era && era != kInterrupted && time > other.time;
  }
  auto fields() { return std::tie(time, era); }
};

// An era that the clock is not in. Routers save these and tell each other, so that its orders keep an age.
struct OtherEra {
  uint32_t era = 0;
  Duration lag{};      // the most by which its clock is behind
  uint32_t noted = 0;  // the second, so that all routers forget the same one first
  bool exact = false;  // there has been no blackout since some router met that clock

  auto fields() { return std::tie(era, lag, noted, exact); }
  bool operator==(const OtherEra&) const = default;
};

// The clock by which orders are stamped. It is set from a wall clock once, and then runs with each router's
// uptime and jumps to any later reading that is heard. So the two sides of a split stamp alike, whatever
// their wall clocks say.
class OrderClock {
 public:
  // Readings that differ by less are taken for one clock's.
  static constexpr Duration kSlack = 2s;

  explicit OrderClock(Context& context) : context_(context) {}

  Stamp now() const;
  // What this clock would have read at that stamp. Nothing if it has never met a clock of that era.
  std::optional<Duration> reading_at(const Stamp& stamp) const;
  // The time that is known to have passed since. For an unknown era, that goes by the wall clocks.
  Duration age_of(const Stamp& stamp) const;
  const std::vector<OtherEra>& other_eras() const { return others_; }
  // An order with that stamp has come. If its era is unknown, that is all that dates it.
  void on_order(const Stamp& stamp);
  // Each such order had come by this reading.
  Duration last_undated() const { return now().time - (context_.now - last_undated_); }
  // Before each order. `wall` is the time since 1970, and `synchronised` says that a time server gave it.
  void consult(Duration wall, bool synchronised);
  // Another clock's reading, and the eras that it knows.
  void hear(const Stamp& reading, std::span<const OtherEra> others = {});

 private:
  static constexpr size_t kMostOtherEras = 12;  // so many fit in an entry of a file

  void advance_to(Duration time);
  void enter(uint32_t era, Duration lead);
  void note(OtherEra other);
  uint32_t second() const { return now().time / 1s; }

  Context& context_;
  std::optional<Time> epoch_;
  uint32_t era_ = Stamp::kInterrupted;
  std::vector<OtherEra> others_;
  Time last_undated_ = context_.now;
};

}  // namespace tidemesh::records
