#include "mesh/tempo.hpp"

#include <gtest/gtest.h>

namespace tidemesh::mesh {
namespace {

// With an item every millisecond.
int batches_in_a_minute(size_t routers, uint32_t span = 0, bool lazy = false) {
  Tempo tempo(Time{});
  tempo.set_district(routers, span);
  int batches = 0;
  size_t waiting = 0;
  for (Time now{}; now < Time{} + 1min; now += 1ms) {
    if (tempo.due(now, ++waiting, lazy) > now) continue;
    tempo.on_batch(now, true);
    waiting = 0;
    ++batches;
  }
  return batches;
}

TEST(Tempo, LazyNewsGoesHalfAsOften) {
  EXPECT_NEAR(batches_in_a_minute(300, 1000, true), 600, 60);
  EXPECT_NEAR(batches_in_a_minute(1200, 2000, true), 600, 60);
  EXPECT_NEAR(batches_in_a_minute(5000, 2000, true), 1500, 120);
}

TEST(Tempo, QuickensOnlyInAVeryLargeDistrict) {
  EXPECT_NEAR(batches_in_a_minute(1), 1200, 60);
  EXPECT_EQ(batches_in_a_minute(2000), batches_in_a_minute(1));
  EXPECT_NEAR(batches_in_a_minute(5000), 2400, 120);
}

TEST(Tempo, ALongDistrictWaitsLessToo) {
  EXPECT_EQ(batches_in_a_minute(1200, 2000), batches_in_a_minute(1200));
  EXPECT_EQ(batches_in_a_minute(1200, 3000), batches_in_a_minute(3000));
}

}  // namespace
}  // namespace tidemesh::mesh
