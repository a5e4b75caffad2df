#include <gtest/gtest-spi.h>

#include "unit/roaming/street.hpp"

namespace tidemesh::roaming::test {
namespace {

// Enough routers for firm leases, whose endings stay for an hour.
struct Releases : Street {
  Releases() : Street(10) {}

  static Buffer renewal(const Phone& of) {
    return Dhcp{.type = DhcpType::request, .from = of.mac, .ciaddr = of.address}.frame();
  }
  void release(const Phone& from) {
    send(from, Dhcp{.type = DhcpType::release, .from = from.mac, .ciaddr = from.address}.frame());
  }
  bool holds(const Phone& guest) const {
    return std::ranges::any_of(posts[5].router->leases(guest.mac), &LeaseView::holder);
  }
};

TEST_F(Releases, APhoneThatReleasesAtEveryVisitIsAlwaysServed) {
  Phone& visitor = stranger(1, {});
  for (int visit = 1; visit <= 80; ++visit) {
    visitor.at = visit % posts.size();
    const auto xid = static_cast<uint32_t>(visit);
    send(visitor, Dhcp{.type = DhcpType::discover, .xid = xid, .options = {{80, {}}}}.frame());
    ASSERT_TRUE(run_until(3s, [&] { return visitor.acks == visit; })) << "visit " << visit;
    for (const LeaseView& view : posts[visitor.at].router->leases(visitor.mac)) {
      if (view.holder) send(visitor, Dhcp{.type = DhcpType::release, .ciaddr = view.address}.frame());
    }
    run(500ms);
  }
}

TEST_F(Releases, ALeaseStaysReleasedWhenItsFirstGranterStartsAgainAlone) {
  Phone& guest = join(1, address(500), 0);
  run(31s);
  guest.at = 7;
  send(guest, Dhcp{.type = DhcpType::discover, .options = {{80, {}}}}.frame());
  ASSERT_TRUE(run_until(3s, [&] { return guest.acks == 2; }));
  release(guest);
  run(10s);
  cut(0);
  start(0);
  run(5s);
  mend(0);
  run(10s);
  EXPECT_FALSE(holds(guest));
}

TEST_F(Releases, ARenewalThatWaitedInAStalledRouterDoesNotUndoALaterRelease) {
  Phone& guest = join(1, address(500), 0);
  run(5s);
  posts[0].stalled = true;
  run(2s);
  roam(guest, 7);
  release(guest);
  run(15s);
  ASSERT_FALSE(holds(guest));
  posts[0].stalled = false;
  guest.at = 0;
  send(guest, renewal(guest), 16s);
  guest.at = 7;
  run(15s);
  EXPECT_FALSE(holds(guest));

  // One that is sent after the release is served.
  send(guest, renewal(guest));
  EXPECT_TRUE(run_until(3s, [&] { return holds(guest); }));
}

TEST_F(Releases, AReleaseOutlastsALeaseFromBeforeTheLengthWasLowered) {
  Phone& guest = join(1, address(500), 0);
  run(5s);
  posts[0].router.reset();
  set_lease(20s);
  roam(guest, 7);
  run(5s);
  send(guest, renewal(guest));
  ASSERT_TRUE(run_until(3s, [&] { return guest.acks == 2; }));
  release(guest);
  run(60s);
  ASSERT_FALSE(holds(guest));
  start(0);
  run(10s);
  EXPECT_FALSE(holds(guest));
}

// Router 0 is off while its tentative lease is promoted and released, so its clock then lags.
struct EarlierRelease : Street {
  EarlierRelease() : Street(12) {}

