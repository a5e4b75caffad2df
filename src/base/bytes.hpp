#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <vector>

namespace tidemesh {

using Bytes = std::span<const uint8_t>;
using Buffer = std::vector<uint8_t>;

// Reads network byte order. A read past the end gives zeros and clears ok(), so a parser checks once,
// before it changes any state.
class Reader {
 public:
  explicit Reader(Bytes bytes) : rest_(bytes) {}

  bool ok() const { return ok_; }
  bool empty() const { return rest_.empty(); }
  size_t size() const { return rest_.size(); }
  void fail() {
    ok_ = false;
    rest_ = {};
  }

  Bytes take(size_t count) {
    if (count > rest_.size()) {
      fail();
      return {};
    }
    const Bytes taken = rest_.first(count);
    rest_ = rest_.subspan(count);
    return taken;
  }
  Bytes rest() { return take(rest_.size()); }
  template <size_t N>
  std::array<uint8_t, N> array() {
    std::array<uint8_t, N> out{};
    const Bytes taken = take(N);
    std::copy(taken.begin(), taken.end(), out.begin());
    return out;
  }

  uint64_t number(size_t width) {
    uint64_t value = 0;
    for (const uint8_t byte : take(width)) value = value << 8 | byte;
    return value;
  }
  uint8_t u8() { return number(1); }
  uint16_t u16() { return number(2); }
  uint32_t u32() { return number(4); }
  uint64_t u64() { return number(8); }
  // LEB128, up to 32 bits.
  uint32_t varint() { return long_varint(5); }
  // The same, of up to `most_bytes`.
  uint64_t long_varint(unsigned most_bytes) {
    uint64_t value = 0;
    for (unsigned shift = 0; shift < 7 * most_bytes; shift += 7) {
      const uint8_t byte = u8();
      value |= static_cast<uint64_t>(byte & 0x7f) << shift;
      if (byte < 0x80) return value;
    }
    fail();
    return 0;
  }

 private:
  Bytes rest_;
  bool ok_ = true;
};

// Appends in network byte order.
class Writer {
 public:
  size_t size() const { return bytes_.size(); }
  bool empty() const { return bytes_.empty(); }
  Bytes bytes() const { return bytes_; }
  Buffer take() { return std::move(bytes_); }
  void clear() { bytes_.clear(); }
  void truncate(size_t size) { bytes_.resize(size); }

  Writer& put(Bytes bytes) {
    begin_with_room(bytes.size());
    bytes_.insert(bytes_.end(), bytes.begin(), bytes.end());
    return *this;
  }
  Writer& zeros(size_t count) {
    bytes_.resize(bytes_.size() + count);
    return *this;
  }
  Writer& number(uint64_t value, size_t width) {
    begin_with_room(width);
    while (width-- > 0) bytes_.push_back(value >> (8 * width));
    return *this;
  }
  Writer& u8(uint8_t value) { return number(value, 1); }
  Writer& u16(uint16_t value) { return number(value, 2); }
  Writer& u32(uint32_t value) { return number(value, 4); }
  Writer& u64(uint64_t value) { return number(value, 8); }
  Writer& varint(uint32_t value) { return long_varint(value); }
  Writer& long_varint(uint64_t value) {
    for (; value >= 0x80; value >>= 7) u8(value | 0x80);
    return u8(value);
  }
  // Fills in a length or checksum that was left blank.
  void patch(size_t offset, uint64_t value, size_t width) {
    while (width-- > 0) bytes_.at(offset++) = value >> (8 * width);
  }

 private:
  // A vector that grows byte by byte moves six times on the way to the size of most messages.
  void begin_with_room(size_t count) {
    constexpr size_t kLeastRoom = 56;
    if (bytes_.capacity() == 0 && count != 0) bytes_.reserve(std::max(count, kLeastRoom));
  }

  Buffer bytes_;
};

}  // namespace tidemesh
