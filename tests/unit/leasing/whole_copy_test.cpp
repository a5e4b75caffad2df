// What the table's copy has once had is not lost by a start.
#include "unit/roaming/street.hpp"

namespace tidemesh::roaming::test {
namespace {

// The last router has had a hand in none of the leases.
struct FarCopy : Street {
  static constexpr size_t kLast = 9;

  FarCopy() : Street(10) { run(10s); }
  void join_at(size_t index, uint16_t count) {
    for (uint16_t number = 1; number <= count; ++number)
      guests.push_back(&join(number, address(100 + number), index));
    run(10s);
  }
  bool ready() const { return posts[kLast].router->status().ready; }
  // Its daemon has started with no files.
  void start_without_the_disk() {
    cut(kLast - 1);
    disk = std::exchange(posts[kLast].disk, {});
    copy = posts[kLast].copy;
    start(kLast);
  }
  void mount() {
    posts[kLast].copy = copy;
    posts[kLast].router->on_disk_found(now(), disk);
  }
  size_t leases_when_ready() {
    EXPECT_TRUE(run_until(20s, [&] { return ready(); }));
    return posts[kLast].router->status().leases;
  }

  std::vector<const Phone*> guests;
  Buffer disk;
  Buffer copy;
};

TEST_F(FarCopy, OnALateDiskIsReadBeforeTheRouterIsReady) {
  join_at(0, 20);
  start_without_the_disk();
  run(3s);
  mount();
  EXPECT_EQ(leases_when_ready(), guests.size());
}

TEST_F(FarCopy, OnALateDiskIsReadThoughTheRouterIsReady) {
  join_at(0, 20);
  start_without_the_disk();
  run(20s);
  mount();
  run(1s);
  EXPECT_EQ(leases_when_ready(), guests.size());
}

TEST_F(FarCopy, CanStillBeDatedIfPowerFailsJustAfterALateDiskHasCome) {
  join_at(0, 20);
  start_without_the_disk();
  run(200ms);
  mount();
  run(200ms);
  start(kLast);
  EXPECT_EQ(leases_when_ready(), guests.size());
}

// Its lease file has the grants, and a record that displaces one of those counts only once it is published.
TEST_F(FarCopy, KeepsRenewalsThatAreUnpublishedAtASecondPowerCut) {
  join_at(kLast, 20);
  grow_older(10min);
  const Buffer granted = posts[kLast].disk;
  for (const Phone* guest : guests) {
    posts[0].router->on_access_frame(now(), now(),
                                     naming(DhcpType::request, guest->mac, guest->address).frame());
    run(20ms);
  }
  run(10s);
  const Time renewed = now();
  const auto left = [&](const Phone* guest) { return lease(kLast, *guest).remaining; };
  const Duration least = left(std::ranges::min(guests, {}, left));
  ASSERT_GT(least, 59min);
  cut(kLast - 1);
  posts[kLast].disk = granted;
  start(kLast);
  leases_when_ready();
  run(500ms);
  start(kLast);
  run(30s);
  EXPECT_GE(left(std::ranges::min(guests, {}, left)), least - (now() - renewed) - 1s);
}

// Each begins an era, and the clock has room for 16. The last router's lease file has none of the leases.
TEST_F(FarCopy, KeepsEveryLeaseThroughManyBlackouts) {
  for (uint16_t number = 1; number <= 24; ++number) {
    guests.push_back(&join(number, address(100 + number), 0));
    run(5s);
    cut(kLast - 1);
    cut_power();
    ASSERT_EQ(leases_when_ready(), guests.size());
    mend(kLast - 1);
    run(5s);
  }
}

}  // namespace
}  // namespace tidemesh::roaming::test
