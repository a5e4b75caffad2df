#pragma once

#include <functional>
#include <optional>
#include <span>

#include "scenario/truth.hpp"

namespace tidemesh::lab {

inline constexpr Duration kForever = Duration::max();
inline constexpr Duration kLongAgo = -Duration(Duration::max() / 4);

// The promises' own limits.
inline constexpr Duration kReachLimit = 2s;
inline constexpr Duration kKnownLimit = 5s;
inline constexpr Duration kMergeLimit = 10s;
inline constexpr Duration kLoopLimit = 1s;
inline constexpr Duration kServeLimit = 10s;
inline constexpr Duration kExitPatience = 30s;
inline constexpr Duration kLongPause = 5s;
inline constexpr size_t kQuorum = 10;

// A link began or ceased to be usable, or its qualities changed. A router's fault is one for each of its
// links.
struct Fault {
  enum class Kind : uint8_t { down, up, changed };

  Duration t{};
  LinkIndex link = 0;
  Kind kind{};
};

// Fragments became one. A router that starts is not a fragment before it does.
struct Merge {
  Duration t{};
  std::vector<std::vector<RouterIndex>> sides;  // the largest first
};

// A time for which a router ran unpaused.
struct Spell {
  Duration begin = kLongAgo;
  Duration end = kForever;
  Duration settled = kLongAgo;  // its allowance to catch up is over
  Duration booted = kLongAgo;   // its start, which a resume does not change
  // After a clean restart, what the router says between these two may be the old daemon's or the new one's.
  Duration earliest = kLongAgo;
  Duration latest = kLongAgo;
  Duration caught_up = kLongAgo;      // as `settled`, but a short pause does not move it
  Duration booted_before = kLongAgo;  // the old daemon's start, after a clean restart
};

// A time in which slow links lengthen deadlines.
struct SlowSpell {
  Duration begin{};
  Duration end{};
  Duration slack{};
};

// The truth of a whole run, for any moment in any order.
class Timeline {
 public:
  Timeline(const Scenario& scenario, const std::function<size_t(Duration)>& leases_at);

  // What slow links add to a deadline that begins or ends at `t`. With no time, the most in the whole run.
  using When = std::optional<Duration>;
  Duration slack(When t = {}) const;
  Duration reach_limit(When t = {}) const { return kReachLimit + slack(t); }
  Duration known_limit(When t = {}) const { return kKnownLimit + slack(t); }
  Duration serve_limit(When t = {}) const { return kServeLimit + slack(t); }
  Duration merge_limit(When t = {}) const { return merge_limit_ + slack(t); }

  std::span<const Spell> spells(RouterIndex router) const { return routers_[router].spells; }
  // Null if it is not running.
  const Spell* spell_at(RouterIndex router, Duration t) const;
  // The router ran, past its allowance, for all of that time.
  bool settled(RouterIndex router, Duration from, Duration to) const;
  // When it has been settled for `length` in all since `from`, with nothing but short pauses between, or
  // kForever.
  Duration has_run(RouterIndex router, Duration from, Duration length) const;
  // The first moment, from `t` on, at which it runs; `t` if it never does.
  Duration running_from(RouterIndex router, Duration t) const;
  std::span<const Step* const> starts(Duration after, Duration until) const;
  Duration next_kill(RouterIndex router, Duration t) const;
  // What it had synced at `from` was still there at `to`.
  bool disk_kept(RouterIndex router, Duration from, Duration to) const;
  bool disk_works(RouterIndex router, Duration from, Duration to) const;
  bool lost_power(RouterIndex router, Duration from, Duration to) const;
  // It is an uplink, and its provider worked for all of that time.
  bool has_provider(RouterIndex router, Duration from, Duration to) const;

