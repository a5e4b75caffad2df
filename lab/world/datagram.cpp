#include "world/datagram.hpp"

namespace tidemesh::lab {
namespace {

constexpr uint16_t kProbePort = 7357;
constexpr uint32_t kFirstEphemeral = 49152;
constexpr uint32_t kEphemerals = 16384;
constexpr size_t kReplaysAt = 16;

}  // namespace

Buffer datagram_frame(const Packet& header, const Datagram& datagram, size_t bytes) {
  Writer out;
  out.u32(datagram.id.phone).u32(datagram.id.series).u32(datagram.id.number).u32(datagram.receiver);
  out.u8(datagram.replays).u8(datagram.upstream << 1 | datagram.traced);
  if (bytes > out.size()) out.zeros(bytes - out.size());
  // Each series has a socket of its own, as separate programs would.
  const auto port = static_cast<uint16_t>(kFirstEphemeral + datagram.id.series % kEphemerals);
  return udp_frame(header, {port, kProbePort, out.bytes()});
}

void count_replay(Buffer& frame) {
  const auto packet = parse_packet(frame);
  if (packet && parse_datagram(*packet))
    ++frame[parse_udp(*packet)->payload.data() - frame.data() + kReplaysAt];
}

std::optional<Datagram> parse_datagram(const Packet& packet) {
  const auto udp = parse_udp(packet);
  if (!udp || udp->destination_port != kProbePort) return std::nullopt;
  Reader in(udp->payload);
  Datagram datagram{.id = {in.u32(), in.u32(), in.u32()}};
  datagram.receiver = in.u32();
  datagram.replays = in.u8();
  const uint8_t flags = in.u8();
  datagram.upstream = (flags & 2) != 0;
  datagram.traced = (flags & 1) != 0;
  return in.ok() ? std::optional(datagram) : std::nullopt;
}

}  // namespace tidemesh::lab
