#pragma once

#include "base/address.hpp"

namespace tidemesh {

// The shell's own number for a mesh interface.
using InterfaceId = uint32_t;

// This router's small number for another router, the anchor of the host routes to the phones there.
using Anchor = uint16_t;
inline constexpr Anchor kSelf = 0;
// Each run of a router has one, which outlives it by a little over a lease.
inline constexpr size_t kMaxAnchors = 32768;

struct NextHop {
  InterfaceId interface = 0;
  Ipv6 address;  // link-local
  auto operator<=>(const NextHop&) const = default;
};

// A router's own number for the link to one of its neighbours, from 1. It tells the routers nearby.
using LinkNumber = uint8_t;

}  // namespace tidemesh
