#include "unit/roaming/street.hpp"

namespace tidemesh::roaming::test {
namespace {

// Several new leases a second, at the far end from the router that is watched.
struct SteadyLeases : Street, testing::WithParamInterface<int> {
  SteadyLeases() : Street(10) {
    run(10s);
    lease_for(30s);
  }
  void lease_for(Duration time) {
    for (const Time end = now() + time; now() < end;) {
      const size_t before = posts[9].copy.size();
      guests.push_back(&join(guests.size() + 1, address(100 + guests.size()), 0));
      run(200ms);
      writes += posts[9].copy.size() != before ? 1 : 0;
    }
  }

  std::vector<const Phone*> guests;
  int writes = 0;
};

TEST_F(SteadyLeases, AreCopiedOnlyAsOftenAsTheirDeadlinesNeed) {
  writes = 0;
  lease_for(60s);
  EXPECT_LE(writes, 17);
}

TEST_P(SteadyLeases, AreOnEveryDiskWithinFiveSeconds) {
  lease_for(GetParam() * 500ms);
  const size_t owed = guests.size();
  lease_for(4500ms);
  cut(8);
  cut_power();
  run(10s);
  for (size_t i = 0; i < owed; ++i) EXPECT_FALSE(posts[9].router->leases(guests[i]->mac).empty()) << i;
}

INSTANTIATE_TEST_SUITE_P(AtAnyMoment, SteadyLeases, testing::Range(0, 9));

}  // namespace
}  // namespace tidemesh::roaming::test
