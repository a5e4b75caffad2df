#include "procs/usher.hpp"

#include <gtest/gtest.h>
#include <sched.h>
#include <unistd.h>

#include <deque>

namespace tidemesh::lab::procs {
namespace {

Standing after(int rounds, double waited, double usual, Standing standing = {}) {
  for (int round = 0; round < rounds; ++round) standing.update(waited, usual);
  return standing;
}

TEST(Standing, LeavesADaemonAloneInCalm) {
  const Standing calm = after(100, 0.1, 0.03);
  EXPECT_TRUE(calm.pinned);
  EXPECT_EQ(calm.nice, 0);
}

TEST(Standing, FavoursOnlyThoseThatWaitMoreThanTheRest) {
  EXPECT_EQ(after(20, 0.3, 0.3).nice, 0);
  EXPECT_LT(after(20, 0.4, 0.3).nice, 0);
  EXPECT_LT(after(20, 0.9, 0.3).nice, after(20, 0.4, 0.3).nice);
}

TEST(Standing, LetsEveryDaemonGoInABurstAndPinsItAfterwards) {
  EXPECT_FALSE(after(1, 0, 0.3).pinned);
  const Standing starved = after(2, 0.9, 0.01);
  EXPECT_FALSE(starved.pinned);
  const Standing rested = after(20, 0.01, 0.01, starved);
  EXPECT_TRUE(rested.pinned);
  EXPECT_EQ(rested.nice, 0);
}

pid_t fork_spinner() {
  const pid_t pid = fork();
  if (pid != 0) return must(pid, "fork");
  alarm(60);
  for (;;) getppid();
}

int cores_of(const Process& process) {
  cpu_set_t set;
  must(sched_getaffinity(process.pid(), sizeof set, &set), "list the processors");
  return CPU_COUNT(&set);
}

TEST(Usher, LetsGoOfAProcessThatWaitsOnItsCore) {
  const std::vector<int> cpus = allowed_cpus();
  if (cpus.size() < 2) GTEST_SKIP() << "needs two cores";
  std::deque<Process> crowd;
  for (int i = 0; i < 3; ++i) crowd.emplace_back(fork_spinner()).allow_cpus({cpus[0]});
  ASSERT_EQ(cores_of(crowd[0]), 1);
  Usher usher;
  usher.admit(crowd[0], cpus[0]);
  const Time limit = monotonic_now() + 30s;
  while (cores_of(crowd[0]) == 1 && monotonic_now() < limit) std::this_thread::sleep_for(1ms);
  EXPECT_LT(monotonic_now(), limit);
  EXPECT_EQ(cores_of(crowd[1]), 1);
}

}  // namespace
}  // namespace tidemesh::lab::procs
