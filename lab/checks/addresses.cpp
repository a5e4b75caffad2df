#include "checks/knowledge.hpp"

namespace tidemesh::lab {
namespace {

// Routers may round a lease's length down.
constexpr Duration kLastSecond = 1s;
// A phone that is served for this long before its lease ends has asked at least three times.
constexpr Duration kTimeToRenew = 4s;

// The phone asked in vain for the whole second half of its lease.
void check_expiry(Inquiry& inquiry, const Hold& hold) {
  const Sight& ack = *hold.acks.back();
  const Duration from = hold.end - Seconds(ack.lease_s) / 2;
  const Stay* stay = inquiry.served(hold.phone, from, hold.end);
  if (stay == nullptr || hold.end - from < kTimeToRenew || !inquiry.belongs(hold.address, stay->router))
    return;
  if (!inquiry.could_grant(stay->router, from - kReachLimit, from + kTimeToRenew)) return;
  inquiry.violate(Check::address_kept, hold.end, "the lease of {} ran out at {}, unanswered since t={:.3f}",
                  inquiry.lease(hold), inquiry.router(stay->router), to_seconds(from));
}

void check_ending(Inquiry& inquiry, const Hold& hold) {
  if (hold.end > inquiry.end || inquiry.ledger.cloned(hold.phone, hold.end)) return;
  if (inquiry.beaten(hold, hold.end + kMergeLimit)) return;
  if (hold.ending == nullptr) return check_expiry(inquiry, hold);
  const Sight& ending = *hold.ending;
  if (ending.saw != Saw::nak && ending.saw != Saw::ack) return;
  if (!inquiry.belongs(hold.address, ending.router) || ending.t + kLastSecond >= expiry_of(*hold.acks.back()))
    return;
  inquiry.violate(
      Check::address_kept, ending.t, "{} was {} by {}, with no conflict and its lease running until t={:.0f}",
      inquiry.lease(hold), ending.saw == Saw::nak ? "refused" : "given " + to_string(ending.address),
      inquiry.router(ending.router), to_seconds(expiry_of(*hold.acks.back())));
}

// An absent phone cannot see that its lease was taken away.
void check_revocation(Inquiry& inquiry, const Hold& hold) {
  const TableEvent* revoked = inquiry.said.first(hold.address, [&](const TableEvent& event) {
    return event.kind == EventKind::revoked && event.phone == hold.phone && hold.covers(event.t);
  });
  if (revoked == nullptr || (hold.ending != nullptr && hold.ending->saw != Saw::released)) return;
  if (inquiry.beaten(hold, revoked->t + kMergeLimit) || inquiry.ledger.cloned(hold.phone, revoked->t)) return;
  // News of an earlier lease's end may come late.
  for (const Hold& earlier : inquiry.ledger.holds(hold.phone)) {
    if (earlier.address == hold.address && earlier.end <= hold.begin()) return;
  }
  inquiry.violate(Check::address_kept, revoked->t, "{} revoked the lease of {}, with no conflict",
                  inquiry.router(revoked->router), inquiry.lease(hold));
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
  if (sight.saw == Saw::nak) inquiry.saw("naks");
  if (sight.saw == Saw::deauth) inquiry.saw("deauths");
  if (sight.saw == Saw::released) inquiry.saw("releases");
  if (sight.saw == Saw::declined) inquiry.saw("declines");
}

}  // namespace

void check_addresses(Inquiry& inquiry) {
  for (const Sight& sight : inquiry.record.sights) {
    if (sight.t >= 0s) count(inquiry, sight);
  }
  for (const Hold* hold : inquiry.ledger.all_holds()) {
    if (hold->ending == nullptr && hold->end <= inquiry.end) inquiry.saw("expiries");
    check_ending(inquiry, *hold);
    check_revocation(inquiry, *hold);
  }
}

}  // namespace tidemesh::lab
