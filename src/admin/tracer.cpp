#include "admin/tracer.hpp"

#include <set>

namespace tidemesh::admin {
namespace {

using enum Hop::Outcome;

// A probe crosses the longest district and is answered in about this time.
constexpr Duration kFirstRetry = 1200ms;

std::optional<Leg> leg_after(Leg leg, Hop::Outcome outcome, Leg last) {
  if (leg >= last) return std::nullopt;
  if (leg == Leg::to_phone && outcome == delivers) return Leg::out;
  return leg == Leg::out && outcome == leaves ? std::optional(Leg::back) : std::nullopt;
}

// The path may have changed between two probes, so only an unbroken chain counts. Gives its last hop, if it
// is whole.
const Hop* complete(Path& path, uint32_t first) {
  std::set<uint32_t> seen;
  uint32_t expected = first;
  for (auto hop = path.hops.begin(); hop != path.hops.end(); ++hop) {
    if (hop->first != seen.size() || hop->second.hardware != expected) break;
    path.loops = !seen.insert(expected).second;
    expected = hop->second.next;
    if (!path.loops && hop->second.outcome == forwards) continue;
    path.hops.erase(std::next(hop), path.hops.end());
    return &hop->second;
  }
  return nullptr;
}

}  // namespace

LeaseView Trace::updated(LeaseView lease) const {
  if (lease.location && place.version > lease.location->version)
    lease.location = {place.router, place.version, Seconds(place.age_s), false, lease.location->via};
  return lease;
}

std::shared_ptr<const Trace> Tracer::begin(Trace wanted, Duration limit, size_t most_running) {
  auto trace = std::make_shared<Trace>(std::move(wanted));
  trace->finished = running_.size() >= most_running;
  if (trace->finished) return trace;
  Running& running = running_[++next_number_];
  running.trace = trace;
  running.deadline = context_.now + limit;
  send(next_number_);
  return trace;
}

void Tracer::send(uint32_t number) {
  Running& running = running_.at(number);
  const Duration left = running.deadline - context_.now;
  if (left <= 0s) {
    running.trace->finished = true;
    running_.erase(number);
    return;
  }
  context_.after(running.timer, std::min(left, RoundTrip::backed_off(kFirstRetry, running.attempt++)),
                 [this, number] { send(number); });
  follow({.origin = context_.id,
          .trace = number,
          .address = running.trace->address,
          .last_leg = running.trace->last_leg,
          .v4 = running.trace->v4});
}

void Tracer::follow(Probe probe) {
  Step step = look_up_(probe);
  if (step.place.version >= probe.place.version) {
    probe.place = step.place;
  } else if (probe.place.router != context_.id) {
    const auto next = mesh_.next_hop(mesh_.find(probe.place.router).value_or(kMaxAnchors));
    step = {Hop::Outcome::no_route, probe.place.router.hardware(),
            next ? std::optional(speaker_.next_hop(*next)) : std::nullopt};
  }
  Report report{probe.origin, probe.trace, probe.distance, probe.leg};
  report.guest = step.guest;
  report.place = probe.place;
  Hop& hop = report.hop;
  hop = {context_.id.hardware(),
         context_.settings.name,
         step.via ? stock_neighbour : step.outcome,
         step.toward,
         0,
         step.exits};
  hop.reception = step.reception;
  for (const NeighbourId neighbour : channels_.neighbours()) {
    if (speaker_.next_hop(neighbour) != step.via) continue;
    hop.outcome = forwards;
    hop.next = channels_.id_of(neighbour).hardware();
    hop.cost = speaker_.cost(neighbour);
    hop.load = mesh_.meter(neighbour).lately();
    if (++probe.distance != 0) channels_.send(neighbour, encode(probe));
  }
  pass_back(report);
  const std::optional<Leg> next = leg_after(probe.leg, hop.outcome, probe.last_leg);
  if (!next) return;
  probe.leg = *next;
  probe.distance = 0;
  probe.place = {};
  probe.wrapped_for = step.wraps_for;
  follow(probe);
}

// A trace is wanted when links are bad, so reports go back by the channels, which repeat what is lost.
void Tracer::pass_back(Report report) {
  if (report.origin == context_.id) return on_report(report);
  const std::optional<Anchor> origin = mesh_.find(report.origin);
  const std::optional<NeighbourId> next = origin ? mesh_.next_hop(*origin) : std::nullopt;
  if (next && report.hops_left-- != 0) channels_.send(*next, encode(report));
}

void Tracer::on_report(const Report& report) {
  const auto running = running_.find(report.trace);
  if (running == running_.end()) return;
  Trace& trace = *running->second.trace;
  if (report.leg > trace.last_leg) return;
  trace.paths.at(static_cast<size_t>(report.leg)).hops[report.distance] = report.hop;
  if (report.guest) trace.guest = report.guest;
  if (report.leg == Leg::to_phone && report.place.version > trace.place.version) trace.place = report.place;
  size_t whole = 0;
  uint32_t first = context_.id.hardware();
  for (std::optional leg = Leg::to_phone; leg;) {
    const Hop* last = complete(trace.paths.at(whole++), first);
    if (last == nullptr) return;
    first = last->hardware;
    leg = leg_after(*leg, last->outcome, trace.last_leg);
  }
  std::fill(trace.paths.begin() + whole, trace.paths.end(), Path{});
  trace.finished = true;
  running_.erase(running);
}

}  // namespace tidemesh::admin
