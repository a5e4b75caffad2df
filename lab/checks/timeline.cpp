#include "checks/timeline.hpp"

#include <algorithm>
#include <map>
#include <numeric>
#include <set>
#include <utility>

#include "world/channel.hpp"

namespace tidemesh::lab {
namespace {

// The merge limit is stated for the table of the full split workload, and grows with a larger one.
constexpr size_t kStatedLeases = 80'000;
constexpr Duration kLongestExit = 1s;

template <typename Items, typename Key>
auto between(const Items& items, Duration after, Duration until, Key key) {
  return std::span(std::ranges::upper_bound(items, after, {}, key),
                   std::ranges::upper_bound(items, std::max(after, until), {}, key));
}

// Something is turned on at the even ones of `toggles`, and off at the odd ones.
bool on_throughout(const std::vector<Duration>& toggles, Duration from, Duration to) {
  const auto next = std::ranges::upper_bound(toggles, from);
  return (next - toggles.begin()) % 2 == 1 && (next == toggles.end() || *next > to);
}

// The slack is the time for three round trips over the slow links that a path can hold, and for the table to
// cross the slowest. It counts for deadlines that are running as a link turns slow. When that is over, what
// is on its way must still arrive, and the rest is as a merge.
std::vector<SlowSpell> slow_spells(const Scenario& scenario, const Truth& graph, size_t leases) {
  constexpr Duration kSlowDelay = 25ms;
  constexpr uint32_t kSlowKbps = 1000;
  constexpr size_t kFrameBytes = 1500;
  constexpr size_t kLeaseBytes = 200;
  std::vector<uint32_t> hops = graph.hops_from(0);
  std::erase(hops, kNone);
  const size_t longest =
      std::min(scenario.routers.size() - 1,
               hops.size() < scenario.routers.size() ? SIZE_MAX : 2 * size_t{std::ranges::max(hops)});
  std::vector<SlowSpell> spells;
  std::vector<LinkSpec> links = scenario.links;
  Duration since = kLongAgo;
  const auto close = [&](Duration t) {
    std::vector<Duration> costs;
    Duration table{};
    for (const LinkSpec& link : links) {
      if (link.delay + link.jitter < kSlowDelay && link.kbps >= kSlowKbps) continue;
      costs.push_back(link.delay + link.jitter + airtime(kFrameBytes, link.kbps));
      table = std::max(table, airtime(leases * kLeaseBytes, link.kbps));
    }
    const Duration begin = std::exchange(since, t);
    if (costs.empty()) return;
    std::ranges::sort(costs, std::greater());
    const Duration end = t + 2 * costs.front() + table + kMergeLimit;
    costs.resize(std::min(longest, costs.size()));
    spells.push_back(
        {begin - kMergeLimit, end, 6 * std::accumulate(costs.begin(), costs.end(), Duration{}) + table});
  };
  for (const Step& step : scenario.steps) {
    if (step.verb != Verb::degrade) continue;
    close(step.t);
    for (const LinkChange& change : step.links) change.apply(links[change.link]);
  }
  close(-kLongAgo);
  return spells;
}

}  // namespace

Timeline::Timeline(const Scenario& scenario, const std::function<size_t(Duration)>& leases_at)
    : scenario_(scenario),
      graph_(scenario),
      slow_spells_(slow_spells(scenario, graph_, leases_at(scenario.length))),
      merge_limit_(kMergeLimit * std::max(kStatedLeases, leases_at(scenario.length)) / kStatedLeases),
      routers_(scenario.routers.size()),
      toggles_(scenario.links.size()) {
  follow_routers(leases_at);
  follow_links();
  std::set<Duration> changes{kLongAgo};
  std::set<Duration> checkpoints;
  for (const Fault& fault : faults_) changes.insert(fault.t);
  for (const Router& router : routers_) {
    for (const Spell& spell : router.spells) {
      changes.insert({spell.begin, spell.settled, spell.end});
      if (spell.begin == kLongAgo) continue;
      checkpoints.insert({spell.settled, spell.settled + reach_limit(spell.settled),
                          spell.settled + known_limit(spell.settled)});
    }
  }
  changes.erase(kForever);
  for (const Duration t : changes) {
    add_era(running_, t, [&](RouterIndex router) { return spell_at(router, t) != nullptr; });
    add_era(settled_, t, [&](RouterIndex router) { return settled(router, t, t); });
  }
  for (size_t era = 1; era < running_.size(); ++era) find_merges(running_[era - 1], running_[era]);
  for (const Merge& merge : merges_) checkpoints.insert(merge.t + merge_limit(merge.t));
  for (const SlowSpell& spell : slow_spells_) {
    if (spell.end < -kLongAgo) checkpoints.insert(spell.end);
  }
  checkpoints_.assign(checkpoints.begin(), checkpoints.end());
}

Duration Timeline::slack(When t) const {
  Duration most{};
  for (const SlowSpell& spell : slow_spells_) {
    if (!t || (spell.begin <= *t && *t < spell.end)) most = std::max(most, spell.slack);
  }
  return most;
}

void Timeline::follow_routers(const std::function<size_t(Duration)>& leases_at) {
  for (RouterIndex index = 0; index < routers_.size(); ++index) {
    if (scenario_.routers[index].up) routers_[index].spells.emplace_back();
    if (scenario_.routers[index].uplink) routers_[index].provider_toggles.push_back(kLongAgo);
  }
  for (const Step& step : scenario_.steps) {
    const bool begins = step.verb == Verb::start || step.verb == Verb::resume;
    const Duration allowance =
        begins ? 5s + slack(step.t) + 250us * static_cast<int64_t>(leases_at(step.t)) : 0s;
    if (step.verb == Verb::kill && step.clean) clean_stops_.push_back(step.t);
    if (step.verb == Verb::start) starts_.push_back(&step);
    for (const RouterIndex index : step.routers) {
      auto& [spells, kills, power_cuts, provider_toggles, disks] = routers_[index];
      if (step.verb == Verb::start || step.verb == Verb::disk) disks.emplace_back(step.t, step.disk);
      if (step.verb == Verb::kill) kills.push_back(step.t);
      if (step.verb == Verb::kill && step.power) power_cuts.push_back(step.t);
      if (step.verb == Verb::provider && step.up == (provider_toggles.size() % 2 == 0))
        provider_toggles.push_back(step.t);
      if (begins) {
        Spell spell{step.t, kForever, step.t + allowance, step.t, step.t, step.t, step.t + allowance};
        if (step.clean)
          std::tie(spell.earliest, spell.latest) = std::pair(step.t - kRestartGap, step.t + kLongestExit);
        if (step.clean && !spells.empty()) spell.booted_before = spells.back().booted;
        if (step.verb == Verb::resume && !spells.empty()) {
          const Spell& last = spells.back();
          std::tie(spell.booted, spell.earliest, spell.latest) =
              std::tie(last.booted, last.earliest, last.latest);
          if (step.t - last.end < kLongPause) {
            spell.caught_up = last.caught_up + (last.caught_up > last.end ? step.t - last.end : 0s);
            spell.settled = std::max(spell.caught_up, step.t + 1s + slack(step.t));
          }
        }
        spells.push_back(spell);
      } else if ((step.verb == Verb::kill || step.verb == Verb::pause) && !spells.empty()) {
        spells.back().end = std::min(spells.back().end, step.t);
      }
    }
  }
}

void Timeline::follow_links() {
  Truth truth(scenario_);
  for (Duration t = kLongAgo; t != kForever; t = truth.next_change()) {
    truth.advance(t);
    for (LinkIndex link = 0; link < toggles_.size(); ++link) {
      if (truth.usable(link) == (toggles_[link].size() % 2 == 1)) continue;
      toggles_[link].push_back(t);
      if (t != kLongAgo)
        faults_.push_back({t, link, truth.usable(link) ? Fault::Kind::up : Fault::Kind::down});
    }
  }
  // A kill and a start at one instant leave the links usable, and still hit them.
  for (const Step& step : scenario_.steps) {
    const auto hit = [&](LinkIndex link) {
      if (usable_throughout(link, step.t - 1us, step.t))
        faults_.push_back({step.t, link, Fault::Kind::changed});
    };
    if (step.verb == Verb::degrade) std::ranges::for_each(step.links, hit, &LinkChange::link);
    if (step.verb != Verb::start) continue;
    for (const RouterIndex router : step.routers)
      std::ranges::for_each(edges(router), hit, &Truth::Edge::link);
  }
  std::ranges::stable_sort(faults_, {}, &Fault::t);
  // A router that waited for a round trip over it would make a new flow late, if it had been cut instead.
  constexpr Duration kShortestSilence = kReachLimit / 2;
  std::vector<LinkSpec> links = scenario_.links;
  for (const Step& step : scenario_.steps) {
    for (const LinkChange& change : step.links) {
      const Duration before = links[change.link].delay;
      change.apply(links[change.link]);
      const Duration longer = links[change.link].delay - before;
      if (longer >= kShortestSilence) silences_.push_back({change.link, step.t, step.t + longer});
    }
  }
}

void Timeline::add_era(Eras& eras, Duration t, const std::function<bool(RouterIndex)>& counts) const {
  Era era{t, std::vector<RouterIndex>(routers_.size(), kNone), std::vector<uint32_t>(routers_.size())};
  std::vector<RouterIndex> open;
  for (RouterIndex first = 0; first < routers_.size(); ++first) {
    const auto reach = [&](RouterIndex router) {
      if (era.fragment[router] != kNone || !counts(router)) return;
      era.fragment[router] = first;
      ++era.size[first];
      open.push_back(router);
    };
    for (reach(first); !open.empty();) {
      const RouterIndex here = open.back();
      open.pop_back();
      for (const Truth::Edge& edge : edges(here)) {
        if (usable_throughout(edge.link, t, t)) reach(edge.to);
      }
    }
  }
  if (eras.empty() || eras.back().fragment != era.fragment) eras.push_back(std::move(era));
}

void Timeline::find_merges(const Era& before, const Era& after) {
  std::map<RouterIndex, std::map<RouterIndex, std::vector<RouterIndex>>> pieces;
  for (RouterIndex router = 0; router < routers_.size(); ++router) {
    if (before.fragment[router] == kNone || after.fragment[router] == kNone) continue;
    pieces[after.fragment[router]][before.fragment[router]].push_back(router);
  }
  for (auto& [name, sides] : pieces) {
    if (sides.size() < 2) continue;
    Merge& merge = merges_.emplace_back(Merge{.t = after.begin});
    for (auto& [old_name, side] : sides) merge.sides.push_back(std::move(side));
    std::ranges::stable_sort(merge.sides, std::greater(), std::ranges::size);
  }
}

Timeline::Eras::const_iterator Timeline::era_at(const Eras& eras, Duration t) {
  return std::prev(std::ranges::upper_bound(eras, std::max(t, kLongAgo), {}, &Era::begin));
}

std::span<const Timeline::Era> Timeline::eras_in(const Eras& eras, Duration from, Duration to) {
  return {era_at(eras, std::min(from, to)), std::next(era_at(eras, to))};
}

const Spell* Timeline::spell_at(RouterIndex router, Duration t) const {
  const auto all = spells(router);
  const auto spell = std::ranges::upper_bound(all, t, {}, &Spell::end);
  return spell != all.end() && spell->begin <= t ? &*spell : nullptr;
}

bool Timeline::settled(RouterIndex router, Duration from, Duration to) const {
  const Spell* spell = spell_at(router, to);
  return spell != nullptr && spell->settled <= from;
}

Duration Timeline::has_run(RouterIndex router, Duration from, Duration length) const {
  const auto all = spells(router);
  auto spell = std::ranges::upper_bound(all, from, {}, &Spell::end);
  for (; spell != all.end() && spell->caught_up <= from; ++spell) {
    const Duration begin = std::max(from, spell->settled);
    if (begin + length < spell->end) return begin + length;
    length -= std::max<Duration>(0s, spell->end - begin);
  }
  return kForever;
}

Duration Timeline::running_from(RouterIndex router, Duration t) const {
  const auto all = spells(router);
  const auto spell = std::ranges::upper_bound(all, t, {}, &Spell::end);
  return spell == all.end() ? t : std::max(t, spell->begin);
}

std::span<const Step* const> Timeline::starts(Duration after, Duration until) const {
  return between(starts_, after, until, &Step::t);
}

Duration Timeline::next_kill(RouterIndex router, Duration t) const {
  const auto kill = std::ranges::upper_bound(routers_[router].kills, t);
  return kill == routers_[router].kills.end() ? kForever : *kill;
}

bool Timeline::disk_kept(RouterIndex router, Duration from, Duration to) const {
  return std::ranges::none_of(routers_[router].disks, [&](const auto& change) {
    const auto [t, disk] = change;
    return from < t && t <= to &&
           (disk == Disk::empty || disk == Disk::corrupt || (disk == Disk::old && from >= 0s));
  });
}

bool Timeline::disk_works(RouterIndex router, Duration from, Duration to) const {
  bool works = true;
  for (const auto& [t, disk] : routers_[router].disks) {
    if (disk < Disk::ok || t > to) continue;
    works = disk == Disk::ok && (works || t <= from);
  }
  return works;
}

bool Timeline::lost_power(RouterIndex router, Duration from, Duration to) const {
  return !between(routers_[router].power_cuts, from, to, std::identity()).empty();
}

bool Timeline::has_provider(RouterIndex router, Duration from, Duration to) const {
  return on_throughout(routers_[router].provider_toggles, from, to);
}

size_t Timeline::largest_size(RouterIndex router, Duration from, Duration to) const {
  // A daemon that is told to stop goes on working for a while, so the fragment counts as it was before
  // the restart, and as it is after.
  const auto stops_before = [&](Duration t) {
    return between(clean_stops_, t - kRestartGap, t, std::identity());
  };
  while (!stops_before(from).empty()) from = stops_before(from).front() - 1us;
  while (!stops_before(to).empty()) to = stops_before(to).back() + kRestartGap;
  uint32_t largest = 0;
  for (const Era& era : eras_in(running_, from, to)) {
    if (era.fragment[router] != kNone) largest = std::max(largest, era.size[era.fragment[router]]);
  }
  return largest;
}

bool Timeline::together(RouterIndex a, RouterIndex b, Duration from, Duration to) const {
  return std::ranges::all_of(eras_in(running_, from, to), [&](const Era& era) {
    return era.fragment[a] != kNone && era.fragment[a] == era.fragment[b];
  });
}

bool Timeline::ever_together(RouterIndex a, RouterIndex b, Duration from, Duration to) const {
  return std::ranges::any_of(eras_in(running_, from, to),
                             [&](const Era& era) { return together(a, b, era.begin, era.begin); });
}

std::vector<bool> Timeline::heard_of(RouterIndex router, Duration t) const {
  std::vector<bool> heard(routers_.size());
  heard[router] = true;
  const auto eras = eras_in(running_, kLongAgo, t);
  for (size_t left = eras.size(); left > 0; --left) {
    const Era& era = eras[left - 1];
    std::vector<bool> told(routers_.size());  // by fragment
    for (RouterIndex each = 0; each < heard.size(); ++each) {
      if (heard[each] && era.fragment[each] != kNone) told[era.fragment[each]] = true;
    }
    for (RouterIndex each = 0; each < heard.size(); ++each) {
      if (era.fragment[each] != kNone && told[era.fragment[each]]) heard[each] = true;
    }
  }
  return heard;
}

bool Timeline::bound(RouterIndex a, RouterIndex b, Duration t) const {
  const auto apart = [&](const Era& era) {
    return era.fragment[a] != era.fragment[b] && era.fragment[a] != kNone && era.fragment[b] != kNone;
  };
  if (!settled(a, t, t) || !settled(b, t, t)) return false;
  if (a == b) return true;
  if (std::ranges::any_of(eras_in(settled_, t - reach_limit(t), t), apart)) return false;
  if (together(a, b, t - merge_limit(t), t)) return true;
  // One of them started lately. That is no merge, but it shares the allowance of a merge in its fragment.
  const RouterIndex name = fragment(a, t);
  return std::ranges::none_of(between(merges_, t - merge_limit(t), t, &Merge::t), [&](const Merge& merge) {
    return std::ranges::any_of(merge.sides, [&](const auto& side) {
      return std::ranges::any_of(side, [&](RouterIndex router) { return fragment(router, t) == name; });
    });
  });
}

std::span<const Duration> Timeline::checkpoints(Duration after, Duration until) const {
  return between(checkpoints_, after, until, std::identity());
}

bool Timeline::usable_throughout(LinkIndex link, Duration from, Duration to) const {
  return on_throughout(toggles_[link], from, to);
}

bool Timeline::usable_sometime(LinkIndex link, Duration from, Duration to) const {
  const auto& toggles = toggles_[link];
  const auto next = std::ranges::upper_bound(toggles, from);
  return (next - toggles.begin()) % 2 == 1 || (next != toggles.end() && *next <= to);
}

std::vector<uint32_t> Timeline::hops_from(RouterIndex router, Duration from, Duration to) const {
  return hops_over(router, [&](LinkIndex link) { return usable_sometime(link, from, to); });
}

bool Timeline::silent_between(RouterIndex a, RouterIndex b, Duration t) const {
  const auto carries = [&](LinkIndex link) {
    return usable_sometime(link, t, t) && std::ranges::none_of(silences_, [&](const Silence& silence) {
             return silence.link == link && silence.begin <= t && t < silence.end;
           });
  };
  return !silences_.empty() && hops_over(a, carries)[b] == kNone;
}

std::vector<uint32_t> Timeline::hops_over(RouterIndex router,
                                          const std::function<bool(LinkIndex)>& counts) const {
  std::vector<uint32_t> hops(routers_.size(), kNone);
  std::vector<RouterIndex> queue{router};
  hops[router] = 0;
  for (size_t next = 0; next < queue.size(); ++next) {
    for (const Truth::Edge& edge : edges(queue[next])) {
      if (hops[edge.to] != kNone || !counts(edge.link)) continue;
      hops[edge.to] = hops[queue[next]] + 1;
      queue.push_back(edge.to);
    }
  }
  return hops;
}

std::span<const Fault> Timeline::faults(Duration after, Duration until) const {
  return between(faults_, after, until, &Fault::t);
}

bool Timeline::path_hit(std::span<const RouterIndex> routers, Duration after, Duration until) const {
  const auto recent = faults(after, until);
  if (recent.empty()) return false;
  // A route may be a detour round an earlier fault, so the slack is over the longest of the shortest paths.
  std::vector<std::array<std::vector<uint32_t>, 3>> hops;
  for (const RouterIndex router : routers) {
    hops.push_back(
        {hops_from(router, after, until), hops_from(router, after, after), hops_from(router, until, until)});
  }
  for (size_t a = 0; a < routers.size(); ++a) {
    for (size_t b = 0; b < a; ++b) {
      uint64_t direct = 0;
      for (const auto& moment : hops[a]) {
        if (moment[routers[b]] != kNone) direct = std::max<uint64_t>(direct, moment[routers[b]]);
      }
      const auto on_path = [&](const Fault& fault) {
        const auto [u, v] = scenario_.links[fault.link].ends;
        const auto via = [&](RouterIndex x, RouterIndex y) {
          return uint64_t{1} + hops[a][0][x] + hops[b][0][y];
        };
        return std::min(via(u, v), via(v, u)) <= direct + std::max<uint64_t>(1, direct / 10);
      };
      if (direct > 0 && std::ranges::any_of(recent, on_path)) return true;
    }
  }
  return false;
}

bool Timeline::hit_near(RouterIndex router, size_t count, Duration after, Duration until) const {
  const auto recent = faults(after, until);
  if (recent.empty()) return false;
  const std::vector<uint32_t> hops = hops_from(router, after, until);
  std::vector<uint32_t> ranked = hops;
  std::ranges::sort(ranked);
  const uint32_t radius = ranked[std::min(count, ranked.size() - 1)];
  return std::ranges::any_of(recent, [&](const Fault& fault) {
    const auto [u, v] = scenario_.links[fault.link].ends;
    return std::min(hops[u], hops[v]) < radius;
  });
}

bool Timeline::lengthens(const Fault& fault, RouterIndex a, RouterIndex b) const {
  const Duration before = fault.t - 1us;
  return fault.kind == Fault::Kind::down &&
         hops_from(a, fault.t, fault.t)[b] > hops_from(a, before, before)[b];
}

Duration Timeline::flood_deadline(RouterIndex a, RouterIndex b, Duration due) const {
  Duration last = kLongAgo;
  for (const Fault& fault : faults(due - known_limit(due), kForever)) {
    if (fault.t > due) break;
    if (fault.kind != Fault::Kind::down || std::exchange(last, fault.t) == fault.t) continue;
    if (lengthens(fault, a, b)) due = fault.t + known_limit(fault.t);
  }
  return due;
}

}  // namespace tidemesh::lab
