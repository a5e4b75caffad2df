#include "unit/admin/town.hpp"

namespace tidemesh::test {
namespace {

using admin::Notices;
using testing::ElementsAre;

std::vector<std::string> values_at(AdminNet& net, size_t router) {
  std::vector<std::string> values;
  for (const Notices::Record& record : net[router].admin.notices.starting_with("x"))
    values.push_back(record.value);
  return values;
}

TEST(Notices, BothSidesOfASplitEndWithBothSidesChanges) {
  AdminNet net = town(12, 1);
  net[0].admin.notices.post("x1", "old");
  net.run(2s);
  EXPECT_THAT(values_at(net, 11), ElementsAre("old"));
  net.cut(5, 6);
  net.run(3s);
  net[2].admin.notices.post("x1", "");
  net[2].admin.notices.post("x2", "west");
  net[9].admin.notices.post("x3", "east");
  net.run(3s);
  net.mend(5, 6);
  net.run(15s);
  for (size_t i = 0; i < net.size(); ++i) EXPECT_THAT(values_at(net, i), ElementsAre("west", "east")) << i;
}

TEST(Notices, AnOldDiskDoesNotBringBackWhatWasWithdrawn) {
  AdminNet net = town(4, 1);
  net[0].admin.notices.post("x", "ban");
  net.run(1s);
  Buffer disk = net[3].admin.notices.save();
  net.kill(3);
  net[0].admin.notices.post("x", "");
  net.run(2s);
  net.start(3);
  net[3].admin.notices.load(disk);
  EXPECT_THAT(values_at(net, 3), ElementsAre("ban"));
  net.run(5s);
  for (size_t i = 0; i < net.size(); ++i) EXPECT_THAT(values_at(net, i), ElementsAre());
  net.start(3);
  disk.back() ^= 1;
  net[3].admin.notices.load(disk);
  EXPECT_THAT(values_at(net, 3), ElementsAre());
}

TEST(Notices, WhenFullTheyForgetWhatWasWithdrawnFirst) {
  AdminNet net = town(3, 1);
  Notices& notices = net[0].admin.notices;
  notices.post("x", "kept");
  for (size_t i = 0; i < Notices::kMost + 500; ++i) notices.post("x" + std::to_string(i), "");
  net.run(5s);
  EXPECT_THAT(values_at(net, 2), ElementsAre("kept"));
  EXPECT_EQ(net[2].admin.notices.save(), notices.save());
  EXPECT_LT(notices.save().size(), 10 * Notices::kMost);
}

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

}  // namespace
}  // namespace tidemesh::test
