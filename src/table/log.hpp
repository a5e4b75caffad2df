#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "table/lane.hpp"

namespace tidemesh::table {

// The entries of one log, in the order of their `seq`. Superseded ones stay until room is needed.
template <typename Entry>
class Log {
 public:
  bool empty() const { return entries_.empty(); }

  std::span<const Entry> after(Mark mark) const {
    if (empty() || entries_.back().seq <= mark) return {};
    // The tail is what is nearly always wanted, and it is the part that is in the cache.
    const auto tail = std::span(entries_).last(std::min<size_t>(entries_.size(), entries_.back().seq - mark));
    return {std::ranges::upper_bound(tail, mark, {}, &Entry::seq), tail.end()};
  }
  // Gives where the last entry is without reading it, or nothing.
  const Entry* last() const { return empty() ? nullptr : &entries_.back(); }

  bool full() const { return entries_.size() == entries_.capacity(); }
  void add(const Entry& entry) { entries_.push_back(entry); }

  // Leaves room for about half as many again as are needed, so the cost is constant for each entry added.
  template <typename Needed>
  void compact(Needed needed) {
    std::erase_if(entries_, [&](const Entry& entry) { return !needed(entry); });
    const size_t size = entries_.size();
    const size_t room = entries_.capacity() - size;
    if (size > 0 && room > size / 4 && room <= size / 2 + kLeastRoom) return;
    std::vector<Entry> kept;
    if (size > 0) kept.reserve(size + size / 2 + kLeastRoom);
    kept.assign(entries_.begin(), entries_.end());
    entries_ = std::move(kept);
  }

 private:
  static constexpr size_t kLeastRoom = 4;

  std::vector<Entry> entries_;
};

}  // namespace tidemesh::table
