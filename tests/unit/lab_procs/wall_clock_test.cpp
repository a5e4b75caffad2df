#include "procs/wall_clock.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cstdlib>

namespace tidemesh::lab::procs {
namespace {

TEST(WallClock, ShiftsWhatAProgramSees) {
  const fs::path folder = fs::path(testing::TempDir()) / fmt::format("tidemesh-clock-{}", getpid());
  fs::create_directories(folder);
  WallClock clock(folder);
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

}  // namespace
}  // namespace tidemesh::lab::procs
