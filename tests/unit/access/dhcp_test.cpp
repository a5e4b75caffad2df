#include "unit/access/bench.hpp"

namespace tidemesh::access::test {
namespace {

using enum DhcpType;

constexpr size_t kBootp = 42;

struct Reply {
  explicit Reply(const std::vector<Buffer>& frames) : frame(only(frames)) {
    Reader in(Bytes(frame).subspan(kBootp + 240));
    for (uint8_t code = in.u8(); code != 255 && in.ok(); code = in.u8()) {
      const Bytes value = in.take(in.u8());
      options[code].assign(value.begin(), value.end());
    }
    EXPECT_TRUE(in.ok());
    EXPECT_GE(frame.size(), kBootp + 300);
    EXPECT_EQ(field(frame, 0, 6), phone(1).number());
    EXPECT_EQ(checksum({Bytes(frame).subspan(14, 20)}), 0);
    EXPECT_EQ(checksum({bytes_of(17 + frame.size() - 34), Bytes(frame).subspan(26)}), 0);
    EXPECT_EQ(options[54], bytes_of(kGateway.value));
  }

  DhcpType type() const { return static_cast<DhcpType>(options.at(53).at(0)); }
  uint32_t word(size_t offset) const { return field(frame, offset, 4); }
  Ipv4 to() const { return {word(30)}; }
  uint32_t xid() const { return word(kBootp + 4); }
  Ipv4 ciaddr() const { return {word(kBootp + 12)}; }
  Ipv4 yiaddr() const { return {word(kBootp + 16)}; }