  void discover(Phone& guest) {
    const int before = guest.acks;
    send(guest, Dhcp{.type = DhcpType::discover, .from = guest.mac, .options = {{80, {}}}}.frame());
    EXPECT_TRUE(run_until(4s, [&] { return guest.acks > before; }));
    guest.address = posts[guest.at].router->leases(guest.mac).at(0).address;
  }
  bool next_lease_stands(Phone& guest) {
    mend(0);
    run(6s);
    cut(0);
    posts[0].router.reset();
    run(20s);
    roam(guest, 5);
    ask_for_lease(guest);
    run(6s);
    EXPECT_EQ(lease(5, guest).state, LeaseView::State::firm);
    send(guest, Dhcp{.type = DhcpType::release, .from = guest.mac, .ciaddr = guest.address}.frame());
    run(1s);
    start(0);
    run(5s);
    guest.at = 0;
    discover(guest);
    mend(0);
    run(11s);
    return std::ranges::all_of(posts, [&](const Post& post) {
      return !post.router || std::ranges::any_of(post.router->leases(guest.mac), &LeaseView::holder);
    });
  }
};

TEST_F(EarlierRelease, SparesALeaseFromARouterThatStartedAloneAfterIt) {
  cut(0);
  run(5s);
  Phone& guest = stranger(1, {});
  discover(guest);
  EXPECT_TRUE(next_lease_stands(guest));
}

using EarlierReleaseExpectedToFail = EarlierRelease;

TEST_F(EarlierReleaseExpectedToFail, SparesALeaseThatNoOwnerHasBacked) {
  cut(10);
  cut(0);
  run(5s);
  Phone& sample = stranger(1, {});
  sample.at = 11;
  discover(sample);
  posts[11].router.reset();
  const bool stands = next_lease_stands(join(2, Ipv4{sample.address.value + 1}, 0));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(stands), "stands");
}

TEST_F(EarlierReleaseExpectedToFail, SparesALeaseFromALoneRouterThatHasRenewedTheOneOnItsDisk) {
  cut(0);
  run(5s);
  Phone& guest = stranger(1, {});
  discover(guest);
  mend(0);
  run(6s);
  cut(0);
  posts[0].router.reset();
  run(20s);
  start(0);
  run(5s);
  send(guest, naming(DhcpType::request, guest.mac, guest.address).frame());
  ASSERT_TRUE(run_until(4s, [&] { return guest.acks == 2; }));
  roam(guest, 5);
  ask_for_lease(guest);
  run(2s);
  ASSERT_EQ(lease(5, guest).state, LeaseView::State::firm);
  send(guest, Dhcp{.type = DhcpType::release, .from = guest.mac, .ciaddr = guest.address}.frame());
  run(1s);
  guest.at = 0;
  discover(guest);
  mend(0);
  run(11s);
  const bool stands = std::ranges::any_of(posts[5].router->leases(guest.mac), &LeaseView::holder);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(stands), "stands");
}

using ReleasesExpectedToFail = Releases;

TEST_F(ReleasesExpectedToFail, AnInitRebootThatWaitedForAStartingRouterDoesNotUndoALaterRelease) {
  Phone& guest = join(1, address(500), 3);
  run(8s);
  start(0);
  run(500ms);
  const Buffer request = naming(DhcpType::request, guest.mac, guest.address).frame();
  guest.at = 0;
  send(guest, request);
  run(400ms);
  ASSERT_EQ(guest.acks, 1);
  guest.at = 3;
  send(guest, request);
  ASSERT_TRUE(run_until(2s, [&] { return guest.acks == 2; }));
  release(guest);
  run(300ms);
  ASSERT_FALSE(holds(guest));
  run(10s);
  const bool runs_again = holds(guest);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(runs_again), "runs_again");
}

TEST_F(ReleasesExpectedToFail, APhoneThatReleasedAcrossASplitStartsTentativelyInASmallFragment) {
  Phone& guest = join(1, address(500), 5);
  run(5s);
  cut(1);
  run(5s);
  release(guest);
  run(1s);
  guest.at = 0;
  send(guest, Dhcp{.type = DhcpType::discover, .options = {{80, {}}}}.frame());
  ASSERT_TRUE(run_until(4s, [&] { return guest.acks == 2; }));
  const bool tentative = lease(0, guest).state == LeaseView::State::tentative;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(tentative), "tentative");
}

// After so short a stall the router does not catch up before it serves.
struct ShortStall : Releases {
  // The phone renews at router 0 as that stalls, and then ends its lease at router 7.
  bool ending_stands(DhcpType how, Duration stall, Duration news_first = 0s) {
    ++phones;
    Phone& guest = join(phones, address(500 + phones), 0);
    run(30s);
    posts[0].stalled = true;
    run(stall - 100ms);
    roam(guest, 7);
    how == DhcpType::release ? release(guest) : send(guest, naming(how, guest.mac, guest.address).frame());
    run(100ms);
    posts[0].stalled = false;
    run(news_first);
    guest.at = 0;
    send(guest, reboots ? naming(DhcpType::request, guest.mac, guest.address).frame() : renewal(guest),
         stall + news_first);
    guest.at = 7;
    run(15s);
    return !holds(guest);
  }

  uint16_t phones = 0;
  bool reboots = false;  // it asks by INIT-REBOOT instead
};

TEST_F(ShortStall, ARenewalThatWaitedDoesNotUndoALaterRelease) {
  for (Duration stall = 200ms; stall < 6s; stall += 300ms)
    EXPECT_TRUE(ending_stands(DhcpType::release, stall)) << stall / 1ms;
}

TEST_F(ShortStall, NorOneFromEarlyInTheStall) {
  Phone& guest = join(1, address(500), 0);
  run(30s);
  posts[0].stalled = true;
  run(100ms);
  roam(guest, 7);
  release(guest);
  run(400ms);
  posts[0].stalled = false;
  guest.at = 0;
  send(guest, renewal(guest), 500ms);
  guest.at = 7;
  run(15s);
  EXPECT_FALSE(holds(guest));
}

TEST_F(ShortStall, NorALaterDecline) {
  for (const Duration stall : {500ms, 3000ms, 15000ms})
    EXPECT_TRUE(ending_stands(DhcpType::decline, stall)) << stall / 1ms;
}

