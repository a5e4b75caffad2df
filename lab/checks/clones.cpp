#include <algorithm>
#include <utility>

#include "checks/inquiry.hpp"

namespace tidemesh::lab {
namespace {

// A phone that shares the hold's address came or went in the ten seconds up to `t`.
bool stirred(const Inquiry& inquiry, const Hold& hold, Duration t) {
  const Ledger& ledger = inquiry.ledger;
  const Duration since = t - inquiry.timeline.merge_limit(t);
  const auto lately = [&](Duration moment) { return since < moment && moment <= t; };
  // A third clone arrives before it has a lease of its own.
  for (PhoneIndex phone = 0; phone < inquiry.scenario.phones.size(); ++phone) {
    if (ledger.identity(phone) == ledger.identity(hold.phone) &&
        std::ranges::any_of(ledger.stays(phone), lately, &Stay::begin))
      return true;
  }
  return std::ranges::any_of(ledger.holds_of(hold.address), [&](const Hold* other) {
    return lately(other->end) || ledger.slept(other->phone, since, t) ||
           std::ranges::any_of(ledger.uses(other->phone),
                               [&](const Use& use) { return lately(use.begin) || lately(use.end); });
  });
}

// Two phones with one MAC address stand still at different routers.
void check_pair(Inquiry& inquiry, const Hold& hold, const Stay& one, const Stay& other, Duration from,
                Duration to) {
  const Duration due = from + inquiry.timeline.merge_limit(from);
  if (due >= to || one.router == other.router || !inquiry.timeline.bound(one.router, other.router, from))
    return;
  if (!inquiry.timeline.together(one.router, other.router, from, to)) return;
  inquiry.checked(Check::conflict_settled);
  inquiry.saw("clones");
  const auto reported_by = [&](Duration t) {
    return inquiry.said.first(hold.address, [t](const TableEvent& event) {
      return event.kind == EventKind::clone && event.t <= t;
    }) != nullptr;
  };
  if (!reported_by(due)) {
    inquiry.miss(Check::conflict_settled, due,
                 "{} is at {} and at {} since t={:.3f}, and no router reports a clone", inquiry.lease(hold),
                 inquiry.router(one.router), inquiry.router(other.router), to_seconds(from));
    if (!reported_by(kForever))
      inquiry.never_came(Check::conflict_settled, to, to - due,
                         inquiry.lease(hold) + " has an unreported clone");
    return;
  }
  RouterIndex place = kNone;
  for (const TableEvent* event : inquiry.said.about(hold.address, one.router)) {
    if (event->kind != EventKind::location || std::exchange(place, event->at) == event->at) continue;
    if (event->t <= due || event->t >= to || stirred(inquiry, hold, event->t) ||
        !inquiry.timeline.faults(event->t - inquiry.timeline.merge_limit(event->t), event->t).empty())
      continue;
    inquiry.miss(Check::conflict_settled, event->t,
                 "{} and its clone have not settled: the route moves to {}", inquiry.lease(hold),
                 inquiry.router(event->at));
    return;
  }
}

// A third clone, with another address, shares its access point, to which the two are one station.
bool overshadowed(const Ledger& ledger, const Hold& hold, const Stay& stay, Duration to) {
  return std::ranges::any_of(ledger.all_holds(), [&](const Hold* third) {
    const auto beside = [&](const Stay& its) {
      return its.router == stay.router && its.begin < to && stay.begin < its.end;
    };
    return third->phone != hold.phone && third->address != hold.address &&
           ledger.identity(third->phone) == ledger.identity(hold.phone) &&
           std::ranges::any_of(ledger.stays(third->phone), beside);
  });
}

void check_shared_mac(Inquiry& inquiry, const Hold& first, const Hold& second) {
  const Ledger& ledger = inquiry.ledger;
  for (const Use& one : ledger.uses(first.phone)) {
    for (const Use& other : ledger.uses(second.phone)) {
      const Duration from = std::max({one.begin, other.begin, first.begin(), second.begin()});
      const Duration to = std::min({one.end, other.end, first.end, second.end, inquiry.end});
      if (from >= to || ledger.slept(first.phone, from, to) || ledger.slept(second.phone, from, to)) continue;
      const Stay* here = ledger.stay_at(first.phone, from);
      const Stay* there = ledger.stay_at(second.phone, from);
      if (!overshadowed(ledger, first, *here, to) && !overshadowed(ledger, second, *there, to))
        check_pair(inquiry, first, *here, *there, from, to);
    }
  }
}

}  // namespace

void check_clones(Inquiry& inquiry) {
  const Ledger& ledger = inquiry.ledger;
  for (const Hold* hold : ledger.all_holds()) {
    for (const Hold* other : ledger.holds_of(hold->address)) {
      if (inquiry.said.given() && other->phone < hold->phone &&
          ledger.identity(other->phone) == ledger.identity(hold->phone))
        check_shared_mac(inquiry, *other, *hold);
    }
  }
}

}  // namespace tidemesh::lab
