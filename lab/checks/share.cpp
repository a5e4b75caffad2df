#include "checks/share.hpp"

#include "ownership/environment.hpp"
#include "world/engine.hpp"

namespace tidemesh::lab {
namespace {

ownership::Ring ring_of(const Inquiry& inquiry, RouterIndex router) {
  const Pool pool{inquiry.scenario.pool_of(router)};
  ownership::Ring ring(pool.first_leasable(), pool.leasable_count(), RouterId::first_of(router));
  for (RouterIndex other = 0; other < inquiry.scenario.routers.size(); ++other) {
    if (!inquiry.timeline.spells(other).empty()) ring.on_route(RouterId::first_of(other), true, {});
  }
  return ring;
}

// It joined a running district, or has lost its disk and cannot tell.
bool seems_new(const Timeline& timeline, RouterIndex router, Duration t) {
  return timeline.spells(router).front().begin >= 0s || !timeline.disk_kept(router, 0s, t);
}

}  // namespace

Share::Share(const Inquiry& inquiry, RouterIndex router, Duration from, Duration to)
    : ring_(ring_of(inquiry, router)) {
  const Timeline& timeline = inquiry.timeline;
  const auto long_gone = [&](RouterIndex other) {
    const Duration since = from - ownership::kLongestTransit - timeline.known_limit();
    const auto met = [&](const Fault& fault) { return timeline.together(router, other, fault.t, fault.t); };
    return since > 0s && timeline.starts(since, to).empty() &&
           !timeline.together(router, other, since, since) &&
           std::ranges::none_of(timeline.faults(since, to), met);
  };
  // A new router's arc is that of the one before it, until that one has heard.
  const auto has_arc = [&](RouterIndex owner) {
    if (owner != router && !timeline.together(router, owner, from, to)) return false;
    RouterIndex last = owner;
    for (size_t steps = 0; steps < inquiry.scenario.routers.size() && seems_new(timeline, last, to);
         ++steps) {
      const auto before = ring_.predecessors(RouterId::first_of(last), 1);
      if (before.empty()) break;
      last = router_of(before[0]);
      if (!timeline.steady(router, last, from, to)) return false;
    }
    return true;
  };
  for (const RouterIndex owner : ring_.members()) {
    if (!has_arc(owner) && !long_gone(owner)) continue;
    owners_.insert(RouterId::first_of(owner));
    size_ += ring_.owned_by(RouterId::first_of(owner)).size;
  }
}

}  // namespace tidemesh::lab
