#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <queue>
#include <span>

#include "mesh/hails.hpp"
#include "mesh/offers.hpp"
#include "mesh/vicinity.hpp"

namespace tidemesh::mesh {

// How many forks a search spreads through. Most repairs end within them.
inline constexpr uint8_t kNearby = 2;
// How long the answer to a hail is awaited, and then that to a plea.
inline constexpr Duration kLongestRepair = 600ms;
// How long a search or wish is worth answering.
inline constexpr Duration kPleaLifetime = 1s;

// What a next hop must beat for this router to beat `bound`. Nothing beats metric 0 but a newer seqno, so a
// bound that runs out has become a seqno request.
constexpr Distance tightened(Distance bound) {
  if (bound.metric > 0) --bound.metric;
  return bound;
}

// Babel routes to routers (RFC 8966 §3.5), with local repair.
//
// Loop freedom needs only that a router's next hop has advertised something strictly better than the router
// itself ever has. So a router may advertise less than its true metric, and never raises it within a seqno:
// what it advertises is its feasibility distance. A starved router asks those around it to discount their
// routes until one is feasible. routes.cpp selects routes, repair.cpp asks nearby and pleas.cpp afar,
// detours.cpp carries the packets meanwhile, and runs.cpp chooses among the routes to one box.
class Routes {
 public:
  Routes(Context& context, babel::Speaker& speaker, const Anchors& anchors, Publisher& publisher,
         Mesh::Listener& listener);

  // Until `fit_at` the neighbour is busy catching up, and no route that works moves to it.
  void add(NeighbourId neighbour, RouterId id, Time fit_at);
  // What a paused neighbour offers is remembered, and not used.
  void pause(NeighbourId neighbour);
  void resume(NeighbourId neighbour, Time fit_at);
  void remove(NeighbourId neighbour);
  void on_cost_changed(NeighbourId neighbour);
  void on_confirmed(NeighbourId neighbour);
  // One whose batches are late would be as late to tell of a failure, and costs as much as a poor link.
  void set_lagging(NeighbourId neighbour, bool lagging);
  void set_toll(NeighbourId neighbour, uint16_t toll);
  void on_draining(NeighbourId neighbour);
  // Takes the feasibility distance that the last daemon had, since neighbours may still rely on it.
  void restore(Anchor anchor, const Preserved::Source& source, LinkNumber way);
  // Gives the anchors that have no route, and now have the last daemon's as a trail.
  std::vector<Anchor> on_restarted();
  // A neighbour that is restarting offers no route but to itself. Any other soon offers one to this router.
  bool forwards(NeighbourId neighbour) const { return !heard(neighbour, kSelf).retraction(); }
  bool restarts_in_company() const;
  void drain() { draining_ = true; }

  Distance heard(NeighbourId neighbour, Anchor anchor) const { return offers_.at(neighbour).of(anchor); }
  void on_update(NeighbourId neighbour, Anchor anchor, Distance distance);
  void on_onward(NeighbourId neighbour, Anchor anchor, LinkNumber link);
  void on_links(Bytes list);
  void retell_links() { vicinity_.retell(); }
  // The neighbour wants to be offered something strictly better than `bound`. A search is put to all its
  // neighbours, and spreads `depth` hops among those that route through it.
  void on_search(NeighbourId neighbour, Anchor anchor, Distance bound, uint8_t depth, Pace pace,
                 bool voluntary);
  void on_wish(NeighbourId neighbour, Anchor anchor, Distance bound, Pace pace);
  // The same as a wish, but it follows the lead toward `guide` for as long as there is one.
  void on_plea(NeighbourId neighbour, Anchor anchor, Distance bound, Anchor guide, Pace pace, bool voluntary);
  void on_hail(NeighbourId neighbour, Anchor anchor, const Entry& hail);
  void on_answer(NeighbourId neighbour, Anchor anchor, const Entry& answer);
  // Asks for a new seqno if this router advertises the anchor as nearer than `rival`, and than it is.
  void disclose(Anchor anchor, uint32_t rival);

  // Drops the feasibility distance of an anchor that has long had no route. True if it has none now.
  bool expire(Anchor anchor);
  void forget(Anchor anchor);
  Time poll();

