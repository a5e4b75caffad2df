#pragma once

#include <bit>
#include <cstring>

#include "base/bytes.hpp"

// Bit streams, most significant bit first, and a code for numbers whose size is not known beforehand.
namespace tidemesh::table {

// So that a small difference either way is a small number.
constexpr uint32_t zigzag(uint32_t difference) { return difference << 1 ^ (0 - (difference >> 31)); }
constexpr uint32_t unzigzag(uint32_t number) { return number >> 1 ^ (0 - (number & 1)); }

// The size that one field's numbers have had lately, which sets the parameter of their Rice code. Writer and
// reader each keep one, and so agree without a word.
class Scale {
 public:
  static constexpr int kLongestQuotient = 8;
  static constexpr int kWidthBits = 6;

  explicit constexpr Scale(int bits) : quarters_(4 * bits) {}

  int bits() const { return (quarters_ + 1) / 4; }
  // The estimate follows widths and not values, so one outlier costs little.
  void learn(uint32_t number) { quarters_ += std::bit_width(zigzag(number) | 1) - 1 - (quarters_ + 2) / 4; }

 private:
  uint8_t quarters_;
};

class BitWriter {
 public:
  explicit BitWriter(Writer& out) : out_(&out), whole_(out.size()) {}

  // The size of the Writer once finish() has been called.
  size_t size() const { return whole_ + (waiting_ > 0 ? 1 : 0); }

  // At most 56 bits.
  void put(uint64_t value, int width) {
    bits_ = bits_ << width | value;
    for (waiting_ += width; waiting_ >= 8; ++whole_) out_->u8(bits_ >> (waiting_ -= 8));
  }
  // Any number fits, in 46 bits at most; one that has wrapped below zero is as cheap as a large one.
  void number(uint32_t value, Scale& scale) {
    const int low = scale.bits();
    if (const uint32_t quotient = value >> low; quotient < Scale::kLongestQuotient) {
      put(((2ULL << quotient) - 2) << low | (value & ((1ULL << low) - 1)), quotient + 1 + low);
    } else {
      const int width = std::bit_width(zigzag(value));
      put((1 << Scale::kLongestQuotient) - 1, Scale::kLongestQuotient);
      put(width, Scale::kWidthBits);
      put(zigzag(value), width);
    }
    scale.learn(value);
  }
  // Pads with ones, which no number ends with.
  void finish() { put((1 << (-waiting_ & 7)) - 1, -waiting_ & 7); }
  // Called on a copy, takes back what has been written since the copy was made.
  void rewind() const { out_->truncate(whole_); }

 private:
  Writer* out_;
  size_t whole_;
  uint64_t bits_ = 0;
  int waiting_ = 0;
};

// Like Reader, it gives zeros past the end and clears ok().
class BitReader {
 public:
  explicit BitReader(Reader in) : ok_(in.ok()), bytes_(in.rest()) {}

  bool ok() const { return ok_ && used_ <= 8 * bytes_.size(); }
  void fail() { ok_ = false; }
  // Only padding is left.
  bool empty() const {
    const size_t left = 8 * bytes_.size() - used_;
    return !ok() || (left < 8 && static_cast<size_t>(std::countl_one(peek())) == left);
  }
  // Moves the Reader that this was made from past what has been read.
  void finish(Reader& in) const {
    in.take((used_ + 7) / 8);
    if (!ok_) in.fail();
  }

  uint64_t take(int width) {
    const uint64_t value = peek() >> 1 >> (63 - width);
    used_ += width;
    return value;
  }
  bool bit() { return take(1) != 0; }
  // Each neighbour's copy of each record passes through here, so the usual case takes one load and no call.
  [[gnu::always_inline]] uint32_t number(Scale& scale) {
    const uint64_t word = peek();
    const int quotient = std::countl_one(word);
    if (quotient >= Scale::kLongestQuotient) [[unlikely]]
      return outlier(scale);
    const int low = scale.bits();
    used_ += quotient + 1 + low;
    const uint32_t value = static_cast<uint64_t>(quotient) << low | word << quotient >> (63 - low);
    scale.learn(value);
    return value;
  }

 private:
  uint32_t outlier(Scale& scale) {
    used_ += Scale::kLongestQuotient;
    const uint32_t value = unzigzag(take(std::min<int>(take(Scale::kWidthBits), 32)));
    scale.learn(value);
    return value;
  }

  // The next 57 bits or more, at the top.
  [[gnu::always_inline]] uint64_t peek() const {
    const size_t at = used_ / 8;
    uint64_t word = 0;
    if (at + sizeof word > bytes_.size()) [[unlikely]]
      return last_bytes(bytes_, at) << used_ % 8;
    std::memcpy(&word, &bytes_[at], sizeof word);
    if constexpr (std::endian::native == std::endian::little) word = __builtin_bswap64(word);
    return word << used_ % 8;
  }
  [[gnu::noinline]] static uint64_t last_bytes(Bytes bytes, size_t at) {
    uint64_t word = 0;
    for (size_t i = at; i < bytes.size(); ++i) word |= uint64_t{bytes[i]} << (56 - 8 * (i - at));
    return word;
  }

  bool ok_;
  Bytes bytes_;
  size_t used_ = 0;
};

}  // namespace tidemesh::table
