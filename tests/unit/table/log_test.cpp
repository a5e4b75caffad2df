#include "table/log.hpp"

#include <gtest/gtest.h>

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
      entry.version += random.below(2) == 0 ? any_below(random, 32) : 0 - any_below(random, 32);
      entry.phone = random.below(2) == 0 ? kFirmHolder : tag_of(Mac::of(random.next()));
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

TEST(Log, ShowsItsTailOnlyIfNoRecordIsMissingOrNamesAPhone) {
  Log log;
  const auto add = [&](const Log::Entry& entry) {
    log.add(entry);
    log.advance(entry.seq);
  };
  const auto tail = [&](Mark mark) {
    Log::Entries shown;
    const bool whole = log.all_back_to(mark, [&](const Log::Entry& entry) {
      shown.insert(shown.begin(), entry);
      return true;
    });
    EXPECT_TRUE(!whole || shown == log.after(mark));
    return whole;
  };
  add({5, 50, 100});
  add({6, 60, 98});
  EXPECT_TRUE(tail(4));
  EXPECT_FALSE(tail(3));
  add({8, 80, 101});
  EXPECT_FALSE(tail(6));
  add({9, 90, 101, tag_of(Mac::of(1))});
  EXPECT_FALSE(tail(8));
  add({10, 100, 103});
  EXPECT_TRUE(tail(9));
  log.advance(11);
  EXPECT_FALSE(tail(9));
}

}  // namespace
}  // namespace tidemesh::table
