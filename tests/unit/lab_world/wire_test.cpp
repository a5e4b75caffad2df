#include "world/wire.hpp"

#include <gmock/gmock.h>

#include "world/datagram.hpp"
#include "world/transmitter.hpp"

namespace tidemesh::lab {
namespace {

TEST(LabWire, ReadsAProbeThroughEitherWrappingInEitherFamily) {
  for (const bool v6 : {false, true}) {
    for (const size_t size : {0, 20}) {
      const Buffer plain = datagram_frame({.v6 = v6, .destination6 = kInternetIpv6}, {.id = {1, 2, 3}}, 160);
      const Buffer wrapping(4, 7);
      const Buffer detour(size, 9);
      const Buffer wrapped = with_detour(with_wrapping(plain, wrapping), detour);
      EXPECT_EQ(wrapped.size(), plain.size() + (size == 0 ? 8 : 32));
      const Packet packet = parse_packet(wrapped).value();
      EXPECT_THAT(packet.wrapping, testing::ElementsAreArray(wrapping));
      EXPECT_THAT(packet.detour, testing::ElementsAreArray(detour));
      EXPECT_EQ(parse_datagram(packet).value().id.number, 3);
      EXPECT_FALSE(is_control(wrapped));
      EXPECT_EQ(with_wrapping(with_detour(wrapped, {}), {}), plain);
    }
  }
}

}  // namespace
}  // namespace tidemesh::lab
