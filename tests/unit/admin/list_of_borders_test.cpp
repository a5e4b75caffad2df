#include "unit/admin/town.hpp"

namespace tidemesh::test {
namespace {

using enum Upstream;

Upstreams silence() {
  Upstreams states(doubtful);
  states.v4_silent = states.v6_silent = true;
  return states;
}

// A street with a border at each end.
class ListOfBorders : public testing::Test {
 protected:
  ListOfBorders() {
    say(0, working);
    say(11, working);
  }

  void say(size_t border, Upstreams states, uint8_t preference = 100) {
    net_[border].standings.publish(states, preference);
    net_.run(1s);
  }
  std::optional<ExitId> best_at(size_t router, bool v4 = true) { return net_[router].borders.best(v4); }
  bool west_serves() { return net_[3].borders.serves(west_, true); }

  AdminNet net_ = town(12, 1);
  const ExitId west_ = hardware_of(0);
  const ExitId east_ = hardware_of(11);
};

TEST_F(ListOfBorders, TheBestIsChosenByStateThenPreferenceThenDistance) {
  EXPECT_EQ(best_at(0), west_);
  EXPECT_EQ(best_at(3), west_);
  EXPECT_EQ(best_at(8), east_);
  say(11, working, 200);
  EXPECT_EQ(best_at(0), east_);
  say(11, doubtful, 200);
  EXPECT_EQ(best_at(11), west_);
  say(0, silence(), 250);
  EXPECT_EQ(best_at(0), east_);
  say(11, down);
  EXPECT_EQ(best_at(11), west_);
  say(0, down);
  EXPECT_EQ(best_at(3), std::nullopt);
}

TEST_F(ListOfBorders, EachFamilyHasItsOwnBest) {
  say(0, {working, doubtful});
  EXPECT_EQ(best_at(1, true), west_);
  EXPECT_EQ(best_at(1, false), east_);
}

TEST_F(ListOfBorders, ADoubtLosesNoExitAndSilenceDoesOnlyWhileAnotherWorks) {
  say(0, doubtful);
  EXPECT_TRUE(west_serves());
  say(0, silence());
  EXPECT_FALSE(west_serves());
  say(11, silence());
  EXPECT_TRUE(west_serves());
  say(0, down);
  EXPECT_FALSE(west_serves());
}

TEST_F(ListOfBorders, WatchersHearOfEachChangeAndOfNothingElse) {
  int calls = 0;
  net_[1].borders.watch([&] { ++calls; });
  net_.run(30s);
  EXPECT_EQ(calls, 0);
  say(0, doubtful);
  EXPECT_EQ(calls, 1);
}

TEST_F(ListOfBorders, ADeadBorderIsListedForTenMinutesHoweverOftenOthersRestart) {
  net_.kill(0);
  net_.run(2s);
  EXPECT_FALSE(west_serves());
  EXPECT_EQ(best_at(1), east_);
  EXPECT_EQ(net_[3].borders.all().size(), 2);
  for (size_t minute = 0; minute < 11; ++minute) {
    net_.run(1min);
    net_.start(5 + minute % 2);
  }
  net_.run(5s);
  for (size_t i = 1; i < net_.size(); ++i) EXPECT_EQ(net_[i].borders.all().size(), 1) << i;
}

TEST_F(ListOfBorders, BothSidesKnowEveryBorderAfterASplitOfAnyLength) {
  for (const Duration length : {10s, 240s, 599s, 601s, 602s, 900s}) {
    net_.cut(5, 6);
    net_.run(length);
    EXPECT_FALSE(net_[8].borders.serves(west_, true));
    net_.mend(5, 6);
    net_.run(10s);
    for (size_t i = 0; i < net_.size(); ++i)
      ASSERT_TRUE(net_[i].borders.serves(west_, true) && net_[i].borders.serves(east_, true)) << i;
  }
}

TEST_F(ListOfBorders, ABorderThatKeepsRestartingIsListedOnceAsItsLatestRun) {
  for (uint8_t run = 1; run < 20; ++run) {
    net_.start(0);
    say(0, working, run);
    net_.run(3s);
    ASSERT_EQ(net_[9].borders.all().size(), 2);
    ASSERT_EQ(net_[9].borders.find(west_)->preference, run);
  }
  EXPECT_LE(net_[9].standings.known().size(), 5);
}

TEST(ChoiceOfBorder, FollowsTheTrueDistancesSoonAfterARepair) {
  // A street from 0 to 7, and a way round its first link by routers 8 to 12.
  AdminNet net = town(13, 0);
  for (size_t i = 1; i < net.size(); ++i) net.link(i == 8 ? 0 : i - 1, i, {});
  net.link(1, 12, {});
  net[0].standings.publish(working, 100);
  net[7].standings.publish(working, 100);
  net.run(5s);
  ASSERT_EQ(net[3].borders.best(true), hardware_of(0));
  net.cut(0, 1);
  net.run(5s);
  EXPECT_EQ(net[3].borders.best(true), hardware_of(7));
}

TEST(StandingOfABorder, CrossesSixtyLossyHopsInHalfASecond) {
  AdminNet net = town(61, 1);
  Duration worst{};
  for (int change = 0; change < 100; ++change) {
    const bool works = change % 2 == 0;
    const Time began = net.now();
    net[0].standings.publish(works ? working : down, 100);
    ASSERT_TRUE(net.run_until([&] { return net.peek(60).borders.best(true).has_value() == works; }, 5s));
    worst = std::max(worst, net.now() - began);
    net.run(1s);
  }
  EXPECT_LT(worst / 1ms, 500);
}

}  // namespace
}  // namespace tidemesh::test
