#include "sim/slowing.hpp"

#include <bit>

#include "sim/egress.hpp"

namespace tidemesh::lab {
namespace {

// In a TCP header.
constexpr size_t kLengthAt = 12;
constexpr size_t kWindowAt = 14;
constexpr size_t kOptionsAt = 20;

uint32_t ports_of(const Packet& packet) { return Reader(packet.payload).u32(); }

Bytes header_of(const Packet& packet) {
  return packet.payload.first(size_t{4} * (packet.payload[kLengthAt] >> 4));
}

// Gives whether it was flagged.
bool unflag(const Packet& packet, Buffer& frame) {
  const bool flagged = packet.traffic_class >> 2 == bpf::kBacklogDscp;
  if (flagged) set_dscp(frame, packet.v6, 0);
  return flagged;
}

bpf::Greeting greeting_of(const Packet& packet) {
  const Bytes header = header_of(packet);
  Buffer options(header.begin() + kOptionsAt, header.end());
  options.resize(bpf::kMostOptionBytes + 3);
  return bpf::read_greeting(options.data());
}

}  // namespace

void Slowing::flag(const Packet& packet, Buffer& frame) {
  if (packet.protocol == Protocol::tcp) set_dscp(frame, packet.v6, bpf::kBacklogDscp);
}

void Slowing::on_to_phone(Ipv4 phone, const Packet& packet, Buffer& frame) {
  if (unflag(packet, frame)) backlogs_.note(phone.value, std::rotl(ports_of(packet), 16));
}

void Slowing::on_from_phone(Ipv4 phone, const Packet& packet, Buffer& frame) {
  if (backlogs_.take(phone.value, ports_of(packet))) flag(packet, frame);
}

void Slowing::on_from_internet(Time now, Ipv4 phone, const Packet& packet) {
  const auto segment = segment_of(packet);
  if (!segment) return;
  bpf::Window& window = windows_[{phone, std::rotl(ports_of(packet), 16)}];
  if (segment->syn)
    return window.on_accepted(now.time_since_epoch() / 1ns, greeting_of(packet), segment->seq);
  window.on_data(segment->seq + packet.payload.size() - header_of(packet).size());
}

// It leaves the checksum stale. Nothing in the simulator reads it.
void Slowing::on_to_internet(Time now, Ipv4 phone, const Packet& packet, Buffer& frame) {
  const bool flagged = unflag(packet, frame);
  const auto segment = segment_of(packet);
  if (!segment || segment->reset) return;
  bpf::Window& window = windows_[{phone, ports_of(packet)}];
  if (segment->syn) {
    window = bpf::Window::opened(now.time_since_epoch() / 1ns, greeting_of(packet));
    return;
  }
  const uint16_t field = window.on_acknowledgement(now.time_since_epoch() / 1ns, segment->ack,
                                                   Reader(packet.payload.subspan(kWindowAt)).u16(), flagged);
  std::ranges::copy(Writer().u16(field).bytes(), &frame.at(frame.size() - packet.payload.size() + kWindowAt));
}

}  // namespace tidemesh::lab
