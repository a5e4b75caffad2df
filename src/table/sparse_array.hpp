#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cassert>
#include <cstdint>
#include <memory>
#include <utility>
#include <vector>

#include "base/prefetch.hpp"

namespace tidemesh::table {

// What to prefetch. Finding an item, or the place that it would take, needs its group.
enum class Depth : uint8_t { group, item };
inline constexpr std::array kDepths{Depth::group, Depth::item};

// An array in which an absent item takes two bits. Each group of 64 places has a bitmap, and its items
// side by side.
template <typename T>
class SparseArray {
 public:
  static constexpr uint32_t kGroupSize = 64;

  explicit SparseArray(uint32_t places) : places_(places) {}

  // The pointer lasts until an item is added or erased.
  const T* find(uint32_t place) const {
    if (place / kGroupSize >= groups_.size()) return nullptr;
    const Group& group = groups_[place / kGroupSize];
    return (group.present & bit(place)) != 0 ? group.slot(place) : nullptr;
  }
  T* find(uint32_t place) { return const_cast<T*>(std::as_const(*this).find(place)); }

  // Adds the item if it is absent.
  T& operator[](uint32_t place) {
    assert(place < places_);
    if (groups_.empty()) groups_.resize((places_ + kGroupSize - 1) / kGroupSize);
    Group& group = groups_[place / kGroupSize];
    if ((group.present & bit(place)) != 0) return *group.slot(place);
    if (group.size() % kStep == 0) group.reallocate(group.size() + kStep);
    std::move_backward(group.slot(place), group.end(), group.end() + 1);
    group.present |= bit(place);
    return *group.slot(place) = T{};
  }

  void erase(uint32_t place) {
    T* item = find(place);
    if (item == nullptr) return;
    Group& group = groups_[place / kGroupSize];
    *std::move(item + 1, group.end(), item) = T{};
    group.present &= ~bit(place);
    if (group.size() % kStep == 0) group.reallocate(group.size());
  }

  // Calls `visit(place, item)` for the items of `count` groups, in order. It must not add or erase any.
  template <typename Visit>
  void for_each(size_t first_group, size_t count, Visit visit) const {
    for (size_t number = first_group; number < std::min(first_group + count, groups_.size()); ++number) {
      const T* item = groups_[number].items.get();
      for (uint64_t left = groups_[number].present; left != 0; left &= left - 1) {
        visit(number * kGroupSize + std::countr_zero(left), *item++);
      }
    }
  }

  void prefetch(uint32_t place, Depth depth) const {
    if (place / kGroupSize >= groups_.size()) return;
    const Group& group = groups_[place / kGroupSize];
    if (depth == Depth::group) return prefetch_memory(&group);
    (group.present & bit(place)) != 0 ? prefetch_object(*group.slot(place))
                                      : prefetch_memory(group.slot(place));
  }

 private:
  // A group has room for its size, rounded up to a multiple of this.
  static constexpr size_t kStep = 4;

  static uint64_t bit(uint32_t place) { return uint64_t{1} << place % kGroupSize; }

  struct Group {
    uint64_t present = 0;
    std::unique_ptr<T[]> items;

    size_t size() const { return std::popcount(present); }
    T* end() const { return items.get() + size(); }
    T* slot(uint32_t place) const { return items.get() + std::popcount(present & (bit(place) - 1)); }
    void reallocate(size_t room) {
      auto moved = room == 0 ? nullptr : std::make_unique<T[]>(room);
      std::move(items.get(), end(), moved.get());
      items = std::move(moved);
    }
  };

  uint32_t places_;
  std::vector<Group> groups_;  // none until the first item
};

}  // namespace tidemesh::table
