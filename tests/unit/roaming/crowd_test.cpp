// More phones pass through a router than it keeps stations for.
#include "unit/roaming/street.hpp"

namespace tidemesh::roaming::test {
namespace {

class Crowd : public Street {
 protected:
  Crowd() : Street(2) {}
};

TEST_F(Crowd, APhoneThatRestsKeepsItsRouteWhileOthersPassThrough) {
  const Phone& resting = join(1, address(9), 0);
  for (uint16_t first = 2000; first < 11000; first += 500) {
    std::vector<Phone*> ferry;
    for (uint16_t number = first; number < first + 500; ++number) {
      // One router has rations for too few.
      Phone& passing = *ferry.emplace_back(&stranger(number, address(number)));
      roam(passing, number % 2);
      ask_for_lease(passing);
    }
    for (const size_t next : {0, 1}) {
      run(1500ms);
      for (Phone* passing : ferry) roam(*passing, next);
    }
  }
  run(1s);
  ASSERT_GT(posts[0].router->status().counters["stations_evicted"], 0);
  EXPECT_TRUE(hosts(0, resting));
}

}  // namespace
}  // namespace tidemesh::roaming::test
