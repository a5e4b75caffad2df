#pragma once

#include "table/clock.hpp"
#include "table/lane.hpp"

namespace tidemesh::table {

// Since when each router has been out of reach, which says what it may have missed. It is only a guide
// to the order and form in which records travel: a wrong guess costs time.
class Absences {
 public:
  explicit Absences(const Clock& clock) : clock_(clock) {}

  void on_heard_of(Anchor anchor) {
    Absence& absence = grown_to(by_anchor_, anchor);
    if (absence.over == kUnheardOf) absence.over = kOpen;
  }
  void on_route(Anchor anchor, bool reached) {
    Absence& absence = grown_to(by_anchor_, anchor);
    if (!reached) {
      absence = {since(anchor).value_or(clock_.ago(kSpread)), kOpen};
    } else if (absence.over == kOpen || absence.over == kUnheardOf) {
      const Duration mending = absence.since == 0 ? 0s : std::min(clock_.since(absence.since), kMerge);
      absence.over = clock_.now() + mending / Ticks(1);
    }
  }
  void forget(Anchor anchor) { grown_to(by_anchor_, anchor) = {}; }

  bool in_reach(Anchor anchor) const {
    return anchor < by_anchor_.size() && by_anchor_[anchor].over != kUnheardOf &&
           by_anchor_[anchor].over != kOpen;
  }
  // 0 for a router that has never been within reach.
  std::optional<Stamp> since(Anchor anchor) const {
    if (anchor >= by_anchor_.size() || by_anchor_[anchor].over <= clock_.now()) return std::nullopt;
    return by_anchor_[anchor].since;
  }
  // Every router that has been heard of should have the claims that were granted before this.
  Stamp horizon() const {
    Stamp earliest = clock_.ago(kMerge);
    for (size_t anchor = kSelf + 1; anchor < by_anchor_.size(); ++anchor) {
      earliest = std::min(earliest, since(anchor).value_or(earliest));
    }
    return earliest;
  }

 private:
  // What a record takes to reach every router, and what a merge takes, at the very most.
  static constexpr Duration kSpread = 5s;
  static constexpr Duration kMerge = 20s;
  static constexpr Stamp kUnheardOf = 0;
  static constexpr Stamp kOpen = UINT32_MAX;

  struct Absence {
    Stamp since = 0;
    Stamp over = kUnheardOf;
  };

  const Clock& clock_;
  std::vector<Absence> by_anchor_;
};

}  // namespace tidemesh::table
