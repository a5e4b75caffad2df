#include "procs/kernel_tcp.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include "tcp/segment.hpp"
#include "world/downloads.hpp"

namespace tidemesh::lab::procs {
namespace {

constexpr Ipv4 kPhoneIpv4{kInternetIpv4.value + 1};
constexpr Mac kInsideMac = numbered_mac(5, 1);
constexpr int kTimestampBytes = 12;
constexpr std::string_view kCongestionControl = "cubic";
constexpr size_t kChunk = 65536;

Ipv4 own_address(Socket::End end) { return end == Socket::End::host ? kInternetIpv4 : kPhoneIpv4; }
Ipv4 other_address(Socket::End end) { return end == Socket::End::host ? kPhoneIpv4 : kInternetIpv4; }

sockaddr_in socket_address(Ipv4 address, uint16_t port) {
  return {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(address.value)}};
}

}  // namespace

KernelTcp::KernelTcp(End end, uint32_t download, bool v6, bool ecn)
    : end_(end), port_(kFirstDownloadPort + download), tap_(network_.add_tap("tap0", kInsideMac)) {
  Prefix own = Prefix::of(own_address(end), 32);
  own.length = 24;
  network_.add_address(tap_.index, own);
  network_.add_neighbour(tap_.index, Prefix::of(other_address(end), 32), kInternetMac);
  if (ecn) network_.set_sysctl("ipv4/tcp_ecn", "1");
  in_new_thread([&] {
    network_.enter();
    socket_ = Fd(must(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "open a TCP socket"));
  });
  const int most = static_cast<int>(tcp::segment_bytes(v6)) + kTimestampBytes;
  must(setsockopt(socket_.get(), IPPROTO_TCP, TCP_MAXSEG, &most, sizeof most), "set TCP's segment size");
  must(setsockopt(socket_.get(), IPPROTO_TCP, TCP_CONGESTION, kCongestionControl.data(),
                  kCongestionControl.size()),
       "choose CUBIC");
  if (end == End::phone) return;
  const sockaddr_in address = socket_address(kInternetIpv4, port_);
  must(bind(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), "bind a TCP socket");
  must(listen(socket_.get(), 1), "listen on a TCP socket");
}

void KernelTcp::give(const Packet& packet) {
  const Buffer frame = tcp_frame({.to = kInsideMac,
                                  .from = kInternetMac,
                                  .source = other_address(end_),
                                  .destination = own_address(end_),
                                  .traffic_class = packet.ecn()},
                                 packet.payload);
  std::ignore = write(tap_.fd.get(), frame.data(), frame.size());
}

// The phone connects when it is first asked for segments, and the host then keeps its socket full.
void KernelTcp::feed() {
  if (end_ == End::phone) {
    const sockaddr_in host = socket_address(kInternetIpv4, port_);
    if (!std::exchange(connected_, true))
      std::ignore = connect(socket_.get(), reinterpret_cast<const sockaddr*>(&host), sizeof host);
    return;
  }
  if (Fd accepted(connected_ ? -1 : accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
      accepted) {
    socket_ = std::move(accepted);
    connected_ = true;
  }
  static constexpr std::array<char, kChunk> kZeros{};
  while (connected_ && send(socket_.get(), kZeros.data(), kZeros.size(), MSG_NOSIGNAL) > 0) continue;
}

std::vector<Buffer> KernelTcp::take() {
  feed();
  std::vector<Buffer> segments;
  std::array<uint8_t, 2048> frame;
  for (ssize_t size = 0; (size = ::read(tap_.fd.get(), frame.data(), frame.size())) > 0;) {
    const auto packet = parse_packet(Bytes(frame).first(size));
    if (packet && packet->protocol == Protocol::tcp)
      segments.emplace_back(packet->payload.begin(), packet->payload.end());
  }
  return segments;
}

uint32_t KernelTcp::read() {
  uint32_t bytes = 0;
  for (ssize_t size = 0; (size = recv(socket_.get(), nullptr, kChunk, MSG_TRUNC)) > 0;) bytes += size;
  return bytes;
}

}  // namespace tidemesh::lab::procs
