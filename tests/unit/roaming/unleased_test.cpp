#include <gtest/gtest-spi.h>

#include "unit/roaming/street.hpp"

// Phones that have no lease here, and no DHCP with which to ask for one.
namespace tidemesh::roaming::test {
namespace {

struct Unleased : Street {
  Unleased() : Street(3, true) {}

  // It answers no ARP request, and misses that many IPv6 probes.
  void answer_over_ipv6(Phone& guest, int missed) {
    guest.awake = false;
    guest.on_ipv6_probe = [=, this, &guest]() mutable {
      if (missed-- <= 0) send(guest, answer_solicitation(guest.mac));
    };
  }
  bool holds(const Phone& guest) const {
    return std::ranges::any_of(posts[guest.at].router->leases(guest.mac), [&](const LeaseView& view) {
      return view.address == guest.address && view.holder;
    });
  }
};

TEST_F(Unleased, APhoneOnCreditIsAskedUntilItClaimsItsPrefix) {
  Phone& guest = stranger(1, address(9));
  answer_over_ipv6(guest, 3);
  send(guest, ping6(guest.mac, address6(9)));
  EXPECT_TRUE(run_until(15s, [&] { return holds(guest); }));
}

// It has only IPv6, and answers nothing but a solicitation for its own address.
struct Dozing : Unleased {
  Dozing() {
    answer_over_ipv6(guest, 0);
    send(guest, ping6(guest.mac, address6(9)));
    EXPECT_TRUE(run_until(15s, [&] { return holds(guest); }));
    run(5s);
    send(guest, answer_solicitation(guest.mac));
    guest.ignores_pings = true;
    tick = 10ms;
  }
  bool keeps_its_lease() {
    return !run_until(150s, [&] { return !holds(guest); });
  }

  Phone& guest = stranger(1, address(9));
};

TEST_F(Dozing, APhoneKeepsItsPrefixAfterSilentRoams) {
  for (const size_t router : {1, 2}) {
    roam(guest, router);
    run(2s);
  }
  EXPECT_TRUE(keeps_its_lease());
}

using DozingExpectedToFail = Dozing;

// Only that daemon knew the address.
TEST_F(DozingExpectedToFail, APhoneKeepsItsPrefixThroughItsRoutersRestart) {
  start(0);
  tell(0, guest, StationEvent::listed);
  run(5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(keeps_its_lease()), "keeps_its_lease");
}

TEST_F(Unleased, OneThatHasTurnedIpv4OffClaimsThePrefixThatItGoesOnUsing) {
  Phone& guest = join(1, address(9), 0);
  answer_over_ipv6(guest, 0);
  send(guest, Dhcp{.type = DhcpType::release, .ciaddr = guest.address}.frame());
  run(1s);
  grow_older(2min);
  EXPECT_FALSE(holds(guest));
  send(guest, ping6(guest.mac, address6(9)));
  EXPECT_TRUE(run_until(10s, [&] { return holds(guest); }));
}

TEST_F(Unleased, OneThatAnswersArpIsLeftToDhcp) {
  Phone& guest = stranger(1, address(9));
  answer_over_ipv6(guest, 0);
  guest.awake = true;
  roam(guest, 0);
  EXPECT_FALSE(run_until(1min, [&] { return holds(guest); }));
}

TEST_F(Unleased, ASilentStationIsAskedForItsPrefixForAsLongAsItIsListed) {
  Phone& guest = stranger(1, address(9));
  int probes = 0;
  guest.on_ipv6_probe = [&] { ++probes; };
  tell(0, guest, StationEvent::listed);
  run(9s);
  EXPECT_EQ(probes, 0);
  run(26s);
  EXPECT_EQ(probes, 3);
  tell(0, guest, StationEvent::disconnected);
  run(30s);
  EXPECT_EQ(probes, 3);
}

// It is not thrown off for a claim that is about to lapse, and that wait outlasts the head start of DHCP.
TEST_F(Unleased, ADualStackPhoneThatWaitsForAnOldClaimToLapseGetsItsRouteAndNoSecondLease) {
  Phone& gone = join(1, address(9), 2);
  gone.awake = false;
  tell(2, gone, StationEvent::disconnected);
  ASSERT_TRUE(run_until(2min, [&] { return lease(0, gone).remaining <= 1s; }));
  Phone& guest = stranger(2, address(9));
  guest.on_ipv6_probe = [&] { send(guest, answer_solicitation(guest.mac)); };
  roam(guest, 0);
  send(guest, solicit_router(guest.mac));
  EXPECT_TRUE(run_until(4s, [&] { return hosts(0, guest); }));
  run(20s);
  EXPECT_EQ(guest.deauthentications, 0);
  for (const LeaseView& view : posts[0].router->leases(guest.mac)) EXPECT_EQ(view.address, guest.address);
}

// It may have been told of another prefix across a split, while this router kept its route.
TEST_F(Unleased, OneThatAssociatesAgainInSilenceIsToldItsPrefixAgain) {
  Phone& guest = join(1, address(9), 0);
  run(12s);
  guest.awake = false;
  tell(0, guest, StationEvent::disconnected);
  run(1500ms);
  guest.advertisements = 0;
  roam(guest, 0);
  EXPECT_TRUE(run_until(1s, [&] { return guest.advertisements > 0; }));
}

using UnleasedExpectedToFail = Unleased;

// Until it sends IPv4, it looks like a phone that has only IPv6 and has given up soliciting.
TEST_F(UnleasedExpectedToFail, AnIdlePhoneWithALeaseAcrossASplitAndNoPrefixGetsNoSecondLease) {
  Phone& guest = stranger(1, address(9));
  guest.on_ipv6_probe = [&] {
    send(guest, icmpv6(guest.mac, kLinkLocal, access::Icmpv6Type::echo_reply, Writer().zeros(4).take(),
                       settings(true).pool.gateway6()));
    send(guest, answer_solicitation(guest.mac));
  };
  tell(0, guest, StationEvent::listed);
  run(20s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(posts[0].router->leases(guest.mac).empty()), "leases");
}

TEST_F(Unleased, AWinnerWithOnlyIpv6ThatHasTakenAnotherPrefixKeepsTheFirstToo) {
  // The address is router 1's, so neither lease has a generation, and the lower MAC address wins.
  cut(0);
  cut(1);
  run(5s);
  Phone& winner = stranger(1, address(9));
  answer_over_ipv6(winner, 0);
  send(winner, ping6(winner.mac, address6(9)));
  ASSERT_TRUE(run_until(15s, [&] { return holds(winner); }));
  const Phone& rival = join(2, winner.address, 2);
  mend(1);
  run(5s);
  roam(winner, 1);
  send(winner, ping6(winner.mac, address6(9)));
  send(winner, solicit_router(winner.mac));
  ASSERT_TRUE(run_until(15s, [&] { return !posts[1].router->leases(winner.mac).empty(); }));
  const Ipv4 second = posts[1].router->leases(winner.mac).at(0).address;
  ASSERT_NE(second, rival.address);
  const auto use_second = [&] { send(winner, ping6(winner.mac, address6(second.value - address(0).value))); };
  winner.on_ipv6_probe = use_second;
  run(2s);
  use_second();
  ASSERT_TRUE(hosts(1, winner, second));
  mend(0);
  run(10s);
  EXPECT_FALSE(holds(rival));
  EXPECT_GT(rival.thrown_off, 0);
  EXPECT_TRUE(hosts(1, winner, second));
}

}  // namespace
}  // namespace tidemesh::roaming::test
