#pragma once

#include <linux/types.h>

// Frames about flows, which pass between the daemon and hub_out and are on no wire. Both compilers read this
// file.
namespace tidemesh::bpf {

// EtherTypes. The first comes before an IP packet, and the second before a FlowSet, which hub_out fills in.
inline constexpr __u16 kCopyOfGuess = 0x88b6;
inline constexpr __u16 kFlowsOfPhone = 0x88b7;

// In place of the two MAC addresses, and in host byte order.
struct HubHeader {
  __u32 owner;
  // Of a guess.
  __u32 fingerprint;
  __u32 exit;
};

}  // namespace tidemesh::bpf
