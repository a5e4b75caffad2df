#include "sim/model_disk.hpp"

#include <gtest/gtest.h>

#include <set>

namespace tidemesh::lab {
namespace {

std::string_view write(ModelDisk& disk, const Buffer& bytes, bool replace = false) {
  disk.begin_write(Time{}, bytes, replace);
  return disk.finish_write();
}

std::set<Buffer> after_power_cuts(bool replace) {
  std::set<Buffer> found;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    ModelDisk disk(seed);
    write(disk, {1});
    disk.begin_write(Time{}, Buffer{2, 3}, replace);
    disk.interrupt();
    found.insert(disk.mount(Disk::kept));
  }
  return found;
}

TEST(ModelDisk, AnUnsyncedAppendIsLostTornOrWhole) {
  EXPECT_EQ(after_power_cuts(false), (std::set<Buffer>{{1}, {1, 2}, {1, 2, 3}}));
}

TEST(ModelDisk, AReplacementIsAllOrNothing) {
  EXPECT_EQ(after_power_cuts(true), (std::set<Buffer>{{1}, {2, 3}}));
}

TEST(ModelDisk, FailsWhileReadOnlyAndCanGoBackToTimeZero) {
  ModelDisk disk(1);
  write(disk, {1});
  disk.remember();
  disk.set_health(Disk::read_only);
  EXPECT_NE(write(disk, {2}), "");
  disk.set_health(Disk::ok);
  EXPECT_EQ(write(disk, {3}), "");
  EXPECT_EQ(disk.mount(Disk::kept), (Buffer{1, 3}));
  EXPECT_EQ(disk.mount(Disk::old), (Buffer{1}));
  EXPECT_EQ(disk.synced_pages(), 2);
}

}  // namespace
}  // namespace tidemesh::lab
