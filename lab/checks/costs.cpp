#include <algorithm>

#include "checks/inquiry.hpp"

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
      // It goes on fetching renewals and locations after it says that it is ready, so its allowance counts.
      const Duration ready = inquiry.said.ready(router, spell.begin, spell.end);
      mark(router, spell.begin, std::max(spell.settled, ready == kLost ? spell.settled : ready));
    }
  }
  for (const Merge& merge : timeline.merges()) {
    for (size_t side = merge.sides[1].size() >= kQuorum ? 0 : 1; side < merge.sides.size(); ++side) {
      for (const RouterIndex router : merge.sides[side])
        mark(router, merge.t, merge.t + timeline.merge_limit());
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
  Spread spread;
  size_t count = 0;
  for (const Resources& router : routers) {
    const std::optional<T>& value = router.*figure;
    if (!value) continue;
    spread.mean += *value * scale;
    spread.max = std::max(spread.max, *value * scale);
    ++count;
  }
  if (count == 0) return std::nullopt;
  spread.mean /= count;
  return spread;
}

}  // namespace

void measure_costs(Inquiry& inquiry) {
  measure_control(inquiry);
  const auto& routers = inquiry.record.resources;
  const double days = to_seconds(inquiry.end) / 86400;
  inquiry.verdict.memory_mb = spread_of(routers, &Resources::memory_mb, 1);
  inquiry.verdict.cpu_share = spread_of(routers, &Resources::cpu_share, 1);
  inquiry.verdict.disk_mb_per_day = spread_of(routers, &Resources::synced_pages, 4096 / 1e6 / days);
}

}  // namespace tidemesh::lab
