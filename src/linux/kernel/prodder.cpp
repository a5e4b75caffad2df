#include "linux/kernel/prodder.hpp"

#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <netinet/in.h>

#include "access/wire.hpp"

namespace tidemesh::os {
namespace {

constexpr size_t kSegmentBytes = 20;

Buffer empty_segment(Bytes pseudo_header, uint32_t ports, uint32_t sequence) {
  constexpr uint16_t kFiveWordsAndAck = 0x5010;
  Writer tcp;
  tcp.u16(ports).u16(ports >> 16).u32(sequence).u32(0).u16(kFiveWordsAndAck).zeros(6);
  tcp.patch(16, access::checksum({pseudo_header, tcp.bytes()}), 2);
  return tcp.take();
}

Buffer prod_in_ipv4(Ipv4 phone, const TcpEnds& ends, uint32_t sequence) {
  const Buffer pseudo_header = access::pseudo_header(ends.peer, phone, IPPROTO_TCP, kSegmentBytes);
  return access::ipv4_header(ends.peer, phone, IPPROTO_TCP, kSegmentBytes)
      .put(empty_segment(pseudo_header, ends.ports, sequence))
      .take();
}

Buffer prod_in_ipv6(uint64_t subnet, const TcpEnds6& ends, uint32_t sequence) {
  const Buffer addresses = Writer().put(ends.peer.bytes).u64(subnet).u64(ends.interface).take();
  const Buffer pseudo_header = Writer().put(addresses).u32(kSegmentBytes).u32(IPPROTO_TCP).take();
  Writer packet;
  packet.u32(6U << 28).u16(kSegmentBytes).u8(IPPROTO_TCP).u8(64).put(addresses);
  return packet.put(empty_segment(pseudo_header, ends.ports, sequence)).take();
}

// A router's own outbound address is in the gateway's.
uint64_t subnet_of(const bpf::Tables& tables, Ipv4 owner) {
  const uint32_t index = owner.value - tables.pool;
  return tables.pool6 + (index < tables.size ? index : 1);
}

}  // namespace

Prodder::Prodder(Programs& programs) : programs_(programs), socket_(open_socket(AF_PACKET, SOCK_DGRAM, 0)) {}

void Prodder::prod(Ipv4 phone, const Flow& connection) {
  const sockaddr_ll hub{.sll_family = AF_PACKET,
                        .sll_protocol = htons(connection.ends ? ETH_P_IP : ETH_P_IPV6),
                        .sll_ifindex = static_cast<int>(std::atomic_ref(programs_.tables().hub).load()),
                        .sll_halen = ETH_ALEN};
  // No window holds both.
  for (const uint32_t sequence : {0U, 1U << 31}) {
    const Buffer packet = connection.ends ? prod_in_ipv4(phone, *connection.ends, sequence)
                                          : prod_in_ipv6(subnet_of(programs_.tables(), phone),
                                                         connection.ends6.value(), sequence);
    sendto(socket_.get(), packet.data(), packet.size(), 0, reinterpret_cast<const sockaddr*>(&hub),
           sizeof hub);
  }
}

}  // namespace tidemesh::os
