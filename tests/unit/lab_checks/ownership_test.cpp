// Hand-made records in which an address is contended for, rightly and wrongly.
#include "trial.hpp"

namespace tidemesh::lab {
namespace {

constexpr uint32_t kTentative = 120;
// Of kAddress, among up to 14 routers.
constexpr RouterIndex kOwner = 0;

std::string dies(double t, RouterIndex router) {
  return fmt::format(R"({{"t": {}, "do": "kill", "routers": [{}]}})", t, router) + "\n";
}

std::string cut(double t, RouterIndex after) {
  return fmt::format(R"({{"t": {}, "do": "cut", "links": [[{}, {}]]}})", t, after, after + 1) + "\n";
}

bool says(Trial& trial, std::string_view words) {
  return std::ranges::any_of(trial.verdict().violations, [&](const Violation& found) {
    return found.detail.find(words) != std::string::npos;
  });
}

TEST(LeaseSaved, ForbidsASecondGrantInOneFragmentHoweverSoon) {
  for (const bool apart : {false, true}) {
    Trial trial(24, apart ? split(1, 90, 11) : "");
    trial.acks(20s, 0, 0);
    trial.acks(20001ms, 1, 23);
    EXPECT_EQ(trial.violations(Check::lease_saved), !apart);
  }
}

TEST(LeaseSaved, ForbidsASecondGrantAfterABlackoutThatLostOneDisk) {
  const auto violations = [](RouterIndex lost_disks) {
    std::string faults = R"({"t": 10, "do": "disk", "routers": [1], "state": "hung"}
{"t": 30, "do": "kill", "routers": [0, 1, 2]}
{"t": 31, "do": "disk", "routers": [1], "state": "ok"}
)";
    for (RouterIndex router = 0; router < 3; ++router) {
      faults += fmt::format(R"({{"t": 32, "do": "start", "routers": [{}], "disk": "{}"}})", router,
                            router < lost_disks ? "empty" : "kept") +
                "\n";
    }
    Trial trial(3, faults);
    trial.acks(20s, 0, 0, kTentative);
    trial.acks(80s, 1, 2, kTentative);
    return trial.violations(Check::lease_saved);
  };
  EXPECT_EQ(violations(1), 1);
  EXPECT_EQ(violations(2), 0);
}

// Phone 0 has a firm lease from `granted`. It asks again at t=60, and waits 2 s to be told `lease_s`.
bool is_demoted(Duration granted, uint32_t lease_s, const std::string& faults = "", bool said_so = false,
                Asking asking = Asking::reboot) {
  Trial trial(12, faults);
  trial.acks(granted, 0, 0);
  Sight& ack = trial.acks(62s, 0, 0, lease_s);
  ack.asking = asking;
  ack.asked = ack.requested = 60s;
  if (said_so)
    trial.record.table_events.push_back(
        {.t = 61s, .address = kAddress, .phone = 0, .kind = EventKind::lease});
  return says(trial, "as tentative");
}

TEST(SmallFragment, TakesAShortAckForFirmOnlyIfItIsTheTimeLeftOrAStartOrADiskPutsThatInDoubt) {
  const std::string restart = dies(20, 5) + R"({"t": 21, "do": "start", "routers": [5]})";
  EXPECT_FALSE(is_demoted(-3500s, 38));
  EXPECT_TRUE(is_demoted(-3500s, 38, "", true));
  EXPECT_FALSE(is_demoted(1s, 25, restart));
  EXPECT_TRUE(is_demoted(1s, 25));
  EXPECT_TRUE(is_demoted(1s, 38, restart, true));
  const std::string mended = R"({"t": 10, "do": "disk", "routers": [5], "state": "hung"}
{"t": 20, "do": "disk", "routers": [5], "state": "ok"})";
  EXPECT_FALSE(is_demoted(15s, 25, mended));
  EXPECT_TRUE(is_demoted(30s, 25, mended));
}

