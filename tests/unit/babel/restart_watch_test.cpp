#include "babel/restart_watch.hpp"

#include <gmock/gmock.h>

#include "unit/table/node.hpp"

namespace tidemesh::babel {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Two routers have been neighbours 0 and 1, and both links have just gone down.
struct SilentNeighbours : testing::Test {
  SilentNeighbours() {
    watch.on_up(0, RouterId::first_of(7), {});
    watch.on_up(1, kSecond, {});
    watch.on_down(0);
    watch.on_down(1);
  }

  static constexpr RouterId kSecond = RouterId::first_of(8);
  test::RecordingHost host;
  Context context{test::default_settings(), host, {1}, 1, Time{}};
  std::vector<NeighbourId> gone;
  RestartWatch watch{context, [this](NeighbourId neighbour) { gone.push_back(neighbour); }};
};

TEST_F(SilentNeighbours, OneThatStartsAfreshHasGoneUnderItsOldNumberToo) {
  watch.on_up(2, {kSecond.value + (1U << 20)}, {});
  EXPECT_THAT(gone, ElementsAre(1));
  context.timers.run(context.now + RestartWatch::kRestartTime);
  EXPECT_THAT(gone, ElementsAre(1, 0));
}

TEST_F(SilentNeighbours, OneThatHasKeptItsDistancesHasNot) {
  watch.on_up(2, kSecond, {});
  watch.on_up(3, {kSecond.value + 2}, {});
  EXPECT_THAT(gone, IsEmpty());
}

}  // namespace
}  // namespace tidemesh::babel
