#include "scenario/city.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "scenario/district.hpp"
#include "scenario/truth.hpp"

namespace tidemesh::lab {
namespace {

constexpr uint32_t kUsualDistrict = 300;
constexpr uint32_t kSmallestDistrict = 2;
constexpr double kMetresApart = 800;

struct District {
  RouterIndex first;
  uint32_t size;
};

std::vector<uint32_t> draw_sizes(uint32_t routers, uint32_t districts, Random& random) {
  std::vector<double> weights(districts);
  std::ranges::generate(weights, [&] { return uniform(random, 0.5, 1.5); });
  std::partial_sum(weights.begin(), weights.end(), weights.begin());
  const uint32_t spare = routers - kSmallestDistrict * districts;
  std::vector<uint32_t> sizes;
  for (uint32_t given = 0; const double so_far : weights) {
    const uint32_t due = std::lround(spare * so_far / weights.back());
    sizes.push_back(kSmallestDistrict + due - given);
    given = due;
  }
  return sizes;
}

District annex(Scenario& city, const Scenario& district, double west, double south) {
  const RouterIndex first = city.routers.size();
  for (RouterSpec router : district.routers) {
    router.id += first;
    router.x = std::round(router.x + west);
    router.y = std::round(router.y + south);
    city.routers.push_back(router);
  }
  for (LinkSpec link : district.links) {
    for (RouterIndex& end : link.ends) end += first;
    city.links.push_back(link);
  }
  return {first, static_cast<uint32_t>(district.routers.size())};
}

// Two different routers, from the half of the district that faces the other.
std::array<RouterIndex, 2> draw_masts(const Scenario& city, District own, District other, Random& random) {
  std::vector<RouterIndex> sites(own.size);
  std::iota(sites.begin(), sites.end(), own.first);
  std::ranges::stable_sort(sites, {}, [&](RouterIndex site) {
    return metres_between(city.routers[site], city.routers[other.first]);
  });
  sites.resize(std::max(kSmallestDistrict, own.size / 2));
  const RouterIndex one = pick(sites, random);
  std::erase(sites, one);
  return {one, pick(sites, random)};
}

// With their jitter they stay under 25 ms, from which the checks would allow for slow links.
void add_trunks(std::vector<LinkSpec>& trunks, const Scenario& city, District one, District other,
                Random& random) {
  const auto near = draw_masts(city, one, other, random);
  const auto far = draw_masts(city, other, one, random);
  for (size_t i = 0; i < near.size(); ++i) {
    trunks.push_back({.ends = {near[i], far[i]},
                      .kbps = pick(std::array{10'000U, 20'000U, 50'000U}, random),
                      .delay = kTrunkDelay + 100us * random.below(40),
                      .loss = {0.01, 0.01}});
  }
}

}  // namespace

std::vector<LinkSpec> draw_city(Scenario& scenario, uint32_t routers, std::optional<uint32_t> districts,
                                Random& random) {
  const uint32_t count = districts.value_or(std::max(3U, routers / kUsualDistrict));
  if (routers < kSmallestDistrict * count)
    throw BadInput(fmt::format("{} districts need {} routers or more", count, kSmallestDistrict * count));
  const auto columns = static_cast<size_t>(std::ceil(std::sqrt(count)));
  std::vector<District> drawn;
  std::vector<LinkSpec> trunks;
  double west = 0;
  double south = 0;
  for (const uint32_t size : draw_sizes(routers, count, random)) {
    Scenario plot;
    draw_district(plot, pick(std::array{Shape::strip, Shape::compact, Shape::sparse}, random), size, random);
    const District district = annex(scenario, plot, west, south);
    if (drawn.size() % columns != 0) add_trunks(trunks, scenario, drawn.back(), district, random);
    if (drawn.size() >= columns)
      add_trunks(trunks, scenario, drawn[drawn.size() - columns], district, random);
    drawn.push_back(district);
    west += std::ranges::max(plot.routers, {}, &RouterSpec::x).x + kMetresApart;
    if (drawn.size() % columns != 0) continue;
    west = 0;
    south = std::ranges::max(scenario.routers, {}, &RouterSpec::y).y + kMetresApart;
  }
  return trunks;
}

std::vector<uint32_t> districts_of(const Scenario& scenario) {
  const Truth graph(scenario);
  std::vector<uint32_t> districts(scenario.routers.size(), kNone);
  for (uint32_t count = 0; const RouterIndex first : all_routers(scenario)) {
    if (districts[first] != kNone) continue;
    for (std::vector<RouterIndex> open{first}; !open.empty();) {
      const RouterIndex here = open.back();
      open.pop_back();
      if (districts[here] != kNone) continue;
      districts[here] = count;
      for (const Truth::Edge& edge : graph.edges(here)) {
        if (graph.link(edge.link).delay < kTrunkDelay) open.push_back(edge.to);
      }
    }
    ++count;
  }
  return districts;
}

}  // namespace tidemesh::lab