TEST(SmallFragment, TakesARenewalOfATentativeLengthForFirmOnlyIfItsRouterLacksADisk) {
  const auto disk = [](int t, RouterIndex router, const char* state) {
    return fmt::format(R"({{"t": {}, "do": "disk", "routers": [{}], "state": "{}"}})", t, router, state) +
           "\n";
  };
  EXPECT_FALSE(is_demoted(1s, kTentative, disk(10, 0, "hung"), false, Asking::renew));
  EXPECT_TRUE(is_demoted(1s, kTentative, disk(10, 0, "hung"), true, Asking::renew));
  EXPECT_TRUE(is_demoted(1s, kTentative - 1, disk(10, 0, "hung"), false, Asking::renew));
  EXPECT_FALSE(is_demoted(1s, kTentative, disk(10, 1, "hung"), false, Asking::renew));
  EXPECT_TRUE(is_demoted(1s, kTentative, disk(10, 2, "hung"), false, Asking::renew));
  EXPECT_TRUE(is_demoted(1s, kTentative, disk(10, 0, "hung") + disk(50, 0, "ok"), false, Asking::renew));
}

TEST(AddressKept, DemandsARenewalIfItsRoutersDiskOrANeighboursWorks) {
  for (const std::string_view hung : {"0, 1", "0, 2", "1, 2"}) {
    Trial trial(3, fmt::format(R"({{"t": 1, "do": "disk", "routers": [{}], "state": "hung"}})", hung));
    trial.stands(-11s, 0, 0);
    trial.acks(-10s, 0, 0, 60);
    trial.sees(20s, 0, 0, Saw::request, Asking::renew).waiting = false;
    EXPECT_EQ(says(trial, "ran out, unanswered"), hung != "0, 1") << hung;
  }
}

TEST(LeaseSaved, ForbidsATentativeAckOfANamedAddressOnceTheRouterShouldKnowIt) {
  expect_deadline(25050ms, [](Duration second) {
    Trial trial(13, dies(19, kOwner));
    trial.acks(20s, 0, 1);
    trial.acks(second, 1, 11, kTentative).asking = Asking::reboot;
    return trial.violations(Check::lease_saved);
  });
}

TEST(LeaseSaved, ForbidsItAtOnceUnlessItsStewardHasJustChanged) {
  for (const std::string& fault : {dies(1, kOwner), dies(19, 12), dies(1, kOwner) + dies(19, 12)}) {
    Trial trial(13, fault);
    trial.acks(20s, 0, 1);
    trial.acks(20100ms, 1, 11, kTentative).asking = Asking::reboot;
    EXPECT_EQ(trial.violations(Check::lease_saved), 1) << fault;
  }
}

TEST(LeaseSaved, ForbidsItThoughALinkHasJustChanged) {
  Trial trial(13, R"({"t": 19, "do": "degrade", "links": [[4, 5]], "delay_ms": 10000})");
  trial.acks(20s, 0, 1, kTentative).asking = Asking::renew;
  trial.acks(20100ms, 1, 11, kTentative).asking = Asking::reboot;
  EXPECT_EQ(trial.violations(Check::lease_saved), 1);
}

TEST(SmallFragment, CallsNoPoolFullThatHasAFreeAddress) {
  for (const uint32_t leases : {12, 13}) {
    Trial trial(2, split(1, 90, 0));
    trial.scenario.pool = Prefix::of(kAddress, 28);
    for (uint32_t i = 0; i < leases; ++i)
      trial.acks(2s + 10ms * i, 0, 0, kTentative).address = Ipv4{0x64400002 + i};
    trial.record.notices.push_back(
        {.t = 20s, .router = 0, .kind = EventKind::problem, .detail = "the pool 100.64.0.0/28 is full"});
    EXPECT_EQ(says(trial, "calls the pool full"), leases == 12);
  }
}

TEST(SmallFragment, LeavesANamedAddressTentativeOnlyWhileItsOwnerIsAway) {
  for (const RouterIndex away : {kOwner, RouterIndex{12}}) {
    Trial trial(13, dies(1, away));
    trial.acks(20s, 0, 5, kTentative).asking = Asking::reboot;
    EXPECT_EQ(trial.violations(Check::small_fragment), away != kOwner);
  }
}

