#include "unit/lab_checks/trial.hpp"

namespace tidemesh::lab {
namespace {

// Phone 0 stands at router 2 of four. Its connection began by router 0 at t=5, and moves to router 3 at t=50.
uint64_t violations_of_a_reset(std::string_view faults) {
  Trial trial(4, faults);
  trial.stands(-10s, 0, 2);
  trial.record.exits = {{5s, 0, 0}, {50s, 3, 0, 0, 45s}};
  EXPECT_EQ(trial.verdict().tally(Check::connection_kept).checked, 1);
  return trial.violations(Check::connection_kept);
}

TEST(ConnectionKept, IsBrokenByAResetWithNoFault) { EXPECT_EQ(violations_of_a_reset(""), 1); }

TEST(ConnectionKept, ExcusesOnlyThirtySecondsOutOfReach) {
  EXPECT_EQ(violations_of_a_reset(split(10, 39.5, 0)), 1);
  EXPECT_EQ(violations_of_a_reset(split(10, 40.5, 0)), 0);
  EXPECT_EQ(violations_of_a_reset(split(10, 28, 0) + "\n" + split(29, 48, 0)), 1);
  EXPECT_EQ(violations_of_a_reset(split(10, 45, 2)), 1);
}

TEST(ConnectionKept, ExcusesOnlyItsOwnBordersLossOfPower) {
  EXPECT_EQ(violations_of_a_reset(R"({"t": 49, "do": "kill", "routers": [0]})"), 0);
  EXPECT_EQ(violations_of_a_reset(R"({"t": 49, "do": "kill", "routers": [0], "power": false})"), 1);
  EXPECT_EQ(violations_of_a_reset(R"({"t": 49, "do": "kill", "routers": [1]})"), 1);
}

}  // namespace
}  // namespace tidemesh::lab
