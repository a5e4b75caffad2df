#include "table/heard.hpp"

#include <gtest/gtest.h>

namespace tidemesh::table {
namespace {

constexpr Anchor kOrigin = 7;
constexpr LogId kLog{kOrigin, kLocations};

TEST(Heard, KeepsEachLanesMarkHoweverLarge) {
  Heard heard;
  Marks marks{};
  for (const Mark to : {5U, (1U << 21) - 1, 1U << 21, UINT32_MAX}) {
    for (const Lane lane : kLanes) {
      heard.note_streamed({kOrigin, lane}, marks[lane] = to);
      for (const Lane each : kLanes) {
        EXPECT_EQ(heard.mark({kOrigin, each}), marks[each]);
        EXPECT_EQ(heard.streamed({kOrigin, each}), marks[each]);
      }
    }
  }
  heard.forget(kOrigin);
  EXPECT_EQ(heard.mark(kLog), 0U);
}

TEST(Heard, TellsWhatWasPulledFromWhatWasStreamed) {
  Heard heard;
  const auto positions = [&] { return std::pair(heard.mark(kLog), heard.streamed(kLog)); };
  heard.note_streamed(kLog, 3);
  heard.note(kLog, 6);
  EXPECT_EQ(positions(), std::pair(6U, 3U));
  heard.note_streamed(kLog, 5);
  EXPECT_EQ(positions(), std::pair(6U, 5U));
  heard.note_streamed(kLog, 9);
  EXPECT_EQ(positions(), std::pair(9U, 9U));
}

}  // namespace
}  // namespace tidemesh::table
