#include "store/log.hpp"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>
#include <zlib.h>

namespace tidemesh::store {
namespace {

using Entries = std::vector<Buffer>;
using testing::IsEmpty;

constexpr size_t kHeader = 14;
constexpr size_t kFraming = 6;

Buffer file_of(const Entries& entries) {
  Writer file;
  write_header(file);
  for (const Buffer& entry : entries) write_entry(file, entry);
  return file.take();
}

Entries entries_in(const Buffer& file) {
  Entries entries;
  for (const Bytes entry : read(file).entries) entries.emplace_back(entry.begin(), entry.end());
  return entries;
}

Entries three() { return {Buffer(20, 1), Buffer(20, 0xa7), Buffer(20, 3)}; }

TEST(Log, KeepsItsFormat) {
  const Buffer expected{'t',  'i',  'd',  'e',  'm', 'e', 's', 'h',  0,    1,   0xcc,
                        0x36, 0xf6, 0xad, 0xa7, 2,   7,   9,   0xc4, 0xe1, 0x4, 0xad};
  EXPECT_EQ(file_of({{7, 9}}), expected);
}

TEST(Log, AnEmptyFileIsUndamaged) {
  const Contents contents = read({});
  EXPECT_THAT(contents.entries, IsEmpty());
  EXPECT_EQ(contents.damaged_bytes, 0);
  EXPECT_FALSE(contents.newer_format);
}

TEST(Log, HoldsTheShortestAndLongestEntries) {
  const Entries entries{{}, Buffer(kMaxEntry, 0xff)};
  EXPECT_EQ(entries_in(file_of(entries)), entries);
}

RC_GTEST_PROP(Log, ReadsWhatWasWritten, (const Entries& entries)) {
  RC_PRE(std::ranges::all_of(entries, [](const Buffer& entry) { return entry.size() <= kMaxEntry; }));
  const Buffer file = file_of(entries);
  RC_ASSERT(entries_in(file) == entries);
  RC_ASSERT(read(file).damaged_bytes == 0U);
}

TEST(Log, ALastEntryThatIsCutShortOrEndsInZerosIsTorn) {
  const Buffer whole = file_of(three());
  for (size_t lost = 1; lost < 20 + kFraming; ++lost) {
    Buffer file(whole.begin(), whole.end() - lost);
    EXPECT_EQ(read(file).torn_bytes, 20 + kFraming - lost);
    file.resize(4096);
    EXPECT_EQ(read(file).torn_bytes, read(file).damaged_bytes);
  }
  Buffer flipped = whole;
  flipped[whole.size() - 9] ^= 1;
  EXPECT_EQ(read(flipped).torn_bytes, 0U);
}

TEST(Log, AFlippedBitLosesOnlyItsOwnEntry) {
  const Buffer intact = file_of(three());
  for (size_t bit = 0; bit < 8 * intact.size(); ++bit) {
    Buffer file = intact;
    file[bit / 8] ^= 1 << bit % 8;
    const bool in_header = bit / 8 < kHeader;
    Entries expected = three();
    if (!in_header) expected.erase(expected.begin() + (bit / 8 - kHeader) / (20 + kFraming));
    ASSERT_EQ(entries_in(file), expected) << "bit " << bit;
    ASSERT_EQ(read(file).damaged_bytes, in_header ? kHeader : 20 + kFraming);
  }
}

TEST(Log, FindsWhatWasAppendedAfterATornWrite) {
  const Entries entries = three();
  const Buffer intact = file_of(entries);
  for (size_t size = 0; size < intact.size(); ++size) {
    Writer file;
    file.put(Bytes(intact).first(size));
    write_entry(file, Buffer{42});
    Entries expected(entries.begin(),
                     entries.begin() + (std::max(size, kHeader) - kHeader) / (20 + kFraming));
    expected.push_back({42});
    ASSERT_EQ(entries_in(file.take()), expected) << "torn at " << size;
  }
}

TEST(Log, ZeroedAndErasedFlashHoldNothing) {
  for (const uint8_t fill : {0x00, 0xff}) {
    const Buffer file(4096, fill);
    EXPECT_THAT(entries_in(file), IsEmpty());
    EXPECT_EQ(read(file).damaged_bytes, file.size());
  }
}

TEST(Log, LeavesANewerFormatAlone) {
  Writer file;
  file.put(Bytes(file_of({})).first(8)).u16(2);
  file.u32(crc32_z(0, file.bytes().data(), file.size()));
  write_entry(file, Buffer{1});
  const Contents contents = read(file.bytes());
  EXPECT_TRUE(contents.newer_format);
  EXPECT_THAT(contents.entries, IsEmpty());
}

}  // namespace
}  // namespace tidemesh::store
