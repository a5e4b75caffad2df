#pragma once

#include <linux/types.h>

// Frames about flows, which pass between the daemon and hub_out and are on no wire. Both compilers read this
// file.
namespace tidemesh::bpf {

// EtherTypes. The first comes before an IP packet, and the second before a page, which hub_out fills in.
inline constexpr __u16 kCopyOfGuess = 0x88b6;
inline constexpr __u16 kFlowsOfPhone = 0x88b7;

// In place of the two MAC addresses, and in host byte order.
struct HubHeader {
  // Beside the exit: the packet is that border's refusal, and no guess.
  static constexpr __u32 kRefusal = 1U << 31;

  __u32 owner;
  __u32 fingerprint;
  __u32 exit;
};

// The same for kFlowsOfPhone. The programs of 0.5.0 read only the owner, and never say `found`.
struct PageQuestion {
  __u32 owner;
  __u32 page;
  // A `gate` takes the place of the ConnectionKey that follows the header.
  enum : __u32 { flows, ends, found, gate } wants;
};

}  // namespace tidemesh::bpf
