#include "scenario/truth.hpp"

#include <gmock/gmock.h>

#include "support/line_scenario.hpp"

namespace tidemesh::lab {
namespace {

TEST(Truth, CountsHopsAndDelayOverUsableLinks) {
  const Scenario scenario = line_scenario(6, R"({"link": [0, 4], "delay_ms": 20}
{"t": 5, "do": "cut", "links": [[0, 4]]})");
  Truth truth(scenario);
  EXPECT_EQ(truth.hops(0, 5), 2);
  EXPECT_EQ(truth.least_delay(0, 5), 10ms);
  EXPECT_EQ(truth.next_change(), 5s);
  truth.advance(5s);
  EXPECT_EQ(truth.hops(0, 5), 5);
  EXPECT_EQ(truth.hops(0, 5, 4), kNone);
  EXPECT_EQ(truth.nearest_uplink(5), 0);
}

TEST(Truth, SplitsAtEveryKindOfFault) {
  for (const char* fault : {R"("cut", "links": [[1, 2]])", R"("degrade", "links": [[1, 2]], "loss": [0, 1])",
                            R"("pause", "routers": [1])", R"("kill", "routers": [1], "power": false)",
                            R"("bounce", "routers": [1], "seconds": 2)"}) {
    const Scenario scenario = line_scenario(4, fmt::format(R"({{"t": 1, "do": {}}})", fault));
    Truth truth(scenario);
    EXPECT_TRUE(truth.together(0, 3));
    truth.advance(1s);
    EXPECT_THAT(truth.members(3), testing::UnorderedElementsAre(2, 3)) << fault;
    EXPECT_EQ(truth.nearest_uplink(3), kNone);
  }
}

TEST(Truth, KeepsARouterWithAnotherKeyApart) {
  const Scenario scenario = line_scenario(2, R"({"router": 2, "key": 1}
{"link": [1, 2]})");
  EXPECT_EQ(Truth(scenario).members(2).size(), 1);
}

}  // namespace
}  // namespace tidemesh::lab
