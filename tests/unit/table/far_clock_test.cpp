// One router's clock is far ahead of the others'.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "support/claims.hpp"
#include "unit/table/node.hpp"

namespace tidemesh::test {
namespace {

using table::Stamp;

constexpr Stamp kEnd = 0xf000'0000;

// A line of three, of which the last is the odd one.
struct FarClock : testing::TestWithParam<Stamp> {
  FarClock() {
    for (size_t i = 0; i < 3; ++i) start(i, 24h / table::Ticks(1));
    net.link(0, 1, {});
    net.link(1, 2, {});
    net.run(5s);
  }
  void start(size_t router, Stamp on_disk) {
    net.start(router);
    net[router].table.resume({}, {.stamp = on_disk});
  }
  table::Claim grant(size_t router, uint8_t number) {
    return test::grant(net[router].table, net.now(), {{2, 0, 0, 0, 0, number}}, net.address(number), 1h);
  }
  void lease(size_t router, uint8_t number) {
    net[router].table.publish(grant(router, number));
    net.roam(number, router);
    net.run(10s);
  }
  void expect_leases_to_spread(uint8_t number) {
    for (const size_t router : {0, 1}) {
      const auto address = static_cast<uint8_t>(number + router);
      lease(router, address);
      EXPECT_EQ(net.peek(1 - router).table.claims().at(net.address(address)).size(), 1U);
      EXPECT_EQ(net.next(1 - router, net.address(address)), router);
    }
  }

  TableNetwork net{3, 1};
};

TEST_P(FarClock, StopsNoLeaseOrRouteOfTheOthersEvenAfterRestarts) {
  start(2, GetParam());
  net.run(5s);
  lease(2, 1);
  net.run(1min);
  expect_leases_to_spread(10);

  const table::ClaimList saved = net.peek(1).table.claims().at(net.address(1));
  start(1, net.peek(1).table.clock().now());
  net[1].table.resume({saved.data(), saved.size()}, {});
  net.run(1min);
  expect_leases_to_spread(20);

  net.kill(2);
  net.start(0);
  net.run(1min);
  expect_leases_to_spread(30);
}

// Just below each bound that there is.
INSTANTIATE_TEST_SUITE_P(Readings, FarClock,
                         testing::Values(0x8000'0000 - 40, 0x8000'0000 + 30 * 24h / table::Ticks(1) - 40,
                                         0xd000'0000 - 40, 0xe000'0000 - 40, kEnd - 40));

TEST_F(FarClock, ThatKeepsJumpingTakesTheOthersOnByOnlyAMonthADay) {
  for (Stamp reading = 0x8000'0000; reading < 0x9000'0000; reading += 20 * 24h / table::Ticks(1)) {
    net[2].table.resume({}, {.stamp = reading});
    lease(2, 1);
  }
  EXPECT_LT(net.peek(0).table.clock().since(0x8000'0000), 31 * 24h);
  EXPECT_GT(net.counted("clock_ahead"), 0U);
}

using FarClockExpectedToFail = FarClock;

// A thief gets them there in a district's first hour, or by four months of jumps.
TEST_F(FarClockExpectedToFail, ANewRouterFollowsClocksThatHaveRunPastTheLastReadingForTheYoung) {
  for (size_t router = 0; router < 2; ++router) net.start(router);
  start(2, 0xd000'0000 - 200);
  net.run(5s);
  lease(2, 2);
  net.run(1min);
  ASSERT_GT(net.peek(1).table.clock().now(), 0xd000'0000);
  net.kill(2);
  net.start(0);
  net.run(5s);
  lease(1, 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(net.next(0, net.address(1)), 1U), "net.next");
}

TEST_F(FarClock, InALocationOrAClaimSpoilsNoLaterOne) {
  net[1].table.append({net.address(10), kEnd - 1, kSelf, 1});
  table::Claim renewal = grant(0, 2);
  renewal.renewed = net.peek(0).table.clock().after(kEnd - 1);
  net[0].table.publish(renewal);
  net[1].table.publish_location(net.address(3), kEnd - 1);
  expect_leases_to_spread(10);
  EXPECT_EQ(net.counted("malformed_messages"), 0U);
}

}  // namespace
}  // namespace tidemesh::test
