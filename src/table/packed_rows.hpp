#pragma once

#include <cstring>
#include <numeric>
#include <optional>

#include "table/sparse_array.hpp"

namespace tidemesh::table {

// A sparse array of rows, each a struct of uint32_t. Neighbouring rows are much alike, so a group of places
// stores a base for each field, and each row only its distance from that, in as few bits as the group needs.
// Any row fits, and none takes more than its own size. The first `kGrowing` fields only rise, and get room
// for that.
template <typename Row, size_t kGrowing = 0>
class PackedRows {
 public:
  explicit PackedRows(uint32_t places) : places_(places) {}

  std::optional<Row> find(uint32_t place) const {
    const Group* group = group_of(place);
    if (group == nullptr || !group->has(place)) return std::nullopt;
    return std::bit_cast<Row>(group->read(group->rank(place)));
  }

  void set(uint32_t place, const Row& row) {
    assert(place < places_);
    if (groups_.empty()) groups_.resize((places_ + kGroupSize - 1) / kGroupSize);
    Group& group = groups_[place / kGroupSize];
    const auto fields = std::bit_cast<Fields>(row);
    if (group.size == 0 || !group.layout.fits(fields)) group.lay_out_for(fields);
    const size_t rank = group.rank(place);
    if (!group.has(place)) {
      if (group.size == group.room) group.reallocate(group.size + kStep);
      std::copy_backward(group.row(rank), group.row(group.size), group.row(group.size + 1));
      group.toggle(place);
    }
    group.layout.write(fields, group.row(rank));
  }

  void erase(uint32_t place) {
    if (!find(place)) return;
    Group& group = groups_[place / kGroupSize];
    std::copy(group.row(group.rank(place) + 1), group.row(group.size), group.row(group.rank(place)));
    group.toggle(place);
    if (group.size == 0) {
      group = {};
    } else if (group.size + kStep < group.room) {
      group.reallocate(group.size);
    }
  }

  // Calls `visit(place, row)` for the rows from `first` up to `end`, in order.
  template <typename Visit>
  void for_each(uint32_t first, uint32_t end, Visit visit) const {
    for (uint32_t place = first; place < end && group_of(place) != nullptr; ++place) {
      const uint64_t ahead = group_of(place)->present[half(place)] >> place % 64;
      place += ahead != 0 ? std::countr_zero(ahead) : 63 - place % 64;
      if (ahead != 0 && place < end) visit(place, find(place).value());
    }
  }

  // The same for all rows whose field `kField` passes `test`. It is several times quicker for the others.
  template <size_t kField, typename Test, typename Visit>
  void for_each_with(Test test, Visit visit) const {
    for (size_t number = 0; number < groups_.size(); ++number) {
      if (number + kAhead < groups_.size()) prefetch_memory(groups_[number + kAhead].rows.get());
      const Group& group = groups_[number];
      const size_t bit =
          std::accumulate(group.layout.widths.begin(), group.layout.widths.begin() + kField, 0);
      const uint8_t* row = group.row(0);
      for (size_t part = 0; part < group.present.size(); ++part) {
        for (uint64_t left = group.present[part]; left != 0; left &= left - 1, row += group.stride) {
          if (!test(group.layout.read(row, kField, bit))) continue;
          visit(number * kGroupSize + part * 64 + std::countr_zero(left),
                std::bit_cast<Row>(group.layout.read(row)));
        }
      }
    }
  }

  void prefetch(uint32_t place, Depth depth) const {
    const Group* group = group_of(place);
    if (group == nullptr) return;
    if (depth == Depth::group) return prefetch_object(*group);
    if (group->size == 0) return;
    const uint8_t* row = group->row(group->rank(place));
    prefetch_memory(row);
    if (group->has(place)) prefetch_memory(row + group->stride + kOverrun - 1);
  }

 private:
  static constexpr uint32_t kGroupSize = 128;
  static constexpr size_t kStep = 4;     // rows by which a group grows
  static constexpr size_t kAhead = 4;    // groups
  static constexpr int kRoomToGrow = 2;  // bits
  static constexpr size_t kFields = sizeof(Row) / sizeof(uint32_t);
  static constexpr size_t kOverrun = sizeof(uint64_t);  // a field is read with one load
  using Fields = std::array<uint32_t, kFields>;

  // Sums and differences wrap round.
  struct Layout {
    Fields bases{};
    std::array<uint8_t, kFields> widths{};

