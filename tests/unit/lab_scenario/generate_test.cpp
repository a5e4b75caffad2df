#include "scenario/generate.hpp"

#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>
#include <set>
#include <sstream>

#include "scenario/truth.hpp"

namespace tidemesh::lab {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::Le;

std::string text_of(const GenerateOptions& options) {
  std::ostringstream out;
  write_scenario(out, generate(options));
  return out.str();
}

size_t count(const Scenario& scenario, Verb verb) {
  return std::ranges::count(scenario.steps, verb, &Step::verb);
}

TEST(Generate, DrawsTheStatedDistrict) {
  const Scenario scenario = generate({.workload = "day", .seconds = 1, .seed = 3});
  const Truth truth(scenario);
  ASSERT_EQ(truth.members(0).size(), 1200);
  EXPECT_EQ(scenario.links.size(), 3600);
  EXPECT_THAT(std::ranges::max(truth.hops_from(truth.members(0).back())), AllOf(Ge(35), Le(60)));
  EXPECT_EQ(std::ranges::count(scenario.routers, true, &RouterSpec::uplink), 24);
  const auto poor = [](const LinkSpec& link) { return link.loss[0] >= 0.2; };
  EXPECT_NEAR(std::ranges::count_if(scenario.links, poor), 720, 80);
  std::vector<int> phones(1200);
  for (const PhoneSpec& phone : scenario.phones) {
    if (phone.at != kNone) ++phones[phone.at];
  }
  EXPECT_GE(std::ranges::max(phones), 300);
}

TEST(Generate, WritesEveryWorkloadAsAValidFileThatItsSeedRepeats) {
  for (const char* workload :
       {"day", "ferry", "rush", "crowd", "arrivals", "split", "churn", "storm", "demo"}) {
    for (const uint32_t routers : {2, 40}) {
      const GenerateOptions options{.workload = workload, .routers = routers, .phones = 90, .ipv6 = true};
      const std::string text = text_of(options);
      std::istringstream in(text);
      EXPECT_EQ(read_scenario(in, workload).routers.size(), routers);
      EXPECT_EQ(text_of(options), text);
    }
  }
}

TEST(Generate, RoamsMostlyOneOrTwoHopsEveryFewMinutes) {
  const Scenario scenario = generate({.workload = "split", .routers = 300, .phones = 3000, .seconds = 210});
  const Truth graph(scenario);
  std::vector<RouterIndex> places(scenario.phones.size());
  std::ranges::transform(scenario.phones, places.begin(), &PhoneSpec::at);
  double far = 0;
  for (const Step& step : scenario.steps) {
    if (step.verb == Verb::roam) far += graph.hops(places[step.phone], step.to) > 2;
    if (step.to != kNone) places[step.phone] = step.to;
  }
  EXPECT_THAT(count(scenario, Verb::roam), AllOf(Ge(3000), Le(3600)));
  EXPECT_NEAR(far / count(scenario, Verb::roam), 0.01, 0.006);
}

TEST(Generate, MovesAThirdOfThePhonesInTheFerrysHalfMinute) {
  const Scenario scenario = generate({.workload = "ferry", .routers = 120});
  std::set<PhoneIndex> moved;
  for (const Step& step : scenario.steps) {
    if (step.t >= 10s && step.t <= 40s && step.phone < 2000) moved.insert(step.phone);
  }
  EXPECT_GE(moved.size(), 1995);
}

TEST(Generate, KeepsARushsDownloadsOnTheMoveBehindEveryUplink) {
  const Scenario scenario = generate({.workload = "rush", .routers = 300, .phones = 300, .load = 2});
  const Truth graph(scenario);
  std::map<PhoneIndex, RouterIndex> uplink_of;
  std::map<RouterIndex, int> downloads;
  int roams = 0;
  for (const Step& step : scenario.steps) {
    if (step.verb == Verb::download)
      ++downloads[uplink_of[step.phone] = graph.nearest_uplink(scenario.phones[step.phone].at)];
    if (step.verb != Verb::roam || !uplink_of.contains(step.phone)) continue;
    ++roams;
    EXPECT_EQ(graph.nearest_uplink(step.to), uplink_of[step.phone]);
    EXPECT_FALSE(scenario.routers[step.to].uplink);
  }
  EXPECT_THAT(downloads, AllOf(testing::SizeIs(6), testing::Each(testing::Pair(testing::_, 8))));
  EXPECT_GE(roams, 48 * 10);
  EXPECT_EQ(count(scenario, Verb::flow), 24);
}

TEST(Generate, KeepsOneInThirtyOfACrowdDownloadingAndOffTheUplinks) {
  const Scenario scenario = generate({.workload = "crowd", .routers = 300, .provider_kbps = {4000, 9000}});
  std::map<Verb, std::map<PhoneIndex, Duration>> connected;
  for (const Step& step : scenario.steps) {
    if (step.length > 0s) connected[step.verb][step.phone] += step.length;
    if (step.verb == Verb::roam && connected[Verb::download].contains(step.phone)) {
      EXPECT_FALSE(scenario.routers[step.to].uplink);
    }
  }
  std::map<int64_t, int> at_once;
  for (const auto& [phone, sum] : connected[Verb::download]) ++at_once[sum / 59s];
  EXPECT_THAT(at_once, testing::ElementsAre(testing::Pair(1, 163), testing::Pair(32, 4)));
  EXPECT_EQ(connected[Verb::upload].size(), 7);
  EXPECT_EQ(std::ranges::count(scenario.routers, std::optional(9000U), &RouterSpec::provider_kbps), 3);
}

TEST(Generate, FadesTenLinksASecondOnADay) {
  std::map<LinkIndex, Duration> cut_at;
  int fades = 0;
  for (const Step& step : generate({.workload = "day", .phones = 0, .seconds = 20}).steps) {
    if (step.verb == Verb::cut) {
      EXPECT_TRUE(cut_at.emplace(step.links[0].link, step.t).second);
    }
    if (step.verb != Verb::mend) continue;
    const Duration length = step.t - cut_at.extract(step.links[0].link).mapped();
    fades += length >= 20ms && length <= 150ms;
  }
  EXPECT_NEAR(fades, 200, 5);
}

TEST(Generate, CutsAtTheShareAndHealsTheLinksAskedFor) {
  const Scenario scenario =
      generate({.workload = "split", .phones = 0, .split_share = 0.8, .heal_links = 50, .cut_seconds = 30});
  Truth truth(scenario);
  truth.advance(20s);
  std::set<RouterIndex> fragments;
  for (RouterIndex router = 0; router < 1200; ++router) fragments.insert(truth.fragment(router));
  ASSERT_EQ(fragments.size(), 2);
  EXPECT_NEAR(std::max<double>(truth.members(0).size(), 1200 - truth.members(0).size()), 960, 40);
  EXPECT_EQ(scenario.steps[1].links.size(), 50);
  truth.advance(40s);
  EXPECT_EQ(truth.members(0).size(), 1200);
}

TEST(Generate, WiresTheUplinksToOneBorderAndAStormCutsAQuarterOfTheWires) {
  const Scenario scenario = generate({.workload = "storm", .routers = 400, .phones = 400, .wired = true});
  ASSERT_EQ(scenario.routers.size(), 401);
  EXPECT_EQ(std::ranges::count(scenario.routers, true, &RouterSpec::uplink), 1);
  Truth truth(scenario);
  const auto wires_up = [&] {
    return std::ranges::count_if(truth.edges(400),
                                 [&](const Truth::Edge& edge) { return truth.link(edge.link).up; });
  };
  EXPECT_TRUE(truth.has_provider(400));
  EXPECT_EQ(wires_up(), 8);
  truth.advance(scenario.length);
  EXPECT_EQ(wires_up(), 6);
  EXPECT_EQ(std::ranges::count(scenario.steps, 400, &Step::to), 0);
}

Scenario imported(const std::string& name, const std::string& json) {
  const auto path = std::filesystem::path(testing::TempDir()) / (name + std::to_string(getpid()));
  std::ofstream(path) << json;
  const std::shared_ptr<void> remove(nullptr, [&](void*) { std::filesystem::remove(path); });
  return generate({.workload = "storm", .topology = path});
}

TEST(NetJson, TakesPositionsUplinksAndEtx) {
  const Scenario scenario = imported("good", R"({"type": "NetworkGraph", "metric": "ETX", "nodes": [
      {"id": "a", "properties": {"location": {"lat": 60, "lng": 10}}},
      {"id": "b", "properties": {"location": {"lat": 60, "lng": 10.002}, "uplink": true}}],
    "links": [{"source": "a", "target": "b", "cost": 4}, {"source": "b", "target": "a", "cost": 4}]})");
  ASSERT_EQ(scenario.links.size(), 1);
  EXPECT_THAT(scenario.links[0].loss, testing::Each(0.5));
  EXPECT_EQ(scenario.routers[1].x, 111);
  EXPECT_TRUE(scenario.routers[1].uplink && !scenario.routers[0].uplink);
}

