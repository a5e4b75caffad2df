#pragma once

#include "admin/notices.hpp"
#include "admin/rows.hpp"
#include "mesh/borders.hpp"

namespace tidemesh::admin {

// Decides whether this router announces its uplink. One with no preference always does. Of those with a
// preference only one in a fragment does, since each has NAT state of its own.
class Border {
 public:
  // A change of border resets every connection, so it waits out a restart or a reroute.
  static constexpr Duration kTakeOverAfter = 5s;
  // Two that meet after a split first hear each other's latest word.
  static constexpr Duration kYieldAfter = 1500ms;

  Border(Context& context, babel::Speaker& speaker, const mesh::Mesh& mesh, Notices& notices,
         mesh::Standings& standings, mesh::Borders& borders);

  const mesh::Borders& borders() const { return borders_; }

  void on_upstream(Upstreams states);
  // A notice, or a route to some router, has changed.
  void on_news();
  // The operator moves the district's traffic here. False unless this is a border whose uplink works, and
  // is as good as any other's.
  bool take_over();

  bool active() const { return own_.active; }
  Upstreams upstream() const { return own_.upstream; }
  UplinkRole role() const;
  // Of the default routes that phones here would take.
  Upstreams ways_out() const;
  Upstream way_out() const { return ways_out().worst(); }

 private:
  // What each border tells the others.
  struct Standing {
    RouterId id;
    Upstreams upstream;
    uint8_t preference = 0;
    bool active = false;
    bool insists = false;    // it has just relieved a rival, which must give way even if it recovers
    uint32_t served = 0;     // the routers in its fragment, before it met a rival
    bool contested = false;  // it knows of an active rival in reach

    // Those that release 0.3.0 saves too. The others follow them.
    auto fields() { return std::tie(id, upstream.v4, preference, active, insists, served); }
    auto rank() const { return std::tuple(upstream, active, insists, active ? served : 0, preference, id); }
  };

  static std::string encode(const Standing& standing);
  static std::optional<Standing> decode(const std::string& value);

  std::vector<Standing> standings() const;
  bool lives(RouterId id) const;
  // `waited` says that a change of role has been wanted for long enough, if it still is.
  void decide(bool waited = false);
  bool had_larger_side(uint32_t served, uint32_t by_rivals) const;
  // `side` is the count of routers with which it goes on with a contest after a restart.
  void set_active(bool active, std::optional<uint32_t> side = {});
  void count_served();
  void watch_for_stall();
  void announce();
  void publish();

  Context& context_;
  babel::Speaker& speaker_;
  const mesh::Mesh& mesh_;
  Notices& notices_;
  mesh::Standings& standings_;
  const mesh::Borders& borders_;
  Standing own_;
  // The routers that it served before it restarted, if it was active and nobody has relieved it.
  std::optional<uint32_t> resuming_;
  bool changed_role_ = false;  // since it started, after which an earlier run counts for nothing
  // It has had an uplink, or been relieved. Until then an earlier run's standing stays, to resume from.
  bool has_news_ = false;
  size_t last_count_ = 0;
  Timer deciding_;
  Timer changing_;
  Timer counting_;
  Timer pulse_;
};

}  // namespace tidemesh::admin
