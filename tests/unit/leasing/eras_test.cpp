#include <set>

#include "leasing/store.hpp"
#include "unit/roaming/street.hpp"

namespace tidemesh::roaming::test {
namespace {

struct Eras : Street {
  Eras() : Street(10) {}

  std::set<table::Era> on_the_disks() {
    std::set<table::Era> eras;
    for (Post& post : posts) {
      Context context(settings(false), post, {1}, 1, Time{});
      const table::Clock clock(context);
      for (const table::Claim& record : leasing::Store(context, clock, post.disk).recall()) {
        if (!record.ended()) eras.insert(record.deadline.era);
      }
    }
    return eras;
  }
};

TEST_F(Eras, RoutersThatStartWithinATickSaveTheirFirstLeasesByOneClock) {
  for (int trial = 0; trial < 20; ++trial) {
    for (Post& post : posts) post.router.reset();
    for (size_t index = 0; index < posts.size(); ++index) {
      posts[index].disk.clear();
      start(index);
      run(2ms * (1 + trial));
    }
    run(8s);
    join(1, address(100), 0);
    join(2, address(200), 9);
    EXPECT_EQ(on_the_disks().size(), 1U);
  }
}

TEST_F(Eras, ADiskIsDatedAgainWhenItsRouterJoinsAnOlderClock) {
  run(10s);
  cut(0);
  posts[0].disk.clear();
  start(0);
  run(8s);
  join(1, address(100), 0);
  join(2, address(200), 9);
  ASSERT_EQ(on_the_disks().size(), 2U);
  mend(0);
  run(10s);
  EXPECT_EQ(on_the_disks().size(), 1U);
}

}  // namespace
}  // namespace tidemesh::roaming::test
