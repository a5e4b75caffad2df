#pragma once

#include "linux/io/datagrams.hpp"
#include "linux/io/event_loop.hpp"
#include "linux/kernel/next_hops.hpp"

namespace tidemesh::os {

// Babel's UDP port. Holding it also keeps a second daemon out of the network namespace.
DatagramSocket bind_babel_port();

// Routine multicasts go to a second socket, which wakes nobody.
class MeshSocket {
 public:
  using Handler = std::function<void(Time arrived, const NextHop& from, const Ipv6& to, Bytes packet)>;

  MeshSocket(DatagramSocket& socket, EventLoop& loop, Netlink& netlink, NextHops& next_hops, Handler handler);

  void set_link(InterfaceId interface, const std::optional<MeshLink>& link);
  bool send(InterfaceId interface, const Ipv6& to, Bytes packet, Urgency urgency);
  // As Host::send_wrapped().
  bool send_wrapped(const NextHop& to, Bytes packet, bool v6);
  // Within Router::routine_wait(). It goes before the handlers, since an urgent packet may build on these.
  void read_routine() { read(routine_); }
  // The packets for which a socket had no room.
  uint32_t count_unread();

 private:
  void read(DatagramSocket& socket);
  void on_datagram(const Datagram& datagram);
  bool send_frame(const MeshLink& link, const Mac& mac, uint16_t type, Bytes packet);
  bool set_membership(int option, const MeshLink& link);

  DatagramSocket& urgent_;
  DatagramSocket routine_;
  DatagramSocket frames_;  // only sends
  EventLoop& loop_;
  Netlink& netlink_;
  NextHops& next_hops_;
  Handler handler_;
  uint32_t routine_read_ = 0;
  uint32_t unread_ = 0;
};

}  // namespace tidemesh::os
