#include "checks/knowledge.hpp"

#include <algorithm>

namespace tidemesh::lab {
namespace {

// A router cannot use a neighbour before it has noticed the link, nor trust a disk that has just recovered.
constexpr Duration kNotice = 2s;

Duration noticed_by(const Timeline& timeline, const Sight& ack) {
  return ack.requested - kNotice - timeline.slack(ack.requested);
}

// The neighbours of which one must have saved the lease. There are none if the router could have been alone.
std::vector<RouterIndex> possible_witnesses(const Inquiry& inquiry, const Sight& ack) {
  const Timeline& timeline = inquiry.timeline;
  std::vector<RouterIndex> witnesses;
  bool sure = false;
  for (const Truth::Edge& edge : timeline.edges(ack.router)) {
    const Duration from = noticed_by(timeline, ack);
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
    if (duty.until <= t || duty.due + timeline.known_limit(duty.due) > t) continue;
    if (!timeline.settled(duty.router, t - timeline.known_limit(t), t)) continue;
    const Duty*& elder = found[timeline.fragment(duty.router, t)];
    if (elder == nullptr || duty.due < elder->due) elder = &duty;
  }
  return found;
}

bool running(const Sight& ack, Duration t) { return ack.t <= t && t < expiry_of(ack) - kRounding; }

}  // namespace

bool has_neighbour(const Inquiry& inquiry, const Sight& ack) {
  const Timeline& timeline = inquiry.timeline;
  const Duration from = noticed_by(timeline, ack);
  return std::ranges::any_of(timeline.edges(ack.router), [&](const Truth::Edge& edge) {
    return timeline.usable_throughout(edge.link, from, ack.t) && timeline.settled(edge.to, from, ack.t);
  });
}

std::vector<Duty> duties(const Inquiry& inquiry, const Sight& ack, Duration until) {
  const Timeline& timeline = inquiry.timeline;
  const Duration first = std::max<Duration>(ack.t + timeline.known_limit(ack.t), 0s);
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
        const bool spread = keeper == router ||
                            timeline.has_run(keeper, ack.t, timeline.known_limit(ack.t)) <= t ||
                            timeline.settled(keeper, t - timeline.known_limit(t), t);
        // The claim was written between these two, and an old disk may be from then.
        const bool kept =
            timeline.disk_kept(keeper, ack.requested, t) && timeline.disk_kept(keeper, ack.t, t);
        return spread && kept && timeline.bound(keeper, router, t);
      };
      RouterIndex source = kNone;
      // Other routers' disks stand in for one that fails.
      const bool had_disk = timeline.disk_works(ack.router, ack.asked, ack.t);
      const bool alone = std::ranges::none_of(timeline.edges(ack.router), [&](const Truth::Edge& edge) {
        return timeline.usable_sometime(edge.link, ack.asked, ack.t);
      });
      if (passes_on(ack.router) && (had_disk || alone || timeline.next_kill(ack.router, ack.t) > t)) {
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

Uptake::Uptake(const Inquiry& inquiry, const Sight& ack)
    : inquiry_(inquiry), ack_(ack), phone_(inquiry.ledger.identity(ack.phone)) {
  for (const TableEvent* event : inquiry.said.about(ack.address, ack.router)) {
    if (event->kind != EventKind::lease || event->phone != phone_ || event->t > ack.t) continue;
    // A merge may bring an older record while the ACK waits for its witness.
    if (grant_ == nullptr || grant_->t < ack.asked || event->version >= grant_->version) grant_ = event;
  }
}

Duration Uptake::at(RouterIndex router, Duration t) const {
  const Spell* spell = inquiry_.timeline.spell_at(router, t);
  if (spell == nullptr) return kLost;
  for (const TableEvent* event : inquiry_.said.about(ack_.address, router)) {
    if (event->kind != EventKind::lease || event->phone != phone_ || event->t < spell->earliest) continue;
    const bool as_new = event->t >= ack_.asked || (grant_ != nullptr && event->version >= grant_->version);
    if (as_new && (event->firm || !inquiry_.ledger.firm(ack_)))
      return event->t < inquiry_.timeline.next_kill(router, t) ? event->t : kLost;
  }
  return kLost;
}

bool Uptake::said_by(RouterIndex router, Duration t) const {
  const Spell* spell = inquiry_.timeline.spell_at(router, t);
  if (spell == nullptr || grant_ == nullptr) return false;
  bool said = false;
  for (const TableEvent* event : inquiry_.said.about(ack_.address, router)) {
    if (event->phone != phone_ || event->t < std::max(spell->latest, grant_->t) || event->t > t) continue;
    if (event->kind == EventKind::lease) {
      said = said || (event->version == grant_->version && event->firm == grant_->firm);
    } else if (event->kind != EventKind::conflict && event->kind != EventKind::location) {
      said = false;
    }
  }
  return said;
}

bool knows(const Inquiry& inquiry, RouterIndex router, const Sight& ack, Duration t) {
  if (ack.t > t) return false;
  if (router == ack.router && inquiry.timeline.next_kill(router, ack.t - 1us) > t) return true;
  if (Uptake(inquiry, ack).said_by(router, t)) return true;
  const auto kept = [&](const Duty& duty) {
    return duty.router == router && duty.until > t &&
           inquiry.timeline.flood_deadline(duty.source, router, duty.due) <= t;
  };
  return std::ranges::any_of(duties(inquiry, ack, std::min(t, expiry_of(ack) - kRounding)), kept);
}

bool knows(const Inquiry& inquiry, RouterIndex router, const Hold& hold, Duration t, bool firm_only) {
  return inquiry.in_force(hold, t) && std::ranges::any_of(hold.acks, [&](const Sight* ack) {
           return running(*ack, t) && (!firm_only || inquiry.ledger.firm(*ack)) &&
                  knows(inquiry, router, *ack, t);
         });
}

std::vector<bool> must_know(const Inquiry& inquiry, const Hold& hold, Duration t) {
  std::vector<bool> must(inquiry.scenario.routers.size());
  for (const Sight* ack : hold.acks) {
    if (!running(*ack, t)) continue;
    for (const Duty& duty : duties(inquiry, *ack, t)) must[duty.router] = must[duty.router] || duty.until > t;
  }
  return must;
}

}  // namespace tidemesh::lab
