#include "table/claim.hpp"

#include <tuple>

namespace tidemesh::table {
namespace {

// Once a phone has been seen with an address, all its claims on it count as seen.
void keep_better(std::optional<Claim>& best, Claim claim, const ClaimList& records, Time now) {
  claim.recalled = claim.recalled && std::ranges::none_of(records, [&](const Claim& other) {
                     return other.phone == claim.phone && !other.recalled && other.live(now);
                   });
  if (!best || outranks(claim, *best)) best = claim;
}

bool ends_later(const Claim& a, const Claim& b) {
  return a.ended() || b.ended() ? compare_records(a, b) > 0 : a.until > b.until;
}

}  // namespace

std::strong_ordering compare_records(const Claim& a, const Claim& b) {
  const auto key = [](const Claim& c) {
    return std::tuple(c.state == Claim::State::revoked, c.renewed, c.state, !c.recalled, c.ended_at);
  };
  return key(a) <=> key(b);
}

bool may_replace(const Claim& later, const Claim& earlier) {
  if (later.ended() || earlier.ended()) return later.ended();
  if (earlier.firm() && !later.firm()) return false;
  // Downtime has stretched a recalled lifetime, so it proves nothing.
  return earlier.recalled || (!later.recalled && later.until >= earlier.until);
}

bool voids(const Claim& revocation, const Claim& older) {
  // Two revocations with one stamp must not void each other.
  const bool no_later = older.state == Claim::State::revoked ? older.granted < revocation.granted
                                                             : older.granted <= revocation.granted;
  return revocation.state == Claim::State::revoked && revocation.address == older.address &&
         revocation.phone == older.phone && no_later;
}

bool outranks(const Claim& a, const Claim& b) {
  // The last term only picks the latest among one claim's renewals.
  const auto key = [](const Claim& c) {
    return std::tuple(c.recalled, !c.firm(), c.granted, c.phone, c.salt, ~c.renewed);
  };
  return key(a) < key(b);
}

Standing::Standing(const ClaimList& records, Mac phone, Time now) {
  for (const Claim& record : records) {
    if (record.live(now)) {
      keep_better(record.phone == phone ? own : rival, record, records, now);
      if (record.phone != phone) continue;
      lapses = std::max<Time>(lapses, record.until - kRest);
      unseen = unseen || record.recalled;
    } else if (record.phone == phone && (!ending || ends_later(record, *ending))) {
      ending = record;
    }
  }
  if (own) ending.reset();
  // Routers have named it the winner, and its own DISCOVER must not turn that verdict.
  const bool won = holds() && contested();
  sure = own && std::ranges::any_of(records, [&](const Claim& record) {
           const auto ends_it = [&](const Claim& other) {
             // A refusal lasts as long as a lease, which tells their order on any clock.
             return other.phone == phone && other.ended() &&
                    (other.ended_at > record.renewed ||
                     (other.refusal() && record.firm() && other.until > record.until));
           };
           return record.phone == phone && record.state == own->state && !record.recalled &&
                  (!record.stretched || won) && record.live(now + kMargin + Ticks(1)) &&
                  std::ranges::none_of(records, ends_it);
         });
}

std::optional<Claim> holder(const ClaimList& records, Time now) {
  std::optional<Claim> best;
  for (const Claim& record : records) {
    if (record.live(now)) keep_better(best, record, records, now);
  }
  return best;
}

}  // namespace tidemesh::table
