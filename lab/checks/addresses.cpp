#include <algorithm>
#include <utility>

#include "checks/claims.hpp"
#include "checks/obligation.hpp"
#include "checks/share.hpp"

namespace tidemesh::lab {
namespace {

// A phone waits for at least 5 s before it gives up asking for its old address.
constexpr Duration kTimeToAnswer = 4s;
// A phone may repeat its REQUEST for an offer for this long.
constexpr Duration kOfferLife = 18s;
// A deauthentication may be on its way while a phone's first frame is.
constexpr Duration kHeard = 200ms;
// A router that has lost a route gives the phone at least this long to answer.
constexpr Duration kShortestWait = 300ms;
// Between the times that a phone is thrown off for one cause.
constexpr Duration kFirstGap = 3s;
constexpr Duration kLongestGap = 24s;
constexpr Duration kLookInterval = 500ms;

// A router that does not know the lease may have set its address aside for another phone's DISCOVER.
bool may_be_offered(const Inquiry& inquiry, const Hold& hold, const Sight& request, Duration due) {
  const auto open = [&](const Bid& bid) {
    return bid.sight->address == Ipv4{} && request.t - kOfferLife < bid.t && bid.t <= due &&
           inquiry.timeline.together(bid.sight->router, request.router, request.t, request.t);
  };
  for (PhoneIndex phone = 0; phone < inquiry.scenario.phones.size(); ++phone) {
    if (phone != hold.phone && std::ranges::any_of(inquiry.ledger.bids(phone), open))
      return !knows(inquiry, request.router, hold, request.t);
  }
  return false;
}

// A router must ask the one that hands out the address, if it does not know the lease. The deadline starts
// again if that one is parted from it, or is still starting.
bool cut_from_steward(const Inquiry& inquiry, const Hold& hold, const Sight& request, Duration due) {
  const Timeline& timeline = inquiry.timeline;
  const auto fails = [&](RouterIndex steward) {
    const bool parted = timeline.together(request.router, steward, request.t, request.t) &&
                        !timeline.together(request.router, steward, request.t, due);
    return parted ||
           (timeline.together(request.router, steward, due, due) && !timeline.settled(steward, due, due));
  };
  return !knows(inquiry, request.router, hold, request.t) &&
         std::ranges::any_of(stewards(inquiry, request.router, hold.address, request.t, due), fails);
}

// The router may act against the hold: a claim exists that may beat it, and the router has not said that it
// won.
bool beaten(const Inquiry& inquiry, const Hold& hold, RouterIndex router, Duration asked, Duration t) {
  return (may_lose(inquiry, hold, router, asked) || may_lose(inquiry, hold, router, t - 1us)) &&
         inquiry.winner(router, hold.address, t) != hold.phone;
}

// The first request for the hold's address, since its last ACK, that a router had the time to answer, or
// null.
const Sight* ignored_request(const Inquiry& inquiry, const Hold& hold, Duration more_time = 0s) {
  for (const Bid& bid : inquiry.ledger.bids(hold.phone)) {
    if (bid.t < hold.acks.back()->t || bid.heard() || bid.sight->address != hold.address) continue;
    const Duration due =
        inquiry.answer_due(*bid.sight, kTimeToAnswer + inquiry.timeline.slack(bid.t) + more_time);
    if (due < hold.end && inquiry.belongs(hold.address, bid.sight->router) &&
        !may_lose(inquiry, hold, bid.sight->router, due) &&
        !may_lose(inquiry, hold, bid.sight->router, bid.t) &&
        !may_be_offered(inquiry, hold, *bid.sight, due) && !cut_from_steward(inquiry, hold, *bid.sight, due))
      return bid.sight;
  }
  return nullptr;
}

// A DISCOVER names no address. A router that need not know the lease, or that knows another of the phone's
// own, cannot tell which it had. The phone may take such a router's offer to another.
bool discovered_anew(const Inquiry& inquiry, const Hold& hold, const Sight& ack) {
  const auto offers_blindly = [&](const Stay& stay) {
    return stay.begin < ack.t && ack.asked < stay.end &&
           !knows(inquiry, stay.router, hold, std::max(stay.begin, ack.asked));
  };
  return std::ranges::any_of(inquiry.ledger.stays(hold.phone), offers_blindly) ||
         !knows(inquiry, ack.router, hold, ack.t - 1us) ||
         !standing_bids(inquiry, hold.phone, ack.address, ack.router, ack.asked - 1us).empty();
}

void check_ending(Inquiry& inquiry, const Hold& hold) {
  if (hold.end > inquiry.end || hold.ended_by(Saw::released) || hold.ended_by(Saw::declined)) return;
  if (const Sight* request = hold.ended_by(Saw::nak) ? nullptr : ignored_request(inquiry, hold)) {
    // A lost lease is the machine's doing only if its delay left the router too little time.
    inquiry.verdict.missed_deadlines += ignored_request(inquiry, hold, inquiry.machine_delay()) == nullptr;
    inquiry.violate(Check::address_kept, hold.end, "the lease of {} {}, unanswered by {} since t={:.3f}",
                    inquiry.lease(hold), hold.ending == nullptr ? "ran out" : "was given up",
                    inquiry.router(request->router), to_seconds(request->t));
    return;
  }
  if (hold.ending == nullptr) return;
  const Sight& ending = *hold.ending;
  if (!inquiry.belongs(hold.address, ending.router) || ending.t + kRounding >= expiry_of(*hold.acks.back()))
    return;
  if (ending.saw == Saw::ack && discovered_anew(inquiry, hold, ending)) return;
  if (beaten(inquiry, hold, ending.router, ending.asked, ending.t)) return;
  inquiry.violate(Check::address_kept, ending.t,
                  "{} was {} by {}, with its lease running until t={:.0f} and no claim that may beat it",
                  inquiry.lease(hold),
                  ending.saw == Saw::nak ? "refused" : "given " + to_string(ending.address),
                  inquiry.router(ending.router), to_seconds(expiry_of(*hold.acks.back())));
}

// A phone may be absent, or miss its NAK, so a revocation is judged where it began.
void check_revocation(Inquiry& inquiry, const Hold& hold, const TableEvent& revoked) {
  if (beaten(inquiry, hold, revoked.router, revoked.t - 1us, revoked.t)) return;
  inquiry.violate(Check::address_kept, revoked.t,
                  "{} revoked the lease of {}, with no claim that may beat it",
                  inquiry.router(revoked.router), inquiry.lease(hold));
}

// The phone has slept since it came, and its router has named it the loser of another address. Nothing shows
// that it never heard of that claim. It is thrown off for that once, and then at gaps that double.
bool silent_loser(const Inquiry& inquiry, const Sight& deauth, const Stay& stay) {
  if (inquiry.ledger.awake_from(deauth.phone, stay.begin) < deauth.t) return false;
  Duration named = kLongAgo;
  for (const TableEvent& event : inquiry.record.table_events) {
    if (event.kind == EventKind::conflict && event.router == deauth.router && event.other == deauth.phone &&
        event.address != deauth.address && event.t <= deauth.t)
      named = std::max(named, event.t);
  }
  Duration due = named;
  Duration gap = kFirstGap;
  for (const Sight* sight : inquiry.ledger.sights(deauth.phone)) {
    if (sight->t < named || sight->t >= deauth.t) continue;
    if (sight->router != deauth.router || sight->saw == Saw::ack) {
      due = named;
      gap = kFirstGap;
    } else if (sight->saw == Saw::deauth) {
      due = sight->t + std::exchange(gap, std::min(2 * gap, kLongestGap)) - kHeard;
    }
  }
  return named != kLongAgo && due <= deauth.t;
}

// The stay began because the same router threw the phone off, which settled where it is.
bool just_thrown_off(const Inquiry& inquiry, const Sight& deauth, const Stay& stay) {
  return previous_router(inquiry.ledger, deauth.phone, stay) == stay.router &&
         std::ranges::any_of(inquiry.ledger.sights(deauth.phone), [&](const Sight* sight) {
           return sight->saw == Saw::deauth && sight->t <= stay.begin && deauth.t < sight->t + kFirstGap;
         });
}

// Being thrown off ends a stay, and so would hide the outage that it causes.
void check_deauthentication(Inquiry& inquiry, const Sight& sight) {
  const Hold* hold = inquiry.ledger.hold_at(sight.phone, sight.t);
  const Use* use = inquiry.ledger.use_at(sight.phone, sight.t - 1us);
  const Duration since = sight.t - inquiry.timeline.reach_limit(sight.t);
  if (hold == nullptr || use == nullptr || inquiry.ledger.cloned(sight.phone, sight.t)) return;
  const Stay& stay = *inquiry.ledger.stay_at(sight.phone, sight.t - 1us);
  if (silent_loser(inquiry, sight, stay)) return;
  if (!knows(inquiry, sight.router, *hold, since) || !knows(inquiry, sight.router, *hold, sight.t)) return;
  if (beaten(inquiry, *hold, sight.router, since, sight.t)) return;
  // A phone that is asleep can say where it is only by associating again.
  if (inquiry.ledger.slept(sight.phone, sight.t - kShortestWait, sight.t - kHeard) &&
      !just_thrown_off(inquiry, sight, stay) && order_in_doubt(inquiry, *hold, stay, sight.t))
    return inquiry.saw("recalls");
  inquiry.violate(Check::address_kept, sight.t, "{} deauthenticated {}, with no claim that may beat it",
                  inquiry.router(sight.router), inquiry.lease(*hold));
}

// A packet for the address was delivered to `taker`, at that router.
bool check_delivery(Inquiry& inquiry, const Hold& hold, PhoneIndex taker, RouterIndex router, Duration t) {
  const Duration since = t - inquiry.timeline.reach_limit(t);
  if (!inquiry.timeline.settled(router, since, t) || !knows(inquiry, router, hold, since) ||
      !knows(inquiry, router, hold, t) || may_lose(inquiry, hold, router, since, taker) ||
      may_lose(inquiry, hold, router, t, taker))
    return true;
  inquiry.violate(Check::address_kept, t,
                  "{} gave the packets of {} to {}, which has no claim that may beat it",
                  inquiry.router(router), inquiry.lease(hold), inquiry.phone(taker));
  return false;
}

void check_deliveries(Inquiry& inquiry, const Series& series) {
  const Ledger& ledger = inquiry.ledger;
  Duration looked = kLongAgo;
  for (const Probe& probe : series.probes) {
    if (probe.sent < looked + kLookInterval || (probe.arrived == kLost && probe.stranger == kNone)) continue;
    looked = probe.sent;
    const PhoneIndex taker = probe.stranger != kNone ? probe.stranger : series.phone;
    for (const Hold* hold : ledger.holds_of(probe.address)) {
      if (ledger.identity(hold->phone) == ledger.identity(taker) || !hold->covers(probe.sent)) continue;
      const Stay* stay = ledger.stay_at(taker, probe.sent);
      if (stay == nullptr || stay->end < probe.sent + inquiry.timeline.reach_limit(probe.sent)) continue;
      if (ledger.cloned(hold->phone, probe.sent) || ledger.cloned(taker, probe.sent)) continue;
      if (!check_delivery(inquiry, *hold, taker, stay->router, probe.sent)) return;
    }
  }
}

void count(Inquiry& inquiry, const Sight& sight) {
  const Hold* hold = inquiry.ledger.hold_at(sight.phone, sight.t - 1us);
  if (hold != nullptr && (sight.saw == Saw::associated || sight.saw == Saw::ack || sight.saw == Saw::nak)) {
    inquiry.checked(Check::address_kept);
  }
  if (hold != nullptr && sight.saw == Saw::associated) {
    const Sight& grant = *hold->acks.front();
    const bool apart = inquiry.timeline.fragment(grant.router, grant.t) !=
                           inquiry.timeline.fragment(sight.router, grant.t) &&
                       !inquiry.timeline.together(grant.router, sight.router, sight.t, sight.t);
    if (apart) inquiry.saw("crossings");
  }
  if (hold != nullptr && sight.saw == Saw::ack && sight.asking == Asking::discover)
    inquiry.saw(sight.address == hold->address ? "rediscovered" : "second_addresses");
  const bool brings = sight.saw == Saw::assumed || (sight.saw == Saw::request && sight.asked == sight.t);
  const auto anothers = [&](const Hold* other) {
    return other->phone != sight.phone && other->covers(sight.t);
  };
  if (hold == nullptr && brings && std::ranges::any_of(inquiry.ledger.holds_of(sight.address), anothers))
    inquiry.saw("intruders");
  if (sight.saw == Saw::nak) inquiry.saw("naks");
  if (sight.saw == Saw::deauth) inquiry.saw("deauths");
  if (sight.saw == Saw::released) inquiry.saw("releases");
  if (sight.saw == Saw::declined) inquiry.saw("declines");
}

}  // namespace

void check_addresses(Inquiry& inquiry) {
  inquiry.saw("strays", std::ranges::count(inquiry.scenario.steps, Verb::stray, &Step::verb));
  for (const Sight& sight : inquiry.record.sights) {
    if (sight.t >= 0s) count(inquiry, sight);
    if (sight.saw == Saw::deauth && inquiry.said.given()) check_deauthentication(inquiry, sight);
  }
  for (const Hold* hold : inquiry.ledger.all_holds()) {
    if (hold->ending == nullptr && hold->end <= inquiry.end) inquiry.saw("expiries");
    if (inquiry.ledger.cloned(hold->phone, hold->end)) continue;
    const TableEvent* revoked = inquiry.revocation(*hold);
    revoked != nullptr ? check_revocation(inquiry, *hold, *revoked) : check_ending(inquiry, *hold);
  }
  for (const Series& series : inquiry.record.series) {
    // An IPv6 address is formed from the MAC address, so no other station takes a packet for it.
    if (!series.upstream && !series.ipv6) check_deliveries(inquiry, series);
  }
}

}  // namespace tidemesh::lab
