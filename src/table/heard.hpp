#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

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
  size_t end() const { return words_.size(); }
  Mark mark(LogId log) const {
    return plain(log.origin) ? plain_mark(log) : unusual_.at(log.origin).marks[log.lane];
  }
  // See Vouching.
  Mark vouched(Anchor origin) const {
    return plain(origin) ? plain_mark({origin, kLocations}) : unusual_.at(origin).vouched;
  }
  // The mark without what came by unicast.
  Mark streamed(LogId log) const {
    return plain(log.origin) ? plain_mark(log) : unusual_.at(log.origin).streamed[log.lane];
  }

  void note(LogId log, const Stretch& stretch);
  void note_streamed(LogId log, const Stretch& stretch) {
    if (!plain(log.origin) || stretch.from != plain_mark(log) || !stretch.whole || stretch.to > kLargestPlain)
      return note_unusual(log, stretch);
    grown_to(words_, log.origin) += uint64_t{stretch.to - stretch.from} << kMarkBits * log.lane;
  }
  void vouch(Anchor origin, Mark mark);
  void forget(Anchor origin);
  void prefetch(Anchor origin) const {
    if (origin < end()) prefetch_memory(&words_[origin]);
  }

 private:
  static constexpr int kMarkBits = 21;
  static constexpr Mark kLargestPlain = (1 << kMarkBits) - 1;
  static constexpr uint64_t kUnusual = UINT64_MAX;

  struct Positions {
    Marks marks{};
    Marks streamed{};
    Mark vouched = 0;

    void note(Lane lane, const Stretch& stretch);
  };

  uint64_t word(Anchor origin) const { return origin < end() ? words_[origin] : 0; }
  bool plain(Anchor origin) const { return word(origin) != kUnusual; }
  Mark plain_mark(LogId log) const { return word(log.origin) >> kMarkBits * log.lane & kLargestPlain; }
  void note_unusual(LogId log, const Stretch& stretch);
  Positions load(Anchor origin) const;
  void store(Anchor origin, const Positions& positions);

  // By anchor. Nearly always all has been streamed and is vouched for, so one word holds the three marks.
  std::vector<uint64_t> words_;
  boost::unordered_flat_map<Anchor, Positions> unusual_;  // at most one for each anchor
};

}  // namespace tidemesh::table
