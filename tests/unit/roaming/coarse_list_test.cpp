#include <gtest/gtest-spi.h>

#include "unit/roaming/street.hpp"

namespace tidemesh::roaming::test {
namespace {

struct Corner : Street {
  void TestBody() override {}
};

// The renewal repeats the old router's location, which the list's whole seconds then cannot beat.
TEST(ExpectedToFail, ASleeperThatCameInARestartJustAfterALocationIsFollowed) {
  Corner street;
  Street::Phone& guest = street.join(1, address(7), 0);
  street.run(12s);
  street.ask_for_lease(guest);
  street.run(500ms);
  guest.awake = false;
  guest.at = 1;
  street.start(1);
  street.list(1, guest, 900ms);
  street.run(10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(street.hosts(1, guest)), "hosts");
}

}  // namespace
}  // namespace tidemesh::roaming::test
