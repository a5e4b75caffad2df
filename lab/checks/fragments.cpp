#include <algorithm>
#include <set>
#include <utility>

#include "checks/knowledge.hpp"

namespace tidemesh::lab {
namespace {

// A phone that is served for this long has sent four DISCOVERs.
constexpr Duration kTimeToServe = 10s;
// An address may rest for this long after its lease has ended.
constexpr Duration kRest = 30s;
// A proof of ten routers may be this old when the revocation that rests on it is announced.
constexpr Duration kProofAge = 2s;
// A granter asks at most this many of its nearest routers.
constexpr size_t kAsked = 32;

// The lease was firm before the exchange, or another router had the right to make it so, or renewed it,
// whether or not the phone knew that.
bool was_firm(const Inquiry& inquiry, const Sight& ack) {
  if (!inquiry.said.covers(ack.address)) {
    return std::ranges::any_of(inquiry.ledger.holds_of(ack.address), [&](const Hold* hold) {
      return hold->phone == ack.phone && hold->begin() < ack.t &&
             inquiry.ledger.firm(hold->ack_at(ack.asked));
    });
  }
  bool firm = false;
  for (const TableEvent* event : inquiry.said.about(ack.address, ack.router)) {
    if (event->t > ack.t || event->phone != inquiry.ledger.identity(ack.phone)) continue;
    if (event->kind == EventKind::lease && event->firm) {
      const auto same = [&](const TableEvent& other) {
        return other.kind == EventKind::lease && other.firm && other.phone == event->phone &&
               other.version == event->version;
      };
      const TableEvent& origin = *inquiry.said.first(ack.address, same);
      const auto earlier = [&](const TableEvent* other) {
        return other->kind == EventKind::lease && other->firm && other->phone == event->phone &&
               other->t < origin.t;
      };
      // One from a disk was confirmed in an earlier life. Nobody can tell now whether its ACK had left.
      const Duration since = inquiry.recalled(origin) ? kLongAgo : origin.t - kTimeToServe;
      const bool entitled = inquiry.timeline.largest_size(origin.router, since, origin.t) >= kQuorum ||
                            std::ranges::any_of(inquiry.said.about(ack.address, origin.router), earlier);
      firm = firm || origin.t < ack.asked || (origin.router != ack.router && entitled);
    } else if (event->kind != EventKind::lease && event->kind != EventKind::conflict) {
      firm = false;
    }
  }
  return firm;
}

// So many routers are still starting that nine others may not be among those that the granter asks.
bool amid_starters(const Inquiry& inquiry, const Sight& ack) {
  const Timeline& timeline = inquiry.timeline;
  std::vector<RouterIndex> starting;
  std::vector<RouterIndex> settled;
  for (RouterIndex router = 0; router < inquiry.scenario.routers.size(); ++router) {
    if (timeline.together(ack.router, router, ack.t, ack.t))
      (timeline.settled(router, ack.asked, ack.t) ? settled : starting).push_back(router);
  }
  if (starting.size() + kQuorum - 1 <= kAsked || settled.size() < kQuorum) return false;
  const std::vector<uint32_t> hops = timeline.hops_from(ack.router, ack.asked, ack.t);
  std::ranges::sort(settled, {}, [&](RouterIndex router) { return hops[router]; });
  const size_t nearer = std::ranges::count_if(
      starting, [&](RouterIndex router) { return hops[router] <= hops[settled[kQuorum - 1]]; });
  return nearer + kQuorum - 1 > kAsked;
}

bool settled_and_large(const Inquiry& inquiry, const Sight& ack) {
  const Timeline& timeline = inquiry.timeline;
  size_t sure = 0;
  for (RouterIndex router = 0; router < inquiry.scenario.routers.size() && sure < kQuorum; ++router) {
    sure += timeline.bound(ack.router, router, ack.asked) &&
            timeline.together(ack.router, router, ack.asked, ack.t) &&
            timeline.disk_works(router, ack.asked - kReachLimit, ack.t);
  }
  return sure == kQuorum && !timeline.hit_near(ack.router, kQuorum, ack.asked - kReachLimit, ack.t) &&
         inquiry.could_grant(ack.router, ack.asked - kReachLimit, ack.t);
}

// A router that holds a rival claim confirms nothing, so even the winner waits until the rival has gone.
bool in_conflict(const Inquiry& inquiry, const Hold& hold, Duration t) {
  const auto lately = [t](const TableEvent& event) {
    return event.kind == EventKind::conflict && std::chrono::abs(event.t - t) <= 2 * kMergeLimit;
  };
  const auto live = [t](const Hold* rival) { return rival->end > t - kMergeLimit; };
  return inquiry.beaten(hold, t + kMergeLimit) || (inquiry.contested(hold, t + kMergeLimit) &&
                                                   (std::ranges::any_of(inquiry.ledger.rivals(hold), live) ||
                                                    inquiry.said.first(hold.address, lately) != nullptr));
}

void check_ack(Inquiry& inquiry, const Hold& hold, const Sight& ack, const Sight* before) {
  const Ledger& ledger = inquiry.ledger;
  const bool firm = ledger.firm(ack);
  const bool firm_before = before != nullptr && ledger.firm(*before);
  const bool small = inquiry.timeline.largest_size(ack.router, ack.asked, ack.t) < kQuorum;
  if (firm && !firm_before && small && !was_firm(inquiry, ack) && !ledger.cloned(ack.phone, ack.t)) {
    inquiry.violate(Check::small_fragment, ack.t, "{} gave {} a firm lease in a fragment of {}",
                    inquiry.router(ack.router), inquiry.lease(hold),
                    inquiry.timeline.largest_size(ack.router, ack.asked, ack.t));
  }
  inquiry.checked(Check::small_fragment);
  if (ack.t < 0s) return;
  inquiry.saw(before == nullptr ? "new_leases" : "renewals");
  inquiry.saw(firm ? "firm_acks" : "tentative_acks");
  if (firm && before != nullptr && !firm_before) inquiry.saw("promotions");
  if (small) inquiry.saw("small_fragment_acks");
  if (small && firm && firm_before) inquiry.saw("small_firm_renewals");
  if (firm || in_conflict(inquiry, hold, ack.t) || ledger.cloned(ack.phone, ack.t)) return;
  if (firm_before && holds_or_must(inquiry, hold, ack.router, ack.asked, true) &&
      holds_or_must(inquiry, hold, ack.router, ack.requested, true)) {
    inquiry.violate(Check::small_fragment, ack.t, "{} renewed the firm lease of {} as tentative",
                    inquiry.router(ack.router), inquiry.lease(hold));
  } else if (!small && settled_and_large(inquiry, ack) && !amid_starters(inquiry, ack)) {
    inquiry.violate(Check::small_fragment, ack.t, "{} {} {} in a settled fragment of {} (asked at t={:.3f})",
                    inquiry.router(ack.router),
                    before == nullptr ? "gave a tentative lease to" : "did not promote", inquiry.lease(hold),
                    inquiry.timeline.largest_size(ack.router, ack.t, ack.t), to_seconds(ack.asked));
  }
}

// A revocation is judged where it began. A NAK that follows one only passes it on.
void check_revocation(Inquiry& inquiry, const Hold& hold) {
  const TableEvent* revoked = inquiry.said.first(hold.address, [&](const TableEvent& event) {
    return event.kind == EventKind::revoked && event.phone == hold.phone && event.t <= hold.end;
  });
  const bool refused = hold.ending != nullptr && hold.ending->saw == Saw::nak;
  if (revoked == nullptr && !refused) return;
  const RouterIndex router = revoked != nullptr ? revoked->router : hold.ending->router;
  const Duration t = revoked != nullptr ? revoked->t : hold.end;
  const size_t size = inquiry.timeline.largest_size(router, t - kProofAge, t);
  if (size >= kQuorum || inquiry.ledger.cloned(hold.phone, t)) return;
  if (!holds_or_must(inquiry, hold, router, t - 1us, true)) return;
  inquiry.violate(Check::small_fragment, t, "{} {} the firm lease of {} in a fragment of {}",
                  inquiry.router(router), revoked != nullptr ? "revoked" : "refused", inquiry.lease(hold),
                  size);
}

// Time that a router spends off does not count against a lease. So one that starts by `t` with it on its
// disk, as its granter or a granter's neighbour, may keep it for its whole length from then.
Duration kept_until(const Inquiry& inquiry, const Sight& grant, Seconds length, Duration t) {
  Duration last = grant.t;
  const auto recall = [&](RouterIndex keeper) {
    for (const Spell& spell : inquiry.timeline.spells(keeper)) {
      if (grant.t < spell.booted && spell.booted <= t &&
          inquiry.timeline.disk_kept(keeper, grant.t, spell.booted))
        last = std::max(last, spell.booted);
    }
  };
  recall(grant.router);
  for (const Truth::Edge& edge : inquiry.timeline.edges(grant.router)) recall(edge.to);
  return last + length;
}

// How many more addresses there are than phones could be keeping from it.
int64_t surely_free(const Inquiry& inquiry, RouterIndex router, Duration t) {
  int64_t free = (int64_t{1} << (32 - inquiry.scenario.pool_of(router).length)) - 3;
  std::set<Ipv4> taken;
  for (const Hold* hold : inquiry.ledger.all_holds()) {
    const bool released = hold->ending != nullptr && hold->ending->saw == Saw::released;
    const bool told = released && inquiry.timeline.together(router, hold->ending->router, hold->end, t);
    Duration over = hold->end;
    for (const Sight* ack : told ? std::vector<const Sight*>() : hold->acks)
      over = std::max(over, kept_until(inquiry, *ack, Seconds(ack->lease_s), t + kTimeToServe));
    if (hold->begin() <= t + kTimeToServe && over + kRest >= t) taken.insert(hold->address);
  }
  // An offer, or a lease that its phone never heard of, keeps an address too.
  for (PhoneIndex phone = 0; phone < inquiry.scenario.phones.size(); ++phone) {
    const auto stays = inquiry.ledger.stays(phone);
    const bool asking =
        !stays.empty() && stays.front().begin <= t && inquiry.ledger.hold_at(phone, t) == nullptr;
    const auto running = [&](const Sight* left) {
      return kept_until(inquiry, *left, inquiry.scenario.lease, t + kTimeToServe) + kRest >= t;
    };
    free -= asking || std::ranges::any_of(inquiry.ledger.unanswered(phone, t + kTimeToServe), running);
  }
  return free - static_cast<int64_t>(taken.size());
}

void check_unanswered(Inquiry& inquiry, const Sight& discover) {
  const Duration due = discover.t + kTimeToServe;
  const Stay* stay = due <= inquiry.end ? inquiry.served(discover.phone, discover.t, due) : nullptr;
  inquiry.saw("unanswered");
  if (stay == nullptr || inquiry.ledger.declines(discover.phone) ||
      inquiry.ledger.cloned(discover.phone, due))
    return;
  if (!inquiry.could_grant(stay->router, discover.t, due)) return;
  const uint64_t pool = uint64_t{1} << (32 - inquiry.scenario.pool_of(stay->router).length);
  const bool roomy = inquiry.ledger.all_holds().size() + inquiry.scenario.phones.size() + 3 < pool;
  if (roomy || surely_free(inquiry, stay->router, discover.t) > 0) {
    inquiry.violate(Check::small_fragment, due, "{} has asked {} for an address since t={:.3f}, in vain",
                    inquiry.phone(discover.phone), inquiry.router(stay->router), to_seconds(discover.t));
    return;
  }
  inquiry.saw("pool_full");
  const auto explains = [&](const Notice* notice) {
    return notice->kind == EventKind::problem && notice->detail.find("is full") != std::string::npos &&
           notice->t <= due && notice->t >= discover.t - kTimeToServe;
  };
  if (inquiry.said.given() && std::ranges::none_of(inquiry.said.notices(stay->router), explains)) {
    inquiry.violate(Check::small_fragment, due, "{} made {} no offer, and did not report a full pool",
                    inquiry.router(stay->router), inquiry.phone(discover.phone));
  }
}

// An exchange lasts from the first DISCOVER to the ACK, however often the phone starts it again.
void check_exchanges(Inquiry& inquiry, PhoneIndex phone) {
  const Sight* open = nullptr;
  const auto close = [&](Duration t, bool answered) {
    const Sight* discover = std::exchange(open, nullptr);
    if (discover == nullptr || discover->t < 0s) return;
    // One that it gave up within a second says nothing about the router.
    if (answered || t - discover->t > 1s) inquiry.verdict.dhcp.add(answered ? t - discover->t : kLost);
    if (t - discover->t >= kTimeToServe) check_unanswered(inquiry, *discover);
  };
  for (const Sight* sight : inquiry.ledger.sights(phone)) {
    const bool gone = sight->step != kNone && inquiry.scenario.steps[sight->step].verb == Verb::leave;
    if (sight->saw == Saw::discover && open == nullptr) open = sight;
    if (sight->saw == Saw::ack || gone) close(sight->t, !gone);
  }
  close(inquiry.end, false);
}

}  // namespace

void check_fragments(Inquiry& inquiry) {
  for (const Hold* hold : inquiry.ledger.all_holds()) {
    const Sight* before = nullptr;
    for (const Sight* ack : hold->acks) check_ack(inquiry, *hold, *ack, std::exchange(before, ack));
    check_revocation(inquiry, *hold);
  }
  for (PhoneIndex phone = 0; phone < inquiry.scenario.phones.size(); ++phone) check_exchanges(inquiry, phone);
}

}  // namespace tidemesh::lab
