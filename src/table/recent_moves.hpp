#pragma once

#include <boost/circular_buffer.hpp>

#include "base/prefetch.hpp"
#include "table/locations.hpp"

namespace tidemesh::table {

// The logs of locations. Only their last two seconds are kept, side by side, which is all that the flood
// passes on. What still stands of the rest is found in the table.
class RecentMoves {
 public:
  static constexpr size_t kMost = 8192;

  Mark mark(Anchor origin) const { return origin < logs_.size() ? logs_[origin].mark : 0; }
  void advance(Anchor origin, Mark mark);
  // It must come after mark().
  void add(const Move& move);
  // The log has gained a record before its mark.
  void on_filled_in(Anchor origin);
  void forget(Anchor origin) { grown_to(logs_, origin) = {}; }
  // Call it twice a second.
  void grow_older();

  // Shows the log's records after `mark`, the last first. False if some of them are no longer here.
  template <typename Visit>
  bool back_to(Anchor origin, Mark mark, Visit visit) const {
    for (Link link = origin < logs_.size() ? logs_[origin].last : Link{}; link.seq > mark;) {
      const uint32_t place = link.number - first_;
      if (place >= ring_.size() || ring_[place].move.anchor != origin || ring_[place].move.seq != link.seq)
        return false;
      visit(ring_[place].move);
      link = ring_[place].previous;
    }
    return true;
  }
  void prefetch(Anchor origin) const {
    if (origin < logs_.size()) prefetch_memory(&logs_[origin]);
  }

 private:
  struct Link {
    Mark seq = 0;
    uint32_t number = 0;  // among all that were ever added; it wraps
  };
  struct Head {
    Mark mark = 0;
    Link last;
  };
  struct Entry {
    Move move;
    Link previous;
  };

  uint32_t next() const { return first_ + ring_.size(); }

  std::vector<Head> logs_;  // by anchor
  boost::circular_buffer<Entry> ring_;
  uint32_t first_ = 0;              // the number of the ring's front
  std::array<uint32_t, 4> ends_{};  // next() at each of the last calls of grow_older(), the earliest first
};

}  // namespace tidemesh::table
