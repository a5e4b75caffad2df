#pragma once

#include "linux/bpf/budgets.hpp"
#include "linux/bpf/connections.hpp"

// A border's table of the flows that leave by it.
namespace tidemesh::bpf {

// What the functions below need of a packet, beside its flow's fingerprint.
struct Origin {
  __u32 owner;
  __u16 tag;  // as sender_tag()
  __u16 role;
};

INLINE __u64 origin_of(__sk_buff* frame, const Packet& packet, __u32 owner, Role role) {
  return __builtin_bit_cast(__u64, Origin{owner, sender_of(frame, packet), static_cast<__u16>(role)});
}

INLINE Binding* any_binding(__u32 owner, __u64 fingerprint) {
  const Binding::Key key{fingerprint, owner};
  return lookup<Binding>(&bindings, &key);
}

INLINE bool is_anothers(const Binding& binding, Origin origin) {
  return binding.sender != 0 && origin.tag != 0 && binding.sender != origin.tag;
}

INLINE Binding* binding_of(Origin origin, __u64 fingerprint) {
  Binding* binding = any_binding(origin.owner, fingerprint);
  return binding != nullptr && !is_anothers(*binding, origin) ? binding : nullptr;
}

INLINE Holding* holding_of(__u32 owner) {
  const __u32 index = owner - tables.pool;
  return lookup<Holding>(&holdings, &index);
}

// A bare packet is taken for the noted phone's, so that its flow is not claimed for a rival after a merge.
INLINE __u16 likely_sender(Origin origin) {
  if (origin.tag != 0) return origin.tag;
  const Holding* holding = holding_of(origin.owner);
  return holding != nullptr ? holding->sender() : 0;
}

VERIFIED_ONCE bool note_client(__u32 owner, __u32 now) {
  if (__u32* used = lookup<__u32>(&clients, &owner)) {
    *used = now;
    return false;
  }
  helper<BPF_FUNC_map_update_elem>(&clients, &owner, &now, __u64{BPF_ANY});
  tables.steering.new_clients.add(owner);
  return true;
}

// The budget keeps one phone from filling the table between two sweeps.
VERIFIED_ONCE bool bind_flow(__u64 origin, __u64 fingerprint, __u32 state, __u32 number) {
  const __u32 owner = __builtin_bit_cast(Origin, origin).owner;
  const __u16 tag = likely_sender(__builtin_bit_cast(Origin, origin));
  const __u32 now = current_beat();
  const Binding::Key key{fingerprint, owner};
  const Binding binding{now, now, number, tag, static_cast<Binding::State>(state)};
  if (!afford_own(Budget::flows, owner, 2000, 8000) ||
      helper<BPF_FUNC_map_update_elem>(&bindings, &key, &binding, __u64{BPF_ANY}) != 0)
    return false;
  if (state != Binding::marked) note_client(owner, now);
  return true;
}

INLINE void use(Binding& binding, __u32 owner) {
  const __u32 now = current_beat();
  if ((now ^ binding.used) >= kBeatsPerSecond) note_client(owner, now);
  binding.used = now;
}

enum class Passage : __u32 { leaves, refused, dropped };

// Until its first sweep, a border cannot say that it lacks a flow.
INLINE Passage unknown_flow() { return tables.steering.swept != 0 ? Passage::refused : Passage::dropped; }

// For a packet that has come straight, or with no exit `named`. Nobody else will take the latter.
VERIFIED_ONCE Passage let_flow_out(__u64 from, __u64 fingerprint, bool named, __u32 acknowledged) {
  const auto origin = __builtin_bit_cast(Origin, from);
  const auto role = static_cast<Role>(origin.role);
  const bool tcp = (fingerprint & kFlowIsTcp) != 0;
  Binding* binding = binding_of(origin, fingerprint);
  const bool known = binding != nullptr && binding->state != Binding::marked;
  if (!known || (role == Role::opening && binding->state == Binding::open)) {
    const bool begins = role == Role::opening || (tcp ? may_adopt(fingerprint) : !named);
    if (!begins) return unknown_flow();
    const __u32 state = role == Role::opening ? Binding::syn_sent : Binding::open;
    return bind_flow(from, fingerprint, state, 0) ? Passage::leaves : Passage::dropped;
  }
  const bool took_anothers = binding->state == Binding::syn_sent ||
                             (binding->state == Binding::syn_answered && !binding->is_taken_by(acknowledged));
  if (took_anothers && named && role != Role::opening && role != Role::closing && !may_adopt(fingerprint))
    return unknown_flow();
  use(*binding, origin.owner);
  if (role != Role::opening) binding->state = Binding::open;
  if (binding->sender == 0) binding->sender = likely_sender(origin);
  binding->finished |= finished_by(role, kPhoneFinished);
  return Passage::leaves;
}

// For a packet that the firewall has passed. If that `may_begin` a flow, the phone's answers will find it
// here. Gives whether the flow was known.
VERIFIED_ONCE bool let_flow_in(__u32 owner, __u64 fingerprint, Role role, __u32 sequence, bool may_begin) {
  if (role == Role::query) return false;
  Binding* binding = any_binding(owner, fingerprint);
  if (binding == nullptr || binding->state == Binding::marked || (may_begin && role == Role::opening)) {
    if (may_begin) bind_flow(__builtin_bit_cast(__u64, Origin{owner}), fingerprint, Binding::open, 0);
    return false;
  }
  use(*binding, owner);
  binding->answered = 1;
  binding->finished |= finished_by(role, kPeerFinished);
  if (role == Role::middle) binding->state = Binding::open;
  if (role != Role::opening || binding->state == Binding::open) return true;
  // SYN cookies give a repeated SYN another number.
  const bool same = binding->state == Binding::syn_sent ||
                    (binding->state == Binding::syn_answered && binding->number == sequence);
  binding->state = same ? Binding::syn_answered : Binding::unsure;
  binding->number = sequence;
  return true;
}

// For a packet that a border's kernel has for the district. Of its own, only a SYN counts, since it also
// prods.
INLINE void note_let_in(__sk_buff* frame, const Packet& packet) {
  const Role role = role_of_answer(frame, packet);
  if (frame->ingress_ifindex == 0 ? role != Role::opening : came_from_district(frame)) return;
  const bool may_begin = packet.protocol == IPPROTO_TCP ? role == Role::opening && !is_syn_ack(frame, packet)
                                                        : packet.ports(frame) >> 16 != 53;
  let_flow_in(owner_of(packet, packet.destination), fingerprint_of_answer(frame, packet), role,
              tcp_number(frame, packet, __builtin_offsetof(TcpHeader, sequence)), may_begin);
}

// So lately that connection tracking has it too.
VERIFIED_ONCE bool has_passed_lately(__u32 owner, __u64 fingerprint) {
  constexpr __u32 kSurelyTracked = 28 * kBeatsPerSecond;
  const Binding* binding = any_binding(owner, fingerprint);
  return binding != nullptr && binding->state != Binding::marked &&
         current_beat() - binding->used < kSurelyTracked;
}

}  // namespace tidemesh::bpf
