#include "table/packed_rows.hpp"

#include <gtest/gtest.h>

#include <map>

#include "base/random.hpp"

namespace tidemesh::table {
namespace {

using Row = std::array<uint32_t, 5>;
using Listed = std::vector<std::pair<uint32_t, Row>>;

TEST(PackedRows, HoldsWhatAMapHoldsHoweverItsFieldsSpreadOrWrapRound) {
  constexpr uint32_t kPlaces = 300;
  Random random(1);
  for (int round = 0; round < 100; ++round) {
    PackedRows<Row> packed(kPlaces);
    std::map<uint32_t, Row> plain;
    Row centres{0, UINT32_MAX, 1U << 31, 12345, static_cast<uint32_t>(random.next())};
    Row spreads;
    std::ranges::generate(spreads, [&] { return random.below(33); });
    for (int step = 0; step < 4000; ++step) {
      const auto place = static_cast<uint32_t>(random.below(kPlaces));
      // It fills, and then empties.
      if (random.chance((step - 1500) / 1000.0)) {
        packed.erase(place);
        plain.erase(place);
      } else {
        Row& row = plain[place];
        for (size_t i = 0; i < row.size(); ++i) row[i] = centres[i] - random.below(uint64_t{1} << spreads[i]);
        packed.set(place, row);
        ++centres[0];
      }
      const auto sought = static_cast<uint32_t>(random.below(kPlaces + 200));
      ASSERT_EQ(packed.find(sought), plain.contains(sought) ? std::optional(plain[sought]) : std::nullopt);
      if (step % 50 != 0) continue;
      const auto [first, end] = std::minmax(place, sought);
      Listed visited;
      packed.for_each(first, end, [&](uint32_t at, const Row& row) { visited.emplace_back(at, row); });
      ASSERT_EQ(visited, Listed(plain.lower_bound(first), plain.lower_bound(end)));
    }
  }
}

}  // namespace
}  // namespace tidemesh::table
