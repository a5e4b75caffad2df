#pragma once

#include <queue>

#include "world/letter.hpp"
#include "world/phone.hpp"

namespace tidemesh::lab {

// Letters, in order of time and then of stamp.
class Agenda {
 public:
  void add(Time now, Letter letter) {
    const Entry entry{letter.at, letter.stamp, free_.empty() ? slots_.size() : free_.back()};
    if (free_.empty()) {
      slots_.push_back(std::move(letter));
    } else {
      slots_[entry.slot] = std::move(letter);
      free_.pop_back();
    }
    (entry.at - now < 200ms ? soon_ : later_).push(entry);
  }

  Time next_due() const { return std::min(top(soon_).at, top(later_).at); }

  // The first, or null.
  const Letter* peek() const {
    const Entry first = std::min(top(soon_), top(later_));
    return soon_.empty() && later_.empty() ? nullptr : &slots_[first.slot];
  }

  // There must be one.
  Letter take() {
    Heap& heap = top(soon_) < top(later_) ? soon_ : later_;
    free_.push_back(heap.top().slot);
    heap.pop();
    return std::move(slots_[free_.back()]);
  }

 private:
  struct Entry {
    Time at = kNever;
    uint64_t stamp = 0;
    size_t slot = 0;
    auto operator<=>(const Entry&) const = default;
  };
  using Heap = std::priority_queue<Entry, std::vector<Entry>, std::greater<>>;

  static Entry top(const Heap& heap) { return heap.empty() ? Entry{} : heap.top(); }

  // Frames in flight stay clear of the phones' many long timers, so their heap is small.
  Heap soon_;
  Heap later_;
  std::vector<Letter> slots_;
  std::vector<size_t> free_;
};

}  // namespace tidemesh::lab
