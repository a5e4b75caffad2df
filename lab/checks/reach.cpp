#include <algorithm>

#include "checks/handover.hpp"
#include "checks/obligation.hpp"

namespace tidemesh::lab {
namespace {

// Queues and links lose frames by themselves. It takes this many probes in a row to show an outage, not
// counting those that faded, and once delivery has begun they must also span this long.
constexpr size_t kFewestLost = 5;
constexpr Duration kShortestOutage = 1s;

// For each roam, how long its slowest series waited for a first packet.
using Waits = boost::unordered_flat_map<const Stay*, Duration>;

// The probes of one series that were sent while the phone used one address at one router.
class Stretch {
 public:
  Stretch(Inquiry& inquiry, Waits& waits, const std::vector<bool>& crowded, const Series& series,
          const Hold& hold, const Stay& stay, std::span<const Probe> probes)
      : inquiry_(inquiry),
        waits_(waits),
        crowded_(crowded),
        series_(series),
        hold_(hold),
        stay_(stay),
        probes_(probes),
        findable_(findable_from(inquiry.ledger, hold, probes.front().sent)) {}

  void check() {
    const bool from_the_start = probes_.front().sent < findable_ + 500ms;
    const bool arrival = series_.kind == Series::Kind::arrival || series_.kind == Series::Kind::handover;
    const auto first =
        std::ranges::find_if(probes_, [](const Probe& probe) { return probe.arrived != kLost; });
    if (first != probes_.end() || probes_.back().sent >= findable_ + kReachLimit) {
      inquiry_.checked(Check::roam_reached);
    }
    if (arrival && stay_.roamed && !series_.upstream && findable_ == stay_.begin) count_roam(first);
    bool missed = false;
    for (auto lost = probes_.begin(); lost != probes_.end();) {
      const auto next =
          std::find_if(lost, probes_.end(), [](const Probe& probe) { return probe.arrived != kLost; });
      const Duration over = next != probes_.end() ? next->arrived : probes_.back().sent + 1us;
      const bool leading = lost == probes_.begin() && from_the_start;
      const Duration due =
          std::max(findable_ + limit(findable_),
                   leading ? kLongAgo : lost->sent + kShortestOutage + inquiry_.timeline.slack(lost->sent));
      const size_t missing = std::ranges::count(lost, next, false, &Probe::faded);
      if (missing >= kFewestLost && over > due) {
        missed = missed || !excused({lost, next}, due, over);
        if (missed && next == probes_.end()) check_unended({lost, next}, due);
      }
      lost = next + (next != probes_.end());
    }
  }

 private:
  Duration limit(Duration t) const { return inquiry_.timeline.reach_limit(t); }

  void count_roam(std::span<const Probe>::iterator first) {
    const Duration waited = (first != probes_.end() ? first->arrived : probes_.back().sent) - findable_;
    if (first == probes_.end() && waited < kReachLimit) return;
    if (waited > kReachLimit && address_in_doubt(inquiry_, hold_, stay_, findable_ + kReachLimit)) return;
    Duration& worst = waits_[&stay_];
    worst = std::max(worst, first != probes_.end() ? waited : kLost);
  }

  // The routers at the other end. A connection through NAT has only its own uplink.
  std::vector<RouterIndex> far_ends(const Probe& probe, Duration t) const {
    if (!series_.upstream) return {probe.from};
    if (series_.end == Series::End::phone) {
      const bool steady = series_.peer != kNone && owed(inquiry_, series_.peer, t, t) &&
                          inquiry_.ledger.stay_at(series_.peer, t)->begin + limit(t) + kShortestOutage <= t;
      return steady ? std::vector{inquiry_.ledger.stay_at(series_.peer, t)->router}
                    : std::vector<RouterIndex>();
    }
    if (probe.exit == kNone) return near_uplinks(t);
    // One that has not worked since its border lost power is forfeit, and `connection_kept` sees to its end.
    Duration worked = kLongAgo;
    for (const Probe& earlier : std::span(series_.probes.data(), &probe)) {
      if (earlier.arrived != kLost) worked = earlier.sent;
    }
    return inquiry_.timeline.lost_power(probe.exit, worked, t) ? std::vector<RouterIndex>()
                                                               : std::vector{probe.exit};
  }

