#include "scenario/district.hpp"

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <cmath>
#include <numeric>
#include <set>
#include <utility>

#include "scenario/truth.hpp"

namespace tidemesh::lab {
namespace {

constexpr double kSquareMetresPerRouter = 6000.0 * 600 / 1200;
constexpr double kLamppostRange = 150;
constexpr double kRooftopRange = 600;
constexpr double kCanalWidth = 70;

using Pair = std::pair<RouterIndex, RouterIndex>;
using Components = boost::disjoint_sets_with_storage<>;

double rounded(double value, double parts) { return std::round(value * parts) / parts; }

// Land lies at y >= 0. Piers reach out below that, and canals cross the land from side to side.
class Surveyor {
 public:
  Surveyor(Scenario& scenario, Shape shape, uint32_t count, Random& random)
      : scenario_(scenario),
        routers_(scenario.routers),
        random_(random),
        count_(count),
        degree_(shape == Shape::sparse ? 3.5 : 6),
        length_(std::sqrt(count * kSquareMetresPerRouter * (shape == Shape::compact ? 1 : 10))),
        width_(count * kSquareMetresPerRouter / length_),
        components_(count) {
    const int canals = count < 100 ? 0 : static_cast<int>(length_ / 1450);
    for (int i = 1; i <= canals; ++i)
      canals_.push_back(length_ * (i + uniform(random, -0.2, 0.2)) / (canals + 1));
  }

  void draw() {
    place_piers();
    const auto first_on_land = static_cast<RouterIndex>(routers_.size());
    while (routers_.size() < count_) place_on_land();
    link_rooftops(first_on_land);
    for (const double canal : canals_) {
      for (const double side : {0.2, 0.8}) bridge(canal, width_ * (side + uniform(random_, -0.15, 0.15)));
    }
    link_lampposts();
    for (const auto& [a, b] : pairs_) scenario_.links.push_back(draw_link(a, b, random_));
    draw_uplinks(scenario_, random_);
  }

 private:
  void place(double x, double y) { routers_.push_back({routers_.size(), rounded(x, 10), rounded(y, 10)}); }

  void place_piers() {
    const uint32_t piers = (count_ + 90) / 120;
    for (uint32_t pier = 0; pier < piers; ++pier) {
      const double x = length_ * (pier + uniform(random_, 0.25, 0.75)) / piers;
      const uint64_t lampposts = 4 + random_.below(4);
      for (uint64_t i = 1; i <= lampposts; ++i) place(x + uniform(random_, -8, 8), -35.0 * i);
    }
  }

  // Streets keep lampposts apart, so a spot close to another is drawn again, a few times.
  void place_on_land() {
    for (int attempt = 0;; ++attempt) {
      const RouterSpec spot{.x = uniform(random_, 0, length_), .y = uniform(random_, 0, width_)};
      const auto wet = [&](double canal) { return std::abs(spot.x - canal) < kCanalWidth / 2; };
      const auto close = [&](const RouterSpec& other) { return metres_between(spot, other) < 30; };
      if (std::ranges::any_of(canals_, wet) || (attempt < 10 && std::ranges::any_of(routers_, close)))
        continue;
      return place(spot.x, spot.y);
    }
  }

  void link(RouterIndex a, RouterIndex b) {
    pairs_.insert(std::minmax(a, b));
    components_.union_set(a, b);
  }

  bool same_bank(RouterIndex a, RouterIndex b) const {
    return std::ranges::lower_bound(canals_, routers_[a].x) ==
           std::ranges::lower_bound(canals_, routers_[b].x);
  }

  // Rooftops are lampposts too, and also see a few other rooftops much further off.
  void link_rooftops(RouterIndex first) {
    const RouterIndex end = std::min(count_, first + count_ / 25);
    for (RouterIndex a = first; a < end; ++a) {
      for (RouterIndex b = a + 1; b < end; ++b) {
        const bool in_range = metres_between(routers_[a], routers_[b]) < kRooftopRange;
        if (in_range && same_bank(a, b) && random_.chance(0.6)) link(a, b);
      }
    }
  }

  void bridge(double canal, double y) {
    const auto foot = [&](bool west) {
      const auto distance = [&](const RouterSpec& spec) {
        return (spec.x < canal) == west ? metres_between(spec, {.x = canal, .y = y}) : HUGE_VAL;
      };
      return static_cast<RouterIndex>(std::ranges::min_element(routers_, {}, distance)->id);
    };
    link(foot(true), foot(false));
  }