TEST(SmallFragment, WritesNoFirmLeaseFiveSecondsAfterACutHoweverEarlyItsExchangeBegan) {
  expect_deadline(25s, [](Duration written) {
    Trial trial(12, cut(20, 3));
    trial.acks(30s, 0, 0).asked = 19s;
    trial.spreads(written, written);
    return says(trial, "a firm lease in a fragment of");
  });
}

TEST(SmallFragment, KeepsNoSeatForARouterThatNobodyHasHeardOf) {
  for (const bool met : {false, true}) {
    Trial trial(13, met ? cut(1, kOwner) : "");
    trial.scenario.links[kOwner].up = met;
    trial.acks(20s, 0, 5, kTentative).asking = Asking::reboot;
    EXPECT_EQ(trial.violations(Check::small_fragment), !met);
  }
}

TEST(SmallFragment, CountsARouterThatIsRestartingCleanlyAndNoOther) {
  for (const RouterIndex size : {9, 10}) {
    Trial trial(20, cut(1, size - 1) + R"({"t": 20, "do": "restart", "routers": [1]})");
    trial.acks(20080ms, 0, 0);
    EXPECT_EQ(trial.violations(Check::small_fragment), size == 9);
  }
}

TEST(SmallFragment, RenewsNoLeaseFromADiskAsFirmAtARouterThatSawItRunOut) {
  for (const RouterIndex renewer : {0, 1}) {
    Trial trial(12, dies(11, 0) + cut(12, 3) + R"({"t": 60, "do": "start", "routers": [0]})");
    trial.scenario.lease = 30s;
    trial.acks(10s, 0, 2, 30);
    trial.acks(70s, 0, renewer, 30).asking = Asking::reboot;
    EXPECT_EQ(says(trial, "a firm lease in a fragment of"), renewer == 1);
  }
}

TEST(LeaseSaved, LetsOnlyTheWinnerRenewBesideAKnownRival) {
  for (const PhoneIndex winner : {0, 1}) {
    Trial trial(24, split(1, 40, 11));
    trial.acks(10s, 0, 0);
    trial.acks(20s, 1, 23);
    trial.names_winner(41s, winner);
    trial.acks(60s, 1, 23).asking = Asking::renew;
    EXPECT_EQ(says(trial, "as it must know"), winner == 0);
  }
}

// Router 1 knows phone 0's lease until t=39, and hears of its renewal when the split heals.
TEST(LeaseSaved, LetsALongExchangeWinOnlyByAClaimThatWasSavedWhileItsRivalWasUnknown) {
  for (const Duration saved : {Duration(30s), Duration(45s), Duration(51s)}) {
    Trial trial(2, split(20, 50, 0));
    trial.acks(10s, 0, 0, 30);
    trial.acks(25s, 0, 0, 30).asking = Asking::renew;
    trial.acks(40s, 0, 0, 30).asking = Asking::renew;
    trial.sees(22s, 1, 1, Saw::request, Asking::discover);
    trial.acks(52s, 1, 1, 30).asked = 22s;
    auto& events = trial.record.table_events;
    events.push_back({40s, 0, kAddress, 0, kNone, kNone, 7, EventKind::lease});
    events.push_back({50100ms, 1, kAddress, 0, kNone, kNone, 7, EventKind::lease});
    events.push_back({saved, 1, kAddress, 1, kNone, kNone, 9, EventKind::lease});
    trial.names_winner(51s, 1);
    EXPECT_EQ(says(trial, "as it must know"), saved != 45s) << to_seconds(saved);
  }
}

// Router 1 knows phone 0's lease until t=39, and the renewal is still on its way.
TEST(LeaseSaved, LetsNoLongExchangeWinInOneFragment) {
  Trial trial(2);
  trial.acks(10s, 0, 0, 30);
  trial.acks(39s, 0, 0, 30).asking = Asking::renew;
  trial.sees(22s, 1, 1, Saw::request, Asking::discover);
  trial.acks(52s, 1, 1, 30).asked = 22s;
  trial.record.table_events.push_back({40500ms, 1, kAddress, 1, kNone, kNone, 9, EventKind::lease});
  trial.names_winner(51s, 1);
  EXPECT_TRUE(says(trial, "as it must know"));
}

