#include "exits/tour_plan.hpp"

#include <gmock/gmock.h>

#include <set>

namespace tidemesh::test {
namespace {

using exits::plan_tour;
using exits::Prospect;
using testing::ElementsAre;

// What a border is to the phone.
enum Part : uint8_t { attended, unattended, unlisted, starting, kParts };

constexpr ExitId kBorders = 6;

bool has(const auto& exits, std::optional<ExitId> exit) { return std::ranges::count(exits, exit) != 0; }

// Every way of giving six borders their parts, in an order that their ids do not matter to.
std::vector<Prospect> all_districts() {
  std::vector<Prospect> districts{{}};
  for (size_t done = 0; done < districts.size(); ++done) {
    const Prospect last = districts[done];
    const std::array parts{&Prospect::attended, &Prospect::unattended, &Prospect::unlisted,
                           &Prospect::starting};
    ExitId next = 1;
    for (const auto part : parts) next += (last.*part).size();
    for (size_t part = kParts; next <= kBorders && part-- > 0;) {
      (districts.emplace_back(last).*parts.at(part)).push_back(next);
      if (!(last.*parts.at(part)).empty()) break;
    }
  }
  return districts;
}

std::vector<std::optional<ExitId>> none_or(std::initializer_list<std::vector<ExitId>> groups) {
  std::vector<std::optional<ExitId>> choices{std::nullopt};
  for (const auto& group : groups) choices.insert(choices.end(), group.begin(), group.end());
  return choices;
}

void for_each_prospect(const std::function<void(const Prospect&, const Stops&)>& check) {
  for (Prospect each : all_districts()) {
    const auto fit = none_or({each.attended, each.unlisted});
    each.lowest = fit.size() > 1 ? fit[1] : std::nullopt;
    // A list has five places.
    if (!each.lowest && each.unattended.size() > Stops::kMost) continue;
    for (const auto home : none_or({each.attended, each.unattended, each.unlisted})) {
      if (home ? !each.lowest : !each.attended.empty()) continue;
      for (const auto opens : none_or({each.attended})) {
        for (const auto relay : fit) {
          for (const int flags : {0, 1, 2, 3}) {
            std::tie(each.home, each.opens, each.relay) = std::tuple(home, opens ? opens : home, relay);
            each.lists_every_border = (flags & 1) != 0;
            each.opens_has_no_datagrams = (flags & 2) != 0 && opens;
            check(each, plan_tour(each));
            if (testing::Test::HasFailure()) return;
          }
        }
      }
    }
  }
}

std::vector<ExitId> listed(const Stops& stops) {
  return {stops.borders.begin(), stops.borders.begin() + std::min(stops.listed, stops.borders.size())};
}

TEST(TourPlans, BeginAtHomeAndOpenConnectionsWhereTheyWereToldTo) {
  for_each_prospect([](const Prospect& prospect, const Stops& stops) {
    EXPECT_EQ(stops.borders.empty(), !stops.opens);
    if (!prospect.home) return;
    EXPECT_EQ(stops.borders.at(0), prospect.home);
    EXPECT_EQ(stops.opens, prospect.opens);
  });
}

TEST(TourPlans, LeaveOutNoListedBorderThatMayHaveAFlow) {
  for_each_prospect([](const Prospect& prospect, const Stops& stops) {
    if (stops.onward) {
      EXPECT_EQ(stops.borders.back(), prospect.lowest);
      EXPECT_LT(stops.borders.size(), Stops::kMost);
      // Such a tour has room for two.
      if (prospect.unattended.size() > 2) return;
    }
    for (const ExitId exit : prospect.unattended) EXPECT_TRUE(has(listed(stops), exit));
    for (const ExitId exit : prospect.attended) {
      EXPECT_TRUE(stops.onward || has(listed(stops), exit) ||
                  (exit == prospect.opens && prospect.opens_has_no_datagrams));
    }
  });
}

TEST(TourPlans, GoOnToEveryBorderOnlyIfTheyMust) {
  for_each_prospect([](const Prospect& prospect, const Stops& stops) {
    std::set<std::optional<ExitId>> needed{prospect.home, prospect.opens};
    needed.insert(prospect.attended.begin(), prospect.attended.end());
    needed.insert(prospect.unattended.begin(), prospect.unattended.end());
    needed.erase(std::nullopt);
    EXPECT_EQ(stops.onward, prospect.lowest && (prospect.lists_every_border || needed.size() > Stops::kMost));
  });
}

TEST(TourPlans, ReachAndLeaveABorderWithNoDaemonByTheWayThatWasProbedIfThereIsRoom) {
  for_each_prospect([](const Prospect& prospect, const Stops& stops) {
    const std::vector<ExitId> tour = listed(stops);
    if (!prospect.relay || stops.onward || tour.size() == Stops::kMost) return;
    // From the last stop, the packet goes to whichever has its flow.
    if (!prospect.unattended.empty() && tour.size() > 2) {
      EXPECT_EQ(tour.back(), prospect.relay);
    }
    for (size_t stop = 1; stop < tour.size(); ++stop) {
      const bool from = has(prospect.unattended, tour[stop - 1]);
      const bool to = has(prospect.unattended, tour[stop]);
      if (from || to) {
        EXPECT_EQ(tour[from ? stop : stop - 1], prospect.relay);
      }
    }
  });
}

TEST(TourPlans, WaitForABorderThatIsStartingOnlyOnceAllOthersHaveBeenAsked) {
  for_each_prospect([](const Prospect& prospect, const Stops& stops) {
    if (!prospect.home) return;
    const auto is_starting = [&](ExitId exit) { return has(prospect.starting, exit); };
    EXPECT_TRUE(std::ranges::none_of(listed(stops), is_starting));
    EXPECT_TRUE(std::ranges::is_partitioned(stops.borders, std::not_fn(is_starting)));
  });
}

TEST(TourPlans, CallAtTheBestBorderOnBothSidesOfOneWithNoDaemon) {
  EXPECT_THAT(plan_tour({.home = 1, .opens = 1, .attended = {1, 2}, .unattended = {3}, .relay = 1}).borders,
              ElementsAre(1, 2, 1, 3, 1));
  EXPECT_THAT(
      plan_tour({.home = 1, .opens = 1, .attended = {1, 2, 4}, .unattended = {3}, .relay = 1}).borders,
      ElementsAre(1, 3, 1, 2, 4));
  EXPECT_THAT(plan_tour({.home = 2, .opens = 1, .attended = {1, 2}, .unattended = {3}, .relay = 1}).borders,
              ElementsAre(2, 1, 3, 1));
  EXPECT_THAT(plan_tour({.home = 1, .opens = 1, .attended = {1}, .unattended = {3}, .relay = 1}).borders,
              ElementsAre(1, 3));
}

}  // namespace
}  // namespace tidemesh::test
