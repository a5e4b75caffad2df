#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/container/vector.hpp>

#include "base/prefetch.hpp"
#include "table/locations.hpp"

namespace tidemesh::table {

// Which address each record of one log was about, in the order of their `seq`. The records themselves are in
// the table. Entries for superseded ones stay until room is needed.
//
// An entry is much like the one before it, so it is stored as a difference, nearly always in four bytes.
// NOLINTNEXTLINE(bugprone-exception-escape): moving a boost vector never allocates with this allocator
class Log {
 public:
  struct Entry {
    Mark seq = 0;
    uint32_t index = 0;            // in the pool
    Stamp version = 0;             // of a location
    PhoneTag phone = kFirmHolder;  // likewise
    ExitList exits;                // only as it is read from a message, since the table has it
    bool operator==(const Entry&) const = default;
  };
  using Entries = boost::container::small_vector<Entry, 256>;

  Mark mark() const { return mark_; }
  void advance(Mark mark) { mark_ = std::max(mark_, mark); }

  bool empty() const { return words_.empty(); }
  // The first `limit` entries after the mark. This takes time for all that are after it.
  Entries after(Mark mark, size_t limit = SIZE_MAX) const;
  // Whether every record after the mark has a plain entry that passes `test`. It is shown the last one first.
  template <typename Test>
  bool all_back_to(Mark mark, Test test) const {
    if (last_.seq != mark_ || mark_ - mark > words_.size()) return false;
    Step at = last_;
    for (auto word = words_.rbegin(); at.seq > mark; ++word) {
      const bool plain = word->distance == 1 && (word + 1 == words_.rend() || word[1].distance != 0);
      if (!plain || !test(Entry{at.seq, word->index, at.version})) return false;
      at = {at.seq - 1, at.version - word->rise};
    }
    return true;
  }
  // These two need an entry.
  uint32_t last_index() const { return words_.back().index; }
  void prefetch_last() const { prefetch_memory(&words_.back()); }

  bool has_room(size_t entries) const { return words_.capacity() - words_.size() >= entries; }
  // `entry.seq` must be above the last entry's.
  void add(const Entry& entry);
  // Keeps only these entries, with room for those to come. If any are, it has room for a third as many again
  // as it keeps too, or up to as many again if it is dropping many. So the cost of choosing them is constant
  // for each entry added.
  void replace(const Entries& kept, size_t to_come);

 private:
  // With a distance of 0 a word is no entry, but a jump: `index` holds an amount, and `rise` says in which
  // half of which number. Or it says that `index` is the next entry's phone.
  struct Word {
    uint32_t index : 20;
    uint32_t distance : 4;  // from the last seq
    int32_t rise : 8;       // from the last version
  };
  struct Step {
    Mark seq;
    Stamp version;
  };
  using SmallHeader = boost::container::vector_options_t<boost::container::stored_size<uint32_t>>;

  static Step step_of(Word word);
  void jump(bool version, uint32_t amount);

  boost::container::vector<Word, void, SmallHeader> words_;
  Step last_{};
  Mark mark_ = 0;
};

}  // namespace tidemesh::table
