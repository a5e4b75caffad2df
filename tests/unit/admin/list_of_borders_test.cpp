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

TEST_F(ListOfBorders, OneThatIsStruckOffOrReturnsWithNoUplinkNoLongerDividesTheDistrict) {
  net_.context(5).settings.translates = true;
  say(5, working);
  const auto divided_after = [&](Duration time) {
    net_.run(time);
    return !net_[3].borders.absent().empty();
  };
  EXPECT_FALSE(divided_after(1s));
  net_.kill(0);
  EXPECT_TRUE(divided_after(11min));
  net_.start(0);
  EXPECT_FALSE(divided_after(10s));
  net_.kill(11);
  EXPECT_TRUE(divided_after(20s));
  net_.context(3).listed_borders = {hardware_of(5)};
  EXPECT_FALSE(divided_after(2s));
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

Prefix office() { return *parse_prefix("192.168.7.0/24"); }

// A third border, in the middle, has no network.
class NetworksOfBorders : public ListOfBorders {
 protected:
  NetworksOfBorders() { say(5, working); }

  void offer(size_t border, const std::vector<Prefix>& networks, uint8_t preference = 100) {
    net_[border].standings.publish(working, preference, networks);
    net_.run(1s);
  }
  std::optional<ExitId> exit_at(size_t router, const Prefix& network = office()) {
    return mesh::network_exits(net_[router].borders)[network].opens;
  }
};

TEST_F(NetworksOfBorders, AllRoutersChooseTheSameOfTheBordersThatHaveOne) {
  offer(11, {office()}, 50);
  EXPECT_EQ(exit_at(0), east_);
  offer(0, {*parse_prefix("192.168.0.0/16")}, 50);
  EXPECT_EQ(exit_at(0), west_);
  EXPECT_EQ(exit_at(11), west_);
  offer(11, {office()}, 60);
  EXPECT_EQ(exit_at(0), east_);
  net_.cut(10, 11);
  net_.run(10s);
  EXPECT_EQ(exit_at(10), west_);
}

TEST_F(NetworksOfBorders, OneThatAllOrNoneHaveTakesTheUsualExit) {
  for (const size_t border : {0, 5, 11}) offer(border, {office()});
  EXPECT_EQ(exit_at(3), std::nullopt);
  for (const size_t border : {0, 5}) offer(border, {});
  EXPECT_EQ(exit_at(3), east_);
  offer(11, {});
  EXPECT_EQ(exit_at(3), std::nullopt);
}

TEST_F(NetworksOfBorders, OnlyAPrivateOneWaitsForItsLostBorder) {
  const Prefix shop = *parse_prefix("203.0.113.0/24");
  offer(11, {office(), shop});
  EXPECT_EQ(exit_at(3, shop), east_);
  net_.cut(10, 11);
  net_.run(10s);
  EXPECT_EQ(exit_at(3), east_);
  EXPECT_EQ(exit_at(3, shop), std::nullopt);
}

// A border says that it is down while it restarts.
TEST_F(NetworksOfBorders, OneThatAllHaveKeepsItsConnectionsExitsThoughAllAreDown) {
  for (const size_t border : {0, 5}) net_[border].standings.publish(down, 100, {office()});
  for (const Upstream state : {working, down}) {
    net_[11].standings.publish(state, 100, {office()});
    net_.run(10s);
    EXPECT_EQ(exit_at(3), std::nullopt);
    net_.cut(10, 11);
    net_.run(10s);
    EXPECT_EQ(exit_at(3), std::nullopt);
    net_.mend(10, 11);
  }
}

TEST_F(NetworksOfBorders, ANewRouterLearnsMoreThanOneMessageHolds) {
  for (const uint8_t border : {0, 5, 11}) {
    std::vector<Prefix> networks(mesh::Standing::kMostNetworks);
    for (uint8_t i = 0; Prefix & network : networks) network = Prefix::of(Ipv6{{0xfd, border, i++}}, 64);
    offer(border, networks);
  }
  net_.start(3);
  net_.run(10s);
  EXPECT_EQ(mesh::network_exits(net_[3].borders).size(), 3 * mesh::Standing::kMostNetworks);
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
