#include "admin/uplink_echo.hpp"

#include "access/wire.hpp"

namespace tidemesh::admin {
namespace {

constexpr uint8_t kIcmp = 1;
constexpr uint8_t kTcp = 6;
constexpr uint8_t kSyn = 0x02;
constexpr uint8_t kReset = 0x04;
constexpr uint8_t kAck = 0x10;
constexpr uint16_t kDontFragment = 0x4000;
constexpr size_t kIpv4Header = 20;
constexpr size_t kIpv6Header = 40;
// A busy uplink is not a dead one, and Linux puts this type of service in its first queue.
constexpr uint8_t kLowDelay = 0x10;

constexpr uint8_t request_type(bool v4) { return v4 ? 8 : 128; }
constexpr uint8_t reply_type(bool v4) { return v4 ? 0 : 129; }

Buffer ip_packet(bool v4, const Prefix& from, const Prefix& to, uint8_t ttl, uint8_t protocol,
                 Bytes payload) {
  Writer packet;
  if (v4) {
    packet.u8(0x45).u8(kLowDelay).u16(kIpv4Header + payload.size()).u16(0).u16(kDontFragment);
    packet.u8(ttl).u8(protocol).u16(0);
    packet.u32(from.ipv4().value).u32(to.ipv4().value);
    packet.patch(10, access::checksum({packet.bytes()}), 2);
  } else {
    packet.u32(0x6000'0000 | kLowDelay << 20).u16(payload.size()).u8(protocol).u8(ttl);
    packet.put(from.bytes).put(to.bytes);
  }
  return packet.put(payload).take();
}

}  // namespace

Buffer encode(const UplinkPing& ping) {
  const UplinkEcho& echo = ping.echo;
  Writer icmp;
  icmp.u8(request_type(echo.v4)).u8(0).u16(0).u16(ping.identifier).u16(echo.round);
  icmp.u64(ping.tag).u64(echo.secret).u16(echo.subject);
  icmp.patch(2,
             echo.v4 ? access::checksum({icmp.bytes()})
                     : access::icmpv6_checksum({ping.from.bytes}, {ping.to.bytes}, icmp.bytes()),
             2);
  return ip_packet(echo.v4, ping.from, ping.to, ping.ttl, echo.v4 ? kIcmp : access::kIcmpv6, icmp.bytes());
}

Buffer encode(const UplinkKnock& knock) {
  Writer tcp;
  tcp.u16(knock.from_port).u16(knock.to_port).u32(knock.sequence).u32(0);
  tcp.u8(knock.reset ? 0x50 : 0xa0).u8(knock.reset ? kReset : kSyn).u16(0xffff).u32(0);
  if (!knock.reset) {
    // Some networks take a SYN with no options for a scan, so it has Linux's.
    tcp.u16(0x0204).u16(knock.to.v4 ? 1460 : 1440).u16(0x0402);   // the segment size, and SACK
    tcp.u16(0x080a).u32(knock.sequence).u32(0).u32(0x0103'0307);  // a timestamp, and the window's scale
  }
  // An IPv4 address is padded with zeros, which add nothing.
  tcp.patch(16,
            access::checksum(
                {knock.from.bytes, knock.to.bytes, Writer().u16(kTcp).u16(tcp.size()).bytes(), tcp.bytes()}),
            2);
  return ip_packet(knock.to.v4, knock.from, knock.to, kUsualTtl, kTcp, tcp.bytes());
}

std::optional<KnockAnswer> read_answer_to_knock(Bytes packet) {
  Reader reader(packet);
  const bool v4 = reader.u8() == 0x45;
  reader.take(v4 ? 8 : 5);
  const uint8_t protocol = reader.u8();
  reader.take(v4 ? 2 : 1);
  UplinkKnock back{.reset = true};
  for (Prefix* end : {&back.to, &back.from})
    *end = v4 ? Prefix::of(Ipv4{reader.u32()}, 32) : Prefix::of(Ipv6{reader.array<16>()}, 128);
  back.to_port = reader.u16();
  back.from_port = reader.u16();
  reader.u32();
  back.sequence = reader.u32();
  const uint16_t flags = reader.u16();
  if (!reader.ok() || protocol != kTcp || (flags & kAck) == 0) return std::nullopt;
  return KnockAnswer{(flags & (kSyn | kReset)) == kSyn, back};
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