TEST_F(ShortStall, NorIfTheNewsIsReadFirst) {
  for (const DhcpType how : {DhcpType::release, DhcpType::decline})
    EXPECT_TRUE(ending_stands(how, 500ms, 1s));
}

TEST_F(ShortStall, ARenewalThatWaitedIsAnsweredWithNoRepeat) {
  Phone& guest = join(1, address(500), 0);
  run(30s);
  send(guest, renewal(guest), 500ms);
  EXPECT_TRUE(run_until(3s, [&] { return guest.acks == 2; }));
}

TEST_F(ShortStall, AndAtOnceIfItIsRepeatedOrItsLeaseIsNearlyOver) {
  Phone& guest = join(1, address(500), 0);
  run(30s);
  send(guest, renewal(guest), 500ms);
  send(guest, renewal(guest));
  EXPECT_TRUE(run_until(100ms, [&] { return guest.acks == 2; }));
  grow_older(59min);
  ASSERT_TRUE(run_until(1min, [&] { return lease(0, guest).remaining <= 3s; }));
  send(guest, renewal(guest), 500ms);
  EXPECT_TRUE(run_until(100ms, [&] { return guest.acks == 3; }));
}

TEST_F(ShortStall, AnUnknownLeaseIsRenewedIfItWaitedNoLongerThanAnExchangeLasts) {
  for (const Duration waited : {3s, 15s, 17s}) {
    ++phones;
    Phone& guest = stranger(phones, address(500 + phones));
    guest.at = 0;
    send(guest, renewal(guest), waited);
    run(5s);
    EXPECT_EQ(guest.acks, waited < 16s) << waited / 1s;
  }
}

TEST_F(ShortStall, NorDoesOneUndoTheReleaseOfALeaseThatCameAndWentInTheStall) {
  for (const Duration stall : {2500ms, 4000ms, 8000ms}) {
    ++phones;
    run(30s);
    posts[0].stalled = true;
    Phone& guest = join(phones, address(500 + phones), 7);
    run(stall - 100ms);
    release(guest);
    run(100ms);
    posts[0].stalled = false;
    guest.at = 0;
    send(guest, renewal(guest), stall);
    guest.at = 7;
    run(15s);
    EXPECT_FALSE(holds(guest)) << stall / 1ms;
  }
}

// Its next lease may be beyond a split.
TEST_F(ShortStall, ARouterThatIsAlwaysLateServesAPhoneThatReleasedLongAgo) {
  Phone& guest = join(1, address(500), 0);
  release(guest);
  run(4min);
  send(guest, renewal(guest), 500ms);
  EXPECT_TRUE(run_until(3s, [&] { return guest.acks == 2; }));
}

TEST_F(ShortStall, AnInitRebootThatWaitedDoesNotUndoAReleaseThatWasReadFirst) {
  reboots = true;
  EXPECT_TRUE(ending_stands(DhcpType::release, 200ms, 1s));
  EXPECT_TRUE(ending_stands(DhcpType::release, 500ms, 1s));
}

TEST_F(ShortStall, AnInitRebootThatWaitedCostsARoamLittle) {
  Phone& guest = join(1, address(500), 0);
  run(30s);
  roam(guest, 7);
  send(guest, naming(DhcpType::request, guest.mac, guest.address).frame(), 500ms);
  EXPECT_TRUE(run_until(150ms, [&] { return guest.acks == 2; }));
}

TEST_F(ShortStall, OneThatFollowsAReleaseIsAnsweredWhenItIsRepeated) {
  Phone& guest = join(1, address(500), 0);
  run(30s);
  release(guest);
  const Buffer request = naming(DhcpType::request, guest.mac, guest.address).frame();
  run(600ms);
  send(guest, request, 500ms);
  run(4s);
  send(guest, request, 500ms);
  EXPECT_TRUE(run_until(1s, [&] { return guest.acks >= 2 && holds(guest); }));
}

TEST_F(ShortStall, AnInitRebootThatWaitedDoesNotUndoALaterRelease) {
  reboots = true;
  EXPECT_TRUE(ending_stands(DhcpType::release, 500ms));
  EXPECT_TRUE(ending_stands(DhcpType::decline, 500ms));
  for (Duration stall = 200ms; stall < 2s; stall += 300ms)
    EXPECT_TRUE(ending_stands(DhcpType::release, stall)) << stall / 1ms;
}

using ShortStallExpectedToFail = ShortStall;

TEST_F(ShortStallExpectedToFail, AnInitRebootThatWaitedDoesNotUndoAReleaseWhoseNewsIsSlow) {
  reboots = true;
  delay = 50ms;
  const bool stands = ending_stands(DhcpType::release, 500ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(stands), "stands");
}

}  // namespace
}  // namespace tidemesh::roaming::test
