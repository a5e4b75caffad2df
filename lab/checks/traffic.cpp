#include "checks/traffic.hpp"

#include <algorithm>
#include <map>

#include "checks/goodput.hpp"

namespace tidemesh::lab {
namespace {

constexpr Duration kWatched = 1s;  // after the association

// A phone was off the air between two routers.
struct Dark {
  Duration from;
  Duration to;
};

Duration less_dark(Duration from, Duration to, std::span<const Dark> darks) {
  Duration wait = to - from;
  for (const Dark& dark : darks)
    wait -= std::max<Duration>(0s, std::min(to, dark.to) - std::max(from, dark.from));
  return wait;
}

// A wait that begins in the roam's time counts to its end, however late that is.
Duration stall(const Dark& roam, std::span<const Dark> darks, std::span<const Delivery> deliveries,
               Duration end) {
  Duration longest{};
  auto next = std::ranges::upper_bound(deliveries, roam.from, {}, &Delivery::t);
  for (Duration since = roam.from; since < std::min(end, roam.to + kWatched); since = (next++)->t) {
    if (next == deliveries.end()) {
      const Duration last = less_dark(since, end, darks);
      return last >= kReachLimit ? kLost : std::max(longest, last);
    }
    longest = std::max(longest, less_dark(since, next->t, darks));
  }
  return longest;
}

// Stalls are sampled at the roams from the download's first bytes until the phone leaves for good.
void measure_stalls(Inquiry& inquiry, const Step& download, std::span<const Delivery> deliveries,
                    std::span<const Step* const> moves) {
  if (deliveries.empty()) return;
  Duration end = std::min(download.t + download.length, inquiry.end);
  std::vector<Dark> darks;
  for (const Step* move : moves) {
    if (move->t < deliveries.front().t || move->t >= end) continue;
    if (move->verb == Verb::leave) end = move->t;
    if (move->verb == Verb::roam) darks.push_back({move->t, move->t + move->dark});
  }
  for (const Dark& roam : darks) {
    if (roam.to < end) inquiry.verdict.service.download_stall.add(stall(roam, darks, deliveries, end));
  }
}

void measure_downloads(Inquiry& inquiry) {
  const std::vector<Step>& steps = inquiry.scenario.steps;
  std::map<PhoneIndex, std::vector<const Step*>> moves;
  for (const Step& step : steps) {
    if (step.verb == Verb::download) moves[step.phone];
    if (const auto own = moves.find(step.phone); own != moves.end()) own->second.push_back(&step);
  }
  for (uint32_t index = 0; index < steps.size(); ++index) {
    const Step& step = steps[index];
    const Duration length = std::min(step.length, inquiry.end - step.t);
    if (step.verb != Verb::download || length <= 0s) continue;
    const std::span found = deliveries_of(inquiry.record, index);
    double bytes = 0;
    for (const Delivery& delivery : found) bytes += delivery.bytes;
    inquiry.verdict.service.download_kbps.push_back(bytes / 125 / to_seconds(length));
    measure_stalls(inquiry, step, found, moves[step.phone]);
  }
  inquiry.verdict.service.phone_download = measure_goodput(inquiry, Verb::download);
  inquiry.verdict.service.phone_upload = measure_goodput(inquiry, Verb::upload);
}

void measure_calls(Inquiry& inquiry) {
  Service& service = inquiry.verdict.service;
  std::vector<double> losses;
  for (const Series& series : inquiry.record.series) {
    if (series.kind != Series::Kind::flow || series.probes.empty()) continue;
    double lost = 0;
    for (const Probe& probe : series.probes) {
      lost += probe.arrived == kLost && !probe.faded;
      if (probe.arrived != kLost) service.call_delay.add(probe.arrived - probe.sent);
    }
    losses.push_back(lost / series.probes.size());
    for (const Path& path : inquiry.paths(series)) {
      const Probe& probe = series.probes[path.probe];
      // A probe that came twice has both its journeys in one path.
      if (probe.arrived != kLost && probe.again == kLost && path.routers.size() > 1)
        service.call_hop.add((probe.arrived - probe.sent) / (std::ssize(path.routers) - 1));
    }
  }
  service.call_loss = Spread::of(losses);
}

// The longest silence that the listener hears, from the phone's leaving until a second after it associates. A
// call that was silent already, or is parted from its uplink, is left out.
void measure_call_gaps(Inquiry& inquiry, const Series& series) {
  constexpr double kLeastPps = 10;  // or its own pauses would be the gaps
  if (series.probes.size() < kLeastPps * to_seconds(series.probes.back().sent - series.probes.front().sent))
    return;
  std::vector<Delivery> heard;
  for (const Probe& probe : series.probes) {
    if (probe.arrived != kLost) heard.push_back({probe.arrived, series.upstream ? probe.to : probe.from});
  }
  std::ranges::sort(heard, {}, &Delivery::t);
  Service& service = inquiry.verdict.service;
  const Duration end = series.probes.back().sent;
  const std::span<const Stay> stays = inquiry.ledger.stays(series.phone);
  for (size_t i = 1; i < stays.size(); ++i) {
    const Stay& before = stays[i - 1];
    const Stay& stay = stays[i];
    const auto next = std::ranges::upper_bound(heard, before.end, {}, &Delivery::t);
    if (!stay.roamed || next == heard.begin() || std::prev(next)->t + kWatched < before.end ||
        stay.begin + kWatched > end ||
        !inquiry.timeline.together(std::prev(next)->router, stay.router, before.end,
                                   stay.begin + kReachLimit))
      continue;
    (series.upstream ? service.call_gap_up : service.call_gap_down)
        .add(stall({std::prev(next)->t, stay.begin}, {}, heard, end));
  }
}

void measure_internet_calls(Inquiry& inquiry) {
  std::multimap<Duration, const Path*> journeys;
  for (const Series& series : inquiry.record.series) {
    if (series.kind != Series::Kind::flow || series.end != Series::End::internet || series.probes.empty())
      continue;
    measure_call_gaps(inquiry, series);
    for (const Path& path : inquiry.paths(series)) {
      const Probe& probe = series.probes[path.probe];
      if (series.upstream && probe.arrived != kLost && probe.again == kLost)
        journeys.emplace(probe.sent, &path);
    }
  }
  Truth truth(inquiry.scenario);
  std::vector<double> hops;
  std::vector<double> extra;
  for (const auto& [sent, path] : journeys) {
    truth.advance(sent);
    const RouterIndex nearest = truth.nearest_uplink(path->routers.front());
    hops.push_back(path->routers.size() - 1);
    if (nearest != kNone) extra.push_back(hops.back() - truth.hops(path->routers.front(), nearest));
  }
  inquiry.verdict.service.call_hops = Spread::of(hops);
  inquiry.verdict.service.call_extra_hops = Spread::of(extra);
}

// From the first probe that was lost, and not by chance, until the next that arrived was sent.
Duration longest_outage(std::span<const Probe> probes) {
  Duration longest{};
  Duration since = kLost;
  for (const Probe& probe : probes) {
    if (since != kLost) longest = std::max(longest, probe.sent - since);
    if (probe.arrived != kLost) since = kLost;
    if (probe.arrived == kLost && !probe.faded) since = std::min(since, probe.sent);
  }
  return since != kLost && probes.back().sent - since >= kReachLimit ? kLost : longest;
}

}  // namespace

void measure_traffic(Inquiry& inquiry) {
  measure_downloads(inquiry);
  measure_calls(inquiry);
  measure_internet_calls(inquiry);
  Service& service = inquiry.verdict.service;
  for (const Series& series : inquiry.record.series) {
    if (series.kind == Series::Kind::restart) service.restart.add(longest_outage(series.probes));
  }
  for (Samples* samples : {&service.restart, &service.download_stall, &service.call_delay, &service.call_hop,
                           &service.call_gap_up, &service.call_gap_down})
    std::ranges::sort(samples->values);
}

}  // namespace tidemesh::lab
