#include "checks/handover.hpp"

#include <algorithm>

#include "checks/obligation.hpp"

namespace tidemesh::lab {
namespace {

constexpr Duration kSilence = 200ms;
constexpr Duration kStaysUp = 1s;
constexpr uint32_t kNearHops = 5;

struct Sampled {
  const Series* series;
  const Stay* stay;
};

// Being hard depends on the scenario alone, never on how the roam went.
bool is_hard(const Inquiry& inquiry, const Truth& truth, const RoamGap& roam, RouterIndex source) {
  const Timeline& timeline = inquiry.timeline;
  return truth.hops(roam.from, roam.to, kNearHops) == kNone || !timeline.bound(roam.from, roam.to, roam.t) ||
         !timeline.bound(source, roam.to, roam.t) ||
         timeline.path_hit(std::array{source, roam.from, roam.to}, roam.t - kStaysUp, roam.t + kStaysUp);
}

// The district as it was built, whatever has failed or has yet to be switched on.
Scenario intact(const Scenario& scenario) {
  Scenario whole;
  whole.routers = scenario.routers;
  whole.links = scenario.links;
  for (RouterSpec& router : whole.routers) router.up = true;
  for (LinkSpec& link : whole.links) link.up = true;
  return whole;
}

void sort_by_distance(const Scenario& scenario, std::span<const RoamGap> roams, Service& service) {
  const Scenario whole = intact(scenario);
  const Truth map(whole);
  for (const RoamGap& roam : roams) {
    const bool near = map.hops(roam.from, roam.to, kNearHops) != kNone;
    (near ? service.near_handover : service.far_handover).add(roam.gap);
    if (near) continue;
    // Packets go from the source to the old router. Word must reach their path, and one must come back from
    // there.
    const auto delay = [&](RouterIndex a, RouterIndex b) { return map.least_delay(a, b).value_or(0s); };
    service.far_handover_floor.add(std::max<Duration>(
        0s, delay(roam.to, roam.from) + delay(roam.to, roam.source) - delay(roam.source, roam.from)));
  }
  for (Samples* samples : {&service.near_handover, &service.far_handover, &service.far_handover_floor})
    std::ranges::sort(samples->values);
}

}  // namespace

const Stay* stay_of_roam(const Inquiry& inquiry, const Series& series) {
  for (const Sight* sight : inquiry.ledger.sights(series.phone)) {
    if (sight->saw == Saw::associated && sight->step == series.step)
      return inquiry.ledger.stay_at(series.phone, sight->t);
  }
  return nullptr;
}

Duration handover_gap(std::span<const Probe> probes, const Stay& stay) {
  std::vector<Duration> arrivals;
  for (const Probe& probe : probes) {
    if (probe.to != stay.router || probe.arrived < stay.begin || probe.arrived >= stay.end) continue;
    arrivals.push_back(probe.arrived);
  }
  std::ranges::sort(arrivals);
  // After this moment a silence is the prober's, not the mesh's.
  const Duration watched = std::min(stay.end, probes.back().sent);
  Duration up = kLost;
  for (size_t i = 0; i < arrivals.size(); ++i) {
    up = std::min(up, arrivals[i]);
    if (arrivals[i] >= up + kStaysUp) break;
    const Duration next = i + 1 < arrivals.size() ? arrivals[i + 1] : watched;
    if (std::min(next, up + kStaysUp + kSilence) - arrivals[i] > kSilence) up = kLost;
  }
  if (up != kLost) return up - stay.begin;
  return watched - stay.begin < kReachLimit ? std::max<Duration>(0s, watched - stay.begin) : kLost;
}

RoamDamage roam_damage(std::span<const Probe> probes, const Stay& before, const Stay& stay) {
  const Duration until = std::min(stay.end, stay.begin + kStaysUp);
  // Probes that were on their way when the phone left are this roam's, and those on their way when it left
  // again are the next one's.
  Duration first = before.begin;
  Duration last = stay.end < until + kSilence ? stay.begin : until;
  for (const Probe& probe : probes) {
    if (probe.arrived <= before.end) first = std::max(first, probe.sent);
    if (probe.arrived <= until) last = std::max(last, probe.sent);
  }
  RoamDamage damage;
  for (const Probe& probe : probes) {
    damage.lost += probe.arrived == kLost && !probe.faded && first <= probe.sent && probe.sent <= last;
    damage.doubled += before.end <= probe.again && probe.again <= until;
  }
  return damage;
}

void measure_handovers(Inquiry& inquiry) {
  std::vector<Sampled> sampled;
  for (const Series& series : inquiry.record.series) {
    if (series.kind != Series::Kind::handover || series.upstream || series.probes.empty()) continue;
    const Stay* stay = stay_of_roam(inquiry, series);
    if (stay != nullptr && series.probes.back().sent >= stay->begin) sampled.push_back({&series, stay});
  }
  std::ranges::stable_sort(sampled, {}, [](const Sampled& one) { return one.stay->begin; });
  Truth truth(inquiry.scenario);
  Verdict& verdict = inquiry.verdict;
  std::vector<double> lost;
  std::vector<double> doubled;
  for (const auto [series, stay] : sampled) {
    const Hold* hold = inquiry.ledger.hold_at(series->phone, stay->begin);
    const RouterIndex from = previous_router(inquiry.ledger, series->phone, *stay);
    const RouterIndex source = std::ranges::lower_bound(series->probes, stay->begin, {}, &Probe::sent)->from;
    if (hold == nullptr || from == kNone || source == kNone) continue;
    if (address_in_doubt(inquiry, *hold, *stay, stay->begin + kStaysUp)) continue;
    truth.advance(stay->begin);
    RoamGap roam{stay->begin, handover_gap(series->probes, *stay), series->phone, from, stay->router};
    roam.source = source;
    roam.hard = is_hard(inquiry, truth, roam, source);
    (roam.hard ? verdict.hard_handover : verdict.handover).add(roam.gap);
    verdict.service.all_handover.add(roam.gap);
    verdict.roams.push_back(roam);
    if (roam.hard) continue;
    verdict.handover_floor.add(2 * truth.least_delay(roam.from, roam.to).value_or(0s));
    if (series->sparse) continue;
    const RoamDamage damage = roam_damage(series->probes, *std::prev(stay), *stay);
    verdict.roams.back().damage = damage;
    lost.push_back(damage.lost);
    doubled.push_back(damage.doubled);
  }
  std::ranges::sort(verdict.service.all_handover.values);
  sort_by_distance(inquiry.scenario, verdict.roams, verdict.service);
  verdict.service.roam_lost = Spread::of(lost);
  verdict.service.roam_doubled = Spread::of(doubled);
}

}  // namespace tidemesh::lab
