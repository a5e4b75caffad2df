#include "store/log.hpp"

#include <zlib.h>

#include <cassert>
#include <optional>

// header: "tidemesh", version (2 bytes), CRC-32 of both
// entry:  marker, length (1 byte), content, CRC-32 of all three
namespace tidemesh::store {
namespace {

constexpr std::array<uint8_t, 8> kMagic{'t', 'i', 'd', 'e', 'm', 'e', 's', 'h'};
constexpr uint16_t kVersion = 1;
// Neither zeroed nor erased flash looks like an entry, and a search through damage seldom computes a CRC.
constexpr uint8_t kMarker = 0xa7;
constexpr size_t kFraming = 6;

uint32_t crc(Bytes bytes) { return crc32_z(0, bytes.data(), bytes.size()); }

void seal(Writer& file, size_t start) { file.u32(crc(file.bytes().subspan(start))); }

// Reads a CRC, and checks it against all that `in` has read of `whole`.
bool sealed(Bytes whole, Reader& in) {
  const uint32_t expected = crc(whole.first(whole.size() - in.size()));
  return in.u32() == expected && in.ok();
}

// These two consume what they read only if it is intact.
std::optional<uint16_t> take_version(Bytes& rest) {
  Reader in(rest);
  if (in.array<kMagic.size()>() != kMagic) return std::nullopt;
  const uint16_t version = in.u16();
  if (!sealed(rest, in)) return std::nullopt;
  rest = in.rest();
  return version;
}

std::optional<Bytes> take_entry(Bytes& rest) {
  Reader in(rest);
  if (in.u8() != kMarker) return std::nullopt;
  const Bytes entry = in.take(in.u8());
  if (!sealed(rest, in)) return std::nullopt;
  rest = in.rest();
  return entry;
}

// A file system may have made room for the rest of the write, and left zeros in it.
bool torn(Bytes tail) {
  while (!tail.empty() && tail.back() == 0) tail = tail.first(tail.size() - 1);
  return tail.empty() || (tail[0] == kMarker && (tail.size() < 2 || tail.size() < tail[1] + kFraming));
}

}  // namespace

void write_header(Writer& file) {
  const size_t start = file.size();
  file.put(kMagic).u16(kVersion);
  seal(file, start);
}

void write_entry(Writer& file, Bytes entry) {
  assert(entry.size() <= kMaxEntry);
  const size_t start = file.size();
  file.u8(kMarker).u8(entry.size()).put(entry);
  seal(file, start);
}

Contents read(Bytes file) {
  if (take_version(file).value_or(kVersion) > kVersion) return {.newer_format = true};
  Contents contents;
  Bytes tail = file;
  while (!file.empty()) {
    if (const auto entry = take_entry(file)) {
      contents.entries.push_back(*entry);
      tail = file;
    } else {
      ++contents.damaged_bytes;
      file = file.subspan(1);
    }
  }
  if (!contents.entries.empty() && torn(tail)) contents.torn_bytes = tail.size();
  return contents;
}

}  // namespace tidemesh::store
