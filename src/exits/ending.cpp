// Sees that a phone whose flows wait is still here, and that it learns of their end.
#include "exits/exits.hpp"

namespace tidemesh::exits {
namespace {

constexpr Duration kCallOutEvery = 1s;
constexpr Duration kLongerThanRestart = 5s;
// A stream to a phone that only listens stops this long before its wait begins, at most.
constexpr Duration kLossIsNoticed = 5s;
// A border refuses a segment only if it had one before, some two seconds earlier.
constexpr Duration kProdEvery = 1200ms;
constexpr Duration kLongestProdPause = 30s;
constexpr Duration kLongestBackoff = 130s;
constexpr unsigned kIntroductions = 4;

// A connection that has been ended is prodded instead. One that cannot be must stay ended until it next
// sends.
bool has_phone_probed(const Flow& flow) {
  if (!flow.tcp() || flow.state != Flow::State::ended) return true;
  return !flow.can_be_prodded() && !flow.closing && flow.idle < kLongestBackoff;
}

}  // namespace

// A phone that was given up, and that no router here has had since, may have been beyond a split.
void Exits::allow_for_absence(Guest& guest) const {
  if (outlook_.divided() && !guest.heir && guest.seems_away && guest.left != kNever) guest.waits = {};
}

// A flow that has paused here may have been beyond a split, where its exit is, and so must wait afresh.
bool Exits::may_have_worked_elsewhere(const Guest& guest, const Flow& flow) const {
  if (flow.exit && !outlook_.divided()) return false;
  if (!has_phone_probed(flow)) return flow.idle > 8s;
  return flow.idle > kShortestVisit && guest.answered < context_.now - kShortestVisit;
}

// A border may still track the connection whose ends a new one has taken.
void Exits::forget_renewed(Guest& guest, const std::vector<Flow>& flows) {
  for (const TcpEnds& ends : guest.waits.forget_renewed(flows))
    inquests_.forget(TcpConnection{guest.address, ends});
}

// A flow's own packets may be too far apart to show that its phone is still here.
void Exits::call_out(Guest& guest) {
  if (!guest.waits.any() || guest.left != kNever) return;
  const std::vector<Flow> flows = forwarding_.flows(FlowSide::hosted, guest.address);
  forget_renewed(guest, flows);
  bool waits = false;
  bool hangs = false;
  for (const Flow& flow : flows) {
    if (!has_phone_probed(flow) || !guest.waits.has(flow.fingerprint)) continue;
    waits = true;
    const Duration waited = guest.waits.waited(flow.fingerprint, context_.now);
    // Most datagram flows are over long before they lapse, and a lost border leaves some to every phone.
    hangs = hangs || flow.tcp() || flow.idle <= waited + kLossIsNoticed;
    // The exit that it waits for is only a hint.
    if (flow.ends && !flow.closing && waited >= kLongerThanRestart)
      inquests_.open({guest.address, *flow.ends});
  }
  if (!waits) return;
  if (hangs && guest.phone != Mac{}) probe_(guest.phone, guest.address);
  context_.after(guest.calling_out, kCallOutEvery, [this, &guest] { call_out(guest); });
}

// A phone that only listens sends nothing that a border could refuse.
void Exits::check_translations(Guest& guest, const std::vector<Flow>& flows) {
  const Time last = std::exchange(guest.checked, context_.now);
  for (const Flow& flow : flows) {
    if (!flow.can_be_prodded() || !flow.exit || flow.opening) continue;
    const Time forgot = outlook_.forgot_at(*flow.exit);
    if (forgot < last || forgot <= context_.now - flow.idle - Waits::kPatience) continue;
    if (flow.ends && outlook_.translates(*flow.exit)) inquests_.open({guest.address, *flow.ends});
    introduce(guest, flow);
  }
}

// An untranslated connection can go on by a border that does not know it, but that lets nothing in for it
// until the phone has sent something.
void Exits::introduce(Guest& guest, const Flow& flow) {
  if (!flow.can_be_prodded() || flow.opening) return;
  if (flow.v4() && (flow.exit ? outlook_.translates(*flow.exit) : outlook_.binds(true))) return;
  guest.prods_owed[flow.fingerprint] = kIntroductions;
  prod_afresh(guest);
}

bool Exits::is_lost(const Guest& guest, const Flow& flow) const {
  if (!flow.can_be_prodded()) return false;
  return flow.state == State::ended ||
         (flow.exit && flow.ends && inquests_.is_disowned({guest.address, *flow.ends}, *flow.exit));
}

void Exits::prod_afresh(Guest& guest) {
  const bool at_once = std::exchange(guest.prodded_since, context_.now) < context_.now - kProdEvery;
  const Duration delay = at_once ? 0s : kProdEvery;
  if (guest.prodding.due() > context_.now + delay)
    context_.after(guest.prodding, delay, [this, &guest] { prod(guest); });
}

// A lost one until it is reset. A phone whose socket has gone may never answer, so the pauses grow.
void Exits::prod(Guest& guest) {
  if (guest.left != kNever) return;
  const Duration pause = std::clamp((context_.now - guest.prodded_since) / 8, kProdEvery, kLongestProdPause);
  std::map<uint32_t, unsigned> owed = std::exchange(guest.prods_owed, {});
  for (const Flow& flow : forwarding_.flows(FlowSide::hosted, guest.address)) {
    if (is_lost(guest, flow)) {
      forwarding_.prod(guest.address, flow);
      if (flow.state != State::ended) inquests_.open({guest.address, flow.ends.value()});
    } else if (flow.can_be_prodded() && owed[flow.fingerprint] > 0) {
      const bool gets_out =
          outlook_.works(flow.exit ? flow.exit : outlook_.borders().best(flow.v4()), flow.v4());
      if (gets_out) forwarding_.prod(guest.address, flow);
      guest.prods_owed[flow.fingerprint] = owed[flow.fingerprint] - (gets_out ? 1 : 0);
    } else {
      continue;
    }
    context_.after(guest.prodding, pause, [this, &guest] { prod(guest); });
  }
}

}  // namespace tidemesh::exits
