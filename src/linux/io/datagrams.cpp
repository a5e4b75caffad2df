#include "linux/io/datagrams.hpp"

#include <linux/sock_diag.h>
#include <poll.h>

#include <climits>
#include <cstring>

namespace tidemesh::os {
namespace {

constexpr int kBatch = 8;
constexpr int kBatchesAtOnce = 32;
constexpr size_t kMostNested = 4;

struct Slot {
  sockaddr_in6 from;
  iovec vector;
  alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(timespec)) + CMSG_SPACE(sizeof(in6_pktinfo)) +
                                           CMSG_SPACE(sizeof(uint32_t))> control;
};

struct Batch {
  std::array<mmsghdr, kBatch> headers;
  std::array<Slot, kBatch> slots;
  int unchanged = 0;                                     // by the last read
  std::array<std::array<uint8_t, 9216>, kBatch> frames;  // jumbo, so most of their pages are never touched

  int read(const Fd& socket) {
    for (int i = 0; i < kBatch - unchanged; ++i) {
      Slot& slot = slots[i];
      slot.vector = {frames[i].data(), frames[i].size()};
      msghdr& header = headers[i].msg_hdr;
      header.msg_name = &slot.from;
      header.msg_namelen = sizeof slot.from;
      header.msg_iov = &slot.vector;
      header.msg_iovlen = 1;
      header.msg_control = slot.control.data();
      header.msg_controllen = slot.control.size();
    }
    const int count = std::max(0, recvmmsg(socket.get(), headers.data(), kBatch, 0, nullptr));
    unchanged = kBatch - count;
    return count;
  }
};

#pragma GCC diagnostic push
#pragma GCC diagnostic ignored "-Wsign-compare"  // in musl's CMSG_NXTHDR
template <typename T>
T ancillary(msghdr& header, int level, int type) {
  T value{};
  for (cmsghdr* part = CMSG_FIRSTHDR(&header); part != nullptr; part = CMSG_NXTHDR(&header, part)) {
    if (part->cmsg_level == level && part->cmsg_type == type)
      std::memcpy(&value, CMSG_DATA(part), sizeof value);
  }
  return value;
}
#pragma GCC diagnostic pop

template <typename From, typename To>
bool send_with(const Fd& socket, int level, int type, const From& from, To to, Bytes bytes) {
  alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof from)> control{};
  iovec vector{const_cast<uint8_t*>(bytes.data()), bytes.size()};
  msghdr header{};
  header.msg_name = &to;
  header.msg_namelen = sizeof to;
  header.msg_iov = &vector;
  header.msg_iovlen = 1;
  header.msg_control = control.data();
  header.msg_controllen = control.size();
  auto* part = reinterpret_cast<cmsghdr*>(control.data());
  part->cmsg_level = level;
  part->cmsg_type = type;
  part->cmsg_len = CMSG_LEN(sizeof from);
  std::memcpy(CMSG_DATA(part), &from, sizeof from);
  return sendmsg(socket.get(), &header, 0) >= 0;
}

// A frame counts against its socket until it leaves, so one radio that cannot send would use up the room of
// every other interface and bridge port. The limit of its own queue is bound enough, as for forwarded frames.
void lift_send_limit(const Fd& socket) {
  const int bytes = INT_MAX / 2;
  // In a user namespace, net.core.wmem_max is the most that can be had.
  if (setsockopt(socket.get(), SOL_SOCKET, SO_SNDBUFFORCE, &bytes, sizeof bytes) < 0)
    set_option(socket, SOL_SOCKET, SO_SNDBUF, bytes);
}

}  // namespace

DatagramSocket::DatagramSocket(int domain, int type, int protocol)
    : fd_(open_socket(domain, type, protocol)) {
  set_option(fd_, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  if (domain != AF_UNIX) lift_send_limit(fd_);
}

Time DatagramSocket::receive(const std::function<void(const Datagram&)>& handle) {
  using std::chrono::nanoseconds;
  // Sockets share these. A handler may read another socket, as a replay does, so each depth has its own.
  static std::array<Batch, kMostNested> batches;
  static size_t depth = 0;
  Batch& batch = batches.at(depth++);
  const std::unique_ptr<size_t, void (*)(size_t*)> leave(&depth, [](size_t* each) { --*each; });
  for (int round = 0; round < kBatchesAtOnce; ++round) {
    const Time before = now();
    const int count = batch.read(fd_);
    const nanoseconds wall = std::chrono::system_clock::now().time_since_epoch();
    const Time read_at = now();
    for (int i = 0; i < count; ++i) {
      msghdr& header = batch.headers[i].msg_hdr;
      const auto stamp = ancillary<timespec>(header, SOL_SOCKET, SCM_TIMESTAMPNS);
      const auto age =
          std::chrono::duration_cast<Duration>(wall - Seconds(stamp.tv_sec) - nanoseconds(stamp.tv_nsec));
      // The stamp is wall time, which may have been set since.
      last_arrived_ = std::clamp(read_at - age, emptied_, read_at);
      handle({.bytes = Bytes(batch.frames[i]).first(batch.headers[i].msg_len),
              .arrived = last_arrived_,
              .from = batch.slots[i].from,
              .to = ancillary<in6_pktinfo>(header, IPPROTO_IPV6, IPV6_PKTINFO),
              .flow = ntohl(ancillary<uint32_t>(header, IPPROTO_IPV6, kFlowInfo))});
    }
    if (count < kBatch) {
      emptied_ = before;
      return kNever;
    }
  }
  return last_arrived_;
}

Time DatagramSocket::read_until() const {
  pollfd input{.fd = fd_.get(), .events = POLLIN, .revents = 0};
  const bool empty = ::poll(&input, 1, 0) >= 0 && (input.revents & POLLIN) == 0;
  return empty ? kNever : std::max(emptied_, last_arrived_);
}

uint32_t DatagramSocket::dropped() const {
  std::array<uint32_t, SK_MEMINFO_VARS> figures{};
  socklen_t size = sizeof figures;
  getsockopt(fd_.get(), SOL_SOCKET, SO_MEMINFO, figures.data(), &size);
  return figures[SK_MEMINFO_DROPS];
}

bool send_from(const Fd& socket, const in6_pktinfo& from, const sockaddr_in6& to, Bytes bytes) {
  return send_with(socket, IPPROTO_IPV6, IPV6_PKTINFO, from, to, bytes);
}

bool send_from(const Fd& socket, const in_pktinfo& from, const sockaddr_in& to, Bytes bytes) {
  return send_with(socket, IPPROTO_IP, IP_PKTINFO, from, to, bytes);
}

}  // namespace tidemesh::os
