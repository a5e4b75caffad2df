#include "admin/pages.hpp"
#include "unit/admin/town.hpp"

namespace tidemesh::test {
namespace {

using admin::Hop;
using admin::Row;

std::multiset<std::string> names(const admin::DistrictView& view, bool up) {
  std::multiset<std::string> found;
  for (const Row& row : view.rows) {
    if (row.health.has_value() == up) found.insert(row.name);
  }
  return found;
}

TEST(Survey, HearsEveryRouterOnceAndEveryLink) {
  AdminNet net = town(150, 3);
  const admin::DistrictView& view = survey_from(net, 40, true);
  std::multiset<std::string> all;
  for (size_t i = 0; i < net.size(); ++i) all.insert(named_settings(i).name);
  EXPECT_EQ(names(view, true), all);
  EXPECT_LT(view.finished - view.asked, 2s);
  size_t links = 0;
  for (const Row& row : view.rows) links += row.links.size();
  EXPECT_EQ(links, 3 * 150 - 6);
}

TEST(Survey, CostsNothingUntilItIsAskedForEvenWhileLinksComeAndGo) {
  AdminNet net = town(10, 2);
  const uint64_t introductions = admin_bytes(net);
  net.cut(3, 4);
  net.run(20s);
  net.mend(3, 4);
  net.run(40s);
  EXPECT_EQ(admin_bytes(net), introductions);
  survey_from(net, 0, false);
  EXPECT_GT(admin_bytes(net), introductions);
}

TEST(Survey, AskedWithoutPauseItTakesAHundredthOfALink) {
  AdminNet net = town(60, 1);
  const uint64_t before = net.context(1).counters["admin.bytes"];
  for (const Time end = net.now() + 60s; net.now() < end; net.run(10ms)) survey_from(net, 0, true);
  EXPECT_GT(net.context(0).counters["admin.surveys"], 10);
  EXPECT_LT(net.context(1).counters["admin.bytes"] - before, 60 * 2500);
}

TEST(Survey, NeighboursSpeakForADeadRouterUntilItReturns) {
  AdminNet net = town(10, 2);
  net.kill(7);
  net.run(100s);
  const admin::DistrictView& view = survey_from(net, 0, false);
  EXPECT_THAT(names(view, false), testing::AllOf(testing::SizeIs(4), testing::Each("lamp-7")));
  for (const Row& row : view.rows) EXPECT_NEAR(row.seconds, row.health ? 108 : 99, 2);
  net.start(7, named_settings(7));
  net.run(5s);
  EXPECT_THAT(names(survey_from(net, 0, false), false), testing::IsEmpty());
}

TEST(Survey, ARouterThatDiesDuringItHidesNoOther) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    AdminNet net = town(40, 3, seed);
    net[0].admin.survey.refresh(net.now(), false);
    net.run(10ms * seed);
    net.kill(3 + seed % 3 * 3);
    const admin::DistrictView& view = survey_from(net, 0, false);
    EXPECT_GE(names(view, true).size(), 39) << seed;
    EXPECT_LE(view.finished - view.asked, 4500ms);
  }
}

// How many of the surveys that so many routers begin at once lack a router.
size_t incomplete_of(size_t surveys) {
  AdminNet net = town(60, 2);
  // Slow links at the far end keep every wave open until the last has begun.
  for (const size_t from : {57, 58}) net.wire(from, 59).delay = net.wire(59, from).delay = 100ms;
  net.run(5s);
  for (size_t i = 0; i < surveys; ++i) net[i].admin.survey.refresh(net.now(), false);
  net.run(15s);
  size_t count = 0;
  for (size_t i = 0; i < surveys; ++i)
    count += net.peek(i).admin.survey.view().rows.size() < net.size() ? 1 : 0;
  return count;
}

TEST(Survey, SixtyAtOnceEachHearEveryRouter) {
  for (const size_t surveys : {5, 30, 60}) EXPECT_EQ(incomplete_of(surveys), 0U) << surveys;
}

TEST(Survey, SurveysAtOnceHearEveryRouterThoughTheirRowsOverfillALink) {
  AdminNet net = town(200, 2, 1, [](size_t, Settings& settings) { settings.link_kbps = 64; });
  ASSERT_EQ(survey_from(net, 100, false).rows.size(), net.size());
  for (size_t i = 0; i < 60; ++i) net[i].admin.survey.refresh(net.now(), false);
  net.run(5s);
  size_t fewest = net.size();
  for (size_t i = 0; i < 60; ++i) fewest = std::min(fewest, net.peek(i).admin.survey.view().rows.size());
  EXPECT_EQ(fewest, net.size());
}

