#include "table/packed_claims.hpp"

namespace tidemesh::table {
namespace {

// Every record changes a chain, but only the phones that are here are looked for, so chains may be long.
constexpr uint32_t kAddressesPerChain = 8;

uint64_t milliseconds(Time time) { return time.time_since_epoch() / 1ms; }

}  // namespace

PackedClaims::PackedClaims(const Pool& pool, Time now)
    : first_(pool.at(0)),
      slots_(pool.size()),
      endings_(pool.size()),
      riders_(pool.size()),
      chains_(std::bit_ceil(pool.size() / kAddressesPerChain)),
      earliest_(now),
      swept_(now) {}

PackedClaims::Slot PackedClaims::pack(const Logged& record) {
  const Claim& claim = record.claim;
  return {.phone = claim.phone.number(),
          .origin = record.log.origin,
          .lane = record.log.lane,
          .until = milliseconds(claim.until),
          .next = 0,
          .state = static_cast<uint64_t>(claim.state),
          .tag = record.seq,
          .has_rider = 0,
          .renewed = claim.renewed,
          .held = claim.renewed - claim.generation,
          .nonce = claim.nonce};
}

Logged PackedClaims::unpack(uint32_t index, const Slot& slot, Stamp ended_at) const {
  const uint64_t since_earliest = uint64_t{slot.until} - milliseconds(earliest_);
  return {
      .claim = {.until = Time(1ms * (milliseconds(earliest_) + since_earliest % (uint64_t{1} << kTimeBits))),
                .address = {first_.value + index},
                .generation = static_cast<Stamp>(slot.renewed - slot.held),
                .renewed = static_cast<Stamp>(slot.renewed),
                .ended_at = ended_at,
                .phone = Mac::of(slot.phone),
                .state = static_cast<Claim::State>(slot.state),
                .nonce = static_cast<uint16_t>(slot.nonce),
                .length = usual_length_},
      .log = {static_cast<Anchor>(slot.origin), static_cast<Lane>(slot.lane)}};
}

Logged PackedClaims::unpack(uint32_t index, const Slot& slot) const {
  Logged record = unpack(index, slot, 0);
  if (record.claim.ended()) record.claim.ended_at = *endings_.find(index);
  if (slot.has_rider) {
    const Rider& rider = *riders_.find(index);
    record.claim.deadline = rider.deadline;
    record.claim.length = Claim::Length(rider.length);
    record.claim.doubted = rider.doubted;
  }
  return record;
}

std::optional<Claim> PackedClaims::find(uint32_t index, LogId log, Mark seq) const {
  const Slot* slot = slots_.find(index);
  const bool found = slot != nullptr && slot->origin == log.origin && slot->lane == log.lane &&
                     slot->tag == seq % (1 << kTagBits);
  return found ? std::optional(unpack(index, *slot).claim) : std::nullopt;
}

void PackedClaims::collect(Mac phone, ClaimList& found) const {
  for (uint32_t index = chains_[chain_of(phone)]; index != 0;) {
    const Slot& slot = *slots_.find(index);
    if (slot.phone == phone.number()) found.push_back(unpack(index, slot).claim);
    index = slot.next;
  }
}

bool PackedClaims::put(const Logged& record) {
  const Claim& claim = record.claim;
  const uint32_t index = claim.address.value - first_.value;
  Slot packed = pack(record);
  const Stamp ended_at = claim.ended() ? claim.ended_at : 0;
  Claim unpacked = unpack(index, packed, ended_at).claim;
  unpacked.deadline = claim.deadline;
  unpacked.length = claim.length;
  unpacked.doubted = claim.doubted;
  if (index == 0 || claim.until < swept_ || unpacked != claim) return false;

  const Slot* before = slots_.find(index);
  if (before != nullptr && before->phone == packed.phone) {
    packed.next = before->next;
  } else {
    if (before != nullptr) unchain(index, *before);
    packed.next = std::exchange(chains_[chain_of(packed.phone)], index);
  }
  if (claim.ended()) {
    endings_[index] = ended_at;
  } else if (before != nullptr && static_cast<Claim::State>(before->state) > Claim::State::firm) {
    endings_.erase(index);
  }
  packed.has_rider = before != nullptr && before->has_rider;
  slots_[index] = packed;
  set_rider(index, claim);
  return true;
}

void PackedClaims::set_rider(uint32_t index, const Claim& claim) {
  const bool ordinary = claim.firm() && claim.running() && claim.length > 0s;
  if (ordinary && usual_length_ == 0s) usual_length_ = claim.length;
  const bool needed = !ordinary || claim.length != usual_length_;
  Slot& slot = *slots_.find(index);
  if (needed) {
    riders_[index] = {claim.deadline, claim.length.count(), claim.doubted};
  } else if (slot.has_rider) {
    riders_.erase(index);
  }
  slot.has_rider = needed;
}

void PackedClaims::unchain(uint32_t index, const Slot& slot) {
  uint32_t& first = chains_[chain_of(slot.phone)];
  if (first == index) {
    first = slot.next;
    return;
  }
  Slot* earlier = slots_.find(first);
  while (earlier->next != index) earlier = slots_.find(earlier->next);
  earlier->next = slot.next;
}

void PackedClaims::set_life(uint32_t index, Time until) {
  slots_.find(index)->until =
      milliseconds(std::clamp<Time>(until, swept_, earliest_ + 1ms * ((1 << kTimeBits) - 1)));
}

void PackedClaims::erase(uint32_t index) {
  unchain(index, *slots_.find(index));
  if (slots_.find(index)->has_rider) riders_.erase(index);
  slots_.erase(index);
  endings_.erase(index);
}

}  // namespace tidemesh::table