  RouterIndex fragment(RouterIndex router, Duration t) const { return era_at(running_, t)->fragment[router]; }
  size_t largest_size(RouterIndex router, Duration from, Duration to) const;
  bool together(RouterIndex a, RouterIndex b, Duration from, Duration to) const;
  bool ever_together(RouterIndex a, RouterIndex b, Duration from, Duration to) const;
  // For each router: word of it can have reached this one by `t`, directly or through others.
  std::vector<bool> heard_of(RouterIndex router, Duration t) const;
  // The promises hold between them at `t`: they are in one fragment, and no allowance for a start or a merge
  // that stands between them is still running.
  bool bound(RouterIndex a, RouterIndex b, Duration t) const;
  bool steady(RouterIndex a, RouterIndex b, Duration from, Duration to) const {
    return bound(a, b, from) && together(a, b, from, to);
  }
  // Those at which bound() can become true, in order.
  std::span<const Duration> checkpoints(Duration after, Duration until) const;
  std::span<const Merge> merges() const { return merges_; }

  std::span<const Truth::Edge> edges(RouterIndex router) const { return graph_.edges(router); }
  bool usable_throughout(LinkIndex link, Duration from, Duration to) const;
  bool usable_sometime(LinkIndex link, Duration from, Duration to) const;
  // Over the links that were usable at some moment of that time.
  std::vector<uint32_t> hops_from(RouterIndex router, Duration from, Duration to) const;

  // A link whose delay grows carries nothing for that long, just as if it had been cut. Every way between the
  // two has such a link at `t`, or none at all.
  bool silent_between(RouterIndex a, RouterIndex b, Duration t) const;

  // These look at the faults in (after, until].
  std::span<const Fault> faults(Duration after, Duration until) const;
  // One was on a path between two of the routers that is longer than the shortest by at most one hop or a
  // tenth.
  bool path_hit(std::span<const RouterIndex> routers, Duration after, Duration until) const;
  // One was no further from the router than its nearest `count` routers are.
  bool hit_near(RouterIndex router, size_t count, Duration after, Duration until) const;
  // What failed at that moment made the shortest path between them longer.
  bool lengthens(const Fault& fault, RouterIndex a, RouterIndex b) const;
  // A flood goes by every path, so a fault restarts its deadline only by lengthening the shortest.
  Duration flood_deadline(RouterIndex a, RouterIndex b, Duration due) const;

 private:
  struct Era {
    Duration begin;
    std::vector<RouterIndex> fragment;  // by router, as Truth names them
    std::vector<uint32_t> size;         // by name
  };
  using Eras = std::vector<Era>;

  struct Router {
    std::vector<Spell> spells;
    std::vector<Duration> kills;
    std::vector<Duration> power_cuts;
    std::vector<Duration> provider_toggles;  // it begins to work at the even ones
    std::vector<std::pair<Duration, Disk>> disks;
  };

  struct Silence {
    LinkIndex link;
    Duration begin;
    Duration end;
  };

  std::vector<uint32_t> hops_over(RouterIndex router, const std::function<bool(LinkIndex)>& counts) const;
  static Eras::const_iterator era_at(const Eras& eras, Duration t);
  static std::span<const Era> eras_in(const Eras& eras, Duration from, Duration to);
  void follow_routers(const std::function<size_t(Duration)>& leases_at);
  void follow_links();
  void add_era(Eras& eras, Duration t, const std::function<bool(RouterIndex)>& counts) const;
  void find_merges(const Era& before, const Era& after);

  const Scenario& scenario_;
  Truth graph_;
  std::vector<SlowSpell> slow_spells_;
  Duration merge_limit_;
  std::vector<const Step*> starts_;
  std::vector<Duration> clean_stops_;
  std::vector<Router> routers_;
  std::vector<std::vector<Duration>> toggles_;  // by link: it becomes usable at the even ones
  std::vector<Fault> faults_;
  std::vector<Silence> silences_;
  Eras running_;
  Eras settled_;  // without the routers that are still catching up
  std::vector<Merge> merges_;
  std::vector<Duration> checkpoints_;
};

}  // namespace tidemesh::lab
