#include "checks/obligation.hpp"

#include <algorithm>

#include "checks/knowledge.hpp"

namespace tidemesh::lab {
namespace {

// An access point lists a station for this long after it has left silently.
constexpr Duration kListed = 300s;
// A claim outlasts its lease by 2 s, and a phone that is waiting for its address has 2 s more.
constexpr Duration kOutlasts = 4s;

// The phone walked across a split that has just healed, so the far side brings a rival location.
bool location_in_doubt(const Inquiry& inquiry, PhoneIndex phone, const Stay& stay, Duration t) {
  const Timeline& timeline = inquiry.timeline;
  const Duration since = t - timeline.merge_limit();
  for (const Merge& merge : timeline.merges()) {
    if (merge.t <= since || merge.t > t) continue;
    for (const Stay& earlier : inquiry.ledger.stays(phone)) {
      if (earlier.begin >= stay.begin || earlier.end < 0s) continue;
      // What the old router last announced had reached this one, so no side has anything newer.
      const bool told =
          timeline.together(earlier.router, stay.router, earlier.end - kKnownLimit, earlier.end - 1us) &&
          (earlier.begin + kKnownLimit < earlier.end ||
           timeline.together(earlier.router, stay.router, earlier.end, earlier.end + kKnownLimit));
      if (!told && timeline.fragment(merge.sides[0][0], merge.t) == timeline.fragment(stay.router, merge.t))
        return true;
    }
  }
  // A router that resumes brings back what it knew, too.
  return std::ranges::any_of(inquiry.ledger.stays(phone), [&](const Stay& earlier) {
    const Spell* spell = timeline.spell_at(earlier.router, t);
    return earlier.begin < stay.begin && spell != nullptr && spell->booted < spell->begin &&
           t < spell->settled &&
           !timeline.together(earlier.router, stay.router, earlier.begin,
                              std::min(earlier.end + kKnownLimit, t));
  });
}

// Its association does not show where it is: the access point still listed it, or another had just reported
// it too.
bool association_misleads(const Ledger& ledger, PhoneIndex phone, const Stay& stay) {
  return still_listed(ledger, phone, stay) ||
         std::ranges::any_of(ledger.stays(phone), [&](const Stay& earlier) {
           return earlier.begin < stay.begin && earlier.begin + 1s > stay.begin;
         });
}

// It has slept since before the ACK that it was waiting for, so no router can tell it from a phone that had
// walked on.
bool slept_through_its_ack(const Inquiry& inquiry, const Hold& hold, const Stay& stay, Duration t) {
  const auto ack = std::ranges::lower_bound(hold.acks, stay.asked_again, {}, &Sight::t);
  const Duration acked = ack == hold.acks.end() ? hold.begin() : (*ack)->t;
  const Duration awake = inquiry.ledger.awake_from(hold.phone, acked);
  if (awake == acked || awake + kReachLimit <= t) return false;
  if (acked != hold.begin()) return association_misleads(inquiry.ledger, hold.phone, stay);
  const auto names_it = [&](const TableEvent& event) {
    return event.kind == EventKind::conflict && (event.phone == hold.phone || event.other == hold.phone);
  };
  return inquiry.contested(hold, t) || inquiry.said.first(hold.address, names_it) != nullptr ||
         association_misleads(inquiry.ledger, hold.phone, stay);
}

// Asleep, it sends nothing. Only its association shows it, and that names an address only to a router that
// has its lease.
bool came_unseen(const Inquiry& inquiry, const Hold& hold, const Stay& stay, Duration t) {
  // An exchange that it began here has shown it, and named its address.
  const auto shown = [&](const Sight* ack) { return stay.begin <= ack->asked && ack->t + kReachLimit <= t; };
  if (std::ranges::any_of(hold.acks, shown)) return false;
  // A lease that the router has only from the phone's own renewal came too late to name it.
  const auto next = std::ranges::lower_bound(hold.acks, stay.begin, {}, &Sight::t);
  const Duration renewed = next == hold.acks.end() ? kForever : std::max(stay.begin, (*next)->asked - 1us);
  // A router that was paused could ask only later.
  const auto spells = inquiry.timeline.spells(stay.router);
  const auto spell = std::ranges::upper_bound(spells, stay.begin, {}, &Spell::end);
  const Duration asked = spell == spells.end() ? stay.begin : std::max(stay.begin, spell->begin);
  const bool unasked = inquiry.ledger.slept(hold.phone, asked, asked);
  if (unasked && association_misleads(inquiry.ledger, hold.phone, stay)) return true;
  return (unasked || inquiry.ledger.slept(hold.phone, stay.begin, stay.begin)) &&
         !holds_or_must(inquiry, hold, stay.router, std::min(std::max(stay.begin, t - kReachLimit), renewed));
}

// It has just brought an unknown lease across a split, and routers will find that the address is taken.
bool crossed_into_conflict(const Inquiry& inquiry, const Hold& hold, const Stay& stay, Duration t) {
  const Duration due = stay.begin + kMergeLimit;
  return t < due && inquiry.contested(hold, due) && !holds_or_must(inquiry, hold, stay.router, stay.begin);
}

// The same, but it fell asleep before the router could ask whether it had stayed, and so was to lose. A claim
// can outlast its phone's lease.
bool sleeps_on_a_taken_address(const Inquiry& inquiry, const Hold& hold, const Stay& stay, Duration t) {
  const auto known = [&](const Hold* rival) {
    return rival->phone != hold.phone &&
           std::ranges::any_of(inquiry.said.about(hold.address, stay.router), [&](const TableEvent* event) {
             const bool overlaps = hold.begin() < rival->end && rival->begin() < hold.end;
             return event->kind == EventKind::lease && event->phone == rival->phone && event->t <= t &&
                    (overlaps ||
                     (rival->ending == nullptr && t < event->t + inquiry.scenario.lease + kOutlasts));
           });
  };
  return inquiry.ledger.slept(hold.phone, t - kMergeLimit, t) &&
         (!holds_or_must(inquiry, hold, stay.router, std::max(stay.begin, t - kMergeLimit)) ||
          !holds_or_must(inquiry, hold, stay.router, t)) &&
         std::ranges::any_of(inquiry.ledger.holds_of(hold.address), known);
}

// The phone has met a rival for its address less than ten seconds ago, so routers need not have spoken yet.
bool newly_rivalled(const Inquiry& inquiry, const Hold& hold, const Stay& stay, Duration t) {
  return std::ranges::any_of(inquiry.ledger.rivals(hold), [&](const Hold* rival) {
    if (rival->begin() > t || std::max({rival->begin(), hold.begin(), stay.begin}) + kMergeLimit <= t)
      return false;
    const Stay* there = inquiry.ledger.stay_at(rival->phone, t);
    return inquiry.timeline.together(stay.router, there != nullptr ? there->router : rival->ack_at(t).router,
                                     t, t) ||
           holds_or_must(inquiry, *rival, stay.router, std::min(t, rival->end - kKnownLimit));
  });
}

// The winner's lease ended ten seconds ago or more, and the loser's was never revoked.
bool reprieved(const Inquiry& inquiry, const TableEvent& conflict, RouterIndex router, Duration t) {
  const TableEvent* last = nullptr;
  for (const TableEvent* event : inquiry.said.about(conflict.address, router)) {
    const bool news = event->kind != EventKind::conflict && event->kind != EventKind::location;
    if (news && event->phone == conflict.phone && event->t <= t) last = event;
  }
  const bool winner_ended = last != nullptr && conflict.t <= last->t && last->t + kMergeLimit <= t &&
                            (last->kind == EventKind::released || last->kind == EventKind::revoked);
  const auto still_loses = [&](const TableEvent& event) {
    return event.kind == EventKind::revoked && event.phone == conflict.other;
  };
  return winner_ended && inquiry.said.first(conflict.address, still_loses) == nullptr;
}

}  // namespace

RouterIndex previous_router(const Ledger& ledger, PhoneIndex phone, const Stay& stay) {
  return &stay == ledger.stays(phone).data() ? kNone : (&stay - 1)->router;
}

bool still_listed(const Ledger& ledger, PhoneIndex phone, const Stay& stay) {
  return std::ranges::any_of(ledger.stays(phone), [&](const Stay& earlier) {
    return earlier.begin < stay.begin && earlier.router == stay.router && earlier.end + kListed > stay.begin;
  });
}

Duration findable_from(const Hold& hold, const Stay& stay) {
  const auto ack = std::ranges::lower_bound(hold.acks, stay.asked_again, {}, &Sight::t);
  return ack == hold.acks.end() ? -kLongAgo : std::max(stay.begin, (*ack)->t);
}

bool address_in_doubt(const Inquiry& inquiry, const Hold& hold, const Stay& stay, Duration t) {
  const Timeline& timeline = inquiry.timeline;
  if (inquiry.ledger.cloned(hold.phone, t) || !inquiry.belongs(hold.address, stay.router)) return true;
  if (came_unseen(inquiry, hold, stay, t) || crossed_into_conflict(inquiry, hold, stay, t)) return true;
  if (sleeps_on_a_taken_address(inquiry, hold, stay, t) || slept_through_its_ack(inquiry, hold, stay, t))
    return true;
  if (!timeline.disk_works(stay.router, t - kReachLimit, t) && !holds_or_must(inquiry, hold, stay.router, t))
    return true;
  if (!inquiry.contested(hold, t)) return false;
  // The loser is conflict_settled's business. The winner is owed its packets ten seconds after its own
  // router has heard of the conflict.
  bool doubt = newly_rivalled(inquiry, hold, stay, t);
  for (const TableEvent* event : inquiry.said.about(hold.address)) {
    if (event->t > t || event->kind != EventKind::conflict) continue;
    if (timeline.fragment(event->router, event->t) != timeline.fragment(stay.router, event->t) &&
        timeline.fragment(event->router, t) != timeline.fragment(stay.router, t)) {
      continue;
    }
    doubt = doubt || (event->other == hold.phone && !reprieved(inquiry, *event, stay.router, t)) ||
            event->t + kMergeLimit > t;
  }
  return doubt || !inquiry.said.given();
}

bool owed(const Inquiry& inquiry, PhoneIndex phone, Duration t) {
  const Stay* stay = inquiry.ledger.stay_at(phone, t);
  const Hold* hold = inquiry.ledger.hold_at(phone, t);
  return stay != nullptr && hold != nullptr && findable_from(*hold, *stay) + kReachLimit <= t &&
         inquiry.timeline.settled(stay->router, t, t) && !address_in_doubt(inquiry, *hold, *stay, t) &&
         !location_in_doubt(inquiry, phone, *stay, t);
}

}  // namespace tidemesh::lab
