#include "checks/knowledge.hpp"

#include <algorithm>

namespace tidemesh::lab {
namespace {

// A router cannot use a neighbour before it has noticed the link, nor trust a disk that has just recovered.
constexpr Duration kNotice = 2s;
// Routers count a lease from a slightly different moment, and in whole seconds.
constexpr Duration kExpirySlack = 1s;
// Of routers' stamps.
constexpr Duration kTick = 250ms;

// The neighbours of which one must have saved the lease. There are none if the router could have been alone.
std::vector<RouterIndex> possible_witnesses(const Inquiry& inquiry, const Sight& ack) {
  const Timeline& timeline = inquiry.timeline;
  std::vector<RouterIndex> witnesses;
  bool sure = false;
  for (const Truth::Edge& edge : timeline.edges(ack.router)) {
    const Duration from = ack.requested - kNotice;
    if (timeline.usable_sometime(edge.link, from, ack.t)) witnesses.push_back(edge.to);
    sure = sure || (timeline.usable_throughout(edge.link, from, ack.t) &&
                    timeline.settled(edge.to, from, ack.t) && timeline.disk_works(edge.to, from, ack.t));
  }
  return sure ? witnesses : std::vector<RouterIndex>();
}

// For each fragment, by its name, the router that has had to know for longest.
std::vector<const Duty*> elders(const Timeline& timeline, const std::vector<Duty>& latest, Duration t) {
  std::vector<const Duty*> found(latest.size());
  for (const Duty& duty : latest) {
    if (duty.until <= t || duty.due + kKnownLimit > t) continue;
    if (!timeline.settled(duty.router, t - kKnownLimit, t)) continue;
    const Duty*& elder = found[timeline.fragment(duty.router, t)];
    if (elder == nullptr || duty.due < elder->due) elder = &duty;
  }
  return found;
}

template <typename Test>
bool any_running_ack(const Inquiry& inquiry, const Hold& hold, Duration t, bool firm_only, Test test) {
  return hold.covers(t) && std::ranges::any_of(hold.acks, [&](const Sight* ack) {
           return ack->t <= t && t < expiry_of(*ack) - kExpirySlack &&
                  (!firm_only || inquiry.ledger.firm(*ack)) && test(*ack);
         });
}

}  // namespace

std::vector<Duty> duties(const Inquiry& inquiry, const Sight& ack, Duration until) {
  const Timeline& timeline = inquiry.timeline;
  const Duration first = std::max<Duration>(ack.t + kKnownLimit, 0s);
  if (first > until) return {};
  std::vector<Duration> moments{first};
  std::ranges::copy(timeline.checkpoints(first, until), std::back_inserter(moments));
  moments.push_back(until);

  const std::vector<RouterIndex> witnesses = possible_witnesses(inquiry, ack);
  std::vector<Duty> all;
  std::vector<Duty> latest(inquiry.scenario.routers.size(), Duty{.until = kLongAgo});
  for (const Duration t : moments) {
    std::vector<const Duty*> known;
    for (RouterIndex router = 0; router < latest.size(); ++router) {
      if (latest[router].until > t || !timeline.settled(router, t, t)) continue;
      // One that started again since the ACK has only its disk, and needs time to spread that.
      const auto passes_on = [&](RouterIndex keeper) {
        const bool spread = keeper == router || timeline.settled(keeper, ack.t, t) ||
                            timeline.settled(keeper, t - kKnownLimit, t);
        // It was written between these two, and an old disk may be from then.
        const bool kept =
            timeline.disk_kept(keeper, ack.requested, t) && timeline.disk_kept(keeper, ack.t, t);
        return spread && kept && timeline.bound(keeper, router, t);
      };
      RouterIndex source = kNone;
      if (passes_on(ack.router)) {
        source = ack.router;
      } else if (!witnesses.empty() && std::ranges::all_of(witnesses, passes_on)) {
        source = witnesses.front();
      } else {
        if (known.empty()) known = elders(timeline, latest, t);
        const Duty* elder = known[timeline.fragment(router, t)];
        if (elder == nullptr || !timeline.bound(elder->router, router, t)) continue;
        source = elder->router;
      }
      all.push_back(latest[router] = {router, source, t, timeline.next_kill(router, t)});
    }
  }
  return all;
}

std::vector<bool> must_hold(const Inquiry& inquiry, const Hold& hold, Duration t, bool firm_only,
                            Duration granter_has) {
  std::vector<bool> must(inquiry.scenario.routers.size());
  any_running_ack(inquiry, hold, t, firm_only, [&](const Sight& ack) {
    for (const Duty& duty : duties(inquiry, ack, t)) {
      if (duty.until > t) must[duty.router] = true;
    }
    if (ack.t + granter_has <= t && inquiry.timeline.next_kill(ack.router, ack.t) > t)
      must[ack.router] = true;
    return false;
  });
  return must;
}

Uptake::Uptake(const Inquiry& inquiry, const Sight& ack)
    : inquiry_(inquiry),
      address_(ack.address),
      phone_(inquiry.ledger.identity(ack.phone)),
      firm_(inquiry.ledger.firm(ack)) {
  for (const TableEvent* event : inquiry.said.about(address_, ack.router)) {
    if (event->kind == EventKind::lease && event->phone == phone_ && event->t <= ack.t) {
      stamp_ = event->version;
      published_ = event->t;
    }
  }
  // Another router, serving an earlier copy of the request, may have superseded this one's record already.
  const TableEvent* origin = inquiry.said.first(address_, [&](const TableEvent& event) {
    return event.kind == EventKind::lease && event.phone == phone_ && event.version == stamp_;
  });
  if (origin != nullptr && origin->router != ack.router && origin->t >= ack.asked)
    slack_ = 1 + (ack.t - ack.asked) / kTick;
}

Duration Uptake::at(RouterIndex router, Duration t) const {
  const Spell* spell = inquiry_.timeline.spell_at(router, t);
  if (spell == nullptr) return kLost;
  for (const TableEvent* event : inquiry_.said.about(address_, router)) {
    if (event->kind == EventKind::lease && event->phone == phone_ && event->t >= spell->booted &&
        event->version + slack_ >= stamp_ && (event->firm || !firm_)) {
      return event->t < inquiry_.timeline.next_kill(router, t) ? event->t : kLost;
    }
  }
  return kLost;
}

// A granter that lost its disk may repeat old stamps, so only that very stamp proves anything, and not from
// before the granter's own event.
bool Uptake::said_by(RouterIndex router, Duration t) const {
  const Spell* spell = inquiry_.timeline.spell_at(router, t);
  bool said = false;
  for (const TableEvent* event : inquiry_.said.about(address_, router)) {
    if (spell == nullptr || event->phone != phone_ || event->version != stamp_) continue;
    if (event->t < std::max(spell->booted, published_) || event->t > t) continue;
    if (event->kind == EventKind::lease && (event->firm || !firm_)) said = true;
    // It was an earlier claim with that stamp, which the phone had released before this ACK.
    const auto earlier = [&](const TableEvent& other) {
      return other.kind == EventKind::released && other.phone == phone_ && other.version == stamp_ &&
             other.t < published_;
    };
    if (event->kind == EventKind::released && inquiry_.said.first(address_, earlier) != nullptr) said = false;
  }
  return said;
}

bool holds_or_must(const Inquiry& inquiry, const Hold& hold, RouterIndex router, Duration t, bool firm_only) {
  const auto took = [&](const Sight& ack) { return Uptake(inquiry, ack).said_by(router, t); };
  return (inquiry.said.covers(hold.address) && any_running_ack(inquiry, hold, t, firm_only, took)) ||
         must_hold(inquiry, hold, t, firm_only)[router];
}

}  // namespace tidemesh::lab
