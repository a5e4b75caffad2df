#include "roaming/presence.hpp"

#include <cassert>
#include <utility>

#include "roaming/silence.hpp"

namespace tidemesh::roaming {
namespace {

using access::Medium;
using access::Sighting;
using table::Claim;

constexpr size_t kMaxStations = 8192;
// Clocks tick coarsely, and each is a little behind those that it hears.
constexpr Duration kClockSkew = 750ms;
// A clock lags by the quickest delivery that it has had, so the stalls that swell a timeout do not add to it.
constexpr Duration kLongestClockLag = 1s;
// A phone's time to answer, unless it has only just come, or only a list shows it.
constexpr Duration kLongWait = 2s;
// An access point's list gives the time of an association in whole seconds.
constexpr Duration kListError = 1s;
// Routers keep a location that has no lease for at least four times as long.
constexpr Duration kRepeatUnclaimed = 30s;
// Longer than any stay that lets the next roam be local.
constexpr Duration kRetaking = 8s;
// A renewal repeats a location that is older than this, for routers that freed it when the lease seemed over.
constexpr Duration kRepeatOnRenewal = 2s;

void note_coming(Station& station, Time arrived) {
  const Whereabouts& where = station.where;
  if (station.routed.empty() && arrived > where.displaced && (station.came == kNever || !where.may_be_here()))
    station.came = arrived;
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
      probes_(context, helpers_.server),
      entitlement_(context, table, readiness, probes_, helpers_.on_barred),
      prefixes_(context, readiness, helpers_.server),
      clones_(context, mesh, helpers_.server, [this](Mac phone) { return may_be_here(phone); }),
      datings_(context, mesh, probes_, stations_, [this](Station& station) { review(station); }),
      roll_call_(context, mesh, helpers_.routes, probes_, [this](Station& station, Ipv4 address) {
        withdraw(address);
        probe(station, kAnswerWait);
      }) {}

const Station* Presence::find(Mac phone) const {
  const auto found = stations_.find(phone);
  return found != stations_.end() ? &found->second : nullptr;
}

Station& Presence::station(Mac phone) {
  if (stations_.size() == kMaxStations && !stations_.contains(phone)) {
    // A station with a route here goes last. Listed ones go after those that only have a lease, which a
    // made-up address can get too. Many with no route go at once, or each newcomer would cost a search.
    std::vector<std::tuple<bool, bool, bool, Time, Mac>> order;
    for (const auto& [mac, known] : stations_) {
      order.emplace_back(!known.routed.empty(), known.where.listed, !known.use.won().empty(),
                         known.where.heard, mac);
    }
    std::ranges::sort(order);
    for (const auto& [routed, listed, guest, heard, mac] : std::span(order).first(kMaxStations / 8)) {
      if (routed && stations_.size() < kMaxStations) break;
      forget(stations_.at(mac));
      context_.count("stations_evicted");
    }
  }
  return stations_.try_emplace(phone, context_, table_, phone).first->second;
}

void Presence::forget(Station& station) {
  while (!station.routed.empty()) withdraw(station.routed.front());
  stations_.erase(Mac(station.phone));
}

size_t Presence::hosted() const {
  return std::ranges::count_if(guests_, [](const auto& guest) { return !guest.second->where.unseen(); });
}

bool Presence::hosts(Mac phone, Ipv4 address) const {
  const Station* station = find(phone);
  return station != nullptr && station->has_route(address);
}

bool Presence::has_own_address(Mac phone) const {
  const Station* station = find(phone);
  return station != nullptr && station->use.answered() && !station->routed.empty();
}

std::optional<Ipv4> Presence::address_hosted(Mac phone) const {
  const Station* station = find(phone);
  return station != nullptr ? station->address_hosted() : std::nullopt;
}

access::Server::Authority::Use Presence::use_of(Mac phone) const {
  const Station* station = find(phone);
  return station != nullptr ? station->use.summary() : access::Server::Authority::Use{};
}

bool Presence::may_be_here(Mac phone) const {
  const Station* station = find(phone);
  return station != nullptr && (station->where.may_be_here() || !station->routed.empty());
}

void Presence::on_sighting(Mac phone, std::optional<Ipv4> address, Sighting how, Medium medium,
                           Time arrived) {
  Station& station = this->station(phone);
  Whereabouts& where = station.where;
  note_coming(station, arrived);
  if (context_.now > arrived + kShortWait) last_late_ = context_.now;
  // An access point reports nothing when a station that it lists comes back.
  if (!where.may_be_here() && where.heard < arrived - kFresh) station.use.begin_visit(where.heard);
  if (arrived >= where.heard) where.asking = medium == Medium::dhcp && !address;
  where.heard = std::max(where.heard, arrived);
  if (medium == Medium::ipv4 && station.use.unconfigured()) station.evictions.forget_request(kNever);
  station.use.on_frame(address, medium);
  if (medium == Medium::dhcp && !address) station.evictions.on_asking();
  station.doubted_since = kNever;
  // An old frame draws a probe only if the review finds a route in doubt. A router that is behind would read
  // each answer late too, and ask for ever.
  if (arrived < std::max(context_.now - kFresh, where.displaced)) {
    if (!where.may_be_here()) where.state = State::in_doubt;
    if (address && station.has_route(*address) && arrived >= where.displaced) Probes::end(station);
    return review_by(station, context_.now);
  }
  where.state = State::here;
  station.evictions.on_here();
  // A second frame from a stray address must not call off the probe that the first began.
  const bool settles = address && (station.has_route(*address) || station.routed.empty());
  if (settles || how == Sighting::answer) Probes::end(station);
  // A probe may be answered over both protocols.
  if (how == Sighting::answer && (medium == Medium::ipv6) == station.use.ipv6_only())
    clones_.on_answer(phone);
  if (how == Sighting::arrival) where.arrived = arrived;
  review(station);
  // The gateway does not answer a loser, which must still learn where to send the renewal that tells it so.
  if (how == Sighting::arrival && medium == Medium::ipv4 && address &&
      station.use.standing(*address).barred() && !has_own_address(phone))
    probes_.once(station, *address);
}

void Presence::on_station(Mac phone, StationEvent event, Time arrived) {
  if (event == StationEvent::disconnected && !stations_.contains(phone)) return;
  Station& station = this->station(phone);
  Whereabouts& where = station.where;
  if (event == StationEvent::listed) return on_listed(station, arrived);
  const bool was_listed = std::exchange(where.listed, event == StationEvent::connected);
  if (event == StationEvent::disconnected) {
    if (!where.may_be_here()) return;
    where.state = State::disconnected;
    return probe(station, 3 * kAnswerWait);
  }
  if (!was_listed || !where.may_be_here()) station.evictions.on_associated(arrived);
  station.use.on_connected();
  // It cannot answer from its prefix while it checks that address for duplicates.
  station.unleased_since = kNever;
  // Its first frames may have outrun the report.
  if (where.heard < arrived - kFresh) {
    station.use.begin_visit(where.heard);
    // It may have been told of another prefix across a split, while its route stayed here.
    station.welcomed = {};
  }
  station.evictions.forget_request(arrived - kFresh);
  note_coming(station, arrived);
  where.state = State::here;
  on_sighting(phone, std::nullopt, Sighting::arrival, Medium::link, arrived);
}

// Events get lost, so each reading of the list counts, and not only the first that shows the station.
void Presence::on_listed(Station& station, Time associated) {
  Whereabouts& where = station.where;
  const bool was_listed = std::exchange(where.listed, true);
  if (was_listed && associated <= where.last_seen()) return;
  where.associated = std::max(where.associated, associated);
  where.listed_by =
      associated == Time::min() ? context_.now : std::min(associated + kListError, context_.now);
  if (was_listed && where.may_be_here()) return;
  where.state = State::in_doubt;
  probe(station, 0s);
}

void Presence::on_request(const access::LeaseRequest& request) {
  Station& station = this->station(request.phone);
  station.leaseless |= std::ranges::none_of(table_.claims().of(request.phone),
                                            [&](const Claim& record) { return record.live(context_.now); });
  if (request.kind != access::LeaseRequest::Kind::renewing) station.evictions.on_asking();
  if (request.kind != access::LeaseRequest::Kind::selecting)
    station.newcomer = !request.address && station.routed.empty() &&
                       (station.newcomer || table_.claims().of(request.phone).empty());
  station.use.on_request(request);
  review_by(station, context_.now);
}

void Presence::on_granted(Mac phone, Ipv4 address) {
  Station& station = this->station(phone);
  station.use.on_granted(address);
  station.evictions.start_afresh();
  if (station.has_route(address) && table_.age(table_.location(address)) > kRepeatOnRenewal)
    announce(station, address);
  review(station);
}

// A phone that has left before its answer gets a location all the same. Otherwise that of the address's last
// holder would stand for the whole lease, at the routers that had not yet freed it.
void Presence::on_claim_published(const Claim& record) {
  const auto found = stations_.find(record.phone);
  if (found == stations_.end() || !readiness_.caught_up()) return;
  Station& station = found->second;
  if (record.live(context_.now) && std::exchange(station.leaseless, false)) {
    context_.count("visitors");
    station.came = kNever;
  }
  if (station.where.state == State::disconnected && !station.has_route(record.address) &&
      station.use.standing(record.address).wins() &&
      judge(station.where, locate(station, record.address), true, context_.now) == Verdict::take)
    announce(station, record.address);
}

void Presence::on_claim_heard(const Claim& record) {
  const auto found = stations_.find(record.phone);
  if (found == stations_.end()) return;
  found->second.newcomer = false;
  if (record.live(context_.now)) found->second.leaseless = false;
}

void Presence::on_given_up(Mac phone, Ipv4 address) {
  Station& station = this->station(phone);
  if (station.use.shown() == address) station.use.set(std::nullopt);
  if (station.has_route(address)) withdraw(address);
  // A released lease runs on, and is delivered again only once the phone is heard.
  if (station.routed.empty()) station.where.state = State::disconnected;
  review_by(station, context_.now);
}

void Presence::on_claims_changed(const Claim& record) {
  const auto touch = [&](Mac phone) {
    if (const auto found = stations_.find(phone); found != stations_.end())
      review_by(found->second, context_.now);
  };
  if (const auto guest = guests_.find(record.address); guest != guests_.end()) touch(guest->second->phone);
  touch(record.phone);
  for (const Claim& other : table_.claims().at(record.address)) {
    if (other.phone != record.phone) touch(other.phone);
  }
}

void Presence::probe(Station& station, Duration how_long) {
  probes_.begin(station, how_long);
  review_by(station, context_.now);
}

void Presence::review_by(Station& station, Time due) {
  if (station.review.due() <= due) return;
  station.review.set(context_.timers, due, [this, &station, due] {
    if (context_.now > due + kShortWait) last_late_ = context_.now;
    if (station.doubted_since != kNever) probes_.make_up_for(station, context_.now - due);
    const Whereabouts& where = station.where;
    // A merge may yet bring the lease of a phone that is asleep, and the next list would bring one that has
    // left.
    const Duration memory = where.listed ? context_.settings.lease : kMerge;
    const Time latest = std::max({where.heard, where.displaced, station.probe_until});
    review(station);
    if (readiness_.caught_up() && station.routed.empty() && latest < context_.now - std::max(memory, kMerge))
      forget(station);
  });
}

void Presence::review(Station& station) {
  review_by(station, context_.now + (station.routed.empty() ? kMerge : kRepeatUnclaimed));
  if (!readiness_.caught_up()) return withdraw_barred(station);
  review_by(station, station.use.next_lapse());
  const bool disconnected = station.where.state == State::disconnected;
  const Time gone = disconnected ? silent_at(context_, station.probe_until) : Time::min();
  const bool leaving = context_.now < gone;
  if (leaving) review_by(station, gone);
  Addresses entitled;
  if (!disconnected || leaving) review_by(station, entitlement_.decide(station, entitled));
  for (const Ipv4 address : Addresses(station.routed)) {
    if (std::ranges::count(entitled, address) == 0) withdraw(address);
  }
  std::erase_if(station.outbid, [&](const auto& entry) {
    return std::ranges::count(entitled, entry.first) == 0 && entry.first != station.use.shown();
  });
  std::optional<std::pair<Verdict, Ipv4>> doubt;
  for (const Ipv4 address : entitled) {
    if (!station.where.may_be_here() || station.use.unconfigured()) break;
    if (!station.has_route(address)) {
      const Verdict verdict = seek(station, address);
      if (verdict >= Verdict::yield && (!doubt || verdict > doubt->first)) doubt = {verdict, address};
    } else if (needs_repeating(station, address)) {
      announce(station, address);
    }
  }
  if (doubt) {
    ask(station, doubt->first, locate(station, doubt->second));
  } else {
    station.doubted_since = kNever;
  }
  if (station.where.unseen() && !station.routed.empty() && station.probe_until < context_.now - kLongWait)
    probes_.begin_in_turn(station);
  preserve_use(station);
  review_by(station, prefixes_.review(station));
}

// A table that may lack much gives no station a route, but one lease in it is enough to end one.
void Presence::withdraw_barred(Station& station) {
  for (const Ipv4 address : Addresses(station.routed)) {
    if (station.use.standing(address).barred()) withdraw(address);
  }
}

void Presence::preserve_use(Station& station) {
  auto address = station.use.shown();
  if (address && !station.has_route(*address)) address.reset();
  const auto last = std::exchange(station.preserved, address);
  if (last == address) return;
  if (last) context_.host.forwarding().preserve_use(*last, false);
  if (address) context_.host.forwarding().preserve_use(*address, true);
}

// Other routers retire a location that is overdue, as it may suddenly be when the clock jumps at a merge.
bool Presence::needs_repeating(const Station& station, Ipv4 address) const {
  const Location location = table_.location(address);
  if (!station.on_credit(address)) return table_.overdue(location);
  return table_.age(location) >= kRepeatUnclaimed ||
         (table_.overdue(location) && station.where.heard > context_.now - context_.settings.lease);
}

// One that is in reach is another router, which is about to take a new id.
bool Presence::earlier_self(Anchor anchor) const {
  return anchor != kSelf && own_hardware(mesh_.id_of(anchor)) && !mesh_.next_hop(anchor);
}

// Another router may know of a rival that this one does not, and shows that by the hash in its take-back.
table::PhoneTag Presence::tag_for(const Station& station, Ipv4 address) const {
  const auto own = [&](const Claim& record) { return record.phone == station.phone; };
  const auto lost = station.outbid.find(address);
  const bool undisputed = table_.firm_holder(address) &&
                          std::ranges::all_of(table_.claims().at(address), own) &&
                          (lost == station.outbid.end() || lost->second.phone == table::kFirmHolder);
  return undisputed ? table::kFirmHolder : table::tag_of(station.phone);
}

// With no hash it is the firm holder's, as far as its router knew. That may be a rival who has had a firm
// lease.
bool Presence::names(table::PhoneTag tag, Mac phone, Ipv4 address) const {
  if (tag != table::kFirmHolder) return tag == table::tag_of(phone);
  return std::ranges::all_of(table_.claims().at(address), [&](const Claim& record) {
    return record.phone == phone || record.state == Claim::State::tentative;
  });
}

// Word that a location has lost can come before the winner itself.
Outbid Presence::best_location(const Station& station, Ipv4 address) const {
  const Location location = table_.location(address);
  const auto told = station.outbid.find(address);
  if (told != station.outbid.end() && told->second.version >= location.version + (location.anchor != kSelf))
    return told->second;
  return {address, location.version, location.phone,
          location.anchor == kSelf || earlier_self(location.anchor)};
}

Located Presence::locate(const Station& station, Ipv4 address) const {
  using Kind = Located::Kind;
  const Outbid best = best_location(station, address);
  const auto lost = station.outbid.find(address);
  const bool left = lost != station.outbid.end() && !lost->second.last_run &&
                    names(lost->second.phone, station.phone, address);
  const Time since = left ? station.where.displaced : Time::min();
  if (best.version == 0) return {.kind = Kind::nowhere, .left = since};
  const bool own = names(best.phone, station.phone, address);
  if (!own && station.use.standing(address).wins()) return {.kind = Kind::loser, .left = since};
  if (own && best.last_run) return {.kind = Kind::here, .left = since};
  Located located{.kind = Kind::elsewhere, .version = best.version};
  const Location known = table_.location(address);
  located.router = known.version == best.version && known.anchor != kSelf
                       ? known.anchor
                       : mesh_.find(best.router).value_or(kSelf);
  // Each hop of the way puts that router's clock further behind.
  const Duration trip = in_reach(located) ? mesh_.timeout(located.router, 0) : 0s;
  const table::Clock& clock = table_.clock();
  const Duration error = kClockSkew + std::min(trip, kLongestClockLag);
  located.latest = clock.time_of(best.version) + error;
  // A version is later than its sighting if it had to outbid a rival's, or if the sighting was half a lease
  // ago or before the clock began.
  const Time earliest = clock.time_of(best.version) - error;
  if (best.phone == table::kFirmHolder && earliest > context_.now - context_.settings.lease / 2 &&
      station.where.last_seen_by() > clock.time_of(1))
    located.earliest = earliest;
  Datings::apply(station, located);
  return located;
}

bool Presence::in_reach(const Located& located) const {
  return located.router != kSelf && mesh_.next_hop(located.router);
}

Verdict Presence::seek(Station& station, Ipv4 address) {
  const Whereabouts& where = station.where;
  const Anchor other = table_.location(address).anchor;
  const bool lost = station.outbid.contains(address);
  // The route to an address that the phone has shown it does not use is worth no fight.
  const bool unused = station.use.shown().value_or(address) != address;
  if (unused && lost) return Verdict::wait;
  const auto wait_until = [&](Time due) {
    review_by(station, due);
    return Verdict::wait;
  };
  if (clones_.answers_at(station.phone, other)) return wait_until(context_.now + kAnswerWait);
  const Located located = locate(station, address);
  const Verdict verdict = judge(where, located, readiness_.ready(), context_.now);
  if (verdict != Verdict::take) return unused ? Verdict::wait : verdict;
  // A route from beyond a stock Babel router says nothing of when the phone was there.
  if (where.heard < context_.now - kFresh && other == kSelf && located.kind == Located::Kind::here &&
      helpers_.routes.has_other_origin(address))
    return wait_until(context_.now + kShortWait);
  // A phone that hovers between two lampposts arrives each time.
  if (lost && where.arrived < where.displaced) {
    const bool own = names(best_location(station, address).phone, station.phone, address);
    if (!station.take_backs.try_spend(context_.now))
      return wait_until(station.take_backs.ready_at(context_.now, 1));
    if (own && other != kSelf && where.displaced > context_.now - kAnswerWait)
      clones_.suspect(station.phone, address, other);
    // Two phones use one address on credit. Each gets a lease of its own if it is made to ask. Until the
    // router is ready, this one's may be among those still to come.
    if (!own && station.use.standing(address).unclaimed() && readiness_.ready()) {
      // The other may have a claim, which its location has outrun. Then there is a conflict to report.
      if (station.last_shared > context_.now - kFresh) return wait_until(station.last_shared + kFresh);
      if (station.last_shared > context_.now - kMerge) {
        station.evictions.evict(where.heard);
        return wait_until(station.last_shared + kMerge);
      }
      station.last_shared = context_.now;
    }
  }
  announce(station, address);
  return Verdict::take;
}

// A phone that is here and asleep ignores probes, but associates again if it is thrown off. That is the last
// resort, for when the location's router cannot tell either, or is gone. Overload looks like both, so a
// router that has been late leaves the question for a later review.
void Presence::ask(Station& station, Verdict verdict, const Located& located) {
  Whereabouts& where = station.where;
  const Time since = std::min(station.doubted_since, context_.now);
  const bool plain = verdict == Verdict::yield &&
                     where.last_seen_by() < table_.clock().time_of(located.version) - kClockSkew;
  const bool hurried = where.arrived > since - kLongWait || where.heard < where.listed_by;
  const Time until = since + (plain ? kShortWait : hurried ? kAnswerWait : kLongWait);
  if (std::exchange(station.doubted_since, since) == kNever) probes_.keep_up(station, until);
  const bool unsure = verdict == Verdict::ask;
  if (unsure && in_reach(located) && !Datings::is_tie(station, located))
    return review_by(station, datings_.ask(station, located));
  const Time silent = unsure ? probes_.unanswered_at(station, until) : until;
  if (context_.now < silent) return review_by(station, std::min(silent, context_.now + kShortWait));
  Probes::end(station);
  station.doubted_since = kNever;
  if (unsure && where.listed) {
    station.dating = {};
    if (last_late_ > context_.now - kMerge) return;
    station.evictions.recall();
  }
  where.state = station.routed.empty() ? State::elsewhere : State::disconnected;
  if (!station.routed.empty()) probe(station, 3 * kAnswerWait);
}

// One that began to ask here may have been served elsewhere since.
bool Presence::is_newcomer(const Station& station, Ipv4 address) const {
  const Location before = table_.location(address);
  const bool seen_elsewhere = before.known() && !before.retired && before.anchor != kSelf;
  return station.newcomer && !seen_elsewhere && !station.use.standing(address).unclaimed();
}

void Presence::announce(Station& station, Ipv4 address) {
  assert(!station.use.standing(address).barred());
  const table::PhoneTag tag = tag_for(station, address);
  const Location before = table_.location(address);
  const Outbid best = best_location(station, address);
  const bool winner_unheard = before.known() && before.anchor == kSelf && station.outbid.contains(address);
  const bool newcomer = is_newcomer(station, address);
  station.outbid.erase(address);
  // A presumption is dated by the last real sighting, so that it does not pass for a roam.
  const Time seen = std::max(station.where.last_seen(), context_.now - context_.settings.lease);
  if (!station.has_route(address)) {
    if (guests_.contains(address))
      displace({address, std::max(best.version + 1, table_.clock().ago(context_.now - seen)), tag});
    guests_[address] = &station;
    station.routed.insert(std::ranges::upper_bound(station.routed, address), address);
    station.newcomer = false;
    helpers_.exits.on_arrived(address, station.phone, newcomer);
    helpers_.routes.deliver(address, station.phone);
    roll_call_.add(address, station);
    station.unleased_since = kNever;
    if (station.use.ipv6_only() && station.on_credit(address)) probes_.once(station, address);
  }
  // A return looks like the retaking of a route from a clone, which far routers must hear of.
  const bool arrived = station.came != kNever && station.where.displaced < context_.now - kRetaking;
  const Move move = table_.publish_location(address, best.version, context_.now - seen, tag,
                                            helpers_.exits.publish(address), arrived);
  // The old router knows a winner that has not come here yet.
  if (!winner_unheard) station.came_from = before.known() ? before.anchor : kSelf;
  const Time came = std::exchange(station.came, kNever);
  if (station.came_from == kSelf) return;
  if (came != kNever && !earlier_self(station.came_from)) context_.roams.begin(address, came);
  helpers_.handover.begin(move, station.came_from, station.phone, seen);
}

void Presence::withdraw(Ipv4 address) {
  Station& station = *guests_.extract(address).mapped();
  station.routed.erase(std::ranges::find(station.routed, address));
  if (station.preserved == address) station.preserved.reset();
  helpers_.routes.stop_delivering(address);
  helpers_.exits.on_withdrawn(address);
  roll_call_.remove(address);
  context_.roams.abandon(address);
}

void Presence::displace(const Outbid& by) {
  Station& station = *guests_.at(by.address);
  withdraw(by.address);
  station.outbid[by.address] = by;
  // A loser's location, or this router's own, says nothing of where the phone is.
  if (locate(station, by.address).kind != Located::Kind::elsewhere) return review_by(station, context_.now);
  station.where.displaced = context_.now;
  if (station.where.may_be_here()) station.where.state = State::in_doubt;
  probe(station, kShortWait);
}

void Presence::on_displaced(const Outbid& by) {
  const Location current = table_.location(by.address);
  // If the table has just taken that location, it cannot take another until it has finished.
  const bool still_ours = current.known() && current.anchor == kSelf;
  if (still_ours && current.version > by.version) return;
  const auto guest = guests_.find(by.address);
  if (guest == guests_.end()) {
    // A firm phone that is away loses nothing, but the flood is waiting for this.
    const auto holder = table_.firm_holder(by.address);
    if (still_ours && holder && by.phone != table::kFirmHolder && by.phone != holder)
      table_.publish_location(by.address, by.version, context_.now - context_.started, *holder);
    return;
  }
  Station& station = *guest->second;
  const table::Standing standing = station.use.standing(by.address);
  const bool own = names(by.phone, station.phone, by.address);
  const bool seen_since =
      by.held_at_age && station.where.last_seen() > context_.now - *by.held_at_age + kClockSkew;
  if (!still_ours || !(own ? (by.last_run || seen_since) && !standing.barred() : standing.wins()))
    return displace(by);
  station.outbid[by.address] = by;
  announce(station, by.address);
}

// A restart is no reason to doubt that the phone is here. One on credit has no claim by which it could be
// found again, and claims do not say which is in use.
void Presence::on_served_before(Mac phone, Ipv4 address, bool in_use) {
  if (!context_.settings.pool.leasable(address)) return;
  Station& station = this->station(phone);
  station.where.inherited = true;
  if (!station.where.listed) station.where.listed_by = context_.started;
  if (station.where.state == State::elsewhere) station.where.state = State::in_doubt;
  if (!station.use.shown() && (in_use || station.use.standing(address).unclaimed())) station.use.set(address);
}

// If the clock has jumped, other routers take the locations from before for abandoned ones.
void Presence::on_era_joined() {
  for (const auto& [address, station] : guests_) {
    if (table_.overdue(table_.location(address))) review_by(*station, context_.now);
  }
}

// Every phone that the last run hosted is probed, unless it has its route again.
void Presence::on_caught_up() {
  for (const RouterId id : mesh_.known()) {
    const Anchor anchor = *mesh_.find(id);
    // A route to the last run may linger, and a probe does no harm.
    if (anchor == kSelf || !own_hardware(id)) continue;
    for (const Move& move : table_.moves_after(anchor, 0)) {
      if (const auto winner = table::winner(table_.claims().at(move.address), context_.now))
        station(winner->phone);
    }
  }
  for (auto& [phone, station] : stations_) {
    // Until now the gateway has answered everyone, so a phone may be using its address even while it asks.
    if (!readiness_.ready()) station.evictions.start_afresh();
    // The table that it asked of may have been empty.
    if (!table_.claims().of(phone).empty()) station.newcomer = false;
    review(station);
    if (station.routed.empty() && station.doubted_since == kNever) probes_.begin_in_turn(station);
  }
}

}  // namespace tidemesh::roaming
