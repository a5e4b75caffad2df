#include "linux/kernel/next_hops.hpp"

namespace tidemesh::os {
namespace {

// A packet's MAC address is not authenticated, so one that is still in use is not given up for another.
constexpr Duration kMacHold = 5s;

}  // namespace

void NextHops::set_link(InterfaceId interface, const std::optional<MeshLink>& link) {
  links_.at(interface) = link;
  for (Entry& entry : entries_) {
    if (entry.hop.interface != interface) continue;
    entry.mac.reset();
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

void NextHops::on_heard(const NextHop& from, Time when) {
  const auto found = std::ranges::find(entries_, from, &Entry::hop);
  if (found == entries_.end()) return;
  found->heard = when;
  learn(*found);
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
  learn(*found);
  return *found;
}

void NextHops::learn(Entry& entry) {
  const std::optional<MeshLink>& own = link(entry.hop.interface);
  if (!own) return;
  bpf::Hop& hop = tables_.hops[place_of(entry)];
  if (own->mac) {
    const auto address = std::bit_cast<bpf::Address>(entry.hop.address);
    const bpf::Sender sender = tables_.senders[bpf::sender_slot(own->index, address)];
    // If another neighbour has just overwritten the slot, this one's next packet will do.
    if (std::cmp_not_equal(sender.interface, own->index) ||
        std::bit_cast<Ipv6>(sender.address) != entry.hop.address)
      return;
    const Mac mac{std::to_array(sender.mac)};
    if (entry.mac == mac) entry.confirmed = entry.heard;
    if (entry.mac && entry.heard - entry.confirmed < kMacHold) return;
    entry.confirmed = entry.heard;
    entry.mac = mac;
    std::ranges::copy(own->mac->bytes, std::ranges::copy(mac.bytes, hop.macs).out);
    netlink_.queue(add_neighbour(own->index, entry.hop.address, mac));
  }
  open(entry, own->index);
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