  // The best paths become links until the mean degree is met. A spanning tree comes first, so that the
  // district starts in one piece.
  void link_lampposts() {
    std::vector<std::pair<double, Pair>> paths;
    for (RouterIndex a = 0; a < count_; ++a) {
      for (RouterIndex b = a + 1; b < count_; ++b) {
        const double metres = metres_between(routers_[a], routers_[b]);
        if (metres > 3 * kLamppostRange) continue;
        paths.push_back({metres * uniform(random_, 0.75, 1.25) + (same_bank(a, b) ? 0 : 1e4), {a, b}});
      }
    }
    std::ranges::sort(paths);
    for (const auto& [cost, pair] : paths) {
      if (components_.find_set(pair.first) != components_.find_set(pair.second))
        link(pair.first, pair.second);
    }
    for (const auto& [cost, pair] : paths) {
      if (pairs_.size() >= degree_ * count_ / 2 || cost > kLamppostRange) break;
      link(pair.first, pair.second);
    }
  }

  Scenario& scenario_;
  std::vector<RouterSpec>& routers_;
  Random& random_;
  uint32_t count_;
  double degree_;
  double length_;
  double width_;
  std::vector<double> canals_;
  std::set<Pair> pairs_;
  Components components_;
};

// The largest connected piece of what is left without `group`.
std::vector<RouterIndex> largest_piece_outside(const Scenario& scenario,
                                               const std::vector<RouterIndex>& group) {
  Scenario rest{.routers = scenario.routers, .links = scenario.links};
  for (const RouterIndex router : group) rest.routers[router].up = false;
  const Truth truth(rest);
  const auto size = [&](RouterIndex router) { return truth.members(router).size(); };
  const auto members = truth.members(std::ranges::max(all_routers(scenario), {}, size));
  return {members.begin(), members.end()};
}

}  // namespace

double metres_between(const RouterSpec& a, const RouterSpec& b) {
  return std::sqrt((a.x - b.x) * (a.x - b.x) + (a.y - b.y) * (a.y - b.y));
}

LinkSpec draw_link(RouterIndex a, RouterIndex b, Random& random) {
  const bool poor = random.chance(0.2);
  const auto loss = [&] {
    return rounded(poor ? uniform(random, 0.2, 0.3) : uniform(random, 0.01, 0.1), 1000);
  };
  return {.ends = {a, b}, .delay = 100us * (10 + random.below(31)), .loss = {loss(), loss()}};
}

void draw_uplinks(Scenario& scenario, Random& random) {
  const size_t count = scenario.routers.size();
  for (size_t wanted = std::max<size_t>(1, (count + 49) / 50); wanted > 0;) {
    if (!std::exchange(scenario.routers[random.below(count)].uplink, true)) --wanted;
  }
}

void draw_district(Scenario& scenario, Shape shape, uint32_t routers, Random& random) {
  // Now and then the rooftops fall so badly that a strip is wider than the 60 hops that it stands for.
  for (int attempt = 0; attempt < 10; ++attempt) {
    scenario.routers.clear();
    scenario.links.clear();
    Surveyor(scenario, shape, routers, random).draw();
    const Truth truth(scenario);
    const uint32_t across = std::ranges::max(truth.hops_from(truth.members(0).back()));
    if (shape != Shape::strip || across <= 59 * std::sqrt(routers / 1200.0) + (routers < 1000 ? 10 : 0))
      return;
  }
}

std::vector<LinkIndex> border_of(const Scenario& scenario, const std::vector<RouterIndex>& group) {
  std::vector<bool> inside(scenario.routers.size());
  for (const RouterIndex router : group) inside[router] = true;
  std::vector<LinkIndex> border;
  for (LinkIndex index = 0; index < scenario.links.size(); ++index) {
    const auto [a, b] = scenario.links[index].ends;
    if (inside[a] != inside[b]) border.push_back(index);
  }
  return border;
}

std::vector<LinkIndex> find_cut(const Scenario& scenario, double share, size_t at_least) {
  std::vector<LinkIndex> cut;
  for (double slant = 0; slant < 20 && cut.size() < at_least; slant += 0.25) {
    std::vector<RouterIndex> first = all_routers(scenario);
    std::ranges::stable_sort(first, {}, [&](RouterIndex router) {
      return scenario.routers[router].x + slant * scenario.routers[router].y;
    });
    first.resize(std::clamp<size_t>(std::lround(share * first.size()), 1, first.size() - 1));
    cut = border_of(scenario, largest_piece_outside(scenario, largest_piece_outside(scenario, first)));
  }
  return cut;
}

std::vector<RouterIndex> routers_around(const Scenario& scenario, RouterIndex centre, size_t count) {
  const std::vector<uint32_t> hops = Truth(scenario).hops_from(centre);
  std::vector<RouterIndex> routers = all_routers(scenario);
  std::ranges::stable_sort(routers, {}, [&](RouterIndex router) {
    return std::pair(hops[router], metres_between(scenario.routers[router], scenario.routers[centre]));
  });
  routers.resize(std::min(count, routers.size()));
  return routers;
}

}  // namespace tidemesh::lab