  Buffer frame;
  Options options;
};

class DhcpTest : public Bench {
 public:
  std::vector<Buffer> say(const Dhcp& message) { return hear(message.frame()); }
  std::vector<Buffer> grant(Ipv4 granted, Seconds length = 1h) {
    server.grant(phone(1), granted, length);
    return wait(0s);
  }
  std::vector<Buffer> refuse() {
    server.refuse(phone(1));
    return wait(0s);
  }
};

TEST_F(DhcpTest, OffersAnAddressWithTheDistrictsSettings) {
  context.settings.dns = {{0x09090909}, {0x01010101}};
  context.settings.portal = "https://a";
  const Reply reply(say({.type = discover, .xid = 77}));
  EXPECT_EQ(reply.xid(), 77);
  EXPECT_EQ(reply.yiaddr(), address(7));
  EXPECT_EQ(reply.to(), address(7));
  const Options expected{{1, {255, 255, 0, 0}},
                         {3, {100, 64, 0, 1}},
                         {6, {9, 9, 9, 9, 1, 1, 1, 1}},
                         {51, bytes_of(3600)},
                         {53, {2}},
                         {54, {100, 64, 0, 1}},
                         {58, bytes_of(1800)},
                         {59, bytes_of(3150)},
                         {114, {'h', 't', 't', 'p', 's', ':', '/', '/', 'a'}}};
  EXPECT_EQ(reply.options, expected);
  EXPECT_THAT(seen, ElementsAre(Seen{phone(1), std::nullopt, Sighting::arrival}));
  EXPECT_THAT(requests, IsEmpty());
}

TEST_F(DhcpTest, IsSilentWithNothingToOffer) {
  on_offer.reset();
  EXPECT_THAT(say({.type = discover}), IsEmpty());
}

TEST_F(DhcpTest, PassesOnOnlyALeasableWish) {
  EXPECT_EQ(Reply(say(naming(discover, phone(1), address(9)))).yiaddr(), address(9));
  EXPECT_EQ(Reply(say(naming(discover, phone(1), kGateway))).yiaddr(), address(7));
}

TEST_F(DhcpTest, HonoursTheBroadcastFlag) {
  const Reply reply(say({.type = discover, .broadcast = true}));
  EXPECT_EQ(reply.to(), kBroadcast);
  EXPECT_EQ(field(reply.frame, kBootp + 10, 2), 0x8000);
}

TEST_F(DhcpTest, AcknowledgesARequestThatFollowedNoOfferOnlyOnceGranted) {
  Dhcp selecting = naming(DhcpType::request, phone(1), address(9));
  selecting.options[54] = bytes_of(kGateway.value);
  EXPECT_THAT(say(selecting), IsEmpty());
  EXPECT_THAT(requests, ElementsAre(Asks(phone(1), Kind::selecting, address(9))));
  EXPECT_EQ(seen.at(0).address, std::nullopt);
  const Reply reply(grant(address(9), 120s));
  EXPECT_EQ(reply.type(), ack);
  EXPECT_EQ(reply.yiaddr(), address(9));
  EXPECT_EQ(reply.options.at(51), bytes_of(120));
  EXPECT_THAT(grant(address(9)), IsEmpty());
}

TEST_F(DhcpTest, RenewsToTheAddressInUse) {
  say({.type = DhcpType::request, .ciaddr = address(9), .broadcast = true});
  EXPECT_THAT(requests, ElementsAre(Asks(phone(1), Kind::renewing, address(9))));
  EXPECT_EQ(seen.at(0).address, address(9));
  const Reply reply(grant(address(9)));
  EXPECT_EQ(reply.to(), address(9));
  EXPECT_EQ(reply.ciaddr(), address(9));
}

TEST_F(DhcpTest, BroadcastsANakThatCarriesNoLease) {
  say({.type = DhcpType::request, .ciaddr = address(9), .options = {{61, {1, 2, 3}}}});
  const Reply reply(refuse());
  EXPECT_EQ(reply.to(), kBroadcast);
  EXPECT_EQ(reply.yiaddr(), Ipv4{});
  EXPECT_EQ(reply.options, (Options{{53, {6}}, {54, {100, 64, 0, 1}}, {61, {1, 2, 3}}}));
}

TEST_F(DhcpTest, RepeatsANakOnlyForTheSameRequest) {
  Dhcp request = naming(DhcpType::request, phone(1), address(9));
  say(request);
  refuse();
  EXPECT_EQ(Reply(say(request)).type(), nak);
  ++request.xid;
  EXPECT_THAT(say(request), IsEmpty());
}

TEST_F(DhcpTest, RefusesAWrongNetworkByItself) {
  for (const Ipv4 wrong : {Ipv4{0xc0a80105}, address(0), kGateway, address(0xffff)}) {
    EXPECT_EQ(Reply(say(naming(DhcpType::request, phone(1), wrong))).type(), nak);
  }
  EXPECT_THAT(requests, IsEmpty());
}

TEST_F(DhcpTest, AnswersTheLatestRequestOnly) {
  say(naming(DhcpType::request, phone(1), address(8)));
  Dhcp later = naming(DhcpType::request, phone(1), address(9));
  later.xid = 2;
  say(later);
  EXPECT_THAT(grant(address(8)), IsEmpty());
  EXPECT_EQ(Reply(grant(address(9))).xid(), 2);
}

TEST_F(DhcpTest, ForgetsARequestThatThePhoneHasGivenUp) {
  const Dhcp elsewhere{.type = DhcpType::request, .options = {{50, bytes_of(5)}, {54, {10, 0, 0, 1}}}};
  const Dhcp releasing{.type = DhcpType::release, .ciaddr = address(9)};
  for (const Dhcp& next : {Dhcp{.type = discover}, elsewhere, releasing}) {
    say(naming(DhcpType::request, phone(1), address(9)));
    say(next);
    EXPECT_THAT(grant(address(9)), IsEmpty());
    EXPECT_THAT(refuse(), IsEmpty());
  }
  say(naming(DhcpType::request, phone(1), address(9)));
  wait(16s);
  EXPECT_THAT(grant(address(9)), IsEmpty());
}

TEST_F(DhcpTest, CommitsRapidly) {
  EXPECT_THAT(say({.type = discover, .options = {{80, {}}}}), IsEmpty());
  EXPECT_THAT(requests, ElementsAre(Asks(phone(1), Kind::commit)));
  const Reply reply(grant(address(5)));
  EXPECT_EQ(reply.type(), ack);
  EXPECT_EQ(reply.yiaddr(), address(5));
  EXPECT_TRUE(reply.options.contains(80));
}

TEST_F(DhcpTest, RapidCommitKeepsAWishAndIsNeverNaked) {
  say({.type = discover, .options = {{50, bytes_of(address(9).value)}, {80, {}}}});
  EXPECT_THAT(requests, ElementsAre(Asks(phone(1), Kind::commit, address(9))));
  EXPECT_THAT(refuse(), IsEmpty());
}

TEST_F(DhcpTest, PassesOnReleaseAndDecline) {
  EXPECT_THAT(say({.type = DhcpType::release, .ciaddr = address(8)}), IsEmpty());
  EXPECT_THAT(say(naming(DhcpType::decline, phone(1), address(9))), IsEmpty());
  EXPECT_THAT(released, ElementsAre(address(8)));
  EXPECT_THAT(declined, ElementsAre(address(9)));
}

TEST_F(DhcpTest, InformGetsSettingsButNoLease) {
  const Reply reply(say({.type = inform, .ciaddr = address(9)}));
  EXPECT_EQ(reply.type(), ack);
  EXPECT_EQ(reply.to(), address(9));
  EXPECT_EQ(reply.yiaddr(), Ipv4{});
  EXPECT_FALSE(reply.options.contains(51));
  EXPECT_TRUE(reply.options.contains(3));
}

TEST_F(DhcpTest, KeepsWithinTheClientsMessageSize) {
  context.settings.portal = std::string(255, 'p');
  const Buffer id(255, 1);
  const Reply small(say({.type = discover, .options = {{61, id}}}));
  EXPECT_LE(small.frame.size(), 14 + 576);
  EXPECT_EQ(small.options.at(61), id);
  EXPECT_TRUE(Reply(say({.type = discover, .options = {{57, {5, 220}}, {61, id}}})).options.contains(114));
}

TEST_F(DhcpTest, ReadsOptionsFromAnOverloadedFileField) {
  Buffer frame = Dhcp{.type = discover, .options = {{52, {1}}}}.frame();
  std::ranges::copy(Buffer{50, 4, 100, 64, 0, 9, 255}, frame.begin() + kBootp + 108);
  EXPECT_EQ(Reply(hear(frame)).yiaddr(), address(9));
}

TEST_F(DhcpTest, AFrameFromBeforeAPauseIsOnlyASighting) {
  wait(1min);
  server.on_frame(context.now - 30s, Dhcp{.type = DhcpType::release, .ciaddr = address(9)}.frame());
  EXPECT_THAT(seen, SizeIs(1));
  EXPECT_THAT(released, IsEmpty());
}

TEST_F(DhcpTest, DropsAndCountsBadMessages) {
  const std::vector<std::pair<size_t, std::string_view>> damage{
      {24, "access_bad_header"},           // IP checksum
      {kBootp, "access_bad_dhcp"},         // op
      {kBootp + 24, "access_bad_dhcp"},    // giaddr
      {kBootp + 33, "access_bad_source"},  // chaddr
      {kBootp + 236, "access_bad_dhcp"},   // cookie
      {kBootp + 241, "access_bad_dhcp"},   // an option's length
      {kBootp + 242, "access_bad_dhcp"},   // OFFER
  };
  for (const auto& [offset, counter] : damage) {
    context.counters.clear();
    Buffer frame = Dhcp{.type = discover}.frame();
    ++frame[offset];
    EXPECT_THAT(hear(frame), IsEmpty());
    EXPECT_EQ(context.counters, (Counters{{counter, 1}})) << "offset " << offset;
  }
  EXPECT_THAT(seen, IsEmpty());
}

TEST_F(DhcpTest, AnswersNoTruncatedMessage) {
  Buffer frame = Dhcp{.type = discover}.frame();
  while (!frame.empty()) {
    frame.pop_back();
    ASSERT_THAT(hear(frame), IsEmpty());
  }
}

}  // namespace
}  // namespace tidemesh::access::test
