#pragma once

#include <bit>

#include "core/exit_tables.hpp"

namespace tidemesh::table {

// The borders by which a phone may have flows, in the order in which they were listed. Every location carries
// it, so a border goes by a short name, and a name stands for all the borders that have it.
class ExitList {
 public:
  using Name = uint16_t;
  static constexpr int kNameBits = 12;
  static constexpr size_t kMost = Stops::kMost;
  // Stands for all borders, in a list that has no room for one.
  static constexpr Name kEvery = (1 << kNameBits) - 1;

  static Name name_of(ExitId border) { return (border ^ border >> kNameBits) % (kEvery - 1) + 1; }

  ExitList() = default;
  // The first name is in the lowest bits.
  explicit ExitList(uint64_t bits) : bits_(bits) {}

  uint64_t bits() const { return bits_; }
  size_t size() const { return (std::bit_width(bits_) + kNameBits - 1) / kNameBits; }
  Name operator[](size_t place) const { return bits_ >> place * kNameBits & kNameMask; }
  bool has(Name name) const {
    for (size_t place = 0; place < size(); ++place) {
      if ((*this)[place] == name) return true;
    }
    return false;
  }
  void push_back(Name name) { bits_ |= uint64_t{name} << size() * kNameBits; }

  auto operator<=>(const ExitList&) const = default;

 private:
  static constexpr Name kNameMask = (1 << kNameBits) - 1;

  static_assert(kMost * kNameBits <= 64);

  uint64_t bits_ = 0;
};

}  // namespace tidemesh::table