TEST(LeaseSaved, ForbidsAClaimThatNoRequestAskedFor) {
  for (const Saw saw : {Saw::request, Saw::assumed}) {
    Trial trial(2);
    trial.sees(10s, 1, 0, saw);
    trial.record.table_events.push_back({11s, 0, kAddress, 1, kNone, kNone, 0, EventKind::lease});
    EXPECT_EQ(says(trial, "never asked for"), saw == Saw::assumed);
  }
}

TEST(AddressKept, LetsOnlyAFirmLeaseBeatAKnownFirmOne) {
  for (const uint32_t rival : {kTentative, 3600U}) {
    Trial trial(24, split(1, 40, 11));
    trial.acks(10s, 0, 0);
    trial.acks(20s, 1, 23, rival);
    trial.sees(45s, 0, 0, Saw::nak);
    EXPECT_EQ(trial.violations(Check::address_kept), rival == kTentative);
  }
}

TEST(AddressKept, CountsAClaimWhoseAckWasNotHeardUnlessItsRouterKnewTheLease) {
  for (const bool knew : {false, true}) {
    Trial trial(24, split(knew ? 16 : 1, 40, 11));
    trial.acks(10s, 0, 0);
    trial.sees(20s, 1, 23, Saw::request);
    trial.sees(45s, 0, 0, Saw::nak);
    EXPECT_EQ(trial.violations(Check::address_kept), knew);
  }
}

TEST(AddressKept, LetsNoLeaseFromADiskBeatOneGrantedAfterItEnded) {
  for (const bool knew : {false, true}) {
    Trial trial(24, split(knew ? 16 : 1, 45, 11) + R"(
{"t": 50, "do": "kill", "routers": [22]}
{"t": 51, "do": "start", "routers": [22]})");
    trial.scenario.lease = 30s;
    trial.acks(10s, 1, 23, 30);
    trial.acks(42s, 0, 0, 30);
    trial.sees(60s, 0, 0, Saw::nak);
    EXPECT_EQ(trial.violations(Check::address_kept), knew);
  }
}

TEST(AddressKept, LetsNoReleasedLeaseBeatARunningOne) {
  for (const bool released : {false, true}) {
    Trial trial(24);
    trial.acks(10s, 1, 0);
    if (released) trial.sees(17s, 1, 0, Saw::released);
    trial.acks(30s, 0, 0);
    trial.sees(45s, 0, 23, Saw::nak);
    EXPECT_EQ(trial.violations(Check::address_kept), released);
  }
}

TEST(AddressKept, ExcusesARouterThatKnowsNeitherTheEndingNorTheLaterGrant) {
  for (const bool healed : {false, true}) {
    Trial trial(24, split(16, healed ? 25 : 99, 11));
    trial.acks(10s, 1, 0);
    trial.sees(17s, 1, 0, Saw::nak);  // which is the first violation
    trial.acks(30s, 0, 0);
    trial.sees(45s, 0, 23, Saw::nak);
    EXPECT_EQ(trial.violations(Check::address_kept), healed ? 2U : 1U);
  }
}

TEST(AddressKept, LetsASleeperBeThrownOffAtGrowingGapsForAnotherClaimThatHasLost) {
  for (const bool asleep : {false, true}) {
    Trial trial(2, asleep ? R"({"t": 19, "do": "sleep", "phone": 0, "seconds": 30})" : "");
    trial.acks(10s, 0, 0);
    trial.record.table_events.push_back({21s, 1, {kAddress.value + 1}, 1, 0, kNone, 0, EventKind::conflict});
    // The third gap is no longer than the second.
    for (const Duration t : {23s, 26s, 32s, 38s}) {
      trial.stands(t - 2s, 0, 1);
      trial.sees(t, 0, 1, Saw::deauth);
    }
    EXPECT_EQ(trial.violations(Check::address_kept), asleep ? 1 : 4);
  }
}

