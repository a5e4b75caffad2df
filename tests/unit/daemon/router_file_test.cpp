#include "commands/router_file.hpp"

#include "unit/daemon/loop.hpp"

namespace tidemesh::shell {
namespace {

using RouterFileTest = LoopTest;

TEST_F(RouterFileTest, ReadsAFileOfTheFirstFormat) {
  // As 0.3.0 wrote it.
  const Buffer bytes{0xa4, 0x92, 0xf2, 0x02, 0x02, 0x72, 0x30, 0x00, 0x80, 0x9e, 0xa6, 0x0e, 0x00,
                     0x84, 0xca, 0xe1, 0x06, 0x02, 0x72, 0x31, 0x00, 0x80, 0x9e, 0xa6, 0x0e, 0x00};
  os::Disk disk(loop_);
  const RouterFile::Entries entries = RouterFile(disk, write("routers", {bytes.begin(), bytes.end()})).load();
  ASSERT_EQ(entries.size(), 2U);
  EXPECT_EQ(entries.at(0x5c8924).name, "r0");
  EXPECT_EQ(entries.at(0xd86504).name, "r1");
  EXPECT_EQ(entries.at(0xd86504).last_seen, parse_wall_time("2027-01-06T00:00Z"));
}

TEST_F(RouterFileTest, NoFlippedBitMakesARouterThatNeverExisted) {
  const std::string path = folder_ + "routers";
  {
    os::Disk disk(loop_);
    RouterFile(disk, path).save({{0x123456, {"pier"}}, {0x654321, {"ramp"}}});
  }
  os::Disk disk(loop_);
  EXPECT_EQ(RouterFile(disk, path).load().size(), 2U);
  const std::string whole = os::read_text(path);
  for (size_t bit = 0; bit < 8 * whole.size(); ++bit) {
    std::string damaged = whole;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ 1 << bit % 8);
    EXPECT_TRUE(RouterFile(disk, write("routers", damaged)).load().empty()) << bit;
  }
}

}  // namespace
}  // namespace tidemesh::shell
