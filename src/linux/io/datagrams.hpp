#pragma once

#include <netinet/in.h>

#include <functional>

#include "linux/io/system.hpp"

namespace tidemesh::os {

// From linux/in6.h, which cannot be included beside the C library's headers.
inline constexpr int kFlowInfo = 11;

struct Datagram {
  Bytes bytes;
  Time arrived;
  // These three are for IPv6 sockets.
  sockaddr_in6 from;
  in6_pktinfo to;
  uint32_t flow;  // the traffic class and the flow label, if the socket has kFlowInfo set
};

// A socket that is read in batches, with the time at which the kernel got each datagram.
class DatagramSocket {
 public:
  DatagramSocket(int domain, int type, int protocol = 0);

  const Fd& fd() const { return fd_; }
  // Reads a bounded number, so that a flood here cannot starve the other sockets. It gives the time since
  // which some may be unread, or kNever.
  Time receive(const std::function<void(const Datagram&)>& handle);
  // All that came before this has been read. It is kNever if nothing waits.
  Time read_until() const;
  // How many the kernel has dropped for want of room.
  uint32_t dropped() const;

 private:
  Fd fd_;
  Time emptied_ = now();
  Time last_arrived_ = emptied_;
};

// Sends from that interface and address. False if the kernel refused it.
bool send_from(const Fd& socket, const in6_pktinfo& from, const sockaddr_in6& to, Bytes bytes);
bool send_from(const Fd& socket, const in_pktinfo& from, const sockaddr_in& to, Bytes bytes);

}  // namespace tidemesh::os
