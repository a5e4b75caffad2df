#pragma once

#include "world/log.hpp"

namespace tidemesh::lab {

// A connection to the internet host through NAT, which ties it to the uplink that its first packet left by.
struct Connection {
  uint16_t port = 0;         // the phone's
  RouterIndex exit = kNone;  // until a packet has left
  Time began;

  // The host has a packet of it, by that uplink. Returns false if that resets it.
  bool on_packet(Log& log, Time now, PhoneIndex phone, RouterIndex uplink) {
    if (uplink == exit) return true;
    const bool first = exit == kNone;
    log.exits.push_back({now - Time{}, uplink, phone, exit, first ? 0s : now - began});
    exit = uplink;
    began = now;
    return first;
  }
};

}  // namespace tidemesh::lab
