#include "unit/admin/town.hpp"

namespace tidemesh::test {
namespace {

using testing::ElementsAre;

// The preferred border is at one end of a street, and the standby at the other.
class Borders : public testing::Test {
 protected:
  Borders() {
    // The standby is ready first, and must not win by that.
    for (const size_t border : {11, 0}) {
      net_[border].admin.border.on_upstream(Upstream::working);
      net_.run(3s);
    }
    net_.run(10s);
  }

  std::vector<size_t> active() {
    std::vector<size_t> found;
    for (const size_t border : {0, 11}) {
      const auto own = [&](const RouteView& route) { return route.router == net_.context(border).id; };
      if (net_.running(border) && std::ranges::any_of(net_[border].speaker.routes(), own))
        found.push_back(border);
    }
    return found;
  }
  void expect_only(size_t border, Duration time) {
    for (const Time end = net_.now() + time; net_.now() < end; net_.run(100ms))
      ASSERT_THAT(active(), ElementsAre(border));
  }
  void restart(size_t border, const Settings& settings, const Buffer& disk) {
    net_.start(border, settings);
    net_[border].admin.notices.load(disk);
    net_.run(2s);
    net_[border].admin.border.on_upstream(Upstream::working);
  }

  AdminNet net_ = town(12, 1, 1, [](size_t router, Settings& settings) {
    if (router == 0 || router == 11) settings.uplink_preference = router == 0 ? 200 : 100;
  });
};

TEST_F(Borders, TheStandbyTakesOverAndStaysUntilItIsTold) {
  expect_only(0, 10s);
  const Settings settings = net_.context(0).settings;
  const Buffer disk = net_[0].admin.notices.save();
  net_.kill(0);
  net_.run(7s);
  restart(0, settings, disk);
  expect_only(11, 30s);
  restart(11, net_.context(11).settings, net_[11].admin.notices.save());
  expect_only(11, 30s);
  EXPECT_TRUE(net_[0].admin.border.take_over());
  net_.run(3s);
  expect_only(0, 30s);
}

TEST_F(Borders, ARestartOrABriefDoubtMovesNothing) {
  restart(0, net_.context(0).settings, net_[0].admin.notices.save());
  net_.run(500ms);
  expect_only(0, 10s);
  net_[0].admin.border.on_upstream(Upstream::doubtful);
  expect_only(0, 3s);
  net_[0].admin.border.on_upstream(Upstream::working);
  expect_only(0, 10s);
}

TEST_F(Borders, ASecondRestartBeforeItHasCaughtUpMovesNothing) {
  ASSERT_TRUE(net_[11].admin.border.take_over());
  net_.run(3s);
  const Settings settings = net_.context(11).settings;
  const Buffer disk = net_[11].admin.notices.save();
  net_.start(11, settings);
  net_[11].admin.notices.load(disk);
  net_.run(1s);
  restart(11, settings, net_[11].admin.notices.save());
  net_.run(500ms);
  expect_only(11, 10s);
}

TEST_F(Borders, AStandbyThatStartsKeepsItsUplinkClosed) {
  restart(11, net_.context(11).settings, {});
  net_.run(10s);
  EXPECT_FALSE(net_.host(11).uplink_open);
}

TEST_F(Borders, OneThatIsRelievedClosesItsUplink) {
  ASSERT_TRUE(net_.host(0).uplink_open);
  ASSERT_TRUE(net_[11].admin.border.take_over());
  net_.run(3s);
  EXPECT_FALSE(net_.host(0).uplink_open);
  EXPECT_TRUE(net_.host(11).uplink_open);
}

TEST_F(Borders, OneThatWasRelievedWhileItHadNoUplinkDoesNotResume) {
  const Settings settings = net_.context(0).settings;
  const Buffer disk = net_[0].admin.notices.save();
  net_.start(0, settings);
  net_[0].admin.notices.load(disk);
  net_.run(10s);
  expect_only(11, 1s);
  net_.kill(11);
  net_.run(2s);
  net_[0].admin.border.on_upstream(Upstream::working);
  net_.run(1s);
  EXPECT_THAT(active(), ElementsAre());
}

TEST_F(Borders, AStandbyThatWasReadyFirstClosesItsUplink) { EXPECT_FALSE(net_.host(11).uplink_open); }

TEST(OnlyBorder, KeepsForwardingWhenItIsGivenAPreference) {
  AdminNet net = town(3, 1);
  Settings settings = net.context(0).settings;
  settings.uplink_preference = 200;
  net.start(0, settings);
  net.run(2s);
  net[0].admin.border.on_upstream(Upstream::working);
  EXPECT_TRUE(net.host(0).uplink_open);
}

TEST_F(Borders, ALastingDoubtMovesTheTrafficOnlyToAWorkingUplink) {
  net_[11].admin.border.on_upstream(Upstream::down);
  net_[0].admin.border.on_upstream(Upstream::doubtful);
  expect_only(0, 20s);
  net_[11].admin.border.on_upstream(Upstream::working);
  net_.run(8s);
  net_[0].admin.border.on_upstream(Upstream::working);
  expect_only(11, 20s);
}

TEST_F(Borders, OneThatRecoversJustAsItIsRelievedStandsBy) {
  net_[0].admin.border.on_upstream(Upstream::down);
  ASSERT_TRUE(net_.run_until([&] { return net_.peek(11).admin.border.active(); }, 7s));
  net_[0].admin.border.on_upstream(Upstream::working);
  net_.run(500ms);
  expect_only(11, 20s);
}

TEST_F(Borders, AStandbyWhoseLinkReturnsJustAsItsWaitEndsDisplacesNobody) {
  for (Duration cut = 4500ms; cut < 6500ms; cut += 50ms) {
    net_.cut(10, 11);
    net_.run(cut);
    net_.mend(10, 11);
    net_.run(60s);
    ASSERT_THAT(active(), ElementsAre(0)) << "after a cut of " << cut / 1ms << " ms";
  }
}

TEST_F(Borders, AfterASplitTheOneWithTheLargerSideStays) {
  for (const auto& [link, winner] : {std::pair<size_t, size_t>{8, 0}, {1, 11}, {2, 11}, {9, 0}}) {
    net_.cut(link, link + 1);
    net_.run(70s);
    EXPECT_THAT(active(), ElementsAre(0, 11));
    net_.mend(link, link + 1);
    net_.run(10s);
    expect_only(winner, 20s);
  }
}

TEST_F(Borders, TheOneWithTheLargerSideStaysThoughItIsRestartingAtTheMerge) {
  net_.cut(2, 3);
  net_.run(70s);
  const Buffer disk = net_[11].admin.notices.save();
  net_.start(11, Settings(net_.context(11).settings));
  net_[11].admin.notices.load(disk);
  net_.mend(2, 3);
  net_.run(3s);
  net_[11].admin.border.on_upstream(Upstream::working);
  EXPECT_TRUE(net_[11].admin.border.active());
  net_.run(5s);
  expect_only(11, 20s);
}

TEST_F(Borders, OneThatReturnsWithPartOfTheDistrictStandsBy) {
  const Settings settings = net_.context(0).settings;
  const Buffer disk = net_[0].admin.notices.save();
  net_.kill(0);
  net_.cut(4, 5);
  net_.run(70s);
  net_.mend(4, 5);
  restart(0, settings, disk);
  expect_only(11, 20s);
}

TEST_F(Borders, OneThatStalledAndWasRelievedStandsBy) {
  net_.pause(0);
  ASSERT_TRUE(net_.run_until([&] { return net_.peek(11).admin.border.active(); }, 20s));
  net_.run(500ms);
  // It counts its routers on waking, while its routes to them still stand.
  net_.context(0).now = net_.now();
  net_.context(0).timers.run(net_.now());
  net_.resume(0);
  net_.run(6s);
  expect_only(11, 20s);
}

TEST_F(Borders, OneWithAnEmptyDiskMeetsItsOwnOldStanding) {
  net_.kill(11);
  for (int i = 0; i < 9; ++i) net_[3].admin.notices.post("x", std::to_string(i));
  net_.run(2s);
  // Its standing is then later than any that an empty disk leads to.
  restart(0, net_.context(0).settings, net_[0].admin.notices.save());
  net_.run(5s);
  net_.cut(0, 1);
  restart(0, net_.context(0).settings, {});
  net_.run(7s);
  net_.mend(0, 1);
  expect_only(0, 20s);
  EXPECT_EQ(net_[0].admin.notices.save(), net_[10].admin.notices.save());
  const std::string standing = net_[10].admin.notices.starting_with("B000001").at(0).value;
  EXPECT_EQ(Reader(Buffer(standing.begin(), standing.end())).u64(), net_.context(0).id.value);
}

TEST_F(Borders, NoneGivesWayToAStandingThatDoesNotKnowOfIt) {
  const auto post_rival = [&](uint8_t contested) {
    Writer out;
    wire::put(out, net_.context(5).id);
    out.put(Buffer{2, 100, 1, 0, 100, contested, 2, 1, 1});  // working and active, with 100 routers
    net_[5].admin.notices.post("B000006", {out.bytes().begin(), out.bytes().end()});
  };
  net_.kill(11);
  net_.run(5s);
  post_rival(0);
  expect_only(0, 10s);
  post_rival(1);
  net_.run(3s);
  EXPECT_FALSE(net_[0].admin.border.active());
}

TEST_F(Borders, TwoWithOneIdChooseOneAndFallQuiet) {
  net_.start(11, net_.context(11).settings, hardware_of(0));
  net_.run(2s);
  net_[11].admin.border.on_upstream(Upstream::working);
  net_.run(10s);
  const uint64_t bytes = admin_bytes(net_);
  expect_only(0, 20s);
  EXPECT_LT(admin_bytes(net_) - bytes, 500);
  net_[0].admin.border.on_upstream(Upstream::down);
  net_.run(8s);
  expect_only(11, 20s);
}

TEST_F(Borders, AtAMergeNoRouterLeavesTheOneThatStays) {
  for (const auto& [link, winner] : {std::pair<size_t, size_t>{0, 11}, {9, 0}, {2, 11}, {10, 0}}) {
    net_.cut(link, link + 1);
    net_.run(70s);
    const auto routes_of_its_side = [&, link = link, winner = winner] {
      std::vector<std::optional<NextHop>> hops;
      for (size_t i = 1; i < 11; ++i) {
        if ((i <= link) == (winner == 0)) hops.push_back(net_.host(i).prefixes.at({}));
      }
      return hops;
    };
    const auto before = routes_of_its_side();
    net_.mend(link, link + 1);
    EXPECT_FALSE(net_.run_until([&] { return routes_of_its_side() != before; }, 15s)) << link;
    expect_only(winner, 1s);
    for (size_t i = 0; i < net_.size(); ++i)
      EXPECT_EQ(net_[i].admin.border.way_out(), Upstream::working) << i;
  }
}

TEST_F(Borders, RoutersAwaitOneThatStopsAtAMergeForAsLongAsAStandbyWould) {
  net_.cut(2, 3);
  net_.run(70s);
  const auto hops = [&] {
    std::vector<std::optional<NextHop>> all;
    for (size_t i = 3; i < 11; ++i) all.push_back(net_.host(i).prefixes.at({}));
    return all;
  };
  const auto before = hops();
  net_[11].speaker.drain();
  net_.run(500ms);
  net_.kill(11);
  net_.mend(2, 3);
  EXPECT_FALSE(net_.run_until([&] { return hops() != before; }, admin::Border::kTakeOverAfter));
  net_.run(2s);
  for (size_t i = 0; i < 11; ++i) EXPECT_EQ(net_[i].admin.border.way_out(), Upstream::working) << i;
}

TEST_F(Borders, AStopHoldsUpNoTakeover) {
  net_[0].speaker.drain();
  net_.run(500ms);
  net_.kill(0);
  ASSERT_TRUE(net_.run_until([&] { return net_.peek(11).admin.border.active(); }, 10s));
  net_.run(300ms);
  for (size_t i = 1; i < 12; ++i) EXPECT_EQ(net_[i].admin.border.way_out(), Upstream::working) << i;
}

TEST(BorderFamilies, EachIsAnnouncedByItselfAndIpv4CountsFirst) {
  using enum Upstream;
  AdminNet net = town(3, 1, 1, [](size_t router, Settings& settings) {
    settings.pool.ipv6 = parse_prefix("2001:db8::/46");
    if (router != 1) settings.uplink_preference = router == 0 ? 200 : 100;
  });
  const auto ways_out_with = [&](Upstreams first, Upstreams second) {
    net[0].admin.border.on_upstream(first);
    net[2].admin.border.on_upstream(second);
    net.run(10s);
    EXPECT_NE(net[0].admin.border.active(), net[2].admin.border.active());
    return net[1].admin.border.ways_out();
  };
  EXPECT_EQ(ways_out_with({down, working}, {down, down}), (Upstreams{down, working}));
  EXPECT_EQ(ways_out_with({down, working}, {working, down}), (Upstreams{working, down}));
  EXPECT_FALSE(net[0].admin.border.take_over());
  EXPECT_EQ(ways_out_with({working, doubtful}, {working, down}), (Upstreams{working, doubtful}));
  EXPECT_EQ(ways_out_with({working, doubtful}, {working, working}), (Upstreams{working, working}));
}

TEST_F(Borders, ResumesFromTheStandingThatRelease030Saved) {
  const Settings settings = net_.context(11).settings;
  const RouterId id = net_.context(11).id;
  net_.kill(0);
  net_.cut(10, 11);
  net_.start(11, settings);
  Writer saved;
  wire::put(saved, id);
  saved.put(Buffer{2, 100, 1, 0, 12});  // working, its preference, active, not insisting, 12 routers
  net_[11].admin.notices.post("B00000c", {saved.bytes().begin(), saved.bytes().end()});
  net_[11].admin.border.on_upstream(Upstream::working);
  EXPECT_TRUE(net_[11].admin.border.active());
}

}  // namespace
}  // namespace tidemesh::test