TEST(Survey, ManyFromAllOverTownHearEveryRouterAndThoseOfLinksEveryLink) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    AdminNet net = town(120, 3, seed, [](size_t, Settings& settings) { settings.link_kbps = 64; });
    for (size_t i = 0; i < net.size(); i += 2) {
      net[i].admin.survey.refresh(net.now(), i % 10 == 0);
      net.run(10ms);
    }
    net.run(5s);
    for (size_t i = 0; i < net.size(); i += 2) {
      const admin::DistrictView& view = net.peek(i).admin.survey.view();
      size_t links = 0;
      for (const Row& row : view.rows) links += row.links.size();
      EXPECT_EQ(view.rows.size(), net.size()) << seed << " " << i;
      EXPECT_TRUE(!view.links || links == 3 * net.size() - 6) << seed << " " << i;
    }
  }
}

TEST(Survey, ACensusTakesNoBorrowedRows) {
  AdminNet net = town(120, 3, 1, [](size_t, Settings& settings) { settings.link_kbps = 64; });
  const Time asked = net.now();
  for (size_t i = 0; i < 60; ++i) net[i].admin.survey.refresh(asked, false);
  net.run(20s);
  size_t borrowers = 0;
  for (size_t i = 0; i < 60; ++i) {
    const bool borrowed = net.peek(i).admin.survey.view().borrowed;
    EXPECT_NE(net[i].admin.survey.repeat(asked), borrowed);
    borrowers += borrowed ? 1 : 0;
  }
  EXPECT_GT(borrowers, 0U);
}

TEST(Survey, ManyRowsCrossATrunkThatLosesParcelsWholeAndInTime) {
  AdminNet net = town(100, 3);
  for (const size_t other : {2, 3}) net.cut(0, other);
  net.link(0, 1, {.loss = 0.03, .delay = 24ms, .retries = 0});
  // Each row takes most of a page, as 25 of a city's do.
  Random random(1);
  for (size_t i = 0; i < net.size(); ++i) {
    std::string& version = net[i].admin.installation.version;
    std::generate_n(std::back_inserter(version), 700, [&] { return random.next(); });
  }
  net.run(20s);
  EXPECT_EQ(names(survey_from(net, 0, false), true).size(), net.size());
}

TEST(Survey, OneOfLinksDoesNotWaitForOneOfRouters) {
  AdminNet net = town(10, 2);
  const Time asked = net.now();
  net[0].admin.survey.refresh(asked, false);
  const admin::DistrictView& view = survey_from(net, 0, true);
  EXPECT_EQ(view.asked, asked);
  EXPECT_EQ(names(view, true).size(), 10U);
  net.run(5s);
  EXPECT_TRUE(net[0].admin.survey.refresh(asked, false));
  EXPECT_TRUE(view.links);
}

TEST(Rows, PagesFitAndADamagedOneGivesNothing) {
  Random random(1);
  std::vector<Buffer> rows(300);
  for (Buffer& row : rows)
    std::generate_n(std::back_inserter(row), 1 + random.below(admin::kMaxRow), [&] { return random.next(); });
  std::vector<Buffer> unpacked;
  for (std::vector<Buffer> left = rows; !left.empty();) {
    const Buffer page = admin::pack_rows(left, 1080);
    ASSERT_LE(page.size(), 1080);
    std::ranges::move(admin::unpack_rows(page), std::back_inserter(unpacked));
    EXPECT_THAT(admin::unpack_rows(Bytes(page).first(page.size() / 2)), testing::IsEmpty());
  }
  EXPECT_THAT(unpacked, testing::UnorderedElementsAreArray(rows));
}

