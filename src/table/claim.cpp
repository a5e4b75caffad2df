#include "table/claim.hpp"

namespace tidemesh::table {
namespace {

// Travel lengthens a lifetime a little at each hop. Beyond this much, every router sees the same order.
constexpr Duration kClearlyLater = 30s;
// A clock is behind its era's by the delay of the path that it hears it over.
constexpr Duration kClockLag = 3s;
// A router that lengthens a record gives it the next stamp, though the phone has renewed nothing.
constexpr Stamp kLengthenings = 8;

void keep_better(std::optional<Claim>& best, const Claim& claim) {
  if (!best || outranks(claim, *best)) best = claim;
}

}  // namespace

void Claim::outlast(const Claim& other) {
  until = std::max(until, other.until);
  deadline = deadline.era == other.deadline.era
                 ? Reading{deadline.era, std::max(deadline.stamp, other.deadline.stamp)}
                 : Reading{};
}

Claim dated(Claim record, const Clock& clock) {
  const auto deadline = record.deadline.era != 0 ? clock.time_of(record.deadline) : std::nullopt;
  if (!deadline) return record;
  record.until = std::min(record.until, *deadline + kClockLag);
  // A former era may yet turn out to be further on.
  if (record.deadline.era == clock.era()) record.deadline = {};
  return record;
}

// A true renewal after the ending has a later stamp than these, if its router has heard this clock at all.
Claim ending(Claim record, Claim::State how, Stamp now) {
  if (now > record.renewed + kLengthenings + kClockLag / Ticks(1)) record.renewed += kLengthenings;
  record.state = how;
  record.ended_at = now;
  return record;
}

bool well_formed(const Claim& record, const Pool& pool) {
  return pool.leasable(record.address) && plausible(record.renewed) && record.generation <= record.renewed &&
         record.nonce < 1 << Claim::kNonceBits;
}

std::strong_ordering compare_records(const Claim& a, const Claim& b) {
  return std::tuple(a.renewed, a.state, a.ended_at) <=> std::tuple(b.renewed, b.state, b.ended_at);
}

bool supersedes(const Claim& later, const Claim& earlier) {
  if (later.address != earlier.address || later.phone != earlier.phone) return false;
  if (later.generation != earlier.generation || compare_records(later, earlier) <= 0) return false;
  if (earlier.firm() && later.state == Claim::State::tentative) return false;
  if (later.ended() && later.nonce == earlier.nonce) return true;
  // It may turn out to be over, and must not take a running lease with it.
  if (later.deadline.era != 0 &&
      (later.deadline.era != earlier.deadline.era || later.deadline.stamp < earlier.deadline.stamp))
    return false;
  // A phone that reconnects by DISCOVER would otherwise leave a record behind each time.
  if (later.nonce != earlier.nonce) return !earlier.ended() && later.until >= earlier.until + kClearlyLater;
  return !earlier.ended() && later.until >= earlier.until;
}

bool covers(const ClaimList& records, const Claim& record) {
  return std::ranges::any_of(
      records, [&](const Claim& held) { return copies(held, record) || supersedes(held, record); });
}

bool outranks(const Claim& a, const Claim& b) {
  // The last two terms only pick the latest among one phone's records.
  return std::tuple(a.firm(), !a.undatable(), a.generation, b.phone, a.renewed, a.nonce) >
         std::tuple(b.firm(), !b.undatable(), b.generation, a.phone, b.renewed, b.nonce);
}

std::optional<Claim> winner(const ClaimList& records, Time now) {
  std::optional<Claim> best;
  for (const Claim& record : records) {
    if (record.live(now)) keep_better(best, record);
  }
  return best;
}

Standing::Standing(const ClaimList& records, Mac phone, Time now) {
  for (const Claim& record : records) {
    if (!record.live(now)) continue;
    keep_better(record.phone == phone ? own : rival, record);
    if (record.phone == phone) lapses = std::max(lapses, record.lapses());
  }
}

}  // namespace tidemesh::table
