#include "unit/access/bench.hpp"

namespace tidemesh::access::test {
namespace {

using ArpTest = Bench;

Buffer from_gateway(uint16_t operation, Ipv4 sender) {
  Buffer frame = arp(operation, kGatewayMac, sender, address(9), phone(1));
  std::ranges::copy(phone(1).bytes, frame.begin() + 32);
  return frame;
}

TEST_F(ArpTest, TheGatewayAnswersEvenAPhoneThatItDoesNotKnow) {
  EXPECT_THAT(hear(arp(1, phone(1), address(9), kGateway)), ElementsAre(from_gateway(2, kGateway)));
  EXPECT_THAT(seen, ElementsAre(Seen{phone(1), address(9), Sighting::arrival}));
}

TEST_F(ArpTest, APhoneGetsNoAnswerAtAnAddressThatItHasLost) {
  bars.emplace(phone(1), address(9));
  holders[address(5)] = phone(2);
  EXPECT_THAT(hear(arp(1, phone(1), address(9), kGateway)), IsEmpty());
  EXPECT_THAT(hear(arp(1, phone(1), address(9), address(5))), IsEmpty());
  EXPECT_THAT(seen, SizeIs(2));
  EXPECT_THAT(hear(arp(1, phone(1), address(10), kGateway)), SizeIs(1));
}

TEST_F(ArpTest, AStraySourceFindsOnlyTheGatewayAndOnlyForAGuest) {
  constexpr Ipv4 kStray{0xc0a80105};
  holders[address(5)] = phone(2);
  EXPECT_THAT(hear(arp(1, phone(1), kStray, kGateway)), IsEmpty());
  lease(phone(1), address(9));
  EXPECT_THAT(hear(arp(1, phone(1), kStray, kGateway)), SizeIs(1));
  EXPECT_THAT(hear(arp(1, phone(1), kStray, address(5))), IsEmpty());
}

TEST_F(ArpTest, StandsInForAnotherPhone) {
  holders[address(5)] = phone(2);
  EXPECT_THAT(hear(arp(1, phone(1), address(9), address(5))), ElementsAre(from_gateway(2, address(5))));
}

TEST_F(ArpTest, StandsInForALeaseThatTheAskerHoldsBesideTheOneItUses) {
  holders = {{address(5), phone(1)}, {address(9), phone(1)}};
  EXPECT_THAT(hear(arp(1, phone(1), address(9), address(5))), ElementsAre(from_gateway(2, address(5))));
}

TEST_F(ArpTest, ConfirmsAnUnknownAddressButDoesNotIntroduceIt) {
  EXPECT_THAT(hear(arp(1, phone(1), address(9), address(5))), IsEmpty());
  EXPECT_THAT(hear(arp(1, phone(1), address(9), address(5), kGatewayMac)), SizeIs(1));
}

TEST_F(ArpTest, StandsInForAnAddressThatHasOnlyARoute) {
  routes.insert(address(5));
  EXPECT_THAT(hear(arp(1, phone(1), address(9), address(5))), ElementsAre(from_gateway(2, address(5))));
}

TEST_F(ArpTest, NeverLooksLikeADuplicateAddress) {
  holders = {{address(5), phone(2)}, {address(6), phone(1)}};
  EXPECT_THAT(hear(arp(1, phone(1), {}, address(5))), IsEmpty());
  EXPECT_THAT(hear(arp(1, phone(1), address(5), address(5))), IsEmpty());
  EXPECT_THAT(hear(arp(1, phone(1), address(9), address(6))), IsEmpty());
  EXPECT_EQ(seen.at(0), (Seen{phone(1), std::nullopt, Sighting::traffic}));
}

TEST_F(ArpTest, AnswersAProbeForItsOwnAddress) {
  const Buffer reply = only(hear(arp(1, phone(1), {}, kGateway)));
  EXPECT_EQ(field(reply, 20, 2), 2);
  EXPECT_EQ(field(reply, 28, 4), kGateway.value);
}

TEST_F(ArpTest, LeavesAloneWhatIsNotItsBusiness) {
  holders[address(5)] = phone(2);
  EXPECT_THAT(hear(arp(1, phone(1), address(9), address(5), phone(2))), IsEmpty());
  EXPECT_THAT(hear(arp(1, phone(1), address(9), {0x08080808}, kGatewayMac)), IsEmpty());
  EXPECT_THAT(hear(arp(1, phone(1), {0xc0a80105}, kGateway)), IsEmpty());
}

TEST_F(ArpTest, AsksByUnicastAndKnowsTheAnswer) {
  server.ask(phone(1), address(9));
  EXPECT_THAT(wait(0s), ElementsAre(from_gateway(1, kGateway)));
  EXPECT_THAT(hear(arp(2, phone(1), address(9), kGateway, kGatewayMac)), IsEmpty());
  EXPECT_THAT(seen, ElementsAre(Seen{phone(1), address(9), Sighting::answer}));
}

TEST_F(ArpTest, DropsFramesFromImpossibleSenders) {
  Buffer forged = arp(1, phone(1), address(9), kGateway);
  forged[27] = 2;
  hear(forged);
  for (const Mac mac : {kGatewayMac, kEveryone, Mac{}}) hear(arp(1, mac, address(9), kGateway));
  EXPECT_THAT(seen, IsEmpty());
  EXPECT_EQ(context.counters, (Counters{{"access_bad_source", 4}}));
}

TEST_F(ArpTest, TheStartOfAnyOtherFrameIsTraffic) {
  for (const uint16_t port : {53, 67}) {
    Buffer frame = udp(phone(1), address(9), {0x08080808}, port, Buffer(1000));
    frame.resize(64);
    EXPECT_THAT(hear(frame), IsEmpty());
  }
  const Seen traffic{phone(1), address(9), Sighting::traffic};
  EXPECT_THAT(seen, ElementsAre(traffic, traffic));
}

TEST_F(ArpTest, IsSilentOnIpv6WithoutAPoolForIt) {
  lease(phone(1), address(9));
  server.on_hosting_changed(phone(1));
  EXPECT_THAT(hear(solicit_router(phone(1))), IsEmpty());
  EXPECT_THAT(seen, ElementsAre(Seen{phone(1), std::nullopt, Sighting::arrival}));
  EXPECT_EQ(context.timers.next(), kNever);
}

}  // namespace
}  // namespace tidemesh::access::test
