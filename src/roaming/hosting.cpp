#include <utility>

#include "roaming/presence.hpp"

// What is done about a station, given its standing in the table: it is hosted or thrown off.
namespace tidemesh::roaming {
namespace {

using table::Claim;
using table::Standing;

constexpr uint8_t kMaxReclaims = 2;
// By then the phone has shown which of its leases it is using, and is not given the prefix of another.
constexpr Duration kGuessStands = 500ms;
constexpr Duration kLongestWelcome = 16s;

// Phones shun an access point that throws them off again and again. But the first time may have missed one
// that was between routers.
constexpr std::array<Duration, 4> kDeauthenticationGaps{0s, 0s, 4s, 30s};
// A phone that has been thrown off and has come back asks for a lease within this time.
constexpr Duration kTimeToAsk = 700ms;
constexpr Duration kAway = 3s;

// How often a silent phone is asked, while its answer would settle a claim.
constexpr Duration kAskUnseen = 500ms;
// More than the two ways of a query can differ by.
constexpr Duration kClearMargin = 200ms;
// By then any lease that the table knows of has run out.
constexpr Duration kLastCall = table::kMargin / 2;

}  // namespace

bool Presence::done_with(Mac phone, const Station& station) const {
  if (station.hosted || station.losing || !station.spares.empty() || !station.queries.empty()) return false;
  // A loser is kept until it has been thrown off, however long it has been silent.
  if (station.address && !table_.standing(phone, *station.address).holds() &&
      !table_.claims().at(*station.address).empty()) {
    return false;
  }
  // A merge may yet bring the lease of a phone that has said nothing since it came.
  const bool awaited = station.link == Link::associated && !station.address && station.present();
  const Time latest = std::max({station.seen, station.displaced, station.ask_until});
  return readiness_.caught_up() &&
         latest <
             context_.now - (awaited ? std::max<Duration>(context_.settings.lease, kRemember) : kRemember);
}

void Presence::review_after(Mac phone, Station& station, Duration delay) {
  if (station.review.due() <= context_.now + delay) return;
  context_.after(station.review, delay, [=, this] {
    Station& due = stations_.at(phone);
    if (done_with(phone, due)) return static_cast<void>(stations_.erase(phone));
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
      if (standing.unseen) {
        if (!station.asking || !fresh(station)) server_.ask(phone, *station.address);
        if (station.hosted) review_after(phone, station, kAskUnseen);
      }
      release_unused_leases(phone, station);
      if (standing.holds()) {
        review_holder(phone, station, standing);
      } else if (standing.loses()) {
        review_loser(phone, station, standing);
      } else {
        review_unleased(phone, station, standing);
      }
    }
    seek_routes(phone, station);
    // It may wake in silence, and its answer would say which of its leases it has.
    if (!station.spares.empty() ||
        (station.hosted && (!station.queries.empty() || may_have_lost(phone, station)))) {
      ask_once(phone, station);
      review_after(phone, station, kAskUnseen);
    }
  }
  if (!station.hosted) review_after(phone, station, kRemember);
}

void Presence::review_holder(Mac phone, Station& station, const Standing& standing) {
  // A claim that may be spent must not take turns with another phone's, so it waits for a query.
  const bool unproved =
      standing.own->recalled && (standing.rival || station.discovering || adopting(*station.address));
  // Nor must a clone that asks for an address in vain. The ACK brings the route.
  if (!unproved && !(station.discovering && station.beaten != 0)) host(phone, station);
  // The winner has gone, but its location may remain.
  if (std::exchange(station.losing, false) && !station.hosted) {
    station.loss = Loss::doubtful;
    suspect(phone, kAskWhileAsleep);
  }
  const Time last_call = standing.lapses - kLastCall;
  if (context_.now < last_call) return review_after(phone, station, last_call - context_.now);
  review_after(phone, station, standing.lapses - context_.now);
  if (!station.hosted || !readiness_.ready()) return;
  // A phone that still uses the address has renewed across a split, and its claim must not lapse meanwhile.
  if (!station.sent_from_it || station.last_sent < last_call) return server_.ask(phone, *station.address);
  if (station.adoptions.try_spend(context_.now)) table_.adopt(phone, *station.address);
}

void Presence::review_loser(Mac phone, Station& station, const Standing& standing) {
  station.losing = true;
  // A winner that has not been seen may be long gone.
  if (standing.contested()) stop_hosting(phone, station);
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
    return standing.holds() && standing.rival;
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

bool Presence::may_have_lost(Mac phone, const Station& station) const {
  const auto barred = [&](const Claim& record) { return table_.standing(phone, record.address).barred(); };
  return !station.shown() && !station.answered && std::ranges::any_of(table_.claims().of(phone), barred);
}

// A loser may arrive in silence, still backing off from a router that never answered it.
void Presence::await_loser(Mac phone, Station& station) {
  const table::ClaimList records = table_.claims().of(phone);
  const auto revoked = std::ranges::find(records, Claim::State::revoked, &Claim::state);
  if (revoked == records.end()) return;
  context_.after(station.remind, kTimeToAsk, [=, this, address = revoked->address] {
    Station& silent = stations_.at(phone);
    if (silent.address || silent.asking || silent.discovering || leased_address(phone)) return;
    use(phone, silent, address);
    silent.defiant_since = std::min(silent.defiant_since, context_.now - kTimeToAsk);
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
  // It may be hosted at another address meanwhile, which must not put this off.
  const auto ask_after = [&](Duration delay) {
    context_.after(station.oust, delay, [=, this] { server_.ask(phone, address); });
  };
  const auto gap = [&] { return kDeauthenticationGaps.at(station.oustings); };
  // A defiant phone is thrown off as soon as that is due. This one has been away, and may have been missed.
  if (station.oustings > 0 && context_.now > station.ousted + gap() + kAway) station.oustings = 0;
  if (station.oustings > 0) {
    // It has not come back, so another time would miss it and yet count.
    if (station.heard <= station.ousted) return;
    station.defiant_since = std::min(station.defiant_since, context_.now);
    const Time due = std::max(station.ousted + gap(), station.defiant_since + kTimeToAsk);
    if (context_.now < due) return ask_after(due - context_.now);
  }
  station.oustings = std::min<uint8_t>(station.oustings + 1, kDeauthenticationGaps.size() - 1);
  station.defiant_since = kNever;
  deauthenticate(phone, station);
  // It may have been away just then, and come back in silence.
  ask_after(std::max<Duration>(gap(), 2s));
}

void Presence::host(Mac phone, Station& station) {
  if (station.hosted || !seen_last_here(station) || helpers_.clones.giving_way(phone)) return;
  if (station.displaced < context_.now - kRemember) station.reclaims = 0;
  if (station.reclaims++ <= kMaxReclaims) return announce(phone, station);
  station.reclaims = 0;
  helpers_.clones.give_way(phone, *station.address, station.beaten);
}

void Presence::deliver(Mac phone, Ipv4 address) {
  if (const auto other = guest_at(address); other && other != phone)
    displace(*other, address, Loss::doubtful);
  hosted_[address] = phone;
  helpers_.routes.deliver(address, phone);
}

// A presumption is dated by the last real sighting, so that it does not pass for a roam.
Duration Presence::silence(const Station& station) const {
  return context_.now - (station.heard != Time::min() ? station.heard : context_.started);
}

void Presence::announce(Mac phone, Station& station) {
  const Ipv4 address = *station.address;
  std::erase(station.spares, address);
  station.loss = Loss::none;
  const Location before = table_.location(address);
  const bool arriving = !std::exchange(station.hosted, true);
  if (arriving) deliver(phone, address);
  const Move move = table_.publish_location(address, station.beaten, silence(station));
  // Word that a location has lost can come before the winner itself, which the old router knows.
  const bool winner_unheard = before.known() && before.anchor == kSelf && station.beaten >= before.version;
  if (!winner_unheard) station.came_from = before.known() ? before.anchor : kSelf;
  if (station.came_from != kSelf) helpers_.handover.begin(move, station.came_from);
  if (!arriving) return;
  // What it sent on an earlier visit is only a guess too.
  const bool shown = station.sent_from_it && station.last_sent > context_.now - kGuessStands;
  welcome_after(phone, station, shown ? 0s : kGuessStands);
  // Its last router cannot be told. If they meet, this one must have the later sighting by a clear margin.
  if (!station.given_it && fresh(station) &&
      (station.came_from == kSelf || !mesh_.next_hop(station.came_from)))
    remind(phone, station, kClearMargin);
}

// Told of the prefix of a lease that it is not using, a phone would change to it. So a guess is advertised
// only to a phone that is awake, and could have said otherwise.
void Presence::welcome_after(Mac phone, Station& station, Duration delay) {
  if (!context_.settings.pool.ipv6) return;
  context_.after(station.welcome, delay, [=, this] {
    Station& due = stations_.at(phone);
    if (due.shown() || due.answered) return server_.on_hosting(phone);
    ask_once(phone, due);
    welcome_after(phone, due, std::clamp(2 * delay, kGuessStands, kLongestWelcome));
  });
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
