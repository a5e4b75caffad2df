#include <gtest/gtest.h>

#include "leasing/conflicts.hpp"
#include "support/claims.hpp"
#include "unit/table/node.hpp"

namespace tidemesh::test {
namespace {

TEST(Conflicts, AWinnerIsNamedAgainAfterALapseHasReversedIt) {
  constexpr Mac kFirst{{2, 0, 0, 0, 0, 1}};
  constexpr Mac kSecond{{2, 0, 0, 0, 0, 2}};
  TableNetwork net(1);
  const Ipv4 address = net.address(0);
  table::Table& table = net[0].table;
  leasing::Conflicts conflicts(net.context(0), table);
  const auto last_named = [&] { return std::ranges::min(conflicts.view(), {}, &ConflictView::age).winner; };

  table::Claim firm = grant(table, net.now(), kFirst, address, 10s);
  table::Claim tentative = grant(table, net.now(), kSecond, address, 60s);
  tentative.state = table::Claim::State::tentative;
  table.publish(firm);
  table.publish(tentative);
  conflicts.on_claims_changed(address);
  ASSERT_EQ(last_named(), kFirst);

  net.run(30s);
  conflicts.on_use(kFirst, address);
  ASSERT_EQ(last_named(), kSecond);

  net.run(5s);
  firm.renewed = table.clock().now();
  firm.until = table::until_for(net.now(), 10s);
  table.publish(firm);
  conflicts.on_use(kSecond, address);
  EXPECT_EQ(last_named(), kFirst);
}

}  // namespace
}  // namespace tidemesh::test
