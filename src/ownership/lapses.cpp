#include "ownership/lapses.hpp"

#include "ownership/vacancy.hpp"

namespace tidemesh::ownership {
namespace {

constexpr Duration kSweepEvery = 10s;
constexpr size_t kInALetter = 40;
constexpr size_t kMostTold = 4096;
constexpr size_t kNearby = 8;

// The disk that had it may have failed long before its router stopped. The lease may have been renewed all
// that time on one other disk, which is now lost.
Lapse lapse_of(const Environment& env, const Claim& record) {
  Lapse lapse{record.address, record.phone, record.lapses() + kLongestTransit - env.now()};
  lapse.recalled = record.recalled() && env.keeps(Safeguard::late_rest);
  if (lapse.recalled) lapse.rest = std::max<Duration>(lapse.rest, env.settings().tentative_lease());
  return lapse;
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
  known.recalled |= lapse.recalled;
}

void Lapses::tell_stewards(Environment& env) const {
  // After a long blackout, a large district would send a letter for every lease. The lost disk was near this
  // router, and most of its leases were of its own arc.
  std::vector<RouterId> listeners = env.nearest_first();
  if (!tight(env) && listeners.size() > kNearby) listeners.resize(kNearby);
  std::ranges::sort(listeners);
  std::map<RouterId, Lapsed> letters;
  size_t told = 0;
  for (const auto& [address, rest] : resting_) {
    const auto steward = env.ring().steward(address, env.now());
    if (!rest.recalled || rest.until <= env.now() || !steward ||
        !std::ranges::binary_search(listeners, *steward))
      continue;
    if (++told > kMostTold) break;
    Lapsed& letter = letters[*steward];
    letter.lapses.push_back({address, rest.phone, rest.until - env.now(), true});
    if (letter.lapses.size() == kInALetter) env.send(*steward, std::exchange(letter, {}));
  }
  for (const auto& [steward, letter] : letters) {
    if (!letter.lapses.empty()) env.send(steward, letter);
  }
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
    latest = {address, found->second.phone, found->second.until - env.now(), found->second.recalled};
  // The table keeps a record for some seconds after its lease.
  for (const Claim& record : env.claims_at(address)) {
    if (!record.ended() && !record.live(env.now()) && lapse_of(env, record).rest > latest.rest)
      latest = lapse_of(env, record);
  }
  return latest.rest > 0s ? std::optional(latest) : std::nullopt;
}

bool Lapses::rests(const Environment& env, Ipv4 address) const {
  const auto found = resting_.find(address);
  return (found != resting_.end() && found->second.until > env.now()) || at(env, address);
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
  if (!lapse || lapse->phone != phone || lapse->rest <= kLongestTransit * 2 / 3) return false;
  const auto found = resting_.find(address);
  return found == resting_.end() || !found->second.conceded || found->second.until < env.now() + lapse->rest;
}

}  // namespace tidemesh::ownership
