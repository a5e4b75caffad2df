#include "sim/connection_tracking.hpp"

#include <gtest/gtest.h>

#include "tcp/segment.hpp"

namespace tidemesh::lab {
namespace {

using State = ConnectionTracking::State;
using Tcp = ConnectionTracking::Tcp;

class Tracked : public testing::TestWithParam<bool> {
 protected:
  static Packet header(bool outward) {
    Packet packet{
        .v6 = GetParam(), .source = {1}, .destination = {2}, .source6 = {{1}}, .destination6 = {{2}}};
    if (!outward) {
      std::swap(packet.source, packet.destination);
      std::swap(packet.source6, packet.destination6);
    }
    return packet;
  }

  State datagram(bool outward) {
    const Buffer frame = udp_frame(header(outward), outward ? Udp{7, 8} : Udp{8, 7});
    return tracking.see(now, parse_packet(frame).value(), outward, outward);
  }

  State segment(bool outward, const tcp::Segment& segment) {
    const Buffer frame = tcp_frame(header(outward), tcp::encode(segment, 0));
    return tracking.see(now, parse_packet(frame).value(), outward, outward && segment.syn);
  }

  const ConnectionTracking::Entry& only() { return tracking.list(now).begin()->second; }

  // How long the one entry lasts from now.
  Duration life() {
    ConnectionTracking copy = tracking;
    Duration passed{};
    while (!copy.list(now + passed).empty()) passed += 1s;
    return passed;
  }

  ConnectionTracking tracking;
  Time now{1h};
};

TEST_P(Tracked, ADatagramFlowLastsThreeMinutesWhetherOrNotItIsAnswered) {
  EXPECT_EQ(datagram(false), State::fresh);
  EXPECT_TRUE(tracking.list(now).empty());
  EXPECT_EQ(datagram(true), State::fresh);
  ASSERT_EQ(life(), 180s);
  EXPECT_EQ(tracking.list(now).begin()->first.phone_port, 7);
  EXPECT_FALSE(only().answered);
  EXPECT_EQ(datagram(false), State::established);
  ASSERT_EQ(life(), 180s);
  EXPECT_TRUE(only().answered);
  now += 3s;
  datagram(true);
  EXPECT_EQ(life(), 180s);
  now += 180s;
  EXPECT_EQ(datagram(false), State::fresh);
}

TEST_P(Tracked, AConnectionIsFollowedFromItsSynToItsLastAcknowledgement) {
  EXPECT_EQ(segment(true, {}), State::fresh);
  EXPECT_EQ(segment(true, {.fin = true}), State::invalid);
  EXPECT_TRUE(tracking.list(now).empty());
  segment(true, {.acknowledges = false, .syn = true});
  EXPECT_EQ(segment(true, {}), State::invalid);
  ASSERT_EQ(life(), 120s);
  segment(false, {.syn = true});
  EXPECT_EQ(life(), 60s);
  segment(true, {});
  EXPECT_EQ(life(), 5 * 24h);
  segment(true, {.fin = true});
  segment(false, {});
  EXPECT_EQ(life(), 2h);
  segment(false, {.fin = true});
  segment(true, {});
  EXPECT_EQ(only().state, Tcp::time_wait);
  EXPECT_EQ(segment(true, {.acknowledges = false, .syn = true}), State::fresh);
  EXPECT_FALSE(only().answered);
}

INSTANTIATE_TEST_SUITE_P(InEitherFamily, Tracked, testing::Bool());

}  // namespace
}  // namespace tidemesh::lab
