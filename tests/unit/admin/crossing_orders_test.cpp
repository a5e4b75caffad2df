// Orders among clocks that were set apart, restarts, power cuts and revocations.
#include "records/admission_order.hpp"
#include "records/members.hpp"
#include "support/lone_set.hpp"
#include "unit/admin/town.hpp"

namespace tidemesh::test {
namespace {

using records::ExpiringFile;

int64_t minutes_left(const LoneSet& router, uint64_t number = 1) {
  const Time now = router.context.now;
  return std::chrono::round<std::chrono::minutes>(std::max(admitted_until(router.set, visitor(number)), now) -
                                                  now)
      .count();
}

bool admitted(const LoneSet& router) { return admitted_until(router.set, visitor(1)) > router.context.now; }

void meet(LoneSet& one, LoneSet& other) {
  const auto [clock, order_clock] = std::pair(one.set.clock(), one.set.order_clock());
  one.set.hear_clock(other.set.clock(), other.set.stamp(), other.set.order_clock().other_eras());
  other.set.hear_clock(clock, order_clock.now(), order_clock.other_eras());
  for (int round = 0; round < 2; ++round) {
    one.hear(other);
    other.hear(one);
  }
  EXPECT_EQ(one.set.sum(), other.set.sum());
}

void load(LoneSet& router, LoneSet& from) {
  load_notices_file(router.set, notices_file(from.set));
  const ExpiringFile loaded(router.set, ExpiringFile(from.set, {}).whole());
}

// As `tidemeshctl revoke` does it.
void revoke(LoneSet& router, uint32_t thief, std::initializer_list<uint32_t> members) {
  for (const uint32_t member : members) router.set.merge(records::member_record(member, {}, 1));
  router.set.merge(records::member_record(thief, {.revoked = true}, 2));
  router.set.merge(records::key_change_record({.version = 2}, members.size(), {thief}));
}

// The next order, which ends `early` (up to 127 s) before its record.
records::Record as_by_0_5_0(const LoneSet& heard_of, Seconds early) {
  records::Record record = heard_of.set.find(records::admission_of(visitor(1))).value();
  ++record.ends;
  record.value.assign(1, static_cast<char>(early.count()));
  return record;
}

TEST(CrossingOrders, AnEndingOutlastsASplitOfDays) {
  LoneSet west(1);
  LoneSet east(3);
  admit(west.set, visitor(1), 1h);
  east.hear(west);
  admit(west.set, visitor(1), 7 * 24h);
  admit(east.set, visitor(1), 0s);
  for (LoneSet* side : {&west, &east}) side->run(48h);
  east.hear(west);
  EXPECT_FALSE(admitted(east));
}

TEST(CrossingOrders, AnEndingBeatsAnEarlierAdmissionByAClockThatWasSetAheadInTheSplit) {
  LoneSet west(1);
  LoneSet east(3);
  admit(west.set, visitor(1), 1h);
  east.hear(west);
  west.set.consult_wall_clock(48h, false);
  admit(west.set, visitor(1), 1h);
  east.set.consult_wall_clock(24h, false);
  admit(east.set, visitor(1), 0s);
  east.hear(west);
  EXPECT_FALSE(admitted(east));
}

TEST(CrossingOrders, EndingsThatAreKeptLongTakeBoundedRoom) {
  LoneSet portal;
  for (uint64_t number = 0; number < records::kMostLongKept + 100; ++number) {
    admit(portal.set, visitor(number), 1h);
    admit(portal.set, visitor(number), 0s);
  }
  portal.run(48h);
  EXPECT_EQ(portal.set.expiring(), records::kMostLongKept);
}

TEST(CrossingOrders, TheLaterWinsWhicheverClockIsAheadAndNoOldDiskUndoesThat) {
  for (const Duration wall : {24h, 72h}) {
    for (const auto& [first, second] : {std::pair(0h, 2h), {2h, 0h}, {5h, 2h}, {2h, 5h}}) {
      LoneSet west(1);
      LoneSet east(3);
      west.set.consult_wall_clock(wall, false);
      east.set.consult_wall_clock(48h, false);
      for (LoneSet* side : {&west, &east}) admit(side->set, visitor(1), 1h);
      admit(west.set, visitor(1), first);
      LoneSet spare(5);
      load(spare, west);
      for (LoneSet* side : {&west, &east}) side->run(10s);
      admit(east.set, visitor(1), second);
      meet(west, east);
      EXPECT_EQ(minutes_left(west), second / 1min);
      meet(spare, east);
      EXPECT_EQ(minutes_left(east), second / 1min);
    }
  }
}

TEST(CrossingOrders, AnAdmissionThatHadHeardOfAnEndingBeatsItThroughManyBlackouts) {
  auto portal = std::make_unique<LoneSet>(1);
  portal->set.consult_wall_clock(24h, false);
  admit(portal->set, visitor(1), 0s);
  LoneSet first(3);
  load(first, *portal);
  for (int blackout = 1; blackout < 8; ++blackout) {
    const auto before = std::exchange(portal, std::make_unique<LoneSet>(3 + 2 * blackout));
    load(*portal, *before);
    portal->set.consult_wall_clock(24h + blackout * 1h, false);
    admit(portal->set, visitor(1), 2h);
    LoneSet spare(101);
    load(spare, first);
    spare.hear(*portal);
    EXPECT_EQ(minutes_left(spare), 120) << blackout;
  }
}

TEST(CrossingOrders, AnAdmissionAtAnEmptyRouterBeatsAnEndingOfAForgottenEra) {
  LoneSet before(1);
  before.set.consult_wall_clock(24h, false);
  admit(before.set, visitor(1), 0s);
  LoneSet district(3);
  load(district, before);
  district.set.consult_wall_clock(25h, true);
  district.run(1min);
  LoneSet empty(5);
  empty.set.hear_clock(district.set.clock(), district.set.stamp());
  admit(empty.set, visitor(1), 1h);
  meet(district, empty);
  EXPECT_EQ(minutes_left(empty), 60);
}

TEST(CrossingOrders, AnAdmissionFollowsAnEndingThroughAnOrderWithNoStamp) {
  LoneSet away(1);
  away.set.consult_wall_clock(24h, false);
  admit(away.set, visitor(1), 0s);
  LoneSet desk(3);
  desk.set.hear(as_by_0_5_0(away, 0s));
  desk.set.consult_wall_clock(25h, false);
  admit(desk.set, visitor(1), 2h);
  LoneSet back(5);
  load(back, away);
  meet(back, desk);
  EXPECT_EQ(minutes_left(back), 120);
}

TEST(CrossingOrders, OfABanAndAnUnbanOfTwoErasTheLaterWinsWhicheverClockIsAhead) {
  for (const Duration wall : {24h, 48h, 72h}) {
    for (const bool ban_is_later : {false, true}) {
      LoneSet west(1);
      LoneSet east(3);
      west.set.consult_wall_clock(wall, false);
      east.set.consult_wall_clock(48h, false);
      records::ban(east.set, visitor(1), "");
      for (const bool bans : {!ban_is_later, ban_is_later}) {
        bans ? records::ban(west.set, visitor(1), "") : records::unban(east.set, visitor(1));
        for (LoneSet* side : {&west, &east}) side->run(10s);
      }
      meet(west, east);
      for (LoneSet* side : {&west, &east}) {
        void_pardoned_bans(side->set);
        EXPECT_EQ(banned_phones(side->set).contains(visitor(1)), ban_is_later);
      }
    }
  }
}

// As 0.5.1 wrote it to the older file: only when it ends.
records::Record plain_form_at(const LoneSet& router) {
  records::Record record = router.set.find(records::admission_of(visitor(1))).value();
  Writer out;
  if (const uint32_t early = record.ends - records::AdmissionOrder(record).until; early != 0)
    out.varint(early);
  record.value.assign(out.bytes().begin(), out.bytes().end());
  return record;
}

TEST(PlainForms, ThoseThatComeBackChangeNothingAndEachOutranksTheLast) {
  LoneSet desk(uint64_t{1} << 40);
  LoneSet portal(uint64_t{3} << 40);
  std::vector<records::Record> sent;
  Random random(1);
  desk.set.consult_wall_clock(24h, false);
  for (int step = 0; step < 40; ++step) {
    admit((random.chance(0.5) ? desk : portal).set, visitor(1), 15h * random.below(4));
    meet(desk, portal);
    const records::Record plain = plain_form_at(desk);
    ASSERT_TRUE(sent.empty() || plain.rank() > sent.back().rank());
    sent.push_back(plain);
    for (const records::Record& each : sent) ASSERT_FALSE(desk.set.hear(each)) << step;
    for (LoneSet* router : {&desk, &portal}) router->run(300ms);
  }
}

TEST(PlainForms, OneGivesWayToItsFullFormAndDoesNotOutlastItsGiversRevocation) {
  LoneSet desk(uint64_t{1} << 40);
  LoneSet beyond(uint64_t{3} << 40);
  LoneSet thief(uint64_t{5} << 40);
  admit(thief.set, visitor(1), 900h);
  beyond.set.hear_clock(thief.set.clock());
  for (LoneSet* router : {&desk, &beyond}) router->set.hear(plain_form_at(thief));
  EXPECT_TRUE(admitted(beyond));
  desk.hear(thief);
  EXPECT_EQ(desk.all(), thief.all());
  revoke(desk, 5, {1, 3});
  meet(desk, beyond);
  EXPECT_FALSE(admitted(beyond));
}

TEST(RevokedOrders, WhatAThiefAdmittedEndsWithItsRevocation) {
  LoneSet desk;
  LoneSet thief(uint64_t{5} << 40);
  admit(thief.set, visitor(1), records::kLongestAdmission);
  desk.hear(thief);
  desk.set.merge(records::member_record(thief.context.id.hardware(), {.revoked = true}, 1));
  EXPECT_FALSE(admitted(desk));
}

TEST(RevokedOrders, WhatAThiefEndedOrChangedIsPutBackForGood) {
  LoneSet desk(uint64_t{1} << 40);
  LoneSet thief(uint64_t{5} << 40);
  for (const int number : {1, 2, 3}) admit(desk.set, visitor(number), 2h);
  thief.hear(desk);
  admit(thief.set, visitor(1), 0s);
  for (const Seconds length : {1h, 900h}) admit(thief.set, visitor(2), length);
  desk.hear(thief);
  desk.set.merge(records::member_record(5, {.revoked = true}, 1));
  admit(thief.set, visitor(3), 0s);
  desk.hear(thief);
  desk.set.merge(records::member_record(5, {.recoveries = 1}, 2));
  for (const int number : {1, 2, 3}) EXPECT_EQ(minutes_left(desk, number), 120) << number;
  thief.hear(desk);
  admit(thief.set, visitor(4), 1h);
  desk.hear(thief);
  EXPECT_EQ(minutes_left(desk, 2), 120);
  EXPECT_EQ(minutes_left(desk, 4), 60);
}

// The desk's order meets the thief's before the revocation, or after it, or meets what was made of it.
TEST(RevokedOrders, AnOrderThatCrossedTheThiefsHolds) {
  enum class When { merged, split, unheard };
  const records::Record revocation = records::member_record(5, {.revoked = true}, 1);
  for (const When when : {When::merged, When::split, When::unheard}) {
    for (const auto& [before, honest, stolen] :
         {std::tuple(900h, 0h, 0h), {900h, 0h, 5h}, {900h, 2h, 0h}, {0h, 2h, 5h}, {0h, 900h, 0h}}) {
      SCOPED_TRACE(testing::Message() << static_cast<int>(when) << ": " << before / 1h << ", " << honest / 1h
                                      << ", " << stolen / 1h);
      LoneSet desk(uint64_t{1} << 40);
      LoneSet beyond(uint64_t{3} << 40);
      LoneSet thief(uint64_t{5} << 40);
      LoneSet spare(uint64_t{7} << 40);
      const auto give = [&](LoneSet& giver, Seconds length) {
        admit(giver.set, visitor(1), length);
        for (LoneSet* router : {&desk, &beyond, &thief, &spare}) router->run(1s);
      };
      for (LoneSet* router : {&desk, &beyond, &thief, &spare}) {
        router->set.consult_wall_clock(24h, true);
        router->set.hear_clock(1s);
      }
      if (before > 0h) give(desk, before);
      for (LoneSet* router : {&thief, &spare}) router->hear(desk);
      give(desk, honest);
      give(thief, stolen);
      beyond.hear(thief);
      if (when == When::merged) meet(desk, beyond);
      beyond.set.merge(revocation);
      for (const records::Record& record :
           when == When::unheard ? beyond.all() : std::vector<records::Record>()) {
        if (record.expires()) desk.set.hear(record);
      }
      desk.set.merge(revocation);
      meet(desk, beyond);
      EXPECT_EQ(minutes_left(beyond), honest / 1min);
      meet(spare, desk);
      EXPECT_EQ(minutes_left(spare), honest / 1min);
    }
  }
}

TEST(RevokedOrders, TheyAreUndoneOnADiskThatHadNoTimeToSaveThat) {
  LoneSet desk(uint64_t{1} << 40);
  LoneSet thief(uint64_t{5} << 40);
  admit(desk.set, visitor(1), 2h);
  thief.hear(desk);
  admit(thief.set, visitor(1), 5h);
  desk.hear(thief);
  Buffer disk = ExpiringFile(desk.set, {}).whole();
  for (const bool revoked : {true, false}) {
    LoneSet restarted(uint64_t{1} << 40);
    restarted.set.merge(records::member_record(
        5, {.revoked = revoked, .recoveries = static_cast<uint8_t>(revoked ? 0 : 1)}, 1));
    ExpiringFile file(restarted.set, disk);
    EXPECT_EQ(minutes_left(restarted), 120) << revoked;
    if (const auto write = file.next_write()) carry_out(*write, disk);
  }
}

TEST(RevokedOrders, TheyAreUndoneByARouterThatHearsOnlyOfTheRecovery) {
  LoneSet away(uint64_t{1} << 40);
  LoneSet thief(uint64_t{5} << 40);
  LoneSet recovered(uint64_t{5} << 40);
  admit(thief.set, visitor(1), 5h);
  away.hear(thief);
  recovered.set.merge(records::member_record(5, {.recoveries = 1}, 2));
  admit(recovered.set, visitor(2), 1h);
  away.hear(recovered);
  EXPECT_FALSE(admitted(away));
  EXPECT_EQ(minutes_left(away, 2), 60);
  away.set.merge(records::member_record(5, {.revoked = true, .recoveries = 1}, 3));
  EXPECT_EQ(minutes_left(away, 2), 0);
}

TEST(RevokedOrders, WhatWasPutBackEndsWhenItsGiverIsRevokedToo) {
  LoneSet desk(uint64_t{1} << 40);
  LoneSet first(uint64_t{3} << 40);
  LoneSet second(uint64_t{5} << 40);
  admit(first.set, visitor(1), 2h);
  second.hear(first);
  admit(second.set, visitor(1), 5h);
  desk.hear(second);
  desk.set.merge(records::member_record(5, {.revoked = true}, 1));
  EXPECT_EQ(minutes_left(desk), 120);
  desk.set.merge(records::member_record(3, {.revoked = true}, 2));
  EXPECT_FALSE(admitted(desk));
  desk.set.merge(records::member_record(3, {.recoveries = 1}, 3));
  desk.hear(first);
  EXPECT_FALSE(admitted(desk));
}

TEST(RevokedOrders, AnAdmissionOutlastsTheOrdersOfManyThieves) {
  LoneSet desk(RouterId::first_of(1).value);
  admit(desk.set, visitor(1), 1h);
  for (uint32_t id = 5; id < 25; ++id) {
    LoneSet thief(RouterId::first_of(id).value);
    thief.hear(desk);
    admit(thief.set, visitor(1), 2h);
    desk.hear(thief);
  }
  for (uint32_t id = 5; id < 25; ++id) desk.set.merge(records::member_record(id, {.revoked = true}, 1));
  EXPECT_EQ(minutes_left(desk), 60);
}

TEST(RevokedOrders, OfTwoThatCrossedTheThiefsAmongClocksSetApartTheLaterHolds) {
  for (const Duration wall : {24h, 72h}) {
    LoneSet west(RouterId::first_of(1).value);
    LoneSet east(RouterId::first_of(3).value);
    LoneSet thief(RouterId::first_of(5).value);
    for (const auto& [giver, clock, length] :
         {std::tuple(&west, wall, 1h), {&east, 48h, 2h}, {&thief, 96h, 5h}}) {
      giver->set.consult_wall_clock(clock, false);
      for (LoneSet* router : {&west, &east, &thief}) router->set.hear_clock(1s);
      admit(giver->set, visitor(1), length);
      for (LoneSet* router : {&west, &east, &thief}) router->run(5s);
    }
    meet(west, thief);
    meet(east, thief);
    revoke(thief, 7, {1, 3, 5});
    meet(west, thief);
    ASSERT_EQ(minutes_left(west), 300);
    for (LoneSet* router : {&west, &east}) router->set.merge(records::member_record(5, {.revoked = true}, 3));
    meet(west, east);
    EXPECT_EQ(minutes_left(west), 120) << wall / 1h;
  }
}

TEST(RevokedOrders, WhatAThiefDidUnderAMadeUpIdOrNoneIsUndone) {
  LoneSet desk(RouterId::first_of(1).value);
  LoneSet thief(RouterId::first_of(6).value);
  admit(desk.set, visitor(2), 1h);
  thief.hear(desk);
  admit(thief.set, visitor(1), records::kLongestAdmission);
  admit(thief.set, visitor(2), 0s);
  thief.set.merge({.name = records::admission_of(visitor(3)), .ends = thief.set.after(900h)});
  desk.hear(thief);
  revoke(desk, 5, {1});
  desk.hear(thief);
  EXPECT_EQ(minutes_left(desk, 1), 0);
  EXPECT_EQ(minutes_left(desk, 2), 60);
  EXPECT_EQ(minutes_left(desk, 3), 0);
}

TEST(RevokedOrders, ThoseOfAStrangerSpreadAsSoonAsItIsEnrolled) {
  AdminNet net = town(2, 1);
  records::RecordSet& desk = net[0].admin.records;
  desk.merge(records::key_change_record({.version = 2}, 0, {}));
  admit(net[1].admin.records, visitor(1), 1h);
  net.run(5s);
  ASSERT_EQ(desk.expiring(), 0U);
  net[0].admin.records.merge(records::member_record(hardware_of(1), {}, 3));
  net.run(5s);
  EXPECT_EQ(desk.expiring(), 1U);
}

// Router 5 has ended an admission that router 1 gave until second 3,601.
TEST(RevokedOrders, ThoseInAFileOfTheLastReleaseStillPutBackWhatTheyReplaced) {
  for (const bool undone : {false, true}) {
    constexpr uint32_t kEnds = 90'000;
    Writer value;
    value.varint(undone ? kEnds - 3601 : kEnds)
        .varint(1 + 4 + 8)
        .varint(0)
        .number(5, 3)
        .varint(undone ? 3 : 1);
    value.varint(99).varint(0).varint(3601).varint(1).varint(0);
    LoneSet desk(RouterId::first_of(3).value);
    desk.set.hear_clock(1s);
    desk.set.merge({.name = records::admission_of(visitor(1)),
                    .version = 100,
                    .ends = kEnds,
                    .value = {value.bytes().begin(), value.bytes().end()}});
    EXPECT_EQ(admitted(desk), undone);
    desk.set.merge(records::member_record(5, {.revoked = true}, 1));
    EXPECT_EQ(minutes_left(desk), 60);
    desk.set.merge(records::member_record(1, {.revoked = true}, 1));
    EXPECT_FALSE(admitted(desk));
  }
}

// It may push both clocks, in the district's era or in new ones, at once or by many small steps.
TEST(PushedClocks, EndNoAdmissionWhoseAgeARouterKnows) {
  for (const bool new_eras : {false, true}) {
    for (const Duration step : {Duration(1500ms), Duration(1h), Duration(400 * 24h)}) {
      LoneSet portal(1);
      LoneSet router(3);
      portal.set.consult_wall_clock(24h, true);
      admit(portal.set, visitor(1), 10min);
      meet(router, portal);
      for (uint32_t push = 1; push <= (step < 1h ? 1000 : 20); ++push) {
        const records::Stamp now = router.set.stamp();
        router.set.hear_clock(router.set.clock() + step, {now.time + step, new_eras ? push : now.era});
      }
      EXPECT_GE(minutes_left(router), 9) << new_eras << ' ' << step / 1s;
    }
  }
}

TEST(PushedClocks, LeaveANewRouterAbleToEndAdmissions) {
  LoneSet router(1);
  admit(router.set, visitor(2), 1h);
  router.run(2h);
  router.set.hear_clock(records::kLastReading - 10s);
  router.run(1min);
  admit(router.set, visitor(1), 1h);
  LoneSet fresh(3);
  fresh.hear(router);
  EXPECT_EQ(minutes_left(fresh), 60);
}

TEST(PushedClocks, DriftMovesNoAdmission) {
  LoneSet router(1);
  router.set.consult_wall_clock(24h, true);
  admit(router.set, visitor(1), 30 * 24h);
  const uint32_t before = router.set.sum();
  for (int day = 0; day < 20; ++day) {
    router.run(24h);
    router.set.hear_clock(router.set.clock() + 8s, {router.set.stamp().time + 8s, records::Stamp::kTrue});
  }
  EXPECT_EQ(router.set.sum(), before);
}

TEST(SavedOrders, AnAdmissionWithNoWallClockOutlastsARestartAndAMerge) {
  LoneSet portal(1);
  portal.set.consult_wall_clock(0s, false);
  admit(portal.set, visitor(1), 1h);
  LoneSet restarted(3);
  load(restarted, portal);
  restarted.set.hear_clock(2h, {.time = 2h});
  EXPECT_EQ(minutes_left(restarted), 60);
}

TEST(SavedOrders, ASideOfASplitKeepsTheLatestAdmissionsThroughAPowerCut) {
  constexpr size_t kVisitors = 60;
  LoneSet portal(1);
  LoneSet side(3);
  records::ExpiringFile file(side.set, {});
  Buffer disk;
  for (size_t second = 0; second < 2 * kVisitors; ++second) {
    if (second < kVisitors) admit(portal.set, visitor(second), 1h);
    side.hear(portal);
    for (LoneSet* router : {&portal, &side}) router->run(1s);
    if (const auto write = file.next_write()) carry_out(*write, disk);
  }
  ASSERT_EQ(side.set.expiring(), kVisitors);
  LoneSet restarted(3);
  const records::ExpiringFile loaded(restarted.set, disk);
  ASSERT_GT(restarted.set.expiring(), 0U);
  EXPECT_EQ(restarted.set.expiring(), kVisitors);
}

TEST(SavedOrders, APowerCutThatIsItselfTheSplitLosesNoAdmission) {
  constexpr size_t kVisitors = 60;
  LoneSet portal(1);
  LoneSet side(3);
  records::ExpiringFile file(side.set, {});
  Buffer disk;
  for (size_t number = 0; number < kVisitors; ++number) {
    admit(portal.set, visitor(number), 1h);
    side.hear(portal);
    side.run(6s);
    if (const auto write = file.next_write()) carry_out(*write, disk);
  }
  LoneSet restarted(3);
  const records::ExpiringFile loaded(restarted.set, disk);
  ASSERT_GT(restarted.set.expiring(), 0U);
  EXPECT_EQ(restarted.set.expiring(), kVisitors);
}

TEST(SavedOrders, WhatARevocationPutsBackHasMovedWithTheClock) {
  LoneSet desk(uint64_t{1} << 40);
  LoneSet thief(uint64_t{5} << 40);
  desk.set.consult_wall_clock(0s, false);
  admit(desk.set, visitor(1), 1h);
  meet(thief, desk);
  admit(thief.set, visitor(1), 5h);
  thief.set.hear_clock(2h, {.time = 2h, .era = 7});
  LoneSet beyond(uint64_t{3} << 40);
  beyond.hear(thief);
  beyond.set.merge(records::member_record(5, {.revoked = true}, 1));
  EXPECT_EQ(minutes_left(beyond), 60);
}

TEST(SavedOrders, AnOverruledOrderThatMovesWithTheClockDoesNotOutlastItsEnding) {
  LoneSet portal(RouterId::first_of(1).value);
  LoneSet desk(RouterId::first_of(3).value);
  portal.set.consult_wall_clock(0s, false);
  admit(portal.set, visitor(1), 48h);
  desk.set.consult_wall_clock(24h, true);
  admit(desk.set, visitor(1), 0s);
  meet(desk, portal);
  LoneSet restarted(RouterId::first_of(3).value);
  load(restarted, desk);
  restarted.set.hear_clock(100h, {.time = 124h});
  LoneSet fresh(RouterId::first_of(5).value);
  fresh.hear(restarted);
  EXPECT_FALSE(admitted(fresh));
}

TEST(SavedOrders, AnAdmissionWithNoWallClockIsDatedByANeighbourOfItsGiver) {
  LoneSet portal(1);
  LoneSet neighbour(3);
  portal.set.consult_wall_clock(0s, false);
  admit(portal.set, visitor(1), 1h);
  meet(neighbour, portal);
  neighbour.run(10min);
  neighbour.set.hear_clock(2h, {.time = 2h, .era = 7});
  EXPECT_EQ(minutes_left(neighbour), 50);
}

// Its daemon was down for ten minutes.
struct DaemonRestarts : testing::Test {
  DaemonRestarts() {
    before.host.outside = {.boot = 1, .uptime = 1h};
    before.set.consult_wall_clock(0s, false);
  }
  void restart(uint32_t boot) {
    after.host.outside = {.boot = boot, .uptime = 1h + 10min};
    load_notices_file(after.set, notices_file(before.set));
    const ExpiringFile loaded(after.set, file.next_write().value_or(ExpiringFile::Write()).bytes);
  }

