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
      heard.note_streamed({kOrigin, lane}, {std::exchange(marks[lane], to), to});
      for (const Lane each : kLanes) {
        EXPECT_EQ(heard.mark({kOrigin, each}), marks[each]);
        EXPECT_EQ(heard.streamed({kOrigin, each}), marks[each]);
      }
      EXPECT_EQ(heard.vouched(kOrigin), marks[kLocations]);
    }
  }
  heard.forget(kOrigin);
  EXPECT_EQ(heard.mark(kLog), 0U);
}

TEST(Heard, TellsWhatWasPulledOrSkippedFromWhatWasStreamedWhole) {
  Heard heard;
  const auto positions = [&] {
    return Marks{heard.mark(kLog), heard.streamed(kLog), heard.vouched(kOrigin)};
  };
  heard.note_streamed(kLog, {0, 3});
  heard.note(kLog, {3, 6});
  EXPECT_EQ(positions(), (Marks{6, 3, 6}));
  heard.note_streamed(kLog, {.from = 3, .to = 9, .whole = false});
  heard.note_streamed(kLog, {9, 10});
  EXPECT_EQ(positions(), (Marks{10, 10, 6}));
  heard.vouch(kOrigin, 10);
  heard.note_streamed(kLog, {10, 11});
  EXPECT_EQ(positions(), (Marks{11, 11, 11}));
}

}  // namespace
}  // namespace tidemesh::table