    bool fits(const Fields& fields) const {
      uint64_t excess = 0;
#pragma GCC unroll 16
      for (size_t i = 0; i < kFields; ++i) excess |= uint64_t{fields[i] - bases[i]} >> widths[i];
      return excess == 0;
    }
    uint32_t read(const uint8_t* row, size_t field, size_t bit) const {
      uint64_t word = 0;
      std::memcpy(&word, row + bit / 8, sizeof word);
      return bases[field] + (little_endian(word) >> bit % 8 & ((uint64_t{1} << widths[field]) - 1));
    }
    Fields read(const uint8_t* row) const {
      Fields fields;
#pragma GCC unroll 16
      for (size_t i = 0, bit = 0; i < kFields; bit += widths[i++]) fields[i] = read(row, i, bit);
      return fields;
    }
    void write(const Fields& fields, uint8_t* row) const {
      std::array<uint8_t, sizeof(Row) + kOverrun> bytes;
      size_t bit = 0;
      uint64_t word = 0;
#pragma GCC unroll 16
      for (size_t i = 0; i < kFields; bit += widths[i++]) {
        word |= uint64_t{fields[i] - bases[i]} << bit % 8;
        const uint64_t stored = little_endian(word);
        std::memcpy(&bytes[bit / 8], &stored, sizeof stored);
        word >>= (bit % 8 + widths[i]) / 8 * 8;
      }
      std::memcpy(row, bytes.data(), (bit + 7) / 8);
    }
  };

  // With up to seven fields it is one cache line, and a look-up reads only that and the row.
  struct alignas(sizeof(Layout) <= 36 ? 64 : 8) Group {
    std::array<uint64_t, 2> present{};
    std::unique_ptr<uint8_t[]> rows;
    Layout layout;
    uint8_t in_first_half = 0;
    uint8_t size = 0;
    uint8_t room = 0;
    uint8_t stride = 0;

    bool has(uint32_t place) const { return (present[half(place)] & bit(place)) != 0; }
    size_t rank(uint32_t place) const {
      return half(place) * in_first_half + std::popcount(present[half(place)] & (bit(place) - 1));
    }
    void toggle(uint32_t place) {
      const int change = has(place) ? -1 : 1;
      present[half(place)] ^= bit(place);
      size += change;
      if (half(place) == 0) in_first_half += change;
    }
    uint8_t* row(size_t rank) const { return rows.get() + rank * stride; }
    Fields read(size_t rank) const { return layout.read(row(rank)); }

    // Returns the rows that it had.
    std::unique_ptr<uint8_t[]> allocate(size_t count) {
      room = count;
      return std::exchange(rows, std::make_unique<uint8_t[]>(count * stride + kOverrun));
    }
    void reallocate(size_t count) {
      const auto old = allocate(count);
      std::copy_n(old.get(), size * stride, row(0));
    }
    // The narrowest for these rows and one more.
    Layout layout_with(const Fields& added) const {
      std::array<int32_t, kFields> least{};
      std::array<int32_t, kFields> most{};
      for (size_t rank = 0; rank < size; ++rank) {
        const Fields fields = read(rank);
        for (size_t i = 0; i < kFields; ++i) {
          least[i] = std::min(least[i], static_cast<int32_t>(fields[i] - added[i]));
          most[i] = std::max(most[i], static_cast<int32_t>(fields[i] - added[i]));
        }
      }
      Layout fitted;
      for (size_t i = 0; i < kFields; ++i) {
        const uint32_t range = int64_t{most[i]} - least[i];
        fitted.widths[i] = std::min<int>(std::bit_width(range) + (i < kGrowing ? kRoomToGrow : 0), 32);
        const uint32_t lowest = added[i] + least[i];
        const uint32_t mask = (uint64_t{1} << fitted.widths[i]) - 1;
        const uint32_t spare = mask - range;
        // A round base suits a field of random bits for good. Failing that, each end gets half of the spare.
        const uint32_t below = (lowest & mask) <= spare ? lowest & mask : spare / 2;
        fitted.bases[i] = lowest - (i < kGrowing ? std::min(lowest, spare / 8) : below);
      }
      return fitted;
    }
    [[gnu::noinline]] void lay_out_for(const Fields& added) {
      Group old{.layout = std::exchange(layout, layout_with(added)), .stride = stride};
      stride = std::accumulate(layout.widths.begin(), layout.widths.end(), 7) / 8;
      old.rows = allocate(std::max<size_t>(room, kStep));
      for (size_t rank = 0; rank < size; ++rank) layout.write(old.read(rank), row(rank));
    }
  };

  static size_t half(uint32_t place) { return place / 64 % 2; }
  static uint64_t bit(uint32_t place) { return uint64_t{1} << place % 64; }
  static uint64_t little_endian(uint64_t word) {
    return std::endian::native == std::endian::little ? word : __builtin_bswap64(word);
  }
  const Group* group_of(uint32_t place) const {
    return place / kGroupSize < groups_.size() ? &groups_[place / kGroupSize] : nullptr;
  }

  uint32_t places_;
  std::vector<Group> groups_;  // none until the first row
};

}  // namespace tidemesh::table
