#include <algorithm>
#include <utility>

#include "checks/claims.hpp"
#include "checks/share.hpp"
#include "world/engine.hpp"

namespace tidemesh::lab {
namespace {

// Of a lease's last moments nothing is asked: routers round its length, and its end may outrun its start.
constexpr Duration kLastMoments = 3s;

// A lease that is missing after its granter died was not saved. Any other was not spread.
Check blame(const Inquiry& inquiry, const Sight& ack, Duration t) {
  return inquiry.timeline.next_kill(ack.router, ack.t - 1us) <= t ? Check::lease_saved : Check::lease_known;
}

// Only a DHCP request makes a claim.
void check_origins(Inquiry& inquiry, Ipv4 address) {
  const Ledger& ledger = inquiry.ledger;
  for (const PhoneIndex phone : inquiry.said.phones(address)) {
    const TableEvent* first = inquiry.said.first(address, [&](const TableEvent& event) {
      return event.kind == EventKind::lease && event.phone == phone;
    });
    // A run that starts from an earlier one's disks has not seen the requests behind those.
    if (first == nullptr || ledger.cloned(phone, first->t) || inquiry.record.survival.leases > 0) continue;
    const auto asks = [&](const Bid& bid) { return bid.t <= first->t && may_be_for(inquiry, bid, address); };
    // A loser solicits while its lease still runs, or its neighbour discovery stands for that.
    const auto named = [&](const TableEvent& event) {
      return event.kind == EventKind::conflict && event.router == first->router && event.other == phone &&
             std::chrono::abs(first->t - event.t) < inquiry.timeline.serve_limit(event.t);
    };
    const bool lost = inquiry.scenario.ipv6 && std::ranges::any_of(inquiry.record.table_events, named);
    if (lost || std::ranges::any_of(ledger.bids(phone), asks)) continue;
    inquiry.violate(Check::lease_saved, first->t, "{} wrote a claim on {} that {} never asked for",
                    inquiry.router(first->router), to_string(address), inquiry.phone(phone));
  }
}

// A phone named an address that it did not hold, just as the address's steward came or went. Routers then
// differ on who that is, and the phone gets it tentatively from either.
bool taken_on_trust(const Inquiry& inquiry, const Hold& hold, const Sight& ack) {
  const Timeline& timeline = inquiry.timeline;
  const Duration since = ack.asked - kMergeLimit;
  if (&ack != hold.acks.front() || inquiry.ledger.firm(ack) || ack.asking == Asking::discover) return false;
  const auto came_or_went = [&](RouterIndex steward) {
    return timeline.ever_together(ack.router, steward, since, ack.t) &&
           !timeline.steady(ack.router, steward, since, ack.t);
  };
  return std::ranges::any_of(stewards(inquiry, ack.router, ack.address, since, ack.t), came_or_went);
}

bool in_one_fragment(const Inquiry& inquiry, const Sight& first, const Sight& second) {
  const Duration from = std::min(first.asked, second.asked);
  return inquiry.timeline.bound(first.router, second.router, from) &&
         inquiry.timeline.together(first.router, second.router, from, second.t);
}

// A lease that was granted beside a neighbour outlives any kills and blackouts, and the loss of one disk. So
// it is known once all the routers that can have saved it are back.
bool outlives_faults(const Inquiry& inquiry, const Sight& first, const Sight& second) {
  const Timeline& timeline = inquiry.timeline;
  if (!has_neighbour(inquiry, first)) return false;
  const Duration since = second.asked - timeline.known_limit(second.asked);
  size_t lost_disks = 0;
  for (RouterIndex router = 0; router < inquiry.scenario.routers.size(); ++router) {
    if (!timeline.ever_together(first.router, router, first.asked, first.t)) continue;
    if (!timeline.steady(router, second.router, since, second.t)) return false;
    lost_disks +=
        !timeline.disk_kept(router, first.asked, second.t) || !timeline.disk_kept(router, first.t, second.t);
  }
  return first.t < since && lost_disks <= 1;
}

// In a split, an exchange can outlast the rival's lease as its router last heard of it, and the merge then
// brings the renewal.
bool claimed_unaware(const Inquiry& inquiry, const Sight& ack, const Hold& rival, Duration asked) {
  return std::ranges::any_of(inquiry.said.about(ack.address, ack.router), [&](const TableEvent* event) {
    return event->kind == EventKind::lease && event->phone == ack.phone && asked < event->t &&
           event->t <= ack.t && !knows(inquiry, ack.router, rival, event->t) &&
           !inquiry.timeline.together(ack.router, rival.ack_at(event->t).router, event->t, event->t);
  });
}

// The ACK is of an address that the rival holds.
void check_grant(Inquiry& inquiry, const Hold& hold, const Sight& ack, const Hold& rival) {
  const Ledger& ledger = inquiry.ledger;
  if (!inquiry.in_force(rival, ack.t) || rival.end - kRounding <= ack.t) return;
  if (ledger.cloned(rival.phone, ack.t) || ledger.cloned(hold.phone, ack.t)) return;
  const Duration asked = std::ranges::find(ledger.bids(hold.phone), &ack, &Bid::sight)->t - 1us;
  const Sight& last = rival.ack_at(ack.t);
  const auto fail = [&](std::string_view how) {
    inquiry.violate(Check::lease_saved, ack.t,
                    "{} granted {}, which {} holds until t={:.3f} (by {} at t={:.3f}), {}",
                    inquiry.router(ack.router), inquiry.lease(hold), inquiry.phone(rival.phone),
                    to_seconds(expiry_of(last)), inquiry.router(last.router), to_seconds(last.t), how);
  };
  if (knows(inquiry, ack.router, rival, ack.requested) && knows(inquiry, ack.router, rival, ack.t)) {
    // Its claim may be from this very exchange, if the rival's came only after that began.
    const bool knew =
        knows(inquiry, ack.router, rival, asked) && !claimed_unaware(inquiry, ack, rival, asked);
    const Duration claimed = knew ? asked : ack.t;
    const bool wins =
        may_lose(inquiry, rival, ack.router, claimed, hold.phone) &&
        (!inquiry.said.given() || inquiry.winner(ack.router, hold.address, ack.t) != rival.phone);
    if (!wins) fail("as it must know");
  } else if (!taken_on_trust(inquiry, hold, ack) && !taken_on_trust(inquiry, rival, last) &&
             (in_one_fragment(inquiry, last, ack) || outlives_faults(inquiry, last, ack)) &&
             standing_bids(inquiry, hold.phone, hold.address, ack.router, asked).empty()) {
    fail("in one fragment");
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

// A router that starts has its allowance, but must not call itself ready before it has the lease.
void check_ready(Inquiry& inquiry, const Hold& hold, const Uptake& uptake, std::span<const Duty> duties,
                 Duration until) {
  const Timeline& timeline = inquiry.timeline;
  if (duties.empty()) return;
  for (const Step* start : timeline.starts(duties.front().due, until)) {
    for (const RouterIndex router : start->routers) {
      const Spell* spell = timeline.spell_at(router, start->t);
      if (spell == nullptr || spell->booted != start->t) continue;
      const Duration ready = inquiry.said.ready(router, *spell);
      if (ready == kLost || ready > until || uptake.at(router, ready) <= ready) continue;
      const auto in_reach = [&](const Duty& duty) {
        return duty.due < start->t && duty.until > ready && uptake.at(duty.router, start->t) < start->t &&
               timeline.together(duty.router, router, start->t, ready);
      };
      if (std::ranges::none_of(duties, in_reach)) continue;
      return inquiry.violate(Check::lease_known, ready, "{} is ready without the lease of {}",
                             inquiry.router(router), inquiry.lease(hold));
    }
  }
}

void check_spread(Inquiry& inquiry, const Hold& hold, const Sight& ack, Duration until) {
  const Uptake uptake(inquiry, ack);
  measure_spread(inquiry, ack, uptake, until);
  std::array<bool, 2> counted{};
  const std::vector<Duty> owed = duties(inquiry, ack, until);
  check_ready(inquiry, hold, uptake, owed, until);
  for (const Duty& duty : owed) {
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
    inquiry.verdict.missed_deadlines += check == Check::lease_known || took != kLost;
    inquiry.violate(check, due, "{} lacks the {} lease of {} that {} acknowledged at t={:.3f}; it {}",
                    inquiry.router(duty.router), inquiry.ledger.firm(ack) ? "firm" : "tentative",
                    inquiry.lease(hold), inquiry.router(ack.router), to_seconds(ack.t),
                    took == kLost ? "never took it" : fmt::format("took it at t={:.3f}", to_seconds(took)));
    if (took == kLost && inquiry.timeline.steady(duty.source, duty.router, due, until)) {
      inquiry.never_came(
          check, until, until - due,
          fmt::format("{} lacks the lease of {}", inquiry.router(duty.router), inquiry.lease(hold)));
    }
    return;
  }
}

// Events show that a router took a lease. Only its table shows that it kept it, for as long as it should.
void check_kept(Inquiry& inquiry, const Hold& hold) {
  const Duration limit = inquiry.timeline.known_limit(inquiry.end);
  const Sight& ack = hold.ack_at(inquiry.end - 2 * limit);
  const Mac mac = phone_mac(inquiry.scenario, hold.phone);
  for (const Duty& duty : duties(inquiry, ack, inquiry.end - limit)) {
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
  const Ledger& ledger = inquiry.ledger;
  for (const Ipv4 address : inquiry.said.addresses()) check_origins(inquiry, address);
  for (const Hold* hold : ledger.all_holds()) {
    inquiry.checked(Check::lease_saved);
    const auto earlier = [&](const Hold* other) {
      return other->end <= hold->begin() && other->phone != hold->phone;
    };
    inquiry.saw("addresses_reused", std::ranges::any_of(ledger.holds_of(hold->address), earlier));
    for (const Hold* rival : ledger.rivals(*hold)) {
      for (const Sight* ack : hold->acks) check_grant(inquiry, *hold, *ack, *rival);
    }
    if (!inquiry.said.covers(hold->address) || ledger.cloned(hold->phone, inquiry.end)) continue;
    const TableEvent* revoked = inquiry.revocation(*hold);
    const Duration over =
        std::min({hold->end - kLastMoments, inquiry.end, revoked != nullptr ? revoked->t : kForever});
    for (size_t i = 0; i < hold->acks.size(); ++i) {
      const Sight& ack = *hold->acks[i];
      const Duration renewed = i + 1 < hold->acks.size()
                                   ? hold->acks[i + 1]->t + inquiry.timeline.known_limit(hold->acks[i + 1]->t)
                                   : kForever;
      check_spread(inquiry, *hold, ack, std::min({over, renewed, expiry_of(ack) - kLastMoments}));
    }
    if (over == inquiry.end) check_kept(inquiry, *hold);
  }
}

}  // namespace tidemesh::lab
