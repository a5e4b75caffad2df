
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

TEST_F(Releases, DeliveryStopsUntilThePhoneIsHeardAgain) {
  Phone& guest = join(1, address(500), 0);
  run(5s);
  ASSERT_TRUE(hosts(0, guest));
  release(guest);
  guest.awake = false;
  run(10ms);
  EXPECT_FALSE(run_until(2min, [&] { return hosts(0, guest); }));
  greet(guest);
  EXPECT_TRUE(run_until(1s, [&] { return hosts(0, guest); }));
}

TEST_F(Releases, TheLeaseIsKeptForThePhoneAndFromOthersWhileItUsesIt) {
  Phone& guest = join(1, address(500), 0);
  release(guest);
  run(1s);
  greet(guest);
  run(5min);
  Phone& other = stranger(2, guest.address);
  other.at = 3;
  ask_for_lease(other);
  run(5s);
  EXPECT_EQ(other.acks, 0);
  guest.at = 7;
  send(guest, Dhcp{.type = DhcpType::discover, .options = {{80, {}}}}.frame());
  ASSERT_TRUE(run_until(3s, [&] { return guest.acks == 2; }));
  EXPECT_EQ(posts[7].router->leases(guest.mac).size(), 1U);
  release(guest);
  grow_older(1h);
  ask_for_lease(other);
  EXPECT_TRUE(run_until(5s, [&] { return other.acks == 1; }));
}

TEST_F(Releases, AFirmLeaseThenLosesToATentativeOneAndABlackoutDoesNotChangeThat) {
  Phone& left = join(1, address(500), 0);
  run(3s);
  ask_for_lease(left);
  run(3s);
  ASSERT_EQ(lease(0, left).state, LeaseView::State::firm);
  cut(8);
  posts[9].disk.clear();
  start(9);
  run(10s);
  Phone& stays = join(2, left.address, 9);
  release(left);
  left.awake = false;
  mend(8);
  for (int round = 0; round < 2; ++round) {
    run(15s);
    for (size_t index = 0; index < posts.size(); ++index) EXPECT_TRUE(lease(index, stays).holder);
    cut_power();
  }
  EXPECT_EQ(stays.deauthentications, 0);
}

TEST_F(Releases, TheNextLeaseIsFirmOnlyAmongTenRouters) {
  Phone& guest = join(1, address(500), 0);
  run(3s);
  ask_for_lease(guest);
  run(3s);
  ASSERT_EQ(lease(0, guest).state, LeaseView::State::firm);
  release(guest);
  cut(1);
  run(8s);
  send(guest, Dhcp{.type = DhcpType::discover, .options = {{80, {}}}}.frame());
  ASSERT_TRUE(run_until(3s, [&] { return guest.acks == 3; }));
  EXPECT_EQ(lease(0, guest).state, LeaseView::State::tentative);
  mend(1);
  run(15s);
  ask_for_lease(guest);
  run(3s);
  EXPECT_EQ(lease(9, guest).state, LeaseView::State::firm);
}

TEST_F(Releases, TheAddressStaysTakenThroughABlackout) {
  Phone& guest = join(1, address(500), 0);
  release(guest);
  run(6s);
  cut_power();
  run(10s);
  EXPECT_TRUE(holds(guest));
}

TEST_F(Releases, AReleasedLeaseBarsNoPhoneFromAcrossASplit) {
  cut(7);
  run(6s);
  Phone& walker = join(1, address(500), 0);
  Phone& gone = join(2, walker.address, 9);
  release(gone);
  gone.awake = false;
  run(12s);
  roam(walker, 8);
  run(3s);
  EXPECT_TRUE(hosts(8, walker));
  ask_for_lease(walker);
  EXPECT_TRUE(run_until(4s, [&] { return walker.acks == 2; }));
  mend(7);
  run(10s);
  EXPECT_TRUE(holds(walker));
  EXPECT_EQ(walker.thrown_off, 0);
}

