#include "procs/usher.hpp"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <deque>

namespace tidemesh::lab::procs {
namespace {

Standing after(int rounds, double waited, double usual, Standing standing = {}) {
  for (int round = 0; round < rounds; ++round) standing.update(waited, usual);
  return standing;
}

TEST(Standing, LeavesADaemonAloneInCalm) { EXPECT_EQ(after(100, 0.1, 0.03).nice, 0); }

TEST(Standing, FavoursOnlyThoseThatWaitMoreThanTheRest) {
  EXPECT_EQ(after(20, 0.3, 0.3).nice, 0);
  EXPECT_LT(after(20, 0.4, 0.3).nice, 0);
  EXPECT_LT(after(20, 0.9, 0.3).nice, after(20, 0.4, 0.3).nice);
}

TEST(Standing, TakesItsFavourBackAfterABurst) {
  const Standing starved = after(2, 0.9, 0.01);
  EXPECT_LT(starved.nice, 0);
  EXPECT_EQ(after(20, 0.01, 0.01, starved).nice, 0);
}

pid_t fork_spinner() {
  const pid_t pid = fork();
  if (pid != 0) return must(pid, "fork");
  alarm(60);
  for (;;) getppid();
}

TEST(Usher, FavoursAProcessThatWaitsForItsCore) {
  if (geteuid() != 0) GTEST_SKIP() << "needs root";
  std::deque<Process> crowd;
  for (int i = 0; i < 3; ++i) set_affinity(crowd.emplace_back(fork_spinner()).pid(), {allowed_cpus()[0]});
  // A stopped one waits for nothing, and so brings the mean down.
  const Process calm(fork_spinner());
  calm.signal(SIGSTOP);
  Usher usher;
  usher.admit(calm);
  usher.admit(crowd[0]);
  const auto nice = [](const Process& process) { return getpriority(PRIO_PROCESS, process.pid()); };
  const Time limit = monotonic_now() + 30s;
  while (nice(crowd[0]) >= 0 && monotonic_now() < limit) std::this_thread::sleep_for(1ms);
  EXPECT_LT(monotonic_now(), limit);
}

}  // namespace
}  // namespace tidemesh::lab::procs
