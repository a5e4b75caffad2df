#include <fmt/format.h>
#include <gtest/gtest.h>

#include <sstream>

#include "checks/checks.hpp"
#include "scenario/generate.hpp"
#include "sim/simulator.hpp"

namespace tidemesh::lab {
namespace {

// A spine of 40 routers with three leaves each. Half the pool is taken at one end, in 8 s.
TEST(Crowd, ThatBorrowsFromAfarLeavesRoomForTheFlood) {
  std::stringstream file;
  file << R"({"scenario": "crowd", "seconds": 12, "pool": "100.64.0.0/19"})" << '\n';
  for (int i = 0; i < 160; ++i) file << fmt::format("{{\"router\": {}, \"uplink\": {}}}\n", i, i == 0);
  for (int i = 1; i < 160; ++i)
    file << fmt::format("{{\"link\": [{}, {}], \"loss\": [0.1, 0.1]}}\n", (i - 1) / 4 * 4, i);
  for (int i = 0; i < 4000; ++i) {
    file << fmt::format("{{\"t\": {}, \"do\": \"join\", \"phone\": {}, \"at\": {}}}\n", i / 500.0, i,
                        1 + i / 500 * 4);
  }
  const Scenario scenario = read_scenario(file, "crowd");

  const Verdict verdict = check(scenario, simulate(scenario, {.threads = 1}));
  EXPECT_EQ(verdict.seen.at("firm_acks"), 4000);
  EXPECT_TRUE(verdict.violations.empty()) << verdict.violations.front().detail;
  EXPECT_TRUE(verdict.duplicates.empty());
  EXPECT_LT(verdict.control_share.worst, 0.5);
}

TEST(Crowd, OnASharedChannelIsNotCutOffByTheLabsOwnProbes) {
  const Scenario ferry = generate(
      {.workload = "ferry", .routers = 30, .phones = 1500, .seconds = 20, .seed = 3, .channel_kbps = 3500});
  const Verdict verdict = check(ferry, simulate(ferry, {.threads = 1}));
  EXPECT_GE(verdict.roams.size(), 0.99 * verdict.seen.at("roams"));
  EXPECT_TRUE(verdict.violations.empty()) << verdict.violations.front().detail;
}

}  // namespace
}  // namespace tidemesh::lab