TEST(NetJson, TakesQuotedNumbersAndLeavesDeadLinksOut) {
  const Scenario scenario = imported("quoted", R"({"metric": "etx", "nodes": [
      {"id": "a", "location": {"lat": "60", "lng": " 10 "}}, {"id": "b", "location": {"lat": "60.0", "lng": "10.002"}},
      {"id": "c", "x": "", "y": "", "location": {"lat": 60, "lng": 10.004}}],
    "links": [{"source": "a", "target": "b", "cost": "1"}, {"source": "a", "target": "c", "cost": 4096},
              {"source": "b", "target": "c", "cost": 4194304}, {"source": "c", "target": "b", "cost": 1}]})");
  EXPECT_EQ(scenario.routers[1].x, 111);
  EXPECT_EQ(scenario.links.size(), 2);
  for (const LinkSpec& link : scenario.links) EXPECT_THAT(link.loss, testing::Each(0));
  EXPECT_THAT([] { imported("word", R"({"nodes": [{"id": "a", "lat": "north"}], "links": [{}]})"); },
              testing::ThrowsMessage<BadInput>(testing::HasSubstr("north")));
}

TEST(NetJson, TakesOlsrdsCollectionWithLinksBetweenInterfacesAndCablesOfCostUnderOne) {
  const Scenario scenario = imported("olsrd", R"({"type": "NetworkCollection", "collection": [
      {"type": "NetworkRoutes", "routes": []},
      {"type": "NetworkGraph", "protocol": "olsrv1", "metric": "etx_ffeth",
       "nodes": [{"id": "10.7.0.1", "local_addresses": ["10.7.1.1", "10.7.2.1"]}, {"id": "10.7.1.2"}, {"id": "10.7.2.2"}],
       "links": [{"source": "10.7.1.1", "target": "10.7.1.2", "cost": 0.1, "cost_text": "0.100"},
                 {"source": "10.7.1.2", "target": "10.7.0.1", "cost": 0.1},
                 {"source": "10.7.2.2", "target": "10.7.2.1", "cost": 4}]}]})");
  ASSERT_EQ(scenario.links.size(), 2);
  EXPECT_THAT(scenario.links[0].ends, testing::ElementsAre(0, 1));
  EXPECT_THAT(scenario.links[0].loss, testing::Each(0));
  EXPECT_THAT(scenario.links[1].ends, testing::ElementsAre(2, 0));
  EXPECT_THAT(scenario.links[1].loss, testing::Each(0.5));
}

