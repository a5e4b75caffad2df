#include "mesh/tempo.hpp"

#include <gtest/gtest.h>

namespace tidemesh::mesh {
namespace {

// With an item every millisecond.
int batches_in_a_minute(size_t routers, uint32_t span = 0) {
  Tempo tempo(Time{});
  tempo.set_district(routers, span);
  int batches = 0;
  size_t waiting = 0;
  for (Time now{}; now < Time{} + 1min; now += 1ms) {
    if (tempo.due(now, ++waiting) > now) continue;
    tempo.on_batch(now, true);
    waiting = 0;
    ++batches;
  }
  return batches;
}

TEST(Tempo, LazyNewsGoesHalfAsOften) {
  Time now;
  Tempo tempo(now);
  int batches = 0;
  for (size_t waiting = 0; now < Time{} + 1min; now += 1ms) {
    if (tempo.due(now, ++waiting, true) > now) continue;
    tempo.on_batch(now, true);
    waiting = 0;
    ++batches;
  }
  EXPECT_NEAR(batches, 600, 60);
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
