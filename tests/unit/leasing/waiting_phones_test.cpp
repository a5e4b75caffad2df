// Work on the table must not keep phones waiting.
#include "unit/roaming/street.hpp"

namespace tidemesh::roaming::test {
namespace {

struct LateLink : Street {
  LateLink() : Street(3) {}
  bool ready() const { return posts[2].router->status().ready; }
};

TEST_F(LateLink, DoesNotStopARouterThatHasBeenServingAlone) {
  const Phone& resident = join(1, address(100), 2);
  cut(1);
  start(2);
  for (uint16_t number = 2; number <= 2000; ++number) join(number, address(number * 30 + 101), 0);
  run(30s);
  ASSERT_TRUE(ready());
  delay = 150ms;
  mend(1);
  ASSERT_TRUE(run_until(10s, [&] { return !ready(); }));
  ask_for_lease(resident);
  run_until(10s, [&] { return resident.acks == 2 || ready(); });
  EXPECT_EQ(resident.acks, 2);
  EXPECT_FALSE(ready());
}

struct SlowSyncs : Street {
  // The last router's disk takes that long for each write of the lease file. Counts the writes of its copy.
  void run_slowly(Duration length) {
    Post& post = posts.back();
    run_until(length, [&] {
      if (post.copy.size() != std::exchange(copy_size, post.copy.size())) ++(synced == kNever ? idle : busy);
      if (std::exchange(post.saving, false)) synced = std::min(synced, now() + sync);
      if (now() >= synced) std::tie(post.saving, synced) = std::pair(true, kNever);
      return false;
    });
  }
  void renew_for_two_minutes() {
    const Phone& far = join(1, address(100), 0);
    const Phone& near = join(2, address(101), 2);
    for (int second = 0; second < 120; ++second) {
      if (second == 20) idle = busy = 0;
      ask_for_lease(far);
      if (second % 5 == 0) ask_for_lease(near);
      run_slowly(1s);
    }
  }

  Duration sync = 2600ms;
  Time synced = kNever;
  size_t copy_size = 0;
  int idle = 0;
  int busy = 0;
};

TEST_F(SlowSyncs, ThatAreNoFaultStillPutSavesFirst) {
  sync = 1600ms;
  renew_for_two_minutes();
  EXPECT_EQ(busy, 0);
  EXPECT_GE(idle, 4);
  EXPECT_LE(idle, 8);
}

TEST_F(SlowSyncs, LeaveTheCopyFewTurnsAndNoneWhileASaveWaits) {
  renew_for_two_minutes();
  EXPECT_EQ(busy, 0);
  EXPECT_GE(idle, 3);
  EXPECT_LE(idle, 5);
}

}  // namespace
}  // namespace tidemesh::roaming::test
