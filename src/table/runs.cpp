#include "table/runs.hpp"

#include <utility>

namespace tidemesh::table {
namespace {

constexpr int kLaneBits = 2;
constexpr int kMacBits = 48;
constexpr int kSumBits = 32;

constexpr int kFlagBits = 6;
constexpr uint8_t kStateMask = 0x03;
constexpr uint8_t kRenewed = 0x04;
constexpr uint8_t kBrief = 0x08;
constexpr uint8_t kHasDeadline = 0x10;
constexpr uint8_t kDoubted = 0x20;
static_assert(static_cast<uint8_t>(Claim::State::revoked) == kStateMask);

uint8_t flags_of(const Claim& claim, const Claims* shared) {
  const uint8_t flags = static_cast<uint8_t>(claim.state) | (claim.recalled() ? kHasDeadline : 0) |
                        (claim.doubted ? kDoubted : 0);
  const auto youngest = shared != nullptr ? shared->youngest(claim.address) : std::nullopt;
  if (youngest && youngest->same_claim(claim)) return flags | kBrief;
  return flags | (claim.renewed != claim.generation ? kRenewed : 0);
}

// A checksum of what the brief records of a run left out.
class Names {
 public:
  void add(const Claim& claim) {
    hash_ =
        mix(mix(hash_.value_or(0) + claim.phone.number()) + (uint64_t{claim.nonce} << 32 | claim.generation));
  }
  bool any() const { return hash_.has_value(); }
  uint32_t sum() const { return hash_.value_or(0); }

