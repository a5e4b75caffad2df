#pragma once

#include <optional>

#include "base/address.hpp"
#include "base/bytes.hpp"

// The lab's own Ethernet, ARP, IP and UDP. It shares nothing with the router, so their mistakes cannot agree.
namespace tidemesh::lab {

inline constexpr Mac kBroadcastMac{{0xff, 0xff, 0xff, 0xff, 0xff, 0xff}};
inline constexpr Ipv4 kBroadcastIpv4{0xffffffff};
inline constexpr size_t kEthernetHeader = 14;

enum class Protocol : uint8_t { icmp = 1, tcp = 6, udp = 17, icmp6 = 58 };

// Values of the last two bits of a traffic class (RFC 3168).
inline constexpr uint8_t kEcnCapable = 2;
inline constexpr uint8_t kCongestionMark = 3;

// An IP packet in an Ethernet frame.
struct Packet {
  Mac to;
  Mac from;
  bool v6 = false;
  Ipv4 source;
  Ipv4 destination;
  Ipv6 source6;
  Ipv6 destination6;
  Protocol protocol = Protocol::udp;
  uint8_t ttl = 64;
  uint8_t traffic_class = 0;
  Bytes payload;
  Bytes detour;      // what follows the framing of a detour's option, which comes before the next
  Bytes wrapping;    // what follows the framing of the routers' own option, if it has one
  uint16_t tag = 0;  // that goes with the wrapping: a stamp's version, or a phone's name

  // IPv6 that never leaves its link, as all routing traffic is.
  bool link_scoped() const { return v6 && destination6.bytes[0] >= 0xfe && !folded(); }
  // Its wrapping is in its header, as linux/bpf/folding.hpp has it.
  bool folded() const { return v6 && (source6.bytes[0] >> 4 == 0xd || source6.bytes[0] >> 4 == 0xe); }
  uint8_t ecn() const { return traffic_class & kCongestionMark; }
};

// The words of its wrapping. One that is folded gets its true destination back, by the pool's IPv6 prefix.
Buffer unfold(Packet& packet, const std::optional<Prefix>& pool);

struct Udp {
  uint16_t source_port = 0;
  uint16_t destination_port = 0;
  Bytes payload;
};

struct Arp {
  bool reply = false;
  Mac sender_mac;
  Ipv4 sender;
  Mac target_mac;
  Ipv4 target;
};

// The frame must hold a whole Ethernet header.
Mac destination_of(Bytes frame);
void readdress(Buffer& frame, Mac to, Mac from);
void set_ttl(Buffer& frame, bool v6, uint8_t ttl);

std::optional<Packet> parse_packet(Bytes frame);
// True of a frame that is not IP. A fragment's are wrong.
bool has_right_checksums(Bytes frame);
std::optional<Udp> parse_udp(const Packet& packet);
std::optional<Arp> parse_arp(Bytes frame);

// These three take the addresses from `header`, and ignore its protocol and payload.
Buffer udp_frame(const Packet& header, const Udp& udp, bool with_checksum = true);
Buffer icmp_frame(const Packet& header, Bytes message);  // fills in the message's checksum
Buffer tcp_frame(const Packet& header, Bytes segment);   // fills in the segment's checksum
Buffer arp_frame(Mac to, const Arp& arp);
Buffer layer2_update(Mac phone);
// Nothing unless the packet is a ping.
std::optional<Buffer> echo_reply(const Packet& packet);

}  // namespace tidemesh::lab
