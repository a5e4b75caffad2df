#pragma once

#include <linux/types.h>

// A border's checks of its uplink. The daemon sends one to the hub, whose program hands it to the kernel as
// it does a phone's packet. The answer comes back the same way. Both compilers read this file.
namespace tidemesh::bpf {

// The place in the pool that checks come from. No phone is given it.
inline constexpr __u32 kCheckSource = 0;
// An answer is given this EtherType, which IEEE 802 keeps for local use, so that the daemon's socket need
// not look at phones' packets.
inline constexpr __u16 kCheckAnswer = 0x88b5;
// The priority that the firewall gives a packet for the hub, once it has let it pass.
inline constexpr __u32 kPassedFirewall = 0x74696465;
// That which uplink_in gives a datagram for a port of the border's on which nothing listens.
inline constexpr __u32 kNoListener = 0x74690001;
// That which the guard gives a packet for the router itself.
inline constexpr __u32 kPassedGuard = 0x74690002;

// What uplink_in makes of the first 32 bits of a border's inner address, and the firewall undoes. No network
// begins so in either family, and every checksum stays right.
__attribute__((always_inline)) inline __u32 disguised(__u32 start) {
  constexpr __u32 kUnused = 0xfc00;
  return kUnused << 16 | ((start >> 16) + (start & 0xffff) + 0xffff - kUnused) % 0xffff;
}

}  // namespace tidemesh::bpf