TEST(AddressKept, LetsASleeperBeThrownOffOnceIfItWasAtAnotherRouterJustBefore) {
  const auto violations = [](bool asleep, Duration stay, int times) {
    Trial trial(3, asleep ? R"({"t": 19, "do": "sleep", "phone": 0, "seconds": 30})" : "");
    trial.acks(10s, 0, 0);
    trial.spreads(10s, 10s);
    trial.stands(25s - stay, 0, 1);
    for (int time = 0; time < times; ++time) {
      trial.stands(25s + time * 1s, 0, 2);
      trial.sees(25700ms + time * 1s, 0, 2, Saw::deauth);
    }
    return trial.violations(Check::address_kept);
  };
  EXPECT_EQ(violations(true, 90ms, 1), 0);
  EXPECT_EQ(violations(true, 110ms, 1), 1);
  EXPECT_EQ(violations(false, 50ms, 1), 1);
  EXPECT_EQ(violations(true, 50ms, 2), 1);
}

TEST(AddressKept, LetsASleeperBeThrownOffJustAfterAStartIfAListCannotDateItsVisit) {
  const auto violations = [](Duration visit, Duration thrown_off) {
    Trial trial(4, R"({"t": 14, "do": "sleep", "phone": 0, "seconds": 60}
{"t": 20, "do": "kill", "routers": [3], "power": false}
{"t": 40, "do": "start", "routers": [3]})");
    trial.acks(10s, 0, 0);
    trial.spreads(10s, 10s);
    trial.stands(visit, 0, 3);
    trial.stands(26s, 0, 1);
    trial.sees(thrown_off, 0, 1, Saw::deauth);
    return trial.violations(Check::address_kept);
  };
  EXPECT_EQ(violations(24100ms, 45s), 0);
  EXPECT_EQ(violations(24100ms, 39s), 1);
  EXPECT_EQ(violations(24100ms, 60s), 1);
  EXPECT_EQ(violations(23900ms, 45s), 1);
}

TEST(AddressKept, LetsNoSleeperBeThrownOffForARivalThatHasNoClaim) {
  Trial trial(3, R"({"t": 14, "do": "sleep", "phone": 0, "seconds": 60})");
  trial.stands(5s, 0, 0);
  trial.acks(10s, 0, 0);
  trial.spreads(10s, 10s);
  trial.stands(29s, 1, 1);
  trial.stands(30s, 0, 2);
  trial.sees(31s, 0, 2, Saw::deauth);
  EXPECT_EQ(trial.violations(Check::address_kept), 1);
}

TEST(AddressKept, LetsASleeperThatCrossedASplitBeThrownOffOnlyIfTheMergeBreaksOff) {
  for (const bool breaks_off : {false, true}) {
    for (const Duration t : {39s, 42s, 52s}) {
      Trial trial(24, R"({"t": 14, "do": "sleep", "phone": 0, "seconds": 60})" + ("\n" + split(15, 40, 11)) +
                          (breaks_off ? "\n" + cut(41, 11) : ""));
      trial.stands(5s, 0, 0);
      trial.acks(6s, 0, 0);
      trial.spreads(6s, 6s);
      trial.stands(20s, 0, 23);
      trial.sees(t, 0, 23, Saw::deauth);
      EXPECT_EQ(trial.violations(Check::address_kept), breaks_off && t == 42s ? 0 : 1) << to_seconds(t);
    }
  }
}

TEST(AddressKept, LetsNoPhoneBeThrownOffAtAReturnThatWentUnreported) {
  Trial trial(3);
  trial.acks(10s, 0, 0);
  trial.spreads(10s, 10s);
  trial.stands(20s, 0, 1);
  trial.stands(25s, 0, 0);
  trial.record.sights.back().unreported = true;
  trial.sees(25100ms, 0, 0, Saw::deauth);
  EXPECT_EQ(trial.violations(Check::address_kept), 1);
}

TEST(AddressKept, RestartsTheWaitForAnUnknownLeaseOnlyWhenItsStewardIsPartedMeanwhile) {
  for (const auto& [t, parted] :
       {std::pair(15, kOwner), std::pair(21, kOwner), std::pair(21, RouterIndex{4})}) {
    Trial trial(6, cut(1, 4) + dies(t, parted));
    trial.acks(10s, 0, 5, 15);
    trial.stands(20s, 0, 2);
    trial.sees(20s, 0, 2, Saw::request);
    EXPECT_EQ(says(trial, "unanswered"), t < 20 || parted != kOwner);
  }
}

