#include "checks/claims.hpp"

#include <algorithm>

namespace tidemesh::lab {
namespace {

Duration length_of(const Inquiry& inquiry, const Sight& ack) {
  const bool told_less =
      inquiry.ledger.cut_short(ack) || (inquiry.ledger.firm(ack) && inquiry.ledger.lacked_a_disk(ack));
  return told_less ? inquiry.scenario.lease : Seconds(ack.lease_s);
}

// When the claim runs out, if its routers run all the while.
Duration lapse_of(const Inquiry& inquiry, const Bid& bid) {
  const Sight& sight = *bid.sight;
  const Duration asked =
      inquiry.timeline.running_from(sight.router, bid.t) + inquiry.timeline.serve_limit(bid.t);
  // A router that was slow to save a claim allows as long again for the next try.
  const Duration slow = sight.t - bid.t > 2s ? sight.t - bid.t : 0s;
  Duration lapse = bid.heard() ? sight.t + length_of(inquiry, sight) + slow : asked + inquiry.scenario.lease;
  if (!inquiry.scenario.ipv6) return lapse;
  // IPv6 has no renewal, so neighbour discovery stands for one, whenever the phone is there to answer it.
  for (const Use& use : inquiry.ledger.uses(sight.phone)) {
    if (bid.t < use.end && use.begin < lapse && (sight.address == Ipv4{} || sight.address == use.address))
      lapse = std::max(lapse, std::min(use.end, inquiry.end) + inquiry.scenario.lease);
  }
  return lapse;
}

// No router has a clock that runs while it is off, so a disk that was in use while a claim ran may bring it
// back for its whole length. Returns how long the starts up to `t` may have made it last.
Duration revived_until(const Inquiry& inquiry, const Bid& bid, Duration t) {
  const Timeline& timeline = inquiry.timeline;
  const Duration length =
      bid.heard() && !inquiry.scenario.ipv6 ? length_of(inquiry, *bid.sight) : inquiry.scenario.lease;
  Duration until = kLongAgo;
  for (const Step* start : timeline.starts(bid.t, t)) {
    if (start->disk == Disk::empty || (start->disk == Disk::old && bid.t >= 0s)) continue;
    const auto ran = [&](RouterIndex router) {
      return timeline.running_from(router, bid.t) <
             std::min(start->t, std::max(until, lapse_of(inquiry, bid)));
    };
    if (std::ranges::any_of(start->routers, ran) || start->disk == Disk::old)
      until = start->t + length + timeline.merge_limit(start->t);
  }
  return until;
}

// The router has run since before the bid, beside the one that took it. So its clock shows that the claim is
// over, whatever a disk says. With IPv6 it cannot tell whether the disk's router has advertised it anew.
bool seen_out(const Inquiry& inquiry, const Bid& bid, RouterIndex router, Duration t) {
  const Timeline& timeline = inquiry.timeline;
  const Spell* spell = timeline.spell_at(router, t);
  return !inquiry.scenario.ipv6 && spell != nullptr && spell->booted < bid.t &&
         timeline.bound(router, bid.sight->router, bid.t) &&
         t >= lapse_of(inquiry, bid) + timeline.merge_limit(t);
}

// The NAK that ended the claim at a router which knew it, or null.
const Sight* ending_of(const Inquiry& inquiry, const Bid& bid) {
  const Sight* ending = bid.ending;
  const bool taken = ending != nullptr && inquiry.timeline.settled(ending->router, ending->t, ending->t) &&
                     knows(inquiry, ending->router, *bid.sight, ending->t - 1us);
  return taken ? ending : nullptr;
}

// The bid was over before the hold's phone first asked for the address, and the router that then handed the
// address out had known it. The later grant must beat it, wherever it comes back from.
bool superseded(const Inquiry& inquiry, const Bid& bid, const Hold& hold) {
  const Sight& grant = *hold.acks.front();
  if (!bid.heard() || grant.asking != Asking::discover) return false;
  const Sight* ending = ending_of(inquiry, bid);
  const Duration over = std::min(lapse_of(inquiry, bid), ending != nullptr ? ending->t : kForever);
  const Duration last = std::min(over - 1us, expiry_of(*bid.sight) - 2 * kRounding);
  return over <= grant.asked && knows(inquiry, grant.router, *bid.sight, last) &&
         inquiry.timeline.next_kill(grant.router, last) > grant.t &&
         standing_bids(inquiry, hold.phone, hold.address, grant.router, grant.asked - 1us).empty();
}

// Its phone released it at a router that knew it, this router must have heard so, and no disk has been read
// since. It then loses to any other claim. With IPv6, neighbour discovery may have made it run again.
bool released(const Inquiry& inquiry, const Bid& bid, RouterIndex router, Duration t) {
  const Timeline& timeline = inquiry.timeline;
  const Hold* hold = bid.heard() ? inquiry.ledger.hold_at(bid.sight->phone, bid.sight->t) : nullptr;
  if (hold == nullptr || !hold->ended_by(Saw::released) || inquiry.scenario.ipv6) return false;
  const Sight& release = *hold->ending;
  const Duration known = release.t + timeline.known_limit(release.t);
  return known <= t && timeline.starts(bid.t, t).empty() &&
         timeline.settled(release.router, release.t, known) &&
         knows(inquiry, release.router, *bid.sight, release.t - 1us) &&
         timeline.together(release.router, router, release.t, t) && timeline.bound(release.router, router, t);
}

// Its router knew the hold for as long as it had the request, so it had no right to save a claim for a phone
// that had none.
bool forbidden(const Inquiry& inquiry, const Bid& bid, const Hold& hold, Duration t) {
  const Duration last = std::min(t, bid.t + inquiry.timeline.serve_limit(bid.t));
  const Hold* own = inquiry.ledger.hold_at(bid.sight->phone, bid.t);
  return !bid.heard() && (own == nullptr || own->address != hold.address) &&
         knows(inquiry, bid.sight->router, hold, bid.t) && knows(inquiry, bid.sight->router, hold, last);
}

}  // namespace

bool may_stand(const Inquiry& inquiry, const Bid& bid, RouterIndex router, Duration t) {
  const Timeline& timeline = inquiry.timeline;
  if (bid.t > t) return false;
  if (t < revived_until(inquiry, bid, t) && !seen_out(inquiry, bid, router, t)) return true;
  if (t >= lapse_of(inquiry, bid) + timeline.known_limit(bid.t)) return false;
  const Sight* ending = bid.ending;
  if (ending == nullptr || t < ending->t + timeline.known_limit(ending->t)) return true;
  return !timeline.together(ending->router, router, ending->t, t) ||
         !timeline.bound(ending->router, router, t) || ending_of(inquiry, bid) == nullptr;
}

// Only routers can say what a DISCOVER was given that its phone never heard of. It may have been given
// another address after all, if the first turned out to be taken.
bool may_be_for(const Inquiry& inquiry, const Bid& bid, Ipv4 address) {
  const Sight& sight = *bid.sight;
  if (sight.address == address) return true;
  if (sight.address != Ipv4{} && (!bid.heard() || sight.asking != Asking::discover)) return false;
  const PhoneIndex self = inquiry.ledger.identity(sight.phone);
  if (!std::ranges::binary_search(inquiry.said.phones(address), self)) return false;
  const auto meanwhile = [&](const TableEvent* event) {
    return event->kind == EventKind::lease && event->phone == self && bid.t <= event->t &&
           event->t <= sight.t;
  };
  return !bid.heard() || std::ranges::any_of(inquiry.said.about(address, sight.router), meanwhile);
}

std::vector<const Bid*> standing_bids(const Inquiry& inquiry, PhoneIndex phone, Ipv4 address,
                                      RouterIndex router, Duration t) {
  std::vector<const Bid*> found;
  for (const Bid& bid : inquiry.ledger.bids(phone)) {
    if (may_be_for(inquiry, bid, address) && may_stand(inquiry, bid, router, t)) found.push_back(&bid);
  }
  return found;
}

Strength strength_of(const Inquiry& inquiry, std::span<const Bid* const> bids, Duration t) {
  const auto firm = [&](const Bid* bid) {
    const Sight& sight = *bid->sight;
    if (bid->heard() && inquiry.ledger.firm(sight)) return true;
    // A repeat of the request may have crossed the ACK, and been granted again unheard.
    const auto promoted = [&](const TableEvent* event) {
      return event->kind == EventKind::lease && event->firm && event->phone == sight.phone &&
             sight.t <= event->t && event->t <= std::min(t, sight.t + inquiry.timeline.serve_limit(sight.t));
    };
    if (bid->heard() && !inquiry.scenario.ipv6) {
      return bid->t < sight.requested && inquiry.timeline.largest_size(sight.router, bid->t, t) >= kQuorum &&
             std::ranges::any_of(inquiry.said.about(sight.address, sight.router), promoted);
    }
    const auto renewed = [&](const Bid& own) {
      return own.heard() && inquiry.ledger.firm(*own.sight) &&
             may_be_for(inquiry, *bid, own.sight->address) && may_stand(inquiry, own, sight.router, bid->t);
    };
    return std::ranges::any_of(inquiry.ledger.bids(sight.phone), renewed) ||
           inquiry.timeline.largest_size(sight.router, bid->t, t) >= kQuorum;
  };
  if (bids.empty()) return Strength::none;
  return std::ranges::any_of(bids, firm) ? Strength::firm : Strength::tentative;
}

Strength rival_strength(const Inquiry& inquiry, const Hold& hold, RouterIndex router, Duration t,
                        PhoneIndex rival) {
  const Ledger& ledger = inquiry.ledger;
  const auto named = inquiry.said.phones(hold.address);
  std::vector<const Bid*> bids;
  const auto add = [&](PhoneIndex phone) {
    if (ledger.identity(phone) == ledger.identity(hold.phone) || (rival != kNone && phone != rival)) return;
    for (const Bid* bid : standing_bids(inquiry, phone, hold.address, router, t)) {
      const bool outdone = (superseded(inquiry, *bid, hold) || released(inquiry, *bid, router, t)) &&
                           knows(inquiry, router, hold, t);
      if (!outdone && !forbidden(inquiry, *bid, hold, t)) bids.push_back(bid);
    }
  };
  std::ranges::for_each(ledger.users_of(hold.address), add);
  for (const PhoneIndex phone : named) {
    if (std::ranges::count(ledger.users_of(hold.address), phone) == 0) add(phone);
  }
  return strength_of(inquiry, bids, t);
}

bool may_lose(const Inquiry& inquiry, const Hold& hold, RouterIndex router, Duration t, PhoneIndex rival) {
  const Strength strength = rival_strength(inquiry, hold, router, t, rival);
  return strength == Strength::firm ||
         (strength == Strength::tentative && !knows(inquiry, router, hold, t, true));
}

}  // namespace tidemesh::lab
