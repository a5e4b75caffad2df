#pragma once

#include "linux/datagrams.hpp"
#include "linux/event_loop.hpp"
#include "linux/next_hops.hpp"

namespace tidemesh::os {

// Babel's UDP port. Holding it also keeps a second daemon out of the network namespace.
DatagramSocket bind_babel_port();

// Three sockets share the port, so that each kind of packet can have its own rule for waking the daemon:
// unicast always does, a routine multicast never, and an urgent one unless the daemon is running late.
class MeshSocket {
 public:
  using Handler = std::function<void(Time arrived, const NextHop& from, const Ipv6& to, Bytes packet)>;

  MeshSocket(DatagramSocket& socket, EventLoop& loop, Netlink& netlink, NextHops& next_hops, Handler handler);

  void set_link(InterfaceId interface, const std::optional<MeshLink>& link);
  bool send(InterfaceId interface, const Ipv6& to, Bytes packet, Urgency urgency);
  // At least every kRoutineWait. It goes before the handlers, since a packet that wakes may build on these.
  void read_waiting();
  // While patient, urgent multicasts wait as routine ones do.
  void set_patient(bool patient);

 private:
  void read(DatagramSocket& socket);
  void on_datagram(const Datagram& datagram);
  void set_membership(int option, const MeshLink& link);

  DatagramSocket& unicast_;
  DatagramSocket urgent_;
  DatagramSocket routine_;
  bool patient_ = false;
  EventLoop& loop_;
  Netlink& netlink_;
  NextHops& next_hops_;
  Handler handler_;
};

}  // namespace tidemesh::os
