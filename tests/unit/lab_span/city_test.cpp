#include "scenario/city.hpp"

#include <gtest/gtest.h>

#include <set>
#include <sstream>

#include "checks/timeline.hpp"
#include "scenario/generate.hpp"
#include "span/roster.hpp"

namespace tidemesh::lab::span {
namespace {

Scenario city_of(const char* workload, uint32_t routers, uint32_t phones) {
  return generate({.workload = workload, .routers = routers, .phones = phones, .shape = Shape::city});
}

TEST(City, IsOneFragmentOfUnevenDistrictsAndEarnsNoSlack) {
  const Scenario city = city_of("ferry", 1500, 0);
  EXPECT_EQ(Truth(city).members(0).size(), 1500);
  const std::vector<uint32_t> districts = districts_of(city);
  ASSERT_EQ(districts.back(), 4);
  std::vector<int> sizes(5);
  for (const uint32_t district : districts) ++sizes[district];
  EXPECT_GT(std::ranges::max(sizes), 1.3 * std::ranges::min(sizes));
  EXPECT_EQ(Timeline(city, [](Duration) { return 0; }).slack(), 0s);
}

TEST(City, HasItsCrowdInOneDistrictAndNobodyWalksATrunk) {
  const Scenario city = city_of("ferry", 30, 3000);
  const std::vector<uint32_t> districts = districts_of(city);
  std::vector<uint32_t> places;
  for (const PhoneSpec& phone : city.phones) places.push_back(districts[phone.at]);
  EXPECT_EQ(std::set(places.begin(), places.begin() + 1000).size(), 1);
  size_t crossings = 0;
  for (const Step& roam : city.steps)
    crossings += std::exchange(places[roam.phone], districts[roam.to]) != districts[roam.to];
  EXPECT_LT(crossings, city.steps.size() / 70);
}

TEST(City, IsAValidFileForEveryWorkload) {
  for (const char* workload :
       {"day", "ferry", "rush", "crowd", "arrivals", "split", "churn", "storm", "demo"}) {
    for (const uint32_t routers : {6, 90}) {
      std::stringstream file;
      write_scenario(file, city_of(workload, routers, 90));
      EXPECT_EQ(read_scenario(file, workload).routers.size(), routers);
    }
  }
  EXPECT_THROW(city_of("day", 5, 0), BadInput);
}

TEST(City, IsDividedAmongMachinesAtItsTrunks) {
  const Scenario city = city_of("ferry", 1500, 0);
  const std::vector<uint32_t> districts = districts_of(city);
  for (size_t machines = 2; machines <= 12; ++machines) {
    const std::vector<uint32_t> machine_of = stretches(city, machines);
    EXPECT_EQ(std::set(machine_of.begin(), machine_of.end()).size(), machines);
    std::set<std::pair<uint32_t, uint32_t>> pieces;
    for (const RouterIndex router : all_routers(city)) pieces.emplace(districts[router], machine_of[router]);
    EXPECT_EQ(pieces.size(), std::max<size_t>(5, machines));
  }
}

TEST(Stretches, AreShorterWhereTheCrowdIsButNeverEmpty) {
  Scenario district = generate({.workload = "ferry", .routers = 60, .phones = 0});
  for (const RouterIndex crowded : all_routers(district)) {
    district.steps = {{.verb = Verb::roam, .to = crowded}};
    const std::vector<uint32_t> machine_of = stretches(district, 4);
    EXPECT_LT(std::ranges::count(machine_of, machine_of[crowded]), 15);
    const std::vector<uint32_t> own = stretches(district, 60);
    EXPECT_EQ(std::set(own.begin(), own.end()).size(), 60);
  }
}

TEST(Stretches, StayEqualIfATrunkLeadsOnlyToAnOutpost) {
  Scenario district = generate({.workload = "ferry", .routers = 39, .phones = 0});
  district.routers.push_back({.id = 39});
  district.links.push_back({.ends = {0, 39}, .delay = 50ms});
  EXPECT_EQ(std::ranges::count(stretches(district, 2), 1), 20);
}

}  // namespace
}  // namespace tidemesh::lab::span
