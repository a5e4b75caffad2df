#include "ownership/vacancy.hpp"

#include <bit>

#include "ownership/canvass.hpp"

namespace tidemesh::ownership {

constexpr size_t kHeadroom = 4096;
constexpr uint32_t kSmallestPool = 16;

bool small(const Environment& env) { return env.settings().pool.size() <= kHeadroom; }

bool tight(const Environment& env) { return 2 * (env.records() + kHeadroom) > env.settings().pool.size(); }

bool may_keep(const Environment& env, Ipv4 address, Mac phone) {
  return std::ranges::none_of(env.claims_at(address), [&](const Claim& record) {
    if (record.phone != phone) return record.live(env.now());
    return record.state == Claim::State::declined && record.until > env.now();
  });
}

namespace {

bool unclaimed(const Environment& env, Ipv4 address, Mac phone) {
  // The pool may have grown, and to phones with the old mask this is the broadcast address.
  const uint32_t up_to = env.settings().pool.index(address) + 1;
  if (up_to >= kSmallestPool && std::has_single_bit(up_to)) return false;
  const auto rests = [&](const Claim& record) {
    if (record.until <= env.now()) return false;
    if (record.state == Claim::State::declined) return true;
    // A phone that has given its lease up may have asked for it again, at a router whose news is slow.
    if (record.given_up() && env.keeps(Safeguard::remembered_end)) return record.phone != phone;
    return record.phone != phone && (!record.ended() || env.since(record.ended_at) < table::kRest);
  };
  return may_keep(env, address, phone) && std::ranges::none_of(env.claims_at(address), rests);
}

}  // namespace

bool vacant(const Environment& env, Ipv4 address, Mac phone) {
  return unclaimed(env, address, phone) && !env.lapses().bars(env, address, phone);
}

bool may_be_vacant(const Environment& env, Ipv4 address, Mac phone) {
  return unclaimed(env, address, phone) &&
         (!env.lapses().bars(env, address, phone) || Canvass::can_clear(env, address, phone));
}

Shortage shortage(const Environment& env, Mac phone) {
  const Ring& ring = env.ring();
  for (uint32_t offset = 0; offset < ring.size(); ++offset) {
    const Ipv4 address = ring.at({0, ring.size()}, offset);
    if (!unclaimed(env, address, phone)) continue;
    if (env.lapses().bars(env, address, phone)) return Shortage::resting;
    return ring.shared_since(address) ? Shortage::owners_absent : Shortage::on_loan;
  }
  return Shortage::full;
}

// A router that seems absent may only be behind a slow link.
bool may_draw(const Environment& env, Ipv4 address) {
  const auto since = env.ring().shared_since(address);
  return !since || *since <= env.now() - kLongestTransit || !env.keeps(Safeguard::absent_last);
}

bool vacant(const Environment& env, Ipv4 address, Mac phone, Grade grade) {
  // A router in a crowd looks through every full arc round it, so the quickest refusal comes first.
  if (grade == Grade::unused && (env.located(address) || !env.claims_at(address).empty())) return false;
  if (grade == Grade::none) return env.ring().shared_with_strangers(address) && vacant(env, address, phone);
  if (env.ring().shared_since(address).has_value() != (grade == Grade::absent) || !may_draw(env, address))
    return false;
  return grade == Grade::resting ? may_be_vacant(env, address, phone) : vacant(env, address, phone);
}

// A router that has only just gone may still be drawing from the arcs after its own, however long their
// owners have been absent.
Ring::Arc arc_of(const Environment& env, RouterId router, Grade grade) {
  Ring::Arc arc = env.ring().owned_by(router);
  const Duration absence = env.keeps(Safeguard::absent_last) ? kLongestTransit : Ring::kAbsentAfter;
  if (grade == Grade::absent) arc.size += env.ring().stood_in_for_by(router, env.now(), absence).size;
  return arc;
}

}  // namespace tidemesh::ownership
