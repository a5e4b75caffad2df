#include "sim/kernel.hpp"

#include <fmt/format.h>

#include <cassert>
#include <utility>

#include "mesh/anchors.hpp"
#include "sim/egress.hpp"
#include "sim/table_watch.hpp"

namespace tidemesh::lab {
namespace {

RouterIndex neighbour_of(const std::optional<NextHop>& via) { return via ? router_of(via->address) : kNone; }

std::optional<Kernel::Exit> toward(RouterIndex neighbour, Anchor anchor = kSelf) {
  if (neighbour == kNone) return std::nullopt;
  return Kernel::Exit{Port::radio, radio_mac(neighbour), anchor};
}

}  // namespace

Kernel::Kernel(RouterIndex index, const Pool& pool, bool uplink, TableWatch& watch, const Tracer& tracer,
               const Time& now)
    : index_(index),
      pool_(pool),
      uplink_(uplink),
      watch_(watch),
      tracer_(tracer),
      now_(now),
      hosts_(pool.size() + (watch.sample() == 1 ? 0 : pool.size() / watch.sample() + 1), kUntouched) {}

// The watch reads all of its sample whenever an anchor's route changes, so those lie together, at the end.
size_t Kernel::place_of(Ipv4 address) const {
  const uint32_t index = pool_.index(address);
  assert(index < pool_.size());
  return watch_.covers(address) ? hosts_.size() - 1 - index / watch_.sample() : index;
}

void Kernel::deliver_host(Ipv4 address, Mac phone) {
  set_host(address, kDelivered);
  phones_[address.value] = phone;
}

void Kernel::anchor_host(Ipv4 address, Anchor anchor) {
  assert(anchor < kMaxAnchors);
  set_host(address, anchor);
}

void Kernel::drop_host(Ipv4 address) { set_host(address, kDropped); }

void Kernel::set_host(Ipv4 address, uint16_t route) {
  // Most routes are written without reading the last, which would wait for memory.
  uint16_t& host = hosts_.at(place_of(address));
  if (phones_.erase(address.value) != 0) preserved_.in_use.erase(address);
  if (watch_.covers(address)) {
    if (host == kUntouched) watched_.push_back(address);
    watch_.suspect(index_, address);
  }
  host = route;
  if (!tracer_.active() || !tracer_.wants(index_, address)) return;
  std::string where = route == kDelivered ? "delivered here" : "dropped";
  if (route < kMaxAnchors) {
    where =
        fmt::format("anchor {} {}", route, tracer_.via(route < anchors_.size() ? anchors_[route] : kNone));
  }
  tracer_.print(index_, fmt::format("route {} {}", to_string(address), where));
}

void Kernel::route_anchor(Anchor anchor, const std::optional<NextHop>& via) {
  make_room(anchors_, anchor + 1);
  if (anchor >= anchors_.size()) anchors_.resize(anchor + 1, kNone);
  anchors_[anchor] = neighbour_of(via);
  if (via && !watched_.empty()) watch_.suspect(index_, anchor);
  if (traces(anchor))
    tracer_.print(index_, fmt::format("route anchor {} {}", anchor, tracer_.via(anchors_[anchor])));
}

bool Kernel::traces(Anchor anchor) const {
  if (!tracer_.active()) return false;
  const Ipv4 traced = tracer_.address();
  return tracer_.wants(index_) || (pool_.leasable(traced) && anchor_of(traced) == anchor);
}

void Kernel::detour_anchor(Anchor anchor, uint8_t slot) {
  detours_.choose(anchor, slot);
  if (!watched_.empty()) watch_.suspect(index_, anchor);
  if (traces(anchor)) tracer_.print(index_, fmt::format("route anchor {} by detour {}", anchor, slot));
}

void Kernel::set_detour(uint8_t slot, const Detour& detour) {
  detours_.set(slot, detour);
  detours_until_ = flow_clock() + bpf::kDetourLifetime;
  if (!tracer_.active() || !tracer_.wants(index_) || detour.link == 0) return;
  tracer_.print(
      index_, fmt::format("detour {} of {} hops {}", slot,
                          detour.hops.size() - std::ranges::count(detour.hops, 0), tracer_.via(detour.end)));
}

void Kernel::number_link(LinkNumber number, const std::optional<NextHop>& to) {
  detours_.number(number, to ? std::optional(radio_mac(neighbour_of(to))) : std::nullopt);
}

void Kernel::anchor_router(uint32_t hardware, std::optional<Anchor> anchor) {
  routers_.erase(hardware);
  if (anchor) routers_[hardware] = *anchor;
  watch_.suspect_exit(index_, hardware);
}

void Kernel::listen_for_greeting(const Arp& arp) {
  if (!wraps() || arp.reply || arp.target != pool_.gateway()) return;
  if (admits({.from = arp.sender_mac, .source = arp.sender})) note_greeting(arp.sender);
}

void Kernel::listen_for_association(Mac phone) {
  for (const auto& [address, holder] : old_ ? old_->phones_ : phones_) {
    if (wraps() && holder == phone) note_association({address});
  }
}

bpf::Course Kernel::steer(Ipv4 address, const Packet& packet) {
  if (role_of(packet) == bpf::Role::opening) ++connections_opened_;
  return steer_flow(address, fingerprint_of(packet), role_of(packet), old_ ? old_->steering_ : steering_,
                    connection_of(packet).value_or(TcpConnection{}).ends);
}

void Kernel::note_answer(Ipv4 address, const Packet& packet) {
  date_hosted_flow(address, fingerprint_of_answer(packet), role_of(packet, true),
                   old_ ? old_->steering_ : steering_);
}

void Kernel::mislead(std::span<const ExitId> exits, Random& random) {
  for (const Ipv4 address : phones_with_flows(FlowSide::hosted)) {
    std::vector<Flow> hints = flows(FlowSide::hosted, address);
    std::erase_if(
        hints, [](const Flow& flow) { return !flow.tcp() || !flow.v4() || flow.state != Flow::State::open; });
    for (Flow& hint : hints) hint.exit = exits[random.below(exits.size())];
    bpf::FlowSet first{};
    read(bpf::Shelf::hosted, address.value, &first);
    bind_flows(address, hints, first.incomplete == 0);
  }
}

// The lab's internet is one host, and a phone's port tells its handshakes apart.
void Kernel::count_answer(const Packet& packet, size_t bytes) {
  const auto phone = in_pool(packet.v6, packet.destination, packet.destination6);
  if (!phone) return;
  bytes_in_ += bytes;
  provider_.on_answer(phone->value, bytes);
  if (role_of(packet, true) == bpf::Role::opening)
    provider_.on_syn_ack(flow_clock(), 0, phone->value ^ Reader(packet.payload).u32() << 16);
}

ProviderTraffic Kernel::take_provider_traffic() {
  return bpf::take_traffic(provider_, std::exchange(bytes_in_, 0));
}

bool Kernel::passes_gate(const TcpConnection& connection, const Packet& packet) {
  if (role_of(packet) == bpf::Role::opening) gates_.try_emplace(connection);
  const auto gate = gates_.find(connection);
  if (gate == gates_.end()) return true;
  const tcp::Segment segment = segment_of(packet).value();
  const auto verdict = segment.acknowledges ? gate->second.judge(segment.ack) : bpf::Gate::unknown;
  if (verdict == bpf::Gate::taken) {
    gates_.erase(gate);
    let_flow_in(connection.phone, fingerprint_of(packet), bpf::Role::middle);
  }
  return verdict != bpf::Gate::not_taken;
}

Kernel::Fate Kernel::let_out(Ipv4 address, const Packet& packet, bool translates) {
  const bool guess = course_of(packet).action == bpf::Course::guess;
  const bool named = course_of(packet).exit != 0;
  const std::optional<TcpConnection> connection = connection_of(packet);
  if (connection && !passes_gate(*connection, packet) && named) return guess ? Fate::dropped : Fate::refused;
  if (role_of(packet) == bpf::Role::opening)
    provider_.on_syn(flow_clock(), 0, address.value ^ uint32_t{Reader(packet.payload).u16()} << 16);
  const bpf::Passage passage = let_flow_out(
      address, {fingerprint_of(packet), role_of(packet), guess, translates, bpf::mark_of(packet.sender_tag)});
  if (passage == bpf::Passage::refused) return Fate::dropped;
  if (!translates || !connection) return Fate::leaves;
  const Nat::Verdict verdict = nat_.let_out(*connection, segment_of(packet).value());
  if (verdict == Nat::Verdict::passes) return Fate::leaves;
  const auto needed = verdict == Nat::Verdict::unknown ? bpf::Passage::lasting : bpf::Passage::astray;
  return passage >= needed && (named || !wraps()) ? Fate::refused : Fate::dropped;
}

bool Kernel::let_in(Ipv4 address, const Packet& packet, bool translates) {
  if (const std::optional<TcpConnection> connection = connection_of(packet, true)) {
    const tcp::Segment segment = segment_of(packet).value();
    if (translates && !nat_.let_in(*connection, segment)) return false;
    if (const auto gate = gates_.find(*connection); gate != gates_.end() && segment.syn)
      gate->second.on_syn_ack(segment.seq);
  }
  let_flow_in(address, fingerprint_of_answer(packet), role_of(packet, true));
  return true;
}

void Kernel::route_prefix(const Prefix& prefix, const std::optional<NextHop>& via) {
  prefixes_[prefix] = neighbour_of(via);
  lengths_.insert(prefix.length);
  on_prefix_changed(prefix, tracer_.active() ? tracer_.via(neighbour_of(via)) : "");
}

void Kernel::forget_prefix(const Prefix& prefix) {
  prefixes_.erase(prefix);
  on_prefix_changed(prefix, "forgotten");
}

void Kernel::on_prefix_changed(const Prefix& prefix, std::string_view change) {
  const Ipv4 address = prefix.v4 && prefix.length > 0 ? prefix.ipv4() : kInternetIpv4;
  if (prefix.v4 && watch_.covers(address)) watch_.suspect(index_, address);
  if (tracer_.wants(index_, address))
    tracer_.print(index_, fmt::format("route {} {}", to_string(prefix), change));
}

void Kernel::pace(const NextHop& to, uint32_t ns_per_byte) {
  const Mac neighbour = radio_mac(router_of(to.address));
  outlets_[neighbour].ns_per_byte = ns_per_byte;
  if (!old_) shapers_[neighbour].ns_per_byte = ns_per_byte;
}

Traffic Kernel::traffic(const NextHop& to) {
  const Mac neighbour = radio_mac(router_of(to.address));
  const bpf::Outlet& outlet = outlets_[neighbour];
  const uint32_t received = watch(neighbour).received();
  return {outlet.passed, outlet.queued, outlet.dropped, outlet.waited, outlet.turns.given, received};
}

bpf::Fate Kernel::classify(Time now, Mac neighbour, const Packet& packet, size_t bytes) {
  if (old_) return old_->classify(now, neighbour, packet, bytes);
  auto phone = in_pool(packet.v6, packet.source, packet.source6);
  if (!phone) phone = in_pool(packet.v6, packet.destination, packet.destination6);
  const bool has_ports = packet.protocol == Protocol::udp || packet.protocol == Protocol::tcp;
  const uint32_t ports = has_ports ? Reader(packet.payload).u32() : 0;
  const bpf::Offer offer{static_cast<uint32_t>(bytes), neighbour.bytes.back(), phone.value_or(Ipv4{}).value,
                         ports, packet.ecn() != 0};
  return outlets_[neighbour].admit(now.time_since_epoch() / 1ns, offer, usage_);
}

void Kernel::preserve(Anchor anchor, const Preserved::Source& source) {
  mesh::grown_to(preserved_.routers, anchor) = source;
}

void Kernel::preserve_way(Anchor anchor, LinkNumber link) { mesh::grown_to(preserved_.ways, anchor) = link; }

std::optional<Preserved> Kernel::restart() {
  if (!old_ && preserved_.routers.empty()) return std::nullopt;
  const std::shared_ptr<Kernel> old = old_ ? old_ : std::make_shared<Kernel>(*this);
  flush();
  old_ = old;
  ++old->preserved_.restarts;
  Preserved found = old->preserved_;
  for (const auto& [address, phone] : old->phones_) found.delivered[{address}] = phone;
  found.hosts.first = pool_.at(0);
  for (uint32_t index = 0; index < pool_.size(); ++index)
    found.hosts.anchors.push_back(old->anchor_of(pool_.at(index)).value_or(kSelf));
  return found;
}

void Kernel::take_over() {
  if (!std::exchange(old_, nullptr)) return;
  for (const auto& [neighbour, outlet] : outlets_) shapers_[neighbour].ns_per_byte = outlet.ns_per_byte;
  for (const Ipv4 address : watched_) watch_.suspect(index_, address);
  watch_.suspect(index_, kInternetIpv4);
  if (tracer_.active() && tracer_.wants(index_)) tracer_.print(index_, "the new daemon's routes take effect");
}

void Kernel::lose_power() {
  flush();
  shapers_.clear();
  forget_all_flows();
  nat_ = {};
}

void Kernel::flush() {
  old_.reset();
  preserved_ = {};
  outlets_.clear();
  slowing_ = {};
  gates_.clear();
  std::ranges::fill(hosts_, kUntouched);
  watched_.clear();
  phones_.clear();
  anchors_.clear();
  detours_ = {};
  routers_.clear();
  steering_ = {};
  lots_ = {};
  provider_ = {};
  bytes_in_ = connections_opened_ = 0;
  prefixes_.clear();
}

std::optional<Anchor> Kernel::anchor_of(Ipv4 address) const {
  if (old_) return old_->anchor_of(address);
  const uint16_t route = hosts_[place_of(address)];
  return route < kMaxAnchors ? std::optional(route) : std::nullopt;
}

std::optional<Ipv4> Kernel::in_pool(bool v6, Ipv4 address, const Ipv6& address6) const {
  if (v6) return pool_.ipv6 ? pool_.address_of(address6) : std::nullopt;
  return pool_.index(address) < pool_.size() ? std::optional(address) : std::nullopt;
}

bool Kernel::admits(const Packet& packet) const {
  if (old_) return old_->admits(packet);
  const auto source = in_pool(packet.v6, packet.source, packet.source6);
  const auto phone = source ? phones_.find(source->value) : phones_.end();
  return phone != phones_.end() && phone->second == packet.from;
}

std::optional<Kernel::Exit> Kernel::look_up(const Packet& packet) const {
  if (old_) return old_->look_up(packet);
  const auto address = in_pool(packet.v6, packet.destination, packet.destination6);
  if (!address) return look_up_outside(packet);
  const uint16_t route = hosts_[place_of(*address)];
  if (route == kDelivered) return Exit{Port::access, phones_.at(address->value)};
  if (route < kMaxAnchors) return look_up_anchor(route);
  return look_up_prefix(packet, packet.v6 ? 64 : pool_.ipv4.length);
}

std::optional<Kernel::Exit> Kernel::look_up_outside(const Packet& packet) const {
  const auto exit = bpf::exit_of(course_of(packet).exit);
  if (exit && *exit != radio_mac(index_).number() % bpf::kExit) {
    const auto router = routers_.find(*exit);
    return router != routers_.end() ? look_up_anchor(router->second) : std::nullopt;
  }
  if (uplink_) return Exit{Port::wire, kInternetMac};
  return exit ? std::nullopt : look_up_prefix(packet, 0);
}

std::optional<Kernel::Exit> Kernel::look_up_anchor(Anchor anchor) const {
  return toward(anchor < anchors_.size() ? anchors_[anchor] : kNone,
                flow_clock() < detours_until_ ? anchor : kSelf);
}

std::optional<Kernel::Exit> Kernel::look_up_prefix(const Packet& packet, uint8_t shortest) const {
  for (const uint8_t length : lengths_) {
    if (length < shortest || (!packet.v6 && length > 32)) continue;
    const auto route = prefixes_.find(packet.v6 ? Prefix::of(packet.destination6, length)
                                                : Prefix::of(packet.destination, length));
    if (route != prefixes_.end()) return toward(route->second);
  }
  return std::nullopt;
}

}  // namespace tidemesh::lab
