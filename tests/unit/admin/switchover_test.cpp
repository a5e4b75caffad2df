#include <fmt/format.h>

#include "admin/terms.hpp"
#include "unit/admin/town.hpp"

namespace tidemesh::test {
namespace {

const Settings kFirst = default_settings();

Settings changed(const std::function<void(Settings&)>& change) {
  Settings settings = kFirst;
  change(settings);
  return settings;
}

const Settings kPlain = changed([](Settings& settings) { settings.routes = RouteMode::plain; });
const Settings kWider = changed([](Settings& settings) { settings.pool.ipv4.length = 12; });
const Settings kOtherMac =
    changed([](Settings& settings) { settings.mac_algorithm = MacAlgorithm::hmac_sha256; });

// Five routers that all hear each other. The test plays their disks and service managers.
class Switchover : public testing::Test {
 protected:
  static constexpr size_t kLate = 3;
  static constexpr size_t kStraggler = 4;
  using Routers = std::vector<size_t>;

  Switchover() {
    for (const size_t router : all_) {
      for (size_t other = 0; other < router; ++other) net_.link(router, other);
      start(router);
    }
    net_.run(8s);
  }

  void start(size_t router) {
    Post& post = posts_[router];
    net_.start(router, post.settings);
    net_[router].admin.views.status = [this, router] {
      const size_t up = std::ranges::count(net_.peek(router).speaker.neighbours(), true, &NeighbourView::up);
      return StatusView{.ready = net_.now() - net_.context(router).started > 3s,
                        .routers = up + 1,
                        .known_routers = net_.size()};
    };
    net_[router].admin.views.seats = [this] { return std::set<uint32_t>(all_.begin(), all_.end()); };
    load_notices_file(net_[router].admin.records, post.notices);
    if (!post.made.empty()) net_[router].admin.switchover.recall(post.made, post.completed);
    net_[router].admin.switchover.set_staged(post.staged);
  }
  void stop(size_t router) {
    posts_[router].notices = notices_file(net_[router].admin.records);
    posts_[router].completed = net_[router].admin.switchover.completed();
    net_.kill(router);
  }
  void stage(const Routers& routers, const std::string& label, const Settings& settings) {
    for (const size_t router : routers) {
      posts_[router].staged = {label, admin::terms_of(settings)};
      posts_[router].next = settings;
      net_[router].admin.switchover.set_staged(posts_[router].staged);
    }
  }
  // The routers that switch within half a minute.
  Routers switching() {
    Routers switched;
    for (const Time end = net_.now() + 30s; net_.now() < end; net_.run(100ms)) {
      for (const size_t router : all_) {
        if (!net_.running(router) || !net_[router].admin.switchover.due()) continue;
        stop(router);
        posts_[router].settings = posts_[router].next;
        posts_[router].made = std::exchange(posts_[router].staged, {}).label;
        start(router);
        switched.push_back(router);
      }
    }
    std::ranges::sort(switched);
    return switched;
  }
  Routers order() {
    net_[0].admin.switchover.order(posts_[0].staged);
    return switching();
  }
  // One router misses a switch and its undoing, and another only the undoing. Both are off.
  void miss_an_undoing() {
    stage(all_, "there", kPlain);
    stop(kLate);
    ASSERT_EQ(order(), Routers({0, 1, 2, kStraggler}));
    stop(kStraggler);
    stage(most_, "back", kFirst);
    ASSERT_EQ(order(), most_);
  }

