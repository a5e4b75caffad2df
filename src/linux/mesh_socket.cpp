#include "linux/mesh_socket.hpp"

#include <linux/pkt_sched.h>
#include <netinet/ip.h>

namespace tidemesh::os {
namespace {

constexpr Ipv6 kBabelGroup{{0xff, 0x02, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0x01, 0, 0x06}};
constexpr Mac kBabelGroupMac{{0x33, 0x33, 0, 0x01, 0, 0x06}};

sockaddr_in6 babel_at(const Ipv6& address) {
  return {.sin6_family = AF_INET6,
          .sin6_port = htons(bpf::kBabelPort),
          .sin6_addr = std::bit_cast<in6_addr>(address)};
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
    : socket_(socket), netlink_(netlink), next_hops_(next_hops), handler_(std::move(handler)) {
  const Fd& fd = socket_.fd();
  set_option(fd, IPPROTO_IPV6, IPV6_RECVPKTINFO, 1);
  set_option(fd, IPPROTO_IPV6, IPV6_MULTICAST_LOOP, 0);
  set_option(fd, IPPROTO_IPV6, IPV6_UNICAST_HOPS, 1);
  set_option(fd, IPPROTO_IPV6, IPV6_TCLASS, IPTOS_CLASS_CS6);
  set_option(fd, SOL_SOCKET, SO_PRIORITY, TC_PRIO_CONTROL);
  loop.watch(fd, [this] { socket_.receive([this](const Datagram& datagram) { on_datagram(datagram); }); });
}

void MeshSocket::set_membership(int option, const MeshLink& link) {
  const ipv6_mreq group{std::bit_cast<in6_addr>(kBabelGroup), static_cast<unsigned>(link.index)};
  if (setsockopt(socket_.fd().get(), IPPROTO_IPV6, option, &group, sizeof group) < 0 &&
      option == IPV6_JOIN_GROUP) {
    log("cannot join Babel's multicast group: {}", std::strerror(errno));
  }
}

void MeshSocket::set_link(InterfaceId interface, const std::optional<MeshLink>& link) {
  if (const auto& old = next_hops_.link(interface)) set_membership(IPV6_LEAVE_GROUP, *old);
  next_hops_.set_link(interface, link);
  if (!link) return;
  set_membership(IPV6_JOIN_GROUP, *link);
  // Only permanent entries are exempt from the size limit of the kernel's neighbour table.
  if (link->mac) netlink_.queue(add_neighbour(link->index, kBabelGroup, kBabelGroupMac));
}

void MeshSocket::on_datagram(const Datagram& datagram) {
  const std::optional<InterfaceId> interface = next_hops_.interface_at(datagram.to.ipi6_ifindex);
  // RFC 8966 section 4.
  if (!interface || datagram.from.sin6_port != htons(bpf::kBabelPort) ||
      !IN6_IS_ADDR_LINKLOCAL(&datagram.from.sin6_addr))
    return;
  const NextHop from{*interface, std::bit_cast<Ipv6>(datagram.from.sin6_addr)};
  next_hops_.on_heard(from, datagram.arrived);
  handler_(datagram.arrived, from, std::bit_cast<Ipv6>(datagram.to.ipi6_addr), datagram.bytes);
}

bool MeshSocket::send(InterfaceId interface, const Ipv6& to, Bytes packet) {
  const std::optional<MeshLink>& link = next_hops_.link(interface);
  if (!link) return false;
  if (to != kBabelGroup) next_hops_.prepare({interface, to});
  netlink_.flush();
  const in6_pktinfo from{std::bit_cast<in6_addr>(link->address), static_cast<unsigned>(link->index)};
  return send_from(socket_.fd(), from, babel_at(to), packet);
}

}  // namespace tidemesh::os
