#include "roaming/presence.hpp"

#include <cassert>
#include <utility>

namespace tidemesh::roaming {
namespace {

using access::Medium;
using access::Sighting;
using table::Claim;

constexpr size_t kMaxStations = 8192;
// An older frame may have sat in a queue while the phone moved on. It is also the first gap between probes.
constexpr Duration kFresh = 200ms;
// A phone that is awake answers a probe within this time, and one that has just connected asks for its lease.
constexpr Duration kAnswerWait = 700ms;
// Clocks tick coarsely, and each is a little behind those that it hears.
constexpr Duration kClockSkew = 750ms;
// An access point's list dates an association up to this much too early.
constexpr Duration kListError = 1s;
// A merge is over within this time. A phone with no route is remembered as long, in case its lease is on the
// way.
constexpr Duration kMerge = 10s;
// Routers keep a location that has no lease for at least twice as long.
constexpr Duration kRepeatUnclaimed = 1min;
constexpr uint8_t kMaxReclaims = 1;
// Clones that keep asking for the gateway seem to arrive each time, but they also keep answering.
constexpr uint8_t kMaxEchoes = 3;
// A route that takes this long to be won and lost again could not follow a phone that hovers.
constexpr Duration kSlowRound = 1s;

// Only the first probe counts. A phone that hovers may be back in time for the next. One that saves power
// answers late, but answers both.
void count_echo(Whereabouts& where, Time arrived) {
  const Time last = std::exchange(where.echoed, arrived);
  const bool prompt = last < where.displaced && arrived < where.displaced + kFresh;
  const bool both = last >= where.displaced && last >= where.probed && last < arrived - kFresh / 2 &&
                    arrived < where.displaced + kAnswerWait;
  if (arrived < where.displaced || where.last_echo > where.displaced || where.outran || !(prompt || both))
    return;
  where.last_echo = arrived;
  const bool slow = where.slow_round && where.echoes > 0;
  // Between far routers, the usual number of rounds would outlast a merge.
  where.echoes = slow ? kMaxEchoes : std::min<uint8_t>(where.echoes + 1, kMaxEchoes);
  if (slow) where.reclaims = kMaxReclaims + 1;
}

// Each reading puts the association within one second, and it lies where those overlap. One that overlaps
// none is of another association: a later one, or an earlier one at another of this router's radios.
void note_listed(Whereabouts& where, Time earliest) {
  const Time latest = earliest + kListError;
  if (latest < where.seen_before) return;
  where.listed_by = earliest > where.listed_by ? latest : std::min(where.listed_by, latest);
  where.seen_before = std::max(where.seen_before, earliest);
}

Time latest_listed(const Whereabouts& where) {
  return where.seen_before <= where.listed_by ? where.listed_by : where.seen_before + kListError;
}

void take_list_at_its_latest(Whereabouts& where, Time now) {
  where.heard = where.seen_before = std::min(now, latest_listed(where));
}

}  // namespace

Presence::Presence(Context& context, table::Table& table, const table::Readiness& readiness, mesh::Mesh& mesh,
                   Helpers helpers, std::optional<uint32_t> former)
    : context_(context),
      table_(table),
      readiness_(readiness),
      mesh_(mesh),
      helpers_(std::move(helpers)),
      former_(former),
      contests_(context, table, mesh, *this),
      evictions_(context),
      roll_call_(context, helpers_.routes,
                 {.heard = [this](Mac phone) { return stations_.at(phone).where.heard; },
                  .arrived = [this](Mac phone) { return stations_.at(phone).where.arrived; },
                  .ask = [this](Mac phone, Ipv4 address) { helpers_.server.ask(phone, address); },
                  .on_gone = [this](Ipv4 address) { displace(address, 0, State::displaced); }}) {}

Station& Presence::station(Mac phone) {
  if (stations_.size() == kMaxStations && !stations_.contains(phone)) {
    // Listed stations go last, and before them those with a lease, which a made-up address can get too. Many
    // strangers go at once, or each would cost a search.
    std::vector<std::tuple<bool, bool, Time, Mac>> order;
    for (const auto& [mac, known] : stations_)
      order.emplace_back(known.where.listed, !known.use.won().empty(), known.where.heard, mac);
    std::ranges::sort(order);
    for (const auto& [listed, guest, heard, mac] : std::span(order).first(kMaxStations / 8)) {
      if ((listed || guest) && stations_.size() < kMaxStations) break;
      forget(mac);
      context_.count("stations_evicted");
    }
  }
  return stations_.try_emplace(phone, AddressUse(context_, table_, phone)).first->second;
}

void Presence::forget(Mac phone) {
  for (const Ipv4 address : routed(phone)) withdraw(address);
  contests_.close(phone);
  evictions_.forget(phone);
  stations_.erase(phone);
}

bool Presence::has_own_address(Mac phone) const {
  const auto found = stations_.find(phone);
  return found != stations_.end() && found->second.use.answered() && !routed(phone).empty();
}

void Presence::on_sighting(Mac phone, std::optional<Ipv4> address, Sighting how, Medium medium,
                           Time arrived) {
  Station& station = this->station(phone);
  Whereabouts& where = station.where;
  // An access point reports nothing when a station that it lists comes back.
  if (!where.may_be_here() && where.heard < arrived - kFresh) station.use.begin_visit(station.where.heard);
  // One that is back before it was missed shows that only by asking for the gateway after a silence.
  const bool greets = how == Sighting::arrival && medium != Medium::dhcp && where.heard < arrived - kFresh;
  where.heard = std::max(where.heard, arrived);
  if (medium == Medium::ipv4 && station.use.unconfigured()) evictions_.on_configured(phone);
  station.use.on_frame(address, medium);
  if (medium == Medium::dhcp && !address) evictions_.on_asking(phone);
  if (where.displaced < context_.now - kMerge) where.echoes = 0;
  if (how == Sighting::answer) count_echo(where, arrived);
  if (arrived < std::max(context_.now - kFresh, where.displaced)) {
    if (!where.may_be_here()) where.state = State::displaced;
    return probe(phone, kAnswerWait);
  }
  if (std::exchange(where.state, State::here) != State::here || greets) where.came = arrived;
  // A second frame from a stray address must not call off the probe that the first began.
  const bool settles = address && (routed_.contains({phone, *address}) || routed(phone).empty());
  if (settles || how == Sighting::answer) {
    station.probe.cancel();
    station.probe_until = Time::min();
  }
  if (how == Sighting::arrival) where.arrived = arrived;
  if (how == Sighting::arrival && where.echoes < kMaxEchoes) {
    where.reclaims = 0;
    contests_.on_arrival(phone);
  }
  review(phone, station);
}

void Presence::on_station(Mac phone, StationEvent event, Time arrived) {
  if (event == StationEvent::disconnected && !stations_.contains(phone)) return;
  Station& station = this->station(phone);
  const bool was_listed = std::exchange(station.where.listed, event != StationEvent::disconnected);
  if (event == StationEvent::connected) {
    station.use.on_connected();
    station.where.echoes = 0;
    station.where.came = arrived;
    // It cannot answer from its prefix while it checks that address for duplicates.
    station.unleased_since = kNever;
    // Its first frames may have outrun the report.
    if (station.where.heard < arrived - kFresh) {
      station.use.begin_visit(station.where.heard);
      // It may have been told of another prefix across a split, while its route stayed here.
      station.welcomed = {};
    }
    evictions_.forget_request(phone, arrived - kFresh);
    station.where.state = State::here;
    on_sighting(phone, std::nullopt, Sighting::arrival, Medium::link, arrived);
  } else if (event == StationEvent::listed) {
    if (arrived != Time::min()) note_listed(station.where, arrived);
    if (was_listed) return;
    if (!routed(phone).empty()) {
      // It has connected again, unreported, while its route was still waiting for an answer.
      if (station.where.state == State::disconnected) station.where.state = State::here;
      return;
    }
    station.where.state = State::displaced;
    probe(phone, 0s);
  } else if (station.where.may_be_here()) {
    station.where.state = State::disconnected;
    probe(phone, 3 * kAnswerWait);
  }
}

void Presence::on_request(const access::LeaseRequest& request) {
  Station& station = this->station(request.phone);
  if (request.kind != access::LeaseRequest::Kind::renewing) evictions_.on_asking(request.phone);
  station.use.on_request(request);
  review_within(request.phone, station, 0s);
}

void Presence::on_granted(Mac phone, Ipv4 address) {
  Station& station = this->station(phone);
  station.use.on_granted(address);
  evictions_.forget(phone);
  // Each renewal repeats the location, for routers that freed it when the lease seemed to expire.
  if (routed_.contains({phone, address}) && table_.age(table_.location(address)) > kMerge / 5)
    announce(phone, station, address);
  review(phone, station);
}

// A phone that has left before its answer gets a location all the same. Otherwise that of the address's last
// holder would stand for the whole lease, at the routers that had not yet freed it.
void Presence::on_claim_published(const Claim& record) {
  const auto found = stations_.find(record.phone);
  if (found == stations_.end() || found->second.where.state != State::disconnected) return;
  if (readiness_.caught_up() && !routed_.contains({record.phone, record.address}) &&
      table_.standing(record.phone, record.address).wins() &&
      heard_here_last(found->second.where, record.address))
    announce(record.phone, found->second, record.address);
}

void Presence::on_given_up(Mac phone, Ipv4 address) {
  Station& station = this->station(phone);
  if (station.use.shown() == address) station.use.set(std::nullopt);
  if (routed_.contains({phone, address})) withdraw(address);
  // A released lease runs on, and is delivered again only once the phone is heard.
  if (routed(phone).empty()) station.where.state = State::disconnected;
  review_within(phone, station, 0s);
}

void Presence::on_claims_changed(const Claim& record) {
  const auto touch = [&](Mac phone) {
    if (const auto found = stations_.find(phone); found != stations_.end())
      review_within(phone, found->second, 0s);
  };
  if (const auto guest = guests_.find(record.address); guest != guests_.end()) touch(guest->second);
  std::ranges::for_each(contests_.contenders(record.address), touch);
  touch(record.phone);
  for (const Claim& other : table_.claims().at(record.address)) {
    if (other.phone != record.phone) touch(other.phone);
  }
}

void Presence::probe(Mac phone, Duration how_long) {
  Station& station = this->station(phone);
  station.probe_until = context_.now + how_long;
  context_.after(station.probe, 0s, [=, this] { probe_again(phone, kFresh); });
  review_within(phone, station, 0s);
}

void Presence::probe_once(Mac phone, Ipv4 address) {
  stations_.at(phone).where.probed = context_.now;
  helpers_.server.ask(phone, address);
}

// A phone answers only for the address that it is using.
void Presence::probe_again(Mac phone, Duration interval) {
  Station& station = stations_.at(phone);
  Addresses addresses = in_hand(phone);
  const auto in_use = address_in_use(phone, station);
  // Linux would answer for a stray address as well.
  const bool in_doubt = !addresses.empty() && context_.now < station.use.since() + kAnswerWait;
  if (in_use && !in_doubt && std::ranges::count(addresses, *in_use) == 0) addresses.push_back(*in_use);
  if (const auto fallback = station.use.fallback(); fallback && !routed_.contains({phone, *fallback}))
    addresses.push_back(*fallback);
  for (const Ipv4 address : addresses) probe_once(phone, address);
  if (context_.now + interval <= station.probe_until)
    context_.after(station.probe, interval,
                   [=, this] { probe_again(phone, std::min(2 * interval, kAnswerWait)); });
}

Addresses Presence::routed(Mac phone) const {
  Addresses addresses;
  for (auto it = routed_.lower_bound({phone, {}}); it != routed_.end() && it->first == phone; ++it)
    addresses.push_back(it->second);
  return addresses;
}

// Those that it wins, and one that is routed to it on credit.
Addresses Presence::in_hand(Mac phone) const {
  Addresses addresses = stations_.at(phone).use.won();
  std::ranges::copy_if(routed(phone), std::back_inserter(addresses),
                       [&](Ipv4 address) { return on_credit(address).has_value(); });
  return addresses;
}

// A lease that lapses here may have been renewed across a split, so its address stays on credit.
std::optional<Ipv4> Presence::address_in_use(Mac phone, const Station& station) const {
  if (const auto presumed = station.use.presumed()) return presumed;
  const Addresses kept = station.use.unconfigured() ? Addresses{} : in_hand(phone);
  return kept.empty() ? std::nullopt : std::optional(kept.front());
}

access::Server::Authority::Use Presence::use_of(Mac phone) const {
  const auto found = stations_.find(phone);
  return found == stations_.end() ? access::Server::Authority::Use{} : found->second.use.summary();
}

std::optional<Ipv4> Presence::address_hosted(Mac phone) const {
  const Addresses addresses = routed(phone);
  if (addresses.empty()) return std::nullopt;
  const auto in_use = address_in_use(phone, stations_.at(phone));
  if (in_use && routed_.contains({phone, *in_use})) return in_use;
  // Its route is only in doubt. To be told of another prefix would make it give this one up.
  if (in_use && !table_.standing(phone, *in_use).barred()) return std::nullopt;
  return addresses.front();
}

std::optional<Time> Presence::heard(Mac phone) const {
  const auto found = stations_.find(phone);
  if (found == stations_.end() || (!found->second.where.may_be_here() && routed(phone).empty()))
    return std::nullopt;
  return found->second.where.last_seen();
}

bool Presence::only_listed(Mac phone) const {
  const Whereabouts& where = stations_.at(phone).where;
  return where.listed && where.heard <= where.seen_before;
}

Time Presence::came(Mac phone) const {
  const Whereabouts& where = stations_.at(phone).where;
  return std::max(where.came, where.seen_before);
}

void Presence::on_came_from_elsewhere(Mac phone, Time heard_there) {
  Whereabouts& where = stations_.at(phone).where;
  if (where.listed && where.heard < where.seen_before && heard_there < latest_listed(where))
    take_list_at_its_latest(where, context_.now);
}

std::optional<Mac> Presence::on_credit(Ipv4 address) const {
  const auto guest = guests_.find(address);
  if (guest == guests_.end() || !table_.standing(guest->second, address).unclaimed()) return std::nullopt;
  return guest->second;
}

void Presence::review_within(Mac phone, Station& station, Duration delay) {
  if (station.review.due() <= context_.now + delay) return;
  context_.after(station.review, delay, [=, this] {
    Station& due = stations_.at(phone);
    const Whereabouts& where = due.where;
    // A merge may yet bring the lease of a phone that is asleep.
    const Duration memory = where.may_be_here() && where.listed ? context_.settings.lease : kMerge;
    const Time latest = std::max({where.heard, where.displaced, due.probe_until});
    review(phone, due);
    if (readiness_.caught_up() && routed(phone).empty() && latest < context_.now - std::max(memory, kMerge))
      forget(phone);
  });
}

void Presence::review(Mac phone, Station& station) {
  review_within(phone, station, routed(phone).empty() ? kMerge : kRepeatUnclaimed / 2);
  if (!readiness_.caught_up()) return;
  if (const Time lapse = station.use.next_lapse(); lapse != kNever)
    review_within(phone, station, lapse - context_.now);
  const Whereabouts& where = station.where;
  const bool leaving = where.state == State::disconnected && context_.now < station.probe_until;
  if (leaving) review_within(phone, station, station.probe_until - context_.now);
  Addresses entitled;
  if (where.state != State::disconnected || leaving) {
    entitled = station.use.won();
    const auto address = address_in_use(phone, station);
    if (address && std::ranges::count(entitled, *address) == 0)
      judge_unserved(phone, station, *address, entitled);
  }
  for (const Ipv4 address : routed(phone)) {
    if (std::ranges::count(entitled, address) == 0) withdraw(address);
  }
  const bool seeks = where.may_be_here() && !station.use.unconfigured();
  if (!seeks) contests_.close(phone);
  for (const Ipv4 address : entitled) {
    if (!seeks) break;
    if (!routed_.contains({phone, address})) {
      seek(phone, station, address);
    } else if (table_.overdue(table_.location(address)) &&
               (where.heard > context_.now - context_.settings.lease || !on_credit(address))) {
      // The clock has jumped at a merge, and a router that lacks the claim would free the location.
      announce(phone, station, address);
    }
  }
  preserve_use(phone, station);
  if (seeks && !entitled.empty()) ask_about_lost(phone, station);
  if (!context_.settings.pool.ipv6) return;
  ask_unleased(phone, station);
  welcome(phone, station);
}

void Presence::preserve_use(Mac phone, Station& station) {
  auto address = station.use.shown();
  if (address && !routed_.contains({phone, *address})) address.reset();
  const auto last = std::exchange(station.preserved, address);
  if (last == address) return;
  if (last) context_.host.forwarding().preserve_use(*last, false);
  if (address) context_.host.forwarding().preserve_use(*address, true);
}

// The guess is a lease that the phone wins. If it uses one that it has lost, only its answer can say so.
void Presence::ask_about_lost(Mac phone, Station& station) {
  for (const Ipv4 address : station.use.suspected()) {
    probe_once(phone, address);
    review_within(phone, station, kMerge / 5);
  }
}

// A phone with no DHCP asks for a lease only by answering, and soon gives up soliciting. So it is asked for
// as long as it has none. One that has shown no address first has time to speak for itself.
void Presence::ask_unleased(Mac phone, Station& station) {
  const auto address = address_hosted(phone);
  const bool credit = address && on_credit(*address);
  const bool silent = station.where.listed && station.where.may_be_here() && readiness_.ready() &&
                      !station.use.summary().ipv4 && !address_in_use(phone, station);
  if (!credit && !silent) {
    station.unleased_since = kNever;
    return;
  }
  if (station.unleased_since == kNever) station.unleased_since = station.asked_unleased = context_.now;
  const auto due = [&] {
    const Duration waited = station.asked_unleased - station.unleased_since;
    return station.asked_unleased + (credit ? std::clamp(waited, kMerge / 5, kMerge) : kMerge);
  };
  if (context_.now >= due()) {
    station.asked_unleased = context_.now;
    if (credit) station.use.on_asked_by_arp();
    credit ? probe_once(phone, *address) : helpers_.server.ask_for_prefix(phone);
  }
  review_within(phone, station, due() - context_.now);
}

// Told the prefix of a lease that it is not using, a phone would change to it. So a guess is advertised only
// when the phone has had time to say otherwise, and a choice among several only when it is awake.
void Presence::welcome(Mac phone, Station& station) {
  const auto address = address_hosted(phone);
  const std::pair news(address, address && !on_credit(*address));
  const bool guess = address && address != station.use.shown();
  const Duration doubt = station.use.since() + kAnswerWait - context_.now;
  if (guess && station.where.heard <= station.use.since() && station.use.has_several()) {
    probe_once(phone, *address);
    review_within(phone, station, kMerge);
  } else if (guess && doubt > 0s) {
    review_within(phone, station, doubt);
  } else if (std::exchange(station.welcomed, news) != news) {
    if (station.use.ipv6_only() && address) station.use.set(address);
    station.use.on_told(address);
    helpers_.server.on_hosting_changed(phone);
  }
}

// The station uses an address that it does not win. `entitled` has those that it does.
void Presence::judge_unserved(Mac phone, Station& station, Ipv4 address, Addresses& entitled) {
  const table::Standing standing = table_.standing(phone, address);
  const bool routed_here = routed_.contains({phone, address});
  const Addresses usable = in_hand(phone);
  // One stray packet must not cost a phone its connection. If it answers a probe, it still uses its own
  // address.
  if (!usable.empty()) station.use.note_alternative(usable.front());
  const Duration doubt = station.use.since() + kAnswerWait - context_.now;
  const bool doubtful = doubt > 0s && !routed_here && (standing.barred() || !usable.empty());
  if (station.use.ipv6_only() && readiness_.ready()) {
    helpers_.on_barred(phone, address);
    // A phone with no IPv4 changes to the prefix that is advertised, and no answer of its says so. The probe
    // finds one that has only been quiet on IPv4.
    if (!entitled.empty() && (standing.barred() || !doubtful)) {
      probe_once(phone, address);
      station.welcomed = {};
      return station.use.set(entitled.front());
    }
  }
  if (doubtful) {
    entitled = usable;
    if (!usable.empty() && station.probe_until < station.use.since()) probe(phone, doubt);
    return review_within(phone, station, doubt);
  }
  if (standing.barred()) {
    if (!station.where.may_be_here()) return;
    // One that solicits with no address is told by the advertisement.
    if (!station.use.shown() && station.use.ipv6_only()) return;
    // The lease that it really uses may be among those still to come.
    if (!readiness_.ready()) return review_within(phone, station, kAnswerWait);
    helpers_.on_barred(phone, address);
    // A claim outlasts its lease a little, and is not worth a phone's connection then.
    const Duration left = table_.standing(standing.rival->phone, address).lapses - context_.now;
    if (left <= table::kMargin && !evictions_.prolongs_wait(phone, left))
      return review_within(phone, station, left);
    // The gateway has answered it, so it may be using the address even while it asks.
    if (station.use.answered()) evictions_.forget(phone);
    station.use.on_barred();
    evictions_.evict(phone, station.where.heard);
    return review_within(phone, station, kAnswerWait);
  }
  // A lease from across a split may run for this long after the phone was last seen. After a restart, only
  // the list shows when that was.
  if (station.where.last_seen() < context_.now - context_.settings.lease - kMerge)
    return probe_once(phone, address);
  entitled.push_back(address);
  if (routed_here && table_.age(table_.location(address)) >= kRepeatUnclaimed / 2)
    announce(phone, station, address);
}

// One that is in reach is another router, which is about to take a new id.
bool Presence::earlier_self(Anchor anchor) const {
  return anchor != kSelf && own_hardware(mesh_.id_of(anchor)) && !mesh_.next_hop(anchor);
}

// The earliest that the sighting behind a location can have been.
Time Presence::earliest(table::Stamp version) const {
  return context_.now - table_.clock().since(version) - kClockSkew;
}

// A version says when the phone was seen, so an old sighting still beats an older location. That keeps the
// route of a phone that fell asleep while this router was paused, starting or cut off.
bool Presence::heard_here_last(const Whereabouts& where, Ipv4 address) const {
  if (where.heard >= std::max(context_.now - kFresh, where.displaced) && where.state == State::here)
    return true;
  const Location location = table_.location(address);
  const bool ours = location.known() && (location.anchor == kSelf || earlier_self(location.anchor));
  // After a power cut no location is left, and phones that are awake elsewhere get theirs first.
  if (where.beaten_at(address) <= location.version && (ours || !location.known()))
    return where.heard > where.displaced ||
           (where.listed && where.displaced == Time::min() && (ours || readiness_.ready()));
  return where.heard > earliest(std::max(where.beaten_at(address), location.version)) + 2 * kClockSkew;
}

// A phone that uses another address has no part in it: the shared one is one that it once had.
void Presence::on_credit_shared(Mac phone, Ipv4 address) {
  const Station& station = stations_.at(phone);
  if (station.use.presumed().value_or(address) == address) evictions_.evict(phone, station.where.heard);
}

void Presence::seek(Mac phone, Station& station, Ipv4 address) {
  Whereabouts& where = station.where;
  if (contests_.yielding(phone, address)) return;
  if (const auto other = on_credit(address); other && table_.standing(phone, address).unclaimed()) {
    // The one that was heard earlier may have left long ago, and is then no reason to disturb the other.
    const Time other_heard = stations_.at(*other).where.heard;
    const bool both_awake = std::min(where.heard, other_heard) > context_.now - kAnswerWait;
    const bool later = where.heard > other_heard;
    if (both_awake || later) on_credit_shared(*other, address);
    if (both_awake || !later) return on_credit_shared(phone, address);
  }
  // An entry in a list is a sighting only if it is the latest: the phone may have left since, unreported.
  // Then it gets the benefit of the list's error, since a phone is often heard just before it moves.
  if (const Location last = table_.location(address);
      last.known() && where.seen_before > std::max(where.heard, earliest(last.version) + 2 * kClockSkew))
    take_list_at_its_latest(where, context_.now);
  if (!heard_here_last(where, address))
    return contests_.open(phone, address, where.beaten_at(address), false);
  // Whether it answers once more decides if the route is taken back.
  if (where.echoes > 0 && where.state == State::displaced && where.displaced > context_.now - kFresh)
    return review_within(phone, station, where.displaced + kFresh - context_.now);
  if (where.displaced < context_.now - kMerge) where.reclaims = 0;
  if (where.reclaims++ <= kMaxReclaims) return announce(phone, station, address);
  where.reclaims = 0;
  contests_.open(phone, address, where.beaten_at(address), true);
}

void Presence::on_contest_won(Mac phone, Ipv4 address, bool unopposed) {
  Station& station = stations_.at(phone);
  const table::Standing standing = table_.standing(phone, address);
  const Location location = table_.location(address);
  const bool entitled = standing.wins() || (standing.unclaimed() && station.use.shown() == address &&
                                            !guests_.contains(address));
  // The route comes from beyond a stock Babel router, which carries no questions.
  const bool foreign = location.anchor == kSelf && helpers_.routes.has_other_origin(address);
  // A list may be minutes old, and the router that saw the phone last may only be cut off. But an ACK comes
  // with a location, so a much later one was from a router that died before that left.
  const bool list_may_be_old =
      (station.where.heard == Time::min() || only_listed(phone)) && location.known() &&
      !earlier_self(location.anchor) &&
      !(standing.own && table::Ticks(int64_t{standing.renewed} - location.version) > kMerge / 2);
  if (!entitled || !readiness_.caught_up()) return;
  // With nobody to ask, the location's version is the best that can be had of the other router's sighting.
  const bool listed_since = station.where.seen_before > table_.clock().time_of(location.version);
  const bool in_doubt = unopposed && list_may_be_old && !listed_since;
  // A contest with nobody to ask sends no probes, and only the phone can now settle it.
  if (in_doubt && station.where.probed < context_.now - kMerge / 10) probe_once(phone, address);
  if (foreign || in_doubt) return contests_.open(phone, address, 0, false);
  context_.count("routes_taken_for_sleepers");
  announce(phone, station, address);
  review_within(phone, station, 0s);
}

void Presence::on_contest_lost(Mac phone) {
  Station& station = stations_.at(phone);
  station.where.state = State::elsewhere;
  // An access point reports nothing when a station that it lists comes back, and this one may have, asleep.
  probe(phone, station.where.listed ? 2 * kRepeatUnclaimed : 0s);
}

void Presence::announce(Mac phone, Station& station, Ipv4 address) {
  assert(!table_.standing(phone, address).barred());
  Whereabouts& where = station.where;
  const Location before = table_.location(address);
  contests_.close(phone, address);
  if (!routed_.contains({phone, address})) {
    if (guests_.contains(address)) displace(address, 0, State::displaced);
    guests_[address] = phone;
    routed_.emplace(phone, address);
    helpers_.routes.deliver(address, phone);
    roll_call_.add(address, phone);
    station.unleased_since = kNever;
    if (station.use.ipv6_only() && on_credit(address)) probe_once(phone, address);
  }
  // A presumption is dated by the last real sighting, so that it does not pass for a roam.
  const Time seen = where.last_seen() == Time::min() ? context_.started : where.last_seen();
  const Move move = table_.publish_location(address, where.beaten_at(address), context_.now - seen);
  // Word that a location has lost can come before the winner itself, which the old router knows.
  const bool winner_unheard =
      before.known() && before.anchor == kSelf && where.beaten_at(address) >= before.version;
  if (!winner_unheard) where.came_from = before.known() ? before.anchor : kSelf;
  if (where.came_from != kSelf) helpers_.handover.begin(move, where.came_from, phone, seen);
}

void Presence::withdraw(Ipv4 address) {
  const Mac phone = guests_.extract(address).mapped();
  routed_.erase({phone, address});
  if (auto& preserved = stations_.at(phone).preserved; preserved == address) preserved.reset();
  helpers_.routes.stop_delivering(address);
  roll_call_.remove(address);
}

void Presence::displace(Ipv4 address, table::Stamp version, State state) {
  const Mac phone = guests_.at(address);
  Whereabouts& where = stations_.at(phone).where;
  withdraw(address);
  where.slow_round = where.last_echo >= where.displaced && where.displaced < context_.now - kSlowRound;
  // One arrival explains one loss. Between far routers it would explain them all.
  const Duration trip = mesh_.timeout(table_.location(address).anchor, 0);
  where.outran = trip < kSlowRound && where.arrived > std::max(where.displaced, context_.now - trip);
  where.displaced = context_.now;
  where.beaten = std::max(where.beaten_at(address), version);
  where.lost = address;
  if (where.may_be_here()) where.state = state;
  probe(phone, kAnswerWait);
}

void Presence::on_displaced(Ipv4 address, table::Stamp version, bool by_last_run) {
  const Location current = table_.location(address);
  if (!guests_.contains(address) || (current.known() && current.anchor == kSelf && current.version > version))
    return;
  const Mac phone = guests_.at(address);
  // This router started from an old disk, and its last run had a later clock. That is no rival.
  if (by_last_run) {
    Station& station = stations_.at(phone);
    station.where.beaten = std::max(station.where.beaten_at(address), version);
    station.where.lost = address;
    // If the table has just taken that location, it cannot take another until it has finished.
    if (current.anchor == kSelf && !table_.standing(phone, address).barred())
      return announce(phone, station, address);
    withdraw(address);
    return review_within(phone, station, 0s);
  }
  // An ordinary roam costs no question. A router that knows the phone's claim gives its route to no other.
  const table::Standing standing = table_.standing(phone, address);
  const bool informed = current.anchor < reached_.size() && reached_[current.anchor] &&
                        *reached_[current.anchor] < context_.now - kMerge && standing.own &&
                        standing.own->generation != 0 &&
                        table_.clock().since(standing.own->generation) > kMerge;
  const bool roam = informed && table_.claims().at(address).size() == 1 &&
                    table_.clock().since(version) < 4 * kClockSkew &&
                    // Each hop of the way puts that router's clock further behind.
                    stations_.at(phone).where.heard < earliest(version) - mesh_.timeout(current.anchor, 0);
  displace(address, version, roam ? State::elsewhere : State::displaced);
  if (standing.unclaimed()) contests_.ask(phone, address);
}

bool Presence::was_in_reach(Location location) const {
  return location.anchor < reached_.size() && reached_[location.anchor] &&
         *reached_[location.anchor] < earliest(location.version);
}

void Presence::on_next_hop_changed(Anchor anchor) {
  std::optional<Time>& since = table::grown_to(reached_, anchor);
  since = mesh_.next_hop(anchor) ? std::optional(since.value_or(context_.now)) : std::nullopt;
  if (anchor != kSelf) contests_.on_next_hop_changed(anchor);
}

// The table does not cross stock Babel routers, but a route from another origin does.
void Presence::on_rival_route(Ipv4 address, RouterId origin) {
  const auto guest = guests_.find(address);
  if (guest == guests_.end()) return;
  const Mac phone = guest->second;
  probe(phone, kAnswerWait);
  context_.after(stations_.at(phone).rival_route, kAnswerWait, [=, this, asked = context_.now] {
    const auto anchor = mesh_.find(origin);
    if (routed_.contains({phone, address}) && stations_.at(phone).where.heard < asked &&
        (!anchor || !mesh_.next_hop(*anchor)))
      displace(address, 0, State::displaced);
  });
}

// A phone on credit has no claim by which it could be found again, and claims do not say which is in use.
void Presence::on_served_before(Mac phone, Ipv4 address, bool in_use) {
  if (!context_.settings.pool.leasable(address)) return;
  Station& station = this->station(phone);
  if (!station.use.shown() && (in_use || table_.standing(phone, address).unclaimed()))
    station.use.set(address);
}

// If the clock has jumped, other routers take the locations from before for abandoned ones.
void Presence::on_era_joined() {
  for (const auto& [address, phone] : guests_) {
    if (table_.overdue(table_.location(address))) review_within(phone, stations_.at(phone), 0s);
  }
}

void Presence::on_caught_up() {
  for (const RouterId id : mesh_.known()) {
    const Anchor anchor = *mesh_.find(id);
    // A route to the last run may linger, and a probe does no harm.
    if (anchor == kSelf || !own_hardware(id)) continue;
    for (const Move& move : table_.moves_after(anchor, 0)) {
      const auto winner = table::winner(table_.claims().at(move.address), context_.now);
      if (!winner) continue;
      Time& seen = station(winner->phone).where.seen_before;
      if (earlier_self(anchor))
        seen = std::max(seen, std::min(context_.started, table_.clock().time_of(move.version)));
    }
  }
  for (auto& [phone, station] : stations_) {
    // Until now the gateway has answered everyone, so a phone may be using its address even while it asks.
    if (!readiness_.ready()) evictions_.forget(phone);
    review(phone, station);
    if (routed(phone).empty()) probe(phone, kAnswerWait);
  }
}

}  // namespace tidemesh::roaming
