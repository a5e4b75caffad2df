#pragma once

#include "world/log.hpp"

namespace tidemesh::lab {

// A connection to the internet host through NAT, which ties it to where its first packet came out.
struct Connection {
  uint16_t port = 0;  // the phone's
  uint16_t host_port = 0;
  Outside outside;  // it has no uplink until a packet has left
  Time heard;       // the host's latest packet of it, or else the phone's first
  bool unanswered = false;

  bool open() const { return outside.uplink != kNone; }

  void note(Log& log, Time now, PhoneIndex phone, RouterIndex router, ConnectionEvent::Kind kind) const {
    log.connections.push_back({now - Time{}, kind, router, phone, port, host_port, now - heard, unanswered});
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
};

}  // namespace tidemesh::lab
