#include "support/speaker_node.hpp"

namespace tidemesh::test {
namespace {

TEST(Addresses, ANeighbourMayHaveOneThatThisRouterUsesOnAnotherLink) {
  Net net(2);
  net[0].speaker.on_interface(1, address_of(1));
  net.link(0, 1);
  net.run(2s);
  EXPECT_TRUE(both_up(net));
}

TEST(Addresses, TwoInterfacesOnOneMediumAreNotNeighbours) {
  for (const Settings& settings : {default_settings(), Settings{.pool = default_settings().pool}}) {
    Net net(1, 1, settings);
    net[0].speaker.on_interface(1, address_of(0, 1));
    std::vector<Packet> sent;
    net.tap = [&](const Packet& packet) { sent.push_back(packet); };
    for (int turn = 0; turn < 10; ++turn) {
      net.run(500ms);
      for (const Packet& packet : std::exchange(sent, {})) {
        net[0].speaker.on_packet(net.now(), 1 - packet.interface, address_of(0, packet.interface), packet.to,
                                 packet.bytes);
      }
    }
    EXPECT_TRUE(net[0].speaker.neighbours().empty());
    EXPECT_EQ(net.context(0).counters["neighbour_ups"], 0);
  }
}

TEST(Addresses, AnotherRouterWithThisOnesOnTheSameLinkIsReported) {
  Net net(2);
  net[1].speaker.on_interface(0, address_of(0));
  std::vector<Packet> sent;
  net.tap = [&](const Packet& packet) { sent.push_back(packet); };
  net.run(1s);
  for (const Packet& packet : sent) {
    if (packet.sender == 1) net[0].speaker.on_packet(net.now(), 0, address_of(0), packet.to, packet.bytes);
  }
  ASSERT_EQ(net[0].speaker.neighbours().size(), 1);
  EXPECT_EQ(net[0].speaker.neighbours()[0].note, "has this router's link-local address");
}

}  // namespace
}  // namespace tidemesh::test
