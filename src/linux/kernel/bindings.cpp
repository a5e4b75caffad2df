#include "linux/kernel/bindings.hpp"

#include <linux/bpf.h>
#include <netinet/in.h>

#include <algorithm>

namespace tidemesh::os {
namespace {

using Binding = bpf::Binding;
using Stage = TrackedFlow::Stage;

constexpr Duration kSweepEvery = 2s;
// So a large table takes only a part of a processor.
constexpr int kRestPerWork = 30;
// A sweep's time may be that of a starved daemon, and says little of the next.
constexpr Duration kLongestRest = 20s;
// A packet reaches connection tracking a moment after the programs have dated it.
constexpr Duration kMargin = 1s;
// A router sends a datagram straight to its exit for 25 s after the last.
constexpr Duration kLifeOfHint = 25s;
// For a flow whose age nobody knows: older than one that has moved for this start, and younger than one that
// has settled elsewhere.
constexpr Duration kUnknownAge = Seconds(bpf::kWaitSeconds + 1);
constexpr uint16_t kDns = 53;

auto order_of(const Binding::Key& key) { return std::pair(key.owner, key.fingerprint); }

Binding::State state_at(Stage stage) {
  if (stage == Stage::syn_sent) return Binding::syn_sent;
  return stage == Stage::syn_answered ? Binding::unsure : Binding::open;
}

}  // namespace

Duration since(uint32_t beat, Time now) {
  const auto beats = static_cast<int32_t>(beat_before(now, 0s) - beat);
  return std::chrono::duration_cast<Duration>(1ns * (int64_t{std::max(beats, 0)} << bpf::kBeatShift));
}

// The programs' clock is coarser and so a little behind. To them a later beat would seem years old.
uint32_t beat_before(Time now, Duration ago) {
  constexpr Duration kCoarsestTick = 10ms;
  return bpf::beat_of((now - kCoarsestTick - std::min<Duration>(ago, 24h)).time_since_epoch() / 1ns);
}

uint64_t Bindings::fingerprint_of(const TrackedFlow& flow) const {
  const bpf::Destination key{bpf::kDestinationBits, flow.peer.v4 ? 0U : 1U, address_in_maps(flow.peer)};
  bpf::Stops stops{};
  const bool by_peer = flow.protocol == IPPROTO_TCP || maps_.network_exits().read(&key, &stops);
  const auto bytes = std::bit_cast<std::array<uint8_t, 16>>(key.address);
  Reader halves(bytes);
  const uint64_t high = halves.u64();
  return bpf::fingerprint_of(!flow.peer.v4, flow.protocol, by_peer ? bpf::peer_of(high, halves.u64()) : 0,
                             flow.ports);
}

std::optional<Binding> Bindings::find(const TrackedFlow& flow) const {
  const Binding::Key key{fingerprint_of(flow), flow.owner.value};
  Binding binding{};
  return maps_.flows().bindings->read(&key, &binding) ? std::optional(binding) : std::nullopt;
}

uint32_t Bindings::sender_of(const TrackedFlow& flow) const {
  const std::optional<Binding> binding = find(flow);
  const uint32_t peer = bpf::peer_bits(address_in_maps(flow.peer), static_cast<uint16_t>(flow.ports));
  return binding ? sender_to(*binding, fingerprint_of(flow), peer) : 0;
}

// A socket's binding may have other entries, and is left to the sweep, unless it is a former holder's.
void Bindings::forget(const TrackedFlow& flow, const Successions& successions) const {
  const auto step = successions.find(flow.owner);
  const bool former =
      step != successions.end() && !step->second.spares(find(flow).value_or(Binding{}).sender);
  const Binding::Key key{fingerprint_of(flow), flow.owner.value};
  if (flow.protocol == IPPROTO_TCP || former) maps_.flows().bindings->erase(&key);
}

std::optional<Duration> Bindings::idle(Ipv4 owner) const {
  bpf::Client client{};
  if (!maps_.flows().clients->read(&owner, &client)) return std::nullopt;
  return since(client.used, maps_.now());
}

bpf::Occupancy Bindings::occupancy() const {
  bpf::Occupancy& shared = maps_.tables().occupancy;
  return {shared.places, std::atomic_ref(shared.bound), std::atomic_ref(shared.failures)};
}

bool Bindings::sweep_is_due() const {
  const std::scoped_lock lock(mutex_);
  // Only a sweep frees places, so a rest ends once half of those that were free have gone.
  const bool filling = occupancy().free() <= free_after_sweep_ / 2 && maps_.now() >= swept_at_ + kSweepEvery;
  return maps_.now() >= next_sweep_ || filling || (in_charge() && !swept());
}

// The last daemon's programs know how old a flow is. One that they have lost began after the last sweep.
bool Bindings::add(const Binding::Key& key, const TrackedFlow& flow) {
  union {
    Binding::Key key;
    Binding binding;
  } content{key};
  bpf::Question question{bpf::Question::binding};
  if (in_charge() || !hub_.ask(question, std::as_writable_bytes(std::span(&content, 1))) ||
      question.kind != bpf::Question::found) {
    if (flow.protocol == IPPROTO_UDP && flow.ports % 0x10000 == kDns) return false;
    const Time now = maps_.now();
    // One that was never answered has not worked here, and must not outbid its exit once it does.
    const Duration age = flow.answered ? now - std::max(last_sweep_, now - kUnknownAge) : 0s;
    content.binding = {.born = beat_before(now, age),
                       .used = beat_before(now, 0s),
                       .state = state_at(flow.stage),
                       .answered = flow.answered};
  }
  // The last programs will see more of it.
  content.binding.numbered = 0;
  return maps_.flows().bindings->put(&key, &content.binding, BPF_NOEXIST) == 0;
}

void Bindings::sweep(const std::function<void(const Each&)>& list) {
  const Time began = maps_.now();
  const bool whole = in_charge();
  Map& bindings = *maps_.flows().bindings;
  const uint32_t counted = occupancy().bound;
  std::vector<Binding::Key> keys = bindings.keys<Binding::Key>();
  std::ranges::sort(keys, {}, order_of);
  std::vector<bool> tracked(keys.size());
  std::vector<Ipv4> owners;
  std::vector<Ipv4> bound;  // an owner for each binding that stays
  const auto on_flow = [&](const TrackedFlow& flow) {
    const Binding::Key key{fingerprint_of(flow), flow.owner.value};
    const auto found = std::ranges::lower_bound(keys, order_of(key), {}, order_of);
    const bool known = found != keys.end() && order_of(*found) == order_of(key);
    if (flow.stage != Stage::over && (known || flow.ports % 0x10000 != kDns)) owners.push_back(flow.owner);
    if (!known) {
      if (add(key, flow)) bound.push_back(flow.owner);
      return;
    }
    tracked[found - keys.begin()] = true;
    // The last programs have seen more of it since it was copied.
    if (Binding binding{}; !swept() && bindings.read(&key, &binding) && binding.state != Binding::marked) {
      if (flow.stage > Stage::syn_answered || binding.state == Binding::syn_sent)
        binding.state = state_at(flow.stage);
      binding.answered |= flow.answered ? 1 : 0;
      bindings.put(&key, &binding, BPF_EXIST);
    }
  };
  // If connection tracking cannot be read, the programs' own entries are all that there will be.
  const auto finish = [&] {
    if (whole) publish(maps_.tables().steering.swept, 1);
    last_sweep_ = began;
    const std::scoped_lock lock(mutex_);
    swept_at_ = maps_.now();
    next_sweep_ =
        std::clamp(began + kRestPerWork * (swept_at_ - began), began + kSweepEvery, swept_at_ + kLongestRest);
    free_after_sweep_ = occupancy().free();
  };
  try {
    list(on_flow);
  } catch (...) {
    finish();
    throw;
  }
  for (size_t place = 0; place < keys.size(); ++place) {
    if (tracked[place] || outlives_tracking(keys[place], began)) {
      bound.push_back({static_cast<uint32_t>(keys[place].owner)});
    } else {
      bindings.erase(&keys[place]);
    }
  }
  // The programs have gone on counting meanwhile.
  std::atomic_ref(maps_.tables().occupancy.bound) += static_cast<uint32_t>(bound.size()) - counted;
  keep_clients(std::move(owners), std::move(bound), began);
  finish();
}

// A datagram is tracked anew as it leaves, but a segment of a forgotten connection is dropped.
bool Bindings::outlives_tracking(const Binding::Key& key, Time now) const {
  Binding binding{};
  if (!maps_.flows().bindings->read(&key, &binding)) return false;
  const bool tcp = (key.fingerprint & bpf::kFlowIsTcp) != 0;
  const Duration kept = !tcp && binding.state == Binding::open ? kLifeOfHint + kMargin : kMargin;
  return since(tcp ? binding.born : binding.used, now) <= kept;
}

// `owners` has one for each live flow, and `bound` for each binding.
void Bindings::keep_clients(std::vector<Ipv4> owners, std::vector<Ipv4> bound, Time began) {
  const auto is_phone = [&](Ipv4 owner) { return owner.value - maps_.tables().pool < maps_.tables().size; };
  flows_ = std::ranges::count_if(owners, is_phone);
  std::ranges::sort(owners);
  owners.erase(std::unique(owners.begin(), owners.end()), owners.end());
  phones_ = std::ranges::count_if(owners, is_phone);
  std::ranges::sort(bound);
  const auto flows_of = [&](Ipv4 owner) -> uint32_t {
    return std::ranges::upper_bound(bound, owner) - std::ranges::lower_bound(bound, owner);
  };
  Map& clients = *maps_.flows().clients;
  std::vector<Ipv4> known = clients.keys<Ipv4>();
  std::ranges::sort(known);
  for (const Ipv4 owner : known) {
    bpf::Client client{};
    if (!clients.read(&owner, &client)) continue;
    // The programs date a client only once a second.
    if (!std::ranges::binary_search(owners, owner) && since(client.used, began) > 2 * kMargin) {
      clients.erase(&owner);
    } else if (std::exchange(client.flows, flows_of(owner)) != flows_of(owner)) {
      clients.put(&owner, &client, BPF_EXIST);
    }
  }
  for (const Ipv4 owner : owners) {
    if (std::ranges::binary_search(known, owner)) continue;
    const bpf::Client client{beat_before(began, 0s), flows_of(owner)};
    if (clients.put(&owner, &client, BPF_NOEXIST) == 0) maps_.tables().steering.new_clients.add(owner.value);
  }
}

}  // namespace tidemesh::os
