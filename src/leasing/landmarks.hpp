#pragma once

#include "table/clock.hpp"

namespace tidemesh::leasing {

// The first field of a landmark's entry in the lease file.
inline constexpr Ipv4 kLandmarkEntry{6};

// Ties each era that this router has run in to the clocks outside the daemon. After a blackout, that shows
// how far the era's clock would have come, and so which leases have run out.
class Landmarks {
 public:
  // The rest of one entry.
  void read(Reader& in);
  void absorb(const Landmarks& others);
  void write_all(Writer& file) const;
  void write_new(Writer& file, table::Reading reading, const OutsideTime& time);

  // Across a boot this goes by the wall clock.
  std::optional<Duration> time_to(table::Reading deadline, const OutsideTime& time) const;
  // Those of the clock's former eras that ran in this boot. Their leases are cut short on every router and
  // for good, so no wall clock is trusted with that.
  std::vector<table::Clock::FormerEra> date(const table::Clock& clock, Time now,
                                            const OutsideTime& time) const;

 private:
  struct Landmark {
    table::Reading reading;
    OutsideTime time;
    auto fields() { return std::tie(reading.era, reading.stamp, time); }
  };

  static void write(Writer& file, const Landmark& landmark);
  const Landmark* find(table::Era era) const;
  void add(const Landmark& landmark);

  std::vector<Landmark> landmarks_;  // the latest last; at most Clock::kMaxFormerEras
};

}  // namespace tidemesh::leasing
