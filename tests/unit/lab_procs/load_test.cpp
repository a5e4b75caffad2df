#include "procs/load.hpp"

#include <gtest/gtest.h>

namespace tidemesh::lab::procs {
namespace {

TEST(Load, AccountsForEveryCoreAndNamesTheDaemonThatWaitedLongest) {
  const std::vector<Reading> readings{{Time{5s}, 9s, 20s, 0s}, {Time{6s}, 10s, 21500ms, 250ms}};
  const std::vector<CpuUse> busy{{.running = 750ms, .waiting = 10ms, .turns = 3}};
  const std::vector<CpuUse> hungry{{.running = 250ms, .waiting = 400ms, .turns = 4}};
  const std::vector<DaemonLoad> daemons{{4, busy}, {7, hungry}, {8, {}}};
  const std::vector<Load> loads = loads_of(4, readings, std::vector<Duration>{750ms}, daemons);
  ASSERT_EQ(loads.size(), 1);
  const Load& load = loads[0];
  EXPECT_EQ((std::array{load.daemons, load.frames, load.chores, load.others, load.stolen, load.idle}),
            (std::array{1.0, 0.75, 0.25, 0.25, 0.25, 1.5}));
  EXPECT_EQ(load.wait_max, 400ms);
  EXPECT_EQ(load.hungriest, 7);
  EXPECT_EQ(load.hungriest_ran, 250ms);
}

}  // namespace
}  // namespace tidemesh::lab::procs
