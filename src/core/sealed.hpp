#pragma once

#include <zlib.h>

#include <optional>

#include "base/bytes.hpp"

// A small file that shows whether it is damaged: a mark, a checksum, and then its contents.
namespace tidemesh {

inline constexpr uint32_t kSealMark = 0x746d6e32;  // "tmn2"

inline uint32_t checksum(Bytes bytes) { return crc32(0, bytes.data(), bytes.size()); }

inline Buffer seal(Bytes contents) {
  return Writer().u32(kSealMark).u32(checksum(contents)).put(contents).take();
}

// What follows a checksum, if that is right.
inline std::optional<Bytes> checked(Bytes bytes) {
  Reader in(bytes);
  const uint32_t expected = in.u32();
  const Bytes contents = in.rest();
  return in.ok() && expected == checksum(contents) ? std::optional(contents) : std::nullopt;
}

inline std::optional<Bytes> unseal(Bytes file) {
  Reader in(file);
  return in.u32() == kSealMark ? checked(in.rest()) : std::nullopt;
}

}  // namespace tidemesh
