#include "roaming/presence.hpp"

#include <utility>

namespace tidemesh::roaming {
namespace {

using access::Sighting;
using table::Claim;
using table::Standing;

constexpr size_t kMaxStations = 8192;

// An older frame may have sat in a queue while the phone moved on.
constexpr Duration kFresh = 200ms;
// Clocks tick coarsely, and each is a little behind those that it hears.
constexpr Duration kClockSkew = 750ms;
// A phone that is not hosted is remembered this long, in case its lease is on the way.
constexpr Duration kRemember = 12s;

constexpr Duration kFirstAsk = 200ms;
constexpr Duration kLongestAsk = 1s;
constexpr Duration kAskBriefly = 700ms;
constexpr Duration kAskWhileAsleep = 2min;
constexpr Duration kLetGo = 2s;
constexpr Duration kRivalWait = 500ms;
// A location that is older than this when it arrives has come across a split, and may be long out of date.
constexpr Duration kRecent = 3s;
constexpr uint8_t kMaxReclaims = 2;
// By then the phone has shown which of its leases it is using, and is not given the prefix of another.
constexpr Duration kGuessStands = 500ms;

constexpr Duration kLoserReview = 250ms;
// Phones shun an access point that throws them off again and again.
constexpr Duration kFirstDeauthenticationGap = 4s;
constexpr Duration kDeauthenticationGap = 30s;

// A lease that is only on its way has arrived by then.
constexpr Duration kAdoptionWait = 2500ms;
constexpr Duration kContestWait = 1s;
constexpr Duration kJustNow = 20ms;

}  // namespace

Presence::Presence(Context& context, table::Table& table, const table::Readiness& readiness,
                   const mesh::Mesh& mesh, Helpers helpers, access::Server& server)
    : context_(context),
      table_(table),
      readiness_(readiness),
      mesh_(mesh),
      helpers_(helpers),
      server_(server) {}

Presence::Station& Presence::station(Mac phone) {
  if (stations_.size() == kMaxStations && !stations_.contains(phone)) {
    // A station that has no lease goes first, so a flood of strangers cannot push out a guest.
    const auto oldest = std::ranges::min_element(
        stations_, {}, [](const auto& entry) { return std::pair(entry.second.hosted, entry.second.seen); });
    stop_hosting(oldest->first, oldest->second);
    stations_.erase(oldest);
    context_.count("stations_evicted");
  }
  return stations_[phone];
}

bool Presence::fresh(const Station& station) const {
  return station.seen >= std::max(context_.now - kFresh, station.displaced);
}

// A version says when the phone was seen, so an old sighting still beats an older location. That keeps
// the route of a phone that fell asleep while this router was paused, starting or cut off.
bool Presence::seen_last_here(const Station& station) const {
  const table::Stamp version = std::max(station.beaten, table_.location(*station.address).version);
  if (version == 0) return station.seen > context_.now - kRemember;
  return fresh(station) || station.seen > context_.now - table_.clock().since(version) + kClockSkew;
}

std::optional<Ipv4> Presence::address_hosted(Mac phone) const {
  const auto found = stations_.find(phone);
  return found != stations_.end() && found->second.hosted ? found->second.address : std::nullopt;
}

// Of two leases, the one that it renewed last, until a frame shows otherwise.
std::optional<Ipv4> Presence::leased_address(Mac phone) const {
  std::optional<Claim> latest;
  for (const Claim& record : table_.claims().of(phone)) {
    if (record.live(context_.now) && (!latest || record.renewed > latest->renewed)) latest = record;
  }
  return latest ? std::optional(latest->address) : std::nullopt;
}

void Presence::use(Mac phone, Station& station, std::optional<Ipv4> address) {
  if (station.address == address) return;
  stop_hosting(phone, station);
  station.address = address;
  station.sent_from_it = false;
  station.beaten = 0;
  station.unleased_since = kNever;
}

void Presence::on_sighting(Mac phone, std::optional<Ipv4> address, Sighting how, Time arrived) {
  Station& station = this->station(phone);
  station.seen = std::max(station.seen, arrived);
  if (arrived < std::max(context_.now - kFresh, station.displaced)) {
    if (!station.address) use(phone, station, address);
    if (address && address == station.address) station.sent_from_it = true;
    return suspect(phone, kAskBriefly);
  }
  // A stray frame, or one from a deprecated prefix, must not cost the phone the address that it is using.
  if (how == Sighting::traffic && address && station.hosted && station.sent_from_it &&
      address != station.address) {
    return doubt(phone, kRivalWait);
  }
  if (address) {
    use(phone, station, address);
    station.sent_from_it = true;
  }
  if (how == Sighting::arrival) station.reclaims = 0;
  station.ask.cancel();
  station.let_go.cancel();
  helpers_.clones.on_sighting(phone, how);
  review(phone, station);
}

void Presence::let_go(Mac phone) {
  Station& station = stations_.at(phone);
  stop_hosting(phone, station);
  station.seen = Time::min();
}

// Lets the phone go unless it answers in time.
void Presence::doubt(Mac phone, Duration patience) {
  if (!address_hosted(phone) || stations_.at(phone).let_go.due() != kNever) return;
  suspect(phone, patience);
  context_.after(stations_.at(phone).let_go, patience, [=, this] { let_go(phone); });
}

void Presence::on_station(Mac phone, StationEvent event, Time arrived) {
  // The report may be minutes late, and the phone back by now.
  if (event == StationEvent::disconnected) return doubt(phone, kLetGo);
  if (event == StationEvent::connected) return on_sighting(phone, std::nullopt, Sighting::arrival, arrived);
  if (address_hosted(phone)) return;
  // Still listed, and nobody has seen it since this router last ran: it need not wake up to keep its route.
  const auto address = readiness_.caught_up() ? leased_address(phone) : std::nullopt;
  if (address && earlier_self(table_.location(*address).anchor)) {
    return on_sighting(phone, std::nullopt, Sighting::answer, context_.now);
  }
  suspect(phone, 0s);
}

void Presence::on_granted(Mac phone, Ipv4 address) {
  Station& station = this->station(phone);
  use(phone, station, address);
  // It left in the middle of the exchange, or has a lease but no right to the route.
  if (station.seen <= station.displaced || !table_.standing(phone, address).holds() ||
      helpers_.clones.giving_way(phone)) {
    return review(phone, station);
  }
  // Each renewal repeats the location, for routers that freed it when the lease seemed to expire.
  if (!station.hosted || table_.age(table_.location(address)) > 2s) announce(phone, station);
  review(phone, station);
}

void Presence::suspect(Mac phone, Duration ask_for) {
  Station& station = this->station(phone);
  station.ask_until = std::max(station.ask_until, context_.now + ask_for);
  context_.after(station.ask, 0s, [=, this] { ask(phone, kFirstAsk); });
  review_after(phone, station, 0s);
}

void Presence::ask(Mac phone, Duration interval) {
  Station& station = stations_.at(phone);
  if (const auto address = station.address ? station.address : leased_address(phone))
    server_.ask(phone, *address);
  if (context_.now + interval > station.ask_until) return;
  context_.after(station.ask, interval, [=, this] { ask(phone, std::min(2 * interval, kLongestAsk)); });
}

void Presence::on_claims_changed(const Claim& record) {
  if (const auto host = hosted_.find(record.address); host != hosted_.end()) {
    review_after(host->second, stations_.at(host->second), 0s);
  }
  const auto found = stations_.find(record.phone);
  if (found == stations_.end()) return;
  review_after(record.phone, found->second, 0s);
  if (!found->second.hosted && !record.ended() && !fresh(found->second)) suspect(record.phone, kAskBriefly);
}

void Presence::on_displaced(Ipv4 address, table::Stamp version) {
  const auto host = hosted_.find(address);
  if (host == hosted_.end()) return;
  const Location current = table_.location(address);
  if (current.known() && current.anchor == kSelf && current.version > version) return;
  const Mac phone = host->second;
  Station& station = stations_.at(phone);
  stop_hosting(phone, station);
  station.beaten = version;
  station.displaced = context_.now;
  const Duration age = table_.clock().since(version);
  const bool surely_gone = age < kRecent && station.seen < context_.now - age - kClockSkew;
  suspect(phone, surely_gone ? kAskBriefly : kAskWhileAsleep);
}

// The table does not cross stock Babel routers, but a route from another origin does.
void Presence::on_rival_route(Ipv4 address, RouterId origin) {
  const auto host = hosted_.find(address);
  if (host == hosted_.end()) return;
  const Mac phone = host->second;
  suspect(phone, kAskBriefly);
  context_.after(stations_.at(phone).let_go, kRivalWait, [=, this] {
    const auto anchor = mesh_.find(origin);
    if (!anchor || !mesh_.next_hop(*anchor)) let_go(phone);
  });
}

bool Presence::earlier_self(Anchor anchor) const {
  return anchor != kSelf && mesh_.id_of(anchor).hardware() == context_.id.hardware();
}

void Presence::on_caught_up() {
  for (auto& [phone, station] : stations_) {
    if (station.hosted) {
      review_after(phone, station, 0s);
    } else {
      suspect(phone, kAskBriefly);
    }
  }
  for (const RouterId id : mesh_.known()) {
    const Anchor anchor = *mesh_.find(id);
    if (!earlier_self(anchor)) continue;
    for (const Move& move : table_.moves_after(anchor, 0)) {
      const auto holder = table::holder(table_.claims().at(move.address), context_.now);
      if (holder && !address_hosted(holder->phone)) suspect(holder->phone, kAskWhileAsleep);
    }
  }
}

void Presence::review_after(Mac phone, Station& station, Duration delay) {
  if (station.review.due() <= context_.now + delay) return;
  context_.after(station.review, delay, [=, this] {
    Station& due = stations_.at(phone);
    const Time latest = std::max({due.seen, due.displaced, due.ask_until});
    // A loser is kept until it has been thrown off, however long it has been silent.
    const bool in_conflict = due.address && !table_.standing(phone, *due.address).holds() &&
                             !table_.claims().at(*due.address).empty();
    const bool done_with =
        !due.hosted && !in_conflict && readiness_.caught_up() && latest < context_.now - kRemember;
    if (done_with) return static_cast<void>(stations_.erase(phone));
    review(phone, due);
  });
}

void Presence::review(Mac phone, Station& station) {
  if (readiness_.caught_up()) {
    if (!station.address) use(phone, station, leased_address(phone));
    if (station.address) {
      Standing standing = table_.standing(phone, *station.address);
      if (standing.own && standing.own->recalled && station.sent_from_it && seen_last_here(station)) {
        table_.revive(*standing.own);
        standing = table_.standing(phone, *station.address);
      }
      if (standing.own) station.unleased_since = kNever;
      if (standing.holds()) {
        host(phone, station);
        review_after(phone, station, standing.own->until - table::kRest - context_.now);
      } else if (standing.loses()) {
        stop_hosting(phone, station);
        helpers_.conflicts.settle(*station.address);
        review_after(phone, station, kLoserReview);
      } else {
        review_unleased(phone, station, standing);
      }
    }
  }
  if (!station.hosted) review_after(phone, station, kRemember);
}

void Presence::throw_off(Mac phone, Station& station) {
  const Ipv4 address = *station.address;
  const bool again = std::exchange(station.ousted_from, address) == address;
  if (again && context_.now < station.quiet_until) return;
  const Duration quiet = again ? kDeauthenticationGap : kFirstDeauthenticationGap;
  station.quiet_until = context_.now + quiet;
  context_.count("deauthentications");
  context_.host.deauthenticate(phone);
  // It may have been away just then, and come back in the quiet time.
  context_.after(station.remind, quiet, [=, this] { server_.ask(phone, address); });
}

void Presence::review_unleased(Mac phone, Station& station, const Standing& standing) {
  const auto& ending = standing.ending;
  if (ending && !ending->ended() && !standing.rival && station.seen < ending->until - table::kRest) {
    // It may have renewed across a split. The address is resting, so the route can stay while it is asked.
    if (std::exchange(station.sent_from_it, false) || station.ask_until < ending->until - table::kRest) {
      suspect(phone, kAskBriefly);
    }
    if (station.hosted) return;
  }
  if (standing.barred()) throw_off(phone, station);
  const bool just_ended = ending && ending->ended() && table_.clock().since(ending->ended_at) < kAdoptionWait;
  const bool in_use = !standing.barred() && !just_ended && station.sent_from_it;
  if (in_use && station.unleased_since == kNever && seen_last_here(station) &&
      helpers_.allocator.may_claim_another(phone) && station.adoptions.try_spend(context_.now)) {
    station.unleased_since = context_.now;
    if (!standing.rival) helpers_.allocator.set_aside(phone, *station.address);
  }
  if (in_use && station.unleased_since != kNever && station.seen > context_.now - kRemember) {
    return adopt(phone, station, standing);
  }
  use(phone, station, std::nullopt);
  if (leased_address(phone)) review_after(phone, station, 0s);
}

// The phone has come from across a split, or outrun its lease.
void Presence::adopt(Mac phone, Station& station, const Standing& standing) {
  const Ipv4 address = *station.address;
  const bool contested = standing.contested();
  if (contested) {
    stop_hosting(phone, station);
  } else if (!hosted_.contains(address)) {
    host(phone, station);
  }
  const Time due = station.unleased_since + (contested ? kContestWait : kAdoptionWait);
  review_after(phone, station, due > context_.now ? due - context_.now : kLoserReview);
  if (context_.now < due || !readiness_.ready() || (contested && !readiness_.settled())) return;
  // It is about to lose the address for good, so it must be here, and not back where its lease is known.
  if (contested && station.seen < context_.now - kJustNow) return server_.ask(phone, address);
  context_.count("adoptions");
  // How long the phone was promised is unknown, so the claim lasts as long as any lease could.
  table_.publish(table_.new_claim(phone, address, Claim::State::tentative, context_.settings.lease));
}

void Presence::host(Mac phone, Station& station) {
  if (station.hosted || !seen_last_here(station) || helpers_.clones.giving_way(phone)) return;
  if (station.displaced < context_.now - kRemember) station.reclaims = 0;
  if (station.reclaims++ <= kMaxReclaims) return announce(phone, station);
  station.reclaims = 0;
  helpers_.clones.give_way(phone, *station.address);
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
  const Move move = table_.publish_location(address, station.beaten, context_.now - station.seen);
  if (before.known() && before.anchor != kSelf) helpers_.handover.begin(move, before.anchor);
  if (!arriving) return;
  context_.after(station.welcome, station.sent_from_it ? 0s : kGuessStands,
                 [=, this] { server_.on_hosting(phone, address); });
}

void Presence::stop_hosting(Mac phone, Station& station) {
  if (!std::exchange(station.hosted, false)) return;
  hosted_.erase(*station.address);
  helpers_.routes.stop_delivering(*station.address);
  station.welcome.cancel();
  station.let_go.cancel();
  server_.on_not_hosting(phone, *station.address);
  review_after(phone, station, 0s);
}

}  // namespace tidemesh::roaming
