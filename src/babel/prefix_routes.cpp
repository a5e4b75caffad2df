#include "babel/prefix_routes.hpp"

#include <utility>

namespace tidemesh::babel {
namespace {

using Installed = Destination::Installed;

constexpr uint8_t kRequestHops = 255;
// Time for an update that is already on its way to make a request needless.
constexpr Duration kRequestDelay = 200ms;
constexpr Duration kStarvedHostDelay = 20ms;
constexpr Duration kFirstRetry = 150ms;
// Requests are lost until every router on their way has noticed the failure, which takes a late one a second.
constexpr int kQuickDefaultRetries = 10;
constexpr int kMaxRetryDoublings = 5;
constexpr Duration kDuplicateRequest = 100ms;
constexpr Duration kLookAgain = 50ms;
constexpr Duration kSweepInterval = 4s;
constexpr uint32_t kDrainPenalty = 16384;

// Seqnos wrap, so they stay ordered only while no uplink falls far behind the others.
constexpr uint16_t kMaxSeqnoLag = 1024;
// babeld drops a request that is further ahead of its route.
constexpr uint16_t kLongestStockStep = 100;

// For copies of a lost route to be retracted.
constexpr Uptime kRetractedAfter = 15;

// As long as the trails to routers, for a border that restarts and has the largest table to catch up with. A
// trail is free of loops only while feasibility distances stand.
constexpr Duration kTrailLifetime = 5min;
static_assert(2 * kTrailLifetime <= Seconds(kDefaultSourceLifetime));

// Link costs are already smoothed, so a margin is all the hysteresis that selection needs.
bool clearly_less(uint32_t metric, uint32_t than) { return metric + kMinCost / 4 + than / 32 < than; }

// A last resort most likely leads nowhere.
bool is_starved(const Destination& destination) {
  return destination.installed != Installed::route || destination.advertised.metric >= kLastResort;
}

// A stock router that has rebooted may have any seqno, and rises only slowly when asked. No late copy of a
// route that was advertised here is that far behind, so the distance guards against nothing.
bool outlived(const Source& source, const Destination& destination, Uptime now) {
  return source.origin != kUplinks && source.expires < now + kSourceLifetime - kRetractedAfter &&
         std::ranges::any_of(destination.routes, [&](const Route& route) {
           return route.origin == source.origin &&
                  newer(source.feasibility.seqno, route.distance.seqno + kLongestStockStep);
         });
}

bool from_border(const Route& route) {
  return route.origin == kUplinks && route.distance.metric % kDrainPenalty == 0;
}

// RFC 8966 appendix C.
bool martian(const Prefix& prefix) {
  const uint8_t first = prefix.bytes[0];
  if (prefix.v4) return (prefix.length >= 8 && (first == 0 || first == 127)) || first >= 224;
  if (first == 0xff || Ipv6{prefix.bytes}.link_local()) return true;
  return prefix.length >= 127 && Prefix::of(Ipv6{prefix.bytes}, 127).bytes == Ipv6{}.bytes;
}

}  // namespace

PrefixRoutes::PrefixRoutes(Context& context, Neighbours& neighbours, const RestartWatch& restarts,
                           Speaker::Listener& listener)
    : context_(context),
      neighbours_(neighbours),
      restarts_(restarts),
      listener_(listener),
      sweep_due_(context.now) {}

void PrefixRoutes::on_opened(const Neighbour& neighbour) {
  const auto added =
      advertisers_.try_emplace(neighbour.id, context_, table_, neighbour, batch_numbers_.at(neighbour.id),
                               [this](Index i) { settle(i); });
  added.first->second.offer_all();
}

void PrefixRoutes::on_closed(const Neighbour& neighbour) {
  advertiser_of(neighbour.id).abandon();
  advertisers_.erase(neighbour.id);
  tolls_.at(neighbour.id) = 0;
  drop_routes_from(neighbour.id);
}

void PrefixRoutes::on_changed(const Neighbour& neighbour) {
  advertise_at_ = context_.now;
  table_.for_each([&](Index index) {
    if (table_[index].route_from(neighbour.id)) select(index);
  });
}

void PrefixRoutes::on_gone(NeighbourId neighbour) {
  for (const bool v4 : {false, true}) {
    if (const auto index = table_.find({.v4 = v4}); index && table_[*index].next_hop == neighbour)
      end_trail(*index);
  }
}

void PrefixRoutes::restore(const Preserved& preserved) {
  for (const bool v4 : {false, true}) {
    const Distance distance = preserved.defaults.at(v4 ? 1 : 0);
    if (distance.retraction()) continue;
    table_[find_or_add({.v4 = v4}).value()].sources.push_back({kUplinks, distance, kDefaultSourceLifetime});
    // A neighbour's trail may rest on it through any number of restarts.
    context_.host.forwarding().preserve_default(v4, distance);
    last_ways_.at(v4 ? 1 : 0) = preserved.default_ways.at(v4 ? 1 : 0);
  }
}

void PrefixRoutes::set_toll(NeighbourId neighbour, uint16_t toll) {
  if (std::exchange(tolls_.at(neighbour), toll) != toll) select_defaults();
}

void PrefixRoutes::select_defaults() {
  for (const Prefix& everything : {Prefix::of(Ipv4{}, 0), Prefix::of(Ipv6{}, 0)}) {
    if (const auto index = table_.find(everything)) select(*index);
  }
}

void PrefixRoutes::drop_routes_from(NeighbourId neighbour) {
  table_.for_each([&](Index index) {
    std::erase_if(table_[index].routes, [&](const Route& route) { return route.neighbour == neighbour; });
    select(index);
  });
}

// Whatever is done with it may bring its time forward.
Advertiser& PrefixRoutes::advertiser_of(NeighbourId neighbour) {
  advertise_at_ = context_.now;
  return advertisers_.at(neighbour);
}

void PrefixRoutes::on_tlvs(const Neighbour& neighbour, const std::vector<Tlv>& tlvs, bool multicast) {
  // What a tidemesh router multicasts about routes is for its stock neighbours.
  if (multicast && neighbour.tidemesh) return;
  if (std::ranges::all_of(tlvs, [](const Tlv& tlv) {
        return std::holds_alternative<Message>(tlv) || std::holds_alternative<PacketCounter>(tlv);
      })) {
    return;
  }
  Advertiser& advertiser = advertiser_of(neighbour.id);
  bool admitted = !neighbour.tidemesh;
  for (const Tlv& tlv : tlvs) {
    if (const auto* update = std::get_if<Update>(&tlv)) {
      if (admitted) on_update(neighbour, *update);
    } else if (const auto* ack_request = std::get_if<AckRequest>(&tlv)) {
      admitted = advertiser.admit(*ack_request);
    } else if (const auto* ack = std::get_if<Ack>(&tlv)) {
      advertiser.on_ack(*ack);
    } else if (const auto* route_request = std::get_if<RouteRequest>(&tlv)) {
      on_route_request(advertiser, *route_request);
    } else if (const auto* seqno_request = std::get_if<SeqnoRequest>(&tlv)) {
      on_seqno_request(neighbour.id, *seqno_request);
    }
  }
}

std::optional<RouteTable::Index> PrefixRoutes::find_or_add(const Prefix& prefix) {
  const auto index = table_.find_or_add(prefix);
  if (!index) context_.problem("babel_routes_full", "the route table is full, so new prefixes are ignored");
  return index;
}

void PrefixRoutes::on_update(const Neighbour& neighbour, const Update& update) {
  if (!update.prefix) return drop_routes_from(neighbour.id);
  if (martian(*update.prefix)) return context_.count("babel_martians");
  // A next hop that is not the sender is one whose link we know nothing about.
  const bool usable = !update.distance.retraction() && update.origin != context_.id &&
                      update.next_hop.value_or(neighbour.at.address) == neighbour.at.address;
  const auto index = usable ? find_or_add(*update.prefix) : table_.find(*update.prefix);
  if (!index) return;

  Destination& destination = table_[*index];
  Route* route = destination.route_from(neighbour.id);
  const bool rival = usable && destination.local && (!route || route->origin != update.origin);
  if (usable) {
    if (!route) route = &destination.routes.emplace_back();
    const Uptime hold = Duration(update.interval) * 7 / 2 / 1s + 1;
    *route = {update.origin, update.distance, update.interval == kNoRefresh ? kForever : uptime() + hold,
              neighbour.id};
    // Left to the sweep, this would hold the route up at every hop.
    std::erase_if(destination.sources,
                  [&](const Source& source) { return outlived(source, destination, uptime()); });
  } else if (route) {
    destination.routes.erase(destination.routes.begin() + (route - destination.routes.data()));
  }
  select(*index);
  if (usable && update.origin == kUplinks && destination.origin == kUplinks &&
      newer(update.distance.seqno, destination.advertised.seqno + kMaxSeqnoLag)) {
    on_seqno_request(neighbour.id, {*update.prefix, kUplinks, update.distance.seqno, kRequestHops});
  }
  if (rival) listener_.on_rival_origin(*update.prefix, update.origin);
}

void PrefixRoutes::on_route_request(Advertiser& advertiser, const RouteRequest& request) {
  if (!request.prefix) return advertiser.offer_all();
  const auto index = table_.find(*request.prefix);
  index ? advertiser.answer(*index) : advertiser.retract_unknown(*request.prefix);
}

// RFC 8966 §3.8.1.2.
void PrefixRoutes::on_seqno_request(NeighbourId from, const SeqnoRequest& request) {
  const auto index = table_.find(request.prefix);
  if (!index || table_[*index].advertised.retraction()) return;
  const Destination& destination = table_[*index];
  const uint16_t seqno = destination.advertised.seqno;
  if (destination.origin != request.origin || seqno == request.seqno || newer(seqno, request.seqno)) {
    advertiser_of(from).answer(*index);
  } else if (destination.originated()) {
    // Another uplink may have raised the shared seqno many times.
    originate(*index, request.origin == kUplinks ? request.seqno - seqno : 1);
  } else if (request.hop_count > 1) {
    forward(*index, from, request);
  }
}

void PrefixRoutes::forward(Index index, NeighbourId from, SeqnoRequest request) {
  Destination& destination = table_[index];
  const bool recent = context_.now < destination.forwarded_at + kDuplicateRequest;
  if (recent && !newer(request.seqno, destination.forwarded_seqno)) return;
  const auto other = std::ranges::find_if(destination.routes, [&](const Route& route) {
    return route.neighbour != from && neighbours_.find(route.neighbour)->up() &&
           (destination.next_hop == from || route.neighbour == destination.next_hop);
  });
  if (other == destination.routes.end()) return;
  destination.forwarded_at = context_.now;
  destination.forwarded_seqno = request.seqno;
  --request.hop_count;
  ask(*other, request);
}

// An uplink that has restarted may be far behind. It is then asked again as each step's update comes.
void PrefixRoutes::ask(const Route& route, SeqnoRequest request) {
  const uint16_t farthest = route.distance.seqno + kLongestStockStep;
  if (!neighbours_.find(route.neighbour)->tidemesh && route.origin == request.origin &&
      newer(request.seqno, farthest))
    request.seqno = farthest;
  advertiser_of(route.neighbour).request(request);
}

void PrefixRoutes::announce(const Prefix& prefix, bool last_resort) {
  const auto index = find_or_add(prefix);
  if (!index) return;
  Destination& destination = table_[*index];
  if (destination.local && destination.last_resort == last_resort) return;
  destination.local = true;
  destination.last_resort = last_resort;
  if (last_resort) return select(*index);
  if (selecting_) originate(*index, 1);
}

void PrefixRoutes::retract(const Prefix& prefix) {
  const auto index = table_.find(prefix);
  if (!index || !table_[*index].local) return;
  table_[*index].local = false;
  select(*index);
}

void PrefixRoutes::drain() {
  draining_ = true;
  select_all();
}

void PrefixRoutes::vacate() {
  table_.for_each([&](Index index) {
    if (table_[index].installed != Installed::nothing)
      context_.host.forwarding().forget_prefix(table_[index].prefix);
  });
}

bool PrefixRoutes::reaches(const Prefix& prefix) const {
  const auto index = table_.find(prefix);
  return index && table_[*index].installed == Installed::route;
}

bool PrefixRoutes::hears_last_resort(const Prefix& prefix) const {
  const auto index = table_.find(prefix);
  return index && std::ranges::any_of(table_[*index].routes, [](const Route& route) {
           return route.distance.metric >= kLastResort;
         });
}

// Each prefix has a seqno of its own, so that a request for one phone does not flood all the others.
void PrefixRoutes::originate(Index index, uint16_t raise) {
  Destination& destination = table_[index];
  const bool uplink = destination.prefix.length == 0;
  const RouterId origin = uplink ? kUplinks : context_.id;
  const bool relayed = std::exchange(destination.installed, Installed::nothing) != Installed::nothing;
  if (relayed) context_.host.forwarding().forget_prefix(destination.prefix);
  Distance distance{.metric = static_cast<uint16_t>((destination.last_resort ? kLastResort : 0) +
                                                    (uplink && draining_ ? kDrainPenalty : 0))};
  if (const Source* own = destination.source_of(origin)) {
    distance.seqno = own->feasibility.seqno + raise;
  } else {
    distance.seqno = uplink ? context_.host.kept_uplink_seqno(destination.prefix.v4) : context_.random.next();
  }
  advertise(index, origin, distance, relayed);
}

void PrefixRoutes::select_all() {
  table_.for_each([&](Index index) { select(index); });
}

void PrefixRoutes::select(Index index) {
  if (!selecting_) return;
  Destination& destination = table_[index];
  if (destination.local && !destination.last_resort) return originate(index, 0);

  const Route* route = choose(destination);
  if (const Route* kept = route ? outstaying(destination, *route) : nullptr) {
    route = kept;
    put_off_.insert(destination.prefix);
    put_off_due_ = std::min(put_off_due_, context_.now + kLookAgain);
  }
  if (destination.local && (!route || metric_of(destination, *route) >= kLastResort)) {
    originate(index, 0);
    return plan_request(index);
  }
  const bool routed = destination.installed == Installed::route;
  const bool changed =
      route ? !routed || destination.next_hop != route->neighbour : !destination.advertised.retraction();
  if (changed) install(destination, route);
  if (route) {
    const uint32_t metric =
        std::min<uint32_t>(metric_of(destination, *route) + (draining_ ? kDrainPenalty : 0), kInfinity - 1);
    advertise(index, route->origin, {route->distance.seqno, static_cast<uint16_t>(metric)}, changed);
  } else {
    advertise(index, {}, {}, changed);
  }
  plan_request(index);
  settle(index);
}

uint32_t PrefixRoutes::metric_of(const Destination& destination, const Route& route) const {
  const Neighbour& neighbour = *neighbours_.find(route.neighbour);
  // The uplinks announce as one, so only a border's neighbours can tell whose a route is.
  if (from_border(route) && neighbour.tidemesh && !context_.may_be_border(neighbour.link.id().hardware()))
    return kInfinity;
  // Host routes are too many to move for a busy link or a fade.
  const uint32_t toll = tolls_.at(route.neighbour) + (neighbour.suspect ? kLastResort : 0);
  const uint32_t heard = route.distance.metric;
  // Weak links alone must not make a route look like a draining one, or like a last resort.
  const uint32_t ceiling = heard - heard % kDrainPenalty + kDrainPenalty / 2;
  return extended(heard, neighbour.cost, neighbour.least_cost, ceiling) +
         (destination.prefix.length == 0 ? toll : 0);
}

const Route* PrefixRoutes::choose(Destination& destination) const {
  const Route* best = nullptr;
  const Route* current = nullptr;
  const auto metric = [&](const Route& route) { return metric_of(destination, route); };
  for (const Route& route : destination.routes) {
    // An unfeasible update does not dislodge the selected route while its origin stays the same
    // (§3.5.3): the neighbour's feasibility distance is as low as when the route was chosen.
    const bool selected = destination.installed == Installed::route &&
                          destination.next_hop == route.neighbour && destination.origin == route.origin;
    if (metric(route) >= kInfinity || !(selected || destination.is_feasible(route))) continue;
    if (selected) current = &route;
    if (!best || metric(route) < metric(*best)) best = &route;
  }
  if (!best || (current && !clearly_less(metric(*best), metric(*current)))) return current;
  return still_there(destination, *best) ? best : current;
}

// The selected route, if it works and the better one may lead to another phone with that address.
const Route* PrefixRoutes::outstaying(Destination& destination, const Route& better) const {
  if (destination.installed != Installed::route || destination.origin == better.origin) return nullptr;
  const Route* current = destination.route_from(destination.next_hop);
  const bool works =
      current && current->origin == destination.origin && metric_of(destination, *current) < kLastResort;
  return works && context_.may_be_rival(better.neighbour, destination.prefix, better.origin) ? current
                                                                                             : nullptr;
}

// A default route may be in trouble because the border's daemon has stopped. An idle link to that border is
// the last to notice, and would be left with the trail.
bool PrefixRoutes::still_there(const Destination& destination, const Route& route) const {
  const bool forwarding =
      destination.installed == Installed::route || destination.installed == Installed::trail;
  return !forwarding || !from_border(route) || destination.next_hop == route.neighbour ||
         neighbours_.confirm(route.neighbour);
}

void PrefixRoutes::install(Destination& destination, const Route* route) {
  context_.count("babel_route_changes");
  destination.requests = 0;
  destination.forwarded_at = Time::min();
  if (!route && leaves_trail(destination)) {
    destination.installed = Installed::trail;
    trail_ends_.at(destination.prefix.v4 ? 1 : 0) = context_.now + kTrailLifetime;
    return;
  }
  destination.installed = route ? Installed::route : Installed::unreachable;
  if (route) destination.next_hop = route->neighbour;
  context_.host.forwarding().route_prefix(
      destination.prefix, route ? std::optional(neighbours_.find(route->neighbour)->at) : std::nullopt);
}

// The uplinks are one origin, so the feasibility distances along the old path still fall, and it cannot loop.
// The border may only be restarting. A stock router could forget its distances unnoticed.
bool PrefixRoutes::leaves_trail(const Destination& destination) const {
  if (destination.installed != Installed::route || destination.prefix.length != 0 ||
      destination.origin != kUplinks)
    return false;
  return neighbours_.find(destination.next_hop)->tidemesh;
}

void PrefixRoutes::end_trail(Index index) {
  if (table_[index].installed != Installed::trail) return;
  install(table_[index], nullptr);
  preserve_way(table_[index]);
  settle(index);
}

// Its way is not preserved again, or restarts could keep a trail for ever.
void PrefixRoutes::inherit_trail(bool v4) {
  const LinkNumber link = last_ways_.at(v4 ? 1 : 0);
  const auto hop = restarts_.inherited(link);
  const auto index = table_.find({.v4 = v4});
  if (!hop || !index) return;
  Destination& destination = table_[*index];
  if (destination.local || destination.installed != Installed::nothing) return;
  destination.installed = Installed::trail;
  destination.next_hop = neighbour_at(link);
  trail_ends_.at(v4 ? 1 : 0) = context_.started + kTrailLifetime;
  context_.host.forwarding().route_prefix(destination.prefix, hop);
}

void PrefixRoutes::preserve_way(const Destination& destination) {
  const bool trails = destination.installed == Installed::trail || leaves_trail(destination);
  context_.host.forwarding().preserve_default_way(destination.prefix.v4,
                                                  trails ? number_of(destination.next_hop) : 0);
}

void PrefixRoutes::advertise(Index index, RouterId origin, Distance distance, bool next_hop_changed) {
  Destination& destination = table_[index];
  const Distance old = destination.advertised;
  if (old.retraction() && distance.retraction()) return;
  const bool news = old.retraction() || distance.retraction() || origin != destination.origin ||
                    distance.seqno != old.seqno;
  const bool moved = clearly_less(distance.metric, old.metric) || clearly_less(old.metric, distance.metric);
  if (!news && !moved && !next_hop_changed) return;
  destination.advertise(origin, distance, context_.id, uptime());
  if (destination.prefix.length == 0) preserve_way(destination);
  if (origin == kUplinks && destination.prefix.length == 0) {
    const Distance feasibility = destination.source_of(origin)->feasibility;
    context_.host.forwarding().preserve_default(destination.prefix.v4, feasibility);
    context_.host.keep_uplink_seqno(destination.prefix.v4, feasibility.seqno);
  }
  const bool urgent = news || destination.prefix.length == 0;
  advertise_at_ = context_.now;
  for (auto& [id, advertiser] : advertisers_) advertiser.offer(index, urgent);
}

// A lost prefix stays unreachable until no neighbour can still be routing it through us (§3.5.4).
void PrefixRoutes::settle(Index index) {
  Destination& destination = table_[index];
  if (destination.unsettled != 0 || destination.in_flight != 0) return;
  if (destination.installed == Installed::unreachable && destination.routes.empty()) {
    destination.installed = Installed::nothing;
    context_.host.forwarding().forget_prefix(destination.prefix);
  }
  const bool needed = destination.local || destination.installed == Installed::trail ||
                      destination.request_planned || !destination.routes.empty() ||
                      !destination.sources.empty() || destination.queued != 0;
  if (!needed) table_.erase(index);
}

// The route whose seqno should be raised: we have none, or ours or a clearly better one is unfeasible.
const Route* PrefixRoutes::unfeasible_but_wanted(Destination& destination) const {
  if (destination.local && !destination.last_resort) return nullptr;
  const Route* best = nullptr;
  for (const Route& route : destination.routes) {
    if (metric_of(destination, route) >= kInfinity || destination.is_feasible(route) ||
        !destination.source_of(route.origin))
      continue;
    if (!best || metric_of(destination, route) < metric_of(destination, *best)) best = &route;
  }
  if (best && destination.originated() && metric_of(destination, *best) >= kLastResort) return nullptr;
  if (!best || destination.installed != Installed::route) return best;
  const Route* current = destination.route_from(destination.next_hop);
  if (clearly_less(metric_of(destination, *best), metric_of(destination, *current))) return best;
  return destination.is_feasible(*current) ? nullptr : current;
}

void PrefixRoutes::plan_request(Index index) {
  Destination& destination = table_[index];
  const Route* wanted = unfeasible_but_wanted(destination);
  if (!wanted) {
    destination.requests = 0;
    return;
  }
  const bool starved = is_starved(destination);
  if (starved && destination.prefix.length == 0) {
    // While news of a failure spreads, the last request may have gone toward it.
    const std::pair asking(wanted->neighbour, wanted->distance);
    if (std::exchange(asked_.at(destination.prefix.v4 ? 1 : 0), asking) != asking) destination.requests = 0;
    if (destination.requests == 0) return send_request(index);
  }
  if (destination.request_planned) return;
  destination.request_planned = true;
  requests_.emplace(context_.now + (starved ? kStarvedHostDelay : kRequestDelay), index);
}

void PrefixRoutes::send_request(Index index) {
  Destination& destination = table_[index];
  const Route* route = unfeasible_but_wanted(destination);
  if (!route) return;
  // A route that would be feasible at the seqno that exists needs no flood of a new one.
  const Distance known = destination.source_of(route->origin)->feasibility;
  const uint16_t seqno = known.seqno + (route->distance.metric < known.metric ? 0 : 1);
  ask(*route, {destination.prefix, route->origin, seqno, kRequestHops});
  context_.count("babel_seqno_requests");

  const bool everyone_waits = destination.prefix.length == 0 && is_starved(destination);
  const int quick = everyone_waits ? kQuickDefaultRetries : 1;
  // The penalties of a stopping router and a last resort are no distance.
  const Duration there_and_back = neighbours_.find(route->neighbour)->link.round_trip().smoothed() *
                                  (1 + route->distance.metric % kDrainPenalty / kMinCost);
  const Duration retry = RoundTrip::backed_off(
      std::max(kFirstRetry, there_and_back), std::clamp(destination.requests - quick, 0, kMaxRetryDoublings));
  destination.requests = std::min(destination.requests + 1, quick + kMaxRetryDoublings);
  if (!std::exchange(destination.request_planned, true)) requests_.emplace(context_.now + retry, index);
}

void PrefixRoutes::poll() {
  const Time now = context_.now;
  if (!selecting_ && !context_.restarting && now >= neighbours_.retracting_until()) {
    selecting_ = true;
    select_all();
    for (const bool v4 : {false, true}) inherit_trail(v4);
  }
  while (!requests_.empty() && requests_.top().first <= now) {
    const Index index = requests_.top().second;
    requests_.pop();
    table_[index].request_planned = false;
    send_request(index);
  }
  if (now >= put_off_due_) {
    put_off_due_ = kNever;
    for (const Prefix& prefix : std::exchange(put_off_, {})) {
      if (const auto index = table_.find(prefix)) select(*index);
    }
  }
  if (now >= sweep_due_) sweep();
}

void PrefixRoutes::sweep() {
  sweep_due_ = context_.now + kSweepInterval;
  for (const bool v4 : {false, true}) {
    if (const auto index = table_.find({.v4 = v4}); index && context_.now >= trail_ends_.at(v4 ? 1 : 0))
      end_trail(*index);
  }
  const auto expired = [now = uptime()](const auto& entry) { return entry.expires < now; };
  table_.for_each([&](Index index) {
    Destination& destination = table_[index];
    const auto needless = [&](const Source& source) {
      return expired(source) || outlived(source, destination, uptime());
    };
    const size_t gone =
        std::erase_if(destination.sources, needless) + std::erase_if(destination.routes, expired);
    gone > 0 ? select(index) : settle(index);
  });
}

Time PrefixRoutes::flush() {
  Time due = std::min(put_off_due_, requests_.empty() ? kNever : requests_.top().first);
  if (!selecting_ && !context_.restarting) due = neighbours_.retracting_until();
  if (context_.now < advertise_at_) return std::min(due, advertise_at_);
  advertise_at_ = kNever;
  for (auto& [id, advertiser] : advertisers_) {
    Time next = advertiser.due();
    for (; next <= context_.now; next = advertiser.due()) {
      if (auto chunk = advertiser.take()) neighbours_.send(id, *chunk);
    }
    advertise_at_ = std::min(advertise_at_, next);
  }
  return std::min(due, advertise_at_);
}

RouteView PrefixRoutes::view_of(const Prefix& prefix) const {
  const auto index = table_.find(prefix);
  if (!index) return {.prefix = prefix, .metric = kInfinity};
  const Destination& destination = table_[*index];
  RouteView view{prefix, destination.originated() ? context_.id : destination.origin,
                 destination.advertised.seqno, destination.advertised.metric};
  if (destination.installed == Installed::route) view.via = neighbours_.find(destination.next_hop)->at;
  return view;
}

std::vector<RouteView> PrefixRoutes::views() const {
  std::vector<RouteView> views;
  table_.for_each([&](Index index) {
    const Destination& destination = table_[index];
    if (destination.local || destination.installed != Installed::nothing)
      views.push_back(view_of(destination.prefix));
  });
  std::ranges::sort(views, {}, &RouteView::prefix);
  return views;
}

}  // namespace tidemesh::babel
