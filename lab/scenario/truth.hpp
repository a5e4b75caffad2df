#pragma once

#include <span>
#include <vector>

#include "scenario/scenario.hpp"

namespace tidemesh::lab {

enum class RouterState : uint8_t {
  running,
  paused,   // its kernel still forwards
  crashed,  // killed with its power on: its kernel still forwards
  off,
};

// What a step does to one of the routers that it names.
RouterState state_after(const Step& step, RouterState before);

// The district as it really is at one moment, worked out from the scenario alone. It begins as in the warm-up
// and only moves forward; copy it to keep a moment. Queries use scratch space, so each thread needs its own.
class Truth {
 public:
  struct Edge {
    RouterIndex to;
    LinkIndex link;
  };

  explicit Truth(const Scenario& scenario);

  // Takes in everything that happens up to and including `t`.
  void advance(Duration t);
  // When a router or a link next changes, or Duration::max().
  Duration next_change() const;
  // Counts the changes to which links are usable and which routers run.
  uint32_t epoch() const { return epoch_; }

  RouterState state(RouterIndex router) const { return states_[router]; }
  bool running(RouterIndex router) const { return states_[router] == RouterState::running; }
  bool radio_up(RouterIndex router) const { return bounces_[router] == 0; }
  // It is an uplink, and its wire leads to the internet.
  bool has_provider(RouterIndex router) const { return providers_[router]; }
  // When it last lost power, or Duration::min().
  Duration power_lost_at(RouterIndex router) const { return power_lost_at_[router]; }
  const LinkSpec& link(LinkIndex index) const { return links_[index]; }
  // The link works both ways, between two running routers that have the same pool and key.
  bool usable(LinkIndex index) const { return usable_[index]; }
  // Usable or not.
  std::span<const Edge> edges(RouterIndex router) const { return edges_[router]; }

  // A fragment is named by its lowest router. A router that is not running has kNone, and no members.
  RouterIndex fragment(RouterIndex router) const;
  std::span<const RouterIndex> members(RouterIndex router) const;
  bool together(RouterIndex a, RouterIndex b) const { return running(a) && fragment(a) == fragment(b); }
  bool leads_out(RouterIndex uplink, RouterIndex from) const {
    return has_provider(uplink) && together(uplink, from);
  }

  // Over usable links, or kNone if there is no path of at most `limit` hops. The cost grows with the answer.
  uint32_t hops(RouterIndex from, RouterIndex to, uint32_t limit = kNone) const;
  std::vector<uint32_t> hops_from(RouterIndex from) const;
  // Of those in the router's fragment that have a provider, or kNone.
  RouterIndex nearest_uplink(RouterIndex router) const;
  // The least sum of link delays, or nothing if the two are apart.
  std::optional<Duration> least_delay(RouterIndex from, RouterIndex to) const;

 private:
  // A step that touches routers or links, or the end of a bounce.
  struct Change {
    Duration t;
    const Step* step;
    bool ending;
  };

  void apply(const Change& change);
  void refresh(LinkIndex index);
  void find_fragments() const;
  // Spreads from the routers in `queue_` until `goal` or `limit`, filling `distance_`.
  void spread(RouterIndex goal, uint32_t limit) const;
  void forget_spread() const;

  const Scenario* scenario_;
  std::vector<Change> changes_;
  size_t next_ = 0;
  uint32_t epoch_ = 0;
  std::vector<RouterState> states_;
  std::vector<uint32_t> bounces_;
  std::vector<bool> providers_;
  std::vector<Duration> power_lost_at_;
  std::vector<LinkSpec> links_;
  std::vector<bool> usable_;
  std::vector<std::vector<Edge>> edges_;

  mutable uint32_t fragments_epoch_ = kNone;
  mutable std::vector<RouterIndex> fragment_;
  mutable std::vector<RouterIndex> members_;                  // fragment by fragment
  mutable std::vector<std::pair<uint32_t, uint32_t>> spans_;  // in `members_`, by a fragment's name
  mutable uint32_t uplinks_epoch_ = kNone;
  mutable std::vector<RouterIndex> uplink_;
  mutable std::vector<RouterIndex> queue_;
  mutable std::vector<uint32_t> distance_;
};

}  // namespace tidemesh::lab
