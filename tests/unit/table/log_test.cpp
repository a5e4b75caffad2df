#include "table/log.hpp"

#include <gtest/gtest.h>

#include "table/recent_moves.hpp"

namespace tidemesh::table {
namespace {

// Of any size, with the small ones as likely as the large.
uint32_t any_below(Random& random, int bits) { return random.below(uint64_t{1} << random.below(bits + 1)); }

TEST(Log, GivesBackItsEntriesHoweverFarApartTheyAre) {
  Random random(1);
  for (int round = 0; round < 2000; ++round) {
    Log log;
    Log::Entries added;
    for (Log::Entry entry{.seq = any_below(random, 31)}; added.size() < 30 && entry.seq < 1U << 31;) {
      entry.seq += 1 + any_below(random, 30);
      entry.index = random.below(Pool::kMaxSize);
      log.add(entry);
      added.push_back(entry);
      if (random.below(8) != 0) continue;
      added.erase(added.begin() + random.below(added.size()));
      log.replace(added, random.below(2));
    }
    ASSERT_TRUE(log.after(0) == added);
    for (auto first = added.begin(); first != added.end(); ++first) {
      ASSERT_TRUE(log.after(first->seq - 1, 1) == Log::Entries{*first});
      ASSERT_TRUE(log.after(first->seq) == Log::Entries(first + 1, added.end()));
    }
  }
}

TEST(RecentMoves, ShowsATailOnlyWhileAllOfItIsThere) {
  RecentMoves recent;
  const auto tail = [&](Anchor origin, Mark mark) -> std::optional<std::vector<Mark>> {
    std::vector<Mark> shown;
    if (!recent.back_to(origin, mark, [&](const Move& move) { shown.push_back(move.seq); }))
      return std::nullopt;
    return shown;
  };
  recent.add({.anchor = 1, .seq = 5});
  for (int i = 0; i < 4; ++i) recent.grow_older();
  recent.add({.anchor = 2, .seq = 1});
  recent.add({.anchor = 1, .seq = 8});
  recent.advance(1, 9);
  EXPECT_EQ(tail(1, 0), (std::vector<Mark>{8, 5}));
  recent.grow_older();
  EXPECT_FALSE(tail(1, 4));
  EXPECT_EQ(tail(1, 5), std::vector<Mark>{8});
  EXPECT_EQ(tail(1, 8), std::vector<Mark>{});
  recent.on_filled_in(1);
  EXPECT_FALSE(tail(1, 5));
  for (Mark seq = 1; seq <= RecentMoves::kMost; ++seq) recent.add({.anchor = 3, .seq = seq});
  EXPECT_FALSE(tail(2, 0));
  EXPECT_EQ(tail(3, 0).value_or(std::vector<Mark>()).size(), RecentMoves::kMost);
}

}  // namespace
}  // namespace tidemesh::table
