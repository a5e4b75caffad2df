#include "procs/counter.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include <thread>

namespace tidemesh::lab::procs {
namespace {

// Every kernel counts a task's time, but not every machine its instructions.
TEST(Counter, CountsTheThreadsThatAProcessStarts) {
  const Counter counter(getpid(), PERF_TYPE_SOFTWARE, PERF_COUNT_SW_TASK_CLOCK);
  if (!counter.count() && geteuid() != 0) GTEST_SKIP() << "counting the kernel's work needs privilege";
  std::thread([] {
    while (cpu_time(CLOCK_THREAD_CPUTIME_ID) < 20ms) continue;
  }).join();
  EXPECT_GT(counter.count().value_or(0), 10'000'000);
}

TEST(Counter, GivesNothingForAnEventThatTheMachineLacks) {
  EXPECT_FALSE(Counter(getpid(), PERF_TYPE_HARDWARE, PERF_COUNT_HW_MAX).count());
}

}  // namespace
}  // namespace tidemesh::lab::procs
