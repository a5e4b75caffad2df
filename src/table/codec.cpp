#include "table/codec.hpp"

#include <bit>
#include <utility>

namespace tidemesh::table {
namespace {

enum Shape : uint8_t { kMarkOnly, kOneRecord, kRecords, kVouchedMark };

constexpr uint8_t kStateMask = 0x07;
constexpr uint8_t kRecalled = 0x08;
constexpr uint8_t kRenewed = 0x10;
constexpr uint8_t kBrief = 0x20;

// In a run, a head begins with four bits. They are 0 at the end of the run and kLongHead if the head is
// spelt out. Otherwise they hold a small step, and the whole head takes four bytes.
constexpr uint32_t kLongHead = 15;
constexpr int kPackedBits = 28;
constexpr int kIndexBits = 20;
static_assert(Pool::kMaxSize == 1 << kIndexBits);
// Stamps and terms may fall a little from one record to the next.
constexpr uint32_t kStampBias = 16;
constexpr uint32_t kTermBias = 8;

// One recent location is nearly all that is ever flooded, so it has a shape of its own: this bit, its
// age and its address share three bytes.
constexpr uint32_t kFreshMove = 1 << 23;

uint8_t header(Lane lane, Shape shape) { return lane | shape << 2; }

uint8_t flags_of(const Claim& claim, const Claims* shared) {
  const uint8_t flags = static_cast<uint8_t>(claim.state) | (claim.recalled ? kRecalled : 0);
  const auto youngest = shared != nullptr ? shared->youngest(claim.address) : std::nullopt;
  if (youngest && youngest->same_claim(claim)) return flags | kBrief;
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

void write_body(Writer& out, const Claim& claim, uint8_t flags) {
  if ((flags & kBrief) == 0) out.put(claim.phone.bytes);
  if ((flags & kRenewed) != 0) write_difference(out, claim.granted, claim.renewed);
  if (claim.ended()) write_difference(out, claim.ended_at, claim.renewed);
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

Codec::Head Codec::head_of(const Claim& claim, const Claims* shared) const {
  // Rounding up means that travel can lengthen a lifetime but never shorten it.
  const uint32_t left = std::chrono::ceil<Ticks>(std::max(claim.until, now_) - now_).count();
  return {.address = claim.address,
          .stamp = claim.renewed,
          .term = reading_ + left - claim.renewed,
          .flags = flags_of(claim, shared)};
}

Claim Codec::read_body(Reader& in, const Head& head) const {
  Claim claim{.until = now_ + Ticks(head.stamp + head.term - reading_),
              .address = head.address,
              .renewed = head.stamp,
              .state = static_cast<Claim::State>(head.flags & kStateMask),
              .recalled = (head.flags & kRecalled) != 0};
  if (claim.state > Claim::State::revoked) in.fail();
  if ((head.flags & kBrief) == 0) claim.phone = {in.array<6>()};
  claim.granted = (head.flags & kRenewed) != 0 ? read_stamp_near(in, claim.renewed) : claim.renewed;
  if (claim.ended()) claim.ended_at = read_stamp_near(in, claim.renewed);
  return claim;
}

void Codec::write_claim(Writer& out, const Claim& claim) const {
  const Head head = head_of(claim, nullptr);
  write_address(out, head.address);
  write_stamp(out, head.stamp);
  write_difference(out.u8(head.flags), head.term, kUsualTerm);
  write_body(out, claim, head.flags);
}

Claim Codec::read_claim(Reader& in) const {
  Head head{.address = read_address(in), .stamp = read_stamp(in), .flags = in.u8()};
  head.term = read_difference(in, kUsualTerm);
  if ((head.flags & kBrief) != 0) in.fail();
  return read_body(in, head);
}

void Codec::write_head(Writer& out, Lane lane, const Head& head, const Head& last) const {
  const Mark distance = head.seq - last.seq;
  const uint32_t later = head.stamp - last.stamp + kStampBias;
  const uint32_t step = lane == kLocations ? distance : head.term - last.term + kTermBias;
  const bool alike = lane == kLocations || (distance == 1 && head.flags == last.flags);
  if (alike && step > 0 && step < kLongHead && later >> (kPackedBits - address_bits_) == 0) {
    out.u32(step << kPackedBits | later << address_bits_ | pool_.index(head.address));
    return;
  }
  out.number(kLongHead << kIndexBits | pool_.index(head.address), 3).varint(distance);
  write_difference(out, head.stamp, last.stamp);
  if (lane != kLocations) write_difference(out.u8(head.flags), head.term, last.term);
}

// Turns the last head into the next. False at the end of the run.
bool Codec::read_head(Reader& in, Lane lane, Head& head) const {
  const uint32_t first = in.u8();
  const uint32_t step = first >> 4;
  if (step == 0) return false;
  Mark distance = 1;
  if (step == kLongHead) {
    head.address = pool_.at((first << 16 | in.u16()) % (1 << kIndexBits));
    distance = in.varint();
    head.stamp = read_difference(in, head.stamp);
    if (lane != kLocations) {
      head.flags = in.u8();
      head.term = read_difference(in, head.term);
    }
  } else {
    const uint32_t packed = (first << 24 | in.number(3)) % (1 << kPackedBits);
    head.address = pool_.at(packed & ((1U << address_bits_) - 1));
    head.stamp += (packed >> address_bits_) - kStampBias;
    if (lane == kLocations) distance = step;
    if (lane != kLocations) head.term += step - kTermBias;
  }
  const bool overflow = __builtin_add_overflow(head.seq, distance, &head.seq);
  if (overflow || distance == 0 || !pool_.leasable(head.address) || !plausible(head.stamp)) in.fail();
  return in.ok();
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
  Head last{.seq = run.from, .stamp = reading_};
  Mark reached = run.to;
  Names names;
  for (const Run::Record& record : run.records) {
    if (last.seq != run.from && out.size() + kMaxRecordSize + kMaxRunOverhead / 2 > limit) {
      reached = last.seq;
      break;
    }
    Head head = run.lane == kLocations ? Head{.address = record.address, .stamp = record.version}
                                       : head_of(record.claim, shared);
    head.seq = record.seq;
    write_head(out, run.lane, head, std::exchange(last, head));
    if (run.lane != kLocations) write_body(out, record.claim, head.flags);
    if ((head.flags & kBrief) != 0) names.add(record.claim);
  }
  out.u8(0).varint(reached - last.seq);
  if (names.any()) out.u32(names.sum());
  return reached;
}

bool Codec::read_records(Reader& in, Run& run, const Claims* shared) const {
  Head head{.seq = run.from, .stamp = reading_};
  Names names;
  while (read_head(in, run.lane, head)) {
    run.records.push_back({head.seq, head.address, head.stamp});
    if (run.lane == kLocations) continue;
    Claim& claim = run.records.back().claim = read_body(in, head);
    if ((head.flags & kBrief) == 0) continue;
    if (const auto known = shared != nullptr ? shared->youngest(head.address) : std::nullopt) {
      claim.phone = known->phone;
      claim.granted = known->granted;
    }
    names.add(claim);
  }
  if (__builtin_add_overflow(head.seq, in.varint(), &run.to)) in.fail();
  return !names.any() || in.u32() == names.sum();
}

Mark Codec::write_run(Writer& out, const Run& run, size_t room, const Claims* shared) const {
  if (run.from == run.to) {
    out.u8(header(run.lane, run.vouched ? kVouchedMark : kMarkOnly)).varint(run.to);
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
  run.vouched = first >> 2 == kVouchedMark;
  if (first >= kFreshMove >> 16) {
    read_fresh_move(in, first, run);
    return true;
  }
  const uint8_t shape = first >> 2;
  run.from = run.to = in.varint();
  if ((first & 3) >= kLanes.size() || shape > kVouchedMark || (shape == kOneRecord && run.to == 0)) {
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
