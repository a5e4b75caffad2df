#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "base/address.hpp"
#include "base/signature.hpp"
#include "base/time.hpp"

namespace tidemesh {

inline constexpr Mac kGatewayMac{{0x02, 0x74, 0x69, 0x64, 0x65, 0x01}};
inline constexpr Ipv6 kGatewayLinkLocal{{0xfe, 0x80, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1}};

// The district's addresses. Each has an index, which also numbers its IPv6 /64.
struct Pool {
  // Of a wider pool, only this many addresses are used.
  static constexpr uint32_t kMaxSize = 1 << 20;

  Prefix ipv4;
  // Gives each phone a /64 that roams with it, so it holds at least size() of them. Off because only the
  // operator can know the prefix; turn it on when a provider routes one. No gain was measured
  // (journal/ipv6-leases.md).
  std::optional<Prefix> ipv6;
  // The sizes that it has grown from. Each is a power of two, and so one bit.
  uint32_t former_sizes = 0;

  uint32_t size() const { return std::min<uint64_t>(uint64_t{1} << (32 - ipv4.length), kMaxSize); }
  Ipv4 at(uint32_t index) const { return {ipv4.ipv4().value + index}; }
  uint32_t index(Ipv4 address) const { return address.value - ipv4.ipv4().value; }
  Ipv4 gateway() const { return at(1); }
  // All but the network, gateway and broadcast addresses.
  Ipv4 first_leasable() const { return at(2); }
  uint32_t leasable_count() const { return size() - 3; }
  bool leasable(Ipv4 address) const { return address.value - first_leasable().value < leasable_count(); }
  // It is that of the first pool that had the address, since a new mask makes dhcpcd drop its routes.
  uint32_t mask_of(Ipv4 address) const;
  // These three need `ipv6`.
  Prefix subnet_of(Ipv4 address) const;
  std::optional<Ipv4> address_of(const Ipv6& address) const;
  // The gateway's routable address: ::1 in the /64 of its IPv4 address, which no phone has.
  Ipv6 gateway6() const;
};

// A range that no pool may touch, if the prefix does.
std::optional<Prefix> reserved_overlap(const Prefix& prefix);

inline constexpr Seconds kLongestLease = 7 * 24h;

// How long a daemon goes on after Router::drain, unless it is told otherwise.
inline constexpr Duration kUsualDrain = 500ms;

enum class RouteMode : uint8_t { plain, anchored };
enum class MacAlgorithm : uint8_t { blake2s128, hmac_sha256 };

using Key = std::array<uint8_t, 32>;

inline constexpr size_t kLongestName = 63;

// In millionths of a degree, counted from the south pole and from the date line.
struct Position {
  uint32_t north = 0;
  uint32_t east = 0;

  static Position at(double latitude, double longitude);
  double latitude() const { return (north - 90e6) / 1e6; }
  double longitude() const { return (east - 180e6) / 1e6; }
  auto fields() { return std::tie(north, east); }
  bool operator==(const Position&) const = default;
};

struct Settings {
  Pool pool;
  RouteMode routes = RouteMode::anchored;
  std::vector<Key> keys;     // packets are signed with each and accepted under any; none turns RFC 8967 off
  size_t outgoing_keys = 0;  // so many of the last of those have been replaced, and a thief may have them
  MacAlgorithm mac_algorithm = MacAlgorithm::blake2s128;
  Seconds lease = 1h;
  std::vector<Ipv4> dns;
  std::vector<Ipv6> dns6;
  // Phones are no longer told of these, but may still be using them.
  std::vector<Prefix> former_resolvers;
  std::string portal;         // RFC 8910 captive portal URI, or empty
  uint32_t link_kbps = 2000;  // control traffic is paced to a share of this
  bool translates = true;     // as a border, it gives phones' IPv4 connections its own address
  std::string name;
  std::optional<Position> position;
  // An IPv6 /64 in which every router can be reached. Off because each change of next hop then costs a
  // netlink call, which was not timed; turn it on for SSH or metrics over the mesh (journal/operator.md).
  std::optional<Prefix> management;
  uint8_t uplink_preference = 100;  // new connections take the working border that has the highest
  // Lets routers tell the operator's word from a thief's. Off because only the operator can make the key; set
  // it in any district whose routers can be stolen (journal/stolen-lamppost.md).
  std::optional<PublicKey> operator_key;
  // With no such key, every router's bans and switches count. Off because a thief's would too; turn it on
  // only where no router can be stolen (journal/undoing-a-thief.md).
  bool unsigned_orders = false;

  Seconds tentative_lease() const { return std::min<Seconds>(120s, lease / 2); }
  // `dns` and `dns6`.
  std::vector<Prefix> resolvers() const;
};

}  // namespace tidemesh
