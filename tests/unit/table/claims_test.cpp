#include "table/claims.hpp"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <map>

namespace tidemesh::table {
namespace {

using enum Claim::State;

constexpr Time kNow = Time{} + 1h;
constexpr Ipv4 kAddress{0x64400005};

Mac phone(uint8_t number) { return {{2, 0, 0, 0, 0, number}}; }

Claim claim(uint8_t number, Claim::State state, Stamp granted, Stamp renewed = 0, Seconds lease = 1h) {
  return {until_for(kNow, lease), kAddress, granted, std::max(granted, renewed), 0, phone(number), state};
}

Claims empty_table() {
  return Claims([](Anchor anchor) { return RouterId{mix(anchor)}; });
}

struct Sourced {
  Claim record;
  LogId log;
  Mark seq;
};

// Few values for each field, so that records collide in every way.
std::vector<Sourced> any_records() {
  const auto pick = [](int count) { return *rc::gen::resize(100, rc::gen::inRange(0, count)); };
  std::vector<Sourced> records(pick(12) + 1);
  Mark seq = 0;
  for (Sourced& each : records) {
    const Stamp granted = 1 + pick(2);
    each = {
        claim(pick(2), static_cast<Claim::State>(pick(5)), granted, granted + pick(3), 10min * (1 + pick(3))),
        {static_cast<Anchor>(pick(3)), kGrants},
        ++seq};
    each.record.address.value += pick(2);
    each.record.recalled = !each.record.ended() && pick(4) == 0;
  }
  return records;
}

// What a router would answer, for every address and phone, now and as leases run out.
auto answers(const Claims& claims) {
  std::vector<std::tuple<bool, bool, bool, Stamp, bool>> all;
  for (const Ipv4 address : {kAddress, Ipv4{kAddress.value + 1}}) {
    for (const uint8_t number : {0, 1}) {
      const Standing standing(claims.at(address), phone(number), kNow);
      const Claim own = standing.own.value_or(Claim{});
      all.emplace_back(standing.holds(), standing.loses(), standing.barred(), own.granted, own.firm());
    }
  }
  return all;
}

Claims merged(const std::vector<Sourced>& records) {
  Claims claims = empty_table();
  for (const auto& [record, log, seq] : records) claims.merge(record, log, seq);
  return claims;
}

TEST(Merge, OrderAndRepetitionChangeNoAnswer) {
  EXPECT_TRUE(rc::check([] {
    for (int round = 0; round < 50; ++round) {
      const std::vector<Sourced> records = any_records();
      std::vector<Sourced> shuffled = records;
      shuffled.insert(shuffled.end(), records.begin(), records.begin() + records.size() / 2);
      Random random(*rc::gen::arbitrary<uint64_t>());
      for (size_t i = shuffled.size(); i > 1; --i) std::swap(shuffled[i - 1], shuffled[random.below(i)]);
      RC_ASSERT(answers(merged(records)) == answers(merged(shuffled)));
    }
  }));
}

TEST(Merge, SurvivorsOfAnyPartStandForThatPart) {
  EXPECT_TRUE(rc::check([] {
    for (int round = 0; round < 50; ++round) {
      const std::vector<Sourced> records = any_records();
      const auto middle = records.begin() + records.size() / 2;
      Claims part = empty_table();
      std::map<Claims::Position, Sourced> placed;
      for (const Sourced& each : std::span(records.begin(), middle)) {
        if (const auto position = part.merge(each.record, each.log, each.seq)) placed[*position] = each;
      }
      std::vector<Sourced> rest(middle, records.end());
      for (const auto& [position, each] : placed) {
        if (part.find(position, each.log, each.seq) != nullptr) rest.push_back(each);
      }
      RC_ASSERT(answers(merged(records)) == answers(merged(rest)));
    }
  }));
}

TEST(Winner, FirmThenOlderThenLowerPhoneAndLiveBeforeRecalled) {
  EXPECT_TRUE(outranks(claim(9, firm, 50), claim(1, tentative, 10)));
  EXPECT_TRUE(outranks(claim(9, firm, 10), claim(1, firm, 50)));
  EXPECT_TRUE(outranks(claim(1, firm, 10), claim(2, firm, 10)));
  Claim from_disk = claim(1, firm, 10);
  from_disk.recalled = true;
  EXPECT_TRUE(outranks(claim(9, tentative, 50), from_disk));
}

TEST(Merge, RivalsStandSideBySide) {
  const Claims claims = merged({{claim(1, firm, 10), {1}, 1}, {claim(2, firm, 20), {2}, 1}});
  EXPECT_TRUE(Standing(claims.at(kAddress), phone(1), kNow).holds());
  EXPECT_TRUE(Standing(claims.at(kAddress), phone(2), kNow).loses());
}

TEST(Merge, ARevocationOutlastsLaterRenewals) {
  const Claims claims = merged({{claim(1, revoked, 10, 20), {1}, 1}, {claim(1, firm, 10, 99), {2}, 1}});
  EXPECT_TRUE(Standing(claims.at(kAddress), phone(1), kNow).barred());
}

TEST(Merge, AReleaseEndsOnlyTheRenewalsThatItKnew) {
  const Sourced release{claim(1, released, 10, 20), {1}, 1};
  EXPECT_FALSE(
      Standing(merged({release, {claim(1, firm, 10, 20), {2}, 1}}).at(kAddress), phone(1), kNow).own);
  EXPECT_TRUE(Standing(merged({release, {claim(1, firm, 10, 21), {2}, 1}}).at(kAddress), phone(1), kNow).own);
}

TEST(Merge, ARenewalWithALaggingStampIsNotShortened) {
  const Claims claims =
      merged({{claim(1, firm, 10, 20, 60min), {1}, 1}, {claim(1, firm, 10, 99, 10min), {2}, 1}});
  EXPECT_TRUE(Standing(claims.at(kAddress), phone(1), kNow + 59min).holds());
  EXPECT_FALSE(Standing(claims.at(kAddress), phone(1), kNow + 61min).holds());
}

TEST(Claims, IndexesSurviveGrowthAndSweeps) {
  Claims claims = empty_table();
  for (uint32_t i = 0; i < 1000; ++i) {
    Claim record = claim(i % 250, firm, 1, 1, i % 2 == 0 ? 10s : 3600s);
    record.address.value += i;
    claims.merge(record, {1}, i + 1);
  }
  EXPECT_EQ(claims.of(phone(4)).size(), 4U);
  EXPECT_EQ(claims.sweep(kNow + 1min, 1).size(), 500U);
  EXPECT_EQ(claims.size(), 500U);
  EXPECT_TRUE(claims.of(phone(4)).empty());
  EXPECT_EQ(claims.of(phone(5)).size(), 4U);
  EXPECT_EQ(claims.at({kAddress.value + 7}).size(), 1U);
}

}  // namespace
}  // namespace tidemesh::table
