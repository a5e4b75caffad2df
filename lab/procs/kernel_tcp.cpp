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

KernelTcp::KernelTcp(End end, uint32_t download, bool v6, bool ecn, bool upload)
    : end_(end),
      port_(kFirstDownloadPort + download),
      v6_(v6),
      sends_(upload == (end == End::phone)),
      tap_(network_.add_tap("tap0", kInsideMac)) {
  Prefix own = Prefix::of(own_address(end), 32);
  own.length = 24;
  network_.add_address(tap_.index, own);
  network_.add_neighbour(tap_.index, Prefix::of(other_address(end), 32), kInternetMac);
  if (ecn) network_.set_sysctl("ipv4/tcp_ecn", "1");
  network_.set_sysctl("ipv4/tcp_keepalive_probes", "100");
  for (const std::string timer : {"time", "intvl"})
    network_.set_sysctl("ipv4/tcp_keepalive_" + timer, std::to_string(kKeepalive.count()));
  if (end == End::phone) return;
  listener_ = open_socket(port_);
  must(listen(listener_.get(), 1), "listen on a TCP socket");
}

Fd KernelTcp::open_socket(uint16_t port) const {
  Fd opened;
  in_new_thread([&] {
    network_.enter();
    opened = Fd(must(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "open a TCP socket"));
  });
  const int most = static_cast<int>(tcp::segment_bytes(v6_)) + kTimestampBytes;
  must(setsockopt(opened.get(), IPPROTO_TCP, TCP_MAXSEG, &most, sizeof most), "set TCP's segment size");
  must(setsockopt(opened.get(), IPPROTO_TCP, TCP_CONGESTION, kCongestionControl.data(),
                  kCongestionControl.size()),
       "choose CUBIC");
  const int keepalive = end_ == End::phone ? 1 : 0;
  must(setsockopt(opened.get(), SOL_SOCKET, SO_KEEPALIVE, &keepalive, sizeof keepalive), "set keepalives");
  const sockaddr_in address = socket_address(own_address(end_), port);
  must(bind(opened.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), "bind a TCP socket");
  return opened;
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

void KernelTcp::connect_from(uint16_t port) {
  socket_ = open_socket(port);
  const sockaddr_in host = socket_address(kInternetIpv4, port_);
  std::ignore = connect(socket_.get(), reinterpret_cast<const sockaddr*>(&host), sizeof host);
}

void KernelTcp::accept_newest() {
  if (Fd accepted(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)); accepted)
    socket_ = std::move(accepted);
}

void KernelTcp::feed() {
  static constexpr std::array<char, kChunk> kZeros{};
  while (socket_ && send(socket_.get(), kZeros.data(), kZeros.size(), MSG_NOSIGNAL) > 0) continue;
}

std::vector<Buffer> KernelTcp::take() {
  if (end_ == End::host) accept_newest();
  if (sends_) feed();
  std::vector<Buffer> segments;
  std::array<uint8_t, 2048> frame;
  for (ssize_t size = 0; (size = ::read(tap_.fd.get(), frame.data(), frame.size())) > 0;) {
    const auto packet = parse_packet(Bytes(frame).first(size));
    if (packet && packet->protocol == Protocol::tcp)
      segments.emplace_back(packet->payload.begin(), packet->payload.end());
  }
  return segments;
}

std::optional<uint32_t> KernelTcp::read() {
  uint32_t bytes = 0;
  ssize_t size = 0;
  while ((size = recv(socket_.get(), nullptr, kChunk, MSG_TRUNC)) > 0) bytes += size;
  return size < 0 && errno == EAGAIN ? std::optional(bytes) : std::nullopt;
}

}  // namespace tidemesh::lab::procs
