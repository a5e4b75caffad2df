#include "ownership/lapses.hpp"

#include "ownership/environment.hpp"

namespace tidemesh::ownership {
namespace {

constexpr Duration kSweepEvery = 10s;

Lapse lapse_of(const Environment& env, const Claim& record) {
  return {record.address, record.phone, record.lapses() + kLongestTransit - env.now()};
}

}  // namespace

void Lapses::on_spent(const Environment& env, const Claim& record) {
  if (!record.ended()) add(env, lapse_of(env, record));
}

void Lapses::add(const Environment& env, const Lapse& lapse) {
  if (env.now() >= next_sweep_) {
    std::erase_if(resting_, [&](const auto& entry) { return entry.second.until <= env.now(); });
    next_sweep_ = env.now() + kSweepEvery;
  }
  if (lapse.rest <= 0s || !env.ring().contains(lapse.address)) return;
  const Rest rest{env.now() + std::min(lapse.rest, kLongestTransit), lapse.phone};
  Rest& known = resting_.try_emplace(lapse.address, rest).first->second;
  if (rest.until > known.until) known = rest;
  if (known.phone == Mac{}) known.phone = rest.phone;
}

void Lapses::concede(const Environment& env, Ipv4 address, Mac to) {
  const auto lapse = at(env, address);
  if ((lapse ? lapse->phone == to : to == Mac{}) || !env.keeps(Safeguard::kept_word)) return;
  // The record of a lease that has run out may still be on its way.
  add(env, lapse.value_or(Lapse{address, {}, kLongestTransit}));
  if (const auto found = resting_.find(address); found != resting_.end()) found->second.conceded = true;
}

void Lapses::end(const Environment& env, Ipv4 address, Mac phone) {
  if (bars(env, address, phone)) resting_.erase(address);
}

std::optional<Lapse> Lapses::at(const Environment& env, Ipv4 address) const {
  if (!env.keeps(Safeguard::long_rest)) return std::nullopt;
  Lapse latest;
  if (const auto found = resting_.find(address); found != resting_.end() && found->second.phone != Mac{})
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

std::optional<Ipv4> Lapses::last_of(Mac phone) const {
  const auto last = std::ranges::max_element(resting_, {}, [&](const auto& entry) {
    return std::pair(entry.second.phone == phone, entry.second.until);
  });
  return last != resting_.end() && last->second.phone == phone ? std::optional(last->first) : std::nullopt;
}

bool Lapses::kept_for(const Environment& env, Ipv4 address, Mac phone) const {
  const auto lapse = at(env, address);
  if (!lapse || lapse->phone != phone || lapse->rest < kLongestTransit * 2 / 3) return false;
  const auto found = resting_.find(address);
  return found == resting_.end() || !found->second.conceded || found->second.until < env.now() + lapse->rest;
}

}  // namespace tidemesh::ownership
