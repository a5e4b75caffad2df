#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "explore/children.hpp"
#include "explore/draw.hpp"
#include "explore/shrink.hpp"
#include "scenario/words.hpp"
#include "sim/simulator.hpp"
#include "support/line_scenario.hpp"

namespace tidemesh::lab {
namespace {

using testing::HasSubstr;

TEST(Draw, MeetsEveryVerbEveryDiskAndTheSizesThatMatter) {
  std::set<std::string_view> verbs;
  std::set<Disk> disks;
  std::set<size_t> sizes;
  for (uint64_t seed = 1; seed <= 1000; ++seed) {
    const Scenario scenario = draw_scenario(seed, 80);
    sizes.insert(scenario.routers.size());
    for (const Step& step : scenario.steps) {
      verbs.insert(word_for(step));
      disks.insert(step.disk);
    }
  }
  // Hung disks and uploads have mixes of their own, so that the other seeds keep their meaning.
  EXPECT_FALSE(disks.contains(Disk::hung));
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    for (const Step& step : draw_scenario(seed, 80, Mix::delays).steps) {
      if (step.disk == Disk::hung) disks.insert(step.disk);
    }
    for (const Step& step : draw_scenario(seed, 80, Mix::exits).steps) verbs.insert(word_for(step));
  }
  EXPECT_EQ(verbs.size(), kVerbWords.size());
  EXPECT_EQ(disks.size(), kDiskWords.size());
  EXPECT_THAT(sizes, testing::IsSupersetOf({2, 9, 10, 19, 20}));
  EXPECT_GT(*sizes.rbegin(), 70);
}

// The `unit` stage is built by GCC, and `sanitized` by Clang. A change of the stories changes the number.
TEST(Draw, ASeedIsTheSameScenarioWithEveryCompiler) {
  uint64_t digest = 0;
  for (const Mix stories : {Mix::all, Mix::conflicts, Mix::sleepers, Mix::slow, Mix::delays, Mix::exits}) {
    for (uint64_t seed = 1; seed <= 200; ++seed) {
      for (const Step& step : draw_scenario(seed, 80, stories).steps)
        digest = mix(mix(mix(digest + step.t.count()) + step.phone) + step.to);
    }
  }
  EXPECT_EQ(digest, 16442205129408740940U);
}

TEST(Shrink, LeavesOnlyWhatTheFailureNeeds) {
  const auto fails = [](const Scenario& scenario) {
    return std::ranges::count(scenario.steps, Verb::roam, &Step::verb) > 0 &&
           std::ranges::count(scenario.steps, Verb::cut, &Step::verb) > 0;
  };
  uint64_t seed = 1;
  while (!fails(draw_scenario(seed, 80)) || draw_scenario(seed, 80).routers.size() < 15) ++seed;
  Scenario drawn = draw_scenario(seed, 80);
  drawn.nat = false;
  const Scenario small = shrink(drawn, fails, 1000);
  EXPECT_TRUE(fails(small));
  EXPECT_EQ(small.phones.size(), 1);
  EXPECT_EQ(small.links.size(), 1);
  EXPECT_LE(small.steps.size(), 3);
  EXPECT_LE(small.routers.size(), 4);
}

TEST(Shrink, KeepsADistrictWithNatInOnePiece) {
  Scenario line = line_scenario(4, "");
  line.nat = true;
  const auto has_all_routers = [](const Scenario& scenario) { return scenario.routers.size() == 4; };
  EXPECT_EQ(shrink(line, has_all_routers, 1000).links.size(), 3);
}

TEST(SteadyCalls, GoOnWhileTheyHaveNoWayOut) {
  std::string lines;
  for (int phone = 10; phone < 18; ++phone)
    lines += R"({"phone": )" + std::to_string(phone) + ", \"at\": 1}\n";
  const Scenario line = line_scenario(2, lines + R"({"t": 5, "do": "cut", "links": [[0, 1]]})");
  const auto goes_on = [](const Series& series) {
    return series.kind == Series::Kind::background && series.upstream && series.probes.back().sent > 10s;
  };
  for (const bool steady : {false, true})
    EXPECT_EQ(std::ranges::any_of(simulate(line, {.steady_calls = steady}).series, goes_on), steady);
}

TEST(Children, ADeathIsAResultLikeAnyOther) {
  std::array<Ending, 3> endings;
  const auto job = [](size_t index) -> std::string {
    if (index == 1) throw std::runtime_error("thrown");
    if (index == 2 && std::fputs("first\nlast words\n", stderr) >= 0) std::abort();
    return "fine";
  };
  run_in_children(endings.size(), 2, job,
                  [&](size_t index, const Ending& ending) { endings.at(index) = ending; });
  EXPECT_THAT(endings[0], testing::FieldsAre(true, "fine"));
  EXPECT_THAT(endings[1], testing::FieldsAre(false, HasSubstr("thrown")));
  EXPECT_THAT(endings[2], testing::FieldsAre(false, "Aborted last words"));
}

}  // namespace
}  // namespace tidemesh::lab