// The first phone may have asked for it again, at a router whose news is slow.
TEST_F(Releases, APhoneThatNamesAReleasedAddressGetsItOnlyTentatively) {
  Phone& gone = join(1, address(500), 0);
  run(5s);
  release(gone);
  gone.awake = false;
  run(5s);
  const Phone& next = join(2, gone.address, 5);
  EXPECT_EQ(lease(5, next).state, LeaseView::State::tentative);
  EXPECT_EQ(lease(5, next).granted, 0U);
}

using Declines = Releases;

TEST_F(Declines, UndoNoLaterRenewalAcrossASplit) {
  uint16_t number = 0;
  for (const Duration later : {600ms, 2000ms, 4600ms}) {
    ++number;
    Phone& guest = join(number, address(500 + number), 0);
    run(10s);
    cut(4);
    send(guest, naming(DhcpType::decline, guest.mac, guest.address).frame());
    run(later);
    roam(guest, 9);
    ask_for_lease(guest);
    ASSERT_TRUE(run_until(4s, [&] { return guest.acks == 2; }));
    mend(4);
    run(12s);
    EXPECT_TRUE(holds(guest)) << later / 1ms;
  }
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
  bool next_lease_stands(Phone& guest, DhcpType ending = DhcpType::release) {
    mend(0);
    run(6s);
    cut(0);
    posts[0].router.reset();
    run(20s);
    roam(guest, 5);
    ask_for_lease(guest);
    run(6s);
    EXPECT_EQ(lease(5, guest).state, LeaseView::State::firm);
    send(guest, ending == DhcpType::decline
                    ? naming(ending, guest.mac, guest.address).frame()
                    : Dhcp{.type = ending, .from = guest.mac, .ciaddr = guest.address}.frame());
    run(1s);
    start(0);
    set_lease(next_length);
    run(5s);
    guest.at = 0;
    discover(guest);
    mend(0);
    run(11s);
    return std::ranges::all_of(posts, [&](const Post& post) {
      return !post.router || std::ranges::any_of(post.router->leases(guest.mac), &LeaseView::holder);
    });
  }

  Seconds next_length = 1h;
};

TEST_F(EarlierRelease, SparesALeaseFromARouterThatStartedAloneAfterIt) {
  cut(0);
  run(5s);
  Phone& guest = stranger(1, {});
  discover(guest);
  EXPECT_TRUE(next_lease_stands(guest));
}

TEST_F(EarlierRelease, SparesALeaseThatNoOwnerHasBacked) {
  cut(10);
  cut(0);
  run(5s);
  Phone& sample = stranger(1, {});
  sample.at = 11;
  discover(sample);
  posts[11].router.reset();
  EXPECT_TRUE(next_lease_stands(join(2, Ipv4{sample.address.value + 1}, 0)));
}

TEST_F(EarlierRelease, SparesALeaseFromALoneRouterThatHasRenewedTheOneOnItsDisk) {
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
  EXPECT_TRUE(std::ranges::any_of(posts[5].router->leases(guest.mac), &LeaseView::holder));
}

using EarlierDecline = EarlierRelease;

TEST_F(EarlierDecline, SparesALeaseFromARouterThatStartedAloneAfterIt) {
  cut(0);
  run(5s);
  Phone& guest = stranger(1, {});
  discover(guest);
  const Ipv4 declined = guest.address;
  EXPECT_TRUE(next_lease_stands(guest, DhcpType::decline));
  EXPECT_EQ(guest.address, declined);
}

TEST_F(EarlierDecline, SparesALaterFirmLeaseThatIsShorter) {
  run(5s);
  Phone& guest = stranger(1, {});
  discover(guest);
  ASSERT_EQ(lease(0, guest).state, LeaseView::State::firm);
  next_length = 10min;
  EXPECT_TRUE(next_lease_stands(guest, DhcpType::decline));
  EXPECT_GT(lease(5, guest).remaining, 9min);
}