  // The mesh may choose any that is nearly as near as the nearest that works.
  std::vector<RouterIndex> near_uplinks(Duration t) const {
    const std::vector<uint32_t> now = inquiry_.timeline.hops_from(stay_.router, t, t);
    const std::vector<uint32_t> lately = inquiry_.timeline.hops_from(stay_.router, t - limit(t), t);
    uint32_t nearest = kNone;
    for (RouterIndex router = 0; router < now.size(); ++router) {
      if (inquiry_.timeline.has_provider(router, t - limit(t), t)) nearest = std::min(nearest, now[router]);
    }
    std::vector<RouterIndex> uplinks;
    for (RouterIndex router = 0; router < now.size() && nearest != kNone; ++router) {
      if (inquiry_.timeline.has_provider(router, t - limit(t), t - limit(t)) && lately[router] <= nearest + 2)
        uplinks.push_back(router);
    }
    return uplinks;
  }

  bool to_internet() const { return series_.upstream && series_.end == Series::End::internet; }

  bool broken_at(const Probe& first, const Probe& probe, Duration t) const {
    const Timeline& timeline = inquiry_.timeline;
    if (!owed(inquiry_, series_.phone, t, first.sent)) return false;
    std::vector<RouterIndex> routers = far_ends(probe, t);
    const auto bound = [&](RouterIndex far) { return far != kNone && timeline.bound(far, stay_.router, t); };
    if (std::ranges::none_of(routers, bound)) return false;
    const auto lost_provider = [&](RouterIndex far) { return !timeline.has_provider(far, t - limit(t), t); };
    if (to_internet() && std::ranges::any_of(routers, lost_provider)) return false;
    if (first.from != kNone && first.from != probe.from) routers.push_back(first.from);
    return std::ranges::none_of(timeline.faults(t - limit(t), t), [&](const Fault& fault) {
      const auto lengthened = [&](RouterIndex far) {
        return far != kNone && timeline.lengthens(fault, stay_.router, far);
      };
      return on_traced_path(fault) || std::ranges::any_of(routers, lengthened);
    });
  }

  // Just before the fault or while it was being mended, a probe of this series took that link, or tried to,
  // or was dropped by a router that had lost it.
  bool on_traced_path(const Fault& fault) const {
    const LinkSpec& link = inquiry_.scenario.links[fault.link];
    return std::ranges::any_of(inquiry_.paths(series_), [&](const Path& path) {
      const Probe& probe = series_.probes[path.probe];
      const Duration since = probe.sent - fault.t;
      const bool stranded = fault.kind == Fault::Kind::down && probe.arrived == kLost && since >= 0s &&
                            path.routers.size() > 1 && path.routers.back() != stay_.router &&
                            std::ranges::count(link.ends, path.routers.back()) > 0;
      return -kShortestOutage <= since && since <= limit(fault.t) && (stranded || path.uses(link));
    });
  }

  // A link that is offered more than it carries drops some of every series, and by chance many in a row of a
  // thin one. The phone is not cut off while that router's other probes reach it.
  bool reached_otherwise(const Probe& first, const Probe& probe, Duration t) const {
    const std::vector<Series>& all = inquiry_.record.series;
    const auto reaches = [&](const Probe& other) {
      return other.from == probe.from && other.address == probe.address && other.sent >= first.sent &&
             t - kShortestOutage < other.arrived && other.arrived <= t;
    };
    const auto shows = [&](const Series& other) {
      return !other.upstream && other.ipv6 == series_.ipv6 && std::ranges::any_of(other.probes, reaches);
    };
    const auto crowded = [&](Duration at) { return at >= 0s && at <= inquiry_.end && crowded_[at / 1s]; };
    return !series_.upstream && (crowded(t) || crowded(t - kShortestOutage)) &&
           std::any_of(std::ranges::lower_bound(all, series_.phone, {}, &Series::phone),
                       std::ranges::upper_bound(all, series_.phone, {}, &Series::phone), shows);
  }

  // Looks for a moment of the outage at which no allowance was running.
  bool excused(std::span<const Probe> lost, Duration due, Duration over) {
    Duration looked = kLongAgo;
    for (size_t i = kFewestLost - 1; i < lost.size(); ++i) {
      const Duration t = std::max(due, lost[i].sent);
      if (t >= over || t < looked + 200ms || (i + 1 < lost.size() && lost[i + 1].sent <= t)) continue;
      looked = t;
      if (reached_otherwise(lost.front(), lost[i], t) || !broken_at(lost.front(), lost[i], t)) continue;
      describe(lost, lost[i], t, over);
      return false;
    }
    inquiry_.saw("outages_excused");
    return true;
  }

