#include "world/wire.hpp"

#include <boost/endian/conversion.hpp>

namespace tidemesh::lab {
namespace {

using boost::endian::load_big_u16;
using boost::endian::load_big_u32;
using boost::endian::store_big_u16;
using boost::endian::store_big_u32;

constexpr uint16_t kTypeIpv4 = 0x0800;
constexpr uint16_t kTypeArp = 0x0806;
constexpr uint16_t kTypeIpv6 = 0x86dd;
constexpr uint64_t kArpForIpv4 = 0x000108000604;  // hardware and protocol types, and their lengths
constexpr size_t kIpv4Header = 20;
constexpr size_t kIpv6Header = 40;
constexpr size_t kUdpHeader = 8;
constexpr uint8_t kDestinationOptions = 60;
constexpr uint8_t kWrappingOption4 = 158;
constexpr uint8_t kWrappingOption6 = 0x1e;
constexpr size_t kFraming = 4;
constexpr size_t kDetourOption = 24;

template <class Address>
Address load(const uint8_t* at) {
  Address address;
  std::copy_n(at, address.bytes.size(), address.bytes.begin());
  return address;
}

// RFC 1071.
uint16_t checksum(Bytes bytes, uint32_t sum = 0) {
  for (size_t i = 0; i + 1 < bytes.size(); i += 2) sum += load_big_u16(&bytes[i]);
  if (bytes.size() % 2 != 0) sum += bytes.back() << 8;
  while (sum > 0xffff) sum = (sum & 0xffff) + (sum >> 16);
  return ~sum;
}

// Of the last `length` bytes of the frame, with the pseudo-header.
uint16_t transport_checksum(Bytes frame, bool v6, Protocol protocol, size_t length) {
  // In both families the addresses end the header, so they and the payload are one run of bytes.
  return checksum(frame.last(length + (v6 ? 32 : 8)), static_cast<uint32_t>(protocol) + length);
}

// The last `length` bytes are left zero, for the payload.
Buffer ip_frame(const Packet& header, Protocol protocol, size_t length) {
  Buffer frame(kEthernetHeader + (header.v6 ? kIpv6Header : kIpv4Header) + length);
  readdress(frame, header.to, header.from);
  store_big_u16(&frame[12], header.v6 ? kTypeIpv6 : kTypeIpv4);
  uint8_t* ip = &frame[kEthernetHeader];
  if (header.v6) {
    store_big_u16(ip, 0x6000 | header.traffic_class << 4);
    store_big_u16(ip + 4, length);
    ip[6] = static_cast<uint8_t>(protocol);
    std::ranges::copy(header.source6.bytes, ip + 8);
    std::ranges::copy(header.destination6.bytes, ip + 24);
  } else {
    ip[0] = 0x45;
    ip[1] = header.traffic_class;
    store_big_u16(ip + 2, kIpv4Header + length);
    ip[9] = static_cast<uint8_t>(protocol);
    store_big_u32(ip + 12, header.source.value);
    store_big_u32(ip + 16, header.destination.value);
  }
  set_ttl(frame, header.v6, header.ttl);
  return frame;
}

}  // namespace

Mac destination_of(Bytes frame) { return load<Mac>(frame.data()); }

void readdress(Buffer& frame, Mac to, Mac from) {
  std::ranges::copy(from.bytes, std::ranges::copy(to.bytes, frame.begin()).out);
}

void set_ttl(Buffer& frame, bool v6, uint8_t ttl) {
  uint8_t* ip = &frame[kEthernetHeader];
  ip[v6 ? 7 : 8] = ttl;
  if (v6) return;
  store_big_u16(ip + 10, 0);
  store_big_u16(ip + 10, checksum({ip, (ip[0] & 0xfU) * 4}));
}

std::optional<Packet> parse_packet(Bytes frame) {
  if (frame.size() < kEthernetHeader + kIpv4Header) return std::nullopt;
  const uint16_t type = load_big_u16(&frame[12]);
  const Bytes ip = frame.subspan(kEthernetHeader);
  Packet packet{.to = load<Mac>(frame.data()), .from = load<Mac>(&frame[6]), .v6 = type == kTypeIpv6};
  size_t header = kIpv6Header;
  size_t total = 0;
  if (type == kTypeIpv4) {
    header = (ip[0] & 0xf) * 4;
    total = load_big_u16(&ip[2]);
    packet.traffic_class = ip[1];
    packet.ttl = ip[8];
    packet.protocol = Protocol{ip[9]};
    packet.source = {load_big_u32(&ip[12])};
    packet.destination = {load_big_u32(&ip[16])};
  } else if (packet.v6 && ip.size() >= kIpv6Header) {
    total = kIpv6Header + load_big_u16(&ip[4]);
    packet.protocol = Protocol{ip[6]};
    packet.ttl = ip[7];
    packet.traffic_class = load_big_u16(ip.data()) >> 4;
    packet.source6 = load<Ipv6>(&ip[8]);
    packet.destination6 = load<Ipv6>(&ip[24]);
    if (packet.folded()) packet.tag = load_big_u16(&ip[2]);
    while (packet.protocol == Protocol{kDestinationOptions} && ip.size() >= header + kFraming &&
           ip[header + 2] == kWrappingOption6) {
      packet.protocol = Protocol{ip[header]};
      header += size_t{8} * (ip[header + 1] + 1);
    }
  }
  if (total < header || total > ip.size()) return std::nullopt;
  packet.payload = ip.subspan(header, total - header);
  size_t option = packet.v6 ? kIpv6Header : kIpv4Header;
  if (header <= option || (!packet.v6 && ip[option] != kWrappingOption4)) return packet;
  if ((packet.v6 ? ip[option + 3] + kFraming : ip[option + 1]) == kDetourOption) {
    packet.detour = ip.subspan(option + kFraming, kDetourOption - kFraming);
    option += kDetourOption;
  }
  if (header <= option) return packet;
  packet.wrapping = ip.first(header).subspan(option + kFraming);
  packet.tag = load_big_u16(&ip[packet.v6 ? 2 : option + 2]);
  return packet;
}

Buffer unfold(Packet& packet, const std::optional<Prefix>& pool) {
  if (!packet.folded()) return {packet.wrapping.begin(), packet.wrapping.end()};
  const uint32_t start = load_big_u32(pool.value().bytes.data());
  const uint32_t named = (packet.source6.bytes[0] >> 4 == 0xe ? 1 : 0) << 28;
  const uint32_t word = (load_big_u32(packet.destination6.bytes.data()) ^ start) | named;
  store_big_u32(packet.destination6.bytes.data(), start);
  return Writer().u32(word).take();
}

bool has_right_checksums(Bytes frame) {
  const std::optional<Packet> packet = parse_packet(frame);
  if (!packet) return true;
  const Bytes payload = packet->payload;
  const Bytes header(&frame[kEthernetHeader], payload.data());
  if (!packet->v6 && checksum(header) != 0) return false;
  if (packet->protocol == Protocol::icmp) return checksum(payload) == 0;
  const bool unsummed = parse_udp(*packet) && load_big_u16(&payload[6]) == 0;
  const Bytes addresses = packet->v6 ? header.subspan(8, 32) : header.subspan(12, 8);
  const uint32_t pseudo_header =
      (checksum(addresses) ^ 0xffff) + static_cast<uint32_t>(packet->protocol) + payload.size();
  return unsummed || checksum(payload, pseudo_header) == 0;
}

std::optional<Udp> parse_udp(const Packet& packet) {
  const Bytes udp = packet.payload;
  if (packet.protocol != Protocol::udp || udp.size() < kUdpHeader) return std::nullopt;
  return Udp{load_big_u16(udp.data()), load_big_u16(&udp[2]), udp.subspan(kUdpHeader)};
}

std::optional<Arp> parse_arp(Bytes frame) {
  Reader in(frame);
  in.take(12);
  if (in.u16() != kTypeArp || in.number(6) != kArpForIpv4) return std::nullopt;
  const Arp arp{in.u16() == 2, {in.array<6>()}, {in.u32()}, {in.array<6>()}, {in.u32()}};
  return in.ok() ? std::optional(arp) : std::nullopt;
}

Buffer udp_frame(const Packet& header, const Udp& udp, bool with_checksum) {
  const size_t length = kUdpHeader + udp.payload.size();
  Buffer frame = ip_frame(header, Protocol::udp, length);
  uint8_t* out = &frame[frame.size() - length];
  store_big_u16(out, udp.source_port);
  store_big_u16(out + 2, udp.destination_port);
  store_big_u16(out + 4, length);
  std::ranges::copy(udp.payload, out + kUdpHeader);
  if (with_checksum) {
    const uint16_t sum = transport_checksum(frame, header.v6, Protocol::udp, length);
    store_big_u16(out + 6, sum == 0 ? 0xffff : sum);
  }
  return frame;
}

Buffer icmp_frame(const Packet& header, Bytes message) {
  const size_t length = message.size();
  Buffer frame = ip_frame(header, header.v6 ? Protocol::icmp6 : Protocol::icmp, length);
  uint8_t* out = &frame[frame.size() - length];
  std::ranges::copy(message, out);
  store_big_u16(out + 2, 0);
  store_big_u16(out + 2, header.v6 ? transport_checksum(frame, true, Protocol::icmp6, length)
                                   : checksum({out, length}));
  return frame;
}

Buffer tcp_frame(const Packet& header, Bytes segment) {
  Buffer frame = ip_frame(header, Protocol::tcp, segment.size());
  uint8_t* out = &frame[frame.size() - segment.size()];
  std::ranges::copy(segment, out);
  store_big_u16(out + 16, 0);
  store_big_u16(out + 16, transport_checksum(frame, header.v6, Protocol::tcp, segment.size()));
  return frame;
}

std::optional<Buffer> echo_reply(const Packet& packet) {
  const auto [request, reply] = packet.v6 ? std::pair(128, 129) : std::pair(8, 0);
  if (packet.protocol != (packet.v6 ? Protocol::icmp6 : Protocol::icmp) || packet.payload.size() < 8 ||
      packet.payload[0] != request)
    return std::nullopt;
  Buffer message(packet.payload.begin(), packet.payload.end());
  message[0] = reply;
  return icmp_frame({packet.from, packet.to, packet.v6, packet.destination, packet.source,
                     packet.destination6, packet.source6},
                    message);
}

Buffer layer2_update(Mac phone) {
  return Writer().number(0xffffffffffff, 6).put(phone.bytes).u16(6).number(0x0001af810102, 6).take();
}

Buffer arp_frame(Mac to, const Arp& arp) {
  Writer out;
  out.put(to.bytes).put(arp.sender_mac.bytes).u16(kTypeArp).number(kArpForIpv4, 6).u16(arp.reply ? 2 : 1);
  out.put(arp.sender_mac.bytes).u32(arp.sender.value).put(arp.target_mac.bytes).u32(arp.target.value);
  return out.take();
}

}  // namespace tidemesh::lab
