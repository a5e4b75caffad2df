#include "base/address.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <charconv>

#include "base/bytes.hpp"

namespace tidemesh {
namespace {

Prefix shortened(Prefix prefix, uint8_t length) {
  prefix.length = length;
  for (int i = 0; i < 16; ++i) prefix.bytes[i] &= 0xff00 >> std::clamp(length - 8 * i, 0, 8);
  return prefix;
}

std::optional<uint8_t> parse_byte(std::string_view text, int base) {
  uint8_t value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value, base);
  if (error != std::errc{} || end != text.data() + text.size()) return std::nullopt;
  return value;
}

}  // namespace

Prefix Prefix::of(Ipv4 address, uint8_t length) {
  Prefix prefix;
  for (int i = 0; i < 4; ++i) prefix.bytes[i] = address.value >> (24 - 8 * i);
  return shortened(prefix, length);
}

Prefix Prefix::of(const Ipv6& address, uint8_t length) {
  return shortened({.v4 = false, .bytes = address.bytes}, length);
}

bool Prefix::contains(const Prefix& other) const {
  return other.length >= length && shortened(other, length) == *this;
}

std::string to_string(Mac mac) {
  constexpr std::string_view kDigits = "0123456789abcdef";
  std::string text(3 * mac.bytes.size() - 1, ':');
  for (size_t i = 0; i < mac.bytes.size(); ++i) {
    text[3 * i] = kDigits[mac.bytes[i] >> 4];
    text[3 * i + 1] = kDigits[mac.bytes[i] & 0xf];
  }
  return text;
}

std::string to_string(Ipv4 address) {
  const uint32_t v = address.value;
  return fmt::format("{}.{}.{}.{}", v >> 24, v >> 16 & 0xff, v >> 8 & 0xff, v & 0xff);
}

std::string to_string(const Ipv6& address) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  return inet_ntop(AF_INET6, address.bytes.data(), text.data(), text.size());
}

std::string to_string(const Prefix& prefix) {
  return fmt::format("{}/{}", prefix.v4 ? to_string(prefix.ipv4()) : to_string(Ipv6{prefix.bytes}),
                     prefix.length);
}

std::string to_string(RouterId id) {
  return fmt::format("{:06x}.{:010x}", id.hardware(), id.value & 0xff'ffff'ffff);
}

std::optional<Mac> parse_mac(std::string_view text) {
  if (text.size() != 17) return std::nullopt;
  Mac mac;
  for (size_t i = 0; i < 6; ++i) {
    const auto byte = parse_byte(text.substr(3 * i, 2), 16);
    if (!byte || (i < 5 && text[3 * i + 2] != ':' && text[3 * i + 2] != '-')) return std::nullopt;
    mac.bytes[i] = *byte;
  }
  return mac;
}

std::optional<Ipv4> parse_ipv4(std::string_view text) {
  std::array<uint8_t, 4> bytes{};
  if (inet_pton(AF_INET, std::string(text).c_str(), bytes.data()) != 1) return std::nullopt;
  return Ipv4{Reader(bytes).u32()};
}

std::optional<Ipv6> parse_ipv6(std::string_view text) {
  Ipv6 address;
  if (inet_pton(AF_INET6, std::string(text).c_str(), address.bytes.data()) != 1) return std::nullopt;
  return address;
}

std::optional<Prefix> parse_prefix(std::string_view text) {
  const size_t slash = text.find('/');
  if (slash == std::string_view::npos) return std::nullopt;
  const auto length = parse_byte(text.substr(slash + 1), 10);
  std::optional<Prefix> whole;
  if (const auto v4 = parse_ipv4(text.substr(0, slash))) whole = Prefix::of(*v4, 32);
  if (const auto v6 = parse_ipv6(text.substr(0, slash))) whole = Prefix::of(*v6, 128);
  if (!whole || !length || *length > whole->length) return std::nullopt;
  const Prefix prefix = shortened(*whole, *length);
  if (prefix.bytes != whole->bytes) return std::nullopt;
  return prefix;
}

}  // namespace tidemesh
