#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/container/vector.hpp>

#include "table/lane.hpp"

namespace tidemesh::table {

// Which address each record of one log of claims was about, in the order of their `seq`. The records
// themselves are in the table. Entries for superseded ones stay until room is needed.
//
// An entry has its distance from the one before it, and so nearly always takes four bytes.
// NOLINTNEXTLINE(bugprone-exception-escape): moving a boost vector never allocates with this allocator
class Log {
 public:
  struct Entry {
    Mark seq = 0;
    uint32_t index = 0;  // in the pool
    bool operator==(const Entry&) const = default;
  };
  using Entries = boost::container::small_vector<Entry, 256>;

  Mark mark() const { return mark_; }
  void advance(Mark mark) { mark_ = std::max(mark_, mark); }

  bool empty() const { return words_.empty(); }
  // The first `limit` entries after the mark. This takes time for all that are after it.
  Entries after(Mark mark, size_t limit = SIZE_MAX) const;

  bool has_room(size_t entries) const { return words_.capacity() - words_.size() >= entries; }
  // `entry.seq` must be above the last entry's.
  void add(const Entry& entry);
  // Keeps only these entries, with room for those to come. If any are, it has room for a third as many again
  // as it keeps too, or up to as many again if it is dropping many. So the cost of choosing them is constant
  // for each entry added.
  void replace(const Entries& kept, size_t to_come);

 private:
  // With a distance of 0 a word is no entry, but a jump of `index` times the longest distance.
  struct Word {
    uint32_t index : 20;
    uint32_t distance : 12;  // from the last seq
  };
  using SmallHeader = boost::container::vector_options_t<boost::container::stored_size<uint32_t>>;

  static Mark step_of(Word word);

  boost::container::vector<Word, void, SmallHeader> words_;
  Mark last_ = 0;
  Mark mark_ = 0;
};

}  // namespace tidemesh::table
