#include "procs/clocks.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cstdlib>

namespace tidemesh::lab::procs {
namespace {

TEST(Clocks, ShiftsWhatAProgramSees) {
  const fs::path folder = fs::path(testing::TempDir()) / fmt::format("tidemesh-clock-{}", getpid());
  fs::create_directories(folder);
  Clocks clock(folder);
  Command date;
  clock.impose_on(date);
  const std::string line =
      fmt::format("{} date +%s > {}/seen", fmt::join(date.environment, " "), folder.native());
  for (const Seconds offset : {0s, 86'400s, -3600s}) {
    clock.set_offset(offset);
    const time_t before = time(nullptr);
    ASSERT_EQ(std::system(line.c_str()), 0);
    const auto seen = static_cast<time_t>(number_after(read_file(folder / "seen"), "")) - offset.count();
    EXPECT_GE(seen, before);
    EXPECT_LE(seen, time(nullptr) + 1);
  }
  fs::remove_all(folder);
}

TEST(Clocks, ASlowProcessorMakesWorkTakeLonger) {
  const fs::path folder = fs::path(testing::TempDir()) / fmt::format("tidemesh-slow-{}", getpid());
  fs::create_directories(folder);
  Clocks clocks(folder);
  clocks.set_slowness(20);
  Command command;
  clocks.impose_on(command);
  // Works for 10 ms, and prints how many it took.
  write_file(folder / "work.py", R"(import time
began, work = time.monotonic(), time.thread_time()
while time.thread_time() - work < 0.01: sum(range(100))
print(int(1000 * (time.monotonic() - began))))");
  const std::string line = fmt::format("cd {} && {} /usr/bin/python3 -IS work.py > took", folder.native(),
                                       fmt::join(command.environment, " "));
  ASSERT_EQ(std::system(line.c_str()), 0);
  // The sleeps have a cost of their own, which is among those 10 ms and is not multiplied.
  EXPECT_GT(number_after(read_file(folder / "took"), ""), 50);
  EXPECT_GT(clocks.busy().value_or(0s), 50ms);
  fs::remove_all(folder);
}

}  // namespace
}  // namespace tidemesh::lab::procs
