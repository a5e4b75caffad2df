#pragma once

#include "linux/bpf/connections.hpp"
#include "linux/bpf/frames.hpp"

// A router's hints for the flows of its phones.
namespace tidemesh::bpf {

INLINE Hint* hint_at(__u32 owner, __u32 slot) {
  const __u64 key = Hint::key(owner, slot);
  return lookup<Hint>(&hints, &key);
}

// How fit a slot is for the flow. A datagram flow loses only a tour with its hint, but a listener would never
// be prodded.
enum Fit : __u64 { listeners, spare, vacant, own };

// Gives a Fit, above the beats for which the slot has been idle.
VERIFIED_ONCE __u64 fit_of_slot(__u32 owner, __u32 slot, __u64 fingerprint) {
  const Hint* hint = hint_at(owner, slot);
  if (hint == nullptr || hint->fingerprint == fingerprint)
    return (hint == nullptr ? Fit::vacant : Fit::own) << 32;
  const bool listens = (hint->fingerprint & kFlowIsTcp) != 0 && hint->finished != kClosed;
  return (listens ? Fit::listeners : Fit::spare) << 32 | (current_beat() - hint->used);
}

// Gives the flow's slot, or Hint::kSlots if it has none. If it `needs` one, it takes the fittest.
VERIFIED_ONCE __u32 slot_of_hint(__u32 owner, __u64 fingerprint, bool needs) {
  __u64 best = 0;
  for (__u32 choice = 0; choice < Hint::kChoices; ++choice) {
    const __u32 slot = Hint::slot(fingerprint, choice);
    const __u64 fit = fit_of_slot(owner, slot, fingerprint);
    if (fit >> 32 == Fit::own) return slot;
    best += beyond((fit * Hint::kChoices + Hint::kChoices - 1 - choice) * Hint::kSlots + slot, best);
  }
  const __u64 key = Hint::key(owner, best);
  if (!needs || helper<BPF_FUNC_map_update_elem>(&hints, &key, &tables.no_hint, __u64{BPF_ANY}) != 0)
    return Hint::kSlots;
  if (Hint* fresh = lookup<Hint>(&hints, &key)) {
    fresh->fingerprint = fingerprint;
    fresh->used = current_beat();
  }
  return best % Hint::kSlots;
}

// Null if there is none, or no room for one.
INLINE Hint* hint_of(__u32 owner, __u64 fingerprint, bool needs) {
  Hint* first = hint_at(owner, Hint::slot(fingerprint, 0));
  if (first != nullptr && first->fingerprint == fingerprint) return first;
  const __u32 slot = slot_of_hint(owner, fingerprint, needs);
  return slot < Hint::kSlots ? hint_at(owner, slot) : nullptr;
}

VERIFIED_ONCE bool heed_answer(__u32 owner, __u64 fingerprint, Role role, __u32 acknowledged) {
  Hint* hint = hint_of(owner, fingerprint, false);
  if (hint == nullptr) return false;
  hint->used = current_beat();
  if (role != Role::closing) hint->settled = acknowledged;
  hint->finished |= finished_by(role, kPeerFinished);
  hint->end_wait();
  return true;
}

// For a packet that is being delivered. This router's own prods and resets are no answers.
INLINE void note_answer(__sk_buff* frame, const Packet& packet) {
  const __u32 from = frame->ingress_ifindex;
  if (packet.protocol == IPPROTO_TCP && packet.payload != 0 && from != 0 && from != tables.access)
    heed_answer(owner_of(packet, packet.destination), fingerprint_of_answer(frame, packet),
                role_of_answer(frame, packet),
                tcp_number(frame, packet, __builtin_offsetof(TcpHeader, acknowledged)));
}

VERIFIED_ONCE bool heed_receipt(__u32 owner, __u64 fingerprint, __u32 wrapping, __u32 kind) {
  const Wrapping named{wrapping};
  if (kind == Receipt::alive) {
    tables.steering.alive.add(named.router());
    return true;
  }
  Hint* hint = hint_of(owner, fingerprint, false);
  if (hint == nullptr) return false;
  const bool tcp = (fingerprint & kFlowIsTcp) != 0;
  // An earlier tour may have left out a border that has come back since. No other can have a connection.
  const bool holds_always = kind == (kind == Receipt::taken && tcp ? Receipt::taken : Receipt::misdirected);
  if (!holds_always && !named.is_of(hint->revision)) return false;
  if (kind == Receipt::taken) {
    hint->exit = kExit | named.router();
    hint->confirmed = true;
    if (!tcp || !named.has(Wrapping::kInDoubt)) hint->end_wait();
  } else if (tcp) {
    hint->on_refused(current_beat());
    // Only the packet can say where it has been, since the hint may have learnt its exit meanwhile.
    if (named.has(Wrapping::kLastChance))
      hint->disowned = kind == Receipt::unclaimed || (kExit | named.router()) == hint->exit;
    ++tables.steering.refusals;
  } else {
    hint->confirmed = false;
    hint->exit = 0;
  }
  return true;
}

// No phone can send from the gateway's address.
INLINE bool is_receipt_for_guest(const Packet& packet) {
  return packet.protocol == Receipt::kProtocol && !packet.wrapping.has(kExit) && !packet.detoured() &&
         index_of(packet, packet.source) == kGateway && is_hosted(owner_of(packet, packet.destination));
}

INLINE int take_receipt(__sk_buff* frame, const Packet& packet) {
  Receipt receipt;
  if (packet.payload == 0 || !load(frame, packet.payload, receipt)) return drop(not_routable);
  heed_receipt(owner_of(packet, packet.destination), swapped(receipt.fingerprint), swapped(receipt.wrapping),
               swapped(receipt.kind));
  return TC_ACT_SHOT;
}

// Or Hint::kSlots.
VERIFIED_ONCE __u32 next_hint(__u32 owner, __u32 from) {
  for (__u32 step = 0; step < Question::kSlotsAtOnce; ++step) {
    if (from + step >= Hint::kSlots || hint_at(owner, from + step) != nullptr) return from + step;
  }
  return Hint::kSlots;
}

INLINE int answer_next_daemon(__sk_buff* frame) {
  Question question{};
  load(frame, 0, question);
  bool found = false;
  if (question.kind == Question::hint) {
    question.slot = next_hint(question.owner, question.slot);
    const Hint* hint = question.slot < Hint::kSlots ? hint_at(question.owner, question.slot) : nullptr;
    found = hint != nullptr && store(frame, ETH_HLEN, *hint);
  } else if (question.kind == Question::plan) {
    const Plan* plan = lookup<Plan>(&plans, &question.owner);
    found = plan != nullptr && store(frame, ETH_HLEN, *plan);
  } else if (question.kind == Question::departed) {
    found = store(frame, ETH_HLEN, tables.steering.departed);
  } else if (Binding::Key key; question.kind == Question::binding && load(frame, ETH_HLEN, key)) {
    const Binding* binding = lookup<Binding>(&bindings, &key);
    found = binding != nullptr && store(frame, ETH_HLEN, *binding);
  }
  if (found) question.kind = Question::found;
  store(frame, 0, question);
  return helper<BPF_FUNC_redirect>(tables.hub, __u64{BPF_F_INGRESS});
}

}  // namespace tidemesh::bpf
