#include "ownership/endings.hpp"

namespace tidemesh::ownership {
namespace {

// Something else on the access side is using a declined address (RFC 2131 §4.3.3).
constexpr Duration kQuarantine = 10min;

table::ClaimList live_claims(const Environment& env, Mac phone, Ipv4 address) {
  table::ClaimList found;
  std::ranges::copy_if(env.claims_at(address), std::back_inserter(found),
                       [&](const Claim& record) { return record.phone == phone && record.live(env.now()); });
  return found;
}

Claim ending_of(const Environment& env, Claim record, Duration at_least = table::kRest) {
  record.state = Claim::State::revoked;
  // Only a claim's last ending is kept, and an earlier renewal may have been for longer than the last.
  for (const Claim& other : env.claims_at(record.address)) {
    if (other.same_claim(record)) record.outlast(other);
  }
  record.ended_at = env.stamp();
  record.doubted = false;
  record.extend_to(env.now() + at_least);
  return record;
}

void give_up(Environment& env, const Claim& record) {
  Claim ending = ending_of(env, record);
  ending.ended_at = Claim::kGivenUp;
  env.publish(ending);
}

void release(Environment& env, const Claim& record) {
  if (record.yields()) return;
  // This first, so that no table or disk shows the address as free.
  const Claim remnant = released(record, env.reading_at(record.until));
  env.note(remnant);
  env.publish(remnant);
  give_up(env, record);
}

}  // namespace

void revoke(Environment& env, Mac phone, Ipv4 address) {
  for (const Claim& record : live_claims(env, phone, address)) env.publish(ending_of(env, record));
}

void decline(Environment& env, Mac phone, Ipv4 address, Stamp heard) {
  for (const Claim& record : live_claims(env, phone, address)) {
    Claim ending = ending_of(env, record, std::min<Duration>(kQuarantine, env.settings().lease));
    ending.state = Claim::State::declined;
    if (env.keeps(Safeguard::dated_decline)) ending.ended_at = table::decline_stamp(heard);
    // A quarantine begins now, however long the lease has lain on a disk.
    ending.deadline = {};
    env.publish(ending);
  }
}

void release(Environment& env, Mac phone, Ipv4 address) {
  for (const Claim& record : live_claims(env, phone, address)) release(env, record);
}

std::optional<bool> let_go(const table::ClaimList& records, const Claim& claim, Time now) {
  const table::Standing standing(records, claim.phone, now);
  if (standing.own && !standing.own->yields())
    return standing.renewed < claim.renewed ? std::nullopt : std::optional(false);
  const auto shows_it = [&](const Claim& record) {
    return record.same_claim(claim) && record.renewed >= claim.renewed && (record.ended() || record.yields());
  };
  return std::ranges::any_of(records, shows_it) ? std::optional(true) : std::nullopt;
}

void give_way(Environment& env, Mac winner, Ipv4 address, Mac challenger) {
  release(env, env.standing(winner, address).own.value());
  if (const table::Standing standing = env.standing(challenger, address);
      !standing.barred() || standing.rival.value().phone != winner || !standing.rival->yields())
    return;
  for (const Claim& record : live_claims(env, winner, address)) give_up(env, record);
}

}  // namespace tidemesh::ownership
