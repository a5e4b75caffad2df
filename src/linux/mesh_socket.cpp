#include "linux/mesh_socket.hpp"

#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <linux/pkt_sched.h>
#include <netinet/ip.h>

#include "access/wire.hpp"
#include "babel/wire.hpp"
#include "linux/bpf/wrapped.hpp"
#include "linux/io/faults.hpp"

namespace tidemesh::os {
namespace {

static_assert(bpf::kBabelPort == babel::kPort);
constexpr Mac kBabelGroupMac{{0x33, 0x33, 0, 0x01, 0, 0x06}};

sockaddr_in6 babel_at(const Ipv6& address) {
  return {.sin6_family = AF_INET6,
          .sin6_port = htons(babel::kPort),
          .sin6_addr = std::bit_cast<in6_addr>(address)};
}

void attach_filter(const Fd& socket, int option, std::vector<sock_filter> program) {
  set_option(socket, SOL_SOCKET, option, sock_fprog{static_cast<uint16_t>(program.size()), program.data()});
}

void accept_only(const Fd& socket, Urgency urgency) {
  const uint32_t routine = urgency == Urgency::routine ? UINT32_MAX : 0;
  attach_filter(socket, SO_ATTACH_FILTER,
                {BPF_STMT(BPF_LD | BPF_H | BPF_ABS, static_cast<uint32_t>(SKF_NET_OFF)),
                 BPF_STMT(BPF_ALU | BPF_RSH | BPF_K, 4),
                 BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, 0x600 | kRoutineTrafficClass, 0, 1),
                 BPF_STMT(BPF_RET | BPF_K, routine), BPF_STMT(BPF_RET | BPF_K, ~routine)});
}

// What the urgent socket would send, or that with a stamp.
Buffer in_ipv6(const Ipv6& from, const Ipv6& to, Bytes packet, bool wrapped) {
  const size_t length = 8 + packet.size();
  Writer udp;
  udp.u16(babel::kPort).u16(babel::kPort).u16(length);
  const uint16_t sum = access::checksum(
      {from.bytes, to.bytes, Writer().u32(length).u32(access::kUdp).bytes(), udp.bytes(), packet});
  Writer ip;
  ip.u32(0x6000'0000 | IPTOS_CLASS_CS6 << 20).u16(length + (wrapped ? bpf::kWrappingBytes : 0));
  ip.u8(wrapped ? uint8_t{IPPROTO_DSTOPTS} : access::kUdp).u8(1).put(from.bytes).put(to.bytes);
  if (wrapped) ip.u32(access::kUdp << 24 | bpf::kFraming6).u32(bpf::Wrapping::kStamped);
  return ip.put(udp.bytes()).u16(sum == 0 ? 0xffff : sum).put(packet).take();
}

// The neighbour's mesh_in takes the IPv6 packet out again.
Buffer in_stamped_ipv4(Bytes ipv6) {
  constexpr uint32_t kLinkLocal = 0xa9fe0101;
  constexpr uint16_t kDiscardPort = 9;  // on Babel's, other programs would take it for a malformed packet
  Writer before;
  before.u8(0x47).u8(IPTOS_CLASS_CS6).u16(bpf::kCarrierBytes + ipv6.size()).u32(IP_DF).u8(1).u8(access::kUdp);
  Writer after;
  after.u32(kLinkLocal).u32(bpf::kCarrierGroup).u32(bpf::kFraming4).u32(bpf::Wrapping::kStamped);
  const uint16_t sum = access::checksum({before.bytes(), after.bytes()});
  before.u16(sum).put(after.bytes()).u16(kDiscardPort).u16(kDiscardPort).u16(8 + ipv6.size()).u16(0);
  return before.put(ipv6).take();
}

}  // namespace

DatagramSocket bind_babel_port() {
  DatagramSocket socket(AF_INET6, SOCK_DGRAM);
  set_option(socket.fd(), IPPROTO_IPV6, IPV6_V6ONLY, 1);
  check(bind_to(socket.fd(), babel_at({})), "cannot take UDP port 6696 (is a Babel router running here?)");
  return socket;
}

MeshSocket::MeshSocket(DatagramSocket& socket, EventLoop& loop, Netlink& netlink, NextHops& next_hops,
                       Handler handler)
    : urgent_(socket),
      routine_(AF_INET6, SOCK_DGRAM),
      frames_(AF_PACKET, SOCK_DGRAM),
      loop_(loop),
      netlink_(netlink),
      next_hops_(next_hops),
      handler_(std::move(handler)) {
  set_option(routine_.fd(), IPPROTO_IPV6, IPV6_V6ONLY, 1);
  for (const DatagramSocket* each : {&urgent_, &routine_}) {
    const Fd& fd = each->fd();
    set_option(fd, SOL_SOCKET, SO_REUSEPORT, 1);
    set_option(fd, IPPROTO_IPV6, IPV6_RECVPKTINFO, 1);
    set_option(fd, IPPROTO_IPV6, kFlowInfo, 1);
    set_option(fd, IPPROTO_IPV6, IPV6_MULTICAST_LOOP, 0);
    set_option(fd, IPPROTO_IPV6, IPV6_UNICAST_HOPS, 1);
    set_option(fd, IPPROTO_IPV6, IPV6_TCLASS, each == &routine_ ? kRoutineTrafficClass : IPTOS_CLASS_CS6);
    set_option(fd, SOL_SOCKET, SO_PRIORITY, TC_PRIO_CONTROL);
    accept_only(fd, each == &routine_ ? Urgency::routine : Urgency::urgent);
  }
  set_option(frames_.fd(), SOL_SOCKET, SO_PRIORITY, TC_PRIO_CONTROL);
  check(bind_to(routine_.fd(), babel_at({})), "cannot share UDP port 6696");
  // Multicast is offered to both sockets, and unicast to the one that this picks: the first.
  attach_filter(routine_.fd(), SO_ATTACH_REUSEPORT_CBPF, {BPF_STMT(BPF_RET | BPF_K, 0)});
  loop.watch_packets(urgent_.fd(), [this] { read(urgent_); });
}

void MeshSocket::read(DatagramSocket& socket) {
  loop_.note_unread(socket.receive([&](const Datagram& datagram) {
    if (&socket == &routine_) ++routine_read_;
    on_datagram(datagram);
  }));
}

// Linux counts each routine packet as a drop of the urgent socket's, whose filter refuses it. So the rest can
// be told only while none is waiting.
uint32_t MeshSocket::count_unread() {
  const uint32_t unread = urgent_.dropped() - routine_read_;
  if (routine_.read_until() == kNever && static_cast<int32_t>(unread - unread_) > 0) unread_ = unread;
  return unread_;
}

// A socket hears every group that another has joined.
bool MeshSocket::set_membership(int option, const MeshLink& link) {
  const ipv6_mreq group{std::bit_cast<in6_addr>(babel::kAllRouters), static_cast<unsigned>(link.index)};
  return setsockopt(urgent_.fd().get(), IPPROTO_IPV6, option, &group, sizeof group) == 0;
}

void MeshSocket::set_link(InterfaceId interface, const std::optional<MeshLink>& link) {
  if (const auto& old = next_hops_.link(interface)) set_membership(IPV6_LEAVE_GROUP, *old);
  next_hops_.set_link(interface, link);
  const std::string subject = fmt::format("group {}", interface);
  report_fault(subject, "");
  if (!link) return;
  if (!set_membership(IPV6_JOIN_GROUP, *link))
    report_fault(subject, fmt::format("cannot join Babel's multicast group: {}", std::strerror(errno)));
  // Only permanent entries are exempt from the size limit of the kernel's neighbour table.
  if (link->mac) netlink_.queue(add_neighbour(link->index, babel::kAllRouters, kBabelGroupMac));
}

void MeshSocket::on_datagram(const Datagram& datagram) {
  const std::optional<InterfaceId> interface = next_hops_.interface_at(datagram.to.ipi6_ifindex);
  // RFC 8966 section 4.
  if (!interface || datagram.from.sin6_port != htons(babel::kPort) ||
      !IN6_IS_ADDR_LINKLOCAL(&datagram.from.sin6_addr))
    return;
  const NextHop from{*interface, std::bit_cast<Ipv6>(datagram.from.sin6_addr)};
  next_hops_.on_packet(datagram.arrived, datagram.flow & bpf::kLabelMask);
  handler_(datagram.arrived, from, std::bit_cast<Ipv6>(datagram.to.ipi6_addr), datagram.bytes);
}

// Past the kernel's table of neighbours.
bool MeshSocket::send_frame(const MeshLink& link, const Mac& mac, uint16_t type, Bytes packet) {
  sockaddr_ll address{
      .sll_family = AF_PACKET, .sll_protocol = htons(type), .sll_ifindex = link.index, .sll_halen = ETH_ALEN};
  std::ranges::copy(mac.bytes, address.sll_addr);
  return sendto(frames_.fd().get(), packet.data(), packet.size(), 0,
                reinterpret_cast<const sockaddr*>(&address), sizeof address) >= 0;
}

// No switch looks inside a tunnel that has no Ethernet header.
bool MeshSocket::send_wrapped(const NextHop& to, Bytes packet, bool v6) {
  const std::optional<MeshLink>& link = next_hops_.link(to.interface);
  const Mac mac = next_hops_.address_of(to).mac;
  if (!link || mac == Mac{}) return send(to.interface, to.address, packet, Urgency::urgent);
  const Buffer ipv6 = in_ipv6(link->address, to.address, packet, v6);
  return v6 ? send_frame(*link, mac, ETH_P_IPV6, ipv6)
            : send_frame(*link, mac, ETH_P_IP, in_stamped_ipv4(ipv6));
}

bool MeshSocket::send(InterfaceId interface, const Ipv6& to, Bytes packet, Urgency urgency) {
  const std::optional<MeshLink>& link = next_hops_.link(interface);
  if (!link) return false;
  if (to == babel::kAllRouters) {
    netlink_.flush();
  } else {
    const auto [by_kernel, by_frame] = next_hops_.prepare({interface, to});
    const bool sent =
        by_frame && send_frame(*link, *by_frame, ETH_P_IPV6, in_ipv6(link->address, to, packet, false));
    if (!by_kernel) return sent;  // it would ask for the address, and take anyone's word for it
  }
  const in6_pktinfo from{std::bit_cast<in6_addr>(link->address), static_cast<unsigned>(link->index)};
  return send_from((urgency == Urgency::routine ? routine_ : urgent_).fd(), from, babel_at(to), packet);
}

}  // namespace tidemesh::os
