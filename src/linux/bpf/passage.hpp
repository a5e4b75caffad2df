#pragma once

#include "linux/bpf/border.hpp"
#include "linux/bpf/let_out.hpp"
#include "linux/bpf/slowing.hpp"

// Applies let_out.hpp and gate.hpp to a border's packets.
namespace tidemesh::bpf {

// The sender's mark_of(), with Wrapping::kGuess if the packet has that. It must not be unwrapped yet.
INLINE __u32 origin_of(__sk_buff* frame, const Packet& packet) {
  __u16 tag = 0;
  if (!packet.v6 && packet.wrapped) load(frame, ETH_HLEN + sizeof(iphdr) + 2, tag);
  const __u32 mark =
      mark_of(packet.v6 || packet.wrapped ? swapped(tag) : tag_of_holder(packet.source.words[3]));
  return mark | (packet.wrapping.word & Wrapping::kGuess);
}

INLINE bool is_guess(__u32 origin) { return (origin & Wrapping::kGuess) != 0; }

INLINE Leaving leaving(__u32 fingerprint, Role role, __u32 origin) {
  return {fingerprint, role, is_guess(origin), tables.steering.translates != 0, origin % kExit};
}

VERIFIED_ONCE __u32 place_among_few(__u32 owner, __u32 fingerprint, bool needed) {
  const auto* few =
      needed ? find_or_add<FewFlows>(&few_let_out, owner) : find_page<FewFlows>(&few_let_out, owner);
  return few != nullptr ? few->place_for(flow_clock(), fingerprint) : FewFlows::kMost;
}

VERIFIED_ONCE bool outgrow_few_flows(__u32 owner) {
  const FewFlows* few = find_page<FewFlows>(&few_let_out, owner);
  FlowSet* set = find_or_add(&let_out_flows, owner);
  if (set == nullptr) return false;
  asm volatile("" : "+r"(few));  // or the two tests become arithmetic on pointers, which the verifier refuses
  if (few != nullptr) few->add_to(*set);
  return true;
}

INLINE FlowSet::Entry* among_few(__u32 owner, __u64 place) {
  if (opaque(place) >= FewFlows::kMost) return nullptr;
  auto* few = find_page<FewFlows>(&few_let_out, owner);
  return few != nullptr ? &few->places[opaque(place) % FewFlows::kMost] : nullptr;
}

VERIFIED_ONCE Passage pass_by_few_flows(__u32 owner, __u64 place, __u32 fingerprint, Role role,
                                        __u32 origin) {
  const __u32 beat = FlowSet::beat_of(flow_clock());
  if (FlowSet::Entry* entry = among_few(owner, place))
    return let_out(*entry, beat, leaving(fingerprint, role, origin));
  FlowSet::Entry none{};
  return let_out(none, beat, leaving(fingerprint, role, origin));
}

// At Price::new_page if the phone has no whole set.
VERIFIED_ONCE FlowSet::Offer offer_at_border(__u32 owner, __u32 fingerprint) {
  FlowSet* set = find_page(&let_out_flows, owner);
  return set != nullptr ? set->offer_for(FlowSet::beat_of(flow_clock()), fingerprint)
                        : FlowSet::offer_at(FlowSet::Price::new_page);
}

VERIFIED_ONCE Passage let_flow_out(__u32 owner, __u32 fingerprint, Role role, __u32 origin) {
  if (role == Role::query) return Passage::usual;
  FlowSet::Offer offer = offer_at_border(owner, fingerprint);
  if (offer == FlowSet::offer_at(FlowSet::Price::new_page)) {
    const __u32 place = place_among_few(owner, fingerprint, !is_guess(origin));
    if (is_guess(origin) || place < FewFlows::kMost || !outgrow_few_flows(owner))
      return pass_by_few_flows(owner, place, fingerprint, role, origin);
    offer = offer_at_border(owner, fingerprint);
  }
  FlowSet* set = find_page(&let_out_flows, owner);
  if (set == nullptr) return Passage::usual;
  return let_out(*set, offer, FlowSet::beat_of(flow_clock()), leaving(fingerprint, role, origin));
}

// Null unless the flow is known.
INLINE FlowSet::Entry* let_out_entry(__u32 owner, __u32 fingerprint, __u32 beat) {
  FlowSet* set = find_page(&let_out_flows, owner);
  FlowSet::Entry* entry = set != nullptr ? set->find(beat, fingerprint)
                                         : among_few(owner, place_among_few(owner, fingerprint, false));
  return entry != nullptr && entry->is(beat, fingerprint) ? entry : nullptr;
}

// So lately that connection tracking has it too.
VERIFIED_ONCE bool has_passed_lately(__u32 owner, __u32 fingerprint) {
  const __u32 beat = FlowSet::beat_of(flow_clock());
  const FlowSet::Entry* entry = let_out_entry(owner, fingerprint, beat);
  return entry != nullptr && entry->idle(beat) < FlowSet::kGuessLife;
}

// Gives whether the flow is known.
VERIFIED_ONCE bool let_flow_in(__u32 owner, __u32 fingerprint, Role role) {
  if (role == Role::query) return false;
  const __u32 beat = FlowSet::beat_of(flow_clock());
  FlowSet::Entry* entry = let_out_entry(owner, fingerprint, beat);
  if (entry == nullptr) return false;
  let_in(*entry, beat, role);
  return true;
}

// Gives a Gate::Verdict.
VERIFIED_ONCE __u32 try_gate(__u32 owner, __u32 peer, __u32 ports, __u32 flags, __u32 acknowledged) {
  const ConnectionKey key{owner, peer, ports};
  if ((flags & kAck) == 0) {
    const Gate closed{};
    if ((flags & kSyn) != 0) helper<BPF_FUNC_map_update_elem>(&gates, &key, &closed, __u64{BPF_NOEXIST});
    return Gate::unknown;
  }
  const Gate* gate = lookup<Gate>(&gates, &key);
  const Gate::Verdict verdict = gate != nullptr ? gate->judge(acknowledged) : Gate::unknown;
  if (verdict == Gate::taken) helper<BPF_FUNC_map_delete_elem>(&gates, &key);
  return verdict;
}

VERIFIED_ONCE bool show_gate(__u32 owner, __u32 peer, __u32 ports, __u32 sequence) {
  const ConnectionKey key{owner, peer, ports};
  Gate* gate = lookup<Gate>(&gates, &key);
  if (gate == nullptr) return false;
  gate->on_syn_ack(sequence);
  return true;
}

INLINE __u32 tcp_number(__sk_buff* frame, const Packet& packet, __u32 offset) {
  __u32 number = 0;
  load(frame, packet.payload + offset, number);
  return swapped(number);
}

// False if the segment acknowledges another border's SYN-ACK.
INLINE bool passes_gate(__sk_buff* frame, const Packet& packet) {
  if (packet.v6 || packet.protocol != IPPROTO_TCP || packet.payload == 0) return true;
  const __u32 owner = swapped(packet.source.words[3]);
  const __u32 peer = swapped(packet.destination.words[3]);
  const __u32 ports = packet.ports(frame);
  const __u32 verdict =
      try_gate(owner, peer, ports, tcp_number(frame, packet, __builtin_offsetof(TcpHeader, words)) >> 16,
               tcp_number(frame, packet, __builtin_offsetof(TcpHeader, acknowledged)));
  if (verdict == Gate::taken)
    let_flow_in(owner, fingerprint_of(false, IPPROTO_TCP, peer, ports), Role::middle);
  return verdict != Gate::not_taken;
}

// Records the flow, so that its phone's next router can find it. False if the packet is a wrong guess.
INLINE bool may_let_out(__sk_buff* frame, const Packet& packet, __u32 origin) {
  const __u32 owner = owner_of(packet, packet.source);
  // A UDP flow is all of a socket's peers, and the others may have another exit.
  if (owner == 0 || (packet.protocol != IPPROTO_TCP && exit_of_network(packet) != 0)) return true;
  const FlowOfPacket flow = flow_of(frame, packet, owner);
  const Passage passage = let_flow_out(owner, flow.fingerprint, flow.role, origin);
  if (passage >= Passage::lasting && (packet.wrapping.has(kExit) || tables.steering.wraps == 0))
    store(frame, ETH_ALEN, swapped(passage == Passage::astray ? kAstray : kMayReset));
  if (flow.role == Role::opening) count_call(packet, owner, flow.fingerprint);
  return passage != Passage::refused;
}

// For a packet that a border's kernel has let in for the district.
INLINE void note_let_in(__sk_buff* frame, const Packet& packet) {
  const __u32 owner = owner_of(packet, packet.destination);
  const Role role = role_of_answer(frame, packet);
  let_flow_in(owner, fingerprint_of_answer(frame, packet), role);
  if (role != Role::opening || packet.v6) return;
  show_gate(owner, swapped(packet.source.words[3]), reversed(packet.ports(frame)),
            tcp_number(frame, packet, __builtin_offsetof(TcpHeader, sequence)));
}

}  // namespace tidemesh::bpf
