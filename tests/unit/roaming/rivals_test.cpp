#include "unit/roaming/street.hpp"

// At a merge, the later location of a firm lease's address is another phone's.
namespace tidemesh::roaming::test {
namespace {

constexpr Ipv4 kAddress = address(7);

struct Squatter : Street {
  Squatter() : Street(12) {
    delay = 20ms;
    cut(9);
    run(3s);
    join(1, kAddress, 0).awake = false;
    run(2s);
    roam(stranger(2, kAddress), 11);
    bystander = &join(3, address(8), 11);
    run(2s);
  }

  bool locates_at(size_t index, size_t host, Ipv4 address) const {
    const std::vector<LeaseView> leases = posts[index].router->leases(address, 1);
    return leases.at(0).address == address && leases[0].location &&
           leases[0].location->router == posts[host].router->status().id;
  }
  bool misled() const {
    for (size_t index = 0; index < 10; ++index) {
      if (!locates_at(index, 0, kAddress)) return true;
    }
    return false;
  }
  void expect_kept_and_merged() {
    mend(9);
    EXPECT_FALSE(run_until(2500ms, [&] { return misled(); }));
    EXPECT_TRUE(locates_at(11, 0, kAddress));
    EXPECT_TRUE(locates_at(0, 11, bystander->address));
  }

  Phone* bystander = nullptr;
};

TEST_F(Squatter, NoRouterThatKnowsTheFirmLeaseFollowsItsLocation) {
  expect_kept_and_merged();
  EXPECT_EQ(posts[0].delivered.at(kAddress), phone(1));
}

TEST_F(Squatter, ItsRoutersLogIsNotHeldForAFirmPhoneThatHasLeft) {
  tell(0, stranger(1, address(99)), StationEvent::disconnected);
  run(3s);
  ASSERT_FALSE(posts[0].delivered.contains(kAddress));
  expect_kept_and_merged();
}

TEST_F(Squatter, ItsRoutersLogIsNotHeldForARouterThatIsDead) {
  posts[0].router.reset();
  run(3s);
  mend(9);
  run(2500ms);
  EXPECT_TRUE(locates_at(1, 11, bystander->address));
}

// No later location takes the route from it, since the holder's router stands still too.
struct SquatterAtAStarvedRouter : Street, testing::WithParamInterface<Duration> {};

INSTANTIATE_TEST_SUITE_P(AStallOrAPause, SquatterAtAStarvedRouter, testing::Values(4s, 8s));

TEST_P(SquatterAtAStarvedRouter, LosesTheAddressOnceItsRouterHasTheLease) {
  run(12s);
  cut(1);
  run(3s);
  const Phone& holder = join(1, kAddress, 0);
  run(2s);
  Phone& squatter = stranger(2, kAddress);
  roam(squatter, 2);
  run(20ms);
  ASSERT_TRUE(hosts(2, squatter));
  posts[2].stalled = true;
  run(GetParam());
  posts[0].stalled = true;
  posts[2].stalled = false;
  mend(1);
  ASSERT_TRUE(run_until(5s, [&] { return !posts[2].router->leases(holder.mac).empty(); }));
  EXPECT_FALSE(hosts(2, squatter));
}

}  // namespace
}  // namespace tidemesh::roaming::test
