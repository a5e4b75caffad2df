// Orders that a thief gave under the id of another member.
#include <gtest/gtest-spi.h>

#include "records/admission_order.hpp"
#include "records/members.hpp"
#include "records/signing.hpp"
#include "store/log.hpp"
#include "support/lone_set.hpp"
#include "unit/admin/town.hpp"

namespace tidemesh::test {
namespace {

using records::AdmissionOrder;
using records::ExpiringFile;
using records::Record;
using records::RecordSet;

constexpr uint32_t kDesk = 1;
constexpr uint32_t kPortal = 2;
constexpr uint32_t kStolen = 9;

int64_t minutes_left(const RecordSet& set, uint64_t number) {
  const Time now = set.context().now;
  return std::chrono::round<std::chrono::minutes>(std::max(admitted_until(set, visitor(number)), now) - now)
      .count();
}

void revoke(RecordSet& set, const Key& key, uint32_t version = 2) {
  for (uint32_t member = 1; member < kStolen; ++member) set.merge(records::member_record(member, {}, 1));
  set.merge(records::member_record(kStolen, {.revoked = true}, version));
  set.merge(records::key_change_record({version, key}, 0, {kStolen}));
}

std::unique_ptr<LoneSet> router(uint32_t id) {
  auto made = std::make_unique<LoneSet>(RouterId::first_of(id).value);
  made->set.routers_in_reach = [] { return std::set{kDesk, kPortal}; };
  return made;
}

struct UnderAMembersId : testing::Test {
  UnderAMembersId() {
    desk->set.consult_wall_clock(24h, true);
    desk->set.hear_clock(1s);
    for (LoneSet* each : {portal.get(), thief.get()}) each->set.hear_clock(1s, desk->set.stamp());
  }
  void meet() {
    for (int round = 0; round < 3; ++round) {
      portal->hear(*desk);
      portal->run(0s);
      desk->hear(*portal);
      if (const auto write = file->next_write()) carry_out(*write, disk);
    }
    EXPECT_EQ(desk->set.sum(), portal->set.sum());
  }
  void forge(uint64_t number, Seconds length) {
    thief->hear(*desk);
    admit(thief->set, visitor(number), length);
    desk->hear(*thief);
  }
  void send_key(uint8_t version = 2) {
    for (LoneSet* each : {desk.get(), portal.get()}) {
      each->context.settings.keys = {Key{version}};
      revoke(each->set, Key{version}, version);
    }
    meet();
  }
  void restart_portal(const Buffer& from) {
    file.reset();
    const auto before = std::exchange(portal, router(kPortal));
    portal->context.settings.keys = before->context.settings.keys;
    load_notices_file(portal->set, notices_file(before->set));
    file = std::make_unique<ExpiringFile>(portal->set, from);
  }

