#include "access/associations.hpp"

#include "access/arp.hpp"
#include "unit/access/bench.hpp"

namespace tidemesh::access::test {
namespace {

using testing::Contains;

class AssociationsTest : public Bench {
 public:
  void report_station(Mac mac, StationEvent event) { server.on_station(mac, event); }

  // Whether a DISCOVER with rapid commit got past the limits.
  bool served(Mac mac) {
    requests.clear();
    hear(Dhcp{.type = DhcpType::discover, .from = mac, .options = {{80, {}}}}.frame());
    return !requests.empty();
  }
};

TEST_F(AssociationsTest, APhoneThatConnectsIsToldTheGatewaysAddressSoonAndAgain) {
  lease(phone(1), address(9));
  report_station(phone(1), StationEvent::connected);
  const auto reply =
      ElementsAre(arp_reply({.sender_mac = phone(1), .sender = address(9), .target = kGateway}));
  EXPECT_THAT(wait(10ms), IsEmpty());
  EXPECT_THAT(wait(15ms), reply);
  EXPECT_THAT(wait(25ms), reply);
  EXPECT_THAT(wait(1s), SizeIs(2));
  EXPECT_THAT(wait(1h), IsEmpty());
}

TEST_F(AssociationsTest, APhoneThatHasBeenHeardIsToldOnceMore) {
  lease(phone(1), address(9));
  report_station(phone(1), StationEvent::connected);
  EXPECT_THAT(wait(25ms), SizeIs(1));
  hear(arp(1, phone(1), address(9), kGateway));
  EXPECT_THAT(wait(1s), SizeIs(1));
}

TEST_F(AssociationsTest, AFrameCountsIfItJustOutranTheReportOfItsOwnConnection) {
  lease(phone(1), address(9));
  const auto announcements_if_early_by = [&](Duration lead) {
    hear(arp(1, phone(1), address(9), kGateway));
    wait(lead);
    report_station(phone(1), StationEvent::connected);
    return wait(1s).size();
  };
  EXPECT_EQ(announcements_if_early_by(5ms), 1);
  EXPECT_EQ(announcements_if_early_by(5ms), 4) << "it changed its band";
  report_station(phone(1), StationEvent::disconnected);
  EXPECT_EQ(announcements_if_early_by(50ms), 4);
}

TEST_F(AssociationsTest, APhoneThatIsHeardBeforeItIsHostedIsStillTold) {
  report_station(phone(1), StationEvent::connected);
  hear(arp(1, phone(1), address(9), kGateway));
  wait(25ms);
  lease(phone(1), address(9));
  EXPECT_THAT(wait(1s), SizeIs(1));
}

class DualStackAssociationsTest : public Bench {
 public:
  DualStackAssociationsTest() : Bench(true) {}
};

TEST_F(DualStackAssociationsTest, APhoneThatConnectsIsToldItsIpv6RoutersAddressToo) {
  lease(phone(1), address(9));
  server.on_station(phone(1), StationEvent::connected);
  EXPECT_THAT(wait(25ms), Contains(neighbour_advertisement(phone(1), {})));
}

TEST_F(AssociationsTest, APhoneIsNotToldAtAnAddressThatItDoesNotHold) {
  lease(phone(1), address(9));
  holders[address(9)] = phone(2);
  report_station(phone(1), StationEvent::connected);
  report_station(phone(3), StationEvent::connected);
  EXPECT_THAT(wait(1s), IsEmpty());
}

TEST_F(AssociationsTest, ThePeersThatAPhoneAskedForLatelyGoToItsNextRouter) {
  lease(phone(1), address(9));
  report_station(phone(1), StationEvent::connected);
  hear(arp(1, phone(1), address(9), kGateway));
  EXPECT_FALSE(server.peers_of(phone(1)));
  for (const uint16_t peer : {20, 21, 22, 23, 21, 24}) {
    holders[address(peer)] = phone(peer);
    hear(arp(1, phone(1), address(9), address(peer)));
  }
  wait(1min);
  const Peers peers = server.peers_of(phone(1)).value_or(Peers{});
  EXPECT_THAT(peers.addresses, ElementsAre(address(22), address(23), address(21), address(24)));
  EXPECT_EQ(peers.ago, 1min);
  wait(1h);
  EXPECT_FALSE(server.peers_of(phone(1)));
}

TEST_F(AssociationsTest, PeersFromTheLastRouterAreAnsweredForAndPassedOn) {
  lease(phone(1), address(9));
  holders[address(20)] = phone(20);
  report_station(phone(1), StationEvent::connected);
  wait(1s);
  // Not for its own address, a free one, or one outside the pool.
  server.on_message({2}, {phone(1), {address(9), address(20), address(21), {0x0808'0808}}, 1min});
  const auto reply_for = [](Ipv4 target) {
    return arp_reply({.sender_mac = phone(1), .sender = address(9), .target = target});
  };
  EXPECT_THAT(wait(20ms), ElementsAre(reply_for(kGateway), reply_for(address(20))));
  EXPECT_EQ(server.peers_of(phone(1)).value_or(Peers{}).ago, 1min + 20ms);
}

TEST_F(AssociationsTest, AListingIsNoArrival) {
  lease(phone(1), address(9));
  report_station(phone(1), StationEvent::listed);
  EXPECT_THAT(wait(1s), IsEmpty());
}

TEST_F(AssociationsTest, ListedPhonesAreServedBesideAStationThatMakesUpMacAddresses) {
  report_station(phone(1), StationEvent::connected);
  size_t made_up = 0;
  uint16_t honest = 1;
  for (uint16_t number = 1000; number < 61000; ++number) {
    made_up += served(phone(number)) ? 1 : 0;
    wait(2ms);
    if (number % 100 != 0) continue;
    report_station(phone(++honest), StationEvent::connected);
    ASSERT_TRUE(served(phone(honest))) << number;
  }
  // A tenth of the burst, and the half of two minutes' refill that the honest phones left.
  EXPECT_NEAR(made_up, 400 + 600, 10);
}

TEST_F(AssociationsTest, AStationThatHasLeftIsNoLongerServedFirst) {
  report_station(phone(1), StationEvent::listed);
  report_station(phone(2), StationEvent::listed);
  report_station(phone(2), StationEvent::disconnected);
  for (uint16_t number = 1000; number < 6000; ++number) served(phone(number));
  EXPECT_FALSE(served(phone(2)));
  EXPECT_TRUE(served(phone(1)));
}

TEST_F(AssociationsTest, TheListIsBounded) {
  for (uint16_t number = 0; number <= Associations::kMaxStations; ++number)
    report_station(phone(number), StationEvent::connected);
  EXPECT_THAT(context.counters, Contains(testing::Pair("access_stations_full", 1)));
}

}  // namespace
}  // namespace tidemesh::access::test
