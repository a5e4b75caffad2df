#pragma once

#include <map>

#include "base/time.hpp"
#include "world/wire.hpp"

namespace tidemesh::lab {

// A model of Linux's connection tracking at a border, with the timeouts that the daemon leaves it with. It
// takes every segment to be in its window. It outlives the daemon, but not the power.
class ConnectionTracking {
 public:
  struct Ends {
    Prefix phone;  // both of full length
    Prefix peer;
    uint16_t phone_port = 0;  // both 0 but in TCP and UDP
    uint16_t peer_port = 0;
    Protocol protocol = Protocol::udp;
    auto operator<=>(const Ends&) const = default;
  };

  enum class Tcp : uint8_t {
    none,
    syn_sent,
    syn_received,
    established,
    fin_wait,
    close_wait,
    last_ack,
    time_wait,
    closed
  };

  struct Entry {
    Time until;
    Tcp state = Tcp::none;
    bool inbound = false;   // the peer began it
    bool answered = false;  // by the other end
  };

  // As nftables' `ct state`, but a packet of a flow that has had no answer is `established` too.
  enum class State : uint8_t { established, fresh, invalid };

  static Ends ends_of(const Packet& packet, bool outward);

  // Follows the packet. A `fresh` one makes an entry only if it `may_begin`, as the firewall then passes it.
  State see(Time now, const Packet& packet, bool outward, bool may_begin);
  // Null if there is none.
  const Entry* find(Time now, const Ends& ends) const;
  const std::map<Ends, Entry>& list(Time now);
  void forget(const Ends& ends) { entries_.erase(ends); }

 private:
  std::map<Ends, Entry> entries_;
  Time listed_at_;
};

}  // namespace tidemesh::lab