TEST(NetJson, TakesTheFullestOfOlsrd2sGraphsWithoutItsPrefixes) {
  const Scenario scenario = imported("olsrd2", R"({"type": "NetworkCollection", "collection": [
      {"type": "NetworkGraph", "nodes": [{"id": "id_10.0.0.1"}], "links": []},
      {"type": "NetworkGraph", "metric": "ff_dat_metric", "nodes": [
         {"id": "id_fd00::1", "properties": {"type": "local"}}, {"id": "id_::/0", "properties": {"type": "attached"}},
         {"id": "id_fd00::2", "properties": {"type": "node"}}],
       "links": [{"source": "id_fd00::2", "target": "id_::/0", "cost": 1},
                 {"source": "id_fd00::1", "target": "id_fd00::2", "cost": 2105088}]}]})");
  EXPECT_EQ(scenario.routers.size(), 2);
  ASSERT_EQ(scenario.links.size(), 1);
  EXPECT_THAT(scenario.links[0].ends, testing::ElementsAre(0, 1));
}

TEST(NetJson, LeavesOutALinkThatOpenWispListsAsDown) {
  const Scenario scenario = imported("openwisp", R"({"protocol": "batman-adv", "metric": "TQ", "nodes": [
      {"id": "a", "local_addresses": []}, {"id": "b", "local_addresses": null}, {"id": "c"}],
    "links": [{"source": "a", "target": "b", "cost": 1.0, "properties": {"status": "down"}},
              {"source": "b", "target": "c", "cost": 1.1, "properties": {"status": "up"}}]})");
  ASSERT_EQ(scenario.links.size(), 1);
  EXPECT_THAT(scenario.links[0].ends, testing::ElementsAre(1, 2));
}

TEST(NetJson, RefusesAnAddressOfSeveralNodesOnlyIfALinkNamesIt) {
  const auto linked_to = [](const std::string& target) {
    return imported("shared", R"({"nodes": [{"id": "a", "local_addresses": ["gateway", "c"]},
        {"id": "b", "local_addresses": ["gateway"]}, {"id": "c"}],
      "links": [{"source": "b", "target": ")" +
                                  target + R"("}]})");
  };
  EXPECT_THAT(linked_to("c").links.at(0).ends, testing::ElementsAre(1, 2));
  EXPECT_THAT([&] { linked_to("gateway"); },
              testing::ThrowsMessage<BadInput>(testing::HasSubstr("of several nodes")));
}

TEST(NetJson, NamesAHubWithMoreLinksThanARouterKeeps) {
  const auto star = [](int rays) {
    nlohmann::json graph{{"nodes", {{{"id", "hub"}}}}};
    for (int ray = 0; ray < rays; ++ray) {
      graph["nodes"].push_back({{"id", ray}});
      graph["links"].push_back({{"source", "hub"}, {"target", ray}});
    }
    return imported("star", graph.dump());
  };
  EXPECT_EQ(star(64).links.size(), 64);
  EXPECT_THAT([&] { star(65); },
              testing::ThrowsMessage<BadInput>(testing::HasSubstr(R"(node "hub" has 65 links)")));
}

TEST(NetJson, NamesALinkToAnUnknownNode) {
  EXPECT_THAT(
      [] { imported("bad", R"({"nodes": [{"id": "a"}], "links": [{"source": "a", "target": "z"}]})"); },
      testing::ThrowsMessage<BadInput>(testing::HasSubstr(R"(links[0]: "z" is not among the nodes)")));
}

}  // namespace
}  // namespace tidemesh::lab