  LoneSet before{1};
  LoneSet after{3};
  ExpiringFile file{before.set, {}};
};

TEST_F(DaemonRestarts, AndItsAdmissionWithNoWallClockOutlastsAMerge) {
  admit(before.set, visitor(1), 1h);
  restart(1);
  after.set.hear_clock(2h, {.time = 2h, .era = 7});
  EXPECT_EQ(minutes_left(after), 50);
}

TEST_F(DaemonRestarts, AndTheUptimeOfAnotherBootSaysNothing) {
  admit(before.set, visitor(1), 1h);
  restart(2);
  EXPECT_EQ(minutes_left(after), 60);
  EXPECT_EQ(after.set.stamp().era, records::Stamp::kInterrupted);
}

TEST_F(DaemonRestarts, AndItsUnbanBeatsAnEarlierBanBeyondASplit) {
  LoneSet beyond(5);
  records::ban(before.set, visitor(1), "");
  meet(beyond, before);
  records::ban(beyond.set, visitor(1), "again");
  restart(1);
  after.set.consult_wall_clock(0s, false);
  records::unban(after.set, visitor(1));
  meet(beyond, after);
  EXPECT_THAT(banned_phones(beyond.set), testing::IsEmpty());
}

}  // namespace
}  // namespace tidemesh::test
