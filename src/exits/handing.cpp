// Hands a phone's set from its old router to its new one.
#include "exits/exits.hpp"

namespace tidemesh::exits {
namespace {

constexpr Duration kMergeBringsRoams = 1s;
// All within the time for which a set is kept for an heir.
constexpr Duration kRepeatEvery = 1s;
constexpr unsigned kRepeats = 4;

void keep_what_is_lacking(std::vector<ToldFlow>& told, const std::vector<Flow>& known) {
  std::erase_if(told, [&](const Flow& flow) {
    const Flow* ours = find(known, flow.fingerprint);
    return !flow.can_be_prodded() || (ours != nullptr && (ours->can_be_prodded() || ours->closing));
  });
}

}  // namespace

void Exits::on_moved(Ipv4 address, RouterId new_router, uint32_t version) {
  Guest& guest = guests_.at(address);
  allow_for_absence(guest);
  // It has left before its calls could show themselves, so the next router must look for them too.
  if (!guest.vouched && context_.now < guest.sought + kCallResumes + kCallProven) guest.complete = false;
  guest.heir = {new_router, version};
  guest.latest_router = new_router;
  const std::vector<Flow> flows = forwarding_.flows(FlowSide::hosted, address);
  // With one border, the new router needs only the ends of the connections that it may have to prod.
  if (!outlook_.wraps() && std::ranges::none_of(flows, &Flow::can_be_prodded)) return;
  hand(guest, new_router);
  if (std::ranges::any_of(flows, &Flow::can_be_prodded)) await_receipts(guest);
  // At a merge, the route may not be there yet, and the phone may have walked on long ago.
  if (!outlook_.divided() || flows.empty() || !are_silent(flows)) return;
  context_.after(guest.handing_again, kMergeBringsRoams, [this, &guest] {
    if (guest.heir && guest.latest_router) hand(guest, *guest.latest_router);
  });
}

// A router of 0.5.0 that now has a rival would take the set for the rival's.
void Exits::on_located(Ipv4 address, RouterId router, bool same_phone) {
  std::optional<RouterId>& latest = guests_.at(address).latest_router;
  if (same_phone) {
    latest = router;
  } else if (latest == router) {
    latest.reset();
  }
}

// It had been here for long enough to show its calls, too.
bool Exits::has_just_left(const Guest& guest) const {
  const Time heard = context_.host.last_heard(guest.address).value_or(Time::min());
  const bool tested = guest.came_straight || heard >= guest.arrived + kCallResumes + kCallProven;
  return heard > context_.now - kShortestVisit && tested && guest.broken_off.empty() &&
         context_.now >= behind_until_;
}

HandFlows Exits::handover_for(const Guest& guest, RouterId to) {
  const bool all = guest.complete && guest.heir && guest.heir->router == to;
  HandFlows handed{guest.address, all ? guest.heir->version : 0, {}, guest.phone};
  if (context_.now < guest.doubted_until)
    handed.doubt = {static_cast<uint8_t>((guest.doubted_until - context_.now) / 1s), guest.all_answered};
  handed.just_left = has_just_left(guest);
  handed.no_stranger = !guest.brought_unplaced && context_.now >= guest.strange_until;
  for (const Flow& flow : forwarding_.flows(FlowSide::hosted, guest.address))
    handed.flows.push_back(told(flow, may_have_worked_elsewhere(guest, flow)
                                          ? 0s
                                          : guest.waits.waited(flow.fingerprint, context_.now)));
  return handed;
}

void Exits::hand(const Guest& guest, RouterId to) {
  for (const HandFlows& page : in_pages(handover_for(guest, to))) mesh_.send_routed(to, encode(page));
}

// A connection that is idle would never show its new router that a page is missing.
void Exits::await_receipts(Guest& guest) {
  guest.receipts.reset();
  context_.after(guest.repeating_ends, kRepeatEvery, [this, &guest] { repeat_ends(guest, kRepeats); });
}

void Exits::repeat_ends(Guest& guest, unsigned times) {
  if (!guest.heir || times == 0) return;
  const RouterId to = guest.heir->router;
  HandFlows handed = handover_for(guest, to);
  handed.complete_at = 0;
  handed.repeated = true;
  for (const HandFlows& page : in_pages(std::move(handed))) {
    if (page.receipt == 0 || guest.receipts[page.receipt]) continue;
    mesh_.send_routed(to, encode(page));
    context_.after(guest.repeating_ends, kRepeatEvery,
                   [this, &guest, times] { repeat_ends(guest, times - 1); });
  }
}

void Exits::on_message(RouterId from, const EndsHeard& heard) {
  const auto found = guests_.find(heard.address);
  if (found != guests_.end() && found->second.heir && found->second.heir->router == from)
    found->second.receipts.set(heard.receipt);
}

void Exits::on_message(RouterId from, const WantFlows& wish) {
  if (phone_at(wish.address) == wish.phone) hand(guests_.at(wish.address), from);
}

void Exits::on_message(RouterId from, const HandFlows& page) {
  const auto found = guests_.find(page.address);
  if (found == guests_.end()) return;
  Guest& guest = found->second;
  // A location can outrun its claim, and be taken for that of the address's last holder.
  if (page.phone != Mac{} && page.phone != guest.phone) return;
  context_.count("exits.flows_taken_over", page.flows.size());
  HandFlows handed = guest.handover.add(page);
  if (page.receipt != 0) {
    mesh_.send_routed(from, encode(EndsHeard{page.address, page.receipt}));
    if (guest.heir && guest.heir->router != from) await_receipts(guest);
  }
  if (page.repeated) keep_what_is_lacking(handed.flows, forwarding_.flows(FlowSide::hosted, guest.address));
  const bool completes = !guest.vouched && handed.complete_at > guest.old_version;
  if (completes) {
    guest.complete = guest.vouched = true;
    guest.came_straight =
        handed.just_left && from == guest.old_router && guest.arrived < guest.sought + kShortestVisit;
    guest.doubted_until = std::min(guest.doubted_until, context_.now + Seconds(handed.doubt.seconds));
    guest.asked = guest.all_answered = handed.doubt.all_answered;
    // What is left here of an earlier visit, and is not among these, has ended since.
    std::vector<Flow> ended = forwarding_.flows(FlowSide::hosted, guest.address);
    std::erase_if(ended, [&](const Flow& flow) {
      const bool may_follow = flow.tcp() && handed.flows.size() >= kMaxFlows;
      return may_follow || flow.idle < context_.now - guest.arrived + 2s ||
             find(handed.flows, flow.fingerprint) != nullptr;
    });
    for (Flow& flow : ended) flow.idle = kLapsed;
    // The old router knows how the phone spent its absence.
    for (const ToldFlow& flow : handed.flows) guest.waits.forget(flow.fingerprint);
    if (!ended.empty()) forwarding_.bind_flows(guest.address, ended, false);
  }
  if (std::ranges::any_of(handed.flows, unplaced) && !handed.no_stranger) guest.brought_unplaced = true;
  review(guest, handed.flows);
  // The phone has outrun its flows.
  if (completes && guest.heir) hand(guest, guest.heir->router);
}

}  // namespace tidemesh::exits
