#include "admin/uplink_echo.hpp"

#include "access/wire.hpp"

namespace tidemesh::admin {
namespace {

constexpr uint8_t kIcmp = 1;
constexpr size_t kIpv4Header = 20;
constexpr size_t kIpv6Header = 40;
// A busy uplink is not a dead one, and Linux puts this type of service in its first queue.
constexpr uint8_t kLowDelay = 0x10;

constexpr uint8_t request_type(bool v4) { return v4 ? 8 : 128; }
constexpr uint8_t reply_type(bool v4) { return v4 ? 0 : 129; }

}  // namespace

Buffer encode(const UplinkPing& ping) {
  const UplinkEcho& echo = ping.echo;
  Writer icmp;
  icmp.u8(request_type(echo.v4)).u8(0).u16(0).u16(ping.identifier).u16(echo.round);
  icmp.u64(ping.tag).u64(echo.secret).u16(echo.subject);
  Writer packet;
  if (echo.v4) {
    icmp.patch(2, access::checksum({icmp.bytes()}), 2);
    packet.u8(0x45).u8(kLowDelay).u16(kIpv4Header + icmp.size()).u32(0).u8(ping.ttl).u8(kIcmp).u16(0);
    packet.u32(ping.from.ipv4().value).u32(ping.to.ipv4().value);
    packet.patch(10, access::checksum({packet.bytes()}), 2);
  } else {
    icmp.patch(2, access::icmpv6_checksum({ping.from.bytes}, {ping.to.bytes}, icmp.bytes()), 2);
    packet.u32(0x6000'0000 | kLowDelay << 20).u16(icmp.size()).u8(access::kIcmpv6).u8(ping.ttl);
    packet.put(ping.from.bytes).put(ping.to.bytes);
  }
  return packet.put(icmp.bytes()).take();
}

std::optional<UplinkEcho> read_uplink_echo(Bytes packet) {
  Reader reader(packet);
  const uint8_t first = reader.u8();
  UplinkEcho echo{.v4 = first >> 4 == 4};
  reader.take(std::max(kIpv4Header, echo.v4 ? size_t{4} * (first & 0x0f) : kIpv6Header) - 1);
  const bool is_reply = reader.u8() == reply_type(echo.v4);
  reader.take(5);  // the code, the checksum and the identifier
  echo.round = reader.u16();
  reader.u64();  // the tag
  echo.secret = reader.u64();
  echo.subject = reader.u16();
  return reader.ok() && is_reply ? std::optional(echo) : std::nullopt;
}

}  // namespace tidemesh::admin