  struct Post {
    Settings settings = kFirst;
    Settings next;
    admin::Staged staged;
    Buffer notices;
    std::string made;
    std::string completed;
  };
  const Routers all_{0, 1, 2, kLate, kStraggler};
  const Routers most_{0, 1, 2};
  AdminNet net_{5};
  std::array<Post, 5> posts_;
};

TEST_F(Switchover, ARouterThatMissedTwoSwitchesFollowsTheFirst) {
  int round = 0;
  for (const Settings& settings : {kFirst, kPlain, kWider, kOtherMac}) {
    stage(all_, fmt::format("first{}", ++round), settings);
    stop(kLate);
    ASSERT_EQ(order().size(), 4);
    stage({0, 1, 2, kStraggler}, fmt::format("second{}", round), settings);
    ASSERT_EQ(order().size(), 4);
    start(kLate);
    ASSERT_EQ(switching(), Routers{kLate}) << round;
  }
}

TEST_F(Switchover, ARouterFollowsThoughTheKeyWasReplacedSinceItWasStaged) {
  stage(all_, "next", kFirst);
  stop(kLate);
  ASSERT_EQ(order().size(), 4);
  for (const size_t router : all_) {
    if (net_.running(router)) stop(router);
    posts_[router].settings.keys = {Key{2}};
    start(router);
  }
  EXPECT_EQ(switching(), Routers{kLate});
}

TEST_F(Switchover, ARouterWithAnotherKeyCannotGiveTheOrder) {
  stop(0);
  posts_[0].settings.keys = {Key{2}};
  start(0);
  stop(kLate);
  stop(kStraggler);
  stop(2);
  stage({1}, "next", kWider);
  stage({0}, "next", changed([](Settings& settings) { settings.keys = {}; }));
  EXPECT_EQ(order(), Routers{0});
}

TEST_F(Switchover, ARouterThatStagedAnotherChangeSwitchesOnlyOnceItHasTheSame) {
  stage(all_, "next", kFirst);
  stage({kLate}, "next", kWider);
  stop(kStraggler);
  EXPECT_EQ(order(), most_);
  // The others repeat the order for a router that they cannot work with.
  posts_[kStraggler] = {.settings = kPlain};
  start(kStraggler);
  EXPECT_EQ(switching(), Routers{});
  stage({kLate}, "next", kFirst);
  EXPECT_EQ(switching(), Routers{kLate});
}

TEST_F(Switchover, ARouterThatStagedAnotherChangeFollowsOnceTheSwitchHasLeftItApart) {
  stage(all_, "next", kWider);
  stage({kLate}, "next", kPlain);
  EXPECT_EQ(order(), all_);
}

TEST_F(Switchover, ARouterThatKnowsOfAnUndoingIgnoresOneThatRepeatsTheOrder) {
  miss_an_undoing();
  start(kLate);
  EXPECT_EQ(switching(), Routers{});
  start(kStraggler);
  EXPECT_EQ(switching(), Routers{});
  for (const size_t router : most_) stop(router);
  EXPECT_EQ(switching(), Routers{});
}

TEST_F(Switchover, ARouterThatKnowsOfAnUndoingFollowsASwitchThatMakesTheChangeAgain) {
  miss_an_undoing();
  start(kLate);
  EXPECT_EQ(switching(), Routers{});
  stop(kLate);
  stage(most_, "again", kPlain);
  ASSERT_EQ(order(), most_);
  start(kLate);
  EXPECT_EQ(switching(), Routers{kLate});
}

TEST_F(Switchover, ARouterThatMissedAnUndoingDrawsNobodyAfterIt) {
  miss_an_undoing();
  for (const size_t router : most_) stop(router);
  start(kStraggler);
  start(kLate);
  EXPECT_EQ(switching(), Routers{});
}

TEST_F(Switchover, ASwitchThatOneRouterMadeAloneSpreadsEvenAfterItsRestart) {
  stage(all_, "there", kPlain);
  const Routers others{1, 2, kLate, kStraggler};
  for (const size_t router : others) stop(router);
  ASSERT_EQ(order(), Routers{0});
  stop(0);
  for (const size_t router : all_) start(router);
  EXPECT_EQ(switching(), others);
}

TEST_F(Switchover, ALateRouterBesideAFewFollowsOnceTheyReachMostOfTheDistrict) {
  stage(all_, "there", kPlain);
  stop(kLate);
  ASSERT_EQ(order().size(), 4);
  for (const size_t router : most_) stop(router);
  net_.run(10s);
  start(kLate);
  EXPECT_EQ(switching(), Routers{});
  for (const size_t router : most_) start(router);
  EXPECT_EQ(switching(), Routers{kLate});
}

TEST_F(Switchover, OnlyTheLastFewOrdersAreKept) {
  constexpr size_t kRemembered = admin::Switchover::kRemembered;
  for (size_t i = 0; i <= kRemembered; ++i) net_[0].admin.switchover.order({std::to_string(i), "terms"});
  const std::vector<records::Record> orders = net_[0].admin.records.all_of(records::Kind::switch_order);
  for (size_t i = 0; i <= kRemembered; ++i)
    EXPECT_EQ(std::ranges::count(orders, std::to_string(i), &records::Record::value), i > 0) << i;
  EXPECT_EQ(net_[0].admin.records.all_of(records::Kind::switch_terms).size(), kRemembered);
}

TEST(Terms, NameWhatOnlyASwitchCanChange) {
  std::set<std::string> terms;
  for (const Settings& settings : {kFirst, kPlain, kWider, kOtherMac})
    terms.insert(admin::terms_of(settings));
  EXPECT_EQ(terms.size(), 4);
  EXPECT_EQ(admin::terms_of(changed([](Settings& settings) {
              settings.keys = {Key{2}, Key{3}};
            })),
            admin::terms_of(kFirst));
}

}  // namespace
}  // namespace tidemesh::test