// Routers 0 and 1, its granter and witness, each start alone. One grants it again, and the other renews that.
TEST_F(EarlierDecline, SparesTheNextLeasesRenewalByARouterThatRecallsOnlyTheFirst) {
  run(5s);
  Phone& guest = stranger(1, {});
  discover(guest);
  for (const size_t index : {0, 1}) {
    cut(index);
    posts[index].router.reset();
  }
  grow_older(20min);
  roam(guest, 5);
  ask_for_lease(guest);
  run(3s);
  send(guest, naming(DhcpType::decline, guest.mac, guest.address).frame());
  start(0);
  start(1);
  run(5s);
  guest.at = 0;
  discover(guest);
  grow_older(10min);
  roam(guest, 1);
  ask_for_lease(guest);
  run(4s);
  mend(0);
  mend(1);
  run(11s);
  EXPECT_TRUE(lease(5, guest).holder);
  EXPECT_GT(lease(5, guest).remaining, 59min);
}

// After so short a stall the router does not catch up before it serves.
struct ShortStall : Releases {
  // The phone renews at router 0 as that stalls, and then declines its lease at router 7.
  bool decline_stands(Duration stall, Duration news_first = 0s) {
    ++phones;
    Phone& guest = join(phones, address(500 + phones), 0);
    run(30s);
    posts[0].stalled = true;
    run(stall - 100ms);
    roam(guest, 7);
    send(guest, naming(DhcpType::decline, guest.mac, guest.address).frame());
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

TEST_F(ShortStall, ARenewalThatWaitedDoesNotUndoALaterDecline) {
  for (Duration stall = 200ms; stall < 6s; stall += 300ms) EXPECT_TRUE(decline_stands(stall)) << stall / 1ms;
  for (const Duration stall : {3s, 15s}) EXPECT_TRUE(decline_stands(stall)) << stall / 1ms;
}

TEST_F(ShortStall, AnInitRebootThatWaitedDoesNotUndoALaterDecline) {
  reboots = true;
  for (Duration stall = 200ms; stall < 2s; stall += 300ms) EXPECT_TRUE(decline_stands(stall)) << stall / 1ms;
}

TEST_F(ShortStall, ARequestThatWaitedDoesNotUndoADeclineThatWasReadFirst) {
  for (const bool by_init_reboot : {false, true}) {
    reboots = by_init_reboot;
    EXPECT_TRUE(decline_stands(200ms, 1s));
    EXPECT_TRUE(decline_stands(500ms, 1s));
  }
}

TEST_F(ShortStall, AnInitRebootThatWaitedDoesNotUndoADeclineWhoseNewsIsSlow) {
  reboots = true;
  delay = 50ms;
  EXPECT_TRUE(decline_stands(500ms));
}

TEST_F(ShortStall, ARequestThatWaitedIsAnsweredAtOnce) {
  Phone& guest = join(1, address(500), 0);
  run(30s);
  send(guest, renewal(guest), 500ms);
  EXPECT_TRUE(run_until(100ms, [&] { return guest.acks == 2; }));
  roam(guest, 7);
  send(guest, naming(DhcpType::request, guest.mac, guest.address).frame(), 500ms);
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

TEST_F(Street, APhoneRenewsThoughAnotherAddressHasOnlyItsReleasedClaimAndARivals) {
  cut(1);
  run(5s);
  Phone& walker = join(1, address(100), 0);
  const Phone& rival = join(2, address(100), 2);
  send(rival, Dhcp{.type = DhcpType::release, .from = rival.mac, .ciaddr = rival.address}.frame());
  send(walker, Dhcp{.type = DhcpType::release, .from = walker.mac, .ciaddr = walker.address}.frame());
  join(1, address(200), 0);
  mend(1);
  run(15s);
  ASSERT_TRUE(lease(0, walker, address(100)).recalled);
  ASSERT_TRUE(lease(0, walker, address(100)).holder);
  walker.acks = 0;
  send(walker, Dhcp{.type = DhcpType::request, .from = walker.mac, .ciaddr = walker.address}.frame());
  EXPECT_TRUE(run_until(4s, [&] { return walker.acks > 0; }));
}

}  // namespace
}  // namespace tidemesh::roaming::test
