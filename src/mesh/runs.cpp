#include "mesh/management_address.hpp"
#include "mesh/routes.hpp"

// A packet for an exit, or for a router's own address, names a box. But routes lead to runs of its daemon,
// and only the routes to one run are sure to make no loop. So each router follows the highest id that it
// advertises, and its neighbours can tell which that is. Packets then only ever move on to a higher one.
namespace tidemesh::mesh {
namespace {

// Routers may disagree on the order of two losses that are closer than this.
constexpr Duration kLossesApart = 3s;

}  // namespace

std::span<const Anchor> Routes::note_run(Anchor anchor) {
  Route& route = routes_[anchor];
  if (route.run == Run::only) return {&(only_run_ = anchor), 1};
  const auto id_of = [&](Anchor run) { return anchors_.id_of(run); };
  if (route.run == Run::unnoted)
    runs_.insert(std::ranges::lower_bound(runs_, id_of(anchor), {}, id_of), anchor);
  const auto box_of = [&](Anchor run) { return id_of(run).hardware(); };
  const std::span<const Anchor> runs(std::ranges::lower_bound(runs_, box_of(anchor), {}, box_of),
                                     std::ranges::upper_bound(runs_, box_of(anchor), {}, box_of));
  for (const Anchor run : runs) routes_[run].run = runs.size() == 1 ? Run::only : Run::one_of_several;
  return runs;
}

const Offers* Routes::offers_ahead(Anchor anchor) const {
  const auto hop = routes_[anchor].via ? routes_[anchor].via : routes_[anchor].trail;
  const auto found = hop ? offers_.find(*hop) : offers_.end();
  return found != offers_.end() ? &found->second : nullptr;
}

std::optional<Anchor> Routes::run_to_follow(std::span<const Anchor> runs) const {
  std::optional<Anchor> highest;
  std::optional<Anchor> last_lost;
  std::optional<Time> rival_lost;
  for (size_t index = 0; index < runs.size(); ++index) {
    const Anchor run = runs[index];
    const Route& route = routes_[run];
    // A restarting neighbour can bring back the route to a run that a later one has carried on from.
    const auto carries_on = [&](Anchor later) {
      return anchors_.id_of(later).continues(anchors_.id_of(run)) && routes_[later].was_selected();
    };
    if (!route.was_selected() || std::ranges::any_of(runs.subspan(index + 1), carries_on)) continue;
    if (route.via && offers_.at(*route.via).id == anchors_.id_of(run)) return run;  // the last hop
    if (route.via || route.advertised) {
      highest = run;
    } else if (!last_lost) {
      last_lost = run;
    } else {
      rival_lost = std::max(rival_lost, std::optional(std::min(route.since, routes_[*last_lost].since)));
      if (route.since > routes_[*last_lost].since) last_lost = run;
    }
  }
  if (highest) return highest;
  // Its daemon may only be restarting, so packets follow the trail.
  if (last_lost && rival_lost && routes_[*last_lost].since < *rival_lost + kLossesApart) return std::nullopt;
  return last_lost;
}

// The next hop would put the packet on the route to another run, which may lead back here.
bool Routes::overruled(Anchor run, std::span<const Anchor> runs) const {
  const RouterId id = anchors_.id_of(run);
  const Offers* ahead = offers_ahead(run);
  return ahead && ahead->id.hardware() != id.hardware() && std::ranges::any_of(runs, [&](Anchor other) {
           const RouterId rival = anchors_.id_of(other);
           return rival > id && !rival.continues(id) && !ahead->of(other).retraction();
         });
}

void Routes::route_box(uint32_t hardware, std::span<const Anchor> runs) {
  if (hardware == context_.id.hardware()) return;
  std::optional<Anchor> run = run_to_follow(runs);
  if (run && overruled(*run, runs)) run.reset();
  Forwarding& forwarding = context_.host.forwarding();
  forwarding.anchor_router(hardware, run);

  const std::optional<Prefix>& prefix = context_.settings.management;
  if (!prefix) return;
  const Prefix address = Prefix::of(management_address(*prefix, hardware), 128);
  const std::optional<NeighbourId> via = run ? routes_[*run].via : std::nullopt;
  via ? forwarding.route_prefix(address, speaker_.next_hop(*via)) : forwarding.forget_prefix(address);
}

void Routes::on_run_changed(Anchor anchor) { route_box(anchors_.id_of(anchor).hardware(), note_run(anchor)); }

void Routes::on_offer_came_or_went(Anchor anchor) {
  if (routes_[anchor].run == Run::unnoted) note_run(anchor);
  if (routes_[anchor].run == Run::one_of_several) on_run_changed(anchor);
}

void Routes::forget(Anchor anchor) {
  grown_to(routes_, anchor);
  const std::span<const Anchor> runs = note_run(anchor);
  std::vector<Anchor> others;
  std::ranges::remove_copy(runs, std::back_inserter(others), anchor);
  std::erase(runs_, anchor);
  routes_[anchor].run = Run::unnoted;
  route_box(anchors_.id_of(anchor).hardware(), others);
}

}  // namespace tidemesh::mesh
