#include "table/codec.hpp"

#include <bit>

namespace tidemesh::table {
namespace {

enum Shape : uint8_t { kMarkOnly, kOneRecord, kRecords };

constexpr uint8_t kStateMask = 0x07;
constexpr uint8_t kRecalled = 0x08;
constexpr uint8_t kRenewed = 0x10;

uint8_t header(Lane lane, Shape shape) { return lane | shape << 2; }

}  // namespace

Codec::Codec(const Context& context, Stamp reading)
    : pool_(context.settings.pool),
      now_(context.now),
      reading_(reading),
      address_size_((std::bit_width(pool_.size() - 1) + 7) / 8) {}

Codec Codec::start_writing(const Context& context, const Clock& clock, Writer& out) {
  out.varint(clock.now());
  return {context, clock.now()};
}

Codec Codec::start_reading(const Context& context, Reader& in) {
  const Stamp reading = in.varint();
  if (!plausible(reading)) in.fail();
  return {context, reading};
}

void Codec::write_address(Writer& out, Ipv4 address) const {
  out.number(pool_.index(address), address_size_);
}

Ipv4 Codec::read_address(Reader& in) const {
  const Ipv4 address = pool_.at(in.number(address_size_));
  if (!pool_.leasable(address)) in.fail();
  return address;
}

// Zigzag, since a phone that moves faster than the clock ticks has versions ahead of it.
void Codec::write_stamp(Writer& out, Stamp stamp) const {
  const uint32_t age = reading_ - stamp;
  out.varint(age << 1 ^ (0 - (age >> 31)));
}

Stamp Codec::read_stamp(Reader& in) const {
  const uint32_t zigzag = in.varint();
  const Stamp stamp = reading_ - (zigzag >> 1 ^ (0 - (zigzag & 1)));
  if (!plausible(stamp)) in.fail();
  return stamp;
}

void Codec::write_claim(Writer& out, const Claim& claim) const {
  const bool renewed = claim.renewed != claim.granted;
  write_address(out, claim.address);
  out.put(claim.phone.bytes);
  out.u8(static_cast<uint8_t>(claim.state) | (claim.recalled ? kRecalled : 0) | (renewed ? kRenewed : 0));
  write_stamp(out, claim.granted);
  if (renewed) write_stamp(out, claim.renewed);
  if (claim.ended()) write_stamp(out, claim.ended_at);
  // Rounding up means that travel can lengthen a lifetime but never shorten it.
  out.varint(std::chrono::ceil<Ticks>(std::max(claim.until, now_) - now_).count());
}

Claim Codec::read_claim(Reader& in) const {
  Claim claim;
  claim.address = read_address(in);
  claim.phone = {in.array<6>()};
  const uint8_t flags = in.u8();
  claim.state = static_cast<Claim::State>(flags & kStateMask);
  claim.recalled = (flags & kRecalled) != 0;
  claim.granted = read_stamp(in);
  claim.renewed = (flags & kRenewed) != 0 ? read_stamp(in) : claim.granted;
  if (claim.ended()) claim.ended_at = read_stamp(in);
  claim.until = now_ + Ticks(in.varint());
  if (claim.state > Claim::State::revoked) in.fail();
  return claim;
}

void Codec::write_record(Writer& out, Lane lane, const Run::Record& record) const {
  if (lane != kLocations) return write_claim(out, record.claim);
  write_address(out, record.address);
  write_stamp(out, record.version);
}

Run::Record Codec::read_record(Reader& in, Lane lane, Mark seq) const {
  if (lane == kLocations) return {.seq = seq, .address = read_address(in), .version = read_stamp(in)};
  const Claim claim = read_claim(in);
  return {.seq = seq, .address = claim.address, .claim = claim};
}

Mark Codec::write_run(Writer& out, const Run& run, size_t room) const {
  if (run.from == run.to) {
    out.u8(header(run.lane, kMarkOnly)).varint(run.to);
    return run.to;
  }
  if (run.to - run.from == 1 && run.records.size() == 1) {
    out.u8(header(run.lane, kOneRecord)).varint(run.to);
    write_record(out, run.lane, run.records.front());
    return run.to;
  }
  // Each record follows its distance from the last; a zero ends them, and the distance to `to` follows.
  const size_t limit = out.size() + room;
  out.u8(header(run.lane, kRecords)).varint(run.from);
  Mark last = run.from;
  Mark reached = run.to;
  for (const Run::Record& record : run.records) {
    if (last != run.from && out.size() + kMaxRecordSize + kMaxRunOverhead / 2 > limit) {
      reached = last;
      break;
    }
    out.varint(record.seq - last);
    write_record(out, run.lane, record);
    last = record.seq;
  }
  out.varint(0).varint(reached - last);
  return reached;
}

void Codec::read_run(Reader& in, Run& run) const {
  const uint8_t first = in.u8();
  run.records.clear();
  run.from = run.to = in.varint();
  if ((first & 3) >= kLanes.size()) return in.fail();
  run.lane = static_cast<Lane>(first & 3);
  const auto advance = [&](uint32_t distance) {
    if (__builtin_add_overflow(run.to, distance, &run.to)) in.fail();
  };
  switch (first >> 2) {
    case kMarkOnly:
      return;
    case kOneRecord:
      if (run.from-- == 0) return in.fail();
      return run.records.push_back(read_record(in, run.lane, run.to));
    case kRecords:
      while (const uint32_t distance = in.varint()) {
        advance(distance);
        run.records.push_back(read_record(in, run.lane, run.to));
      }
      return advance(in.varint());
    default:
      return in.fail();
  }
}

}  // namespace tidemesh::table
