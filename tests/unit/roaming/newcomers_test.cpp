#include "admin/admin.hpp"
#include "unit/roaming/street.hpp"

namespace tidemesh::roaming::test {
namespace {

using Newcomers = Street;

TEST_F(Newcomers, OneThatAskedBeforeItsOldLeaseWasKnownMayHaveFlows) {
  Phone& caller = join(1, settings(false).pool.at(50), 1);
  run(5s);
  cut_power();
  for (const size_t border : {0, 2}) posts[border].router->on_uplink(now(), Upstream::working);
  tell(1, caller, StationEvent::connected);
  const Dhcp rapid_discover{.type = DhcpType::discover, .options = {{80, {}}}};
  for (int tries = 0; tries < 10 && !hosts(1, caller); ++tries) {
    send(caller, rapid_discover.frame());
    run(1s);
  }
  ASSERT_TRUE(hosts(1, caller));
  // A newcomer's plan would have only the best border.
  EXPECT_EQ(posts[1].router->admin().views.plan_of(caller.address)->at(1).borders.size(), 2);
}

}  // namespace
}  // namespace tidemesh::roaming::test
