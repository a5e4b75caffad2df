#include "linux/kernel/next_hops.hpp"

namespace tidemesh::os {
namespace {

// A MAC address that fresh packets still come from is not given up for another, while the link works.
constexpr Duration kMacHold = 5s;
// Living neighbours that share a key must not take it from each other at every packet.
constexpr Duration kSilent = 1s;

}  // namespace

void NextHops::set_link(InterfaceId interface, const std::optional<MeshLink>& link) {
  if (interface >= links_.size()) links_.resize(interface + 1);
  links_[interface] = link;
  for (Entry& entry : entries_) {
    if (entry.hop.interface != interface) continue;
    entry.mac.reset();
    entry.claimed.reset();
    entry.held_until = {};
    close(entry);
    const auto presumed = presumed_.find(entry.hop);
    if (!link || presumed == presumed_.end() || presumed->second.link != link->index) continue;
    if (link->mac) set_mac(entry, *link, presumed->second.mac);
    open(entry, link->index);
  }
}

HopAddress NextHops::address_of(const NextHop& hop) const {
  const auto entry = std::ranges::find(entries_, hop, &Entry::hop);
  if (entry != entries_.end() && entry->key)
    return {static_cast<int>(entry->key->interface), entry->mac.value_or(Mac{})};
  const auto presumed = presumed_.find(hop);
  return presumed != presumed_.end() ? presumed->second : HopAddress{};
}

void NextHops::set_mac(Entry& entry, const MeshLink& own, Mac mac) {
  if (std::exchange(entry.mac, mac) == mac) return;
  std::ranges::copy(own.mac.value().bytes,
                    std::ranges::copy(mac.bytes, tables_.hops[place_of(entry)].macs).out);
  entry.told = neighbours_.add({own.index, entry.hop.address, mac});
}

std::optional<InterfaceId> NextHops::interface_at(int index) const {
  const auto found =
      std::ranges::find_if(links_, [&](const auto& link) { return link && link->index == index; });
  if (found == links_.end()) return std::nullopt;
  return found - links_.begin();
}

bool NextHops::knows(int link, const Ipv6& address) const {
  const std::optional<InterfaceId> interface = interface_at(link);
  return interface && std::ranges::count(entries_, NextHop{*interface, address}, &Entry::hop) != 0;
}

void NextHops::compare(const std::vector<Neighbour>& listed) {
  for (const Entry& entry : entries_) {
    const std::optional<MeshLink>& own = link(entry.hop.interface);
    if (own && entry.mac &&
        std::ranges::count(listed, Neighbour{own->index, entry.hop.address, *entry.mac}) == 0)
      neighbours_.add({own->index, entry.hop.address, *entry.mac});
  }
}

// A packet that is not known to be fresh may be a replay, so its address gets only Babel's own packets, among
// which is the challenge that settles it.
void NextHops::on_authentic(const NextHop& from, bool fresh) {
  const std::optional<MeshLink>& own = link(from.interface);
  if (!own) return;
  Entry* const found = find_or_add(from);
  if (!found) return;
  Entry& entry = *found;
  entry.free_since = kNever;
  if (own->mac) {
    const std::optional<Mac> mac = mac_of_packet(own->index, entry);
    if (!mac || (entry.mac && entry.mac != mac && packet_.arrived < entry.held_until)) return;
    entry.claimed = fresh || entry.mac == mac ? std::nullopt : mac;
    if (!fresh) return;
    entry.held_until = packet_.arrived + kMacHold;
    set_mac(entry, *own, *mac);
  }
  open(entry, own->index);
  if (!fresh) return;
  entry.heard = packet_.arrived;
  take_key(entry);
}

void NextHops::end_hold(const NextHop& hop) {
  const auto found = std::ranges::find(entries_, hop, &Entry::hop);
  if (found != entries_.end()) found->held_until = {};
}

void NextHops::release(const NextHop& hop) {
  const auto found = std::ranges::find(entries_, hop, &Entry::hop);
  if (found != entries_.end()) found->free_since = maps_.now();
}

// None if another sender has just overwritten the slot, unless the last packet's address fits. The
// neighbour's next packet will do.
std::optional<Mac> NextHops::mac_of_packet(int link, const Entry& from) const {
  const auto fits = [&](const Mac& mac) {
    __u64 number = 0;
    std::memcpy(&number, mac.bytes.data(), mac.bytes.size());
    return bpf::label_of(number, tables_.salt) == packet_.label;
  };
  const Ipv6& address = from.hop.address;
  const bpf::Sender sender = tables_.senders[bpf::sender_slot(link, std::bit_cast<bpf::Address>(address))];
  const Mac noted{std::to_array(sender.mac)};
  if (std::cmp_equal(sender.interface, link) && std::bit_cast<Ipv6>(sender.address) == address && fits(noted))
    return noted;
  return from.claimed && fits(*from.claimed) ? from.claimed : std::nullopt;
}

NextHops::Ways NextHops::prepare(const NextHop& to) {
  const Entry* const found = find_or_add(to);
  if (!found) return {};
  const Entry& entry = *found;
  const Netlink::Batch done = neighbours_.flush();
  const bool by_kernel = entry.key && done >= entry.told;
  return {by_kernel, entry.claimed || by_kernel ? entry.claimed : entry.mac};
}

uint8_t NextHops::place(const NextHop& to) {
  const Entry* entry = find_or_add(to);
  return entry ? place_of(*entry) : 0;
}

NextHops::Entry* NextHops::find_or_add(const NextHop& hop) {
  auto found = std::ranges::find(entries_, hop, &Entry::hop);
  if (found != entries_.end()) return &*found;
  if (entries_.size() < bpf::kHops - 1) {
    found = entries_.emplace(entries_.end());
  } else {
    found = std::ranges::min_element(entries_, {}, &Entry::free_since);
    if (found->free_since == kNever) return nullptr;
    vacate(*found);
  }
  *found = {.hop = hop, .free_since = maps_.now()};
  if (const auto& own = link(hop.interface); own && !own->mac) open(*found, own->index);
  return &*found;
}

// A trail outlasts its neighbour, and must not lead to the next one in that place.
void NextHops::vacate(Entry& entry) {
  const uint8_t place = place_of(entry);
  close(entry);
  for (const std::span<__u8> table : {std::span<__u8>(tables_.anchor_hops), {tables_.link_hops}}) {
    for (__u8& each : table) {
      if (each == place) publish(each, 0);
    }
  }
  for (const bool v4 : {false, true}) {
    if (default_places_.at(v4 ? 1 : 0) == place) route_prefix({.v4 = v4}, 0);
  }
  tables_.outlets[place] = {};
  tables_.watches[place] = {};
  if (const auto& old = link(entry.hop.interface)) neighbours_.remove(old->index, entry.hop.address);
}

void NextHops::route_prefix(const Prefix& prefix, std::optional<uint8_t> place) {
  if (prefix.length == 0) default_places_.at(prefix.v4 ? 1 : 0) = place.value_or(0);
  maps_.set_prefix(prefix, place);
}

void NextHops::open(Entry& entry, int interface) {
  bpf::HopKey key{.interface = static_cast<uint32_t>(interface)};
  if (entry.mac) std::ranges::copy(entry.mac->bytes, key.mac);
  if (entry.key == key) return;
  if (!entry.mac) std::ranges::fill(tables_.hops[place_of(entry)].macs, 0);
  give_up_key(entry);
  entry.key = key;
  entry.opened = packet_.arrived;
  if (!holder_of(key)) take_key(entry);
  publish(tables_.hops[place_of(entry)].interface, interface);
}

void NextHops::close(Entry& entry) {
  publish(tables_.hops[place_of(entry)].interface, 0);
  give_up_key(entry);
  entry.key.reset();
}

NextHops::Entry* NextHops::holder_of(const bpf::HopKey& key) {
  const auto found =
      std::ranges::find_if(entries_, [&](const Entry& each) { return each.holds_key && each.key == key; });
  return found != entries_.end() ? &*found : nullptr;
}

// Every address that a link's far end has had gives the same key. It goes to the one that is speaking.
void NextHops::take_key(Entry& entry) {
  if (entry.holds_key) return;
  if (Entry* holder = holder_of(entry.key.value())) {
    if (holder->heard > std::max(entry.opened, entry.heard - kSilent)) return;
    holder->holds_key = false;
  }
  entry.holds_key = true;
  maps_.set_place(entry.key.value(), place_of(entry));
}

void NextHops::give_up_key(Entry& entry) {
  if (std::exchange(entry.holds_key, false)) maps_.set_place(entry.key.value(), std::nullopt);
}

}  // namespace tidemesh::os
