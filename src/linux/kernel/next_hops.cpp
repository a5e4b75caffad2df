#include "linux/kernel/next_hops.hpp"

namespace tidemesh::os {
namespace {

// A MAC address that fresh packets still come from is not given up for another.
constexpr Duration kMacHold = 5s;
// As long as the core waits before it gives a silent neighbour's place to another.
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

// A packet that is not known to be fresh may be a replay, so its address gets only Babel's own packets, among
// which is the challenge that settles it.
void NextHops::on_authentic(const NextHop& from, bool fresh) {
  const std::optional<MeshLink>& own = link(from.interface);
  if (!own) return;
  Entry& entry = find_or_add(from);
  entry.heard = packet_.arrived;
  if (own->mac) {
    const std::optional<Mac> mac = mac_of_packet(own->index, entry);
    if (!mac || (entry.mac && entry.mac != mac && entry.heard < entry.held_until)) return;
    entry.claimed = fresh || entry.mac == mac ? std::nullopt : mac;
    if (!fresh) return;
    entry.held_until = entry.heard + kMacHold;
    if (std::exchange(entry.mac, mac) != mac) {
      std::ranges::copy(own->mac->bytes,
                        std::ranges::copy(mac->bytes, tables_.hops[place_of(entry)].macs).out);
      entry.told = netlink_.queue(add_neighbour(own->index, from.address, *mac));
    }
  }
  open(entry, own->index);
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
  const Entry& entry = find_or_add(to);
  netlink_.flush();
  const bool by_kernel = entry.key && netlink_.done() >= entry.told;
  return {by_kernel, entry.claimed || by_kernel ? entry.claimed : entry.mac};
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
    // The core has no more neighbours than this, and hears each of them often, so no route uses this one.
    found = std::ranges::min_element(entries_, {}, [lately = now() - kSilent](const Entry& old) {
      return std::tuple(old.heard > lately, old.routed, old.heard);
    });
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
  if (!entry.mac) std::ranges::fill(tables_.hops[place_of(entry)].macs, 0);
  if (entry.key) programs_.set_place(*entry.key, std::nullopt);
  programs_.set_place(entry.key.emplace(key), place_of(entry));
  publish(tables_.hops[place_of(entry)].interface, interface);
}

void NextHops::close(Entry& entry) {
  publish(tables_.hops[place_of(entry)].interface, 0);
  if (const auto key = std::exchange(entry.key, std::nullopt)) programs_.set_place(*key, std::nullopt);
}

}  // namespace tidemesh::os
