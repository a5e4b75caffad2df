#pragma once

#include "base/prefetch.hpp"
#include "table/lane.hpp"

namespace tidemesh::table {

// How far one neighbour has got in each log.
class Heard {
 public:
  // Of a log: (from, to].
  struct Stretch {
    Mark from = 0;
    Mark to = 0;
    bool whole = true;     // no record is skipped
    bool vouched = false;  // and so is all before it
  };

  // Every anchor that has a mark is below this.
  size_t end() const { return std::max(locations_.size(), claims_.size()); }
  Mark mark(LogId log) const { return of(log).mark; }
  // See Vouching.
  Mark vouched(Anchor origin) const { return of({origin, kLocations}).vouched; }
  // The mark without what came by unicast.
  Mark& streamed(LogId log) { return grown(log).streamed; }

  void note(LogId log, const Stretch& stretch) {
    Position& known = grown(log);
    known.mark = std::max(known.mark, stretch.to);
    if (log.lane == kLocations && (stretch.vouched || (stretch.whole && stretch.from <= vouched(log.origin))))
      vouch(log.origin, stretch.to);
  }
  void vouch(Anchor origin, Mark mark) {
    Mark& known = grown_to(locations_, origin).vouched;
    known = std::max(known, mark);
  }
  void forget(Anchor origin) {
    if (origin < locations_.size()) locations_[origin] = {};
    if (origin < claims_.size()) claims_[origin] = {};
  }
  void prefetch_locations(Anchor origin) const {
    if (origin < locations_.size()) prefetch_object(locations_[origin]);
  }

 private:
  struct Position {
    Mark mark = 0;
    Mark streamed = 0;
  };
  struct VouchedPosition : Position {
    Mark vouched = 0;
  };
  struct ClaimPositions {
    Position grants;
    Position renewals;
  };

  Position& grown(LogId log) {
    if (log.lane == kLocations) return grown_to(locations_, log.origin);
    ClaimPositions& both = grown_to(claims_, log.origin);
    return log.lane == kGrants ? both.grants : both.renewals;
  }
  VouchedPosition of(LogId log) const {
    if (log.origin >= (log.lane == kLocations ? locations_.size() : claims_.size())) return {};
    if (log.lane == kLocations) return locations_[log.origin];
    return {log.lane == kGrants ? claims_[log.origin].grants : claims_[log.origin].renewals};
  }

  // By anchor. Most of a batch is locations, so theirs lie close together.
  std::vector<VouchedPosition> locations_;
  std::vector<ClaimPositions> claims_;
};

}  // namespace tidemesh::table
