#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/prefetch.hpp"
#include "table/lane.hpp"

namespace tidemesh::table {

// How far one neighbour has got in each log.
class Heard {
 public:
  // Every anchor that has a mark is below this.
  size_t end() const { return words_.size(); }
  Mark mark(LogId log) const {
    return plain(log.origin) ? plain_mark(log) : unusual_.at(log.origin).marks[log.lane];
  }
  // The mark without what came by unicast.
  Mark streamed(LogId log) const {
    return plain(log.origin) ? plain_mark(log) : unusual_.at(log.origin).streamed[log.lane];
  }

  void note(LogId log, Mark mark);
  void note_streamed(LogId log, Mark mark) {
    if (!plain(log.origin) || mark < plain_mark(log) || mark > kLargestPlain) return note_unusual(log, mark);
    const uint64_t growth = mark - plain_mark(log);
    grown_to(words_, log.origin) += growth << kMarkBits * log.lane;
  }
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
  };

  uint64_t word(Anchor origin) const { return origin < end() ? words_[origin] : 0; }
  bool plain(Anchor origin) const { return word(origin) != kUnusual; }
  Mark plain_mark(LogId log) const { return word(log.origin) >> kMarkBits * log.lane & kLargestPlain; }
  void note_unusual(LogId log, Mark mark);
  Positions load(Anchor origin) const;
  void store(Anchor origin, const Positions& positions);

  // By anchor. Nearly always all has been streamed, so one word holds the three marks.
  std::vector<uint64_t> words_;
  boost::unordered_flat_map<Anchor, Positions> unusual_;  // at most one for each anchor
};

}  // namespace tidemesh::table
