#include <algorithm>
#include <numeric>

#include "checks/traffic.hpp"

namespace tidemesh::lab {
namespace {

constexpr size_t kWindowSeconds = 5;

// By link and second.
template <typename T>
using Grid = std::vector<std::vector<T>>;

Grid<double> capacities(const Scenario& scenario, size_t seconds) {
  Grid<double> bytes(scenario.links.size(), std::vector<double>(seconds));
  Truth truth(scenario);
  for (size_t second = 0; second < seconds; ++second) {
    // In a second in which the rate changes, the higher one counts.
    for (const Duration t : {Duration(Seconds(second)), Seconds(second + 1) - 1us}) {
      truth.advance(t);
      for (LinkIndex link = 0; link < bytes.size(); ++link) {
        bytes[link][second] = std::max(bytes[link][second], truth.link(link).kbps * 125.0);
      }
    }
  }
  return bytes;
}

// The seconds that `steady` leaves out.
Grid<bool> catching_up(const Inquiry& inquiry, size_t seconds) {
  const Timeline& timeline = inquiry.timeline;
  Grid<bool> busy(inquiry.scenario.links.size(), std::vector<bool>(seconds));
  const auto mark = [&](RouterIndex router, Duration from, Duration to) {
    for (const Truth::Edge& edge : timeline.edges(router)) {
      for (size_t second = from / 1s; second < seconds && Seconds(second) < to; ++second)
        busy[edge.link][second] = true;
    }
  };
  for (RouterIndex router = 0; router < inquiry.scenario.routers.size(); ++router) {
    for (const Spell& spell : timeline.spells(router)) {
      if (spell.begin < 0s) continue;
      // A router goes on fetching renewals and locations after it says that it is ready, so its allowance
      // counts.
      const Duration ready = inquiry.said.ready(router, spell);
      mark(router, spell.begin, std::max(spell.settled, ready == kLost ? spell.settled : ready));
    }
  }
  for (const Merge& merge : timeline.merges()) {
    for (size_t side = merge.sides[1].size() >= kQuorum ? 0 : 1; side < merge.sides.size(); ++side) {
      for (const RouterIndex router : merge.sides[side])
        mark(router, merge.t, merge.t + timeline.merge_limit(merge.t));
    }
  }
  return busy;
}

void measure_control(Inquiry& inquiry) {
  const auto seconds = static_cast<size_t>(std::chrono::ceil<Seconds>(inquiry.end).count());
  const Grid<double> capacity = capacities(inquiry.scenario, seconds);
  const Grid<bool> busy = catching_up(inquiry, seconds);
  ControlShare& share = inquiry.verdict.control_share;
  share.busiest.resize(seconds);
  for (LinkIndex link = 0; link < inquiry.record.links.size(); ++link) {
    for (const LinkUse& use : inquiry.record.links[link]) {
      inquiry.saw("queue_drops", use.queue_drops);
      const size_t count = std::min(seconds, use.control_bytes.size());
      const auto of = [&](size_t second) { return use.control_bytes[second] / capacity[link][second]; };
      for (size_t first = 0; first < count; ++first) {
        double all = 0;
        double steady = 0;
        for (size_t second = first; second < std::min(count, first + kWindowSeconds); ++second) {
          all += of(second) / kWindowSeconds;
          if (!busy[link][second]) steady += of(second) / kWindowSeconds;
        }
        share.busiest[first] = std::max(share.busiest[first], of(first));
        share.worst = std::max(share.worst, all);
        if (steady > share.steady)
          std::tie(share.steady, share.steady_link, share.steady_t) =
              std::tuple(steady, link, Seconds(first));
      }
    }
  }
}

template <typename T>
std::optional<Spread> spread_of(const std::vector<Resources>& routers, std::optional<T> Resources::*figure,
                                double scale) {
  std::vector<double> values;
  for (const Resources& router : routers) {
    if (const std::optional<T>& value = router.*figure) values.push_back(*value * scale);
  }
  return Spread::of(values);
}

std::optional<AirtimeShare> airtime_share(const Record& record) {
  std::vector<double> worst;
  for (const std::vector<uint32_t>& seconds : record.air) {
    double most = 0;
    for (size_t first = 0; first < seconds.size(); ++first) {
      const auto window = std::span(seconds).subspan(first, std::min(kWindowSeconds, seconds.size() - first));
      most = std::max(most, std::accumulate(window.begin(), window.end(), 0.0));
    }
    // A frame counts whole in the second in which it begins, so full air can come to a little over 1.
    worst.push_back(std::min(1.0, most / 1e6 / kWindowSeconds));
  }
  if (worst.empty()) return std::nullopt;
  std::ranges::sort(worst);
  return AirtimeShare{worst[(worst.size() - 1) / 2], worst.back()};
}

void measure_fades(Inquiry& inquiry) {
  const Timeline& timeline = inquiry.timeline;
  const auto fade = [&](const Fault& fault) {
    return timeline.usable_sometime(fault.link, fault.t, fault.t + kLongestFade) &&
           std::ranges::all_of(inquiry.scenario.links[fault.link].ends, [&](RouterIndex router) {
             return timeline.settled(router, fault.t - kLongestFade, fault.t + kLongestFade);
           });
  };
  Service& service = inquiry.verdict.service;
  for (const Fault& fault : timeline.faults(kLongAgo, kForever))
    service.fades += fault.kind == Fault::Kind::down && fade(fault);
  for (const Notice& notice : inquiry.record.notices) {
    if (notice.kind != EventKind::neighbour_down) continue;
    bool faded = false;
    bool worse = false;
    for (const Fault& fault : timeline.faults(notice.t - kKnownLimit, notice.t)) {
      if (fault.kind == Fault::Kind::up ||
          std::ranges::count(inquiry.scenario.links[fault.link].ends, notice.router) == 0)
        continue;
      (fault.kind == Fault::Kind::down && fade(fault) ? faded : worse) = true;
    }
    service.fade_alarms += faded && !worse;
  }
}

}  // namespace

std::optional<Spread> Spread::of(std::span<const double> values) {
  if (values.empty()) return std::nullopt;
  return Spread{std::accumulate(values.begin(), values.end(), 0.0) / values.size(), std::ranges::max(values)};
}

std::vector<bool> crowded_seconds(const Inquiry& inquiry) {
  const auto seconds = static_cast<size_t>(inquiry.end / 1s + 1);
  const Grid<double> capacity = capacities(inquiry.scenario, seconds);
  std::vector<bool> crowded(seconds, inquiry.scenario.channel_kbps.has_value());
  for (LinkIndex link = 0; link < inquiry.record.links.size(); ++link) {
    for (const LinkUse& use : inquiry.record.links[link]) {
      for (size_t second = 0; second < std::min(seconds, use.phone_bytes.size()); ++second) {
        if (use.control_bytes[second] + use.phone_bytes[second] >= capacity[link][second] / 2)
          crowded[second] = true;
      }
    }
  }
  return crowded;
}

void measure_costs(Inquiry& inquiry) {
  inquiry.verdict.service.airtime_share = airtime_share(inquiry.record);
  measure_fades(inquiry);
  measure_traffic(inquiry);
  measure_control(inquiry);
  for (const auto& link : inquiry.record.links) {
    for (const LinkUse& use : link) {
      inquiry.verdict.control_share.mean_bytes_per_s +=
          std::reduce(use.control_bytes.begin(), use.control_bytes.end(), 0.0) /
          (2 * to_seconds(inquiry.end) * inquiry.record.links.size());
    }
  }
  const auto& routers = inquiry.record.resources;
  const double days = to_seconds(inquiry.end) / 86400;
  inquiry.verdict.memory_mb = spread_of(routers, &Resources::memory_mb, 1);
  inquiry.verdict.cpu_share = spread_of(routers, &Resources::cpu_share, 1);
  inquiry.verdict.service.instructions_per_s = spread_of(routers, &Resources::instructions_per_s, 1);
  inquiry.verdict.service.busy_share = spread_of(routers, &Resources::busy_share, 1);
  inquiry.verdict.disk_mb_per_day = spread_of(routers, &Resources::synced_pages, 4096 / 1e6 / days);
}

}  // namespace tidemesh::lab
