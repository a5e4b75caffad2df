#include "roaming/entitlement.hpp"

#include "roaming/silence.hpp"

namespace tidemesh::roaming {

Time Entitlement::decide(Station& station, Addresses& entitled) {
  release_lost(station);
  entitled = station.use.won();
  const auto address = station.address_in_use();
  const bool unserved = address && std::ranges::count(entitled, *address) == 0;
  return unserved ? judge_unserved(station, *address, entitled) : ask_about_lost(station);
}

// When to look again, while the winner's router has yet to answer. Otherwise kNever.
Time Entitlement::challenge(const Station& station, Ipv4 address) const {
  if (!readiness_.ready() || !station.where.may_be_here()) return kNever;
  const Duration wait = challenge_winner(station.phone, address);
  return wait > 0s ? context_.now + wait : kNever;
}

// Once a phone has shown that it uses another lease, the table says so, and no later router need throw it off
// to find out.
void Entitlement::release_lost(Station& station) {
  const auto used = station.use.shown();
  const bool served = used && readiness_.ready() && station.use.standing(*used).wins();
  const Addresses lost = served ? station.use.lost() : Addresses{};
  if (lost.empty()) {
    station.lost_since = kNever;
    return;
  }
  const bool news = station.lost_since == kNever;
  if (news) station.lost_since = context_.now;
  // A phone with no IPv4 follows the advertisements, each of which withdraws the prefixes that it has lost.
  // For any other, a prefix says nothing of which IPv4 address is in use.
  if (station.use.ipv6_only() || station.use.sent() >= station.lost_since) {
    for (const Ipv4 address : lost) on_unused(station.phone, address);
  } else if (news) {
    probes_.keep_up(station, context_.now);
  }
}

// The guess is a lease that the phone wins, but it may be using one that it has lost. Only it can say.
Time Entitlement::ask_about_lost(Station& station) {
  const bool silent = !station.use.shown() && !station.use.unconfigured();
  const Addresses lost = silent ? station.use.lost() : Addresses{};
  if (lost.empty() || !station.where.may_be_here()) return station.suspect_since = kNever;
  for (const Addresses& addresses : {station.use.won(), lost}) {
    for (const Ipv4 address : addresses) probes_.once(station, address);
  }
  station.suspect_since = std::max(std::min(station.suspect_since, context_.now), station.use.since());
  const Time answered = silent_at(context_, station.suspect_since + kAnswerWait);
  Time ruled = kNever;
  for (const Ipv4 address : lost) ruled = std::min(ruled, challenge(station, address));
  if (context_.now < answered) return std::min(answered, context_.now + 2 * kFresh);
  if (ruled != kNever) return context_.now + kFresh;
  if (readiness_.ready() && !station.use.ipv6_only()) station.evictions.evict(station.where.heard);
  return context_.now + kAnswerWait;
}

// The station uses an address that it does not win. `entitled` has those that it does.
Time Entitlement::judge_unserved(Station& station, Ipv4 address, Addresses& entitled) {
  const bool barred = station.use.standing(address).barred();
  const Addresses usable = station.in_hand();
  // One stray packet must not cost a phone its connection. If it answers a probe, it still uses its own
  // address.
  if (!usable.empty()) station.use.note_alternative(usable.front());
  const Time sure = silent_at(context_, station.use.since() + kAnswerWait);
  const bool doubtful = context_.now < sure && !station.has_route(address) && (barred || !usable.empty());
  const Time ruled = challenge(station, address);
  if (station.use.ipv6_only() && readiness_.ready() && ruled == kNever) {
    on_barred_(station.phone, address);
    // A phone with no IPv4 changes to the prefix that is advertised, and no answer of its says so. The probe
    // finds one that has only been quiet on IPv4.
    if (!entitled.empty() && (barred || !doubtful)) {
      probes_.once(station, address);
      station.welcomed = {};
      station.use.set(entitled.front());
      return kNever;
    }
  }
  if (doubtful) {
    entitled = usable;
    if (!usable.empty() && station.probe_until < station.use.since())
      probes_.begin(station, sure - context_.now);
    return std::min(sure, ruled);
  }
  if (ruled != kNever) return ruled;
  if (barred) return bar(station, address);
  // A lease from across a split may run for this long after the phone was last seen. The last daemon may have
  // seen it at any time, and the disk that had its renewals may be lost.
  const Time seen = std::max(station.where.last_seen(), context_.started);
  if (seen < context_.now - context_.settings.lease - kMerge) {
    probes_.once(station, address);
  } else {
    entitled.push_back(address);
  }
  return kNever;
}

Time Entitlement::bar(Station& station, Ipv4 address) {
  // One that solicits with no address is told by the advertisement.
  if (!station.where.may_be_here() || (!station.use.shown() && station.use.ipv6_only())) return kNever;
  if (station.where.unseen()) return kNever;
  // The lease that it really uses may be among those still to come.
  const table::Standing standing = station.use.standing(address);
  const bool may_win = !standing.own && !standing.rival.value().firm() && readiness_.arrivals().awaited();
  if (!readiness_.ready() || may_win) return context_.now + kAnswerWait;
  const Mac winner = standing.rival.value().phone;
  on_barred_(station.phone, address);
  // A claim outlasts its lease a little, and is not worth a phone's connection then.
  const Duration left = table_.standing(winner, address).lapses - context_.now;
  if (left <= table::kMargin && !station.evictions.prolongs_wait(left))
    return context_.now + std::max<Duration>(left, 0s);
  // The gateway has answered it, so it may be using the address even while it asks.
  if (station.use.answered()) station.evictions.start_afresh();
  if (station.use.standing(address).own && station.use.summary().ipv4) station.evictions.on_back_with_lease();
  station.use.on_barred();
  if (station.use.shown() || !station.evictions.may_be_asking()) station.evictions.evict(station.where.heard);
  return context_.now + kAnswerWait;
}

}  // namespace tidemesh::roaming
