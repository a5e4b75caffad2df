#include "admin/tracer.hpp"

#include <set>

namespace tidemesh::admin {
namespace {

// A probe crosses the longest district and is answered in about this time.
constexpr Duration kFirstRetry = 1200ms;

}  // namespace

std::shared_ptr<const Trace> Tracer::start(Ipv4 address) {
  auto trace = std::make_shared<Trace>(Trace{.address = address, .finished = running_.size() >= kMaxTraces});
  if (trace->finished) return trace;
  Running& running = running_[++next_number_];
  running.trace = trace;
  running.began = context_.now;
  send(next_number_);
  return trace;
}

void Tracer::send(uint32_t number) {
  Running& running = running_.at(number);
  const Duration left = running.began + kLimit - context_.now;
  if (left <= 0s) {
    running.trace->finished = true;
    running_.erase(number);
    return;
  }
  context_.after(running.timer, std::min(left, RoundTrip::backed_off(kFirstRetry, running.attempt++)),
                 [this, number] { send(number); });
  on_report({context_.id, number, 0, follow({context_.id, number, running.trace->address})});
}

Hop Tracer::follow(Probe probe) {
  Hop hop{context_.id.hardware(), context_.settings.name, Hop::Outcome::unknown_phone};
  const std::optional<LocationView> location = locate_(probe.address);
  if (!location) return hop;
  hop.next = location->router.hardware();
  hop.outcome = Hop::Outcome::no_route;
  if (location->here)
    hop.outcome = delivers_(probe.address) ? Hop::Outcome::delivers : Hop::Outcome::phone_gone;
  if (location->here || !location->via) return hop;
  hop.outcome = Hop::Outcome::stock_neighbour;
  for (const NeighbourId neighbour : channels_.neighbours()) {
    if (speaker_.next_hop(neighbour) != *location->via) continue;
    hop.outcome = Hop::Outcome::forwards;
    hop.next = channels_.id_of(neighbour).hardware();
    hop.cost = speaker_.cost(neighbour);
    if (++probe.distance != 0) channels_.send(neighbour, encode(probe));
  }
  return hop;
}

void Tracer::on_message(NeighbourId from, const Probe& probe) {
  on_message(from, Report{probe.origin, probe.trace, probe.distance, follow(probe)});
}

// A trace is wanted when links are bad, so reports go back by the channels, which repeat what is lost.
void Tracer::on_message(NeighbourId /*from*/, Report report) {
  if (report.origin == context_.id) return on_report(report);
  const std::optional<Anchor> origin = mesh_.find(report.origin);
  const std::optional<NeighbourId> next = origin ? mesh_.next_hop(*origin) : std::nullopt;
  if (next && report.hops_left-- != 0) channels_.send(*next, encode(report));
}

void Tracer::on_report(const Report& report) {
  const auto running = running_.find(report.trace);
  if (running == running_.end()) return;
  Trace& trace = *running->second.trace;
  trace.hops[report.distance] = report.hop;
  // The path may have changed between two probes, so only an unbroken chain counts.
  std::set<uint32_t> seen;
  uint32_t expected = context_.id.hardware();
  for (auto hop = trace.hops.begin(); hop != trace.hops.end(); ++hop) {
    if (hop->first != seen.size() || hop->second.hardware != expected) return;
    trace.loops = !seen.insert(expected).second;
    expected = hop->second.next;
    if (!trace.loops && hop->second.outcome == Hop::Outcome::forwards) continue;
    trace.hops.erase(std::next(hop), trace.hops.end());
    trace.finished = true;
    running_.erase(running);
    return;
  }
}

}  // namespace tidemesh::admin
