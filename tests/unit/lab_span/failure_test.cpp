#include "span/failure.hpp"

#include <gtest/gtest.h>

#include "scenario/generate.hpp"
#include "scenario/truth.hpp"
#include "span/roster.hpp"

namespace tidemesh::lab::span {
namespace {

TEST(Failure, TakesOneStretchOutForGood) {
  const Scenario day = generate({.workload = "day", .routers = 60, .phones = 60});
  const std::vector<uint32_t> machine_of = stretches(day, 3);
  EXPECT_EQ(std::ranges::count(machine_of, 1), 22);
  for (const std::string by : {"cut", "kill"}) {
    const Scenario failed = with_failure(day, {.machines = 3, .stretch = 1, .at_s = 25, .by = by});
    EXPECT_EQ(stretches(failed, 3), machine_of);
    Truth truth(failed);
    const auto joined = [&](Duration t) {
      truth.advance(t);
      for (LinkIndex link = 0; link < failed.links.size(); ++link) {
        const auto [a, b] = failed.links[link].ends;
        if (truth.usable(link) && (machine_of[a] == 1) != (machine_of[b] == 1)) return true;
      }
      return false;
    };
    EXPECT_TRUE(joined(24s));
    for (Duration t = 25s; t <= failed.length; t += 1s) EXPECT_FALSE(joined(t));
  }
  EXPECT_THROW(with_failure(day, {.machines = 3, .stretch = 3, .by = "cut"}), BadInput);
  EXPECT_THROW(with_failure(day, {.machines = 3, .at_s = 999, .by = "cut"}), BadInput);
}

}  // namespace
}  // namespace tidemesh::lab::span