  // The outage outlasted the probes. It has been overdue since an allowance last ran.
  void check_unended(std::span<const Probe> lost, Duration due) {
    if (!inquiry_.record.lag) return;
    const std::string what =
        fmt::format("the outage of {} at {}", inquiry_.lease(hold_), inquiry_.router(stay_.router));
    const Duration last = lost.back().sent;
    Duration looked = kForever;
    for (auto probe = lost.rbegin(); probe != lost.rend() && probe->sent >= due; ++probe) {
      if (probe->sent > looked - 200ms) continue;
      looked = probe->sent;
      if (reached_otherwise(lost.front(), *probe, looked) || !broken_at(lost.front(), *probe, looked) ||
          inquiry_.never_came(Check::roam_reached, last, last - looked, what))
        return;
    }
  }

  void describe(std::span<const Probe> lost, const Probe& probe, Duration t, Duration over) {
    const std::string far = !series_.upstream                   ? "from " + inquiry_.router(probe.from)
                            : series_.end == Series::End::phone ? "to " + inquiry_.phone(series_.peer)
                                                                : "to the internet";
    inquiry_.miss(
        Check::roam_reached, t,
        "{}, at {} since t={:.3f} (before that {}), lost every {} packet {} from t={:.3f} {} t={:.3f}{}",
        inquiry_.lease(hold_), inquiry_.router(stay_.router), to_seconds(stay_.begin),
        inquiry_.router(previous_router(inquiry_.ledger, series_.phone, stay_)),
        series_.ipv6 ? "IPv6" : "IPv4", far, to_seconds(lost.front().sent),
        &lost.back() == &probes_.back() ? "to the last probe at" : "until", to_seconds(over),
        probe.stranger == kNone ? "" : "; " + inquiry_.phone(probe.stranger) + " got them");
    if (to_internet() && inquiry_.scenario.nat && !series_.ipv6 && probe.exit == kNone) {
      inquiry_.miss(Check::connection_kept, t, "{} at {} could not connect from t={:.3f} until t={:.3f}",
                    inquiry_.phone(series_.phone), inquiry_.router(stay_.router),
                    to_seconds(lost.front().sent), to_seconds(over));
    }
  }

  Inquiry& inquiry_;
  Waits& waits_;
  const std::vector<bool>& crowded_;
  const Series& series_;
  const Hold& hold_;
  const Stay& stay_;
  std::span<const Probe> probes_;
  Duration findable_;
};

void check_series(Inquiry& inquiry, Waits& waits, const std::vector<bool>& crowded, const Series& series) {
  for (auto first = series.probes.begin(); first != series.probes.end();) {
    const Stay* stay = inquiry.ledger.stay_at(series.phone, first->sent);
    const Hold* hold = inquiry.ledger.hold_at(series.phone, first->sent);
    const Use* use = inquiry.ledger.use_at(series.phone, first->sent);
    if (stay == nullptr || hold == nullptr || use == nullptr) {
      ++first;
      continue;
    }
    auto last =
        std::ranges::lower_bound(first, series.probes.end(), std::min(use->end, hold->end), {}, &Probe::sent);
    // A phone sends nothing while it sleeps, so losses before and after are not one outage.
    const auto awake = [&](const Probe& probe) {
      return !inquiry.ledger.slept(series.phone, first->sent + 1us, probe.sent);
    };
    if (series.upstream) last = std::partition_point(first + 1, last, awake);
    // Nor are those of a connection that was ended and of the next.
    const auto reconnects = [](const Probe& one, const Probe& next) {
      return one.exit != kNone && next.exit == kNone;
    };
    if (const auto ended = std::adjacent_find(first, last, reconnects); series.upstream && ended != last)
      last = ended + 1;
    // A sampled roam's first probes belong to the stay before it.
    const bool lead_in = series.kind == Series::Kind::handover && stay != stay_of_roam(inquiry, series);
    if (!lead_in) Stretch(inquiry, waits, crowded, series, *hold, *stay, {first, last}).check();
    first = last;
  }
}

}  // namespace

void check_reach(Inquiry& inquiry) {
  Waits waits;
  const std::vector<bool> crowded = crowded_seconds(inquiry);
  for (const Series& series : inquiry.record.series) check_series(inquiry, waits, crowded, series);
  for (const auto& [stay, wait] : waits) inquiry.saw("roams_over_2s", wait > kReachLimit);
  const size_t roams = std::ranges::count(inquiry.scenario.steps, Verb::roam, &Step::verb);
  inquiry.saw("roams", roams);
  inquiry.saw("roams_probed", waits.size());
  inquiry.saw("roams_moved_on", roams - waits.size());
  measure_handovers(inquiry);
}

}  // namespace tidemesh::lab
