#include "checks/obligation.hpp"

#include <algorithm>

#include "checks/claims.hpp"

namespace tidemesh::lab {
namespace {

// After a roam Linux loses its first request for the gateway, and repeats it after this long.
constexpr Duration kLinuxSilence = 1s;
// Two routers can order sightings that are further apart than a message takes between them. An access point's
// list gives whole seconds, and one that is read at a start may be out by that much at each.
constexpr Duration kDatingError = 100ms;
constexpr Duration kListsError = 2s;

// The phone walked across a split that has just healed, so the far side brings a rival location.
bool location_in_doubt(const Inquiry& inquiry, PhoneIndex phone, const Stay& stay, Duration t) {
  const Timeline& timeline = inquiry.timeline;
  const Duration since = t - timeline.merge_limit(t);
  for (const Merge& merge : timeline.merges()) {
    if (merge.t <= since || merge.t > t) continue;
    for (const Stay& earlier : inquiry.ledger.stays(phone)) {
      if (earlier.begin >= stay.begin || earlier.end < 0s) continue;
      // What the old router last announced had reached this one, so no side has anything newer.
      const bool told =
          timeline.together(earlier.router, stay.router, earlier.end - timeline.known_limit(earlier.end),
                            earlier.end - 1us) &&
          (earlier.begin + timeline.known_limit(earlier.begin) < earlier.end ||
           timeline.together(earlier.router, stay.router, earlier.end,
                             earlier.end + timeline.known_limit(earlier.end)));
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
                              std::min(earlier.end + timeline.known_limit(earlier.end), t));
  });
}

// Its first probe or DHCP request from `t` on.
Duration next_packet(const Inquiry& inquiry, PhoneIndex phone, Duration t) {
  const auto& all = inquiry.record.series;
  Duration first = -kLongAgo;
  for (auto series = std::ranges::lower_bound(all, phone, {}, &Series::phone);
       series != all.end() && series->phone == phone; ++series) {
    const auto probe = std::ranges::lower_bound(series->probes, t, {}, &Probe::sent);
    if (!series->upstream || probe == series->probes.end()) continue;
    // A phone keeps the prefix of an earlier lease until it is told another, and that shows nothing of this
    // one.
    const auto earlier = [&](const Use& use) {
      return use.begin < probe->sent && use.address != probe->address;
    };
    if (!probe->off_prefix || std::ranges::none_of(inquiry.ledger.uses(phone), earlier))
      first = std::min(first, probe->sent);
  }
  for (const Sight* sight : inquiry.ledger.sights(phone)) {
    if (sight->saw == Saw::request && sight->t >= t) return std::min(first, sight->t);
  }
  return first;
}

// The phone greeted the gateway between two daemons, or greeted one that left nothing to the next.
bool greeting_lost(const Inquiry& inquiry, const Stay& stay, const Spell& spell, Duration greeted) {
  return greeted < spell.latest && (!inquiry.record.graceful || greeted >= spell.earliest ||
                                    inquiry.timeline.running_from(stay.router, greeted) == spell.booted);
}

// When the phone first sends anything from `t` on. Most greet the gateway once they are awake, if they came
// with an address, but Linux waits until it has a packet to send.
Duration first_word(const Inquiry& inquiry, PhoneIndex phone, const Stay& stay, Duration t) {
  const Duration awake = inquiry.ledger.awake_from(phone, t);
  const Use* use = inquiry.ledger.use_at(phone, t);
  if (use == nullptr) return awake;
  if (use->begin > stay.begin)
    return stay.unreported ? std::max(awake, next_packet(inquiry, phone, stay.begin)) : awake;
  if (inquiry.scenario.phones[phone].make != Make::stock_linux) return awake;
  return std::max(awake, next_packet(inquiry, phone, stay.begin + kLinuxSilence));
}

// The phone has sent nothing since its router could hear it. Only its association shows it, and that names an
// address only to a router that knows its lease. An access point that still listed it reports not even that.
bool unheard(const Inquiry& inquiry, const Hold& hold, const Stay& stay, Duration t) {
  const Timeline& timeline = inquiry.timeline;
  const Duration since = t - timeline.reach_limit(t);
  const Duration findable = findable_from(inquiry.ledger, hold, t);
  const Spell* spell = timeline.spell_at(stay.router, t);
  if (spell != nullptr && greeting_lost(inquiry, stay, *spell, findable) &&
      since < next_packet(inquiry, hold.phone, spell->latest) && !knows(inquiry, stay.router, hold, since))
    return true;
  const Duration first = timeline.running_from(stay.router, findable);
  const Duration word = first_word(inquiry, hold.phone, stay, first);
  return first < word && since < word && (stay.unreported || !knows(inquiry, stay.router, hold, since));
}

// Another phone has a claim that may beat its own. Or its router need not know its lease, and so cannot tell
// it from another station that uses the address.
bool disputed(const Inquiry& inquiry, const Hold& hold, RouterIndex router, Duration t) {
  const Duration since = t - inquiry.timeline.merge_limit(t);
  const auto uses_it = [&](PhoneIndex phone) {
    return phone != hold.phone && std::ranges::any_of(inquiry.ledger.uses(phone), [&](const Use& use) {
             if (use.address != hold.address || use.begin > t || use.end < since) return false;
             const RouterIndex other = inquiry.ledger.stay_at(phone, use.begin)->router;
             return inquiry.timeline.hops_from(router, since, t)[other] != kNone;
           });
  };
  return may_lose(inquiry, hold, router, t) ||
         (std::ranges::any_of(inquiry.ledger.users_of(hold.address), uses_it) &&
          !knows(inquiry, router, hold, t));
}

}  // namespace

