#include "table/codec.hpp"

#include <bit>
#include <utility>

namespace tidemesh::table {
namespace {

enum Shape : uint8_t { kMarkOnly, kOneRecord, kRecords };

constexpr uint8_t kStateMask = 0x07;
constexpr uint8_t kRecalled = 0x08;
constexpr uint8_t kRenewed = 0x10;
constexpr uint8_t kBrief = 0x20;

// A record in a run leads with three bytes: its step from the last record, and its address.
constexpr int kIndexBits = std::bit_width(Pool::kMaxSize - 1);
constexpr uint32_t kLongStep = (1 << (24 - kIndexBits)) - 1;

// One recent location is nearly all that is ever flooded, so it has a shape of its own: this bit, its
// age and its address share three bytes.
constexpr uint32_t kFreshMove = 1 << 23;

uint8_t header(Lane lane, Shape shape) { return lane | shape << 2; }

uint8_t flags_of(const Claim& claim, const Claims* shared) {
  const uint8_t flags = static_cast<uint8_t>(claim.state) | (claim.recalled ? kRecalled : 0);
  const Claim* youngest = shared != nullptr ? shared->youngest(claim.address) : nullptr;
  if (youngest != nullptr && youngest->same_claim(claim)) return flags | kBrief;
  return flags | (claim.renewed != claim.granted ? kRenewed : 0);
}

// Zigzag, so that a small difference either way takes one byte.
void write_difference(Writer& out, uint32_t value, uint32_t base) {
  const uint32_t difference = value - base;
  out.varint(difference << 1 ^ (0 - (difference >> 31)));
}

uint32_t read_difference(Reader& in, uint32_t base) {
  const uint32_t zigzag = in.varint();
  return base + (zigzag >> 1 ^ (0 - (zigzag & 1)));
}

Stamp read_stamp_near(Reader& in, Stamp base) {
  const Stamp stamp = read_difference(in, base);
  if (!plausible(stamp)) in.fail();
  return stamp;
}

// A checksum of what the brief records of a run left out.
class Names {
 public:
  void add(const Claim& claim) { hash_ = mix(mix(hash_.value_or(0) + claim.phone.number()) + claim.granted); }
  bool any() const { return hash_.has_value(); }
  uint32_t sum() const { return hash_.value_or(0); }

 private:
  std::optional<uint64_t> hash_;
};

}  // namespace

Codec::Codec(const Context& context, Stamp reading)
    : pool_(context.settings.pool),
      now_(context.now),
      reading_(reading),
      address_bits_(std::bit_width(pool_.size() - 1)) {}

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
  out.number(pool_.index(address), (address_bits_ + 7) / 8);
}

Ipv4 Codec::read_address(Reader& in) const {
  const Ipv4 address = pool_.at(in.number((address_bits_ + 7) / 8));
  if (!pool_.leasable(address)) in.fail();
  return address;
}

void Codec::write_stamp(Writer& out, Stamp stamp) const { write_difference(out, stamp, reading_); }

Stamp Codec::read_stamp(Reader& in) const { return read_stamp_near(in, reading_); }

void Codec::write_terms(Writer& out, const Claim& claim, Last& last) const {
  write_difference(out, claim.renewed, std::exchange(last.stamp, claim.renewed));
  if ((last.flags & kBrief) == 0) out.put(claim.phone.bytes);
  if ((last.flags & kRenewed) != 0) write_difference(out, claim.granted, claim.renewed);
  if (claim.ended()) write_difference(out, claim.ended_at, claim.renewed);
  // Rounding up means that travel can lengthen a lifetime but never shorten it.
  const uint32_t left = std::chrono::ceil<Ticks>(std::max(claim.until, now_) - now_).count();
  const uint32_t term = reading_ + left - claim.renewed;
  write_difference(out, term, std::exchange(last.term, term));
}

Claim Codec::read_terms(Reader& in, Ipv4 address, Last& last) const {
  Claim claim{.address = address,
              .state = static_cast<Claim::State>(last.flags & kStateMask),
              .recalled = (last.flags & kRecalled) != 0};
  if (claim.state > Claim::State::revoked) in.fail();
  claim.renewed = last.stamp = read_stamp_near(in, last.stamp);
  if ((last.flags & kBrief) == 0) claim.phone = {in.array<6>()};
  claim.granted = (last.flags & kRenewed) != 0 ? read_stamp_near(in, claim.renewed) : claim.renewed;
  if (claim.ended()) claim.ended_at = read_stamp_near(in, claim.renewed);
  last.term = read_difference(in, last.term);
  claim.until = now_ + Ticks(claim.renewed + last.term - reading_);
  return claim;
}

void Codec::write_claim(Writer& out, const Claim& claim) const {
  Last last{.stamp = reading_, .flags = flags_of(claim, nullptr)};
  write_address(out, claim.address);
  write_terms(out.u8(last.flags), claim, last);
}

Claim Codec::read_claim(Reader& in) const {
  const Ipv4 address = read_address(in);
  Last last{.stamp = reading_, .flags = in.u8()};
  if ((last.flags & kBrief) != 0) in.fail();
  return read_terms(in, address, last);
}

void Codec::write_lone_record(Writer& out, Lane lane, const Run::Record& record) const {
  if (lane != kLocations) return write_claim(out, record.claim);
  write_address(out, record.address);
  write_stamp(out, record.version);
}

