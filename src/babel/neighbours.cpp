#include "babel/neighbours.hpp"

#include <fmt/format.h>

#include <boost/container/static_vector.hpp>
#include <cassert>
#include <utility>

#include "base/chore.hpp"

namespace tidemesh::babel {
namespace {

// Well under the time for which a router remembers a feasibility distance.
constexpr Duration kSessionHold = 60s;
constexpr Duration kFirstMeasuring = 15s;
constexpr size_t kMaxIhusPerHello = 12;
constexpr size_t kProbeSize = 40;
constexpr int kProbesPerGauge = 4;
// A link that works at all opens sooner.
constexpr Duration kLongestMeeting = 2s;
// A handshake that has taken this long is late.
constexpr Duration kUsualHandshake = 500ms;
constexpr Duration kHeardHold = 2s;
// In a crowd, one late link is reason enough for all to wait.
constexpr size_t kMaxHeardPerHello = 3;
// Longer than a neighbour takes to give up on this router's last incarnation.
constexpr Duration kRetractionTime = 750ms;
// A channel that is filling up shows first in the number of links that are in doubt.
constexpr Duration kHousekeepingInDoubt = 50ms;
constexpr Duration kStall = 220ms;
// A packet that waited this long, or a link that was not watched for this long, proves nothing.
constexpr Duration kLongStall = 2s;
// A link that heals after a long split comes back at its old cost, so routes move only once.
constexpr Duration kNeighbourMemory = 1h;
constexpr Duration kStrangerMemory = 10s;
constexpr size_t kMaxStrangers = 16;
constexpr size_t kMaxQueuedChunks = 1024;

constexpr std::string_view kNarrow = "loses long frames";

uint32_t tag_of(const Settings& settings) {
  Writer text;
  text.u8(static_cast<uint8_t>(settings.routes));
  for (const Prefix& pool : {settings.pool.ipv4, settings.pool.ipv6.value_or(Prefix{})}) {
    text.u8(pool.length).put(pool.bytes);
  }
  uint64_t tag = 0;
  for (const uint8_t byte : text.bytes()) tag = mix(tag + byte + 1);
  return tag;
}

std::string_view why_foreign(const Identity& theirs, const Identity& ours) {
  if (theirs.version != ours.version) return "runs a tidemesh with another wire format";
  return theirs.tag != ours.tag ? "different pool or route mode" : "";
}

std::string_view note_for(const Neighbour& neighbour, Time now) {
  const Link& link = neighbour.link;
  if (link.kind() == Link::Kind::foreign) return neighbour.foreign;
  if (link.up() && link.drops_wrapped()) return NeighbourView::kDropsWrapped;
  if (link.narrow() || (link.up() && link.weak())) return kNarrow;
  if (link.suspect()) return "suspect";
  if (link.up()) return link.damped(now) ? "flapping" : "";
  return now - neighbour.last_packet > 1s ? "silent" : "does not hear this router";
}

}  // namespace

Neighbours::Neighbours(Context& context, Observer& observer, const Key& entropy)
    : context_(context),
      observer_(observer),
      nonces_(entropy),
      identity_{.id = context.id, .tag = tag_of(context.settings), .version = kWireVersion},
      last_run_(context.now) {}

void Neighbours::on_settings_changed() { review_interfaces(); }

// Fits the timers and the budget to the routers that share the radio.
void Neighbours::review_interfaces() {
  const Time now = context_.now;
  for (const Neighbour& neighbour : table_) {
    Interface::Tally& tally = neighbour.interface->tally;
    tally.present += now < neighbour.last_packet + kSessionHold ? 1 : 0;
    tally.up += neighbour.up() ? 1 : 0;
    tally.overdue += neighbour.link.overdue(now) ? 1 : 0;
    tally.queue = std::max(tally.queue, neighbour.link.queue(now));
  }
  for (Interface& interface : interfaces_) {
    const Interface::Tally tally = std::exchange(interface.tally, {});
    interface.timing = Timing::of(context_.settings.link_kbps, tally.present);
    interface.timing.grace = grace();
    interface.timing.queue = tally.queue;
    interface.airtime.configure(context_.settings.link_kbps, tally.present);
    if (interface.airtime.on_overdue(tally.overdue, tally.up)) context_.count("babel_backoffs");
  }
}

void Neighbours::on_interface(InterfaceId id, const std::optional<Ipv6>& address) {
  const Interface* old = find_interface(id);
  if (old && old->address() == address) return;
  forget_if([&](const Neighbour& neighbour) { return neighbour.at.interface == id; });
  interfaces_.remove_if([&](const Interface& interface) { return interface.id() == id; });
  if (!address) return;
  interfaces_.emplace_back(context_, nonces_, id, *address);
  review_interfaces();
  if (retracting_until_ == kNever) retracting_until_ = context_.now + kRetractionTime;
}

Interface* Neighbours::find_interface(InterfaceId id) {
  for (Interface& interface : interfaces_) {
    if (interface.id() == id) return &interface;
  }
  return nullptr;
}

void Neighbours::on_packet(Time arrived, const NextHop& from, const Ipv6& to, Bytes packet) {
  context_.arrived = arrived;
  notice_stall();
  Interface* interface = find_interface(from.interface);
  if (!interface) return;
  const bool multicast = to == kAllRouters;
  if (!from.address.link_local() || (!multicast && to != interface->address())) {
    return context_.count("babel_misaddressed");
  }
  if (context_.now - arrived > kLongStall) return context_.count("babel_stale");
  const auto envelope = open_envelope(packet);
  if (!envelope) return context_.count("babel_malformed");
  if (!check_mac(from, to, *envelope)) return overhear(from, to, *envelope);
  lateness_.on_late(context_.now, context_.now - (multicast ? read_by(arrived) : arrived));
  if (!body_.parse(envelope->body)) return context_.count("babel_malformed");
  const std::vector<Tlv>& tlvs = body_.tlvs();
  if (!from_another_router(from, tlvs)) return;
  if (multicast) take_handed(tlvs);
  // Its sender may be a thief, so it opens no link and says nothing. It only keeps a member's link alive, and
  // phones' packets flowing, until that member has been handed the new key.
  const bool outgoing = has_only_outgoing_key(from, to, *envelope);
  if (outgoing && multicast) hand_records(from, tlvs);
  if (outgoing && !is_linked_member(from, tlvs)) return note_stranger(from, "babel_bad_mac", "different key");
  if (from.address == interface->address())
    return note_stranger(from, "babel_same_address", "has this router's link-local address");

  Neighbour* neighbour = find_or_add(from, *interface);
  if (!neighbour) return;
  stir(neighbour->id);
  if (context_.now > neighbour->last_packet + kLongestMeeting) neighbour->met = context_.now;
  neighbour->last_packet = context_.now;
  if (const auto* hello = babel::find<Hello>(tlvs); hello && multicast) count_hello(*neighbour, *hello);
  if (!neighbour->up()) note_heard(*neighbour, tlvs);
  if (!check_freshness(*neighbour, tlvs, multicast)) return;
  context_.host.forwarding().on_authentic(from, true);
  read_link_tlvs(*neighbour, arrived, interface->address(), tlvs);
  if (std::exchange(neighbour->awaited, false) && neighbour->up()) observer_.on_changed(*neighbour, true);
  if (neighbour->up() && !outgoing) observer_.on_tlvs(*neighbour, tlvs, multicast);
}

// When a router that keeps up reads a routine packet, at the latest.
Time Neighbours::read_by(Time arrived) const {
  return asleep_until_ ? std::clamp(*asleep_until_, arrived, arrived + kLongestSleep)
                       : arrived + kRoutineWait;
}

Duration Neighbours::routine_wait() const { return asleep_until_ ? kLongestSleep : kRoutineWait; }

// Two of this router's interfaces may share a medium. But a link-local address is unique only on its link, so
// only an Identity shows that a packet is this router's own.
bool Neighbours::from_another_router(const NextHop& from, const std::vector<Tlv>& tlvs) {
  bool in_doubt = false;
  for (Interface& own : interfaces_) {
    if (own.address() != from.address || own.signature) continue;
    own.signature = identity(own);
    in_doubt = true;
  }
  const auto* sender = babel::find<Identity>(tlvs);
  if (!sender) return !in_doubt;
  if (sender->id != context_.id) return true;
  // Packets that left before the signature was there have passed for another's.
  forget_if([&](const Neighbour& neighbour) { return neighbour.at == from; });
  std::erase_if(strangers_, [&](const Stranger& stranger) { return stranger.at == from; });
  return false;
}

// A Hello need not be fresh for this, since a channel is never fuller than while its routers challenge each
// other.
void Neighbours::count_hello(Neighbour& neighbour, const Hello& hello) {
  const auto missed = static_cast<int16_t>(hello.seqno - neighbour.last_hello.value_or(hello.seqno - 1) - 1);
  neighbour.last_hello = hello.seqno;
  if (neighbour.interface->airtime.on_hello(context_.now, missed)) context_.count("babel_backoffs");
}

// Nor need this, since it is the handshake that is late. A replay can only keep a new router waiting.
void Neighbours::note_heard(Neighbour& neighbour, const std::vector<Tlv>& tlvs) const {
  const auto* identity = babel::find<Identity>(tlvs);
  if (!identity || !why_foreign(*identity, identity_).empty()) return;
  for (const Tlv& tlv : tlvs) {
    const auto* heard = std::get_if<Heard>(&tlv);
    if (heard && heard->about == neighbour.interface->address())
      neighbour.heard_us = {identity->id, context_.now};
  }
}

bool Neighbours::check_mac(const NextHop& from, const Ipv6& to, const Envelope& envelope) {
  if (context_.settings.keys.empty()) {
    if (envelope.trailer.empty()) return true;
    note_stranger(from, "babel_unexpected_mac", "uses a key, and this router has none");
  } else if (envelope.trailer.empty()) {
    note_stranger(from, "babel_no_mac", "uses no key");
  } else if (authentic(context_.settings, from.address, to, envelope)) {
    return true;
  } else {
    note_stranger(from, "babel_bad_mac", "different key");
  }
  return false;
}

bool Neighbours::has_only_outgoing_key(const NextHop& from, const Ipv6& to, const Envelope& envelope) const {
  const Settings& settings = context_.settings;
  if (settings.outgoing_keys == 0) return false;
  Settings current{.keys = settings.keys, .mac_algorithm = settings.mac_algorithm};
  current.keys.resize(settings.keys.size() - settings.outgoing_keys);
  return !authentic(current, from.address, to, envelope);
}

bool Neighbours::is_linked_member(const NextHop& from, const std::vector<Tlv>& tlvs) const {
  const auto known = std::ranges::find(table_, from, &Neighbour::at);
  if (known == table_.end() || !known->open) return false;
  const RouterId id = known->link.id();
  const auto* sender = babel::find<Identity>(tlvs);
  return (!sender || sender->id == id) && id != RouterId{} && context_.is_member(id.hardware());
}

// A switch may change the MAC's algorithm, and a router that missed it must still hear of
// it. A replay can only repeat an order that was given.
void Neighbours::overhear(const NextHop& from, const Ipv6& to, const Envelope& envelope) {
  if (to != kAllRouters || context_.settings.keys.empty()) return;
  if (!body_.parse(envelope.body)) return;
  const std::vector<Tlv>& tlvs = body_.tlvs();
  take_handed(tlvs);
  hand_records(from, tlvs);
  const auto* switched = babel::find<Switched>(tlvs);
  if (!switched) return;
  for (const MacAlgorithm algorithm : {MacAlgorithm::blake2s128, MacAlgorithm::hmac_sha256}) {
    Settings changed{.keys = context_.settings.keys};
    changed.mac_algorithm = algorithm;
    if (authentic(changed, from.address, to, envelope)) context_.switch_heard = switched->change;
  }
}

// Nothing here is believed: a record speaks by its signature, and a sealed key is of use only to its router.
void Neighbours::take_handed(const std::vector<Tlv>& tlvs) {
  if (!context_.settings.operator_key) return;
  for (const Tlv& tlv : tlvs) {
    if (const auto* handed = std::get_if<Handed>(&tlv)) context_.on_handed(handed->record);
  }
}

// A neighbour whose link is up names itself only every 2 s.
void Neighbours::hand_records(const NextHop& to, const std::vector<Tlv>& tlvs) {
  if (!context_.settings.operator_key) return;
  const auto* sender = babel::find<Identity>(tlvs);
  const auto known = std::ranges::find(table_, to, &Neighbour::at);
  if (!sender && (known == table_.end() || !known->open || !known->tidemesh)) return;
  const RouterId id = sender ? sender->id : known->link.id();
  Interface& interface = *find_interface(to.interface);
  Writer chunk;
  for (const Buffer& record : context_.hand_to(id.hardware())) write(chunk, Handed{record});
  if (!chunk.empty() && has_room(interface.multicast))
    interface.multicast.add([&](Writer& out) { out.put(chunk.bytes()); });
}

void Neighbours::note_stranger(const NextHop& at, std::string_view counter, std::string_view note) {
  context_.problem(counter, fmt::format("ignoring packets from {}: {}", to_string(at.address), note));
  std::erase_if(strangers_, [&](const Stranger& stranger) { return stranger.at == at; });
  if (strangers_.size() == kMaxStrangers) strangers_.erase(strangers_.begin());
  strangers_.push_back({at, context_.now, note});
}

bool Neighbours::check_freshness(Neighbour& neighbour, const std::vector<Tlv>& tlvs, bool multicast) {
  if (context_.settings.keys.empty()) return true;
  const auto* counter = babel::find<PacketCounter>(tlvs);
  if (!counter) {
    context_.count("babel_malformed");
    return false;
  }
  // Only the newest challenges matter, if packets pile up between two flushes.
  if (neighbour.challenges.size() > 512) neighbour.challenges.clear();
  Airtime& airtime = neighbour.interface->airtime;
  const size_t before = neighbour.challenges.size();
  const auto verdict =
      neighbour.freshness.check(context_.now, *counter, tlvs, multicast, nonces_, neighbour.challenges,
                                airtime.ready(context_.now, Use::probes));
  switch (verdict) {
    case Freshness::Verdict::fresh:
      return true;
    case Freshness::Verdict::new_index:
      // A tidemesh router would say if it had restarted. Any other may have, and lost its source table.
      if (!babel::find<Identity>(tlvs)) {
        neighbour.link.on_stock_restart(context_.now);
        publish(neighbour);
      }
      return true;
    case Freshness::Verdict::challenged:
      if (neighbour.challenges.size() > before) airtime.spend(context_.now, Use::probes, kProbeSize, 2);
      context_.host.forwarding().on_authentic(neighbour.at, false);
      context_.count("babel_challenged");
      return false;
    case Freshness::Verdict::replayed:
      context_.count("babel_replayed");
      return false;
  }
  return false;
}

// Inherited trails, and the detours of the routers nearby, name links by the last daemon's numbers.
NeighbourId Neighbours::free_id(const NextHop& at) const {
  for (const auto& [number, link] : last_links_) {
    if (link.at == at && !find(neighbour_at(number))) return neighbour_at(number);
  }
  NeighbourId reserved = 0;
  for (NeighbourId id = 0; id < NeighbourId{kMaxNeighbours}; ++id) {
    if (find(id)) continue;
    if (!last_links_.contains(number_of(id))) return id;
    reserved = id;
  }
  return reserved;
}

Neighbour* Neighbours::find_or_add(const NextHop& at, Interface& interface) {
  for (const Slot& slot : slots_) {
    if (slot.neighbour && slot.at == at) return slot.neighbour;
  }
  const auto full = [&] {
    return table_.size() == kMaxNeighbours ||
           std::cmp_equal(std::ranges::count(table_, &interface, &Neighbour::interface),
                          kMaxNeighboursOnInterface);
  };
  if (full()) {
    forget_if([&](const Neighbour& old) { return !old.up() && context_.now - old.link.heard() > 1s; });
  }
  if (full()) {
    note_stranger(at, "babel_neighbours_full", "too many neighbours");
    return nullptr;
  }
  const NeighbourId id = free_id(at);
  // A neighbour's routes to phones go stale within seconds.
  const Duration hold = context_.settings.routes == RouteMode::plain ? 0s : kSessionHold;
  table_.push_back({.id = id,
                    .at = at,
                    .interface = &interface,
                    .link = Link(interface.timing, sessions_, hold, context_.now),
                    .met = context_.now});
  slots_[id] = {.neighbour = &table_.back(), .at = at};
  return &table_.back();
}

void Neighbours::read_identity(Neighbour& neighbour, Time arrived, const Identity& identity) {
  neighbour.foreign = why_foreign(identity, identity_);
  neighbour.link.on_identity(context_.now, arrived, identity, neighbour.foreign.empty());
  publish(neighbour);
  if (neighbour.foreign.empty()) return;
  context_.problem("babel_foreign", fmt::format("staying apart from {}: {}", to_string(neighbour.at.address),
                                                neighbour.foreign));
}

void Neighbours::read_link_tlvs(Neighbour& neighbour, Time arrived, const Ipv6& self,
                                const std::vector<Tlv>& tlvs) {
  const Time now = context_.now;
  Link& link = neighbour.link;
  if (const auto* identity = babel::find<Identity>(tlvs)) {
    read_identity(neighbour, arrived, *identity);
  } else if (link.kind() != Link::Kind::stock && babel::find<Ihu>(tlvs)) {
    // Another daemon has taken its place. With no key, nothing else shows that.
    neighbour.foreign = "";
    link.on_stock_restart(now);
    publish(neighbour);
  }
  if (!neighbour.foreign.empty()) hand_records(neighbour.at, tlvs);
  // From any other neighbour the order comes as a notice, with its terms.
  if (const auto* switched = babel::find<Switched>(tlvs); switched != nullptr && !neighbour.foreign.empty())
    context_.switch_heard = switched->change;
  link.on_heard(arrived);
  if (const auto* probe = babel::find<Probe>(tlvs)) {
    link.on_probe(now, arrived, *probe);
    publish(neighbour);
  }
  if (const auto* gauge = babel::find<Gauge>(tlvs)) link.on_gauge(now, *gauge);
  if (neighbour.open && link.narrow()) {
    context_.problem("babel_narrow_links",
                     fmt::format("the link to {} {}", to_string(neighbour.at.address), kNarrow));
  }
  for (const Tlv& tlv : tlvs) {
    if (const auto* hello = std::get_if<Hello>(&tlv)) link.on_hello(*hello);
    const auto* ihu = std::get_if<Ihu>(&tlv);
    if (ihu && ihu->about.value_or(self) == self) link.on_ihu(now, arrived, *ihu);
  }
  if (link.kind() == Link::Kind::stock) link.poll(now);
  publish(neighbour);
}

// While this process stood still it sent nothing, so its neighbours may have given it up.
void Neighbours::notice_stall() {
  const Duration gap = context_.now - std::exchange(last_run_, context_.now);
  if (interfaces_.empty() || gap <= interfaces_.front().timing.hello + kStall) return;
  for (Neighbour& neighbour : table_) {
    stir(neighbour.id)->link.on_stall(context_.now, gap > kLongStall);
    publish(neighbour);
  }
  if (!table_.empty()) context_.count("babel_stalls");
}

void Neighbours::close(Neighbour& neighbour) {
  neighbour.link.close(context_.now);
  publish(neighbour);
}

void Neighbours::forget_if(const std::function<bool(const Neighbour&)>& unwanted) {
  for (auto it = table_.begin(); it != table_.end();) {
    if (!unwanted(*it)) {
      ++it;
      continue;
    }
    close(*it);
    context_.host.forwarding().forget_neighbour(it->at);
    slots_[it->id] = {};
    first_due_ = std::ranges::min(slots_, {}, &Slot::due).due;
    stirred_.erase(std::remove(stirred_.begin(), stirred_.end(), it->id), stirred_.end());
    it = table_.erase(it);
  }
}

// Tells the observer and the operator how the link has changed.
void Neighbours::publish(Neighbour& neighbour) {
  const Link& link = neighbour.link;
  const uint16_t cost = link.cost(context_.now);
  neighbour.least_cost = link.least_cost(context_.now);
  if (cost == neighbour.cost && link.open() == neighbour.open && link.suspect() == neighbour.suspect) return;
  const bool was_up = neighbour.up();
  if (link.suspect() && !neighbour.suspect) context_.count("neighbour_suspicions");
  neighbour.cost = cost;
  neighbour.suspect = link.suspect();
  if (neighbour.suspect || !neighbour.up()) context_.host.forwarding().on_neighbour_lost(neighbour.at);
  if (neighbour.up() != was_up) {
    context_.count(was_up ? "neighbour_downs" : "neighbour_ups");
    context_.host.report({.kind = was_up ? EventKind::neighbour_down : EventKind::neighbour_up,
                          .router = link.id(),
                          .detail = to_string(neighbour.at.address)});
    if (was_up) neighbour.queue.clear();
    keep_alive(neighbour);
  }
  if (!std::exchange(neighbour.open, link.open())) {
    context_.count("neighbour_sessions");
    neighbour.interface->eager_until = context_.now + kFirstMeasuring;
    neighbour.tidemesh = link.kind() == Link::Kind::tidemesh;
    observer_.on_opened(neighbour);
  }
  observer_.on_changed(neighbour, was_up);
  if (!neighbour.open) observer_.on_closed(neighbour);
}

void Neighbours::keep_alive(Neighbour& neighbour) {
  const Duration gap = std::chrono::floor<std::chrono::milliseconds>(neighbour.link.keepalive_gap());
  if (std::exchange(neighbour.keepalive_gap, gap) != gap)
    context_.host.forwarding().keep_alive(neighbour.at, gap);
}

// A probe that waits for the budget looks like a silent neighbour, and many of those cut the budget further.
// So a check that nothing forces is made only while half of the neighbours could still be probed.
void Neighbours::doubt(Neighbour& neighbour, bool unanswered) {
  const Airtime& airtime = neighbour.interface->airtime;
  if (unanswered || airtime.affords(context_.now, Use::probes, kProbeSize, airtime.neighbours()))
    stir(neighbour.id)->link.doubt(context_.now, unanswered);
}

void Neighbours::doubt(NeighbourId id, bool unanswered) {
  if (Neighbour* neighbour = stir(id)) doubt(*neighbour, unanswered);
}

bool Neighbours::confirm(NeighbourId id) {
  // Of single attempts. Retries hide all but about one loss in ten thousand.
  constexpr double kNearlyClean = 0.9;
  // Less than it takes another router to suspect a link.
  constexpr Duration kJustNow = 20ms;
  Neighbour& neighbour = *slots_[id].neighbour;
  if (!neighbour.tidemesh || delivery_of(neighbour.link.txcost()) >= kNearlyClean ||
      context_.now < neighbour.last_packet + kJustNow)
    return true;
  neighbour.awaited = true;
  doubt(neighbour, true);
  return false;
}

void Neighbours::doubt_long_frames(NeighbourId id) {
  if (Neighbour* neighbour = stir(id)) neighbour->link.gauge(Gauge::kMessage).doubt(context_.now);
}

void Neighbours::on_carried(NeighbourId id) {
  if (Neighbour* neighbour = stir(id))
    neighbour->link.on_carried(context_.now, context_.settings.pool.ipv6.has_value());
}

void Neighbours::on_unanswered(const NextHop& to, bool stopped) {
  context_.count("neighbour_alarms");
  const auto found = std::ranges::find(table_, to, &Neighbour::at);
  if (found == table_.end()) return;
  // A late router reads alarms that the link has long since answered.
  const auto shown = context_.host.forwarding().heard(to);
  if (shown && context_.now < *shown + found->keepalive_gap) return;
  doubt(*found, stopped);
  if (stopped) found->link.on_flow_stopped(context_.now);
}

bool Neighbours::meeting() const {
  return std::ranges::any_of(table_, [&](const Neighbour& neighbour) {
    return !neighbour.up() && neighbour.link.kind() != Link::Kind::foreign &&
           neighbour.audible(context_.now) && context_.now < neighbour.met + kLongestMeeting;
  });
}

std::vector<RouterId> Neighbours::opening() const {
  std::vector<RouterId> ids;
  for (const Neighbour& neighbour : table_) {
    const auto& [id, said] = neighbour.heard_us;
    if (!neighbour.up() && !neighbour.link.narrow() && context_.now < said + kHeardHold) ids.push_back(id);
  }
  return ids;
}

Neighbour* Neighbours::stir(NeighbourId id) {
  Neighbour* neighbour = std::as_const(slots_)[id].neighbour;
  if (neighbour && std::ranges::count(stirred_, id) == 0) stirred_.push_back(id);
  return neighbour;
}

void Neighbours::poll() {
  notice_stall();
  const Time now = context_.now;
  const bool housekeeping = now >= housekept_ + (doubting_ ? kHousekeepingInDoubt : kLongestSleep * 3 / 4);
  if (!housekeeping && now < first_due_) return;
  for (Interface& interface : interfaces_) interface.timing.grace = grace();
  for (const Slot& slot : slots_) {
    if (!slot.neighbour || (!housekeeping && now < slot.due)) continue;
    Neighbour* neighbour = stir(slot.neighbour->id);
    if (neighbour->link.in_doubt()) {
      if (const auto shown = context_.host.forwarding().heard(neighbour->at))
        neighbour->link.on_forwarding(now, *shown);
    }
    neighbour->link.poll(context_.heard());
    publish(*neighbour);
    keep_alive(*neighbour);
  }
  if (housekeeping) keep_house();
}

void Neighbours::keep_house() {
  const Time now = housekept_ = context_.now;
  doubting_ = false;
  review_interfaces();
  forget_if([&](const Neighbour& old) { return !old.up() && now - old.last_packet > kNeighbourMemory; });
  std::erase_if(strangers_, [&](const Stranger& old) { return now - old.heard > kStrangerMemory; });
}

bool Neighbours::has_room(const Chunks& queue) {
  if (queue.size() == kMaxQueuedChunks) context_.count("babel_queue_full");
  return queue.size() < kMaxQueuedChunks;
}

Chunks* Neighbours::queue_for(NeighbourId id) {
  Neighbour* neighbour = stir(id);
  return neighbour && has_room(neighbour->queue) ? &neighbour->queue : nullptr;
}

void Neighbours::measure_closely(NeighbourId id) {
  if (const Neighbour* neighbour = find(id))
    neighbour->interface->eager_until = std::max(neighbour->interface->eager_until, context_.now + 1s);
}

void Neighbours::send(NeighbourId id, Bytes chunk) {
  if (Chunks* queue = queue_for(id)) queue->add([&](Writer& out) { out.put(chunk); });
}

void Neighbours::send_message(NeighbourId id, Bytes message) {
  assert(message.size() <= kMaxMessage);
  if (Chunks* queue = queue_for(id)) queue->add([&](Writer& out) { write_message(out, message); });
}

void Neighbours::multicast(Bytes message, Urgency urgency) {
  assert(message.size() <= kMaxMessage);
  for (Interface& interface : interfaces_) {
    const auto listens = [&](const Neighbour& each) {
      return each.interface == &interface && each.up() && each.tidemesh;
    };
    if (std::ranges::none_of(table_, listens) || !has_room(interface.multicast)) continue;
    interface.multicast.add([&](Writer& out) { write_message(out, message); });
    interface.multicast_urgency = std::max(interface.multicast_urgency, urgency);
    interface.repeat.clear();
  }
}

void Neighbours::repeat_with_hello(Bytes message) {
  for (Interface& interface : interfaces_) {
    if (!interface.multicast.empty()) write_message(interface.repeat, message);
  }
}

void Neighbours::set_beacon(Bytes message) {
  beacon_.clear();
  write_message(beacon_, message);
}

// Unicast goes first: it opens sessions and carries handovers, and a multicast packet may be long.
Time Neighbours::flush() {
  const Time now = context_.now;
  if (!stirred_.empty()) {
    send_probes();
    for (const NeighbourId id : stirred_) {
      Neighbour& neighbour = *slots_[id].neighbour;
      flush_unicast(neighbour);
      for (const Gauge::Cargo cargo : Gauge::kCargoes) send_gauges(neighbour, cargo);
      Time ask = neighbour.link.ask_due();
      if (ask != kNever) ask = std::max(ask, neighbour.interface->airtime.ready_at(now, Use::probes));
      slots_[id].due = std::min(ask, neighbour.link.due());
      doubting_ |= neighbour.link.in_doubt();
    }
    stirred_.clear();
    first_due_ = std::ranges::min(slots_, {}, &Slot::due).due;
  }
  Time due = first_due_;
  for (Interface& interface : interfaces_) {
    if (now >= interface.hello_due || !interface.multicast.empty()) flush_multicast(interface);
    due = std::min(due, interface.hello_due);
  }
  due = std::max(due, now);
  asleep_until_ = now < routine_until_ ? std::nullopt : std::optional(due);
  return due;
}

// Links that are up come first, and then those that have waited longest. An answer needs no budget, and so
// neither does a question that goes with one.
void Neighbours::send_probes() {
  const Time now = context_.now;
  boost::container::static_vector<Neighbour*, kMaxNeighbours> asking;
  for (const NeighbourId id : stirred_) {
    Neighbour& neighbour = *slots_[id].neighbour;
    if (neighbour.link.owes_answer()) {
      neighbour.probe = neighbour.link.take_probe(now);
    } else if (now >= neighbour.link.ask_due()) {
      asking.push_back(&neighbour);
    }
  }
  std::ranges::sort(asking, {},
                    [](const Neighbour* n) { return std::tuple(!n->up(), n->link.ask_due(), n->id); });
  for (Neighbour* neighbour : asking) {
    Airtime& airtime = neighbour->interface->airtime;
    if (!airtime.ready(now, Use::probes)) continue;
    airtime.spend(now, Use::probes, kProbeSize, 2);
    neighbour->probe = neighbour->link.take_probe(now);
  }
}

Identity Neighbours::identity(const Interface& interface) const {
  Identity identity = identity_;
  identity.stamp = stamp_of(context_.now);
  identity.hello = std::chrono::ceil<Centiseconds>(interface.timing.hello);
  return identity;
}

// Each is a packet of its own. A question needs no wake-up, since a Hello is always due about as soon.
void Neighbours::send_gauges(Neighbour& neighbour, Gauge::Cargo cargo) {
  const Time now = context_.now;
  Link& link = neighbour.link;
  Interface& interface = *neighbour.interface;
  const auto send = [&](Gauge::Kind kind, Use use) {
    Writer chunk;
    write(chunk, Gauge{kind, cargo});
    const size_t for_messages =
        std::max(longest_message(context_.settings) + kMessageOverhead, interface.safe_room());
    if (kind == Gauge::kLaden && cargo <= Gauge::kPacket)
      write_padding(chunk, cargo == Gauge::kMessage ? for_messages : interface.room());
    interface.airtime.spend(now, use, chunk.size());
    kind == Gauge::kLaden&& cargo > Gauge::kPacket
        ? interface.send_wrapped(neighbour.at.address, chunk.bytes(), cargo == Gauge::kWrappedIpv6)
        : interface.send(neighbour.at.address, chunk.bytes(), {}, Urgency::urgent);
  };
  // In this order, a full queue drops the one whose loss is harmless.
  if (link.take_pair_owed(cargo) && interface.airtime.ready(now, Use::bulk)) {
    send(Gauge::kLaden, Use::bulk);
    send(Gauge::kBare, Use::bulk);
  }
  FrameGauge& gauge = link.gauge(cargo);
  if (now < gauge.ask_at() || link.kind() != Link::Kind::tidemesh || !neighbour.audible(now) ||
      !interface.airtime.ready(now, Use::requests)) {
    return;
  }
  send(Gauge::kQuestion, Use::requests);
  gauge.on_asked(now, kProbesPerGauge * interface.timing.probe + link.round_trip().timeout());
}

// The neighbour's kernel knows a probe by the identity before it.
void Neighbours::flush_unicast(Neighbour& neighbour) {
  first_chunk_.clear();
  if (neighbour.probe || !neighbour.challenges.empty()) {
    write(first_chunk_, identity(*neighbour.interface));
    if (const auto probe = std::exchange(neighbour.probe, {})) {
      write(first_chunk_, *probe);
      first_chunk_.put(beacon_.bytes());
    }
    first_chunk_.put(std::exchange(neighbour.challenges, {}).bytes());
  } else if (neighbour.queue.empty()) {
    return;
  }
  neighbour.link.on_used();
  neighbour.interface->send(neighbour.at.address, first_chunk_.bytes(), neighbour.queue, Urgency::urgent);
  neighbour.queue.clear();
}

void Neighbours::write_ihus(Writer& out, const Interface& interface) {
  boost::container::static_vector<Neighbour*, kMaxNeighbours> due;
  for (Neighbour& neighbour : table_) {
    if (neighbour.interface == &interface && neighbour.link.ihu_due() <= context_.now)
      due.push_back(&neighbour);
  }
  std::ranges::sort(due, {}, [](const Neighbour* n) { return std::pair(n->link.ihu_due(), n->id); });
  due.resize(std::min(due.size(), kMaxIhusPerHello));
  for (Neighbour* neighbour : due) {
    auto ihu = neighbour->link.take_ihu(context_.now);
    if (!ihu) continue;
    ihu->about = neighbour->at.address;
    write(out, *ihu);
  }
}

void Neighbours::write_heard(Writer& out, const Interface& interface) const {
  size_t written = 0;
  for (const Neighbour& neighbour : table_) {
    const bool late = !neighbour.up() && neighbour.foreign.empty() && !neighbour.link.narrow() &&
                      neighbour.audible(context_.now) && context_.now >= neighbour.met + kUsualHandshake;
    if (neighbour.interface == &interface && late && written++ < kMaxHeardPerHello)
      write(out, Heard{neighbour.at.address});
  }
}

void Neighbours::flush_multicast(Interface& interface) {
  const Time now = context_.now;
  if (interface.multicast.empty()) {
    interface.multicast.add([&](Writer& out) { out.put(interface.repeat.bytes()).put(beacon_.bytes()); });
    interface.repeat.clear();
  }
  Writer& chunk = first_chunk_;
  chunk.clear();
  write_ihus(chunk, interface);
  write_heard(chunk, interface);
  if (now < retracting_until_) write(chunk, Update{.interval = kNoRefresh});
  const auto left_behind = [&](const Neighbour& other) {
    return !other.foreign.empty() && now < other.last_packet + 5s;
  };
  const bool stranger = !strangers_.empty() && now < strangers_.back().heard + 5s;
  const bool outsider = stranger || std::ranges::any_of(table_, left_behind);
  if (const uint32_t change = outsider ? context_.switch_ordered() : 0) write(chunk, Switched{change});
  // An IHU never travels without the identity, so no tidemesh router takes this one for a stock router.
  // A stranger may have a new key for this router, if it knows who this is.
  if (!chunk.empty() || (outsider && context_.settings.operator_key)) write(chunk, identity(interface));
  if (interface.signature) interface.signature = identity(interface);
  interface.send(kAllRouters, chunk.bytes(), interface.multicast,
                 std::exchange(interface.multicast_urgency, Urgency::routine));
  interface.multicast.clear();
  const bool eager = now < interface.eager_until && interface.timing.hello == kHelloInterval;
  const Duration hello = interface.timing.hello / (eager ? 2 : 1);
  interface.hello_due = now + context_.random.between(hello * 9 / 10, hello);
}

std::vector<NeighbourView> Neighbours::views() const {
  const Time now = context_.now;
  std::vector<NeighbourView> views;
  for (const Neighbour& neighbour : table_) {
    const Link& link = neighbour.link;
    views.push_back({neighbour.at, neighbour.up(), link.kind() != Link::Kind::stock, link.rxcost(now),
                     link.txcost(), neighbour.cost, now - link.heard(), note_for(neighbour, now)});
  }
  for (const Stranger& stranger : strangers_) {
    const auto known = std::ranges::find(views, stranger.at, &NeighbourView::at);
    if (known == views.end()) {
      views.push_back(
          {stranger.at, false, false, kInfinity, kInfinity, kInfinity, now - stranger.heard, stranger.note});
    } else if (!known->up) {
      known->note = stranger.note;
    }
  }
  std::ranges::sort(views, {}, &NeighbourView::at);
  return views;
}

}  // namespace tidemesh::babel