RouterIndex previous_router(const Ledger& ledger, PhoneIndex phone, const Stay& stay) {
  return &stay == ledger.stays(phone).data() ? kNone : (&stay - 1)->router;
}

Duration findable_from(const Ledger& ledger, const Hold& hold, Duration t) {
  const Use* use = ledger.use_at(hold.phone, t);
  return use == nullptr ? -kLongAgo : std::max(use->begin, hold.begin());
}

bool order_in_doubt(const Inquiry& inquiry, const Hold& hold, const Stay& stay, Duration t) {
  const Timeline& timeline = inquiry.timeline;
  const Duration since = t - timeline.merge_limit(t);
  const auto started_since = [&](RouterIndex router, Duration then) {
    const Spell* spell = timeline.spell_at(router, t);
    return spell != nullptr && then < spell->booted;
  };
  const bool merged = std::ranges::any_of(timeline.merges(), [&](const Merge& merge) {
    return since < merge.t && merge.t <= t &&
           timeline.together(merge.sides[0][0], stay.router, merge.t, merge.t);
  });
  // A router's start begins a new stay, though the phone has not moved.
  const Stay* first = &stay;
  while (previous_router(inquiry.ledger, hold.phone, *first) == stay.router) --first;
  const auto in_doubt = [&](const Stay& earlier) {
    if (earlier.router == stay.router || earlier.begin >= stay.begin) return false;
    // Only news can take the route: the arrival itself, a start, or a merge.
    const bool steady = timeline.together(earlier.router, stay.router, since, t);
    if (steady && stay.begin <= since) return false;
    const bool listed =
        started_since(earlier.router, earlier.begin) || started_since(stay.router, first->begin);
    const Duration error = (listed ? kListsError : kDatingError) + timeline.slack(stay.begin);
    const auto just_before = [&](const Sight* sight) {
      return (sight->saw == Saw::associated || sight->saw == Saw::ack) && sight->router == earlier.router &&
             first->begin - error < sight->t && sight->t <= stay.begin;
    };
    // Its location has just come, from itself or by a merge with others, and it cannot be asked.
    const bool lost = !timeline.together(earlier.router, stay.router, t - timeline.reach_limit(t), t) &&
                      (timeline.ever_together(earlier.router, stay.router, since, t) ||
                       (merged && first->begin - kListsError < earlier.end));
    return lost || std::ranges::any_of(inquiry.ledger.sights(hold.phone), just_before);
  };
  return std::ranges::any_of(inquiry.ledger.stays(hold.phone), in_doubt);
}

bool address_in_doubt(const Inquiry& inquiry, const Hold& hold, const Stay& stay, Duration t) {
  return inquiry.ledger.cloned(hold.phone, t) || !inquiry.belongs(hold.address, stay.router) ||
         unheard(inquiry, hold, stay, t) || disputed(inquiry, hold, stay.router, t);
}

bool owed(const Inquiry& inquiry, PhoneIndex phone, Duration t, Duration missing_since) {
  const Timeline& timeline = inquiry.timeline;
  const Stay* stay = inquiry.ledger.stay_at(phone, t);
  const Hold* hold = inquiry.ledger.hold_at(phone, t);
  if (stay == nullptr || hold == nullptr || !timeline.settled(stay->router, t, t)) return false;
  if (findable_from(inquiry.ledger, *hold, t) + timeline.reach_limit(t) > t) return false;
  if (inquiry.ledger.cloned(phone, t) || !inquiry.belongs(hold->address, stay->router)) return false;
  if (unheard(inquiry, *hold, *stay, t) || location_in_doubt(inquiry, phone, *stay, t)) return false;
  // Whoever wins a conflict, by its deadline the phone either gets its packets or has been thrown off.
  const Duration since = t - timeline.merge_limit(t);
  if (missing_since <= since && timeline.settled(stay->router, since, t))
    return !unheard(inquiry, *hold, *stay, since);
  return !disputed(inquiry, *hold, stay->router, t) &&
         !disputed(inquiry, *hold, stay->router, std::max(stay->begin, t - timeline.reach_limit(t)));
}

}  // namespace tidemesh::lab