  std::optional<NeighbourId> next_hop(Anchor anchor) const;
  uint32_t metric(Anchor anchor) const;  // through the next hop, or 0 with none
  // A retracted route leaves a trail: packets still go to its last next hop, toward where the router was.
  // That cannot loop, and takes them to where its phones have most likely gone.
  bool has_trail(Anchor anchor) const { return anchor < end() && routes_[anchor].trail; }
  const Hails& hails() const { return hails_; }
  void hurry_loss(Anchor anchor) { routes_.at(anchor).awaited = true; }
  void drop_trails_to(NeighbourId neighbour);
  size_t reachable() const { return reachable_; }
  // A checksum of the ids of those routers.
  uint32_t reach_sum() const { return reach_sum_; }
  // True for a route that has lasted a while.
  bool settled(Anchor anchor) const;
  // Anchors whose routes were lost or are widely sought since the last call, perhaps with repeats.
  std::vector<Anchor> take_missed() { return std::exchange(missed_, {}); }
  std::vector<Anchor> nearest(size_t count) const;
  // The metric of the longest route.
  uint32_t farthest() const;
  std::vector<RouteView> views() const;

 private:
  enum class Run : uint8_t { unnoted, only, one_of_several };  // of its box, in runs_

  struct Route {
    Time since;         // it was gained, or retracted
    Time renewed;       // it took its seqno
    Distance distance;  // the feasibility distance, or a retraction if there is none
    std::optional<NeighbourId> via;
    std::optional<NeighbourId> trail;  // the last next hop, while packets still go there
    bool awaited = false;              // others should hear at once that it has gone
    LinkNumber last_way = 0;           // the last daemon's, until this one has taken another
    bool repaired = false;             // in this seqno, so its metric may be far below the true one
    bool advertised = false;
    bool in_review = false;
    Run run = Run::unnoted;
    uint8_t detour = 0;         // its slot
    uint8_t looks_to_wait = 0;  // before disclose_losses() asks for a seqno again

    bool was_selected() const { return via || !distance.retraction(); }
  };

  // A bound that a neighbour asked this router to beat.
  struct Plea {
    Distance bound;
    Distance strictest;  // of those asked for since; it is taken up once `bound` is met
    Time at;
    Pace pace = Pace::live;
    bool voluntary = false;  // the asker's route works, so no packet may be dropped for its sake
    bool repeated = false;   // it had been made before `at`
    Audience askers = 0;
  };

  enum Step : uint8_t { kAskNeighbours, kAskNearby, kHailNearest, kHailAll, kSteps };

  // This router's own hunt for a feasible route.
  struct Search {
    uint8_t round = 0;    // the next Step, or once the route is retracted the seqno requests made
    uint8_t guesses = 0;  // pleas that followed another router's lead
    bool brief = false;   // it ends without a hail
    Time pleaded;
    Time due;  // never, while it waits for the verdict on a suspect link
  };

  // The pleas for all the missing routers go together.
  struct Pleading {
    Time hailed;
    Time until;  // those that have gone may still be granted
    Time due = kNever;
    Anchor guide = kSelf;  // the first that has answered since
  };

  enum class Task : uint8_t { review, search };
  using Timer = std::tuple<Time, Anchor, Task>;

  Anchor end() const { return routes_.size(); }

  // routes.cpp
  void on_suspicion_changed(NeighbourId neighbour);
  void shun(NeighbourId neighbour);
  void reconsider(NeighbourId neighbour);
  bool feasible(const Offers& offers, Anchor anchor) const;
  template <typename Filter>
  std::optional<NeighbourId> best(Anchor anchor, Filter allowed) const;
  bool fit(NeighbourId neighbour, Anchor anchor) const;
  bool still_there(NeighbourId neighbour, Anchor anchor) const;
  std::optional<NeighbourId> replacement(Anchor anchor) const;
  std::optional<NeighbourId> improvement(Anchor anchor) const;
  bool concerns(NeighbourId neighbour, const Offers& offers, Anchor anchor, Distance before) const;
  void select(Anchor anchor, bool retracted = false);
  void set_next_hop(Anchor anchor, std::optional<NeighbourId> via);
  void install(Anchor anchor, NeighbourId neighbour, const NextHop& hop);
  bool inherit_trail(Anchor anchor);
  void begin_installing();
  void drop_trail(Anchor anchor);
  void advertise(Anchor anchor);
  void publish(Anchor anchor, Pace pace, Audience waiting = kEveryone);
  void retract(Anchor anchor);
  bool leaving(Anchor anchor) const;
  bool leaves_dying_link(Anchor anchor, uint32_t from, uint32_t to) const;
  void consider_review(Anchor anchor);
  void review(Anchor anchor);
  void raise_seqno();

