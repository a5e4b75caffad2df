#pragma once

#include "linux/bpf/flows.hpp"

// A border's record of what it has let out, which has one page for a phone. The BPF programs, the daemon and
// the simulator all compile this file.
namespace tidemesh::bpf {

// Of a TCP flow that the NAT has given no sign of knowing. No router is told of it.
inline constexpr FlowSet::State kStray = FlowSet::waiting;

// Segments stray to a wrong border only for a moment, so one is `lasting` if they still come two beats later.
// Only then may it draw a refusal, which a router of 0.5.0 would deliver. It is `astray` if its flow has
// never been answered either.
enum class Passage : __u32 { refused, usual, lasting, astray };

// As kMayReset, for such a segment. The firewall also refuses it if the NAT has seen only a SYN, or it is a
// FIN.
inline constexpr __u32 kAstray = 0xfe525355;

struct Leaving {
  // Only connection tracking can say whether it belongs here.
  __attribute__((always_inline)) bool tracked() const {
    return translates && fingerprint % kFlowKinds == (kFlowIsTcp | kFlowIsV4);
  }

  __u32 fingerprint;
  Role role;
  bool guess;
  bool translates;
  __u32 mark;
};

// `place` is the flow's own, or one that it may take.
__attribute__((always_inline)) inline Passage let_out(FlowSet::Entry& place, __u32 beat,
                                                      const Leaving& packet) {
  FlowSet::Entry entry = place;
  const bool known = entry.is(beat, packet.fingerprint);
  if (packet.guess) {
    // The NAT would also pass it for a closed connection with the same ends, and a service here would reset
    // it.
    // A young datagram flow that has had no answer may have gone on by another exit.
    const bool in_use =
        entry.state == (entry.closing != 0 && entry.tcp() ? FlowSet::in_between : FlowSet::open);
    if (!known || entry.idle(beat) > FlowSet::kGuessLife || !in_use) return Passage::refused;
    if (packet.tracked()) return Passage::usual;
  }
  const bool only_syn = entry.state == FlowSet::in_between && entry.closing == 0;
  const bool lasting = known && !only_syn && entry.idle(beat) > 1;
  // A busy connection is dated only every second beat, so that it too is found to last.
  if (known && !lasting && !only_syn && packet.tracked() && packet.role == Role::middle)
    return Passage::usual;
  if (!known) entry = {.fingerprint = packet.fingerprint, .exit = kExit, .used = beat};
  if (!known && packet.translates && packet.fingerprint % kFlowKinds == kFlowIsV4)
    entry.state = FlowSet::in_between;
  if (packet.tracked() && (!known || only_syn)) entry.state = kStray;
  entry.exit |= packet.mark;
  place = entry.after_use(beat, packet.role);
  if (!lasting || !packet.tracked()) return Passage::usual;
  return entry.state == kStray ? Passage::astray : Passage::lasting;
}

// A border forgets a silent flow to record a new one, since the phone's router still knows the first.
__attribute__((always_inline)) inline Passage let_out(FlowSet& set, FlowSet::Offer offer, __u32 beat,
                                                      Leaving packet) {
  using enum FlowSet::Price;
  FlowSet::Entry* place = &set.place_at(packet.fingerprint, offer);
  if (offer >= FlowSet::offer_at(connection) && !packet.guess) {
    FlowSet::Entry flow{.fingerprint = packet.fingerprint};
    place = set.take(offer < FlowSet::offer_at(barred) ? place : nullptr, flow, beat);
    packet.fingerprint = flow.fingerprint;
  }
  return let_out(*place, beat, packet);
}

// The NAT has let a packet of the flow in, or the phone has taken this border's SYN-ACK.
__attribute__((always_inline)) inline void let_in(FlowSet::Entry& place, __u32 beat, Role role) {
  FlowSet::Entry entry = place;
  if (entry.state == kStray && role != Role::opening) entry.state = FlowSet::open;
  place = entry.after_answer(beat, role);
}

}  // namespace tidemesh::bpf
