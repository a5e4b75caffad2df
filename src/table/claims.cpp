#include "table/claims.hpp"

#include <tuple>

namespace tidemesh::table {

Claims::Claims(const Pool& pool, Time now, std::function<RouterId(Anchor)> id_of)
    : pool_(pool),
      id_of_(std::move(id_of)),
      packed_(pool, now),
      extras_(pool.size()),
      first_spent_(groups() / kGroupsPerBlock + 1, kNever) {}

std::span<const Logged> Claims::extras_at(uint32_t index) const {
  const auto* records = extras_.find(index);
  return records != nullptr ? *records : std::span<const Logged>();
}

ClaimList Claims::at(Ipv4 address) const {
  ClaimList found;
  if (const auto packed = packed_.at(pool_.index(address))) found.push_back(packed->claim);
  for (const Logged& extra : extras_at(pool_.index(address))) found.push_back(extra.claim);
  return found;
}

ClaimList Claims::logged_at(Ipv4 address) const {
  ClaimList found;
  const auto take = [&](const Logged& record) {
    if (record.log != kNoLog) found.push_back(record.claim);
  };
  if (const auto packed = packed_.at(pool_.index(address))) take(*packed);
  std::ranges::for_each(extras_at(pool_.index(address)), take);
  return found;
}

ClaimList Claims::of(Mac phone) const {
  ClaimList found;
  packed_.collect(phone, found);
  for (auto it = extra_phones_.lower_bound({phone, {}}); it != extra_phones_.end() && it->first == phone;
       it = extra_phones_.upper_bound(*it)) {
    for (const Logged& extra : extras_at(pool_.index(it->second))) {
      if (extra.claim.phone == phone) found.push_back(extra.claim);
    }
  }
  return found;
}

std::optional<Claim> Claims::find(Ipv4 address, LogId log, Mark seq) const {
  // These first, since only they know their whole number.
  for (const Logged& extra : extras_at(pool_.index(address))) {
    if (extra.log == log && extra.seq == seq) return extra.claim;
  }
  return packed_.find(pool_.index(address), log, seq);
}

std::optional<Anchor> Claims::origin(const Claim& record) const {
  const uint32_t index = pool_.index(record.address);
  std::optional<Logged> held = packed_.at(index);
  for (const Logged& extra : extras_at(index)) {
    if (copies(extra.claim, record)) held = extra;
  }
  if (!held || !copies(held->claim, record) || held->log == kNoLog) return std::nullopt;
  return held->log.origin;
}

std::optional<Claim> Claims::youngest(Ipv4 address) const {
  const auto order = [](const Claim& c) { return std::tuple(c.generation, c.renewed, c.name()); };
  std::optional<Claim> found;
  for (const Claim& claim : at(address)) {
    if (claim.ended()) continue;
    if (!found || order(claim) > order(*found)) found = claim;
  }
  return found;
}

std::vector<Claim> Claims::slice(uint32_t number, uint32_t count) const {
  std::vector<Claim> found;
  const auto take = [&](const Claim& claim) { found.push_back(claim); };
  for (size_t group = number; group < groups(); group += count) for_each(group, 1, take);
  return found;
}

// A log's records come in order, so it is right that a packed one counts as earlier than any that comes.
bool Claims::replaces(const Logged& a, const Logged& b) const {
  // Any disk's account of a record will do, and only one that is in a log is passed on.
  if ((a.log == kNoLog) != (b.log == kNoLog) && a.claim.recalled() && b.claim.recalled() &&
      alike_but_for_dates(a.claim, b.claim))
    return b.log == kNoLog;
  if (!copies(a.claim, b.claim)) return supersedes(a.claim, b.claim);
  // If two routers kept different copies, a third could be told by each to skip the other's.
  const auto source = [&](const Logged& e) {
    return std::tuple(e.log != kNoLog, id_of_(e.log.origin), e.log.lane, e.seq);
  };
  return source(a) >= source(b);
}

template <typename Unwanted>
void Claims::erase_extras(uint32_t index, Unwanted unwanted) {
  auto* records = extras_.find(index);
  if (records == nullptr) return;
  size_ -= std::erase_if(*records, [&](const Logged& extra) {
    if (!unwanted(extra)) return false;
    extra_phones_.erase(extra_phones_.find({extra.claim.phone, extra.claim.address}));
    return true;
  });
  if (records->empty()) extras_.erase(index);
}

void Claims::set_life(const Claim& record) {
  const uint32_t index = pool_.index(record.address);
  if (const auto packed = packed_.at(index); packed && copies(packed->claim, record))
    packed_.set_life(index, record.until);
  if (auto* extras = extras_.find(index)) {
    for (Logged& extra : *extras) {
      if (copies(extra.claim, record)) extra.claim.until = record.until;
    }
  }
  sweep_by(index, record.until);
}

// Two routers may renew a lease with one stamp. Only one copy is kept, and the phone may have heard of the
// longer.
Claim Claims::share_life(Claim record) {
  for (const Claim& held : at(record.address)) {
    if (!copies(held, record)) continue;
    record.until = std::max(record.until, held.until);
    set_life(record);
  }
  return record;
}

void Claims::sweep_by(uint32_t index, Time until) {
  Time& first_spent = first_spent_[index / Extras::kGroupSize / kGroupsPerBlock];
  first_spent = std::min(first_spent, until);
}

bool Claims::merge(const Claim& record, LogId log, Mark seq) {
  const uint32_t index = pool_.index(record.address);
  const Logged fresh{.claim = share_life(record), .log = log, .seq = seq};
  bool superseded = false;
  const auto gives_way = [&](const Logged& held) {
    if (!replaces(held, fresh)) return replaces(fresh, held);
    superseded = true;
    return false;
  };
  erase_extras(index, gives_way);
  const auto packed = packed_.at(index);
  const bool displaced = packed && gives_way(*packed);
  const bool put = !superseded && (!packed || displaced) && packed_.put(fresh);
  if (displaced && !put) packed_.erase(index);
  if (displaced) --size_;
  if (superseded) return false;

  if (!put) {
    extras_[index].push_back(fresh);
    extra_phones_.emplace(record.phone, record.address);
  }
  ++size_;
  sweep_by(index, fresh.claim.until);
  return true;
}

void Claims::free_spent(uint32_t index, Time now) {
  erase_extras(index, [&](const Logged& extra) { return extra.claim.until <= now; });
  if (const auto packed = packed_.at(index); packed && packed->claim.until <= now) {
    packed_.erase(index);
    --size_;
  }
}

std::vector<Claim> Claims::sweep(Time now, size_t parts) {
  const size_t part = sweeps_++ % parts;
  if (part == 0) packed_.on_swept(now);
  std::vector<Claim> freed;
  const size_t blocks = first_spent_.size();
  for (size_t block = blocks * part / parts; block < blocks * (part + 1) / parts; ++block) {
    Time& first_spent = first_spent_[block];
    if (first_spent > now) continue;
    first_spent = kNever;
    const auto sort = [&](const Claim& claim) {
      if (claim.until <= now) return freed.push_back(claim);
      first_spent = std::min(first_spent, claim.until);
    };
    for_each(block * kGroupsPerBlock, kGroupsPerBlock, sort);
  }
  for (const Claim& claim : freed) free_spent(pool_.index(claim.address), now);
  return freed;
}

}  // namespace tidemesh::table
