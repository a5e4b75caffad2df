#include "linux/access_socket.hpp"

#include <linux/if_ether.h>
#include <linux/if_packet.h>

namespace tidemesh::os {

AccessSocket::AccessSocket(EventLoop& loop, const Fd& filter, std::function<void(const Datagram&)> handler)
    : socket_(AF_PACKET, SOCK_RAW), handler_(std::move(handler)) {
  set_option(socket_.fd(), SOL_SOCKET, SO_ATTACH_BPF, filter.get());
  set_option(socket_.fd(), SOL_PACKET, PACKET_IGNORE_OUTGOING, 1);
  loop.watch_packets(socket_.fd(), [this, &loop] { loop.note_unread(socket_.receive(handler_)); });
}

void AccessSocket::set_link(int index) {
  if (std::exchange(link_, index) == index || index == 0) return;
  // Only a socket for every protocol sees a frame before the guard drops it.
  const sockaddr_ll address{.sll_family = AF_PACKET, .sll_protocol = htons(ETH_P_ALL), .sll_ifindex = index};
  if (bind_to(socket_.fd(), address) < 0) link_ = 0;
}

bool AccessSocket::send(Bytes frame) {
  return link_ != 0 && ::send(socket_.fd().get(), frame.data(), frame.size(), 0) >= 0;
}

}  // namespace tidemesh::os
