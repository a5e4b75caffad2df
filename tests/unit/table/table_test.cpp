#include "table/table.hpp"

#include <gtest/gtest.h>

#include "support/claims.hpp"
#include "support/network.hpp"
#include "table/runs.hpp"

namespace tidemesh::table {
namespace {

constexpr Mac kPhone{{2, 0, 0, 0, 0, 1}};

// One router's table. In every replica, anchor 1 is the replica that records are copied from.
struct Replica : Table::Observer {
  explicit Replica(Time start = Time{} + 1h, RouterId id = {5})
      : context(test::default_settings(), host, id, 1, start),
        table(
            context, [](Anchor anchor) { return RouterId{anchor}; }, *this) {}

  void on_claim_merged(const Claim&, Anchor) override {}
  void on_claim_freed(const Claim&) override { ++freed; }
  void on_moved(Ipv4, Location, Location) override {}
  void on_outdated(const Move&, Location) override { ++outdated; }
  void on_published(Lane) override {}

  Ipv4 address(uint32_t number) const { return context.settings.pool.at(2 + number); }
  void lease(uint32_t number, Seconds length = 1h) {
    table.publish(test::grant(table, context.now, kPhone, address(number), length));
  }
  void renew(uint32_t number) {
    Claim record = table.claims().at(address(number))[0];
    record.renewed = table.clock().now();
    record.until = until_for(context.now, 1h);
    table.publish(record);
  }
  void run(Duration duration) {
    for (const Time end = context.now + duration; context.now < end;)
      context.now = std::min(end, table.poll());
  }

  // Copies one of this replica's own logs over the wire, and returns the bytes that it took.
  size_t send(Replica& to, Lane lane, size_t room = 1100, bool brief = false) const {
    size_t bytes = 0;
    for (Run run; to.table.mark({1, lane}) < table.mark({kSelf, lane});) {
      Writer out;
      const Codec codec = table.start_writing(out);
      table.read({kSelf, lane}, to.table.mark({1, lane}), 200, run);
      RunWriter writer(codec, out, room);
      EXPECT_TRUE(writer.write(kSelf, run, {.shared = brief ? &table.claims() : nullptr}));
      writer.finish();
      EXPECT_LE(out.size(), room);
      bytes += out.size();
      Reader in(out.bytes());
      const Codec reading = to.table.start_reading(in);
      RunReader reader(reading, in);
      EXPECT_EQ(reader.read_name(), (LogId{kSelf, lane}));
      const bool whole = reader.read(run, &to.table.claims());
      EXPECT_TRUE(reader.ok() && reader.empty());
      if (!whole) break;
      to.table.append(1, run);
    }
    return bytes;
  }

