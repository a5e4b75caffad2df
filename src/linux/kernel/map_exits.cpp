#include "linux/kernel/map_exits.hpp"

#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <netinet/in.h>

#include <utility>

#include "access/wire.hpp"
#include "linux/bpf/wrapped.hpp"

namespace tidemesh::os {
namespace {

static_assert(kWaitForExit == Seconds(bpf::kWaitSeconds));

uint64_t number_of(Fingerprint flow) { return uint64_t{flow.high} << 32 | flow.low; }

TcpEnds ends_of(const bpf::Hint& kept, bool v4) {
  const auto peer = std::bit_cast<std::array<uint8_t, 16>>(kept.peer);
  std::optional<Prefix> own;
  if (!v4)
    own = Prefix::of(std::bit_cast<Ipv6>(bpf::Address{{0, 0, kept.interface[0], kept.interface[1]}}), 128);
  return {v4 ? Prefix::of(Ipv4{ntohl(kept.peer.words[3])}, 32) : Prefix::of(Ipv6{peer}, 128),
          own,
          kept.ports,
          kept.sent,
          kept.acknowledged,
          kept.settled,
          static_cast<uint8_t>(kept.finished)};
}

Hint hint_from(Ipv4 owner, const bpf::Hint& kept, Time now) {
  const auto age = [&](uint32_t beat) { return beat != 0 ? std::optional(since(beat, now)) : std::nullopt; };
  const Fingerprint flow{static_cast<uint32_t>(kept.fingerprint >> 32),
                         static_cast<uint32_t>(kept.fingerprint)};
  return {owner,
          flow,
          kept.exit != 0 ? std::optional(kept.exit % bpf::kExit) : std::nullopt,
          kept.confirmed,
          since(kept.used, now),
          age(kept.waiting_since),
          age(kept.refused),
          kept.disowned,
          kept.ended,
          flow.tcp() ? std::optional(ends_of(kept, flow.v4())) : std::nullopt};
}

template <typename Number>
std::vector<Number> take_notes(bpf::Notes& notes, uint32_t& taken) {
  const uint32_t count = std::atomic_ref(notes.count);
  std::vector<Number> fresh;
  for (uint32_t left = std::min(count - std::exchange(taken, count), bpf::Notes::kKept); left > 0; --left)
    fresh.push_back(Number{notes.notes[(count - left) % bpf::Notes::kKept]});
  return fresh;
}

void note_outage(bpf::Outage& outage, bool lasts, Time now) {
  // With the default checks, a border calls its provider silent so long after its death.
  constexpr Duration kUnnoticed = 2s;
  if (outage.from == 0 || (lasts && outage.is_over()))
    publish(outage.from, beat_before(now, outage.from == 0 ? 0s : kUnnoticed));
  if (lasts == outage.is_over()) publish(outage.until, lasts ? 0 : beat_before(now, 0s));
}

Writer frame_for_hub(uint16_t type) {
  Writer frame;
  frame.zeros(size_t{2} * ETH_ALEN).u16(type);
  return frame;
}

// As a keep-alive, with numbers that the connection has used, since a laptop's own firewall drops others.
// It acknowledges nothing new, since BSD's stack would believe that.
Buffer keep_alive(Bytes pseudo_header, const TcpEnds& ends) {
  constexpr uint16_t kFiveWordsAndAck = 0x5010;
  constexpr uint16_t kWindow = 0xffff;
  Writer tcp;
  tcp.u16(ends.ports).u16(ends.ports >> 16).u32(ends.acknowledged - 1).u32(ends.settled);
  tcp.u16(kFiveWordsAndAck).u16(kWindow).zeros(4);
  tcp.patch(16, access::checksum({pseudo_header, tcp.bytes()}), 2);
  return tcp.take();
}

}  // namespace

void MapExits::set_outlook(const ExitOutlook& outlook) {
  if (std::atomic_ref(maps_.tables().in_charge) == 0)
    publish(steering_.last_is_foreign, last_borders({}) ? 0 : 1);
  for (const int family : {0, 1}) {
    publish(steering_.in_reach[family], outlook.any_in_reach.at(family) ? 1 : 0);
    note_outage(steering_.outages[family], !outlook.sound.at(family), maps_.now());
    publish(steering_.next_border[family], exit_code(outlook.next_border.at(family)));
  }
  publish(steering_.marks_from, beat_before(outlook.lost_at, 0s));
  publish(steering_.has_peers, outlook.several ? 1 : 0);
  publish(steering_.keeps_ipv4, outlook.translates ? 0 : 1);
  publish(steering_.adopts_ipv4, outlook.translated ? 0 : 1);
}

// One that finds no room leaves its phone the router's own.
void MapExits::set_plan(Ipv4 owner, const std::optional<ExitPlan>& plan) {
  if (!plan) {
    maps_.flows().plans->erase(&owner);
    steering_.departed.add(owner.value);
    return;
  }
  const bpf::Plan both{{stops_of(plan->at(0)), stops_of(plan->at(1))}};
  maps_.flows().plans->put(&owner, &both, BPF_ANY);
}

void MapExits::probe(ExitId border, std::optional<ExitId> home) {
  constexpr Ipv4 kNoHost{0xc0000008};  // RFC 7600
  constexpr size_t kHeaderBytes = 20 + bpf::kTourBytes;
  constexpr size_t kPaddingBytes = 8;
  Writer ip;
  ip.u8(0x40 | kHeaderBytes / 4).u8(0).u16(kHeaderBytes + kPaddingBytes).u32(0).u8(UINT8_MAX);
  ip.u8(bpf::Receipt::kProtocol).u16(0).u32(maps_.tables().outbound).u32(kNoHost.value);
  ip.u32(bpf::kTourFraming4).u32(bpf::Wrapping::of(border, bpf::Purpose::probe, 0).word);
  ip.u32(exit_code(home)).u32(home ? exit_code(border) : 0).u32(exit_code(home)).u32(0);
  ip.u32(exit_code(border)).u32(0);
  ip.patch(10, access::checksum({ip.bytes()}), 2);
  hub_.send(frame_for_hub(ETH_P_IP).put(ip.bytes()).zeros(kPaddingBytes).bytes());
}

std::vector<ExitId> MapExits::take_answers_to_probes() {
  return take_notes<ExitId>(steering_.alive, answers_taken_);
}

std::vector<Ipv4> MapExits::take_new_clients() {
  return take_notes<Ipv4>(steering_.new_clients, clients_taken_);
}

std::vector<Hint> MapExits::hints() {
  std::vector<Hint> found;
  const Time now = maps_.now();
  for (const uint64_t key : maps_.flows().hints->keys<uint64_t>()) {
    if (bpf::Hint kept{}; maps_.flows().hints->read(&key, &kept))
      found.push_back(hint_from({static_cast<uint32_t>(key >> 32)}, kept, now));
  }
  return found;
}

std::optional<MapExits::Slot> MapExits::slot_for(Ipv4 owner, Fingerprint flow) {
  std::optional<Slot> free;
  for (uint32_t choice = 0; choice < bpf::Hint::kChoices; ++choice) {
    Slot slot{bpf::Hint::key(owner.value, bpf::Hint::slot(number_of(flow), choice))};
    if (!maps_.flows().hints->read(&slot.key, &slot.hint)) {
      free = free.value_or(Slot{slot.key});
    } else if (slot.hint.fingerprint == number_of(flow)) {
      return slot;
    }
  }
  return free;
}

std::optional<Hint> MapExits::hint(Ipv4 owner, Fingerprint flow) {
  const std::optional<Slot> slot = slot_for(owner, flow);
  return slot && slot->hint.used != 0 ? std::optional(hint_from(owner, slot->hint, maps_.now()))
                                      : std::nullopt;
}

// What the programs note of the connection itself stays as they have it, since they may have seen more.
void MapExits::keep(const Hint& hint) {
  std::optional<Slot> slot = slot_for(hint.owner, hint.flow);
  if (!slot) return;
  const Time now = maps_.now();
  const auto beat = [&](std::optional<Duration> ago) { return ago ? beat_before(now, *ago) : 0; };
  bpf::Hint& kept = slot->hint;
  if (kept.used == 0) kept = {.fingerprint = number_of(hint.flow), .used = beat(hint.idle)};
  if (kept.ports == 0 && hint.ends) {
    const TcpEnds& ends = *hint.ends;
    kept.peer = address_in_maps(ends.peer);
    const bpf::Address own = address_in_maps(ends.own.value_or(ends.peer));
    std::ranges::copy(std::span(own.words).last(2), kept.interface);
    std::tie(kept.ports, kept.sent, kept.acknowledged, kept.settled, kept.finished) =
        std::tuple(ends.ports, ends.sent, ends.acknowledged, ends.settled, ends.finished);
  }
  kept.exit = exit_code(hint.exit);
  kept.waiting_since = beat(hint.waited);
  kept.refused = beat(hint.refused);
  std::tie(kept.confirmed, kept.disowned, kept.ended) = std::tuple(hint.confirmed, hint.disowned, hint.ended);
  maps_.flows().hints->put(&slot->key, &kept, BPF_ANY);
}

void MapExits::forget(const Hint& hint) {
  if (const std::optional<Slot> slot = slot_for(hint.owner, hint.flow))
    maps_.flows().hints->erase(&slot->key);
}

void MapExits::prod(const Hint& hint) {
  constexpr size_t kSegmentBytes = 20;
  const TcpEnds& ends = hint.ends.value();
  if (hint.flow.v4()) {
    const Ipv4 peer = ends.peer.ipv4();
    return hub_.send(
        frame_for_hub(ETH_P_IP)
            .put(access::ipv4_header(peer, hint.owner, IPPROTO_TCP, kSegmentBytes).bytes())
            .put(keep_alive(access::pseudo_header(peer, hint.owner, IPPROTO_TCP, kSegmentBytes), ends))
            .bytes());
  }
  // A router's own outbound address is in the gateway's subnet.
  const bpf::Tables& tables = maps_.tables();
  const uint32_t index = hint.owner.value - tables.pool;
  const Prefix own = ends.own.value_or(Prefix{});
  Writer addresses;
  addresses.put(ends.peer.bytes)
      .u64(tables.pool6 + (index < tables.size ? index : 1))
      .put(Bytes(own.bytes).last(8));
  const Buffer pseudo_header = Writer().put(addresses.bytes()).u32(kSegmentBytes).u32(IPPROTO_TCP).take();
  Writer frame = frame_for_hub(ETH_P_IPV6);
  frame.u32(6U << 28).u16(kSegmentBytes).u8(IPPROTO_TCP).u8(64).put(addresses.bytes());
  hub_.send(frame.put(keep_alive(pseudo_header, ends)).bytes());
}

std::optional<std::vector<ExitId>> MapExits::last_borders(Ipv4 owner) {
  if (owner != Ipv4{}) served_before_.insert(owner);
  bpf::Question question{bpf::Question::plan, owner.value};
  bpf::Plan plan{};
  if (!hub_.ask(question, std::as_writable_bytes(std::span(&plan, 1)))) return std::nullopt;
  std::vector<ExitId> borders;
  for (const bpf::Stops& stops : plan.of) {
    for (const uint32_t stop : stops.borders) {
      if (stop != 0 && stop < bpf::Stops::kIfUnknown) borders.push_back(stop % bpf::kExit);
    }
    for (const uint32_t awaited : stops.awaited) {
      if (awaited != 0) borders.push_back(awaited % bpf::kExit);
    }
  }
  return borders;
}

void MapExits::inherit_hints() {
  const std::vector<Ipv4> hosted = maps_.flows().plans->keys<Ipv4>();
  std::set<Ipv4> owners = std::exchange(served_before_, {});
  bpf::Question who{bpf::Question::departed};
  if (bpf::Notes departed{}; hub_.ask(who, std::as_writable_bytes(std::span(&departed, 1)))) {
    uint32_t taken = 0;
    std::ranges::copy(take_notes<Ipv4>(departed, taken), std::inserter(owners, owners.end()));
  }
  for (const Ipv4 owner : owners) {
    if (std::ranges::count(hosted, owner) == 0) steering_.departed.add(owner.value);
  }
  owners.insert(hosted.begin(), hosted.end());
  for (const Ipv4 owner : owners) {
    for (uint32_t slot = 0; slot < bpf::Hint::kSlots;) {
      bpf::Question question{bpf::Question::hint, owner.value, slot};
      bpf::Hint kept{};
      if (!hub_.ask(question, std::as_writable_bytes(std::span(&kept, 1)))) return;
      const bool found = question.kind == bpf::Question::found;
      slot = found ? question.slot + 1 : slot + bpf::Question::kSlotsAtOnce;
      const uint64_t key = bpf::Hint::key(owner.value, question.slot);
      if (found) maps_.flows().hints->put(&key, &kept, BPF_ANY);
    }
  }
}

ProviderTraffic MapExits::take_provider_traffic() {
  bpf::Tables& tables = maps_.tables();
  const uint64_t before = std::exchange(bytes_taken_, tables.bytes_in);
  ProviderTraffic traffic{bytes_taken_ - before};
  for (uint8_t& served : tables.provider.served) traffic.phones += std::exchange(served, 0);
  if (const uint32_t wait = std::atomic_ref(tables.provider.least_wait).exchange(0))
    traffic.least_wait = 1us * wait;
  return traffic;
}

}  // namespace tidemesh::os
