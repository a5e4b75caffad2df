#include "district.hpp"

// A scripted neighbour that speaks only RFC 8966.
namespace tidemesh::test {
namespace {

using namespace babel;

class Stock : public testing::Test {
 protected:
  Stock() : net_(1, 1, Settings{.pool = default_settings().pool}) {
    net_.tap = [this](const Packet& packet) {
      EXPECT_LE(packet.bytes.size(), 1280 - 48);
      Body body;
      body.parse(Bytes(packet.bytes).subspan(kHeaderSize));
      for (const Tlv& tlv : body.tlvs()) hear(tlv, packet.to == kAllRouters);
    };
    net_[0].speaker.announce(phone(0));
    live(2s);
  }

  template <class... Tlvs>
  void say(const Tlvs&... tlvs) {
    Writer body;
    write_router_id(body, RouterId{7});
    (write(body, tlvs), ...);
    Writer packet;
    write_header(packet, body.size());
    net_.inject(0, {1, 0, kAllRouters, packet.put(body.bytes()).take()});
  }

  void live(Seconds time) {
    for (; time > 0s; --time) {
      say(Hello{false, seqno_++, Centiseconds(100)}, Ihu{96, Centiseconds(300)});
      net_.run(1s);
    }
  }

  void hear(const Tlv& tlv, bool multicast) {
    if (const auto* request = std::get_if<AckRequest>(&tlv)) say(Ack{request->opaque});
    if (const auto* request = std::get_if<SeqnoRequest>(&tlv)) seqnos_asked_.push_back(request->seqno);
    if (const auto* ack = std::get_if<Ack>(&tlv)) acks_.push_back(ack->opaque);
    if (const auto* update = std::get_if<Update>(&tlv); update && !multicast) updates_.push_back(*update);
    EXPECT_FALSE(std::holds_alternative<Message>(tlv) || std::holds_alternative<Probe>(tlv));
  }

  bool routed(const Prefix& prefix) { return net_.host(0).prefixes.contains(prefix); }
  static Update offer(const Prefix& prefix) { return {prefix, {}, {1, 0}, Centiseconds(400)}; }

  Net net_;
  uint16_t seqno_ = 0;
  std::vector<Update> updates_;
  std::vector<uint16_t> acks_;
  std::vector<uint16_t> seqnos_asked_;
};

TEST_F(Stock, GetsARetractionFirstThenRoutesAndRefreshesButNoMessages) {
  net_[0].speaker.multicast(Buffer{1});
  live(40s);
  EXPECT_TRUE(net_[0].up.empty());
  ASSERT_EQ(updates_.size(), 4);
  EXPECT_FALSE(updates_[0].prefix);
  EXPECT_EQ(updates_[3].prefix, phone(0));
  EXPECT_EQ(updates_[3].interval, 16s);
}

TEST_F(Stock, ItsRoutesExpireUnlessRefreshed) {
  say(offer(phone(1)));
  live(13s);
  EXPECT_TRUE(routed(phone(1)));
  live(8s);
  EXPECT_FALSE(routed(phone(1)));
}

TEST_F(Stock, ItsRoutesGoWhenItFallsSilent) {
  say(offer(phone(1)));
  net_.run(3s);
  EXPECT_TRUE(routed(phone(1)));
  net_.run(1s);
  EXPECT_FALSE(routed(phone(1)));
}

TEST_F(Stock, GetsNoPacketThatTheLeastMtuWouldCut) {
  for (uint32_t count = 30; count < 130; ++count) {
    for (uint32_t number = 1; number <= count; ++number)
      net_[0].speaker.announce(phone(200 * count + number));
    live(1s);
  }
}

TEST_F(Stock, IsAskedForASeqnoInStepsThatBabeldPassesOn) {
  const auto offer_at = [&](uint16_t seqno) {
    say(Update{kDefault, {}, {seqno, 0}, Centiseconds(400)});
    net_.run(10ms);
  };
  offer_at(250);
  say(Update{.prefix = kDefault});
  offer_at(0);
  for (const uint16_t step : {100, 200, 250}) {
    ASSERT_FALSE(seqnos_asked_.empty());
    EXPECT_EQ(seqnos_asked_.back(), step);
    offer_at(step);
  }
  EXPECT_TRUE(net_[0].speaker.reaches(kDefault));
}

TEST_F(Stock, ItsDefaultRouteIsTakenSoonAfterARebootThatSetsItsSeqnoBack) {
  say(Update{kDefault, {}, {30000, 0}, Centiseconds(400)});
  live(1s);
  say(Update{.prefix = kDefault});
  for (int second = 0; second < 25; ++second) {
    say(Update{kDefault, {}, {10000, 0}, Centiseconds(400)});
    live(1s);
  }
  EXPECT_TRUE(net_[0].speaker.reaches(kDefault));
}

TEST_F(Stock, ARouteThatIsFarBehindOneLongLostIsTakenAsItArrives) {
  say(Update{kDefault, {}, {30000, 0}, Centiseconds(400)});
  live(1s);
  say(Update{.prefix = kDefault});
  live(18s);
  ASSERT_FALSE(net_[0].speaker.reaches(kDefault));
  say(Update{kDefault, {}, {10000, 0}, Centiseconds(400)});
  net_.run(50ms);
  EXPECT_TRUE(net_[0].speaker.reaches(kDefault));
}

TEST_F(Stock, MayTakeTheAddressOfATidemeshRouterWithNoKey) {
  say(Hello{false, seqno_++, Centiseconds(100)}, Identity{.id = RouterId{9}, .version = 1});
  live(2s);
  say(offer(phone(1)));
  live(1s);
  EXPECT_TRUE(routed(phone(1)));
}

TEST_F(Stock, MartiansAreRefused) {
  say(offer(Prefix::of(Ipv4{0x7f000001}, 32)), offer(Prefix::of(kAllRouters, 16)),
      offer(Prefix::of(address_of(1), 64)), offer(Prefix::of(Ipv6{}, 0)), offer(kDefault));
  live(1s);
  EXPECT_EQ(net_.host(0).prefixes.size(), 2);
  EXPECT_EQ(total(net_, "babel_martians"), 3);
}

TEST_F(Stock, ItsRequestsAreAnswered) {
  const uint16_t seqno = updates_.back().distance.seqno;
  updates_.clear();
  say(AckRequest{77, Centiseconds(10)}, RouteRequest{phone(5)},
      SeqnoRequest{phone(0), net_.context(0).id, static_cast<uint16_t>(seqno + 9), 64});
  net_.run(100ms);
  EXPECT_EQ(acks_, std::vector<uint16_t>{77});
  ASSERT_EQ(updates_.size(), 2);
  EXPECT_TRUE(updates_[0].prefix == phone(5) && updates_[0].distance.retraction());
  EXPECT_EQ(updates_[1].distance.seqno, static_cast<uint16_t>(seqno + 1));
}

}  // namespace
}  // namespace tidemesh::test
