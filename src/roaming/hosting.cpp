#include <utility>

#include "roaming/presence.hpp"

// What is done about a station, given its standing in the table: it is hosted, adopted or thrown off.
namespace tidemesh::roaming {
namespace {

using table::Claim;
using table::Standing;

constexpr uint8_t kMaxReclaims = 2;
// By then the phone has shown which of its leases it is using, and is not given the prefix of another.
constexpr Duration kGuessStands = 500ms;

constexpr Duration kLoserReview = 250ms;
// Phones shun an access point that throws them off again and again. But the first time may have missed one
// that was between routers.
constexpr std::array<Duration, 4> kDeauthenticationGaps{0s, 0s, 4s, 30s};
// A phone that has been thrown off and has come back asks for a lease within this time.
constexpr Duration kTimeToAsk = 700ms;

// A lease that is only on its way has arrived by then.
constexpr Duration kAdoptionWait = 2500ms;
constexpr Duration kContestWait = 1s;
// A phone that has given up an address sends nothing from it after this long.
constexpr Duration kLastFrames = 1s;
constexpr Duration kJustNow = 20ms;
// By then any lease that the table knows of has run out.
constexpr Duration kLastCall = table::kMargin / 2;

}  // namespace

void Presence::review_after(Mac phone, Station& station, Duration delay) {
  if (station.review.due() <= context_.now + delay) return;
  context_.after(station.review, delay, [=, this] {
    Station& due = stations_.at(phone);
    const Time latest = std::max({due.seen, due.displaced, due.ask_until});
    // A loser is kept until it has been thrown off, however long it has been silent.
    const bool in_conflict = due.address && !table_.standing(phone, *due.address).holds() &&
                             !table_.claims().at(*due.address).empty();
    const bool done_with = !due.hosted && !in_conflict && !due.losing && readiness_.caught_up() &&
                           latest < context_.now - kRemember;
    if (done_with) return static_cast<void>(stations_.erase(phone));
    review(phone, due);
  });
}

void Presence::review(Mac phone, Station& station) {
  if (readiness_.caught_up()) {
    if (!station.address) use(phone, station, leased_address(phone));
    if (station.address) {
      Standing standing = table_.standing(phone, *station.address);
      if (standing.holds() || (standing.own && !standing.contested()))
        presume_if_listed(station, *standing.own);
      // To evict another phone, it must be seen to use the address. Otherwise it need only answer.
      const bool shown = station.sent_from_it || (station.answered && !standing.contested());
      if (standing.unseen && shown && (station.hosted || seen_last_here(station))) {
        table_.revive(phone, *station.address);
        standing = table_.standing(phone, *station.address);
      }
      if (standing.own) station.unleased_since = kNever;
      // It need only show itself for its claim to count.
      if (standing.own && standing.own->recalled && (!station.asking || !fresh(station)))
        server_.ask(phone, *station.address);
      release_unused_leases(phone, station);
      if (standing.holds()) {
        review_holder(phone, station, standing);
      } else if (standing.loses()) {
        review_loser(phone, station, standing);
      } else {
        review_unleased(phone, station, standing);
      }
    }
  }
  if (!station.hosted) review_after(phone, station, kRemember);
}

void Presence::review_holder(Mac phone, Station& station, const Standing& standing) {
  // A phone that has not been seen to use its lease would take turns with one that is using the address.
  if (!standing.own->recalled || !adopting(*station.address)) host(phone, station);
  // The winner has gone, but its location may remain.
  if (std::exchange(station.losing, false) && !station.hosted) {
    const Location location = table_.location(*station.address);
    const bool undisturbed = location.known() && location.anchor == kSelf && station.seen != Time::min() &&
                             !hosted_.contains(*station.address);
    undisturbed ? announce(phone, station) : suspect(phone, kAskWhileAsleep);
  }
  if (!station.hosted) doubt_location(phone, station);
  const Time last_call = standing.lapses - kLastCall;
  if (context_.now < last_call) return review_after(phone, station, last_call - context_.now);
  review_after(phone, station, standing.lapses - context_.now);
  if (!station.hosted || !readiness_.ready()) return;
  // A phone that still uses the address has renewed across a split, and its claim must not lapse meanwhile.
  if (station.last_sent < last_call) return server_.ask(phone, *station.address);
  if (station.adoptions.try_spend(context_.now)) table_.adopt(phone, *station.address);
}

void Presence::review_loser(Mac phone, Station& station, const Standing& standing) {
  station.losing = true;
  // A winner that is known only from a disk may be long gone, so the route is free until a router takes it.
  const Location location = table_.location(*station.address);
  if (standing.contested()) {
    stop_hosting(phone, station);
  } else if (!location.known() || earlier_self(location.anchor)) {
    host(phone, station);
  }
  helpers_.conflicts.settle(*station.address);
  review_after(phone, station, kLoserReview);
}

// A phone that walked on in the middle of DHCP, or crossed a split, may have a lease that it is not using.
// That must evict nobody, and only the phone can say which it is.
void Presence::release_unused_leases(Mac phone, const Station& station) {
  if (!readiness_.ready() || station.asking) return;
  const table::ClaimList claims = table_.claims().of(phone);
  const auto elsewhere = [&](const Claim& claim) {
    return claim.address != station.address && claim.live(context_.now);
  };
  const auto wins = [&](const Claim& claim) {
    const Standing standing = table_.standing(phone, claim.address);
    return standing.holds() && standing.contested();
  };
  if (std::ranges::none_of(claims, elsewhere) || std::ranges::none_of(claims, wins)) return;
  if (!station.sent_from_it || station.last_sent < context_.now - kJustNow)
    return server_.ask(phone, *station.address);
  for (const Claim& claim : claims) {
    if (elsewhere(claim)) table_.end_claims(phone, claim.address, Claim::State::released, table::kRest);
  }
}

void Presence::remind(Mac phone, Station& station, Duration delay) {
  context_.after(station.remind, delay,
                 [=, this, address = *station.address] { server_.ask(phone, address); });
}

// A loser may arrive in silence, still backing off from a router that never answered it.
void Presence::await_loser(Mac phone, Station& station) {
  const table::ClaimList records = table_.claims().of(phone);
  const auto revoked = std::ranges::find(records, Claim::State::revoked, &Claim::state);
  if (revoked == records.end()) return;
  context_.after(station.remind, kTimeToAsk, [=, this, address = revoked->address] {
    Station& silent = stations_.at(phone);
    if (silent.address || silent.asking || leased_address(phone)) return;
    use(phone, silent, address);
    review(phone, silent);
  });
}

void Presence::deauthenticate(Mac phone, Station& station) {
  station.ousted = context_.now;
  context_.count("deauthentications");
  context_.host.deauthenticate(phone);
}

void Presence::throw_off(Mac phone, Station& station) {
  const Ipv4 address = *station.address;
  if (std::exchange(station.ousted_from, address) != address) station.oustings = 0;
  const auto gap = [&] { return kDeauthenticationGaps.at(station.oustings); };
  if (station.oustings > 0) {
    station.defiant_since = std::min(station.defiant_since, context_.now);
    const Time due = std::max(station.ousted + gap(), station.defiant_since + kTimeToAsk);
    if (context_.now < due) return remind(phone, station, due - context_.now);
  }
  station.oustings = std::min<uint8_t>(station.oustings + 1, kDeauthenticationGaps.size() - 1);
  station.defiant_since = kNever;
  deauthenticate(phone, station);
  // It may have been away just then, and come back in silence.
  remind(phone, station, std::max<Duration>(gap(), 2s));
}

void Presence::review_unleased(Mac phone, Station& station, const Standing& standing) {
  const auto& ending = standing.ending;
  station.losing = false;
  if (ending && !ending->ended() && !standing.rival && station.seen < ending->until - table::kRest) {
    // It may have renewed across a split. The address is resting, so the route can stay while it is asked.
    if (std::exchange(station.sent_from_it, false) || station.ask_until < ending->until - table::kRest) {
      suspect(phone, kAskBriefly);
    }
    if (station.hosted) return;
  }
  // With another lease, it may never have used this address.
  if (standing.barred())
    station.has_it() || !leased_address(phone) ? throw_off(phone, station) : remind(phone, station, 0s);
  const Duration hush = ending && ending->ended() ? kLastFrames - table_.clock().since(ending->ended_at) : 0s;
  const bool just_ended = hush > 0s;
  // It may already have had the address again, across a split.
  if (just_ended && !standing.barred() && station.sent_from_it) remind(phone, station, hush);
  const bool in_use = !standing.barred() && !just_ended && station.sent_from_it;
  if (in_use && station.unleased_since == kNever && seen_last_here(station) &&
      helpers_.allocator.may_claim_another(phone) && station.adoptions.try_spend(context_.now)) {
    station.unleased_since = context_.now;
    if (!standing.rival) helpers_.allocator.set_aside(phone, *station.address);
  }
  if (in_use && station.unleased_since != kNever && station.seen > context_.now - kRemember)
    return adopt(phone, station, standing);
  // It may only have been quiet, or this router paused. An answer starts an adoption.
  if (in_use && !fresh(station)) server_.ask(phone, *station.address);
  use(phone, station, std::nullopt);
  if (leased_address(phone)) review_after(phone, station, 0s);
}

bool Presence::adopting(Ipv4 address) const {
  const auto host = hosted_.find(address);
  return host != hosted_.end() && stations_.at(host->second).unleased_since != kNever;
}

// The phone has come from across a split, or outrun its lease.
void Presence::adopt(Mac phone, Station& station, const Standing& standing) {
  const Ipv4 address = *station.address;
  const bool contested = standing.contested();
  if (contested) {
    stop_hosting(phone, station);
  } else if (!adopting(address)) {
    // A phone that has not been seen to use its lease, or since that ran out, keeps the route from nobody.
    host(phone, station);
  }
  const Time due = station.unleased_since + (contested ? kContestWait : kAdoptionWait);
  review_after(phone, station, due > context_.now ? due - context_.now : kLoserReview);
  if (context_.now < due || !readiness_.ready() || (contested && !readiness_.settled())) return;
  // It is about to lose the address for good, so it must be here, and not back where its lease is known.
  if (!contested || station.seen >= context_.now - kJustNow) return table_.adopt(phone, address);
  server_.ask(phone, address);
  // One that is asleep wakes, asks for the address and is refused. One that has gone is none the worse.
  if (context_.now >= due + kContestWait && station.ousted < station.unleased_since)
    deauthenticate(phone, station);
}

void Presence::host(Mac phone, Station& station) {
  if (station.hosted || !seen_last_here(station) || helpers_.clones.giving_way(phone)) return;
  if (station.displaced < context_.now - kRemember) station.reclaims = 0;
  if (station.reclaims++ <= kMaxReclaims) return announce(phone, station);
  station.reclaims = 0;
  helpers_.clones.give_way(phone, *station.address, station.beaten);
}

void Presence::announce(Mac phone, Station& station) {
  const Ipv4 address = *station.address;
  if (const auto other = hosted_.find(address); other != hosted_.end() && other->second != phone) {
    const Mac ousted = other->second;
    let_go(ousted);
    suspect(ousted, kAskBriefly);
  }
  const Location before = table_.location(address);
  const bool arriving = !std::exchange(station.hosted, true);
  if (arriving) {
    hosted_[address] = phone;
    helpers_.routes.deliver(address, phone);
  }
  // A presumption is dated by the last real sighting, so that it does not pass for a roam.
  const Duration age = context_.now - (station.heard != Time::min() ? station.heard : context_.started);
  const Move move = table_.publish_location(address, station.beaten, age);
  // Word that a location has lost can come before the winner itself, which the old router knows.
  const bool winner_unheard = before.known() && before.anchor == kSelf && station.beaten >= before.version;
  if (!winner_unheard) station.came_from = before.known() ? before.anchor : kSelf;
  if (station.came_from != kSelf) helpers_.handover.begin(move, station.came_from);
  if (!arriving) return;
  // What it sent on an earlier visit is only a guess too.
  const bool shown = station.sent_from_it && station.last_sent > context_.now - kGuessStands;
  context_.after(station.welcome, shown ? 0s : kGuessStands, [=, this] { server_.on_hosting(phone); });
}

void Presence::stop_hosting(Mac phone, Station& station) {
  if (!std::exchange(station.hosted, false)) return;
  hosted_.erase(*station.address);
  helpers_.routes.stop_delivering(*station.address);
  station.welcome.cancel();
  station.let_go.cancel();
  server_.on_not_hosting(phone);
  review_after(phone, station, 0s);
}

}  // namespace tidemesh::roaming
