#include "sim/egress.hpp"

#include "core/settings.hpp"

namespace tidemesh::lab {
namespace {

constexpr uint32_t kWrapped = 0x80U << 24;
constexpr uint32_t kGuess = 0x08U << 24;
constexpr size_t kQuoted = 28;  // the IP header, and 8 bytes more

}  // namespace

std::optional<tcp::Segment> segment_of(const Packet& packet) {
  return packet.protocol == Protocol::tcp ? tcp::decode(packet.payload) : std::nullopt;
}

uint32_t fingerprint_of(const Packet& packet) {
  const uint32_t peer =
      packet.v6 ? Reader(Bytes(packet.destination6.bytes).last(4)).u32() : packet.destination.value;
  return bpf::fingerprint_of(packet.v6, static_cast<uint8_t>(packet.protocol), peer,
                             Reader(packet.payload).u32());
}

bpf::Role role_of(const Packet& packet) {
  const auto segment = segment_of(packet);
  if (segment && (segment->fin || segment->reset)) return bpf::Role::closing;
  return segment && segment->syn && !segment->acknowledges ? bpf::Role::opening : bpf::Role::middle;
}

Buffer wrapped(Bytes frame, bpf::Course course, Mac sender) {
  Writer out;
  if (course.exit != 0) out.u32(kWrapped | course.exit | (course.action == bpf::Course::guess ? kGuess : 0));
  return with_wrapping(frame, out.bytes(), bpf::sender_tag(sender.number()));
}

bpf::Course course_of(const Packet& packet) {
  const uint32_t word = packet.wrapping.empty() ? 0 : Reader(packet.wrapping).u32();
  return {(word & kGuess) != 0 ? bpf::Course::guess : bpf::Course::send, word % (2 * bpf::kExit)};
}

std::optional<Buffer> refusal(const Packet& packet, Bytes frame, Ipv4 gateway) {
  Packet header{
      .to = packet.from, .from = kGatewayMac, .source = packet.destination, .destination = packet.source};
  const auto segment = segment_of(packet);
  if (packet.v6 || (segment && segment->reset)) return std::nullopt;
  if (segment) {
    return tcp_frame(header, tcp::encode({.source_port = segment->destination_port,
                                          .destination_port = segment->source_port,
                                          .seq = segment->ack,
                                          .acknowledges = false,
                                          .reset = true},
                                         0));
  }
  header.source = gateway;
  Writer port_unreachable;
  port_unreachable.u8(3).u8(3).zeros(6).put(frame.subspan(kEthernetHeader, kQuoted));
  return icmp_frame(header, port_unreachable.bytes());
}

}  // namespace tidemesh::lab