TEST(AddressKept, ForbidsItsPacketsToAStationWithNoClaim) {
  expect_deadline(17s, [](Duration delivered) {
    Trial trial(12);
    trial.acks(10s, 0, 0);
    trial.stands(11s, 1, 11);
    trial.record.series.push_back(
        {.phone = 0, .probes = {{.sent = delivered, .from = 0, .address = kAddress, .stranger = 1}}});
    return trial.violations(Check::address_kept);
  });
}

TEST(RoamReached, ExcusesASilentPhoneOnCreditOnlyAfterARestartThatKeepsNothing) {
  for (const bool graceful : {false, true}) {
    Trial trial(3, R"({"t": 1, "do": "cut", "links": [[0, 1]]}
{"t": 30, "do": "restart", "routers": [2]})");
    trial.record.graceful = graceful;
    trial.acks(10s, 0, 0);
    trial.stands(20s, 0, 2);
    Series& series = trial.record.series.emplace_back();
    for (Duration t = 40s; t < 45s; t += 200ms) series.probes.push_back({.sent = t, .from = 1});
    EXPECT_EQ(trial.violations(Check::roam_reached), graceful);
  }
}

TEST(TablesEqual, LetsAPhonesClaimsDifferOnlyAsOneRunsOut) {
  for (const Seconds shown_for : {9s, 10s}) {
    Trial trial(2);
    trial.stands(30s, 0, 0);
    trial.acks(40s, 0, 0, 60);
    LeaseView lease{.address = kAddress, .holder = true, .renewed = 1, .remaining = 1h, .shown_for = 1h};
    trial.record.tables.push_back({.router = 0, .leases = {lease}});
    lease.renewed = 2;
    lease.shown_for = shown_for;
    trial.record.tables.push_back({.router = 1, .leases = {lease}});
    EXPECT_EQ(trial.violations(Check::tables_equal), shown_for == 10s);
  }
}

TEST(TablesEqual, LetsALateDumpDifferOnlyByNewsThatIsOnRecord) {
  for (const EventKind news : {EventKind::lease, EventKind::location}) {
    for (const bool recorded : {false, true}) {
      Trial trial(2);
      trial.record.engine = "procs";
      const Duration late = trial.scenario.length + trial.record.tail + 1s;
      trial.stands(30s, 0, 0);
      trial.acks(40s, 0, 0);
      trial.acks(late, 0, 0);
      LeaseView lease{.address = kAddress, .holder = true, .remaining = 1h, .shown_for = 1h};
      lease.location.emplace();
      trial.record.tables.push_back({.router = 0, .leases = {lease}});
      (news == EventKind::lease ? lease.renewed : lease.location->version) = 2;
      trial.record.tables.push_back({.router = 1, .leases = {lease}});
      if (recorded) trial.record.table_events.push_back({late, 1, kAddress, 0, kNone, 0, 2, news});
      EXPECT_EQ(trial.violations(Check::tables_equal), !recorded);
    }
  }
}

TEST(TablesEqual, LetsAStillPhonesLocationsDifferOnlyByARepeatOfTheLastFiveSeconds) {
  for (const bool moved : {false, true}) {
    for (const Duration ago : {4900ms, 5100ms}) {
      Trial trial(2);
      trial.stands(30s, 0, 0);
      trial.acks(40s, 0, 0);
      LeaseView lease{.address = kAddress, .holder = true, .remaining = 1h, .shown_for = 1h};
      lease.location.emplace();
      trial.record.tables.push_back({.router = 0, .leases = {lease}});
      lease.location->version = 2;
      if (moved) lease.location->router = {1};
      trial.record.tables.push_back({.router = 1, .leases = {lease}});
      const Duration t = trial.scenario.length + trial.record.tail - ago;
      trial.record.table_events.push_back({t, 1, kAddress, 0, kNone, 0, 2, EventKind::location});
      EXPECT_EQ(trial.violations(Check::tables_equal), moved || ago > 5s);
    }
  }
}

