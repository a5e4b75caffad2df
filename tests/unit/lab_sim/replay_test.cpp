#include <gtest/gtest.h>

#include "checks/checks.hpp"
#include "sim/simulator.hpp"
#include "support/line_scenario.hpp"

namespace tidemesh::lab {
namespace {

// A sender that has seen packets out of order waits longer before each repair, at a roam or not.
TEST(Replay, ThatIsOvertakenDoesNotSlowTcpsRepairs) {
  constexpr size_t kRoams = 200;
  std::string lines = "{\"router\": 3}\n{\"link\": [1, 3]}\n";
  for (const int phone : {2, 3}) lines += fmt::format("{{\"phone\": {}, \"at\": 3}}\n", phone);
  for (const int phone : {2, 3})
    lines += fmt::format("{{\"t\": 0, \"do\": \"download\", \"phone\": {}, \"seconds\": 99}}\n", phone);
  for (size_t i = 0; i < kRoams; ++i) {
    lines += fmt::format("{{\"t\": {}, \"do\": \"roam\", \"phone\": {}, \"to\": {}}}\n", 2 + i * 0.47,
                         2 + i % 2, 2 + i / 2 % 2);
  }
  const Scenario scenario = line_scenario(3, lines);
  const Verdict verdict = check(scenario, simulate(scenario, {.threads = 1, .tail = 2s}));
  EXPECT_EQ(verdict.service.download_stall.values.size(), kRoams);
  EXPECT_LT(verdict.service.download_stall.percentile(0.5), 200ms);
}

}  // namespace
}  // namespace tidemesh::lab
