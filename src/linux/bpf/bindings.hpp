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

INLINE bool are_two_senders(__u32 one, __u32 other) { return one != 0 && other != 0 && one != other; }

INLINE bool is_anothers(const Binding& binding, Origin origin) {
  return are_two_senders(binding.sender, origin.tag);
}

INLINE Binding* binding_of(Origin origin, __u64 fingerprint) {
  Binding* binding = any_binding(origin.owner, fingerprint);
  return binding != nullptr && !is_anothers(*binding, origin) ? binding : nullptr;
}

INLINE Holding* holding_of(__u32 owner) {
  const __u32 index = owner - tables.pool;
  return lookup<Holding>(&holdings, &index);
}

// A bare packet names no sender, so its flow is taken for the noted phone's. That is a guess, which may keep
// a rival's call from being drawn here after a merge, but refuses no packet.
INLINE bool seems_anothers(const Binding& binding, Origin origin) {
  const Holding* holding = binding.sender == 0 ? holding_of(origin.owner) : nullptr;
  return holding != nullptr ? are_two_senders(holding->sender(), origin.tag) : is_anothers(binding, origin);
}

// Counts a new flow toward its owner's share. False if it has no more.
VERIFIED_ONCE bool admit_flow(__u32 owner, __u32 now) {
  if (Client* client = lookup<Client>(&clients, &owner)) {
    if (client->flows >= tables.occupancy.share()) return false;
    *client = {now, client->flows + 1};
    return true;
  }
  const Client first{now, 1};
  if (helper<BPF_FUNC_map_update_elem>(&clients, &owner, &first, __u64{BPF_ANY}) != 0) {
    ++tables.occupancy.failures;
    return false;
  }
  tables.steering.new_clients.add(owner);
  return true;
}

// The budget bounds what one phone adds between two sweeps, marks included.
VERIFIED_ONCE bool bind_flow(__u64 from, __u64 fingerprint, __u32 state, __u32 number) {
  const auto origin = __builtin_bit_cast(Origin, from);
  const __u32 now = current_beat();
  const Binding::Key key{fingerprint, origin.owner};
  const Binding binding{now, now, number, origin.tag, static_cast<Binding::State>(state)};
  if (!afford_own(Budget::flows, origin.owner, 2000, 8000) ||
      (state != Binding::marked && !admit_flow(origin.owner, now)))
    return false;
  const bool bound = helper<BPF_FUNC_map_update_elem>(&bindings, &key, &binding, __u64{BPF_ANY}) == 0;
  __sync_fetch_and_add(bound ? &tables.occupancy.bound : &tables.occupancy.failures, 1);
  return bound;
}

VERIFIED_ONCE bool date_client(__u32 owner, __u32 now) {
  Client* client = lookup<Client>(&clients, &owner);
  if (client == nullptr) return admit_flow(owner, now);
  client->used = now;
  return true;
}

INLINE void use(Binding& binding, __u32 owner, __u32 now) {
  const __u32 last = binding.used;
  binding.used = now;
  if ((now ^ last) >= kBeatsPerSecond) date_client(owner, now);
}

INLINE Outage last_outage(__u64 fingerprint) { return tables.steering.outages[fingerprint & kFlowIsV4]; }

enum class Passage : __u32 { leaves, refused, dropped };

// Until its first sweep, a border cannot say that it lacks a flow.
INLINE Passage unknown_flow() { return tables.steering.swept != 0 ? Passage::refused : Passage::dropped; }

// A router sends a connection straight to a border that lacks it only if its exit did not translate it.
INLINE bool adopts(__u64 fingerprint, bool named) {
  return named ? keeps_address(fingerprint) : may_adopt(fingerprint);
}

// Inlined, it would take the deepest chain of calls past the stack that Linux 6.1 allows. BTF cannot describe
// its real parameter.
static __attribute__((noinline)) Passage let_known_flow_out(void* entry, __u64 from, __u64 fingerprint,
                                                            bool named, __u32 acknowledged) {
  auto& binding = *static_cast<Binding*>(entry);
  const auto origin = __builtin_bit_cast(Origin, from);
  const auto role = static_cast<Role>(origin.role);
  const bool tcp = (fingerprint & kFlowIsTcp) != 0;
  if (tcp && role != Role::opening && role != Role::closing) {
    if (named && !adopts(fingerprint, named) && binding.misfits(acknowledged)) return unknown_flow();
    if (acknowledged != 0) binding.number = acknowledged;
    binding.numbered |= acknowledged != 0;
  }
  if (role != Role::opening) binding.state = Binding::open;
  if (binding.sender == 0) binding.sender = origin.tag;
  binding.unsolicited = 0;
  binding.finished |= finished_by(role, kPhoneFinished);
  const __u32 now = current_beat();
  if (!tcp) binding.on_datagram(now, last_outage(fingerprint));
  use(binding, origin.owner, now);
  return Passage::leaves;
}

// For a packet that has come straight, or with no exit `named`. Nobody else will take the latter.
VERIFIED_ONCE Passage let_flow_out(__u64 from, __u64 fingerprint, bool named, __u32 acknowledged) {
  const auto origin = __builtin_bit_cast(Origin, from);
  const bool opening = static_cast<Role>(origin.role) == Role::opening;
  Binding* binding = binding_of(origin, fingerprint);
  if (binding != nullptr && binding->state != Binding::marked &&
      (!opening || binding->state != Binding::open))
    return let_known_flow_out(binding, from, fingerprint, named, acknowledged);
  const bool begins = opening || ((fingerprint & kFlowIsTcp) != 0 ? adopts(fingerprint, named) : !named);
  if (!begins) return unknown_flow();
  return bind_flow(from, fingerprint, opening ? Binding::syn_sent : Binding::open, 0) ? Passage::leaves
                                                                                      : Passage::dropped;
}

// Before the first sweep, it may be of a flow that some phone opened under the last daemon.
INLINE void bind_unsolicited(__u32 owner, __u64 fingerprint) {
  if (!bind_flow(__builtin_bit_cast(__u64, Origin{owner}), fingerprint, Binding::open, 0)) return;
  if (Binding* binding = any_binding(owner, fingerprint)) binding->unsolicited = tables.steering.swept != 0;
}

// For a packet that the firewall has passed. If that `may_begin` a flow, the phone's answers will find it
// here. Gives whether the flow was known.
VERIFIED_ONCE bool let_flow_in(__u32 owner, __u64 fingerprint, Role role, __u32 sequence, bool may_begin) {
  if (role == Role::query) return false;
  Binding* binding = any_binding(owner, fingerprint);
  if (binding == nullptr || binding->state == Binding::marked || (may_begin && role == Role::opening)) {
    if (may_begin) bind_unsolicited(owner, fingerprint);
    return false;
  }
  const __u32 now = current_beat();
  if ((fingerprint & kFlowIsTcp) == 0) binding->on_answer(now);
  // A translated datagram flow is where its phone sends it, whatever its peer does.
  if ((fingerprint & kFlowIsTcp) != 0 || keeps_address(fingerprint)) use(*binding, owner, now);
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