TEST(ConflictSettled, ThrowsOffTheLoserWithinTenSecondsOfTheMerge) {
  expect_deadline(50s, [](Duration thrown_off) {
    Trial trial(24, split(1, 40, 11));
    trial.stands(19s, 1, 23);
    trial.acks(10s, 0, 0);
    trial.acks(20s, 1, 23);
    trial.names_winner(41s, 0);
    trial.sees(thrown_off, 1, 23, Saw::deauth);
    return trial.violations(Check::conflict_settled);
  });
}

TEST(ConflictSettled, TakesTwoWinnersForNoMissedDeadline) {
  for (const bool differ : {false, true}) {
    Trial trial(24, split(1, 40, 11));
    trial.stands(19s, 1, 23);
    trial.acks(10s, 0, 0);
    trial.acks(20s, 1, 23);
    const Verdict before = trial.verdict();
    trial.names_winner(41s, 0);
    if (differ) trial.record.table_events.push_back({42s, 5, kAddress, 1, 0, kNone, 0, EventKind::conflict});
    const Verdict verdict = trial.verdict();
    EXPECT_TRUE(says(trial, differ ? "says that" : "has not deauthenticated"));
    EXPECT_EQ(verdict.violations.size() - verdict.missed_deadlines,
              before.violations.size() - before.missed_deadlines + differ);
  }
}

TEST(ConflictSettled, ThrowsOffALoserThatNeverStandsStill) {
  Trial trial(24, split(1, 40, 11));
  trial.acks(10s, 0, 0);
  trial.acks(20s, 1, 23);
  for (int stay = 0; stay < 50; ++stay) trial.stands(19s + 2s * stay, 1, 23 - stay % 2);
  trial.names_winner(41s, 0);
  EXPECT_TRUE(says(trial, "has not deauthenticated"));
}

TEST(ConflictSettled, RefusesALoserThatAsksWithinThreeSeconds) {
  expect_deadline(63s, [](Duration refused) {
    Trial trial(24, split(1, 40, 11));
    trial.acks(10s, 0, 0);
    trial.acks(20s, 1, 23);
    trial.names_winner(41s, 0);
    trial.stands(60s, 1, 23);
    trial.sees(60s, 1, 23, Saw::request);
    trial.sees(refused, 1, 23, Saw::nak);
    return trial.violations(Check::conflict_settled);
  });
}

TEST(SmallFragment, RefusesNoFirmLeaseThatItCannotKnow) {
  for (const uint32_t lease_s : {kTentative, 3600U}) {
    Trial trial(14, split(1, 99, 10));
    trial.acks(10s, 0, 0, lease_s);
    trial.acks(10s, 1, 13, kTentative);
    trial.sees(20s, 0, 13, Saw::nak);
    EXPECT_EQ(says(trial, "refused the firm lease"), lease_s != kTentative);
  }
}

// Phone 1 asks router 0 from t=20, and has its ACK at `answered`.
void asks(Trial& trial, Duration answered) {
  trial.stands(20s, 1, 0);
  for (const Duration t : {20s, 21s, 23s}) trial.sees(t, 1, 0, Saw::request, Asking::discover).address = {};
  trial.acks(answered, 1, 0, kTentative);
}

TEST(SmallFragment, ServesAPhoneWithinTenSecondsOfTheRoutersOwnTime) {
  const std::string stall = R"({"t": 24, "do": "pause", "routers": [0]}
{"t": 26, "do": "resume", "routers": [0]})";
  for (const auto& each : {std::pair(30s, std::string()), std::pair(33s, stall)}) {
    expect_deadline(each.first, [&](Duration answered) {
      Trial trial(2, each.second);
      asks(trial, answered);
      return trial.violations(Check::small_fragment);
    });
  }
}

TEST(SmallFragment, ServesFromAPoolWhoseLeasesRanOut) {
  for (const uint32_t lease_s : {1U, kTentative}) {
    Trial trial(2);
    trial.scenario.pool = Prefix::of(kAddress, 28);
    trial.scenario.lease = 150s;  // with longer leases, an address rests for minutes
    for (uint32_t i = 0; i < 13; ++i) trial.acks(2s + 10ms * i, 0, 0, lease_s).address = Ipv4{0x64400002 + i};
    asks(trial, 90s);
    EXPECT_EQ(says(trial, "in vain"), lease_s == 1);
  }
}

}  // namespace
}  // namespace tidemesh::lab
