#pragma once

#include <linux/pkt_cls.h>

#include "linux/bpf/packet.hpp"

using namespace tidemesh::bpf;

// The state that all the programs share. libbpf finds no map that is inside a namespace.
extern "C" {

#ifndef SIMULATED_KERNEL
// Bare words, since the kernel refuses the type information for a C++ class, and VERIFIED_ONCE needs that of
// the functions.
__u64 table_words[sizeof(Tables) / sizeof(__u64)];
static Tables& tables = reinterpret_cast<Tables&>(table_words);
// The verifier knows this, and so skips a border's code when a lamppost starts.
extern const volatile __u32 has_uplink = 0;
#endif

// The daemon fits it to the pool.
MAP(hosts, BPF_MAP_TYPE_ARRAY, BPF_F_MMAPABLE, 1, __u32, HostGroup);
// Babel's routes.
MAP(prefixes, BPF_MAP_TYPE_LPM_TRIE, BPF_F_NO_PREALLOC, kPrefixes, Destination, PrefixRoute);
// What Tables::routers has no room for.
MAP(more_routers, BPF_MAP_TYPE_LPM_TRIE, BPF_F_NO_PREALLOC, kAnchors, RouterKey, __u16);
MAP(own_addresses, BPF_MAP_TYPE_HASH, BPF_F_NO_PREALLOC, kOwnAddresses, Address, __u8);
MAP(networks, BPF_MAP_TYPE_LPM_TRIE, BPF_F_NO_PREALLOC, kNetworks, PrefixKey, Reach);
// What a phone may reach before it is admitted, beside the gateway and the resolvers.
MAP(garden, BPF_MAP_TYPE_LPM_TRIE, BPF_F_NO_PREALLOC, kNetworks, PrefixKey, __u8);
// mesh::NetworkExits. It holds the networks of all standings twice over.
MAP(network_exits, BPF_MAP_TYPE_LPM_TRIE, BPF_F_NO_PREALLOC, 65536, Destination, Stops);
// MAC addresses, in the form of Tables::phones.
MAP(bans, BPF_MAP_TYPE_HASH, BPF_F_NO_PREALLOC, kBans, __u64, __u8);
// By place in the pool. On a border the daemon fits it to the pool.
MAP(holdings, BPF_MAP_TYPE_ARRAY, BPF_F_MMAPABLE, 1, __u32, Holding);
// To places in Tables::hops and Tables::outlets.
MAP(places, BPF_MAP_TYPE_HASH, BPF_F_NO_PREALLOC, kHops, HopKey, __u8);
// By owner_of(), and then by Hint::key().
MAP(plans, BPF_MAP_TYPE_HASH, BPF_F_NO_PREALLOC, kPhones, __u32, Plan);
MAP(hints, BPF_MAP_TYPE_HASH, BPF_F_NO_PREALLOC, kHints, __u64, Hint);
// These get their sizes on a border.
MAP(bindings, BPF_MAP_TYPE_HASH, BPF_F_NO_PREALLOC, 1, Binding::Key, Binding);
MAP(clients, BPF_MAP_TYPE_HASH, BPF_F_NO_PREALLOC, 1, __u32, Client);
MAP(windows, BPF_MAP_TYPE_LRU_HASH, 0, 1, ConnectionKey, Window);
// Of Alerts. One that finds no room is raised again soon.
RING(alerts, 4096);
}

namespace tidemesh::bpf {

// Passing a packet on lets the operator's own filters run too.
constexpr int kPass = TC_ACT_UNSPEC;

// Every drop is counted.
INLINE int drop(Drop why) {
  __sync_fetch_and_add(&tables.drops[why], 1);
  return TC_ACT_SHOT;
}

INLINE __u32 current_tick() { return helper<BPF_FUNC_ktime_get_ns, __u64>() >> kTickShift; }

INLINE __u32 current_second() { return helper<BPF_FUNC_ktime_get_coarse_ns, __u64>() / 1'000'000'000; }

// A token bucket in one number: `paid` is when it will be full again.
INLINE bool afford(__u64& paid, __u64 per_second, __u64 burst) {
  const __u64 price = 1'000'000'000 / per_second;
  const auto now = helper<BPF_FUNC_ktime_get_ns, __u64>();
  const __u64 from = paid > now ? paid : now;
  if (from - now >= burst * price) return false;
  paid = from + price;
  return true;
}

}  // namespace tidemesh::bpf
