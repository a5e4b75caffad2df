#include "babel/neighbours.hpp"

#include <fmt/format.h>

#include <utility>

namespace tidemesh::babel {
namespace {

// Of tidemesh's own TLVs and of the messages in them.
constexpr uint8_t kWireVersion = 2;

constexpr Duration kIhuInterval = 2s;
// IHUs go by multicast, so a stock neighbour is told to expect far fewer than are sent.
constexpr Centiseconds kAdvertisedIhuInterval{600};
// Longer than a neighbour takes to give up on this router's last incarnation.
constexpr Duration kRetractionTime = 600ms;
// A packet that waited this long, or a link that was not watched for this long, proves nothing.
constexpr Duration kLongStall = 2s;
// A link that heals after a long split comes back at its old cost, so routes move only once.
constexpr Duration kNeighbourMemory = 1h;
constexpr Duration kStrangerMemory = 10s;
constexpr size_t kMaxStrangers = 16;
constexpr size_t kMaxQueuedChunks = 1024;

constexpr std::string_view kForeignNote = "different pool, route mode or version";

uint32_t tag_of(const Settings& settings) {
  Writer text;
  text.u8(kWireVersion).u8(static_cast<uint8_t>(settings.routes));
  for (const Prefix& pool : {settings.pool.ipv4, settings.pool.ipv6.value_or(Prefix{})}) {
    text.u8(pool.length).put(pool.bytes);
  }
  uint64_t tag = 0;
  for (const uint8_t byte : text.bytes()) tag = mix(tag + byte + 1);
  return tag;
}

std::string_view note_for(const Neighbour& neighbour, Time now) {
  const Link& link = neighbour.link;
  if (link.kind() == Link::Kind::foreign) return kForeignNote;
  if (link.up()) return link.damped(now) ? "flapping" : "";
  return now - neighbour.last_packet > 1s ? "silent" : "does not hear this router";
}

}  // namespace

Neighbours::Neighbours(Context& context, Observer& observer, const Key& entropy)
    : context_(context),
      observer_(observer),
      nonces_(entropy),
      identity_{context.id, tag_of(context.settings)},
      timing_(Timing::for_rate(context.settings.link_kbps)),
      last_run_(context.now) {}

void Neighbours::on_settings_changed() { timing_ = Timing::for_rate(context_.settings.link_kbps); }

void Neighbours::on_interface(InterfaceId id, const std::optional<Ipv6>& address) {
  const Interface* old = find_interface(id);
  if (old && old->address() == address) return;
  forget_if([&](const Neighbour& neighbour) { return neighbour.at.interface == id; });
  interfaces_.remove_if([&](const Interface& interface) { return interface.id() == id; });
  if (!address) return;
  interfaces_.emplace_back(context_, nonces_, id, *address);
  if (retracting_until_ == kNever) retracting_until_ = context_.now + kRetractionTime;
}

Interface* Neighbours::find_interface(InterfaceId id) {
  for (Interface& interface : interfaces_) {
    if (interface.id() == id) return &interface;
  }
  return nullptr;
}

void Neighbours::on_packet(Time arrived, const NextHop& from, const Ipv6& to, Bytes packet) {
  notice_stall();
  const Interface* interface = find_interface(from.interface);
  if (!interface || from.address == interface->address()) return;
  const bool multicast = to == kAllRouters;
  if (!from.address.link_local() || (!multicast && to != interface->address())) {
    return context_.count("babel_misaddressed");
  }
  if (context_.now - arrived > kLongStall) return context_.count("babel_stale");
  const auto envelope = open_envelope(packet);
  if (!envelope) return context_.count("babel_malformed");
  if (!check_mac(from, to, *envelope)) return;
  lateness_.on_late(context_.now, context_.now - arrived - (multicast ? kRoutineWait : 0s));
  const auto tlvs = parse_body(envelope->body);
  if (!tlvs) return context_.count("babel_malformed");
  // Two of this router's interfaces may share a medium.
  if (std::ranges::any_of(interfaces_, [&](const Interface& own) { return own.address() == from.address; })) {
    return;
  }

  Neighbour* neighbour = find_or_add(from);
  if (!neighbour) return;
  neighbour->last_packet = context_.now;
  if (!check_freshness(*neighbour, *tlvs, multicast)) return;
  read_link_tlvs(*neighbour, arrived, interface->address(), *tlvs);
  if (neighbour->up()) observer_.on_tlvs(*neighbour, *tlvs, multicast);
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
  switch (neighbour.freshness.check(context_.now, *counter, tlvs, multicast, nonces_, neighbour.challenges)) {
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
      context_.count("babel_challenged");
      return false;
    case Freshness::Verdict::replayed:
      context_.count("babel_replayed");
      return false;
  }
  return false;
}

Neighbour* Neighbours::find_or_add(const NextHop& at) {
  for (Neighbour& neighbour : table_) {
    if (neighbour.at == at) return &neighbour;
  }
  if (table_.size() == kMaxNeighbours) {
    forget_if([&](const Neighbour& old) { return !old.up() && context_.now - old.link.heard() > 1s; });
  }
  const auto free = std::ranges::find(by_id_, nullptr);
  if (free == by_id_.end()) {
    note_stranger(at, "babel_neighbours_full", "too many neighbours");
    return nullptr;
  }
  const auto id = static_cast<NeighbourId>(free - by_id_.begin());
  table_.push_back({.id = id, .at = at, .link = Link(timing_, sessions_, context_.now)});
  return *free = &table_.back();
}

void Neighbours::read_link_tlvs(Neighbour& neighbour, Time arrived, const Ipv6& self,
                                const std::vector<Tlv>& tlvs) {
  const Time now = context_.now;
  Link& link = neighbour.link;
  if (const auto* identity = babel::find<Identity>(tlvs)) {
    link.on_identity(now, identity->id, identity->tag == identity_.tag);
    publish(neighbour);
    if (link.kind() == Link::Kind::foreign) {
      context_.problem("babel_foreign", fmt::format("staying apart from {}: {}",
                                                    to_string(neighbour.at.address), kForeignNote));
    }
  }
  link.on_heard(arrived);
  if (const auto* probe = babel::find<Probe>(tlvs)) link.on_probe(now, arrived, *probe);
  for (const Tlv& tlv : tlvs) {
    if (const auto* hello = std::get_if<Hello>(&tlv)) link.on_hello(arrived, *hello);
    const auto* ihu = std::get_if<Ihu>(&tlv);
    if (ihu && ihu->about.value_or(self) == self) link.on_ihu(now, arrived, *ihu);
  }
  if (link.kind() == Link::Kind::stock) link.poll(now);
  publish(neighbour);
}

// While this process stood still it sent nothing, so its neighbours may have given it up.
void Neighbours::notice_stall() {
  const Duration gap = context_.now - std::exchange(last_run_, context_.now);
  if (gap <= timing_.hello + timing_.silence) return;
  for (Neighbour& neighbour : table_) {
    if (gap > kLongStall) close(neighbour);
    neighbour.link.on_stall(context_.now);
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
    by_id_[it->id] = nullptr;
    it = table_.erase(it);
  }
}

// Tells the observer and the operator how the link has changed.
void Neighbours::publish(Neighbour& neighbour) {
  const uint16_t cost = neighbour.link.cost(context_.now);
  const uint16_t before = std::exchange(neighbour.cost, cost);
  if (cost == before) return;
  if (cost != kInfinity && before != kInfinity) return observer_.on_cost_changed(neighbour);

  context_.count(neighbour.up() ? "neighbour_ups" : "neighbour_downs");
  context_.host.report({.kind = neighbour.up() ? EventKind::neighbour_up : EventKind::neighbour_down,
                        .detail = to_string(neighbour.at.address)});
  if (neighbour.up()) {
    neighbour.tidemesh = neighbour.link.kind() == Link::Kind::tidemesh;
    observer_.on_up(neighbour);
  } else {
    neighbour.queue.clear();
    observer_.on_down(neighbour);
  }
}

void Neighbours::poll() {
  notice_stall();
  const Time now = context_.now;
  timing_.grace = lateness_.grace(now);
  const bool housekeeping = now >= housekeeping_due_;
  for (Neighbour& neighbour : table_) {
    if (!housekeeping && now < neighbour.link.due()) continue;
    neighbour.link.poll(now);
    publish(neighbour);
  }
  if (!housekeeping) return;
  housekeeping_due_ = now + timing_.hello / 2;
  forget_if([&](const Neighbour& old) { return !old.up() && now - old.last_packet > kNeighbourMemory; });
  std::erase_if(strangers_, [&](const Stranger& old) { return now - old.heard > kStrangerMemory; });
}

void Neighbours::send(NeighbourId id, Buffer chunk) {
  if (Neighbour* neighbour = by_id_.at(id)) enqueue(neighbour->queue, std::move(chunk));
}

void Neighbours::multicast(const Buffer& chunk, Urgency urgency) {
  for (Interface& interface : interfaces_) {
    const bool wanted = std::ranges::any_of(table_, [&](const Neighbour& neighbour) {
      return neighbour.up() && neighbour.tidemesh && neighbour.at.interface == interface.id();
    });
    if (!wanted) continue;
    enqueue(interface.multicast, chunk);
    interface.multicast_urgency = std::max(interface.multicast_urgency, urgency);
  }
}

void Neighbours::enqueue(Chunks& queue, Buffer chunk) {
  if (queue.size() == kMaxQueuedChunks) return context_.count("babel_queue_full");
  queue.push_back(std::move(chunk));
}

// Unicast goes first: it opens sessions and carries handovers, and a multicast packet may be long.
Time Neighbours::flush() {
  Time due = kNever;
  for (Neighbour& neighbour : table_) {
    flush_unicast(neighbour);
    due = std::min(due, neighbour.link.due());
  }
  for (Interface& interface : interfaces_) {
    if (context_.now >= interface.hello_due || !interface.multicast.empty()) flush_multicast(interface);
    due = std::min(due, interface.hello_due);
  }
  return std::max(due, context_.now);
}

void Neighbours::flush_unicast(Neighbour& neighbour) {
  const auto probe = neighbour.link.take_probe(context_.now);
  if (probe || !neighbour.challenges.empty()) {
    Writer chunk;
    chunk.put(neighbour.challenges.bytes());
    neighbour.challenges.clear();
    write(chunk, identity_);
    if (probe) write(chunk, *probe);
    neighbour.queue.insert(neighbour.queue.begin(), chunk.take());
  }
  if (neighbour.queue.empty()) return;
  find_interface(neighbour.at.interface)->send(neighbour.at.address, neighbour.queue, Urgency::urgent);
  neighbour.queue.clear();
}

void Neighbours::flush_multicast(Interface& interface) {
  const Time now = context_.now;
  const bool round = now >= interface.ihus_due;
  const bool retracting = now < retracting_until_;
  if (round) interface.ihus_due = now + kIhuInterval;

  Writer chunk;
  for (const Neighbour& neighbour : table_) {
    if (neighbour.at.interface != interface.id()) continue;
    if (neighbour.link.ihu_urgent(now) || (round && neighbour.link.rxcost(now) != kInfinity)) {
      write(chunk, Ihu{neighbour.link.rxcost(now), kAdvertisedIhuInterval, neighbour.at.address});
    }
  }
  if (retracting) write(chunk, Update{.interval = kNoRefresh});
  // An IHU never travels without the identity, so no tidemesh router takes this one for a stock router.
  if (round || !chunk.empty()) {
    write(chunk, identity_);
    interface.multicast.insert(interface.multicast.begin(), chunk.take());
  }
  interface.send(kAllRouters, interface.multicast,
                 std::exchange(interface.multicast_urgency, Urgency::routine));
  interface.multicast.clear();
  interface.hello_due = now + context_.random.between(timing_.hello * 9 / 10, timing_.hello);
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
