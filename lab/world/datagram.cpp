#include "world/datagram.hpp"

#include <boost/endian/conversion.hpp>

namespace tidemesh::lab {
namespace {

constexpr uint16_t kProbePort = 7357;
constexpr size_t kReplaysAt = 16;

}  // namespace

Buffer datagram_frame(const Packet& header, const Datagram& datagram, size_t bytes) {
  Writer out;
  out.u32(datagram.id.phone).u32(datagram.id.series).u32(datagram.id.number).u32(datagram.receiver);
  out.u8(datagram.replays).u8(datagram.overdue << 2 | datagram.upstream << 1 | datagram.traced);
  if (datagram.port != 0) out.u16(datagram.port);
  if (bytes > out.size()) out.zeros(bytes - out.size());
  if (datagram.port != 0) {
    return udp_frame(header, datagram.upstream ? Udp{datagram.port, kConnectionPort, out.bytes()}
                                               : Udp{kConnectionPort, datagram.outside_port, out.bytes()});
  }
  // Each series has a socket of its own, as separate programs would.
  return udp_frame(header, {ephemeral_port(datagram.id.series), kProbePort, out.bytes()});
}

void count_replay(Buffer& frame) {
  const auto packet = parse_packet(frame);
  if (!packet || !parse_datagram(*packet)) return;
  uint8_t* payload = &frame[parse_udp(*packet).value().payload.data() - frame.data()];
  ++payload[kReplaysAt];
  // That is a word's first byte, and the checksum falls by as much (RFC 1624).
  const uint16_t sum = boost::endian::load_big_u16(payload - 2);
  if (sum != 0) boost::endian::store_big_u16(payload - 2, sum > 0x100 ? sum - 0x100 : sum + 0xfeff);
}

std::optional<Datagram> parse_datagram(const Packet& packet) {
  const auto udp = parse_udp(packet);
  if (!udp) return std::nullopt;
  const uint16_t port = udp->destination_port == kConnectionPort ? udp->source_port
                        : udp->source_port == kConnectionPort    ? udp->destination_port
                                                                 : 0;
  if (port == 0 && udp->destination_port != kProbePort) return std::nullopt;
  Reader in(udp->payload);
  Datagram datagram{.id = {in.u32(), in.u32(), in.u32()}, .outside_port = port};
  datagram.receiver = in.u32();
  datagram.replays = in.u8();
  const uint8_t flags = in.u8();
  datagram.overdue = (flags & 4) != 0;
  datagram.upstream = (flags & 2) != 0;
  datagram.traced = (flags & 1) != 0;
  if (port != 0) datagram.port = in.u16();
  return in.ok() ? std::optional(datagram) : std::nullopt;
}

}  // namespace tidemesh::lab
