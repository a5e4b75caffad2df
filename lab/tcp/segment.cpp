#include "tcp/segment.hpp"

namespace tidemesh::lab::tcp {
namespace {

constexpr size_t kHeader = 32;  // with the timestamps
constexpr uint8_t kFin = 0x01;
constexpr uint8_t kSyn = 0x02;
constexpr uint8_t kRst = 0x04;
constexpr uint8_t kAck = 0x10;
constexpr uint8_t kEce = 0x40;
constexpr uint8_t kCwr = 0x80;
// Two NOPs, and the option's kind.
constexpr uint32_t kTimestamps = 0x010108;
constexpr uint32_t kSack = 0x010105;

}  // namespace

Buffer encode(const Segment& segment, size_t payload) {
  const size_t blocks = segment.sack.size();
  const size_t header = kHeader + (blocks == 0 ? 0 : 4 + 8 * blocks);
  Writer out;
  out.u16(segment.source_port).u16(segment.destination_port).u32(segment.seq).u32(segment.ack);
  const uint8_t ecn = (segment.congestion_echo ? kEce : 0) | (segment.window_reduced ? kCwr : 0);
  const uint8_t kind = (segment.syn ? kSyn : 0) | (segment.reset ? kRst : 0) | (segment.fin ? kFin : 0);
  out.u8(header / 4 << 4).u8(kind | ecn | (segment.acknowledges ? kAck : 0)).u16(UINT16_MAX).zeros(4);
  out.number(kTimestamps, 3).u8(10).u32(segment.stamp).u32(segment.echo);
  if (blocks > 0) out.number(kSack, 3).u8(2 + 8 * blocks);
  for (const Block& block : segment.sack) out.u32(block.first).u32(block.end);
  out.zeros(payload);
  return out.take();
}

std::optional<Segment> decode(Bytes bytes) {
  Reader in(bytes);
  Segment segment{in.u16(), in.u16(), in.u32(), in.u32()};
  const size_t header = size_t{4} * (in.u8() >> 4);
  const uint8_t flags = in.u8();
  segment.acknowledges = (flags & kAck) != 0;
  segment.syn = (flags & kSyn) != 0;
  segment.reset = (flags & kRst) != 0;
  segment.fin = (flags & kFin) != 0;
  segment.has_data = bytes.size() > header;
  segment.congestion_echo = (flags & kEce) != 0;
  segment.window_reduced = (flags & kCwr) != 0;
  in.take(6);
  if (!in.ok()) return std::nullopt;
  if (header < kHeader || in.number(3) != kTimestamps) return segment;
  in.u8();
  segment.stamp = in.u32();
  segment.echo = in.u32();
  if (header > kHeader) in.take(4);
  for (size_t at = kHeader + 4; at < header; at += 8) segment.sack.push_back({in.u32(), in.u32()});
  return in.ok() ? std::optional(segment) : std::nullopt;
}

}  // namespace tidemesh::lab::tcp
