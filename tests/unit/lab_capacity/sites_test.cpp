#include "capacity/sites.hpp"

#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>

#include "capacity/command.hpp"
#include "scenario/generate.hpp"

namespace tidemesh::lab {
namespace {

using testing::ContainsRegex;

std::string sites_in(const std::string& text) {
  const auto path = std::filesystem::path(testing::TempDir()) / ("sites" + std::to_string(getpid()));
  std::ofstream(path) << text;
  const std::shared_ptr<void> remove(nullptr, [&](void*) { std::filesystem::remove(path); });
  std::ostringstream out;
  print_sites(out, {.district = path, .provider_kbps = 4000});
  return out.str();
}

// Thirty phones share 1,910 kbit/s. At a new uplink they would have 3,820, or at the optimum both.
TEST(Sites, OfATopologyAreNamedAndLeaveOutRoutersThatAreNotHeard) {
  const std::string table = sites_in(R"({"type": "NetworkGraph", "metric": "ETX", "nodes": [
      {"id": "a", "properties": {"uplink": true, "phones": null}},
      {"id": "b", "label": "Pier \"7\"", "properties": {"phones": 30}},
      {"id": "c", "properties": {"phones": 900, "state": "unheard"}}],
      "links": [{"source": "a", "target": "b", "cost": 1}, {"source": "b", "target": "c", "cost": 1}]})");
  EXPECT_THAT(table, ContainsRegex(R"(2.449 +127.33 +127.33 +191.00 +191.00  "Pier ."7."" "b")"));
  EXPECT_THAT(table, Not(ContainsRegex(R"("c")")));
}

TEST(Sites, OfAScenarioFollowThePhonesThatDownload) {
  const std::string table = sites_in(
      "\xef\xbb\xbf\r\n"
      R"({"Scenario": "x", "seconds": 9}
    {"router": 0, "uplink": true}
    {"router": 5}
    {"router": 6}
    {"link": [0, 5]}
    {"link": [0, 6]}
    {"phone": 0, "at": 5}
    {"phone": 1, "at": 5}
    {"t": 0, "do": "roam", "phone": 1, "to": 6}
    {"t": 0, "do": "download", "phone": 1, "seconds": 9})");
  EXPECT_THAT(table, ContainsRegex("uplink:\n +2.449[ .0-9]+router 6"));
}

TEST(Sites, NeedPhones) {
  EXPECT_THAT([] { sites_in(R"({"nodes": [{"id": 1}, {"id": 2}], "links": [{"source": 1, "target": 2}]})"); },
              testing::ThrowsMessage<BadInput>(ContainsRegex("no router has any \"phones\"")));
}

// Two arms leave the uplink. The two best sites alone are both on the crowded one.
TEST(Sites, ThatAreBestTogetherServeDifferentCrowds) {
  const Supply arms{{kUnlimited, 0, 0, 0}, {{{1, 100}, {3, 100}}, {{2, 9000}}, {{1, 9000}}, {}}};
  const Planner planner(arms, {0, 10, 10, 8}, 4000);
  const std::vector<Forecast> alone = planner.rank({}, 9);
  EXPECT_THAT(alone.at(2).sites, testing::ElementsAre(3));
  EXPECT_EQ(planner.rank(alone[0].sites, 9).at(0).sites.back(), 3);
}

TEST(Sites, ThatLookMostPromisingIncludeTheBest) {
  const Scenario scenario = generate({.workload = "ferry", .routers = 150, .seconds = 1});
  std::vector<double> phones(150);
  for (const PhoneSpec& phone : scenario.phones) ++phones[phone.at];
  const Planner planner(supply_of(scenario, Truth(scenario), Verb::download), phones, 20'000);
  EXPECT_EQ(planner.rank({}, 20).at(0).sites, planner.rank({}, 150).at(0).sites);
}

}  // namespace
}  // namespace tidemesh::lab
