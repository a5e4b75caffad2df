#include "table/claims.hpp"

#include <gtest/gtest.h>
#include <rapidcheck.h>

namespace tidemesh::table {
namespace {

using enum Claim::State;

constexpr Time kNow = Time{} + 1h;
constexpr Ipv4 kAddress{0x64400005};
const Pool kPool{Prefix::of(Ipv4{0x64400000}, 20)};

Mac phone(uint8_t number) { return {{2, 0, 0, 0, 0, number}}; }

Claim claim(uint8_t number, Claim::State state, Stamp generation, Stamp renewed = 0, Seconds lease = 1h) {
  return {until_for(kNow, lease), kAddress, generation, std::max(generation, renewed), 0,
          phone(number),          state};
}

Claims empty_table() {
  return Claims(kPool, kNow, [](Anchor anchor) { return RouterId{mix(anchor)}; });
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
    const Stamp generation = 1 + pick(2);
    each = {claim(pick(2), static_cast<Claim::State>(pick(4)), generation, generation + 100 * pick(3)),
            {static_cast<Anchor>(pick(3)), kGrants},
            ++seq};
    each.record.address.value += pick(2);
    each.record.nonce = pick(2);
    // An ending lasts as long as the records that it ends.
    Claim& record = each.record;
    if (record.ended()) record.ended_at = record.renewed;
    record.until = until_for(kNow, record.ended() ? 30min : 10min * (1 + pick(3)));
    if (record.until < until_for(kNow, 30min) && pick(2) == 0)
      record.deadline = {static_cast<Era>(1 + pick(2)), static_cast<Stamp>((record.until - kNow) / Ticks(1))};
    record.doubted = record.recalled() && pick(2) == 0;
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
      all.emplace_back(standing.wins(), standing.unclaimed(), standing.barred(), own.generation, own.firm());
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
      for (const Sourced& each : std::span(records.begin(), middle))
        part.merge(each.record, each.log, each.seq);
      std::vector<Sourced> rest(middle, records.end());
      for (const Sourced& each : std::span(records.begin(), middle)) {
        if (const auto kept = part.find(each.record.address, each.log, each.seq))
          rest.push_back({*kept, each.log, each.seq});
      }
      RC_ASSERT(answers(merged(records)) == answers(merged(rest)));
    }
  }));
}

TEST(Merge, ARecordSupersedesAnotherNonceOnlyIfThatWasGrantedEarlierInRealTime) {
  for (const Claim::State state : {firm, declined, revoked}) {
    Claim longer = claim(1, state, 10, 900);
    longer.length = 1h;
    longer.until = until_for(kNow, 1h);
    Claim lower = claim(1, tentative, 10, 500);
    lower.nonce = 1;
    lower.length = 2min;
    lower.until = until_for(kNow - 1min, 2min);
    EXPECT_TRUE(supersedes(longer, lower));
    lower.until = until_for(kNow + 1s, 2min);
    EXPECT_FALSE(supersedes(longer, lower));
    longer.extend_to(kNow + 2h);
    EXPECT_FALSE(supersedes(longer, lower));
  }
}

TEST(Merge, RivalsStandSideBySide) {
  const Claims claims = merged({{claim(1, firm, 20), {1}, 1}, {claim(2, firm, 10), {2}, 1}});
  EXPECT_TRUE(Standing(claims.at(kAddress), phone(1), kNow).wins());
  EXPECT_TRUE(Standing(claims.at(kAddress), phone(2), kNow).barred());
}

TEST(Merge, ARecalledClaimLosesToARunningOneOfItsKindButBeatsATentativeOne) {
  Claim recalled = claim(1, firm, 20);
  recalled.deadline = {7, 9000};
  EXPECT_TRUE(outranks(claim(2, firm, 10), recalled));
  EXPECT_TRUE(outranks(recalled, claim(2, tentative, 30)));
}

TEST(Merge, AnEndingEndsOnlyTheRenewalsThatItKnew) {
  const Sourced ending{claim(1, revoked, 10, 20), {1}, 1};
  EXPECT_FALSE(Standing(merged({ending, {claim(1, firm, 10, 20), {2}, 1}}).at(kAddress), phone(1), kNow).own);
  EXPECT_TRUE(Standing(merged({ending, {claim(1, firm, 10, 21), {2}, 1}}).at(kAddress), phone(1), kNow).own);
}

TEST(Merge, ADeclineAlsoEndsARenewalThatHadWaitedButNoNewLease) {
  Claim decline = claim(1, declined, 10, 20);
  decline.ended_at = 100;
  Claim renewal = claim(1, firm, 10, 120);
  EXPECT_TRUE(supersedes(decline, renewal));
  ++renewal.renewed;
  EXPECT_FALSE(supersedes(decline, renewal));
  Claim fresh = claim(1, tentative, 10, 100, 2min);
  fresh.nonce = 1;
  EXPECT_FALSE(supersedes(decline, fresh));
}

