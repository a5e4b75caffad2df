#include "table/packed_claims.hpp"

namespace tidemesh::table {
namespace {

// Every record changes a chain, but only the phones that are here are looked for, so chains may be long.
constexpr uint32_t kAddressesPerChain = 16;

uint64_t milliseconds(Time time) { return time.time_since_epoch() / 1ms; }
constexpr uint32_t kMillisecondsPerTick = Ticks(1) / 1ms;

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
  return {.phone_low = static_cast<uint32_t>(claim.phone.number()),
          .phone_high = static_cast<uint32_t>(claim.phone.number() >> 32),
          .next = 0,
          .origin = record.log.origin,
          .tag = record.seq % (1 << kTagBits),
          .kind = 2 * record.log.lane + 8 * static_cast<uint32_t>(claim.state),
          .renewed = claim.renewed,
          .until = static_cast<uint32_t>(milliseconds(claim.until)) - claim.renewed * kMillisecondsPerTick,
          .held = (claim.renewed - claim.generation) % (1 << kHeldBits),
          .nonce = claim.nonce};
}

Logged PackedClaims::unpack(uint32_t index, const Slot& slot, Stamp ended_at) const {
  const uint64_t since_earliest = slot.until + slot.renewed * kMillisecondsPerTick - milliseconds(earliest_);
  return {
      .claim = {.until = Time(1ms * (milliseconds(earliest_) + since_earliest % (uint64_t{1} << kTimeBits))),
                .address = {first_.value + index},
                .generation = slot.renewed - slot.held,
                .renewed = slot.renewed,
                .ended_at = ended_at,
                .phone = Mac::of(slot.phone()),
                .state = slot.state(),
                .nonce = static_cast<uint16_t>(slot.nonce),
                .length = usual_length_},
      .log = {static_cast<Anchor>(slot.origin), slot.lane()}};
}

Logged PackedClaims::unpack(uint32_t index, const Slot& slot) const {
  Logged record = unpack(index, slot, 0);
  if (record.claim.ended()) record.claim.ended_at = *endings_.find(index);
  if (slot.has_rider()) {
    const Rider& rider = *riders_.find(index);
    record.claim.deadline = rider.deadline;
    record.claim.length = Claim::Length(rider.length);
    record.claim.doubted = rider.doubted;
  }
  return record;
}

std::optional<Claim> PackedClaims::find(uint32_t index, LogId log, Mark seq) const {
  const auto slot = slots_.find(index);
  const bool found =
      slot && slot->origin == log.origin && slot->lane() == log.lane && slot->tag == seq % (1 << kTagBits);
  return found ? std::optional(unpack(index, *slot).claim) : std::nullopt;
}

void PackedClaims::collect(Mac phone, ClaimList& found) const {
  for (uint32_t index = chains_[chain_of(phone)]; index != 0;) {
    const Slot slot = slots_.find(index).value();
    if (slot.phone() == phone.number()) found.push_back(unpack(index, slot).claim);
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

  const auto before = slots_.find(index);
  if (before && before->phone() == packed.phone()) {
    packed.next = before->next;
  } else {
    if (before) unchain(index, *before);
    packed.next = std::exchange(chains_[chain_of(packed.phone())], index);
  }
  if (claim.ended()) {
    endings_[index] = ended_at;
  } else if (before && before->state() > Claim::State::firm) {
    endings_.erase(index);
  }
  if (needs_rider(claim)) {
    riders_[index] = {claim.deadline, claim.length.count(), claim.doubted};
    ++packed.kind;
  } else if (before && before->has_rider()) {
    riders_.erase(index);
  }
  slots_.set(index, packed);
  return true;
}

bool PackedClaims::needs_rider(const Claim& claim) {
  const bool ordinary = claim.firm() && claim.running() && claim.length > 0s;
  if (ordinary && usual_length_ == 0s) usual_length_ = claim.length;
  return !ordinary || claim.length != usual_length_;
}

void PackedClaims::unchain(uint32_t index, const Slot& slot) {
  uint32_t& first = chains_[chain_of(slot.phone())];
  if (first == index) {
    first = slot.next;
    return;
  }
  uint32_t place = first;
  Slot earlier = slots_.find(place).value();
  while (earlier.next != index) earlier = slots_.find(place = earlier.next).value();
  earlier.next = slot.next;
  slots_.set(place, earlier);
}

void PackedClaims::set_life(uint32_t index, Time until) {
  Slot slot = slots_.find(index).value();
  slot.until = milliseconds(std::clamp<Time>(until, swept_, earliest_ + 1ms * ((1 << kTimeBits) - 1))) -
               slot.renewed * kMillisecondsPerTick;
  slots_.set(index, slot);
}

void PackedClaims::erase(uint32_t index) {
  unchain(index, slots_.find(index).value());
  slots_.erase(index);
  riders_.erase(index);
  endings_.erase(index);
}

}  // namespace tidemesh::table
