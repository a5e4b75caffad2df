#include <gtest/gtest.h>

#include <map>
#include <memory>

#include "base/address.hpp"
#include "base/bytes.hpp"
#include "base/random.hpp"
#include "base/round_trip.hpp"
#include "base/timer.hpp"
#include "base/token_bucket.hpp"

namespace tidemesh {
namespace {

TEST(Address, TextGoesBothWays) {
  for (const std::string text : {"100.64.0.0/14", "0.0.0.0/0", "2001:db8::/46", "10.0.0.1/32"}) {
    EXPECT_EQ(to_string(parse_prefix(text).value_or(Prefix{.length = 99})), text);
  }
  EXPECT_EQ(to_string(parse_mac("02-AB-cd-00-00-01").value_or(Mac{})), "02:ab:cd:00:00:01");
}

TEST(RoundTrip, FollowsSamplesAndBacksOff) {
  RoundTrip trip(20ms);
  EXPECT_EQ(trip.timeout(), 60ms);
  trip.sample(400ms);
  EXPECT_EQ(trip.timeout(), 1200ms);
  for (int i = 0; i < 50; ++i) trip.sample(400ms);
  EXPECT_EQ(trip.timeout(0), 410ms);
  EXPECT_EQ(trip.timeout(2), 1640ms);
  EXPECT_EQ(trip.timeout(1000), RoundTrip::kLongestBackoff);
  EXPECT_EQ(RoundTrip(10s).timeout(3), 30s);
}

TEST(Address, BadTextIsRefused) {
  for (const char* text :
       {"100.64.0.1/14", "100.64.0.0/33", "100.64.0.0", "100.64.0.0/", "100.64/14", "::/-1"}) {
    EXPECT_FALSE(parse_prefix(text)) << text;
  }
  EXPECT_FALSE(parse_mac("02:ab:cd:00:00:0g"));
}

TEST(Reader, ReadingPastTheEndFailsForGood) {
  Writer out;
  out.varint(UINT32_MAX).u16(7);
  Reader in(out.bytes());
  EXPECT_EQ(in.varint(), UINT32_MAX);
  EXPECT_EQ(in.u32(), 0U);
  EXPECT_EQ(in.u8(), 0U);
  EXPECT_FALSE(in.ok());
}

TEST(Timer, RunsInOrderAndEndsWithItsOwner) {
  Timers timers;
  std::string ran;
  auto first = std::make_unique<Timer>();
  auto second = std::make_unique<Timer>();
  Timer third;
  third.set(timers, Time{} + 2s, [&] { ran += "3"; });
  first->set(timers, Time{} + 1s, [&] {
    first.reset();
    second.reset();
    ran += "1";
  });
  second->set(timers, Time{} + 1s, [&] { ran += "2"; });
  timers.run(Time{} + 2s);
  EXPECT_EQ(ran, "13");
  EXPECT_EQ(timers.next(), kNever);
}

TEST(Timer, KeepsItsOrderThroughAnySettingAndCancelling) {
  Timers timers;
  Random random(1);
  std::array<Timer, 64> all;
  std::map<size_t, std::pair<Time, int>> pending;
  std::vector<std::pair<Time, int>> ran;
  for (int step = 0; step < 2000; ++step) {
    const size_t which = random.below(all.size());
    const std::pair set{Time{} + 1s * random.below(20), step};
    all.at(which).set(timers, set.first, [&ran, set] { ran.push_back(set); });
    pending[which] = set;
    if (step % 3 != 0) continue;
    const size_t cancelled = random.below(all.size());
    all.at(cancelled).cancel();
    pending.erase(cancelled);
  }
  std::vector<std::pair<Time, int>> expected;
  for (const auto& [which, set] : pending) {
    EXPECT_EQ(all.at(which).due(), set.first);
    expected.push_back(set);
  }
  std::ranges::sort(expected);
  timers.run(Time{} + 1min);
  EXPECT_EQ(ran, expected);
}

TEST(Timer, ASilenceWaitsForTheInputFromBeforeItsDeadline) {
  Timers timers;
  std::string ran;
  Timer silence;
  Timer plain;
  silence.set(timers.silences, Time{} + 2s, [&] { ran += "s"; });
  plain.set(timers, Time{} + 3s, [&] { ran += "p"; });
  timers.run(Time{} + 9s, Time{} + 1s);
  EXPECT_EQ(ran, "p");
  EXPECT_EQ(timers.next(), Time{} + 2s);
  timers.run(Time{} + 9s, Time{} + 2s);
  EXPECT_EQ(ran, "ps");
}

TEST(TokenBucket, AnOverdraftIsPaidBack) {
  TokenBucket bucket(10, 5);
  const Time start = Time{} + 1h;
  bucket.spend(start, 15);
  EXPECT_FALSE(bucket.try_spend(start + 1s));
  EXPECT_EQ(bucket.ready_at(start, 5), start + 1500ms);
  EXPECT_DOUBLE_EQ(bucket.available(start + 1h), 5);
}

}  // namespace
}  // namespace tidemesh
