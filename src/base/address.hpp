#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace tidemesh {

struct Mac {
  std::array<uint8_t, 6> bytes{};

  static constexpr Mac of(uint64_t number) {
    Mac mac;
    for (size_t i = 0; i < mac.bytes.size(); ++i) mac.bytes[i] = number >> (40 - 8 * i);
    return mac;
  }
  constexpr uint64_t number() const {
    const uint32_t low = uint32_t{bytes[2]} << 24 | bytes[3] << 16 | bytes[4] << 8 | bytes[5];
    return uint64_t{bytes[0]} << 40 | uint64_t{bytes[1]} << 32 | low;
  }
  constexpr bool multicast() const { return (bytes[0] & 1) != 0; }
  // The same order as the default, which calls memcmp.
  constexpr auto operator<=>(const Mac& other) const { return number() <=> other.number(); }
  constexpr bool operator==(const Mac& other) const { return number() == other.number(); }
};

struct Ipv4 {
  uint32_t value = 0;  // host byte order
  auto operator<=>(const Ipv4&) const = default;
};

struct Ipv6 {
  std::array<uint8_t, 16> bytes{};
  constexpr bool link_local() const { return bytes[0] == 0xfe && (bytes[1] & 0xc0) == 0x80; }
  auto operator<=>(const Ipv6&) const = default;
};

// A prefix of either family, with no bits set beyond its length. IPv4 uses the first four bytes.
struct Prefix {
  bool v4 = true;
  uint8_t length = 0;
  std::array<uint8_t, 16> bytes{};

  static Prefix of(Ipv4 address, uint8_t length);
  static Prefix of(const Ipv6& address, uint8_t length);
  Ipv4 ipv4() const { return {uint32_t{bytes[0]} << 24 | bytes[1] << 16 | bytes[2] << 8 | bytes[3]}; }
  bool contains(const Prefix& other) const;
  auto operator<=>(const Prefix&) const = default;
};

// A Babel router-id. tidemesh takes a new one at every start, so it also names the incarnation. Its
// first three bytes are the last three of the router's MAC address, and stay the same.
struct RouterId {
  static constexpr uint64_t kStartMask = (uint64_t{1} << 40) - 1;

  uint64_t value = 0;

  static constexpr RouterId first_of(uint32_t hardware) { return {uint64_t{hardware} << 40}; }
  uint32_t hardware() const { return value >> 40; }
  // A daemon that restarts gracefully counts on from the last one's id, so its neighbours can tell.
  RouterId after_restarts(uint32_t count) const {
    return {(value & ~kStartMask) | ((value + 2 * uint64_t{count}) & kStartMask)};
  }
  bool continues(RouterId earlier) const {
    return hardware() == earlier.hardware() && ((value - earlier.value) & kStartMask) < (1U << 16);
  }
  auto operator<=>(const RouterId&) const = default;
};

std::string to_string(Mac mac);
std::string to_string(Ipv4 address);
std::string to_string(const Ipv6& address);
std::string to_string(const Prefix& prefix);
std::string to_string(RouterId id);

std::optional<Mac> parse_mac(std::string_view text);
std::optional<Ipv4> parse_ipv4(std::string_view text);
std::optional<Ipv6> parse_ipv6(std::string_view text);
// Refuses a prefix that has bits set beyond its length.
std::optional<Prefix> parse_prefix(std::string_view text);

}  // namespace tidemesh
