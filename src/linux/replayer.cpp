#include "linux/replayer.hpp"

#include <linux/if_ether.h>
#include <linux/if_packet.h>

#include "linux/io/offloads.hpp"

namespace tidemesh::os {
namespace {

// A busy daemon wakes for nearly every copy, and a read at each wake would be a system call for each.
constexpr uint32_t kBatch = 24;
constexpr Duration kLongestUnread = 200ms;
// A full socket drops the newest copies, which are the ones that a replay needs.
constexpr Duration kBusyLook = 50ms;

constexpr size_t kIpv4Destination = 16;
constexpr size_t kIpv6Destination = 24;

}  // namespace

Replayer::Replayer(Kernel& kernel) : kernel_(kernel), socket_(AF_PACKET, SOCK_RAW) {
  set_option(socket_.fd(), SOL_SOCKET, SO_ATTACH_BPF, kernel.programs.delivery_filter().get());
  set_option(socket_.fd(), SOL_PACKET, PACKET_VNET_HDR, 1);
}

void Replayer::set_link(int index) {
  if (std::exchange(link_, index) == index || index == 0) return;
  const sockaddr_ll address{.sll_family = AF_PACKET, .sll_protocol = htons(ETH_P_ALL), .sll_ifindex = index};
  if (bind_to(socket_.fd(), address) < 0) link_ = 0;
}

Time Replayer::poll(Time now) {
  const uint32_t copied = std::atomic_ref(kernel_.programs.tables().copied).load();
  if (copied - copied_ >= kBatch) busy_until_ = now + kLongestUnread;
  if (copied - copied_ >= kBatch || (copied != copied_ && now >= read_at_ + kLongestUnread)) {
    copied_ = copied;
    read_at_ = now;
    read();
  }
  copies_.expire(now);
  return now < busy_until_ ? now + kBusyLook : kNever;
}

void Replayer::read() {
  socket_.receive([this](const Datagram& copy) {
    Reader in(copy.bytes);
    in.take(sizeof(Offloads));
    const Mac phone{in.array<ETH_ALEN>()};
    in.take(ETH_ALEN);
    const bool v6 = in.u16() == ETH_P_IPV6;
    in.take(v6 ? kIpv6Destination : kIpv4Destination);
    const std::optional<Ipv4> address = v6 ? kernel_.pool.address_of(Ipv6{in.array<16>()}) : Ipv4{in.u32()};
    if (in.ok() && address) copies_.add(copy.arrived, phone, *address, copy.bytes);
  });
}

size_t Replayer::replay(const Departure& departure, const NextHop& via) {
  read();
  const std::optional<MeshLink>& link = kernel_.next_hops.link(via.interface);
  const bpf::Hop& hop = kernel_.programs.tables().hops[kernel_.next_hops.place(via)];
  if (!link || hop.interface == 0) return 0;
  size_t sent = 0;
  for (Buffer& copy : copies_.take(departure, last_heard(departure.address)))
    sent += send(std::move(copy), *link, hop);
  return sent;
}

bool Replayer::send(Buffer copy, const MeshLink& link, const bpf::Hop& hop) {
  const auto frame = copy.begin() + sizeof(Offloads);
  sockaddr_ll to{.sll_family = AF_PACKET, .sll_ifindex = link.index};
  std::memcpy(&to.sll_protocol, &frame[sizeof hop.macs], sizeof to.sll_protocol);
  Offloads offloads{};
  std::memcpy(&offloads, copy.data(), sizeof offloads);
  offloads.header_length = 0;  // a hint, which the kernel can do without
  if (link.mac) {
    std::ranges::copy(hop.macs, frame);
  } else {
    copy.erase(frame, frame + ETH_HLEN);
    offloads.checksum_start -= ETH_HLEN;
  }
  std::memcpy(copy.data(), &offloads, sizeof offloads);
  return sendto(socket_.fd().get(), copy.data(), copy.size(), 0, reinterpret_cast<const sockaddr*>(&to),
                sizeof to) >= 0;
}

}  // namespace tidemesh::os
