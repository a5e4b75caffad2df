#pragma once

#include <functional>
#include <map>
#include <set>

#include "linux/kernel/bindings.hpp"

namespace tidemesh::os {

// For which a border has the memory.
uint32_t most_connections();

// Each flow of a phone's or a router's that the kernel tracks, and so may be translating, whichever daemon or
// release let it out. Throws if the kernel cannot list them.
void read_tracked_flows(const Pool& pool, const Bindings::Each& each);

// Linux takes a repeated FIN for the other end's, and soon forgets the connection. This undoes that, for
// those that are still half closed. It walks all connections, and throws if the kernel refuses.
void keep_half_closed(const Pool& pool, const Bindings& bindings);

// Hosts that have taken a phone's TCP connection.
struct Servers {
  static constexpr size_t kMost = 16;

  std::map<Prefix, uint16_t> ports;
  std::set<Prefix> peers;  // of datagram flows, which can only be pinged; kMost too
  // They are several, and with the peers have all the flows that are open, or else those of many phones.
  bool conclusive = false;
};

// Of those that `suits` accepts. It walks all connections.
Servers read_servers(const Pool& pool, bool v4, const std::function<bool(const Prefix&)>& suits);

// A carrier may give the border an address that a phone has too. Between the hub and the NAT, that phone goes
// by this one.
inline Ipv4 stand_in_for(Ipv4 phone) { return {241U << 24 | (phone.value & 0xffffff)}; }

struct Unwanted {
  std::set<Ipv4> public_addresses;  // to which they are translated
  Successions phones;               // in both families, but for the flows that it spares
  std::set<Ipv4> idle_phones;       // unless they have a live flow by then
  std::optional<size_t> share;      // beyond which any phone's are
};

// Has the kernel forget those connections. It walks them all, so it is not for the event loop. Throws if the
// kernel refuses.
void forget_connections(const Pool& pool, const Bindings& bindings, const Unwanted& unwanted);

}  // namespace tidemesh::os
