#include "store/log.hpp"
#include "unit/roaming/street.hpp"

namespace tidemesh::roaming::test {
namespace {

// After a power cut, the leases are on the last router's disk alone, and take seconds to cross a link.
struct Blackout : Street {
  static constexpr uint32_t kLeases = 60'000;

  Blackout() : Street(4) {
    Writer file;
    store::write_header(file);
    for (uint32_t number = 0; number < kLeases; ++number) {
      const uint32_t stamp = 1 + number % 7200;
      Writer firm;
      firm.u32(settings(false).pool.at(10 + number).value).u32(stamp).u32(stamp);
      firm.u16(0x02dd).u32(number).u8(1).u32(0).u32(3600).u16(0);
      store::write_entry(file, firm.bytes());
    }
    posts.back().disk = file.take();
    cut_power();
  }
};

TEST_F(Blackout, NoRouterIsReadyWhileLeasesFromADiskAreStillArriving) {
  for (size_t index = posts.size(); index-- > 0;) {
    ASSERT_TRUE(run_until(1min, [&] { return posts[index].router->status().ready; })) << index;
    EXPECT_EQ(posts[index].router->status().leases, kLeases) << index;
  }
}

}  // namespace
}  // namespace tidemesh::roaming::test
