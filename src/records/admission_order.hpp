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
  // The latest order of any other router's, for the day when this one's giver is revoked.
  struct Replaced {
    uint32_t version = 0;
    uint32_t turn = 0;  // among the orders of that version
    Second until = 0;
    uint32_t giver = kUnknownGiver;
    auto operator<=>(const Replaced&) const = default;
    auto fields() { return std::tie(version, turn, until, giver); }
  };

  explicit AdmissionOrder(const Record& from);
  Record put_together() const;

  bool stamped() const { return millisecond < kUnstamped; }
  Stamp stamp() const;
  void set_time(Duration time);
  // By their stamps as they stand, whatever their eras.
  bool is_below(const AdmissionOrder& other) const;
  // `lower` is below this one. False if that may be only because their clocks differed.
  bool surely_follows(const AdmissionOrder& lower) const;
  void follow(const AdmissionOrder& other);
  // Keeps what would hold of the loser if this order's giver were revoked.
  void replace(const AdmissionOrder& loser);
  // Both of those, for a loser that comes to light later.
  void overrule(const AdmissionOrder& loser);

  Record record;
  // 0 for an ending, which must hold even at a router whose clock is behind. The record may end later, since
  // it must outlast those that it overrules.
  Second until = 0;
  uint32_t millisecond = kUnstamped;
  uint32_t era = Stamp::kTrue;
  uint32_t length = kUsualAdmission.count();
  uint32_t giver = kUnknownGiver;
  std::vector<Followed> followed;  // the latest of each era, and the latest first
  Replaced replaced;
  bool undone = false;  // its giver was revoked, so it only carries `replaced` above that giver's orders
};

}  // namespace tidemesh::records