 private:
  std::optional<uint64_t> hash_;
};

}  // namespace

void RunWriter::write_name(Anchor origin, Lane lane) {
  if (forecast_.after > origin || (forecast_.after > 0 && lane != forecast_.lane)) {
    Scale unchanged = forecast_.step;
    bits_.number(0, unchanged);
    forecast_.after = 0;
  }
  if (forecast_.after == 0) bits_.put(forecast_.lane = lane, kLaneBits);
  bits_.number(origin + 1 - std::exchange(forecast_.after, origin + 1), forecast_.step);
}

LogId RunReader::read_name() {
  if (forecast_.after > 0) {
    Scale changed = forecast_.step;
    const uint32_t step = bits_.number(changed);
    if (step != 0) forecast_.step = changed;
    forecast_.after = step != 0 ? forecast_.after + step : 0;
  }
  if (forecast_.after == 0) {
    forecast_.lane = static_cast<Lane>(bits_.take(kLaneBits));
    forecast_.after = bits_.number(forecast_.step);
  }
  if (forecast_.lane >= kLanes.size() || forecast_.after - 1 >= kMaxAnchors) {
    bits_.fail();
    forecast_.lane = kGrants;
  }
  return {static_cast<Anchor>(forecast_.after - 1), forecast_.lane};
}

// The start of a location or a claim.
void RunWriter::write_sighting(Ipv4 address, Stamp stamp) {
  bits_.put(codec_->pool_.index(address), codec_->address_bits_);
  const Stamp last = std::exchange(forecast_.stamp, stamp);
  if (last == 0) return bits_.number(codec_->reading_ - stamp, forecast_.age);
  bits_.number(stamp - last, forecast_.rise);
}

RunReader::Sighting RunReader::read_sighting() {
  const uint32_t index = bits_.take(codec_->address_bits_);
  if (index - codec_->first_leasable_ >= codec_->leasable_count_) bits_.fail();
  Stamp& stamp = forecast_.stamp;
  stamp = stamp == 0 ? codec_->reading_ - bits_.number(forecast_.age) : stamp + bits_.number(forecast_.rise);
  return {codec_->pool_.at(index), checked(stamp)};
}

// Neighbouring phones mostly have the same list. Otherwise a bit comes before each name, and after the last.
void RunWriter::write_exits(ExitList exits) {
  const bool changed = std::exchange(forecast_.exits, exits) != exits;
  bits_.put(changed ? 1 : 0, 1);
  if (!changed) return;
  for (size_t place = 0; place < exits.size(); ++place)
    bits_.put(1 << ExitList::kNameBits | exits[place], 1 + ExitList::kNameBits);
  if (exits.size() < ExitList::kMost) bits_.put(0, 1);
}

ExitList RunReader::read_exits() {
  if (!bits_.bit()) return forecast_.exits;
  uint64_t names = 0;
  for (size_t place = 0; place < ExitList::kMost && bits_.bit(); ++place)
    names |= bits_.take(ExitList::kNameBits) << place * ExitList::kNameBits;
  return forecast_.exits = ExitList(names);
}

Stamp RunReader::checked(Stamp stamp) {
  if (!plausible(stamp)) bits_.fail();
  return stamp;
}

// Nearly every claim is like the one before, which takes one bit to say.
void RunWriter::write_kind(uint8_t flags, Claim::Length length) {
  const bool other_length = std::exchange(forecast_.length, length) != length;
  if (std::exchange(forecast_.flags, flags) == flags && !other_length) return bits_.put(0, 1);
  bits_.put(1 << kFlagBits | flags, 1 + kFlagBits);
  bits_.put(other_length ? 1 : 0, 1);
  if (other_length) bits_.put(length.count(), Claim::kLengthBits);
}

void RunReader::read_kind() {
  if (!bits_.bit()) return;
  forecast_.flags = bits_.take(kFlagBits);
  if ((forecast_.flags & (kDoubted | kHasDeadline)) == kDoubted) bits_.fail();
  if (bits_.bit()) forecast_.length = Claim::Length(bits_.take(Claim::kLengthBits));
}

void RunWriter::write_claim(const Claim& claim, const Claims* shared) {
  write_sighting(claim.address, claim.renewed);
  const uint8_t flags = flags_of(claim, shared);
  write_kind(flags, claim.length);
  // Rounding up means that travel can lengthen a lifetime but never shorten it.
  const uint32_t left = std::chrono::ceil<Ticks>(std::max(claim.until, codec_->now_) - codec_->now_).count();
  const uint32_t term = codec_->reading_ + left - claim.renewed;
  bits_.number(zigzag(term - std::exchange(forecast_.term, term)), forecast_.term_change);
  if ((flags & kBrief) == 0) {
    bits_.put(claim.phone.number(), kMacBits);
    bits_.put(claim.nonce, Claim::kNonceBits);
  }
  if ((flags & kRenewed) != 0) bits_.number(claim.renewed - claim.generation, forecast_.held);
  if (claim.ended()) bits_.number(claim.ended_at - claim.renewed, forecast_.held);
  if ((flags & kHasDeadline) != 0) write_deadline(claim);
}

void RunWriter::write_deadline(const Claim& claim) {
  const bool changed = std::exchange(forecast_.era, claim.deadline.era) != claim.deadline.era;
  bits_.put(changed ? 1 << kEraBits | forecast_.era : 0, changed ? 1 + kEraBits : 1);
  const uint32_t term = claim.deadline.stamp - claim.renewed;
  bits_.number(zigzag(term - std::exchange(forecast_.true_term, term)), forecast_.term_change);
}

Reading RunReader::read_deadline(Stamp renewed) {
  if (bits_.bit()) forecast_.era = bits_.take(kEraBits);
  if (forecast_.era == 0) bits_.fail();
  forecast_.true_term += unzigzag(bits_.number(forecast_.term_change));
  return {forecast_.era, checked(renewed + forecast_.true_term)};
}

Claim RunReader::read_claim(Sighting sighting) {
  read_kind();
  const uint8_t flags = forecast_.flags;
  forecast_.term += unzigzag(bits_.number(forecast_.term_change));
  // Less than any hop takes. The table rounds up, which would add a tick to a record that is passed on at
  // once.
  const Time now = std::chrono::floor<std::chrono::milliseconds>(codec_->now_);
  Claim claim{.until = now + Ticks(sighting.stamp + forecast_.term - codec_->reading_),
              .address = sighting.address,
              .generation = sighting.stamp,
              .renewed = sighting.stamp,
              .state = static_cast<Claim::State>(flags & kStateMask),
              .length = forecast_.length,
              .doubted = (flags & kDoubted) != 0};
  if ((flags & kBrief) == 0) {
    claim.phone = Mac::of(bits_.take(kMacBits));
    claim.nonce = bits_.take(Claim::kNonceBits);
  }
  if ((flags & kRenewed) != 0) claim.generation = claim.renewed - bits_.number(forecast_.held);
  if (claim.generation > claim.renewed) bits_.fail();
  if (claim.ended()) claim.ended_at = checked(claim.renewed + bits_.number(forecast_.held));
  if ((flags & kHasDeadline) != 0) claim.deadline = read_deadline(claim.renewed);
  return claim;
}

Claim RunReader::read_claim() {
  const Claim claim = read_claim(read_sighting());
  if ((forecast_.flags & kBrief) != 0) bits_.fail();
  return claim;
}

void RunWriter::write_stretch(const Run& run, std::span<const Run::Record> records, Mark to,
                              Options options) {
  const bool skips = to - run.from != records.size();
  // An ordinary roam pays nothing for what only the longer form of a run can say.
  const bool tags = std::ranges::any_of(
      records, [](const Run::Record& each) { return each.phone != kFirmHolder || each.walked != kFlooded; });
  const bool follows = options.follows && !records.empty();
  const bool longer = !follows || skips || tags;
  bits_.put(longer ? 2 | (follows ? 1 : 0) : 0, longer ? 2 : 1);
  if (follows) {
    bits_.number(records.size() - 1, forecast_.count);
    bits_.put(telling_bit(run.from, to - run.from) ? 1 : 0, 1);
  } else {
    bits_.number(run.from, forecast_.from);
    bits_.number(records.size(), forecast_.count);
  }
  if (longer) bits_.put(skips ? 1 : 0, 1);
  if (longer && run.lane == kLocations && !records.empty()) bits_.put(tags ? 1 : 0, 1);
  forecast_.stamp = 0;
  Mark last = run.from;
  Names names;
  for (const Run::Record& record : records) {
    if (skips) bits_.number(record.seq - 1 - std::exchange(last, record.seq), forecast_.skipped);
    if (run.lane == kLocations) {
      write_sighting(record.address, record.version);
      if (tags) bits_.put(record.walked << 1 | (record.phone != kFirmHolder ? 1 : 0), kWalkedBits + 1);
      if (record.phone != kFirmHolder) bits_.put(record.phone, kPhoneTagBits);
      write_exits(record.exits);
      continue;
    }
    write_claim(record.claim, options.shared);
    if ((forecast_.flags & kBrief) != 0) names.add(record.claim);
  }
  if (skips) bits_.number(to - last, forecast_.skipped);
  if (names.any()) bits_.put(names.sum(), kSumBits);
}

std::optional<Mark> RunWriter::write(Anchor origin, const Run& run, Options options) {
  const RunWriter before = *this;
  const size_t room = limit_ - std::min(limit_, bits_.size());
  for (size_t count = run.records.size();;) {
    const Mark to = count == run.records.size() ? run.to : run.records[count].seq - 1;
    write_name(origin, run.lane);
    write_stretch(run, std::span(run.records).first(count), to, options);
    if (bits_.size() <= limit_) return to;
    count = count * room / (bits_.size() - before.bits_.size());
    *this = before;
    bits_.rewind();
    if (count == 0) return std::nullopt;
  }
}

// It is filled in where it will stay, since to copy what was just written in small pieces stalls the
// processor.
void RunReader::read_head(RunHead& head) {
  head.log = {static_cast<Anchor>(forecast_.after - 1), forecast_.lane};
  const bool longer = bits_.bit();
  head.follows = !longer || bits_.bit();
  if (head.follows) {
    head.count = std::max(bits_.number(forecast_.count) + 1, 1U);
    head.from = bits_.take(1);
  } else {
    head.from = bits_.number(forecast_.from);
    head.count = bits_.number(forecast_.count);
  }
  if (longer) {
    head.skips = bits_.bit();
    head.tags = head.log.lane == kLocations && head.count > 0 && bits_.bit();
  }
  forecast_.stamp = 0;
}

// Past whatever is skipped here, and that many records.
void RunReader::advance(RunHead& head, uint32_t records) {
  const uint64_t distance = uint64_t{records} + (head.skips ? bits_.number(forecast_.skipped) : 0);
  if (__builtin_add_overflow(head.length, distance, &head.length)) bits_.fail();
}

void RunReader::read_locations(RunHead& head, Moves& moves) {
  for (uint32_t left = head.count; left > 0 && bits_.ok(); --left) {
    advance(head, 1);
    Move& move = moves.emplace_back();
    const Sighting sighting = read_sighting();
    move.seq = head.length;
    move.address = sighting.address;
    move.version = sighting.stamp;
    if (head.tags) {
      move.walked = bits_.take(kWalkedBits);
      if (bits_.bit()) move.phone = bits_.take(kPhoneTagBits);
    }
    move.exits = read_exits();
  }
  advance(head, 0);
}

[[gnu::noinline]] bool RunReader::read_claims(RunHead& head, std::vector<Run::Record>& records,
                                              const Claims* shared) {
  Names names;
  for (uint32_t left = head.count; left > 0 && bits_.ok(); --left) {
    advance(head, 1);
    Claim claim = read_claim(read_sighting());
    if ((forecast_.flags & kBrief) != 0) {
      if (const auto known = shared != nullptr && ok() ? shared->youngest(claim.address) : std::nullopt) {
        claim.phone = known->phone;
        claim.generation = known->generation;
        claim.nonce = known->nonce;
      }
      names.add(claim);
    }
    records.push_back({head.length, claim.address, claim.renewed, kFirmHolder, claim});
  }
  advance(head, 0);
  return !names.any() || bits_.take(kSumBits) == names.sum();
}

bool RunReader::read(Run& run, const Claims* shared) {
  RunHead head;
  read_head(head);
  if (head.follows) bits_.fail();
  run.lane = head.log.lane;
  run.from = head.from;
  run.records.clear();
  bool whole = true;
  if (run.lane == kLocations) {
    Moves moves;
    read_locations(head, moves);
    std::ranges::transform(moves, std::back_inserter(run.records), Run::Record::of);
  } else {
    whole = read_claims(head, run.records, shared);
  }
  if (__builtin_add_overflow(run.from, head.length, &run.to)) bits_.fail();
  for (Run::Record& record : run.records) record.seq += run.from;
  if (whole) return true;
  run.records.clear();
  run.to = run.from;
  return false;
}

// Every neighbour's copy of every location passes through here. So it makes no call for them, and reads by a
// copy of this reader, which can stay in registers.
[[gnu::flatten]] void RunReader::read_all(Runs& runs) {
  RunReader local = *this;
  while (!local.empty()) {
    local.read_name();
    RunHead& head = runs.heads.emplace_back();
    local.read_head(head);
    if (head.log.lane == kLocations) [[likely]] {
      local.read_locations(head, runs.locations);
    } else {
      *this = local;
      if (!read_claims(head, runs.claims, nullptr)) bits_.fail();
      local = *this;
    }
    if (!local.ok()) runs.heads.pop_back();
  }
  *this = local;
}

}  // namespace tidemesh::table