  test::RecordingHost host;
  Context context;
  Table table;
  int freed = 0;
  int outdated = 0;
};

TEST(Table, LogsCrossInSmallPacketsWhole) {
  Replica from;
  Replica to;
  for (uint32_t i = 0; i < 500; ++i) {
    from.lease(i);
    from.table.publish_location(from.address(i), 0);
  }
  from.send(to, kGrants, 100);
  from.send(to, kLocations, 100);
  for (uint32_t i = 0; i < 500; ++i) {
    EXPECT_TRUE(to.table.standing(kPhone, to.address(i)).wins());
    EXPECT_EQ(to.table.location(to.address(i)).anchor, 1);
  }
}

TEST(Table, TravelNeverShortensALease) {
  Replica from;
  Replica to(Time{} + 99h);
  from.lease(0, 100s);
  from.run(10'100ms);
  from.send(to, kGrants);
  const Duration here = from.table.claims().at(from.address(0))[0].until - from.context.now;
  const Duration there = to.table.claims().at(to.address(0))[0].until - to.context.now;
  EXPECT_GE(there, here);
  EXPECT_LT(there, here + Ticks(1));
}

TEST(Table, ALeaseThatIsPassedOnAtOnceGrowsNoLonger) {
  Replica from;
  Replica to(Time{} + 99h + 300us);
  from.lease(0, 100s);
  from.send(to, kGrants);
  EXPECT_EQ(std::chrono::ceil<Ticks>(to.table.standing(kPhone, to.address(0)).lapses - to.context.now),
            100s + kMargin);
}

// `running` grants a lease of 100 s, and `restarted` reads it from its disk some time later.
struct Deadline : testing::Test {
  Deadline() {
    running.run(1h);
    running.lease(0, 100s);
    saved = running.table.claims().at(running.address(0))[0];
    saved.deadline = running.table.clock().reading_at(saved.until);
  }
  void restart_after(Duration outage) {
    running.run(outage);
    saved.until = until_for(restarted.context.now, 100s);
    restarted.table.resume(std::span(&saved, 1), {});
    restarted.table.publish(saved);
  }
  void merge() {
    running.lease(1);
    restarted.send(running, kGrants);
    running.send(restarted, kGrants);
  }
  static Duration left(const Replica& at) {
    const Standing standing = at.table.standing(kPhone, at.address(0));
    return standing.own ? standing.lapses - at.context.now : 0s;
  }

  Replica running;
  Replica restarted{Time{} + 9h, {6}};
  Claim saved;
};

TEST_F(Deadline, ALeaseThatHasJustRunOutIsDroppedOnBothSides) {
  restart_after(107s);
  merge();
  EXPECT_EQ(left(running), 0s);
  EXPECT_EQ(left(restarted), 0s);
}

TEST_F(Deadline, ALeaseThatEveryOtherRouterHasFreedIsDroppedOnBothSides) {
  restart_after(1000s);
  merge();
  EXPECT_EQ(left(running), 0s);
  EXPECT_EQ(left(restarted), 0s);
}

TEST_F(Deadline, ALeaseThatStillRunsKeepsItsTrueTime) {
  restart_after(60s);
  EXPECT_GT(left(restarted), 100s);
  merge();
  for (const Replica* each : {&running, &restarted}) {
    EXPECT_GE(left(*each), 40s + kMargin);
    EXPECT_LT(left(*each), 50s);
  }
}

TEST_F(Deadline, AClockOfAnotherEraProvesNothing) {
  restart_after(1000s);
  Replica stranger(Time{} + 5h, {7});
  stranger.run(3h);
  stranger.lease(1);
  restarted.send(stranger, kGrants);
  stranger.send(restarted, kGrants);
  EXPECT_GT(left(stranger), 100s);
  EXPECT_GT(left(restarted), 100s);
}

TEST_F(Deadline, ARecordFromADiskTakesNoRunningRenewalWithIt) {
  saved.renewed += 40;
  restart_after(1000s);
  Claim lagging = saved;
  lagging.renewed -= 20;
  lagging.until -= 30s;
  lagging.deadline = {};
  restarted.table.publish(lagging);
  merge();
  EXPECT_GT(left(running), 70s);
  EXPECT_GT(left(restarted), 70s);
}

TEST_F(Deadline, TheRunningRecordTakesThePlaceOfTheRecalledOneOnBothSides) {
  restart_after(60s);
  merge();
  for (const Replica* each : {&running, &restarted}) {
    const ClaimList records = each->table.claims().at(each->address(0));
    ASSERT_EQ(records.size(), 1U);
    EXPECT_FALSE(records[0].recalled());
  }
}

TEST(Table, OnlyWhatStillStandsIsSent) {
  Replica from;
  Replica to;
  from.lease(0);
  for (int i = 0; i < 1000; ++i) {
    from.table.publish_location(from.address(0), 0);
    from.run(1s);
  }
  from.run(10s);
  EXPECT_LT(from.send(to, kLocations), 20U);
  EXPECT_EQ(to.table.location(to.address(0)).version, from.table.location(from.address(0)).version);
}

TEST(Table, ARenewalOfASharedClaimTakesUnderFourBytes) {
  Replica from;
  Replica to;
  for (uint32_t i = 0; i < 200; ++i) from.lease(i);
  from.send(to, kGrants);
  from.run(30min);
  for (uint32_t i = 0; i < 200; ++i) {
    from.renew(i);
    from.run(3s);
  }
  EXPECT_LT(from.send(to, kRenewals, 1100, true), 7U * 200 / 2);
  for (uint32_t i = 0; i < 200; ++i) {
    const ClaimList records = to.table.claims().at(to.address(i));
    const Claim original = from.table.claims().at(from.address(i))[0];
    EXPECT_TRUE(std::ranges::all_of(records, [&](const Claim& c) { return c.same_claim(original); }));
    EXPECT_TRUE(to.table.claims().covers(original));
  }
}

TEST(Table, ABriefRenewalNeverRenewsAnotherClaim) {
  Replica from;
  Replica to;
  to.run(1s);
  for (const uint32_t i : {0, 1}) {
    from.lease(i);
    to.lease(i);
  }
  from.run(30min);
  for (const uint32_t i : {0, 1}) from.renew(i);
  from.send(to, kRenewals, 1100, true);
  EXPECT_EQ(to.table.mark({1, kRenewals}), 0U);
  EXPECT_EQ(to.table.claims().size(), 2U);
  from.send(to, kRenewals);
  EXPECT_EQ(to.table.claims().size(), 4U);
}

TEST(Table, ARenewalWaitsOnlyIfAbsentRoutersHaveTheClaim) {
  Replica replica;
  replica.table.absences().on_route(1, true);
  replica.lease(0);
  replica.run(1min);
  replica.table.absences().on_route(1, false);
  replica.lease(1);
  replica.run(5min);
  replica.renew(0);
  EXPECT_EQ(replica.table.mark({kSelf, kRenewals}), 1U);
  replica.renew(1);
  replica.table.absences().on_route(1, true);
  replica.run(5s);
  replica.renew(1);
  EXPECT_EQ(replica.table.mark({kSelf, kRenewals}), 1U);
  replica.run(1min);
  replica.renew(1);
  EXPECT_EQ(replica.table.mark({kSelf, kRenewals}), 2U);
}

TEST(Table, ARenewalAtGenerationZeroNeverWaits) {
  Replica replica;
  Claim record = test::grant(replica.table, replica.context.now, kPhone, replica.address(0), 1h);
  replica.run(5min);
  replica.table.absences().on_route(1, false);
  record.generation = 0;
  replica.table.publish(record);
  replica.run(1min);
  replica.renew(0);
  EXPECT_EQ(replica.table.mark({kSelf, kGrants}), 2U);
}

TEST(Table, ALaterMoveWinsWithoutHavingHeardOfTheEarlier) {
  Replica first;
  Replica second;
  for (int i = 0; i < 5; ++i) {
    first.run(1s);
    first.table.publish_location(first.address(0), 0);
  }
  second.run(6s);
  second.table.publish_location(second.address(0), 0);
  first.send(second, kLocations);
  EXPECT_EQ(second.table.location(second.address(0)).anchor, kSelf);
  EXPECT_GT(second.outdated, 0);
}

TEST(Table, KeepsTheSumOfEachRoutersLocations) {
  Replica first;
  Replica second;
  const auto expect_sum = [](const Table& table, size_t count) {
    const std::vector<Move> moves = table.moves_after(kSelf, 0);
    uint32_t sum = 0;
    for (const Move& move : moves) sum += Table::checksum(move.address, move.version);
    EXPECT_EQ(moves.size(), count);
    EXPECT_EQ(table.sum_of(kSelf), sum);
  };
  for (const int phone : {0, 1, 2, 1}) first.table.publish_location(first.address(phone), 0);
  expect_sum(first.table, 3);
  EXPECT_EQ(first.table.moves_after(kSelf, 3).size(), 1U);
  first.run(1s);
  second.run(2s);
  second.table.publish_location(second.address(2), 0);
  second.send(first, kLocations);
  expect_sum(first.table, 2);
  first.run(first.context.settings.lease + 10min);
  expect_sum(first.table, 0);
}

TEST(Table, EverythingIsFreedInTime) {
  Replica replica;
  replica.context.settings.lease = 60s;
  replica.lease(0, 60s);
  replica.table.publish_location(replica.address(0), 0);
  replica.run(61s);
  EXPECT_TRUE(replica.table.standing(kPhone, replica.address(0)).wins());
  replica.run(5min);
  EXPECT_EQ(replica.freed, 1);
  EXPECT_FALSE(replica.table.location(replica.address(0)).known());
  EXPECT_FALSE(replica.table.has_records(kSelf));
}

// Differences of every size, so that each field crosses the edge of its short form.
TEST(Codec, EveryRunSurvivesTheWire) {
  Replica replica;
  replica.run(1h);
  Random random(1);
  const auto any = [&] { return static_cast<uint32_t>(random.below(1 << random.below(13))); };
  const auto fields = [](const table::Run::Record& r, Lane lane) {
    const Claim& c = r.claim;
    return std::tuple(r.seq, r.address, lane == kLocations ? r.version : 0, r.phone, c.until, c.generation,
                      c.renewed, c.ended_at, c.phone, c.state, c.nonce, c.deadline.stamp, c.length, c.doubted,
                      r.exits.bits(), r.walked);
  };
  for (int round = 0; round < 5000; ++round) {
    table::Run run{.lane = kLanes[round % 3], .from = any()};
    run.to = run.from;
    for (uint32_t left = random.below(5); left > 0; --left) {
      table::Run::Record record{run.to += 1 + any() / 8, replica.address(any()),
                                replica.table.clock().now() + 9 - any()};
      if (run.lane != kLocations) {
        const auto state = static_cast<Claim::State>(random.chance(0.8) ? 1 : random.below(4));
        const Time until =
            replica.context.now - replica.table.clock().since(record.version) + 1h + Ticks(any());
        record.claim = {until, record.address, record.version - any(), record.version, 0, kPhone,
                        state, any() == 3};
        record.claim.nonce = round % (1 << Claim::kNonceBits);
        if (record.claim.ended()) record.claim.ended_at = record.version + any();
        record.claim.length = random.chance(0.8) ? 1h : kLongestLease - Seconds(any());
        if (random.chance(0.2)) record.claim.deadline = {1, record.version + any()};
        record.claim.doubted = record.claim.recalled() && random.chance(0.5);
      }
      if (run.lane == kLocations && any() % 2 == 0) record.phone = tag_of(Mac::of(any()));
      if (run.lane == kLocations && any() % 2 == 0) record.walked = random.below(1 << kWalkedBits);
      for (uint32_t names = run.lane == kLocations ? random.below(5) : 0; names > 0; --names)
        record.exits.push_back(table::ExitList::name_of(any()));
      run.records.push_back(record);
    }
    run.to += any() / 64;
    Writer out;
    replica.table.start_writing(out).write_run(out, run, 1000);
    Reader in(out.bytes());
    table::Run read;
    replica.table.start_reading(in).read_run(in, read);
    ASSERT_TRUE(in.ok() && in.empty());
    ASSERT_EQ(std::tuple(read.lane, read.from, read.to), std::tuple(run.lane, run.from, run.to));
    ASSERT_TRUE(std::ranges::equal(read.records, run.records, [&](const auto& a, const auto& b) {
      return fields(a, run.lane) == fields(b, run.lane);
    }));
  }
}

// Writes a run of fresh moves for each origin, following the last, and expects to read them back.
size_t follow(Replica& replica, const std::vector<Anchor>& origins, Mark from, uint32_t count, Mark last,
              Mark step = 1) {
  table::Run run{.lane = kLocations, .from = from, .to = from};
  while (run.records.size() < count) {
    run.to += step;
    run.records.push_back({run.to, replica.address(run.to), replica.table.clock().now()});
  }
  Writer out;
  const Codec codec = replica.table.start_writing(out);
  RunWriter writer(codec, out, SIZE_MAX);
  for (const Anchor origin : origins) writer.write(origin, run, {.follows = true});
  writer.finish();

  Reader in(out.bytes());
  replica.table.start_reading(in);
  RunReader reader(codec, in);
  Runs runs;
  reader.read_all(runs);
  EXPECT_TRUE(
      std::ranges::equal(runs.heads, origins, {}, [](const RunHead& head) { return head.log.origin; }));
  EXPECT_EQ(runs.locations.size(), count * origins.size());
  for (const RunHead& head : runs.heads) {
    EXPECT_EQ(std::tuple(head.log.lane, head.start(last), head.length, head.count),
              std::tuple(kLocations, from, count * step, count));
  }
  EXPECT_TRUE(reader.ok() && reader.empty());
  return out.size();
}

TEST(Codec, ARunFindsItsPlaceWhetherOrNotItsRowOvertookIt) {
  Replica replica;
  for (Mark from = 0; from < 40; ++from) {
    for (uint32_t count = 1; count < 20; ++count) {
      for (const Mark step : {1, 2, 3}) {
        for (const Mark last : {from, from + count * step})
          follow(replica, {7, 7, 0, kMaxAnchors - 1, 3}, from, count, last, step);
      }
    }
  }
}

TEST(Codec, AFloodedRoamTakesUnderFourBytesAndABitForTheSameBorders) {
  Replica replica;
  std::vector<Anchor> origins;
  for (Anchor origin = 1; origin < 1200; origin += 60) origins.push_back(origin);
  EXPECT_LT(follow(replica, origins, 100'000, 1, 100'000), 33 * origins.size() / 8);
}

TEST(Codec, ASingleLocationSurvivesTheWire) {
  Replica replica;
  Move move{replica.address(7), 1234, kSelf, 99, tag_of(kPhone), {}, 9};
  for (size_t names = 0; names < ExitList::kMost; ++names) move.exits.push_back(ExitList::kEvery - names);
  Writer out;
  replica.table.start_writing(out).write_move(out, move);
  Reader in(out.bytes());
  EXPECT_EQ(replica.table.start_reading(in).read_move(in), move);
  EXPECT_TRUE(in.ok() && in.empty());
}

TEST(Table, ALocationThatCameEarlyIsFreedThoughItsLogNeverComes) {
  Replica replica;
  replica.table.take_early({replica.address(0), replica.table.clock().now(), 1, 5});
  EXPECT_TRUE(replica.table.has_records(1));
  EXPECT_EQ(replica.table.mark({1, kLocations}), 0U);
  replica.run(1h + 3min);
  EXPECT_FALSE(replica.table.has_records(1));
}

TEST(Bits, NumbersOfEverySizeSurviveInAnyOrder) {
  Random random(1);
  std::vector<uint32_t> numbers;
  for (int i = 0; i < 20'000; ++i) {
    const auto number = static_cast<uint32_t>(random.below(uint64_t{1} << random.below(33)));
    numbers.insert(numbers.end(), 1 + random.below(2) * random.below(20),
                   random.chance(0.2) ? 0 - number : number);
  }
  Writer out;
  BitWriter writer(out);
  Scale writing(0);
  for (const uint32_t number : numbers) writer.number(number, writing);
  writer.finish();
  BitReader reader{Reader(out.bytes())};
  Scale reading(0);
  for (const uint32_t number : numbers) ASSERT_EQ(reader.number(reading), number);
  EXPECT_TRUE(reader.ok() && reader.empty());
  reader.take(8);
  EXPECT_FALSE(reader.ok());
}

TEST(Codec, RefusesAnAddressOutsideThePool) {
  Replica replica;
  Writer out;
  const Codec codec = replica.table.start_writing(out);
  codec.write_address(out, replica.context.settings.pool.gateway());
  Reader in(out.bytes());
  replica.table.start_reading(in).read_address(in);
  EXPECT_FALSE(in.ok());
}

// A router that dropped it would differ from its next hop, which may not yet have swept the last claim away.
TEST(Table, ANewGrantDropsNoLocation) {
  Replica host;
  host.table.publish_location(host.address(0), 0);
  Replica granter;
  host.send(granter, kLocations);
  granter.run(90s);
  granter.lease(0);
  EXPECT_TRUE(granter.table.location(host.address(0)).known());
}

// No location is sent twice, so one that was freed would be missing until the phone renewed.
TEST(Table, ALocationWaitsALeaseLengthForItsClaim) {
  Replica host;
  host.table.publish_location(host.address(0), 0);
  Replica cut_off;
  host.send(cut_off, kLocations);
  cut_off.run(59min);
  EXPECT_TRUE(cut_off.table.location(host.address(0)).known());
  cut_off.run(3min);
  EXPECT_FALSE(cut_off.table.location(host.address(0)).known());
}

TEST(Table, ThreeRunsOfEachOfTenThousandRoutersFitAndAreOverSoonAfterALease) {
  constexpr Anchor kRuns = 30'000;
  Replica replica;
  for (Anchor run = 1; run <= kRuns; ++run) {
    const Claim claim = test::grant(replica.table, replica.context.now, Mac::of(run), replica.address(run));
    replica.table.append(run, {kGrants, 0, 1, {{.seq = 1, .address = claim.address, .claim = claim}}});
    replica.table.append({claim.address, claim.renewed, run, 1});
  }
  EXPECT_TRUE(replica.table.claims().find(replica.address(kRuns), {kRuns, kGrants}, 1));
  replica.run(1h + 12min);
  for (Anchor run = 1; run <= kRuns; ++run) ASSERT_FALSE(replica.table.has_records(run)) << run;
}

TEST(Table, AFreedLocationIsNotPassedOnWhenAnOlderOneComes) {
  Replica host;
  host.run(10s);
  const Move later = host.table.publish_location(host.address(0), 0);
  Replica replica;
  host.send(replica, kLocations);
  while (replica.table.location(later.address).known()) replica.run(1s);
  table::Run run{.lane = kLocations, .from = 0, .to = 1};
  run.records.push_back({1, later.address, later.version - 1});
  replica.table.append(2, run);
  ASSERT_EQ(replica.table.location(later.address).anchor, 2);
  replica.table.read({1, kLocations}, 0, 10, run);
  EXPECT_TRUE(run.records.empty());
}

// A router that is never sent it may have an older one, and they must not both be followed.
TEST(Table, NoLocationIsFreedWhileAnotherRouterFollowsIt) {
  Replica host;
  const Ipv4 address = host.table.publish_location(host.address(0), 0).address;
  for (Duration phase = 0s; phase < 45s; phase += 5s) {
    Replica first;
    Replica second(first.context.now - phase);
    second.run(phase);
    host.send(first, kLocations);
    host.send(second, kLocations);
    while (first.table.location(address).known() && second.table.location(address).known()) {
      first.run(500ms);
      second.run(500ms);
    }
    for (const Replica* replica : {&first, &second}) {
      const Location location = replica->table.location(address);
      EXPECT_TRUE(!location.known() || location.retired) << phase / 1s;
    }
  }
}

TEST(Table, AnAbandonedLocationIsRetiredAsItComesAndNoClaimBringsItBack) {
  Replica host;
  const Ipv4 address = host.table.publish_location(host.address(0), 0).address;
  host.lease(0, 3h);
  host.run(61min + 1s);
  Replica late(host.context.now);
  host.send(late, kLocations);
  EXPECT_TRUE(late.table.location(address).retired);
  host.send(late, kGrants);
  late.lease(0);
  EXPECT_TRUE(late.table.location(address).retired);
}

TEST(Table, ASleeperThatWasSeenLongAgoGetsALocationThatIsNotRetired) {
  Replica host;
  host.run(3h);
  const Ipv4 address = host.table.publish_location(host.address(0), 0, 2h).address;
  Replica other(host.context.now);
  host.send(other, kLocations);
  EXPECT_FALSE(other.table.location(address).retired);
}

TEST(Table, TheAgeOfALocationDoesNotWrap) {
  Replica replica;
  replica.table.publish_location(replica.address(0), 0);
  replica.context.now += 400 * 24h;
  EXPECT_EQ(replica.table.age(replica.table.location(replica.address(0))), 400 * 24h);
}

}  // namespace
}  // namespace tidemesh::table
