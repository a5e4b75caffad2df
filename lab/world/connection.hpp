#pragma once

#include "world/log.hpp"

namespace tidemesh::lab {

// A connection to the internet host through NAT, which ties it to where its first packet came out.
struct Connection {
  uint16_t port = 0;  // the phone's
  uint16_t host_port = 0;
  Outside outside;              // it has no uplink until a packet has left
  Time heard;                   // the host's latest packet of it, or else the phone's first
  RouterIndex left_by = kNone;  // the uplink of its latest packet
  Time strayed = Time::min();   // as last noted

  bool open() const { return outside.uplink != kNone; }

  void note(Log& log, Time now, PhoneIndex phone, RouterIndex router, ConnectionEvent::Kind kind) const {
    log.connections.push_back({now - Time{}, kind, router, phone, port, host_port, now - heard});
  }

  // The host has a packet of it. Returns false if that resets it.
  bool on_packet(Log& log, Time now, PhoneIndex phone, const Outside& from) {
    const bool moved = open() && from != outside;
    if (from != outside)
      note(log, now, phone, from.uplink,
           moved ? ConnectionEvent::Kind::moved : ConnectionEvent::Kind::opened);
    outside = from;
    heard = now;
    return !moved;
  }

  // The same for a datagram. The host is deaf to any border but the first, as a TURN server is, so a flow
  // that has moved works again only if it goes back. Its program gives up long after it should have.
  bool on_datagram(Log& log, Time now, PhoneIndex phone, const Outside& from) {
    constexpr Duration kNotedEvery = 500ms;
    constexpr Duration kGivesUp = 45s;
    left_by = from.uplink;
    if (!open() || from.uplink == outside.uplink) return on_packet(log, now, phone, from);
    if (strayed <= now - kNotedEvery) {
      strayed = now;
      note(log, now, phone, from.uplink, ConnectionEvent::Kind::strayed);
    }
    return now - heard < kGivesUp;
  }
};

}  // namespace tidemesh::lab
