#include "trial.hpp"

namespace tidemesh::lab {
namespace {

// Two phones stand at that router. Phone 0 has two connections, which overlap and cover 20 s, and each gets 8
// kbit a second. Phone 1 has one for the same 20 s, which gets 4 kbit a second until `fed_until`.
Service two_phones_at(RouterIndex router, Duration fed_until) {
  Trial trial(2, R"({"t": 0, "do": "download", "phone": 0, "seconds": 20}
{"t": 0, "do": "download", "phone": 1, "seconds": 20}
{"t": 10, "do": "download", "phone": 0, "seconds": 10})");
  trial.scenario.routers[0].uplink = true;
  for (const PhoneIndex phone : {0, 1}) trial.stands(-1s, phone, router);
  const auto feed = [&](uint32_t step, Duration from, Duration to, uint32_t bytes) {
    for (Duration t = from; t < to; t += 1s) trial.record.deliveries.push_back({t, router, step, bytes});
  };
  feed(0, 0s, 20s, 1000);
  feed(1, 0s, fed_until, 500);
  feed(2, 10s, 20s, 1000);
  return trial.verdict().service;
}

TEST(GoodputByPhone, AddsUpAPhonesConnectionsAndGivesItOneShareOfTheOptimum) {
  const Goodput goodput = two_phones_at(1, 20s).phone_download.value_or(Goodput{});
  EXPECT_EQ(goodput.phones, 2);
  EXPECT_DOUBLE_EQ(goodput.got.total, 12 + 4);
  EXPECT_DOUBLE_EQ(goodput.got.min, 4);
  EXPECT_NEAR(goodput.optimum.min, 955, 0.01);
  EXPECT_NEAR(goodput.optimum.total, 1910, 0.01);
  EXPECT_DOUBLE_EQ(goodput.advantage.value_or(Spread{}).max, 3);
}

TEST(GoodputByPhone, APhoneStarvesAfterTenSecondsWithNothing) {
  EXPECT_EQ(two_phones_at(1, 12s).phone_download.value_or(Goodput{}).starved, 0);
  EXPECT_EQ(two_phones_at(1, 11s).phone_download.value_or(Goodput{}).starved, 1);
}

TEST(GoodputByPhone, LeavesOutPhonesThatNothingLimits) { EXPECT_FALSE(two_phones_at(0, 20s).phone_download); }

}  // namespace
}  // namespace tidemesh::lab
