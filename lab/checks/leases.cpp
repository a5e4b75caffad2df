#include <algorithm>
#include <utility>

#include "checks/knowledge.hpp"
#include "world/engine.hpp"

namespace tidemesh::lab {
namespace {

// Of a lease's last moments nothing is asked: routers round its length, and its end may outrun its start.
constexpr Duration kLastMoments = 3s;

// The time from which the hold may rightly be gone from the tables.
Duration doubtful_from(const Inquiry& inquiry, const Hold& hold) {
  Duration from = std::min(hold.end - kLastMoments, inquiry.end);
  const PhoneIndex self = inquiry.ledger.identity(hold.phone);
  const TableEvent* beaten = inquiry.said.first(hold.address, [&](const TableEvent& event) {
    return event.kind == EventKind::conflict && event.other == self;
  });
  if (beaten != nullptr && inquiry.contested(hold, beaten->t + kMergeLimit)) from = std::min(from, beaten->t);
  return from;
}

// A lease that is missing after its granter died was not saved. Any other was not spread.
Check blame(const Inquiry& inquiry, const Sight& ack, Duration t) {
  return inquiry.timeline.next_kill(ack.router, ack.t - 1us) <= t ? Check::lease_saved : Check::lease_known;
}

void check_grant(Inquiry& inquiry, const Hold& hold) {
  const Sight& ack = *hold.acks.front();
  inquiry.checked(Check::lease_saved);
  const auto earlier = [&](const Hold* other) { return other->end <= ack.t && other->phone != hold.phone; };
  if (std::ranges::any_of(inquiry.ledger.holds_of(hold.address), earlier)) inquiry.saw("addresses_reused");
  for (const Hold* rival : inquiry.ledger.rivals(hold)) {
    // A holder that has lost a conflict while it was away no longer has a lease.
    if (!rival->covers(ack.t) || inquiry.contested(*rival, ack.requested - 1us)) continue;
    const auto lost = [&](const TableEvent* event) {
      const bool names_it = (event->kind == EventKind::revoked && event->phone == rival->phone) ||
                            (event->kind == EventKind::conflict && event->other == rival->phone);
      return names_it && ack.requested <= event->t && event->t < ack.t && inquiry.beaten(*rival, event->t);
    };
    if (std::ranges::any_of(inquiry.said.about(hold.address, ack.router), lost)) continue;
    if (inquiry.ledger.cloned(rival->phone, ack.t)) continue;
    if (!holds_or_must(inquiry, *rival, ack.router, ack.requested)) continue;
    const Sight& last = rival->ack_at(ack.requested);
    inquiry.violate(Check::lease_saved, ack.t,
                    "{} granted {}, which {} holds until t={:.3f} (by {} at t={:.3f})",
                    inquiry.router(ack.router), inquiry.lease(hold), inquiry.phone(rival->phone),
                    to_seconds(expiry_of(last)), inquiry.router(last.router), to_seconds(last.t));
  }
}

void measure_spread(Inquiry& inquiry, const Sight& ack, const Uptake& uptake, Duration until) {
  const Timeline& timeline = inquiry.timeline;
  if (ack.t < 0s || ack.t + kKnownLimit > until) return;
  Duration last = ack.t;
  for (RouterIndex router = 0; router < inquiry.scenario.routers.size(); ++router) {
    const Duration took = uptake.at(router, ack.t);
    if (took <= last || !timeline.bound(ack.router, router, ack.t)) continue;
    if (timeline.together(ack.router, router, ack.t, std::min(took, until))) last = took;
  }
  inquiry.verdict.lease_known.add(last == kLost ? kLost : last - ack.t);
}

// A merge must bring new leases in ten seconds. A renewal may take longer, so long as the lease never
// lapses at that router; merge_sync_ms measures how much longer.
bool only_renewal_was_late(const Inquiry& inquiry, const Hold& hold, const Sight& ack, const Duty& duty,
                           Duration took) {
  // A start or a resume has its own allowance, after which the router is held to everything.
  const auto brings_it = [&](const Merge& merge) {
    const auto side = [&](RouterIndex router) {
      return std::ranges::find_if(
          merge.sides, [&](const auto& routers) { return std::ranges::count(routers, router) > 0; });
    };
    return ack.t < merge.t && merge.t <= duty.due &&
           inquiry.timeline.together(merge.sides[0][0], duty.router, duty.due, duty.due) &&
           (side(duty.router) != side(duty.source) || side(duty.router) == merge.sides.end());
  };
  if (std::ranges::none_of(inquiry.timeline.merges(), brings_it)) return false;
  return std::ranges::any_of(hold.acks, [&](const Sight* earlier) {
    return earlier->t < ack.t && inquiry.ledger.firm(*earlier) == inquiry.ledger.firm(ack) &&
           expiry_of(*earlier) > took && Uptake(inquiry, *earlier).at(duty.router, duty.due) <= duty.due;
  });
}

void check_spread(Inquiry& inquiry, const Hold& hold, const Sight& ack, Duration until) {
  const Uptake uptake(inquiry, ack);
  measure_spread(inquiry, ack, uptake, until);
  std::array<bool, 2> counted{};
  for (const Duty& duty : duties(inquiry, ack, until)) {
    const Check check = blame(inquiry, ack, duty.due);
    if (!std::exchange(counted[check == Check::lease_saved], true)) {
      inquiry.checked(check);
      if (check == Check::lease_saved) inquiry.saw("leases_survived");
    }
    const Duration took = uptake.at(duty.router, duty.due);
    if (took <= duty.due) continue;
    const Duration due = inquiry.timeline.flood_deadline(duty.source, duty.router, duty.due);
    if (took <= due || due > until || !inquiry.timeline.together(duty.source, duty.router, duty.due, due))
      continue;
    if (check == Check::lease_known && only_renewal_was_late(inquiry, hold, ack, duty, took)) continue;
    inquiry.violate(check, due, "{} lacks the {} lease of {} that {} acknowledged at t={:.3f}; it {}",
                    inquiry.router(duty.router), inquiry.ledger.firm(ack) ? "firm" : "tentative",
                    inquiry.lease(hold), inquiry.router(ack.router), to_seconds(ack.t),
                    took == kLost ? "never took it" : fmt::format("took it at t={:.3f}", to_seconds(took)));
    return;
  }
}

// Events show that a router took a lease. Only its table shows that it kept it, for as long as it should.
void check_kept(Inquiry& inquiry, const Hold& hold) {
  const Sight& ack = hold.ack_at(inquiry.end - 2 * kKnownLimit);
  const Mac mac = phone_mac(inquiry.scenario, hold.phone);
  for (const Duty& duty : duties(inquiry, ack, inquiry.end - kKnownLimit)) {
    const TableDump* table = inquiry.said.table(duty.router);
    if (table == nullptr || duty.until <= inquiry.end) continue;
    const Duration until = std::min(expiry_of(ack), hold.end);
    const auto enough = [&](const LeaseView& lease) {
      return lease.phone == mac && live(lease) && table->t + lease.remaining + kLastMoments >= until;
    };
    if (until < table->t + kLastMoments) continue;
    if (std::ranges::any_of(inquiry.said.leases(duty.router, hold.address), enough)) continue;
    inquiry.violate(blame(inquiry, ack, table->t), table->t,
                    "at the end {} lacks the lease of {}, or ends it before t={:.0f} (by {} at t={:.3f})",
                    inquiry.router(duty.router), inquiry.lease(hold), to_seconds(until),
                    inquiry.router(ack.router), to_seconds(ack.t));
    return;
  }
}

}  // namespace

void check_leases(Inquiry& inquiry) {
  for (const Hold* hold : inquiry.ledger.all_holds()) {
    check_grant(inquiry, *hold);
    if (!inquiry.said.covers(hold->address) || inquiry.ledger.cloned(hold->phone, inquiry.end)) continue;
    const Duration doubtful = doubtful_from(inquiry, *hold);
    for (size_t i = 0; i < hold->acks.size(); ++i) {
      const Sight& ack = *hold->acks[i];
      const Duration renewed = i + 1 < hold->acks.size() ? hold->acks[i + 1]->t + kKnownLimit : kForever;
      check_spread(inquiry, *hold, ack, std::min({doubtful, renewed, expiry_of(ack) - kLastMoments}));
    }
    if (doubtful == inquiry.end) check_kept(inquiry, *hold);
  }
}

}  // namespace tidemesh::lab
