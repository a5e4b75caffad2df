#pragma once

#include "linux/bpf/flows.hpp"

// What a border knows of whose an address's flows are. Both compilers read this file.
namespace tidemesh::bpf {

// The phone that the daemon has noted for an address. A flow is that phone's unless it is shown to be
// another's.
struct Holding {
  __attribute__((always_inline)) __u32 tag() const { return tags % 0x10000; }     // a table::PhoneTag, or 0
  __attribute__((always_inline)) __u32 sender() const { return tags / 0x10000; }  // a sender_tag(), or 0

  __u32 sure_until;  // the second at which that phone's lease runs out, or 0 if another may have the address
  __u32 tags;
};

// A socket's Binding stands for all its peers, and the address's last holder may have used the same port. So
// the peers of any other sender than the noted phone are kept in its `number`, as a Bloom filter.
__attribute__((always_inline)) inline __u32 peer_bits(const Address& peer, __u16 port) {
  const __u64 hash = scattered(scattered(__u64{peer.words[1]} << 32 | peer.words[3]) >> 16 ^ port);
  return 1U << (hash >> 59) | 1U << (hash >> 54) % 32 | 1U << (hash >> 49) % 32;
}

// The sender_tag() of the phone that is known to have sent to that peer, or 0.
__attribute__((always_inline)) inline __u32 sender_to(const Binding& binding, __u64 fingerprint, __u32 bits) {
  const bool has_peer = (fingerprint & kFlowIsTcp) != 0 || (binding.number & bits) == bits;
  return binding.state != Binding::marked && has_peer ? binding.sender : 0;
}

}  // namespace tidemesh::bpf
