#include "node.hpp"

namespace tidemesh::test {
namespace {

constexpr Wire kLossy{.loss = 0.3};

TEST(Neighbours, MessagesOfEverySizeArriveWholeInPacketsThatFit) {
  Settings settings = default_settings();
  settings.keys = {Key{1}, Key{2}, Key{3}, Key{4}, Key{5}};
  settings.mac_algorithm = MacAlgorithm::hmac_sha256;
  Net net = pair({.jitter = 0ms}, 1, settings);
  net.tap = [](const Packet& packet) { EXPECT_LE(packet.bytes.size(), babel::kMaxPacket); };
  std::vector<Buffer> sent;
  for (const size_t size : {0, 1, 255, 256, 510, 1199, 1200}) {
    sent.emplace_back(size, static_cast<uint8_t>(size));
    net[0].speaker.send(0, sent.back());
    net[0].speaker.multicast(sent.back());
  }
  net.run(100ms);
  EXPECT_EQ(net[1].unicasts, sent);
  EXPECT_EQ(net[1].multicasts, sent);
}

TEST(Neighbours, BothEndsGiveUpADeadOrOneWayLink) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    Net net = pair(kLossy, seed);
    net.wire(0, 1).up = false;
    net.wire(1, 0).up = seed % 2 == 0;
    ASSERT_TRUE(net.run_until([&] { return both_down(net); }, 800ms)) << seed;
    ASSERT_FALSE(net.run_until([&] { return !both_down(net); }, 10s)) << seed;
    net.mend(0, 1);
    ASSERT_TRUE(net.run_until([&] { return both_up(net); }, 1s)) << seed;
  }
}

TEST(Neighbours, HardLinksStayUpWithASteadyCost) {
  for (const Wire& wire : {kLossy, Wire{.loss = 0.3, .delay = 200ms, .jitter = 50ms},
                           Wire{.loss = 0.3, .kbps = 64}, Wire{.loss = 0.3, .retries = 0}}) {
    Net net = pair(wire);
    net.run(2min);
    net[0].cost_changes = 0;
    net.run(20min);
    EXPECT_EQ(net[0].downs, 0);
    EXPECT_LE(net[0].cost_changes, 2);
    EXPECT_NEAR(net[0].speaker.delivery(0), 0.7, 0.12);
  }
}

}  // namespace
}  // namespace tidemesh::test
