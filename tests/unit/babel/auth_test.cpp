#include "babel/auth.hpp"

#include <gmock/gmock.h>

#include "district.hpp"

namespace tidemesh::test {
namespace {

using testing::Contains;
using testing::HasSubstr;

// Sends a message from router 0, and keeps the packet.
Packet capture(Net& net) {
  Packet captured;
  net.tap = [&](const Packet& packet) {
    if (packet.sender == 0 && packet.to != babel::kAllRouters) captured = packet;
  };
  net[0].speaker.send(0, Buffer{1, 2, 3});
  net.run(10ms);
  net.tap = nullptr;
  return captured;
}

TEST(Auth, NoChangedBitAndNoTruncationGetsThrough) {
  Net net = pair();
  net.wire(0, 1).up = false;
  const Packet real = capture(net);
  for (size_t bit = 0; bit < real.bytes.size() * 8; ++bit) {
    Packet forged = real;
    forged.bytes[bit / 8] ^= 1 << bit % 8;
    net.inject(1, forged);
    forged.bytes = Buffer(real.bytes.begin(), real.bytes.begin() + bit / 8);
    net.inject(1, forged);
  }
  net.inject(1, {0, 0, babel::kAllRouters, real.bytes});
  net.inject(1, {7, 0, real.to, real.bytes});
  net.run(1ms);
  EXPECT_TRUE(net[1].unicasts.empty() && net[1].multicasts.empty());
  EXPECT_EQ(total(net, "babel_bad_mac") + total(net, "babel_no_mac") + total(net, "babel_malformed"),
            real.bytes.size() * 16 + 2);

  net.inject(1, real);
  net.run(1ms);
  EXPECT_EQ(net[1].unicasts.size(), 1);
}

TEST(Auth, ReplaysAreDroppedEvenAfterEitherEndRestarts) {
  Net net = pair();
  const Packet old = capture(net);
  net.inject(1, old);
  net.run(10ms);
  EXPECT_EQ(net[1].unicasts.size(), 1);
  EXPECT_EQ(total(net, "babel_replayed"), 1);

  for (const size_t restarted : {1, 0}) {
    net.start(restarted);
    net.inject(1, old);
    net.run(1s);
    const int downs = net[1].downs;
    net.inject(1, old);
    net.run(1s);
    EXPECT_TRUE(net[1].unicasts.empty());
    EXPECT_TRUE(both_up(net));
    EXPECT_EQ(net[1].downs, downs);
  }
}

TEST(Auth, APacketThatWasHeldBackForMinutesIsChallengedDespiteReplays) {
  for (const int minutes : {4, 6}) {
    Net net = pair();
    const Packet seen = capture(net);
    net.wire(0, 1).up = false;
    const Packet held = capture(net);
    for (int minute = 0; minute < minutes; ++minute) {
      net.inject(1, seen);
      net.run(1min);
    }
    const uint64_t before = total(net, "babel_challenged");
    net.inject(1, held);
    net.run(1ms);
    EXPECT_EQ(total(net, "babel_challenged") - before, minutes > 5);
  }
}

TEST(Auth, TheWindowTakesLatePacketsOnce) {
  babel::ReplayWindow window(1000);
  EXPECT_FALSE(window.accept(1000));
  EXPECT_FALSE(window.accept(999));
  EXPECT_TRUE(window.accept(1200));
  EXPECT_TRUE(window.accept(1073));
  EXPECT_FALSE(window.accept(1073));
  EXPECT_FALSE(window.accept(1072));
  EXPECT_TRUE(window.accept(0xffffffff));
  EXPECT_FALSE(window.accept(0));
}

TEST(Auth, AWrappingCounterTakesANewIndex) {
  const Settings settings = default_settings();
  babel::Nonces nonces(Key{9});
  babel::Signer signer(settings, nonces, 0xfffffffe);
  std::vector<Buffer> indices;
  for (const uint32_t expected : {0xfffffffeU, 0xffffffffU, 0U}) {
    signer.begin();
    Reader counter(signer.seal(address_of(0), address_of(1)).subspan(babel::kHeaderSize + 2));
    EXPECT_EQ(counter.u32(), expected);
    const Bytes index = counter.take(8);
    indices.emplace_back(index.begin(), index.end());
  }
  EXPECT_EQ(indices[0], indices[1]);
  EXPECT_NE(indices[1], indices[2]);
}

TEST(Auth, KeysRotateWithNoOutage) {
  Net net = pair();
  for (const std::vector<Key>& keys : {std::vector{Key{1}, Key{2}}, std::vector{Key{2}}}) {
    for (const size_t router : {0, 1}) {
      net.context(router).settings.keys = keys;
      net[router].speaker.on_settings_changed();
      net.run(3s);
    }
  }
  EXPECT_EQ(net[0].downs + net[1].downs, 0);
  EXPECT_EQ(total(net, "babel_bad_mac"), 0);
}

TEST(Auth, WorksWithNoKey) {
  Settings settings = default_settings();
  settings.keys.clear();
  Net net = pair({}, 1, settings);
  net.start(1, settings);
  net.run(300ms);
  EXPECT_EQ(net[0].up.at(0), net.context(1).id);
}

TEST(Auth, RoutersThatDifferStayApartAndSayWhy) {
  const std::vector<std::pair<void (*)(Settings&), const char*>> cases = {
      {[](Settings& s) { s.keys = {Key{2}}; }, "different key"},
      {[](Settings& s) { s.mac_algorithm = MacAlgorithm::hmac_sha256; }, "different key"},
      {[](Settings& s) { s.keys.clear(); }, "key"},
      {[](Settings& s) { s.pool.ipv4.length = 15; }, "different pool"},
      {[](Settings& s) { s.routes = RouteMode::plain; }, "route mode"}};
  for (const auto& [change, why] : cases) {
    Net net = pair({.loss = 0.3});
    Settings other = default_settings();
    change(other);
    net.start(1, other);
    for (const size_t router : {0, 1}) net[router].speaker.announce(phone(router));
    net.run(10s);
    EXPECT_TRUE(both_down(net));
    for (const size_t router : {0, 1}) {
      EXPECT_TRUE(net.host(router).prefixes.empty());
      EXPECT_THAT(net.host(router).problems, Contains(HasSubstr(why)));
      EXPECT_THAT(std::string(net[router].speaker.neighbours().at(0).note), HasSubstr(why));
    }
  }
}

}  // namespace
}  // namespace tidemesh::test
