#include "unit/roaming/street.hpp"

namespace tidemesh::roaming::test {
namespace {

constexpr Ipv4 kAddress = address(7);

// The routers at the ends have one id. Neither is given another, as if its disk were full.
struct Namesakes : Street {
  void meet(uint8_t first_title, uint8_t last_title) {
    posts[0].hardware = posts[2].hardware = phone(77);
    posts[0].title = first_title;
    posts[2].title = last_title;
    cut_power();
    run(10s);
  }
};

TEST_F(Namesakes, TheLowerTitleGivesWay) {
  for (const uint8_t first_title : {0, 2}) {
    for (Post& post : posts) post.gave_up_id = false;
    meet(first_title, 1);
    EXPECT_EQ(posts[0].gave_up_id, first_title == 0);
    EXPECT_EQ(posts[2].gave_up_id, first_title == 2);
  }
}

TEST_F(Namesakes, WithEqualTitlesOneGivesWay) {
  meet(1, 1);
  EXPECT_NE(posts[0].gave_up_id, posts[2].gave_up_id);
  EXPECT_FALSE(posts[1].gave_up_id);
}

TEST_F(Namesakes, ARoutersOwnLastRunIsNone) {
  for (size_t turn = 0; turn < 12; ++turn) {
    start(turn % 3);
    run(turn * 300ms);
  }
  for (const Post& post : posts) EXPECT_FALSE(post.gave_up_id);
}

TEST_F(Namesakes, DoNotFightOverAPhoneThatRoamsBetweenThem) {
  meet(0, 0);
  Phone& guest = join(1, kAddress, 0);
  run(1s);
  guest.awake = false;
  roam(guest, 2);
  run(2s);
  const uint32_t version = lease(1, guest).location.value().version;
  EXPECT_FALSE(run_until(5s, [&] { return hosts(0, guest) || !hosts(2, guest); }));
  EXPECT_EQ(lease(1, guest).location.value().version, version);
}

TEST_F(Namesakes, OneThatTakesANewIdKeepsItsSleepersWithNobodyToAsk) {
  Phone& guest = join(1, kAddress, 0);
  run(3s);
  guest.awake = false;
  const uint32_t former = posts[0].router->status().id.hardware();
  posts[0].hardware = phone(78);
  start(0, former);
  list(0, guest, 5s);
  EXPECT_TRUE(run_until(5s, [&] { return hosts(0, guest); }));
}

}  // namespace
}  // namespace tidemesh::roaming::test
