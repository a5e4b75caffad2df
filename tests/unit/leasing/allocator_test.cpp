#include "leasing/allocator.hpp"

#include <gtest/gtest.h>

#include "unit/table/node.hpp"

namespace tidemesh::test {
namespace {

TEST(Allocator, AWishThatWasOpposedIsNotTriedAgain) {
  TableNetwork net(1);
  leasing::Loans loans(net.context(0), net[0].mesh);
  leasing::Allocator allocator(net.context(0), net[0].table, net[0].mesh, loans);
  const Mac phone{{2, 0, 0, 0, 0, 1}};
  const Mac other{{2, 0, 0, 0, 0, 2}};
  const Ipv4 wish = net.address(5);
  ASSERT_EQ(allocator.choose(phone, wish), wish);
  allocator.avoid(phone, wish);
  net.run(2s);
  EXPECT_NE(allocator.choose(phone, wish).value(), wish);
  EXPECT_EQ(allocator.choose(other, wish), wish);
}

}  // namespace
}  // namespace tidemesh::test
