#include "roaming/presence.hpp"

#include <utility>

// The evidence for where a phone is. hosting.cpp, strangers.cpp and sleepers.cpp act on it.
namespace tidemesh::roaming {
namespace {

using access::Sighting;
using table::Claim;

constexpr size_t kMaxStations = 8192;

// An older frame may have sat in a queue while the phone moved on.
constexpr Duration kFresh = 200ms;
// Clocks tick coarsely, and each is a little behind those that it hears.
constexpr Duration kClockSkew = 750ms;
// A location that is older than this when it arrives has come across a split, and may be long out of date.
constexpr Duration kRecent = 3s;
// A router that has been in reach for this long knows the claims that are known here.
constexpr Duration kMerged = 10s;

constexpr Duration kFirstAsk = 200ms;
constexpr Duration kLongestAsk = 1s;
constexpr Duration kLetGo = 2s;
constexpr Duration kRivalWait = 500ms;

}  // namespace

Presence::Presence(Context& context, table::Table& table, const table::Readiness& readiness, mesh::Mesh& mesh,
                   Helpers helpers, access::Server& server)
    : context_(context),
      table_(table),
      readiness_(readiness),
      mesh_(mesh),
      helpers_(helpers),
      server_(server) {}

Presence::Station& Presence::station(Mac phone) {
  if (stations_.size() == kMaxStations && !stations_.contains(phone)) {
    // A station that has no lease goes first, so a flood of strangers cannot push out a guest. Many go at
    // once, or each made-up address would cost a search.
    std::vector<std::tuple<bool, Time, Mac>> order;
    for (const auto& [mac, station] : stations_) order.emplace_back(station.hosted, station.seen, mac);
    std::ranges::sort(order);
    for (const auto& [hosted, seen, mac] : std::span(order).first(kMaxStations / 8)) {
      if (hosted && stations_.size() < kMaxStations) break;
      let_go(mac);
      stations_.erase(mac);
      context_.count("stations_evicted");
    }
  }
  return stations_[phone];
}

bool Presence::fresh(const Station& station) const {
  return station.seen >= std::max(context_.now - kFresh, station.displaced);
}

// A version says when the phone was seen, so an old sighting still beats an older location. That keeps
// the route of a phone that fell asleep while this router was paused, starting or cut off.
bool Presence::seen_last_here(const Station& station) const {
  if (station.loss == Loss::foreign_route || station.link == Link::disconnected) return false;
  const table::Stamp version = std::max(station.beaten, table_.location(*station.address).version);
  // This router's clock started again, but any sighting is later than all that it said before.
  const bool ours_before = station.beaten == 0 && earlier_self(table_.location(*station.address).anchor);
  if (version == 0 || ours_before) return station.seen > context_.now - kRemember;
  const Time sighted = std::min(station.seen, station.heard);
  return fresh(station) || sighted > context_.now - table_.clock().since(version) + kClockSkew;
}

// The earliest that the sighting behind a location can have been.
Time Presence::earliest(table::Stamp version) const {
  return context_.now - table_.clock().since(version) - kClockSkew;
}

std::optional<Ipv4> Presence::address_hosted(Mac phone) const {
  const auto found = stations_.find(phone);
  return found != stations_.end() && found->second.hosted ? found->second.address : std::nullopt;
}

Time Presence::last_seen(Mac phone) const {
  const auto found = stations_.find(phone);
  return found == stations_.end() ? context_.now : std::max(found->second.seen, context_.started);
}

bool Presence::in_dispute(Mac phone) const {
  const auto found = stations_.find(phone);
  return found != stations_.end() && found->second.has_it() && !found->second.hosted &&
         (found->second.losing || found->second.unleased_since != kNever);
}

// Of two leases, the one that it was seen with and renewed last, until a frame shows otherwise.
std::optional<Ipv4> Presence::leased_address(Mac phone) const {
  const auto likelihood = [](const Claim& record) { return std::pair(!record.recalled, record.renewed); };
  std::optional<Claim> latest;
  for (const Claim& record : table_.claims().of(phone)) {
    if (record.live(context_.now) && (!latest || likelihood(record) > likelihood(*latest))) latest = record;
  }
  return latest ? std::optional(latest->address) : std::nullopt;
}

void Presence::use(Mac phone, Station& station, std::optional<Ipv4> address) {
  if (station.address == address) return;
  stop_hosting(phone, station);
  if (std::exchange(station.address, address)) station.answered = false;
  station.sent_from_it = station.given_it = station.back_with_it = false;
  station.beaten = 0;
  station.loss = Loss::none;
  station.unleased_since = kNever;
}

void Presence::on_sighting(Mac phone, std::optional<Ipv4> address, Sighting how, Time arrived) {
  Station& station = this->station(phone);
  station.seen = std::max(station.seen, arrived);
  station.heard = std::max(station.heard, arrived);
  if (station.link == Link::disconnected) station.link = Link::unknown;
  if (station.loss == Loss::roam) station.loss = Loss::none;
  if (address) station.silent = station.discovering = station.roused = false;
  if (arrived < std::max(context_.now - kFresh, station.displaced)) {
    if (!station.address || (address && !station.sent_from_it)) use(phone, station, address);
    if (address && address == station.address) station.sent_from_it = true;
    return suspect(phone, kAskBriefly);
  }
  // A stray frame, or one from a deprecated prefix, must not cost the phone the address that it is using.
  if (how == Sighting::traffic && address && station.hosted && station.sent_from_it &&
      address != station.address) {
    return doubt(phone, kRivalWait);
  }
  station.loss = Loss::none;
  if (address) {
    use(phone, station, address);
    station.sent_from_it = true;
    station.asking = false;
    if (how == Sighting::arrival) {
      const auto ending = table_.standing(phone, *address).ending;
      station.back_with_it = ending && ending->ended();
    }
    station.last_sent = arrived;
  }
  // An IPv6-only phone shows no address to a router that hosts it.
  if (how == Sighting::answer && (station.hosted || !station.asking)) station.answered = true;
  if (how == Sighting::arrival) station.reclaims = 0;
  station.ask.cancel();
  station.let_go.cancel();
  helpers_.clones.on_sighting(phone, how);
  review(phone, station);
}

void Presence::let_go(Mac phone) {
  Station& station = stations_.at(phone);
  stop_hosting(phone, station);
  while (!station.spares.empty()) drop_spare(station, station.spares.back());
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
  if (event == StationEvent::disconnected) {
    const auto found = stations_.find(phone);
    if (found == stations_.end()) return;
    found->second.listed = false;
    found->second.link = Link::disconnected;
    review_after(phone, found->second, 0s);
    return doubt(phone, kLetGo);
  }
  if (event == StationEvent::connected) {
    Station& station = this->station(phone);
    station.link = Link::associated;
    // Its first frames may have outrun the report.
    if (station.heard < arrived - kFresh) station.discovering = false;
    if (station.last_sent < arrived - kFresh) station.silent = true;
    on_sighting(phone, std::nullopt, Sighting::arrival, arrived);
    // However long it waited, it came after any disconnection.
    station.let_go.cancel();
    return await_loser(phone, station);
  }
  if (address_hosted(phone)) return;
  station(phone).listed = true;
  station(phone).link = Link::associated;
  suspect(phone, 0s);
}

void Presence::on_asking(Mac phone) {
  const auto found = stations_.find(phone);
  if (found == stations_.end()) return;
  Station& station = found->second;
  station.asking = true;
  station.answered = false;
  // Deauthentication has done its work, so a later one is not held back by it.
  station.oustings = std::min<uint8_t>(station.oustings, 1);
  station.defiant_since = kNever;
}

// It has given up the address that it was using, so that must not be adopted.
void Presence::on_discovering(Mac phone) {
  const auto found = stations_.find(phone);
  if (found == stations_.end()) return;
  found->second.sent_from_it = found->second.given_it = false;
  found->second.discovering = true;
}

void Presence::on_granted(Mac phone, Ipv4 address) {
  Station& station = this->station(phone);
  // It has been using another address since it asked, so this answer is too late.
  if (station.sent_from_it && !station.asking && station.address != address) return;
  use(phone, station, address);
  station.given_it = true;
  station.silent = station.discovering = false;
  if (!station.hosted && !seen_last_here(station)) return suspect(phone, kAskBriefly);
  // It left in the middle of the exchange, or has a lease but no right to the route.
  if (station.seen <= station.displaced || !table_.standing(phone, address).holds() ||
      helpers_.clones.giving_way(phone)) {
    return review(phone, station);
  }
  const bool unseen = table_.standing(phone, address).unseen;
  // Each renewal repeats the location, for routers that freed it when the lease seemed to expire.
  if (!station.hosted || table_.age(table_.location(address)) > 2s) announce(phone, station);
  review(phone, station);
  if (unseen) suspect(phone, kAskBriefly);
}

// Its lease may be unknown here, and must not be adopted now.
void Presence::on_released(Mac phone, Ipv4 address) {
  const auto found = stations_.find(phone);
  if (found != stations_.end() && found->second.address == address) use(phone, found->second, std::nullopt);
}

void Presence::suspect(Mac phone, Duration ask_for) {
  Station& station = this->station(phone);
  station.ask_until = std::max(station.ask_until, context_.now + ask_for);
  context_.after(station.ask, 0s, [=, this] { ask(phone, kFirstAsk); });
  review_after(phone, station, 0s);
}

void Presence::ask_once(Mac phone, const Station& station) {
  if (station.address) server_.ask(phone, *station.address);
  // It answers only for the address that it is using, which may be that of another lease, or one that it has
  // lost.
  for (const Claim& record :
       station.sent_from_it && !station.silent ? table::ClaimList{} : table_.claims().of(phone)) {
    if (record.address == station.address) continue;
    if (record.live(context_.now) || table_.standing(phone, record.address).barred())
      server_.ask(phone, record.address);
  }
}

void Presence::ask(Mac phone, Duration interval) {
  Station& station = stations_.at(phone);
  ask_once(phone, station);
  if (context_.now + interval > station.ask_until) return;
  context_.after(station.ask, interval, [=, this] { ask(phone, std::min(2 * interval, kLongestAsk)); });
}

void Presence::on_claims_changed(const Claim& record) {
  if (const auto host = hosted_.find(record.address); host != hosted_.end()) {
    review_after(host->second, stations_.at(host->second), 0s);
  }
  if (table_.claims().at(record.address).size() > 1) {
    const auto winner = table::holder(table_.claims().at(record.address), context_.now);
    if (winner && stations_.contains(winner->phone))
      review_after(winner->phone, stations_.at(winner->phone), 0s);
  }
  const auto found = stations_.find(record.phone);
  if (found == stations_.end()) return;
  review_after(record.phone, found->second, 0s);
  Station& station = found->second;
  if (record.state == Claim::State::revoked && !station.address && station.link == Link::associated)
    await_loser(record.phone, station);
  const bool unsure =
      station.hosted ? !station.sent_from_it && record.address != station.address : !fresh(station);
  if (unsure && !record.ended()) suspect(record.phone, kAskBriefly);
}

void Presence::on_displaced(Ipv4 address, table::Stamp version) {
  const auto host = hosted_.find(address);
  if (host == hosted_.end()) return;
  const Location current = table_.location(address);
  if (current.known() && current.anchor == kSelf && current.version > version) return;
  const Mac phone = host->second;
  Station& station = stations_.at(phone);
  // A router gives the route to a stranger only if it lacks the phone's claim, or doubts it.
  const bool informed = current.anchor < reached_.size() && reached_[current.anchor] &&
                        *reached_[current.anchor] < context_.now - kMerged;
  const auto own = table_.standing(phone, address).own;
  const bool roam = informed && own && !own->recalled && table_.clock().since(own->granted) > kMerged &&
                    table_.clock().since(version) < kRecent && station.heard < earliest(version);
  if (address == station.address) station.beaten = version;
  displace(phone, address, roam ? Loss::roam : Loss::doubtful);
}

void Presence::displace(Mac phone, Ipv4 address, Loss loss) {
  Station& station = stations_.at(phone);
  drop_spare(station, address);
  if (address == station.address) {
    stop_hosting(phone, station);
    station.displaced = context_.now;
    station.loss = loss;
    if (loss == Loss::roam) station.listed = false;
  }
  suspect(phone, loss == Loss::doubtful ? kAskWhileAsleep : kAskBriefly);
}

void Presence::on_next_hop_changed(Anchor anchor) {
  std::optional<Time>& since = table::grown_to(reached_, anchor);
  since = mesh_.next_hop(anchor) ? std::optional(since.value_or(context_.now)) : std::nullopt;
}

// The table does not cross stock Babel routers, but a route from another origin does.
void Presence::on_rival_route(Ipv4 address, RouterId origin) {
  const auto host = hosted_.find(address);
  if (host == hosted_.end()) return;
  const Mac phone = host->second;
  suspect(phone, kAskBriefly);
  context_.after(stations_.at(phone).let_go, kRivalWait, [=, this] {
    const auto anchor = mesh_.find(origin);
    if (guest_at(address) == phone && (!anchor || !mesh_.next_hop(*anchor)))
      displace(phone, address, Loss::foreign_route);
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

}  // namespace tidemesh::roaming
