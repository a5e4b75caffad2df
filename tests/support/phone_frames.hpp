#pragma once

#include <map>

#include "access/dhcp_message.hpp"
#include "access/nd_message.hpp"
#include "access/wire.hpp"

// Frames as phones send them, for the unit tests and the fuzzers' seeds.
namespace tidemesh::access::test {

inline constexpr Mac kEveryone{{0xff, 0xff, 0xff, 0xff, 0xff, 0xff}};
inline constexpr Ipv6 kLinkLocal{{0xfe, 0x80, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xab, 0xcd}};

constexpr Ipv4 address(uint32_t index) { return {0x6440'0000 + index}; }
constexpr Mac phone(uint16_t number) {
  return {{0x06, 0, 0, 0, static_cast<uint8_t>(number >> 8), static_cast<uint8_t>(number)}};
}
// An address in the /64 that goes with address(index).
inline Ipv6 address6(uint32_t index) {
  return {Reader(Writer().u64(0x2001'0db8'0000'0000 + index).u64(0x1234).bytes()).array<16>()};
}

inline constexpr Ipv4 kGateway = address(1);

inline Settings settings(bool ipv6) {
  Settings chosen{.pool = {.ipv4 = Prefix::of(address(0), 16)}};
  if (ipv6) chosen.pool.ipv6 = Prefix::of(address6(0), 48);
  return chosen;
}

inline Buffer bytes_of(uint32_t value) { return Writer().u32(value).take(); }

inline Writer ethernet(Mac from, Mac to, uint16_t type) {
  return Writer().put(to.bytes).put(from.bytes).u16(type);
}

inline Buffer udp(Mac mac, Ipv4 from, Ipv4 to, uint16_t port, Bytes payload) {
  Writer ip;
  ip.u16(0x4500).u16(28 + payload.size()).u32(0).u8(64).u8(17).u16(0).u32(from.value).u32(to.value);
  ip.patch(10, checksum({ip.bytes()}), 2);
  Writer frame = ethernet(mac, to == kBroadcast ? kEveryone : kGatewayMac, 0x0800);
  return frame.put(ip.bytes()).u16(68).u16(port).u16(8 + payload.size()).u16(0).put(payload).take();
}

using Options = std::map<uint8_t, Buffer>;

struct Dhcp {
  DhcpType type{};
  Mac from = phone(1);
  uint32_t xid = 1;
  Ipv4 ciaddr;
  bool broadcast = false;
  Options options;

  Buffer frame() const {
    Writer out;
    out.u32(0x0101'0600).u32(xid).u16(0).u16(broadcast ? 0x8000 : 0).u32(ciaddr.value).zeros(12);
    out.put(from.bytes).zeros(202).u32(0x6382'5363).u8(53).u8(1).u8(static_cast<uint8_t>(type));
    for (const auto& [code, value] : options) out.u8(code).u8(value.size()).put(value);
    return udp(from, ciaddr, ciaddr == Ipv4{} ? kBroadcast : kGateway, 67, out.u8(255).bytes());
  }
};

// A REQUEST or DECLINE that names an address in option 50.
inline Dhcp naming(DhcpType type, Mac from, Ipv4 named) {
  return {.type = type, .from = from, .options = {{50, bytes_of(named.value)}}};
}

inline Buffer arp(uint16_t operation, Mac from, Ipv4 sender, Ipv4 target, Mac to = kEveryone) {
  Writer frame = ethernet(from, to, 0x0806);
  frame.u16(1).u16(0x0800).u8(6).u8(4).u16(operation);
  return frame.put(from.bytes).u32(sender.value).zeros(6).u32(target.value).take();
}

// `body` follows the checksum.
inline Buffer icmpv6(Mac mac, const Ipv6& from, Icmpv6Type type, Bytes body,
                     const Ipv6& to = kGatewayLinkLocal) {
  Writer message;
  message.u8(static_cast<uint8_t>(type)).zeros(3).put(body);
  message.patch(2, icmpv6_checksum(from, to, message.bytes()), 2);
  Writer frame = ethernet(mac, kGatewayMac, 0x86dd);
  frame.u32(0x6000'0000).u16(message.size()).u8(58).u8(255).put(from.bytes).put(to.bytes);
  return frame.put(message.bytes()).take();
}

inline Buffer solicit_router(Mac mac) {
  return icmpv6(mac, kLinkLocal, Icmpv6Type::router_solicitation,
                Writer().zeros(4).u8(1).u8(1).put(mac.bytes).bytes());
}

inline Buffer solicit_neighbour(Mac mac, const Ipv6& from, const Ipv6& target) {
  Ipv6 group = *parse_ipv6("ff02::1:ff00:0");
  std::ranges::copy(Bytes(target.bytes).last(3), group.bytes.end() - 3);
  return icmpv6(mac, from, Icmpv6Type::neighbour_solicitation, Writer().zeros(4).put(target.bytes).bytes(),
                group);
}

inline Buffer answer_solicitation(Mac mac) {
  return icmpv6(mac, kLinkLocal, Icmpv6Type::neighbour_advertisement,
                Writer().u32(0x4000'0000).put(kLinkLocal.bytes).bytes());
}

inline Buffer ping6(Mac mac, const Ipv6& from) {
  return icmpv6(mac, from, Icmpv6Type::echo_request, Buffer(100));
}

}  // namespace tidemesh::access::test