Run::Record Codec::read_lone_record(Reader& in, Lane lane, Mark seq) const {
  if (lane == kLocations) return {.seq = seq, .address = read_address(in), .version = read_stamp(in)};
  const Claim claim = read_claim(in);
  return {.seq = seq, .address = claim.address, .claim = claim};
}

bool Codec::write_fresh_move(Writer& out, const Run& run) const {
  const uint32_t age = reading_ - run.records.front().version;
  if (run.lane != kLocations || age >= kFreshMove >> address_bits_) return false;
  out.number(kFreshMove | age << address_bits_ | pool_.index(run.records.front().address), 3).varint(run.to);
  return true;
}

void Codec::read_fresh_move(Reader& in, uint8_t first, Run& run) const {
  const uint32_t fields = (first << 16 | in.u16()) % kFreshMove;
  const Run::Record move{.seq = in.varint(),
                         .address = pool_.at(fields & ((1U << address_bits_) - 1)),
                         .version = reading_ - (fields >> address_bits_)};
  if (move.seq == 0 || !pool_.leasable(move.address) || !plausible(move.version)) return in.fail();
  run.lane = kLocations;
  run.from = move.seq - 1;
  run.to = move.seq;
  run.records.push_back(move);
}

Mark Codec::write_records(Writer& out, const Run& run, size_t limit, const Claims* shared) const {
  Last last{.stamp = reading_};
  Mark seq = run.from;
  Mark reached = run.to;
  Names names;
  for (const Run::Record& record : run.records) {
    if (seq != run.from && out.size() + kMaxRecordSize + kMaxRunOverhead / 2 > limit) {
      reached = seq;
      break;
    }
    const Mark distance = record.seq - std::exchange(seq, record.seq);
    const uint8_t flags = run.lane == kLocations ? last.flags : flags_of(record.claim, shared);
    const uint32_t step = flags == last.flags ? std::min(distance, kLongStep) : kLongStep;
    out.number(step << kIndexBits | pool_.index(record.address), 3);
    if (step == kLongStep) out.varint(distance);
    if (run.lane == kLocations) {
      write_difference(out, record.version, std::exchange(last.stamp, record.version));
      continue;
    }
    if (step == kLongStep) out.u8(last.flags = flags);
    write_terms(out, record.claim, last);
    if ((flags & kBrief) != 0) names.add(record.claim);
  }
  out.u8(0).varint(reached - seq);
  if (names.any()) out.u32(names.sum());
  return reached;
}

bool Codec::read_records(Reader& in, Run& run, const Claims* shared) const {
  const auto advance = [&](uint32_t distance) {
    if (__builtin_add_overflow(run.to, distance, &run.to)) in.fail();
  };
  Last last{.stamp = reading_};
  Names names;
  while (const uint8_t first = in.u8()) {
    const uint32_t lead = first << 16 | in.u16();
    const uint32_t step = lead >> kIndexBits;
    const uint32_t distance = step == kLongStep ? in.varint() : step;
    advance(distance);
    Run::Record& record = run.records.emplace_back(Run::Record{run.to, pool_.at(lead % Pool::kMaxSize)});
    if (distance == 0 || !pool_.leasable(record.address)) in.fail();
    if (run.lane == kLocations) {
      record.version = last.stamp = read_stamp_near(in, last.stamp);
      continue;
    }
    if (step == kLongStep) last.flags = in.u8();
    record.claim = read_terms(in, record.address, last);
    if ((last.flags & kBrief) == 0) continue;
    if (const Claim* known = shared != nullptr ? shared->youngest(record.address) : nullptr) {
      record.claim.phone = known->phone;
      record.claim.granted = known->granted;
    }
    names.add(record.claim);
  }
  advance(in.varint());
  return !names.any() || in.u32() == names.sum();
}

Mark Codec::write_run(Writer& out, const Run& run, size_t room, const Claims* shared) const {
  if (run.from == run.to) {
    out.u8(header(run.lane, kMarkOnly)).varint(run.to);
    return run.to;
  }
  if (run.to - run.from == 1 && run.records.size() == 1) {
    if (write_fresh_move(out, run)) return run.to;
    out.u8(header(run.lane, kOneRecord)).varint(run.to);
    write_lone_record(out, run.lane, run.records.front());
    return run.to;
  }
  const size_t limit = out.size() + room;
  return write_records(out.u8(header(run.lane, kRecords)).varint(run.from), run, limit, shared);
}

bool Codec::read_run(Reader& in, Run& run, const Claims* shared) const {
  const uint8_t first = in.u8();
  run.records.clear();
  if (first >= kFreshMove >> 16) {
    read_fresh_move(in, first, run);
    return true;
  }
  const uint8_t shape = first >> 2;
  run.from = run.to = in.varint();
  if ((first & 3) >= kLanes.size() || shape > kRecords || (shape == kOneRecord && run.to == 0)) {
    in.fail();
    return true;
  }
  run.lane = static_cast<Lane>(first & 3);
  if (shape == kOneRecord) {
    --run.from;
    run.records.push_back(read_lone_record(in, run.lane, run.to));
  }
  if (shape != kRecords || read_records(in, run, shared)) return true;
  run.records.clear();
  run.to = run.from;
  return false;
}

}  // namespace tidemesh::table
