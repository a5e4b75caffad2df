#include "mesh/wire.hpp"

#include <gtest/gtest.h>

#include <map>

#include "base/random.hpp"

namespace tidemesh::mesh {
namespace {

using Kind = Entry::Kind;

Buffer encode(const Entry& entry, Distance last) {
  EntryWriter entries;
  entries.add(entry, last);
  const Bytes bytes = entries.bytes();
  return {bytes.begin(), bytes.end()};
}

std::optional<std::vector<Entry>> read_entries(Bytes bytes) {
  std::vector<Entry> entries;
  EntryReader in(bytes);
  while (const Entry* entry = in.next()) entries.push_back(*entry);
  return in.ok() ? std::optional(entries) : std::nullopt;
}

std::vector<Entry> decode(Bytes bytes) { return read_entries(bytes).value_or(std::vector<Entry>{}); }

TEST(Entries, CarryEveryChangeOfDistance) {
  const std::vector<Distance> distances{{}, {0, 0}, {0, 40}, {0, 9000}, {1, 50}, {0xffff, 0xfffe}, {700, 3}};
  for (const Distance last : distances) {
    for (const Distance next : distances) {
      for (const Kind kind : {kind_of_change(last, next), Kind::search, Kind::wish, Kind::plea}) {
        const auto read = decode(encode({.kind = kind, .anchor = kMaxAnchors - 1, .distance = next}, last));
        ASSERT_EQ(read.size(), 1);
        EXPECT_EQ(read[0].kind, kind);
        EXPECT_EQ(read[0].anchor, kMaxAnchors - 1);
        EXPECT_EQ(read[0].resolve(last), next);
      }
    }
  }
}

TEST(Entries, CarryHailsAnswersAndPleas) {
  for (const Kind kind : {Kind::hail, Kind::answer}) {
    const Entry read =
        decode(encode({.kind = kind, .anchor = 9, .scope = 127, .number = 126, .urgent = true}, {})).at(0);
    EXPECT_EQ(std::tuple(read.kind, read.anchor, read.number, read.urgent), std::tuple(kind, 9, 126, true));
    EXPECT_EQ(read.scope, kind == Kind::hail ? 127 : 0);
  }
  const Entry plea{
      .kind = Kind::plea, .voluntary = true, .asked = 0xfedc, .guide = kMaxAnchors - 1, .distance = {1, 2}};
  const Entry read = decode(encode(plea, {})).at(0);
  EXPECT_EQ(std::tie(read.urgent, read.voluntary, read.asked, read.guide),
            std::tie(plea.urgent, plea.voluntary, plea.asked, plea.guide));
}

TEST(Entries, TakeTwoBytesForADiscountAndABitForEachLikeIt) {
  EntryWriter entries;
  for (Anchor anchor = 0; anchor <= 800; ++anchor) {
    entries.add({.kind = Kind::lower, .anchor = anchor, .distance = {5, 2000}}, {5, 2040});
    EXPECT_EQ(entries.size(), anchor == 0 ? 2 : 4 + (anchor + 7) / 8);
  }
}

TEST(Entries, ComeOutOfTheirGroupsWithEachChangeBeforeItsBounds) {
  using Fact = std::pair<Kind, Distance>;
  Random random(1);
  EntryWriter entries;
  std::map<Anchor, std::vector<Fact>> written;
  const Distance last{5, 900};
  for (Anchor anchor = 0; anchor < kMaxAnchors; anchor += 1 + random.next() % (anchor % 9 == 0 ? 400 : 3)) {
    for (const Kind kind : {Kind::lower, Kind::search}) {
      if (random.chance(0.4)) continue;
      const Distance distance{5, static_cast<uint16_t>(770 + random.next() % 5)};
      entries.add({.kind = kind, .anchor = anchor, .distance = distance}, last);
      written[anchor].emplace_back(kind, distance);
    }
  }
  EXPECT_EQ(entries.size(), entries.bytes().size());
  std::map<Anchor, std::vector<Fact>> read;
  for (const Entry& entry : decode(entries.bytes()))
    read[entry.anchor].emplace_back(entry.kind, entry.resolve(last));
  EXPECT_EQ(read, written);
}

TEST(Entries, AreRefusedIfAGroupIsMalformed) {
  ASSERT_EQ(decode(Buffer{1, 2, 1, 0b10100000}).size(), 3);
  EXPECT_FALSE(read_entries(Buffer{1, 2, 1, 0b10000001})) << "half a step";
  EXPECT_FALSE(read_entries(Buffer{1, 2, 4, 0, 1, 0, 0})) << "beyond the last anchor";
  EXPECT_FALSE(read_entries(Buffer{1, 99, 0})) << "no such kind";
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
