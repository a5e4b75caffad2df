#include <algorithm>
#include <utility>

#include "checks/claims.hpp"
#include "checks/share.hpp"

namespace tidemesh::lab {
namespace {

// The phone's other requests for the address that may stand at the router which gave this ACK.
std::vector<const Bid*> other_bids(const Inquiry& inquiry, const Sight& ack, Duration t) {
  auto bids = standing_bids(inquiry, ack.phone, ack.address, ack.router, t);
  std::erase_if(bids, [&](const Bid* bid) { return bid->sight == &ack; });
  return bids;
}

// The phone did not name the address, and had not had it before. A REQUEST that comes long after its offer,
// since the disk failed or the phone slept, does name it.
bool chosen_by_router(const Inquiry& inquiry, const Hold& hold, const Sight& ack) {
  const auto earlier = [&](const Bid& bid) {
    return bid.sight != &ack && bid.t <= ack.t && may_be_for(inquiry, bid, hold.address);
  };
  return ack.asking == Asking::discover && std::ranges::none_of(inquiry.ledger.bids(hold.phone), earlier) &&
         inquiry.timeline.disk_works(ack.router, ack.asked, ack.t) &&
         !inquiry.ledger.slept(hold.phone, ack.asked, ack.t);
}

// The fragment is calm, and has the address's owner and every router that may have borrowed it. Nor does the
// address rest after another phone's lease.
bool owner_can_back(const Inquiry& inquiry, const Sight& ack) {
  const Timeline& timeline = inquiry.timeline;
  if (!timeline.faults(ack.asked - timeline.reach_limit(ack.asked), ack.t).empty()) return false;
  const auto steady = [&](RouterIndex other) { return timeline.steady(ack.router, other, ack.asked, ack.t); };
  for (RouterIndex other = 0; other < inquiry.scenario.routers.size(); ++other) {
    if (timeline.together(ack.router, other, ack.t, ack.t) && !steady(other)) return false;
  }
  const auto borrowed_away = [&](const Bid& bid) {
    const Sight& sight = *bid.sight;
    return bid.t <= ack.t && (sight.address == Ipv4{} || sight.address == ack.address) &&
           !steady(sight.router);
  };
  for (PhoneIndex phone = 0; phone < inquiry.scenario.phones.size(); ++phone) {
    if (std::ranges::any_of(inquiry.ledger.bids(phone), borrowed_away)) return false;
  }
  const Duration rest = long_rest(inquiry, ack.router, ack.asked, ack.t);
  const auto rests = [&](const Hold* other) {
    return other->phone != ack.phone && other->begin() < ack.t &&
           !standing_bids(inquiry, other->phone, ack.address, ack.router,
                          std::max(other->begin(), ack.asked - rest))
                .empty();
  };
  if (rest > 0s && std::ranges::any_of(inquiry.ledger.holds_of(ack.address), rests)) return false;
  return Share(inquiry, ack.router, ack.asked, ack.t).backs(ack.address);
}

// The earliest that the router may have counted ten for a firm lease. An exchange can last far longer than a
// count holds, so it goes by when the claim was written, where that is on record.
Duration counted_from(const Inquiry& inquiry, const Sight& ack) {
  for (const TableEvent* event : inquiry.said.about(ack.address, ack.router)) {
    if (event->kind == EventKind::lease && event->firm && event->phone == ack.phone &&
        ack.asked <= event->t && event->t <= ack.t &&
        inquiry.timeline.settled(ack.router, ack.asked, ack.t) &&
        inquiry.timeline.disk_works(ack.router, ack.asked, ack.t))
      return std::max(ack.asked, event->t - inquiry.timeline.known_limit(event->t));
  }
  return ack.asked;
}

// Some router in the fragment was starved, or had a faulty disk, during the exchange.
bool routers_held_up(const Inquiry& inquiry, const Sight& ack) {
  std::vector<bool> starved(inquiry.scenario.routers.size());
  for (const Step& step : inquiry.scenario.steps) {
    if (step.verb != Verb::slow || step.t > ack.t) continue;
    for (const RouterIndex router : step.routers)
      starved[router] = step.factor > 1 || (starved[router] && step.t > ack.asked);
  }
  for (RouterIndex router = 0; router < starved.size(); ++router) {
    if ((starved[router] || !inquiry.timeline.disk_works(router, ack.asked, ack.t)) &&
        inquiry.timeline.ever_together(ack.router, router, ack.asked, ack.t))
      return true;
  }
  return false;
}

// A phone that waited any longer to be made firm might have lost the lease that it had. Slow links excuse
// that. So does a starved router or a faulty disk, if the router had to ask the steward of an unknown lease.
bool could_not_wait(const Inquiry& inquiry, const Sight& ack, const Sight* before, bool known) {
  if (ack.asking == Asking::discover) return false;
  if (inquiry.timeline.slack(ack.asked) == 0s && (known || !routers_held_up(inquiry, ack))) return false;
  const Duration left =
      before != nullptr && ack.asking == Asking::renew ? expiry_of(*before) - ack.asked : 0s;
  return ack.t - ack.asked >= (left > kRounding ? left / 2 : Duration(3s));
}

void count_ack(Inquiry& inquiry, bool small, bool firm, const Sight* before) {
  const bool firm_before = before != nullptr && inquiry.ledger.firm(*before);
  inquiry.saw(before == nullptr ? "new_leases" : "renewals");
  inquiry.saw(firm ? "firm_acks" : "tentative_acks");
  inquiry.saw("promotions", firm && before != nullptr && !firm_before);
  inquiry.saw("small_fragment_acks", small);
  inquiry.saw("small_firm_renewals", small && firm && firm_before);
}

void check_ack(Inquiry& inquiry, const Hold& hold, const Sight& ack, const Sight* before) {
  const Ledger& ledger = inquiry.ledger;
  const bool firm = ledger.firm(ack);
  const size_t size =
      inquiry.timeline.largest_size(ack.router, firm ? counted_from(inquiry, ack) : ack.asked, ack.t);
  inquiry.checked(Check::small_fragment);
  if (ack.t >= 0s) count_ack(inquiry, size < kQuorum, firm, before);
  if (ledger.cloned(ack.phone, ack.t)) return;
  if (firm) {
    // A slow renewal may outlast the claim that it renews.
    const auto renews_firm = [&](Duration t) {
      return strength_of(inquiry, other_bids(inquiry, ack, t), ack.t) == Strength::firm;
    };
    if (size < kQuorum && !renews_firm(ack.requested) && !renews_firm(ack.asked)) {
      inquiry.violate(Check::small_fragment, ack.t, "{} gave {} a firm lease in a fragment of {}",
                      inquiry.router(ack.router), inquiry.lease(hold), size);
    }
  } else if (knows(inquiry, ack.router, hold, ack.asked, true) &&
             knows(inquiry, ack.router, hold, ack.t - 1us, true)) {
    inquiry.violate(Check::small_fragment, ack.t, "{} renewed the firm lease of {} as tentative",
                    inquiry.router(ack.router), inquiry.lease(hold));
  } else if (ack.t >= 0s && inquiry.has_quorum(ack.router, ack.asked, ack.t)) {
    const bool fresh = chosen_by_router(inquiry, hold, ack);
    const bool renews = knows(inquiry, ack.router, hold, ack.asked) && !inquiry.contested(hold, ack.t);
    if (!fresh && !renews && !owner_can_back(inquiry, ack)) return;
    if (could_not_wait(inquiry, ack, before, renews)) return;
    // A router falls back on a tentative lease when the votes are late.
    inquiry.miss(Check::small_fragment, ack.t, "{} {} {} in a settled fragment of {} (asked at t={:.3f})",
                 inquiry.router(ack.router), fresh ? "gave a tentative lease to" : "did not promote",
                 inquiry.lease(hold), size, to_seconds(ack.asked));
  }
}

// A revocation is judged where it began. A NAK that follows one only passes it on.
void check_refusal(Inquiry& inquiry, const Hold& hold) {
  const TableEvent* revoked = inquiry.revocation(hold);
  if (revoked == nullptr && !hold.ended_by(Saw::nak)) return;
  const RouterIndex router = revoked != nullptr ? revoked->router : hold.ending->router;
  const Duration t = revoked != nullptr ? revoked->t : hold.end;
  if (!inquiry.ledger.firm(hold.ack_at(t)) || !inquiry.belongs(hold.address, router)) return;
  // A REQUEST for an offer does not show that the phone has a lease.
  if (revoked == nullptr && hold.ending->asking == Asking::discover && !knows(inquiry, router, hold, t - 1us))
    return;
  Duration asked = t;
  for (const Bid& bid : inquiry.ledger.bids(hold.phone)) {
    if (bid.t <= t && !bid.heard() && bid.sight->router == router && bid.sight->address == hold.address)
      asked = bid.sight->asked;
  }
  const size_t size = inquiry.timeline.largest_size(router, asked, t);
  if (size >= kQuorum || inquiry.ledger.cloned(hold.phone, t)) return;
  inquiry.violate(Check::small_fragment, t, "{} {} the firm lease of {} in a fragment of {}",
                  inquiry.router(router), revoked != nullptr ? "revoked" : "refused", inquiry.lease(hold),
                  size);
}

}  // namespace

void check_fragments(Inquiry& inquiry) {
  for (const Hold* hold : inquiry.ledger.all_holds()) {
    const Sight* before = nullptr;
    for (const Sight* ack : hold->acks) check_ack(inquiry, *hold, *ack, std::exchange(before, ack));
    check_refusal(inquiry, *hold);
  }
}

}  // namespace tidemesh::lab