// A survey of 1,200 routers may take 12.5 kB of a link, and a tenth of that goes on headers.
TEST(Rows, TakeUnderTenBytesEachThoughNoTwoRoutersStartedTogether) {
  Random random(1);
  std::vector<Buffer> rows;
  for (size_t i = 0; i < 1200; ++i) {
    const admin::Health health{"0.3.0", {0x9f21c4}, {}, true, false, {}, uint32_t(random.below(100))};
    rows.push_back(admin::encode_row({uint32_t(random.below(1 << 24)), named_settings(i).name, std::nullopt,
                                      health, uint32_t(random.below(30 * 86400))}));
  }
  size_t bytes = 0;
  while (!rows.empty()) bytes += admin::pack_rows(rows, 1080).size();
  EXPECT_LT(bytes, 11'250);
}

admin::Path trace_from(AdminNet& net, size_t router, admin::Leg leg = admin::Leg::to_phone) {
  const auto trace = net[router].admin.tracer.start({});
  EXPECT_TRUE(net.run_until([&] { return trace->finished; }, 4100ms));
  return trace->path(leg);
}

TEST(Trace, ShowsThePathAndEachWayThatItCanFail) {
  AdminNet net = town(70, 1);
  for (size_t i = 0; i < net.size(); ++i) net[i].phone_at = net.context(69).id;
  admin::Path trace = trace_from(net, 0);
  ASSERT_EQ(trace.hops.size(), 70);
  EXPECT_EQ(trace.hops[30].name, "lamp-30");
  EXPECT_EQ(trace.hops[69].outcome, Hop::Outcome::delivers);

  net[5].phone_at = net.context(0).id;
  EXPECT_TRUE(trace_from(net, 0).loops);
  net[3].phone_at.reset();
  EXPECT_EQ(trace_from(net, 0).hops.rbegin()->second.outcome, Hop::Outcome::unknown_phone);
  net.kill(69);
  net.run(5s);
  trace = trace_from(net, 10);
  EXPECT_EQ(trace.hops.at(0).outcome, Hop::Outcome::no_route);
  EXPECT_EQ(trace.hops.at(0).next, hardware_of(69));
}

TEST(Trace, FollowsTheLatestLocationThatItMeetsAndSaysWhichThatIs) {
  AdminNet net = town(10, 1);
  for (size_t i = 0; i < net.size(); ++i) {
    const bool told = i == 4 || i == 9;
    net[i].phone_at = net.context(told ? 9 : 4).id;
    auto& leases = net[i].admin.views.leases;
    leases = [unversioned = leases, told](Ipv4 address) {
      std::vector<LeaseView> views = unversioned(address);
      views.at(0).location->version = told ? 2 : 1;
      return views;
    };
  }
  const auto glance = net[0].admin.tracer.glance({});
  ASSERT_TRUE(net.run_until([&] { return glance->finished; }, 1s));
  EXPECT_EQ(glance->path(admin::Leg::to_phone).hops.at(9).outcome, Hop::Outcome::delivers);
  EXPECT_EQ(glance->updated(net[0].admin.views.leases({}).at(0)).location->router, net.context(9).id);
}

TEST(Trace, GoesOnToThePhonesBusiestExitThoughAnotherIsNearerAndComesBack) {
  AdminNet net = town(10, 1);
  for (size_t i = 0; i < net.size(); ++i) net[i].phone_at = net.context(2).id;
  EXPECT_EQ(trace_from(net, 5, admin::Leg::out).hops.at(0).outcome, Hop::Outcome::no_way_out);
  for (const size_t border : {0, 9}) net[border].admin.border.on_upstream(Upstream::working);
  net.run(2s);
  EXPECT_EQ(trace_from(net, 5, admin::Leg::out).hops.at(2).outcome, Hop::Outcome::leaves);

  const ExitPlan plan{Stops{}, Stops{.borders = {hardware_of(0)}, .opens = hardware_of(0)}};
  net[2].admin.views.plan_of = [&](Ipv4) { return &plan; };
  for (const size_t border : {0, 9, 9})
    net.host(2).exits.kept.push_back({.flow = {0, 1}, .exit = hardware_of(border)});
  EXPECT_EQ(trace_from(net, 5, admin::Leg::out).hops.at(7).outcome, Hop::Outcome::leaves);
  EXPECT_EQ(trace_from(net, 5, admin::Leg::back).hops.at(7).outcome, Hop::Outcome::delivers);
  net.kill(9);
  net.run(3s);
  EXPECT_EQ(trace_from(net, 5, admin::Leg::out).hops.at(0).outcome, Hop::Outcome::no_route);
  EXPECT_THAT(trace_from(net, 5).hops.at(3).exits,
              testing::ElementsAre(testing::FieldsAre(hardware_of(9), 2, false, true),
                                   testing::FieldsAre(hardware_of(0), 1, true, false)));
}

TEST(Trace, IsWholeOverALongPathWhoseLinksDoNotRetry) {
  AdminNet net = town(50, 1);
  for (size_t i = 0; i < net.size(); ++i) {
    net[i].phone_at = net.context(49).id;
    if (i > 0) net.link(i - 1, i, {.loss = 0.04, .retries = 0});
  }
  const admin::Path trace = trace_from(net, 0);
  EXPECT_EQ(trace.hops.size(), 50);
}

TEST(Management, AnAddressFollowsItsRouterThroughARestartAndGoesWithIt) {
  const Prefix prefix = *parse_prefix("fd00::/64");
  const auto manage = [&](size_t, Settings& settings) { settings.management = prefix; };
  AdminNet net = town(8, 2, 1, manage);
  const Prefix address = Prefix::of(admin::management_address(prefix, hardware_of(7)), 128);
  const auto end_of_path = [&] {
    size_t at = 0;
    for (int hop = 0; hop < 9 && net.host(at).prefixes.contains(address); ++hop)
      at = router_at(net.host(at).prefixes[address]->address);
    return at;
  };
  EXPECT_EQ(end_of_path(), 7);
  net.start(7, net.context(7).settings);
  net.run(5s);
  EXPECT_EQ(end_of_path(), 7);
  net.kill(7);
  net.run(5s);
  EXPECT_EQ(end_of_path(), 0);
  EXPECT_EQ(net.host(0).prefixes.at(prefix), std::nullopt);
}

}  // namespace
}  // namespace tidemesh::test
