#pragma once

#include "core/host.hpp"
#include "linux/kernel/kept_ways.hpp"
#include "linux/kernel/links.hpp"
#include "linux/kernel/maps.hpp"

namespace tidemesh::os {

// A mesh interface that is up and has a link-local address.
struct MeshLink {
  int index = 0;
  std::optional<Mac> mac;
  Ipv6 address;
  bool operator==(const MeshLink&) const = default;
};

// The kernel's own table of neighbours, by which Babel's packets are sent.
class NeighbourTable {
 public:
  virtual ~NeighbourTable() = default;

  virtual Netlink::Batch add(const Neighbour& neighbour) = 0;
  virtual void remove(int link, const Ipv6& address) = 0;
  // Sends what is queued, and gives the last batch that the kernel has taken.
  virtual Netlink::Batch flush() = 0;
};

// The neighbours that packets are sent to. Their MAC addresses come from their fresh Babel packets, so
// nothing waits for neighbour discovery over a lossy link.
class NextHops {
 public:
  NextHops(NeighbourTable& neighbours, Maps& maps)
      : neighbours_(neighbours), maps_(maps), tables_(maps.tables()) {}

  void set_link(InterfaceId interface, const std::optional<MeshLink>& link);
  std::optional<MeshLink> link(InterfaceId interface) const {
    return interface < links_.size() ? links_[interface] : std::nullopt;
  }
  std::optional<InterfaceId> interface_at(int index) const;

  bool knows(int link, const Ipv6& address) const;
  // The last daemon's neighbours have these from when their interfaces are set, until they show others.
  void presume(std::map<NextHop, HopAddress> addresses) { presumed_ = std::move(addresses); }
  HopAddress address_of(const NextHop& hop) const;

  // Gives the kernel again each neighbour that it does not list.
  void compare(const std::vector<Neighbour>& listed);

  // Of the packet that the core is about to be given.
  void on_packet(Time arrived, uint32_t label) { packet_ = {arrived, label}; }
  void on_authentic(const NextHop& from, bool fresh);
  // A neighbour has its place from then until this, and after that until another needs it.
  void release(const NextHop& hop);
  // Its next fresh packet may give it another MAC address.
  void end_hold(const NextHop& hop);
  // How a Babel packet gets to a neighbour. Both may be needed, or neither be possible.
  struct Ways {
    bool by_kernel = false;       // it has the MAC address of the neighbour's fresh packets
    std::optional<Mac> by_frame;  // an address that it does not have
  };
  // Makes the neighbour ready to be sent to.
  Ways prepare(const NextHop& to);
  // Does that too, and gives its place in bpf::Tables::hops. No next hop gives the place that drops.
  uint8_t route_through(const std::optional<NextHop>& via) { return via ? place(*via) : 0; }
  // No place removes the route.
  void route_prefix(const Prefix& prefix, std::optional<uint8_t> place);
  const NextHop& at(uint8_t place) const { return entries_.at(place - 1).hop; }
  uint8_t place(const NextHop& to);
  bpf::Outlet& outlet(const NextHop& to) { return tables_.outlets[place(to)]; }

 private:
  struct Entry {
    NextHop hop;
    std::optional<Mac> mac;
    std::optional<Mac> claimed;  // another, of a later packet that may be a replay
    std::optional<bpf::HopKey> key;
    Time opened;
    Time heard;               // a fresh packet
    Time free_since;          // or never, while the core has this neighbour
    Time held_until;          // no other MAC address is taken before then
    Netlink::Batch told = 0;  // the one that gives the kernel its MAC address
    bool holds_key = false;   // so that the programs find this place by it
  };

  // Gives none only if the core has more neighbours than there are places.
  Entry* find_or_add(const NextHop& hop);
  void vacate(Entry& entry);
  std::optional<Mac> mac_of_packet(int link, const Entry& from) const;
  void set_mac(Entry& entry, const MeshLink& own, Mac mac);
  void open(Entry& entry, int interface);
  void close(Entry& entry);
  Entry* holder_of(const bpf::HopKey& key);
  void take_key(Entry& entry);
  void give_up_key(Entry& entry);
  uint8_t place_of(const Entry& entry) const { return &entry - entries_.data() + 1; }

  NeighbourTable& neighbours_;
  Maps& maps_;
  bpf::Tables& tables_;
  std::map<NextHop, HopAddress> presumed_;
  std::vector<std::optional<MeshLink>> links_;  // up to the last that has been set
  struct {
    Time arrived;
    uint32_t label = 0;
  } packet_;
  std::vector<Entry> entries_;               // fewer than bpf::kHops
  std::array<uint8_t, 2> default_places_{};  // IPv6, then IPv4. No other prefix leaves a trail.
};

}  // namespace tidemesh::os
