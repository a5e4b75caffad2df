#pragma once

#include "records/admissions.hpp"

namespace tidemesh::records {

// An admission's record, taken apart so that it can be changed. Its version is the second of its stamp.
struct AdmissionOrder {
  // An order from the older file has no stamp. One of 0.5.0's has the version of the order that it replaced.
  static constexpr uint32_t kUnstamped = 1000;
  static constexpr size_t kMostFollowed = 4;

  // An order of another era's that this one is known to come after.
  struct Followed {
    uint32_t version = 0;
    uint32_t era = 0;
    auto operator<=>(const Followed&) const = default;
    auto fields() { return std::tie(version, era); }
  };
  // Files of 0.5.1 have an overruled order inside the record of the one that overruled it.
  struct Replaced {
    uint32_t version = 0;
    uint32_t millisecond = 0;
    Second until = 0;
    uint32_t giver = kUnknownGiver;
    auto fields() { return std::tie(version, millisecond, until, giver); }
  };

  explicit AdmissionOrder(const Record& from);
  Record put_together() const;
  // For a record with `replaced`, those that take its place.
  std::vector<Record> in_todays_form() const;

  bool stamped() const { return millisecond < kUnstamped; }
  Stamp stamp() const;
  void set_time(Duration time);
  // By their stamps as they stand, whatever their eras.
  bool is_below(const AdmissionOrder& other) const;
  // `lower` is below this one. False if that may be only because their clocks differed.
  bool surely_follows(const AdmissionOrder& lower) const;
  void follow(const AdmissionOrder& other);

  Record record;
  // 0 for an ending, which must hold even at a router whose clock is behind. The record may end later, since
  // it must outlast those that it overrules.
  Second until = 0;
  uint32_t millisecond = kUnstamped;
  uint32_t era = Stamp::kTrue;
  uint32_t length = kUsualAdmission.count();
  uint32_t giver = kUnknownGiver;
  uint32_t mark = 0;               // see Givers
  std::vector<Followed> followed;  // the latest of each era, and the latest first
  std::optional<Replaced> replaced;
  bool undone = false;  // 0.5.1 had revoked its giver, so it only carries `replaced`
};

}  // namespace tidemesh::records
