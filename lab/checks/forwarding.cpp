#include <algorithm>

#include "checks/inquiry.hpp"

namespace tidemesh::lab {
namespace {

// A route may take this long to move onto a link that has come back.
constexpr Duration kReturnWindow = 30s;

bool after_merge(const Inquiry& inquiry, Duration t) {
  return std::ranges::any_of(inquiry.timeline.merges(),
                             [&](const Merge& merge) { return merge.t <= t && t < merge.t + kMergeLimit; });
}

void check_loops(Inquiry& inquiry) {
  for (const Series& series : inquiry.record.series)
    inquiry.verdict.tally(Check::no_long_loop).checked += series.probes.size();
  for (const Loop& loop : inquiry.record.loops) {
    if (loop.last < 0s) continue;
    inquiry.checked(Check::no_long_loop);
    inquiry.verdict.loop.add(loop.last - loop.first);
    if (inquiry.timeline.faults(loop.first - kKnownLimit, loop.first).empty())
      inquiry.saw("loops_from_roams");
    const Duration overdue = loop.last - loop.first - kLoopLimit - inquiry.timeline.slack(loop.first);
    if (overdue <= 0s) continue;
    inquiry.miss(Check::no_long_loop, loop.first + kLoopLimit,
                 "{} for {} looped through {} from t={:.3f} to t={:.3f}",
                 loop.in_tables ? "the routes" : "packets", to_string(loop.address),
                 inquiry.router(loop.router), to_seconds(loop.first), to_seconds(loop.last));
    // A loop shows only while packets enter it, so its last sighting is no end.
    inquiry.never_came(Check::no_long_loop, loop.last, overdue, "the loop for " + to_string(loop.address));
  }
}

// The outages of one flow, from the paths that its probes took.
class FlowWatch {
 public:
  FlowWatch(Inquiry& inquiry, const Series& series)
      : inquiry_(inquiry), timeline_(inquiry.timeline), series_(series) {}

  void follow(std::span<const Path> paths) {
    const Path* before = nullptr;
    for (const Path& path : paths) {
      if (series_.probes[path.probe].arrived == kLost || path.routers.empty()) continue;
      if (before != nullptr && !died(*before, sent(path))) switched(*before, path);
      before = &path;
    }
    if (before != nullptr) died(*before, series_.probes.back().sent);
  }

 private:
  Duration sent(const Path& path) const { return series_.probes[path.probe].sent; }

  bool uses(const Path& path, LinkIndex link) const { return path.uses(inquiry_.scenario.links[link]); }

  // Neither phone moved, so what happened to the flow was the mesh's doing.
  bool steady(Duration from, Duration to) const {
    return std::ranges::all_of(std::array{series_.phone, series_.peer}, [&](PhoneIndex phone) {
      if (phone == kNone) return true;
      const Stay* stay = inquiry_.ledger.stay_at(phone, to);
      const Hold* hold = inquiry_.ledger.hold_at(phone, to);
      return stay != nullptr && hold != nullptr && std::max(stay->begin, hold->begin()) <= from &&
             timeline_.settled(stay->router, from, to);
    });
  }

  // The longest run of lost probes that begins in that time, if the flow went on for long enough to tell.
  void sample(Duration from, Duration to) {
    const auto& probes = series_.probes;
    Verdict& verdict = inquiry_.verdict;
    Samples& outages = series_.kind == Series::Kind::background ? verdict.light_reroute : verdict.reroute;
    Duration longest{};
    auto probe = std::ranges::lower_bound(probes, from, {}, &Probe::sent);
    for (; probe != probes.end() && probe->sent <= to; ++probe) {
      const Duration began = probe->sent;
      probe = std::find_if(probe, probes.end(), [](const Probe& one) { return one.arrived != kLost; });
      if (probe == probes.end()) {
        if (probes.back().sent - began < kReachLimit) break;
        return outages.add(kLost);
      }
      longest = std::max(longest, probe->sent - began);
    }
    if (probe != probes.end()) outages.add(longest);
  }

  // A flow to the internet may go on through another uplink, unless NAT ties it to one.
  bool still_joined(const Path& path, Duration from, Duration to) const {
    if (series_.end != Series::End::internet)
      return timeline_.together(path.routers.front(), path.routers.back(), from, to);
    const RouterIndex own = series_.upstream ? path.routers.front() : path.routers.back();
    const auto leads_out = [&](RouterIndex uplink) {
      return timeline_.has_provider(uplink, from, to) && timeline_.together(own, uplink, from, to);
    };
    if (const RouterIndex exit = series_.probes[path.probe].exit; exit != kNone) return leads_out(exit);
    // It was sent before its connection had opened.
    if (inquiry_.scenario.nat && !series_.ipv6 && series_.upstream) return leads_out(path.routers.back());
    for (RouterIndex router = 0; router < inquiry_.scenario.routers.size(); ++router) {
      if (leads_out(router)) return true;
    }
    return false;
  }

  bool died(const Path& path, Duration until) {
    for (const Fault& fault : timeline_.faults(sent(path), until)) {
      if (fault.kind != Fault::Kind::down || !uses(path, fault.link)) continue;
      const Duration watched = std::min(until, series_.probes.back().sent);
      if (still_joined(path, fault.t, watched) && steady(sent(path), watched))
        sample(sent(path), fault.t + 200ms);
      return true;
    }
    return false;
  }

  void switched(const Path& before, const Path& after) {
    if (before.routers == after.routers || !steady(sent(before) - kKnownLimit, sent(after))) return;
    const auto faults = timeline_.faults(sent(after) - kReturnWindow, sent(after));
    const auto took_back = [&](const Fault& fault) {
      return fault.kind == Fault::Kind::up && uses(after, fault.link) && !uses(before, fault.link);
    };
    if (std::ranges::any_of(faults, took_back)) return sample(sent(before), sent(after) + 200ms);
    const auto touched = [&](const Fault& fault) {
      return uses(before, fault.link) || uses(after, fault.link);
    };
    if (std::ranges::none_of(faults, touched) && after_merge(inquiry_, sent(after)))
      ++inquiry_.verdict.merge_route_flaps;
  }

  Inquiry& inquiry_;
  const Timeline& timeline_;
  const Series& series_;
};

// A router gave up a neighbour although none of its links had failed.
void count_false_alarms(Inquiry& inquiry) {
  for (const Notice& notice : inquiry.record.notices) {
    if (notice.kind == EventKind::problem) inquiry.saw("problems");
    if (notice.kind != EventKind::neighbour_down || notice.t < 0s) continue;
    const auto own = [&](const Fault& fault) {
      return std::ranges::count(inquiry.scenario.links[fault.link].ends, notice.router) != 0;
    };
    if (std::ranges::any_of(inquiry.timeline.faults(notice.t - kKnownLimit, notice.t), own)) continue;
    inquiry.saw("false_alarms");
    inquiry.verdict.merge_route_flaps += after_merge(inquiry, notice.t);
  }
}

}  // namespace

void check_forwarding(Inquiry& inquiry) {
  check_loops(inquiry);
  count_false_alarms(inquiry);
  for (const Series& series : inquiry.record.series) {
    if (series.stream()) FlowWatch(inquiry, series).follow(inquiry.paths(series));
  }
}

}  // namespace tidemesh::lab
