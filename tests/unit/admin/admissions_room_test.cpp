// The bound on admissions' bytes must not be met before the one on their number.
#include <gtest/gtest.h>

#include "records/admissions.hpp"
#include "support/lone_set.hpp"

namespace tidemesh::test {
namespace {

// Each is given by two routers in turn, with no time server.
TEST(RoomForAdmissions, EveryPhoneCanBeAdmittedAgainAtAnotherRouter) {
  using records::RecordSet;
  LoneSet holder;
  for (const uint32_t id : {0xff'fff0, 0xff'fff1}) {
    LoneSet giver(RouterId::first_of(id).value);
    giver.hear(holder);
    giver.set.consult_wall_clock(Seconds(1'800'000'000), false);
    EXPECT_TRUE(admit(giver.set, visitor(1), 30 * 24h));
    holder.hear(giver);
  }
  const std::vector<records::Record> both = holder.all();
  ASSERT_EQ(both.size(), 2U);
  EXPECT_LE(both[0].value.size() * records::kMostAdmissions, RecordSet::kMost[RecordSet::admissions].bytes);
  EXPECT_LE(both[1].value.size() * records::kMostAdmissions, RecordSet::kMost[RecordSet::overruled].bytes);
  EXPECT_LE(records::kMostAdmissions, RecordSet::kMost[RecordSet::overruled].records);
}

TEST(RoomForAdmissions, TheFileOfAFullRouterStaysSmallEnoughToBeRead) {
  constexpr size_t kCount =
      records::RecordSet::kMost[records::RecordSet::admissions].bytes / records::kLongestValue;
  LoneSet router;
  records::ExpiringFile file(router.set, {});
  size_t size = 0;
  for (uint32_t step = 0; step < 2 * kCount; ++step) {
    if (step == kCount) file.on_found({});
    std::string value(records::kLongestValue, '\0');
    value.back() = static_cast<char>(step);
    ASSERT_TRUE(router.set.merge({.name = {records::Kind::admission, uint64_t{step % kCount} << 24},
                                  .version = 1 + step,
                                  .ends = 1000,
                                  .value = value}));
    if (const auto write = file.next_write()) size = (write->replaces ? 0 : size) + write->bytes.size();
    ASSERT_LE(size, records::ExpiringFile::kLargest);
  }
}

}  // namespace
}  // namespace tidemesh::test