  std::unique_ptr<LoneSet> desk = router(kDesk);
  std::unique_ptr<LoneSet> portal = router(kPortal);
  std::unique_ptr<LoneSet> thief = router(kPortal);
  std::unique_ptr<ExpiringFile> file = std::make_unique<ExpiringFile>(portal->set, Buffer());
  Buffer disk;
};

TEST_F(UnderAMembersId, WhatAThiefAdmittedOrEndedIsUndoneByItsRevocation) {
  for (const int number : {2, 3, 4}) admit(portal->set, visitor(number), 2h);
  admit(desk->set, visitor(5), 3h);
  meet();
  for (const int number : {1, 2}) forge(number, records::kLongestAdmission);
  for (const int number : {3, 5}) forge(number, 0s);
  meet();
  ASSERT_EQ(minutes_left(portal->set, 3), 0);
  restart_portal(disk);
  send_key();
  const auto expect_undone = [&] {
    for (const auto& [number, minutes] : {std::pair(1, 0), {2, 120}, {3, 120}, {4, 120}, {5, 180}})
      EXPECT_EQ(minutes_left(desk->set, number), minutes) << number;
  };
  expect_undone();
  desk->hear(*thief);
  expect_undone();
}

TEST_F(UnderAMembersId, NoStampOrEndSavesAThiefsOrder) {
  admit(portal->set, visitor(1), 2h);
  meet();
  for (const int number : {1, 2}) {
    AdmissionOrder forged({.name = records::admission_of(visitor(number)), .version = UINT32_MAX});
    forged.giver = kPortal;
    forged.until = UINT32_MAX;
    EXPECT_TRUE(desk->set.hear(forged.put_together()));
  }
  meet();
  send_key();
  EXPECT_EQ(minutes_left(desk->set, 1), 120);
  EXPECT_EQ(minutes_left(desk->set, 2), 0);
  desk->run(1h);
  EXPECT_EQ(desk->set.expiring(), 1U);
}

TEST_F(UnderAMembersId, OneThatComesToLightLongAfterIsUndoneToo) {
  admit(thief->set, visitor(1), records::kLongestAdmission);
  send_key();
  for (int turn = 0; turn < 2; ++turn) {
    for (LoneSet* each : {desk.get(), portal.get()}) each->run(48h);
    desk->hear(*thief);
    ASSERT_GT(minutes_left(desk->set, 1), 0);
    meet();
    EXPECT_EQ(minutes_left(desk->set, 1), 0);
  }
}

TEST_F(UnderAMembersId, AThiefsOrderDoesNotPassForTheMembersByOutlastingItsMemory) {
  admit(desk->set, visitor(2), 900h);
  thief->set.hear_clock(1s, {desk->set.stamp().time + 1s, records::Stamp::kTrue});
  admit(thief->set, visitor(1), 20h);
  admit(thief->set, visitor(2), 0s);
  portal->hear(*thief);
  meet();
  ASSERT_EQ(minutes_left(desk->set, 2), 0);
  for (LoneSet* each : {desk.get(), portal.get()})
    each->set.hear_clock(100h, {each->set.stamp().time + 100h, records::Stamp::kTrue});
  meet();
  ASSERT_GT(minutes_left(desk->set, 1), 0);
  send_key();
  EXPECT_EQ(minutes_left(desk->set, 1), 0);
  EXPECT_GT(minutes_left(desk->set, 2), 0);
}

TEST_F(UnderAMembersId, ASecondThiefGainsNothingByTheFirstMarkAndLaterOrdersHold) {
  admit(portal->set, visitor(1), 1h);
  meet();
  forge(1, 0s);
  meet();
  send_key();
  admit(portal->set, visitor(1), 2h);
  meet();
  thief->context.settings.keys = desk->context.settings.keys;
  for (const int number : {2, 3}) forge(number, 5h);
  meet();
  admit(portal->set, visitor(3), 3h);
  meet();
  restart_portal(disk);
  send_key(3);
  for (const auto& [number, minutes] : {std::pair(1, 120), {2, 0}, {3, 180}})
    EXPECT_EQ(minutes_left(desk->set, number), minutes) << number;
}

TEST_F(UnderAMembersId, NoMarkIsShownWhileAThiefMayStillBeLinked) {
  admit(portal->set, visitor(1), 1h);
  portal->context.settings.outgoing_keys = 1;
  send_key();
  admit(portal->set, visitor(2), 1h);
  const auto is_marked = [&](const Record& each) { return each.expires() && AdmissionOrder(each).mark != 0; };
  EXPECT_EQ(std::ranges::count_if(portal->all(), is_marked), 0);
  portal->context.settings.outgoing_keys = 0;
  meet();
  EXPECT_EQ(std::ranges::count_if(desk->all(), is_marked), 2);
}

TEST_F(UnderAMembersId, TheMembersOwnOutlastADiskThatIsLateOrIsLostAfterTheRevocation) {
  for (const bool found_first : {true, false}) {
    const int number = found_first ? 1 : 2;
    admit(portal->set, visitor(number), 2h);
    meet();
    const Buffer late = disk;
    restart_portal({});
    meet();
    if (found_first) file->on_found(late);
    send_key(1 + number);
    if (!found_first) file->on_found(late);
    meet();
    EXPECT_EQ(minutes_left(desk->set, number), 120) << found_first;
  }
  restart_portal({});
  meet();
  for (const int number : {1, 2}) EXPECT_EQ(minutes_left(desk->set, number), 120) << number;
}

// With no disk it has not heard of the revocation, so its order lacks the mark.
TEST_F(UnderAMembersId, ALaterOrderFromAnEmptyDiskBeatsTheMembersMarkedOne) {
  send_key();
  for (const size_t outgoing_keys : {0, 1}) {
    const int guest = 1 + 2 * static_cast<int>(outgoing_keys);
    const int pest = guest + 1;
    admit(portal->set, visitor(guest), 5s);
    admit(portal->set, visitor(pest), 9h);
    meet();
    desk->run(1min);
    file.reset();
    portal = router(kPortal);
    portal->context.settings = desk->context.settings;
    portal->context.settings.outgoing_keys = outgoing_keys;
    file = std::make_unique<ExpiringFile>(portal->set, Buffer());
    portal->set.hear_clock(desk->set.clock(), desk->set.stamp());
    admit(portal->set, visitor(guest), 2h);
    admit(portal->set, visitor(pest), 1h);
    meet();
    EXPECT_EQ(minutes_left(desk->set, guest), 120);
    EXPECT_EQ(minutes_left(desk->set, pest), 60);
    portal->context.settings.outgoing_keys = 0;
  }
}

TEST_F(UnderAMembersId, OfTwoOrdersInOneSecondTheLaterIsGivenAgain) {
  constexpr int kPhones = 128;
  for (int number = 0; number < kPhones; ++number) {
    admit(portal->set, visitor(number), 1h);
    meet();
    forge(number, 200h + Seconds(number));
    meet();
    admit(portal->set, visitor(number), number % 2 == 0 ? 0s : 3h);
    admit(portal->set, visitor(number), number % 2 == 0 ? 2h : 0s);
  }
  file->hurry();
  meet();
  restart_portal(disk);
  send_key();
  for (int number = 0; number < kPhones; ++number)
    EXPECT_EQ(minutes_left(desk->set, number), number % 2 == 0 ? 120 : 0) << number;
}

TEST_F(UnderAMembersId, NoRevocationRevivesWhatTheMemberEndedBeforeItLostItsDisk) {
  for (const int number : {1, 2}) admit(portal->set, visitor(number), 700h);
  admit(desk->set, visitor(3), 700h);
  admit(portal->set, visitor(4), 2h);
  meet();
  const Buffer backup = disk;
  for (const int number : {1, 3}) admit(portal->set, visitor(number), 0s);
  admit(portal->set, visitor(2), 1h);
  meet();
  desk->run(1s);
  restart_portal({});
  portal->set.hear_clock(desk->set.clock(), desk->set.stamp());
  meet();
  file->on_found(backup);
  send_key();
  for (const int number : {1, 2, 3})
    EXPECT_LE(minutes_left(desk->set, number), number == 2 ? 60 : 0) << number;
  EXPECT_EQ(minutes_left(desk->set, 4), 120);
}

TEST_F(UnderAMembersId, ABackupBringsBackNoWordThatTheMemberHasSinceReplaced) {
  admit(portal->set, visitor(1), 100h);
  desk->hear(*portal);
  forge(1, 200h);
  portal->hear(*desk);
  ASSERT_EQ(portal->set.count(RecordSet::put_aside), 1U);
  const Buffer backup = file->whole();
  send_key();
  admit(portal->set, visitor(1), 0s);
  meet();
  file->on_found(backup);
  send_key(3);
  EXPECT_EQ(minutes_left(desk->set, 1), 0);
}

TEST_F(UnderAMembersId, AStartRanksNoOrdersAnewThatWereRankedBeforeIt) {
  send_key();
  constexpr int kPhones = 300;
  const auto lamp = router(3);
  lamp->context.settings.keys = desk->context.settings.keys;
  lamp->hear(*desk);
  ExpiringFile lamps_file(lamp->set, {});
  // The two sides have eras of their own, and the lamppost has met both clocks.
  lamp->set.hear_clock(1s, {50h, 7});
  lamp->set.hear_clock(1s, {50h, 8});
  for (int number = kPhones; number < 10 * kPhones; ++number) admit(lamp->set, visitor(number), 1h);
  Buffer lamps_disk;
  carry_out(lamps_file.next_write().value(), lamps_disk);  // the next is appended
  const auto hear = [&](int number, uint32_t giver, records::Stamp stamp, records::Second until,
                        bool marked) {
    AdmissionOrder order({.name = records::admission_of(visitor(number)), .ends = 90'000});
    order.set_time(stamp.time);
    order.era = stamp.era;
    order.giver = giver;
    order.until = until;
    order.mark = marked ? lamp->set.givers().mark() : 0;
    lamp->set.hear(order.put_together());
  };
  for (int number = 0; number < kPhones; ++number) hear(number, kDesk, {49h, 7}, 0, true);
  carry_out(lamps_file.next_write().value(), lamps_disk);
  for (int number = 0; number < kPhones; ++number) {
    for (const bool marked : {false, true}) hear(number, kPortal, {49h + 10s, 8}, 80'000, marked);
  }
  const auto rebooted = router(3);
  rebooted->context.settings.keys = desk->context.settings.keys;
  load_notices_file(rebooted->set, notices_file(lamp->set));
  carry_out(lamps_file.next_write().value(), lamps_disk);
  const ExpiringFile loaded(rebooted->set, lamps_disk);
  EXPECT_EQ(rebooted->set.sum(), lamp->set.sum());
}

// That release knows no marks, and keeps what was put aside as a record of an unknown kind.
struct AfterAStepBack : UnderAMembersId {
  void give_by_the_older_release(uint64_t number, Seconds length, bool rewrites) {
    for (LoneSet* each : {desk.get(), portal.get()}) each->run(1min);
    LoneSet older(RouterId::first_of(kPortal).value);
    const ExpiringFile as_loaded(older.set, disk);
    older.set.hear_clock(portal->set.clock(), portal->set.stamp());
    admit(older.set, visitor(number), length);
    Writer entry;
    entry.u32(older.set.clock() / 1s)
        .put(pack_alone(older.set.find(records::admission_of(visitor(number))).value()));
    Writer appended;
    store::write_entry(appended, entry.bytes());
    carry_out(
        rewrites ? ExpiringFile::Write{with_words_of(older), true} : ExpiringFile::Write{appended.take()},
        disk);
    restart_portal(disk);
    meet();
  }
  // Its file, in which the words that were put aside are as they were.
  Buffer with_words_of(const LoneSet& older) const {
    Writer whole;
    store::write_header(whole);
    std::vector<Record> all = older.all();
    std::ranges::copy(portal->set.all_of(records::Kind::put_aside), std::back_inserter(all));
    for (const Record& record : all)
      store::write_entry(whole, Writer().u32(older.set.clock() / 1s).put(pack_alone(record)).bytes());
    return whole.take();
  }
};

TEST_F(AfterAStepBack, ItsOrdersBeatTheMarkedOnesBeforeThem) {
  send_key();
  for (const bool rewrites : {false, true}) {
    const int guest = rewrites ? 1 : 3;
    const int pest = guest + 1;
    for (const int number : {guest, pest}) admit(portal->set, visitor(number), 9h);
    meet();
    admit(desk->set, visitor(guest), 0s);
    meet();
    give_by_the_older_release(guest, 2h, rewrites);
    EXPECT_EQ(minutes_left(desk->set, guest), 120) << rewrites;
    give_by_the_older_release(pest, 0s, rewrites);
    EXPECT_EQ(minutes_left(desk->set, pest), 0) << rewrites;
  }
}

TEST_F(AfterAStepBack, ItsOrderBeatsAWordThatWasPutAsideBeforeIt) {
  for (const bool rewrites : {false, true}) {
    const int number = rewrites ? 1 : 2;
    admit(portal->set, visitor(number), 1h);
    meet();
    forge(number, 0s);
    meet();
    give_by_the_older_release(number, 2h, rewrites);
    send_key(rewrites ? 3 : 2);
    EXPECT_EQ(minutes_left(desk->set, number), 120) << rewrites;
  }
}

using UnderAMembersIdExpectedToFail = UnderAMembersId;

TEST_F(UnderAMembersIdExpectedToFail, TheMembersOwnOutlastADiskThatIsLostBeforeTheRevocation) {
  admit(portal->set, visitor(1), 2h);
  meet();
  restart_portal({});
  meet();
  ASSERT_EQ(minutes_left(portal->set, 1), 120);
  send_key();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(minutes_left(desk->set, 1), 120), "minutes_left");
}

// It cannot tell its own later ending from a thief's.
TEST_F(UnderAMembersIdExpectedToFail, AnOldDiskRevivesNothingThatTheMemberEnded) {
  admit(portal->set, visitor(1), 2h);
  meet();
  const Buffer old = disk;
  admit(portal->set, visitor(1), 0s);
  meet();
  restart_portal(old);
  meet();
  ASSERT_EQ(minutes_left(portal->set, 1), 0);
  send_key();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(minutes_left(desk->set, 1), 0), "minutes_left");
}

// To void it would also bring back what an honest member had ended.
TEST_F(UnderAMembersIdExpectedToFail, WhatAThiefEndedIsUndoneWhileTheMemberStaysAway) {
  desk->set.routers_in_reach = [] { return std::set{kDesk}; };
  admit(desk->set, visitor(1), 2h);
  forge(1, 0s);
  revoke(desk->set, desk->context.settings.keys.at(0));
  desk->run(1h);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(minutes_left(desk->set, 1), 60), "minutes_left");
}

TEST(OwnOrders, NoPhoneLosesItsAdmissionWhileManyAreGivenAgain) {
  constexpr uint32_t kVisitors = 20'000;
  AdminNet net = town(4, 2);
  for (uint32_t i = 0; i < kVisitors; ++i) admit(net[i % 2].admin.records, visitor(i), 24h);
  LoneSet thief(RouterId::first_of(hardware_of(0)).value);
  admit(thief.set, visitor(kVisitors), 24h);
  net[3].admin.records.hear(thief.all().at(0));
  ASSERT_TRUE(net.run_until([&] { return records_agree(net); }, 1min));
  revoke(net[2].admin.records, default_settings().keys.at(0));
  const RecordSet& far = net.peek(3).admin.records;
  for (int second = 0; second < 60; ++second) {
    net.run(1s);
    for (uint32_t i = 0; i < kVisitors; i += 97) ASSERT_GT(minutes_left(far, i), 0) << i;
  }
  EXPECT_TRUE(records_agree(net));
  EXPECT_EQ(minutes_left(far, kVisitors), 0);
}

TEST(OwnOrders, WhatAThiefAdmittedUnderTheIdOfAMemberThatStaysAwayEnds) {
  AdminNet net = town(4, 2);
  admit(net[0].admin.records, visitor(1), 24h);
  admit(net[1].admin.records, visitor(2), 24h);
  ASSERT_TRUE(net.run_until([&] { return records_agree(net); }, 1min));
  const Buffer members_disk = ExpiringFile(net[0].admin.records, {}).whole();
  net.kill(0);
  LoneSet thief(RouterId::first_of(hardware_of(0)).value);
  admit(thief.set, visitor(3), 24h);
  net[3].admin.records.hear(thief.all().at(0));
  const auto admitted = [&] {
    std::vector<int> numbers{1, 2, 3};
    std::erase_if(numbers, [&](int number) { return minutes_left(net.peek(2).admin.records, number) == 0; });
    return numbers;
  };
  net.run(30s);
  ASSERT_THAT(admitted(), testing::ElementsAre(1, 2, 3));
  revoke(net[2].admin.records, default_settings().keys.at(0));
  net.run(5s);
  EXPECT_THAT(admitted(), testing::ElementsAre(2));
  net.start(0, named_settings(0));
  {
    const ExpiringFile loaded(net[0].admin.records, members_disk);  // which must not outlive its records
    net.run(30s);
  }
  EXPECT_THAT(admitted(), testing::ElementsAre(1, 2));
  net.kill(0);
  net.run(30s);
  EXPECT_THAT(admitted(), testing::ElementsAre(1, 2));
}

TEST(OverruledOrders, AThiefThatFillsTheirRoomEndsNoAdmissionForGood) {
  const auto desk = router(kDesk);
  const auto thief = router(kStolen);
  admit(desk->set, visitor(1), 2h);
  thief->hear(*desk);
  admit(thief->set, visitor(1), 0s);
  Record filler = thief->set.find(records::admission_of(visitor(1))).value();
  filler.value.resize(records::kLongestValue);
  for (filler.name = {records::Kind::overruled, 1}; desk->set.refusals() == 0; ++filler.name.subject)
    desk->set.hear(filler);
  for (filler.value.resize(AdmissionOrder(filler).put_together().value.size()); desk->set.refusals() < 100;
       ++filler.name.subject)
    desk->set.hear(filler);
  desk->hear(*thief);
  desk->set.merge(records::member_record(kStolen, {.revoked = true}, 2));
  EXPECT_EQ(minutes_left(desk->set, 1), 120);
}

}  // namespace
}  // namespace tidemesh::test
