#include "mesh/wire.hpp"

#include <gtest/gtest.h>

namespace tidemesh::mesh {
namespace {

using Kind = Entry::Kind;

Buffer encode(const Entry& entry, Distance last) {
  EntryWriter entries;
  entries.add(entry, last);
  return {entries.bytes().begin(), entries.bytes().end()};
}

std::vector<Entry> decode(Bytes bytes) { return read_entries(bytes).value_or(std::vector<Entry>{}); }

TEST(Entries, CarryEveryChangeOfDistance) {
  const std::vector<Distance> distances{{}, {0, 0}, {0, 40}, {0, 9000}, {1, 50}, {0xffff, 0xfffe}, {700, 3}};
  for (const Distance last : distances) {
    for (const Distance next : distances) {
      for (const Kind kind : {kind_of_change(last, next), Kind::search, Kind::wish}) {
        const auto read = decode(encode({.kind = kind, .anchor = kMaxAnchors - 1, .distance = next}, last));
        ASSERT_EQ(read.size(), 1);
        EXPECT_EQ(read[0].kind, kind);
        EXPECT_EQ(read[0].anchor, kMaxAnchors - 1);
        EXPECT_EQ(read[0].resolve(last), next);
      }
    }
  }
}

TEST(Entries, TakeTwoBytesForADiscount) {
  EntryWriter entries;
  for (Anchor anchor = 0; anchor < 500; ++anchor) {
    entries.add({.kind = Kind::lower, .anchor = anchor, .distance = {5, 2000}}, {5, 2040});
  }
  EXPECT_EQ(entries.size(), 1000);
}

TEST(Entries, AreRefusedWholeWhenCutShort) {
  const Buffer row(Entry::kMaxRow, 9);
  const Buffer whole =
      encode({.kind = Kind::define, .anchor = 9000, .id = {77}, .row = row, .distance = {1, 0xfffe}}, {});
  ASSERT_EQ(whole.size(), Entry::kMaxSize);
  ASSERT_EQ(decode(whole).at(0).id, RouterId{77});
  for (size_t size = 1; size < whole.size(); ++size) {
    EXPECT_FALSE(read_entries(Bytes(whole).first(size)));
  }
}

}  // namespace
}  // namespace tidemesh::mesh
