#include "linux/kernel/next_hops.hpp"

namespace tidemesh::os {
namespace {

// A MAC address that fresh packets still come from is not given up for another.
constexpr Duration kMacHold = 5s;

}  // namespace

void NextHops::set_link(InterfaceId interface, const std::optional<MeshLink>& link) {
  links_.at(interface) = link;
  for (Entry& entry : entries_) {
    if (entry.hop.interface != interface) continue;
    entry.mac.reset();
    entry.held_until = {};
    close(entry);
  }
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
      netlink_.queue(add_neighbour(own->index, entry.hop.address, *entry.mac));
  }
}

// A packet that is not known to be fresh may be a replay, but the challenge that settles it needs an address
// to go to. So its address is taken, and not held.
void NextHops::on_authentic(const NextHop& from, bool fresh) {
  const std::optional<MeshLink>& own = link(from.interface);
  if (!own) return;
  Entry& entry = find_or_add(from);
  entry.heard = packet_.arrived;
  if (own->mac) {
    const std::optional<Mac> mac = mac_of_packet(own->index, from.address);
    if (!mac || (entry.mac && entry.mac != mac && entry.heard < entry.held_until)) return;
    if (fresh) entry.held_until = entry.heard + kMacHold;
    if (std::exchange(entry.mac, mac) != mac) {
      std::ranges::copy(own->mac->bytes,
                        std::ranges::copy(mac->bytes, tables_.hops[place_of(entry)].macs).out);
      entry.told = netlink_.queue(add_neighbour(own->index, from.address, *mac));
    }
  }
  open(entry, own->index);
}

// None if another sender has just overwritten the slot. The neighbour's next packet will do.
std::optional<Mac> NextHops::mac_of_packet(int link, const Ipv6& from) const {
  const bpf::Sender sender = tables_.senders[bpf::sender_slot(link, std::bit_cast<bpf::Address>(from))];
  __u64 mac = 0;
  std::memcpy(&mac, sender.mac, sizeof sender.mac);
  if (std::cmp_not_equal(sender.interface, link) || std::bit_cast<Ipv6>(sender.address) != from ||
      bpf::label_of(mac, tables_.salt) != packet_.label)
    return std::nullopt;
  return Mac{std::to_array(sender.mac)};
}

bool NextHops::prepare(const NextHop& to) {
  const Entry& entry = find_or_add(to);
  netlink_.flush();
  return entry.key && netlink_.progress().done >= entry.told;
}

uint8_t NextHops::route_through(const std::optional<NextHop>& via) {
  if (!via) return 0;
  Entry& entry = find_or_add(*via);
  entry.routed = true;
  return place_of(entry);
}

NextHops::Entry& NextHops::find_or_add(const NextHop& hop) {
  auto found = std::ranges::find(entries_, hop, &Entry::hop);
  if (found != entries_.end()) return *found;
  if (entries_.size() < bpf::kHops - 1) {
    found = entries_.emplace(entries_.end());
  } else {
    // The core has far fewer neighbours than this, and hears each of them often, so no route uses this one.
    found = std::ranges::min_element(entries_, {},
                                     [](const Entry& old) { return std::pair(old.routed, old.heard); });
    close(*found);
    tables_.outlets[place_of(*found)] = {};
    if (const auto& old = link(found->hop.interface))
      netlink_.queue(remove_neighbour(old->index, found->hop.address));
  }
  *found = {.hop = hop, .heard = now()};
  if (const auto& own = link(hop.interface); own && !own->mac) open(*found, own->index);
  return *found;
}

void NextHops::open(Entry& entry, int interface) {
  bpf::HopKey key{.interface = static_cast<uint32_t>(interface)};
  if (entry.mac) std::ranges::copy(entry.mac->bytes, key.mac);
  if (entry.key == key) return;
  if (entry.key) programs_.set_place(*entry.key, std::nullopt);
  programs_.set_place(entry.key.emplace(key), place_of(entry));
  publish(tables_.hops[place_of(entry)].interface, interface);
}

void NextHops::close(Entry& entry) {
  publish(tables_.hops[place_of(entry)].interface, 0);
  if (const auto key = std::exchange(entry.key, std::nullopt)) programs_.set_place(*key, std::nullopt);
}

}  // namespace tidemesh::os
