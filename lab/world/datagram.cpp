#include "world/datagram.hpp"

namespace tidemesh::lab {
namespace {

constexpr uint16_t kProbePort = 7357;
constexpr uint32_t kFirstEphemeral = 49152;
constexpr uint32_t kEphemerals = 16384;

}  // namespace

Buffer datagram_frame(const Packet& header, const Datagram& datagram, size_t bytes) {
  Writer out;
  out.u32(datagram.id.phone).u32(datagram.id.series).u32(datagram.id.number).u32(datagram.receiver);
  out.u8(datagram.upstream).u8(datagram.traced);
  if (bytes > out.size()) out.zeros(bytes - out.size());
  // Each series has a socket of its own, as separate programs would.
  const auto port = static_cast<uint16_t>(kFirstEphemeral + datagram.id.series % kEphemerals);
  return udp_frame(header, {port, kProbePort, out.bytes()});
}

std::optional<Datagram> parse_datagram(const Packet& packet) {
  const auto udp = parse_udp(packet);
  if (!udp || udp->destination_port != kProbePort) return std::nullopt;
  Reader in(udp->payload);
  Datagram datagram{.id = {in.u32(), in.u32(), in.u32()}};
  datagram.receiver = in.u32();
  datagram.upstream = in.u8() != 0;
  datagram.traced = in.u8() != 0;
  return in.ok() ? std::optional(datagram) : std::nullopt;
}

}  // namespace tidemesh::lab