  // repair.cpp
  void starve(Anchor anchor, bool retracted);
  void start_search(Anchor anchor, Duration delay);
  void continue_search(Anchor anchor);
  void give_up(Anchor anchor);
  void look_again();
  void search_nearby(Anchor anchor, Distance bound, uint8_t depth, Pace pace, bool voluntary);
  void wish(Anchor anchor, Distance bound, NeighbourId neighbour, Pace pace);
  bool has_much_shorter(Anchor anchor) const;
  void seek_shorter(Anchor anchor);
  bool loses_packets(NeighbourId neighbour) const;
  void disclose_losses();
  void reclaim_routes(NeighbourId neighbour);
  void ask_for_true_metrics(Anchor anchor);
  std::optional<NeighbourId> way_for_plea(Anchor anchor, bool fit_or_not = false) const;
  std::optional<Pace> grant_pleas(Anchor anchor, Distance& distance, Audience& askers);
  void help(NeighbourId asker, Anchor anchor, Distance bound, Pace pace);
  void pass_on_wish(Anchor anchor);
  void expire_pleas();

  // pleas.cpp
  Time hail(Anchor anchor, bool urgent);
  void hail_nearest();
  Audience hearers_of(NeighbourId neighbour) const;
  void on_lead(Anchor anchor);
  std::optional<NeighbourId> lead(Anchor anchor) const;
  void follow_leads();
  void plead(Anchor anchor, Distance bound, Anchor guide, Pace pace, bool voluntary);

  // detours.cpp
  bool anchored() const;
  void name_onward(Anchor anchor);
  std::vector<Vicinity::Link> good_links(bool even_suspect) const;
  uint8_t slot_of(LinkNumber link, LinkNumber onward) const;
  void set_detours(NeighbourId neighbour, const std::vector<Detour>& ways);
  void open_detours(NeighbourId neighbour);
  void close_detours(NeighbourId neighbour);
  void choose_detour(Anchor anchor);
  Time poll_detours();

  // runs.cpp
  std::span<const Anchor> note_run(Anchor anchor);  // gives all those of its box
  const Offers* offers_ahead(Anchor anchor) const;
  std::optional<Anchor> run_to_follow(std::span<const Anchor> runs) const;
  bool overruled(Anchor run, std::span<const Anchor> runs) const;
  void route_box(uint32_t hardware, std::span<const Anchor> runs);
  void on_run_changed(Anchor anchor);
  void on_offer_came_or_went(Anchor anchor);

  Context& context_;
  babel::Speaker& speaker_;
  const Anchors& anchors_;
  Publisher& publisher_;
  Mesh::Listener& listener_;

  Vicinity vicinity_;
  Hails hails_{context_, publisher_, [this](NeighbourId neighbour) { return hearers_of(neighbour); }};
  std::vector<Detour> detours_;  // from slot 1 on
  bool detours_outdated_ = false;
  ByNeighbour<Offers> offers_;
  std::vector<Route> routes_;
  std::vector<Anchor> runs_;  // the anchors that have been offered, in the order of their ids
  Anchor only_run_ = kSelf;
  size_t reachable_ = 1;
  uint32_t reach_sum_ = mix(context_.id.value);
  boost::unordered_flat_map<Anchor, Search> searches_;
  boost::unordered_flat_map<Anchor, Plea> from_next_hop_;  // met by finding another next hop
  boost::unordered_flat_map<Anchor, Plea> from_others_;    // met through the present one
  std::vector<Anchor> unhailed_;                           // in this turn
  Pleading pleading_;
  AnchorSet given_up_;  // the offers that remain for these are not trusted yet
  Time second_look_at_ = kNever;
  std::vector<Anchor> missed_;
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> timers_;
  Time refresh_at_;
  // A paused neighbour does not notice that this router has started afresh, so a route that is lost this
  // early may have led back here through that neighbour's kernel.
  Time trails_from_;
  Time last_gain_;
  Time calm_until_ = kNever;  // or never, if routes are not being kept calm
  Time expire_at_ = kNever;
  Time disclose_at_;  // needs no wake-up of its own
  bool installing_ = false;
  bool draining_ = false;
};

inline constexpr auto kAnyNeighbour = [](NeighbourId, const Offers&) { return true; };

// The neighbour with the least metric, among those allowed.
template <typename Filter>
std::optional<NeighbourId> Routes::best(Anchor anchor, Filter allowed) const {
  std::optional<NeighbourId> found;
  uint32_t least = babel::kInfinity;
  for (const auto& [neighbour, offers] : offers_) {
    if (offers.metric(anchor) >= least || !allowed(neighbour, offers)) continue;
    least = offers.metric(anchor);
    found = neighbour;
  }
  return found;
}

}  // namespace tidemesh::mesh
