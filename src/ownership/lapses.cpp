#include "ownership/lapses.hpp"

#include "ownership/environment.hpp"

namespace tidemesh::ownership {
namespace {

constexpr Duration kSweepEvery = 10s;

// News can be slow with every router in reach, so this is a risk. It is taken only where leases are shorter
// than the rest, and the pool would otherwise be mostly at rest.
bool rests_briefly(const Environment& env) {
  if (!env.keeps(Safeguard::long_rest)) return true;
  return env.settings().lease < kLongestTransit && env.ring().all_merged(env.now()) && env.in_step();
}

Lapse lapse_of(const Environment& env, const Claim& record) {
  return {record.address, record.phone, record.lapses() + kLongestTransit - env.now()};
}

}  // namespace

void Lapses::on_spent(const Environment& env, const Claim& record) {
  if (!record.ended()) add(env, lapse_of(env, record));
}

void Lapses::add(const Environment& env, const Lapse& lapse) {
  if (rests_briefly(env)) return resting_.clear();
  if (env.now() >= next_sweep_) {
    std::erase_if(resting_, [&](const auto& entry) { return entry.second.until <= env.now(); });
    next_sweep_ = env.now() + kSweepEvery;
  }
  if (lapse.rest <= 0s || !env.ring().contains(lapse.address)) return;
  const Rest rest{env.now() + std::min(lapse.rest, kLongestTransit), lapse.phone};
  Rest& known = resting_.try_emplace(lapse.address, rest).first->second;
  if (rest.until > known.until) known = rest;
}

std::optional<Lapse> Lapses::at(const Environment& env, Ipv4 address) const {
  if (rests_briefly(env)) return std::nullopt;
  Lapse latest;
  if (const auto found = resting_.find(address); found != resting_.end())
    latest = {address, found->second.phone, found->second.until - env.now()};
  // The table keeps a record for some seconds after its lease.
  for (const Claim& record : env.claims_at(address)) {
    if (!record.ended() && !record.live(env.now()) && lapse_of(env, record).rest > latest.rest)
      latest = lapse_of(env, record);
  }
  return latest.rest > 0s ? std::optional(latest) : std::nullopt;
}

bool Lapses::bars(const Environment& env, Ipv4 address, Mac phone) const {
  const auto lapse = at(env, address);
  return lapse && lapse->phone != phone;
}

}  // namespace tidemesh::ownership
