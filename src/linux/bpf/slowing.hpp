#pragma once

#include <linux/tcp.h>

#include "linux/bpf/connections.hpp"
#include "linux/bpf/uplink_queue.hpp"

// Applies window.hpp to packets.
namespace tidemesh::bpf {

// For a packet that is being delivered to a phone.
INLINE void note_backlog(__sk_buff* frame, const Packet& packet) {
  if (packet.dscp() == kBacklogDscp)
    tables.backlogs.note(index_of(packet, packet.destination), reversed(packet.ports(frame)));
}

INLINE Window* window_of(const ConnectionKey& key) { return lookup<Window>(&windows, &key); }

// Gives a Greeting.
VERIFIED_ONCE __u32 greeting_in(__u64 first, __u64 second, __u64 third, __u64 fourth, __u64 fifth) {
  const __u64 words[]{first, second, third, fourth, fifth, 0};
  return __builtin_bit_cast(__u32, read_greeting(reinterpret_cast<const __u8*>(words)));
}

VERIFIED_ONCE bool open_window(__u32 phone, __u32 peer, __u32 ports, __u32 greeting) {
  const ConnectionKey key{phone, peer, ports};
  const Window window = Window::opened(flow_clock(), __builtin_bit_cast(Greeting, greeting));
  return helper<BPF_FUNC_map_update_elem>(&windows, &key, &window, __u64{BPF_ANY}) == 0;
}

VERIFIED_ONCE bool accept_window(__u32 phone, __u32 peer, __u32 ports, __u32 greeting, __u32 seq) {
  Window* window = window_of({phone, peer, ports});
  if (window != nullptr) window->on_accepted(flow_clock(), __builtin_bit_cast(Greeting, greeting), seq);
  return window != nullptr;
}

VERIFIED_ONCE bool note_data(__u32 phone, __u32 peer, __u32 ports, __u32 end) {
  Window* window = window_of({phone, peer, ports});
  if (window != nullptr) window->on_data(end);
  return window != nullptr;
}

// `field` has 1 above it if the packet is flagged.
VERIFIED_ONCE __u32 window_field(__u32 phone, __u32 peer, __u32 ports, __u32 ack, __u32 field) {
  Window* window = window_of({phone, peer, ports});
  return window != nullptr ? window->on_acknowledgement(flow_clock(), ack, field, field >> 16 != 0) : field;
}

INLINE __u32 ports_of(const tcphdr& header) {
  return __u32{swapped(header.source)} << 16 | swapped(header.dest);
}

INLINE bool load_tcp(__sk_buff* frame, const Packet& packet, __u32 phone, tcphdr& header) {
  return packet.protocol == IPPROTO_TCP && packet.fragment == 0 && phone < tables.size &&
         load(frame, packet.payload, header);
}

INLINE __u32 greeting_of(__sk_buff* frame, const Packet& packet, const tcphdr& header) {
  __u64 words[kMostOptionBytes / sizeof(__u64)]{};
  const __u64 last = opaque(header.doff * 4 - sizeof header - 1);
  if (last < kMostOptionBytes)
    helper<BPF_FUNC_skb_load_bytes>(frame, packet.payload + sizeof header, words, last + 1);
  return greeting_in(words[0], words[1], words[2], words[3], words[4]);
}

// For a packet from a border's kernel to the phone at that place in the pool.
INLINE void follow_sender(__sk_buff* frame, const Packet& packet, __u32 phone) {
  tcphdr header;
  if (!load_tcp(frame, packet, phone, header)) return;
  const __u32 peer = packet.source.words[3];
  const __u32 ports = reversed(ports_of(header));
  if (header.syn != 0) {
    accept_window(phone, peer, ports, greeting_of(frame, packet, header), swapped(header.seq));
  } else {
    note_data(phone, peer, ports, swapped(header.seq) + frame->len - packet.payload - header.doff * 4);
  }
}

// For a packet that is leaving the district.
INLINE void limit_window(__sk_buff* frame, const Packet& packet) {
  const bool flagged = packet.dscp() == kBacklogDscp;
  if (flagged) packet.set_dscp(frame, ETH_HLEN, 0);
  const __u32 phone = index_of(packet, packet.source);
  tcphdr header;
  if (!load_tcp(frame, packet, phone, header)) return;
  const __u32 peer = packet.destination.words[3];
  const __u32 ports = ports_of(header);
  if (header.syn != 0) {
    open_window(phone, peer, ports, header.ack != 0 ? 0 : greeting_of(frame, packet, header));
  } else if (header.ack != 0 && header.rst == 0) {
    const __u32 flag = hidden(frame, flagged || is_backlogged_at_uplink(phone, ports));
    const auto field = swapped<__u16>(
        window_field(phone, peer, ports, swapped(header.ack_seq), flag << 16 | swapped(header.window)));
    if (field != header.window && store(frame, packet.payload + __builtin_offsetof(tcphdr, window), field))
      helper<BPF_FUNC_l4_csum_replace>(frame, packet.payload + __builtin_offsetof(tcphdr, check),
                                       __u64{header.window}, __u64{field}, 2);
  }
}

}  // namespace tidemesh::bpf