TEST(Merge, ARenewalWithALaggingStampIsNotShortened) {
  const Claims claims =
      merged({{claim(1, firm, 10, 20, 60min), {1}, 1}, {claim(1, firm, 10, 99, 10min), {2}, 1}});
  EXPECT_TRUE(Standing(claims.at(kAddress), phone(1), kNow + 59min).wins());
  EXPECT_FALSE(Standing(claims.at(kAddress), phone(1), kNow + 61min).wins());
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

auto sorted(auto claims) {
  std::ranges::sort(claims, {}, [](const Claim& c) { return std::pair(c.address, c.generation); });
  return std::vector<Claim>(claims.begin(), claims.end());
}

// Over months, so that packed times wrap. No record here supersedes another, so a plain list is the model.
TEST(Claims, EveryRecordComesBackExactlyWhetherItPacksOrNot) {
  Random random(1);
  Claims claims = empty_table();
  std::vector<Sourced> model;
  const auto modelled = [&](auto wanted) {
    std::vector<Claim> found;
    for (const Sourced& each : model) {
      if (wanted(each.record)) found.push_back(each.record);
    }
    return sorted(found);
  };
  Time now = kNow;
  for (Mark seq = 1; seq < 5000; ++seq) {
    Claim record = claim(random.below(40), static_cast<Claim::State>(random.below(4)), seq);
    record.address = kPool.at(2 + random.below(300));
    record.until = now + random.between(1us, 15 * 24h);
    if (seq % 4 != 0) record.until = std::chrono::ceil<std::chrono::milliseconds>(record.until);
    record.renewed += random.below(40'000'000);
    record.nonce = random.below(1 << Claim::kNonceBits);
    record.ended_at = record.ended() ? record.renewed + 1 : 0;
    if (!record.ended() && seq % 3 == 0) record.deadline = {1 + seq % 7, record.renewed + 1};
    record.doubted = record.recalled() && seq % 2 == 0;
    record.length = seq % 5 == 0 ? 10min : 60min;
    model.push_back({record, {static_cast<Anchor>(random.below(kMaxAnchors)), kLanes[seq % 2 * 2]}, seq});
    ASSERT_TRUE(claims.merge(record, model.back().log, seq));

    now += seq % 1000 == 0 ? 14 * 24h : 30min;
    for (const Claim& freed : claims.sweep(now, 4)) {
      ASSERT_LE(freed.until, now);
      ASSERT_EQ(std::erase_if(model, [&](const Sourced& each) { return each.record == freed; }), 1U);
    }
    ASSERT_EQ(claims.size(), model.size());
    ASSERT_EQ(sorted(claims.at(record.address)),
              modelled([&](const Claim& c) { return c.address == record.address; }));
    ASSERT_EQ(sorted(claims.of(record.phone)),
              modelled([&](const Claim& c) { return c.phone == record.phone; }));
    if (seq % 50 != 0) continue;
    for (const Sourced& each : model)
      ASSERT_EQ(claims.find(each.record.address, each.log, each.seq), each.record);
    std::vector<Claim> sliced;
    for (const uint32_t number : {0, 1, 2, 3})
      std::ranges::copy(claims.slice(number, 4), std::back_inserter(sliced));
    ASSERT_EQ(sorted(sliced), modelled([](const Claim&) { return true; }));
  }
}

TEST(Claims, ARecordIsFoundByItsNumberThoughAnotherSharesItsTag) {
  const Claims claims = merged({{claim(1, firm, 10), {1}, 1}, {claim(2, firm, 20), {1}, 1 + (1 << 16)}});
  EXPECT_EQ(claims.find(kAddress, {1}, 1), claim(1, firm, 10));
  EXPECT_EQ(claims.find(kAddress, {1}, 1 + (1 << 16)), claim(2, firm, 20));
  EXPECT_FALSE(claims.find(kAddress, {1}, 2));
}

TEST(Merge, OfTwoCopiesInOneLogTheLaterStands) {
  const Claims claims = merged({{claim(1, firm, 10), {1}, 127}, {claim(1, firm, 10), {1}, 128}});
  EXPECT_FALSE(claims.find(kAddress, {1}, 127));
  EXPECT_TRUE(claims.find(kAddress, {1}, 128));
}

TEST(Winner, FirmThenHigherGenerationThenLowerPhone) {
  EXPECT_TRUE(outranks(claim(9, firm, 10), claim(1, tentative, 50)));
  EXPECT_TRUE(outranks(claim(9, firm, 50), claim(1, firm, 10, 99)));
  EXPECT_TRUE(outranks(claim(1, firm, 10), claim(2, firm, 10, 99)));
}

TEST(Merge, AReleaseDoesNotEndALaterDiscoverWhoseClockLags) {
  Claim later = claim(1, firm, 10, 11, 61min);
  later.nonce = 5;
  const Claims claims = merged({{claim(1, revoked, 10, 99), {1}, 1}, {later, {2}, 1}});
  EXPECT_TRUE(Standing(claims.at(kAddress), phone(1), kNow).wins());
}

TEST(Merge, APhoneThatReconnectsLeavesOneRecord) {
  Claim later = claim(1, firm, 10, 300, 61min);
  later.nonce = 5;
  EXPECT_EQ(merged({{claim(1, firm, 10), {1}, 1}, {later, {2}, 1}}).at(kAddress), ClaimList{later});
}

TEST(Merge, ACopyLastsAsLongAsTheLongest) {
  const Claim longer = claim(1, firm, 10, 20, 60min);
  const Claim shorter = claim(1, firm, 10, 20, 10min);
  for (const Anchor first : {1, 2}) {
    const Anchor second = 3 - first;
    EXPECT_EQ(merged({{longer, {first}, 1}, {shorter, {second}, 1}}).at(kAddress), ClaimList{longer});
    EXPECT_EQ(merged({{shorter, {first}, 1}, {longer, {second}, 1}}).at(kAddress), ClaimList{longer});
  }
}

}  // namespace
}  // namespace tidemesh::table
