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

}  // namespace
}  // namespace tidemesh::table
