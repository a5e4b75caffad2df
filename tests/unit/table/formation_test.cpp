#include "unit/roaming/street.hpp"

namespace tidemesh::roaming::test {
namespace {

// Something is wrong with the link between routers 3 and 4.
class ColdStart : public Street {
 protected:
  ColdStart() : Street(8) {}

  static bool in_the_middle(size_t from, size_t to) { return from + to == 7; }
  void lose_unicast() {
    carries = [](size_t from, size_t to, bool multicast) { return multicast || !in_the_middle(from, to); };
  }
  void start_afresh() {
    for (Post& post : posts) post.disk.clear();
    cut_power();
  }
  size_t ready() const {
    return std::ranges::count_if(posts, [](const Post& post) { return post.router->status().ready; });
  }
};

TEST_F(ColdStart, EveryoneWaitsForALinkWhoseEndsHearEachOther) {
  lose_unicast();
  start_afresh();
  run(1min);
  EXPECT_EQ(ready(), 0U);
  carries = [](size_t, size_t, bool) { return true; };
  EXPECT_TRUE(run_until(4s, [&] { return ready() == posts.size(); }));
  EXPECT_EQ(posts[0].router->status().routers, posts.size());
}

TEST_F(ColdStart, ALinkThatNeverOpensIsGivenUp) {
  lose_unicast();
  start_afresh();
  run(3min + 1s);
  EXPECT_EQ(ready(), posts.size());
}

TEST_F(ColdStart, RoutersWhoseDisksNameTheOthersDoNotWait) {
  lose_unicast();
  cut_power();
  run(4s);
  EXPECT_EQ(ready(), posts.size());
}

TEST_F(ColdStart, AOneWayLinkIsSoonGivenUp) {
  carries = [](size_t from, size_t to, bool) { return from != 3 || to != 4; };
  start_afresh();
  run(5s);
  EXPECT_EQ(ready(), posts.size());
}

TEST_F(ColdStart, ADistrictThatKeepsGrowingIsWaitedForButNotForEver) {
  for (size_t link = 0; link < 7; ++link) cut(link);
  start_afresh();
  for (size_t link = 0; link < 4; ++link) {
    run(1900ms);
    mend(link);
  }
  EXPECT_FALSE(posts[0].router->status().ready);
  run(3s);
  EXPECT_TRUE(posts[0].router->status().ready);
}

}  // namespace
}  // namespace tidemesh::roaming::test
