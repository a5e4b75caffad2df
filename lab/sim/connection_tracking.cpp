#include "sim/connection_tracking.hpp"

#include <array>

namespace tidemesh::lab {
namespace {

using Tcp = ConnectionTracking::Tcp;

enum Kind : uint8_t { syn, syn_ack, fin, ack, reset };

Kind kind_of(const Packet& packet) {
  constexpr size_t kFlagsAt = 13;
  const uint8_t flags = packet.payload.size() > kFlagsAt ? packet.payload[kFlagsAt] : 0;
  if ((flags & 0x04) != 0) return reset;
  if ((flags & 0x02) != 0) return (flags & 0x10) != 0 ? syn_ack : syn;
  return (flags & 0x01) != 0 ? fin : ack;
}

// Linux's table, but for simultaneous opens. `invalid` and `ignored` leave the entry as it is.
constexpr Tcp invalid{254};
constexpr Tcp ignored{255};
Tcp after(Tcp state, Kind kind, bool reply) {
  using enum ConnectionTracking::Tcp;
  const bool over = state == time_wait || state == closed;
  if (state == none) return kind == syn ? syn_sent : kind == ack ? established : invalid;
  switch (kind) {
    case syn:
      return reply ? invalid : state == syn_sent ? state : ignored;
    case syn_ack:
      return !reply ? invalid : state == syn_sent ? syn_received : ignored;
    case fin:
      return state == syn_sent ? invalid : over ? state : state <= established ? fin_wait : last_ack;
    case ack:
      if (state == syn_sent) return reply ? ignored : invalid;
      if (state == syn_received) return reply ? state : established;
      return state == fin_wait ? close_wait : state == last_ack ? time_wait : state;
    default:
      return closed;
  }
}

Duration timeout_of(Protocol protocol, const ConnectionTracking::Entry& entry) {
  // By state. os::InterfaceSetup raises that of close_wait from 60 s, and UDP's too.
  constexpr std::array<Seconds, 9> kTcp{0s, 120s, 60s, 5 * 24h, 120s, 2h, 30s, 120s, 10s};
  if (protocol == Protocol::tcp) return kTcp.at(static_cast<size_t>(entry.state));
  return protocol == Protocol::udp ? 180s : 30s;
}

}  // namespace

ConnectionTracking::Ends ConnectionTracking::ends_of(const Packet& packet, bool outward) {
  Ends ends{packet.v6 ? Prefix::of(packet.source6, 128) : Prefix::of(packet.source, 32),
            packet.v6 ? Prefix::of(packet.destination6, 128) : Prefix::of(packet.destination, 32)};
  ends.protocol = packet.protocol;
  if (packet.protocol == Protocol::tcp || packet.protocol == Protocol::udp) {
    Reader ports(packet.payload);
    ends.phone_port = ports.u16();
    ends.peer_port = ports.u16();
  }
  return outward ? ends : Ends{ends.peer, ends.phone, ends.peer_port, ends.phone_port, ends.protocol};
}

ConnectionTracking::State ConnectionTracking::see(Time now, const Packet& packet, bool outward,
                                                  bool may_begin) {
  if (now >= listed_at_ + 60s) list(now);
  const bool tcp = packet.protocol == Protocol::tcp;
  const Ends ends = ends_of(packet, outward);
  const auto old = entries_.find(ends);
  const bool known = old != entries_.end() && now < old->second.until &&
                     !(tcp && old->second.state >= Tcp::time_wait && kind_of(packet) == syn);
  Entry entry = known ? old->second : Entry{.inbound = !outward};
  const bool reply = outward == entry.inbound;
  if (tcp) {
    const Tcp next = after(entry.state, kind_of(packet), reply);
    if (next == invalid) return State::invalid;
    if (next == ignored) return State::established;
    entry.state = next;
  }
  if (!known && !may_begin) return State::fresh;
  // A reset ends at once a connection that has had no other answer.
  entry.until =
      entry.state == Tcp::closed && !entry.answered ? now : now + timeout_of(packet.protocol, entry);
  entry.answered |= reply;
  entries_.insert_or_assign(old, ends, entry);
  return known ? State::established : State::fresh;
}

const ConnectionTracking::Entry* ConnectionTracking::find(Time now, const Ends& ends) const {
  const auto found = entries_.find(ends);
  return found != entries_.end() && now < found->second.until ? &found->second : nullptr;
}

const std::map<ConnectionTracking::Ends, ConnectionTracking::Entry>& ConnectionTracking::list(Time now) {
  listed_at_ = now;
  std::erase_if(entries_, [&](const auto& each) { return each.second.until <= now; });
  return entries_;
}

}  // namespace tidemesh::lab
