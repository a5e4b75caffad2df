#pragma once

#include <functional>
#include <map>
#include <set>

#include "base/random.hpp"
#include "scenario/truth.hpp"

namespace tidemesh::lab {

// Writes the phones' part of a generated scenario, by playing it in order of time. Every phone that is
// present roams each 2 to 5 minutes, and a workload adds its own moves with at().
class Crowd {
 public:
  // `scenario` has its routers, links and length.
  Crowd(Scenario& scenario, Random& random);

  // Where a phone is likely to be found. The busiest router gets seven times the mean.
  RouterIndex usual_place();
  PhoneIndex add_resident(RouterIndex router, bool departed = false);
  // A resident that roams every 2 to 5 s, and only among `area`, which is in rising order.
  PhoneIndex add_walker(RouterIndex router, const std::vector<RouterIndex>& area);
  // It never roams to one.
  void keep_from_uplinks(PhoneIndex phone) { kept_from_uplinks_.insert(phone); }
  void at(Duration t, std::function<void()> action);
  // Plays everything, and leaves the steps in the scenario.
  void play();

  // These are for actions, and happen at now(). Those that cannot be done do nothing.
  Duration now() const { return now_; }
  RouterIndex place_of(PhoneIndex phone) const { return places_[phone]; }
  // kNone if there is none.
  PhoneIndex someone();
  PhoneIndex someone_at(RouterIndex router);
  void arrive(RouterIndex router);
  void join(PhoneIndex phone, RouterIndex router);
  void leave(PhoneIndex phone, bool release);
  // One or two hops, or for one in a hundred anywhere. If it may hover, one in twenty goes back and forth.
  void roam(PhoneIndex phone, bool may_hover = true);
  void flow(PhoneIndex phone, PhoneIndex peer, Duration length);
  // Any step for routers or links, or a phone's traffic. The phones of a router that loses power soon move
  // on.
  void happen(Step step);

 private:
  struct Choice {
    std::vector<RouterIndex> routers;
    std::vector<double> sums;  // of their weights

    void add(RouterIndex router, double weight);
    RouterIndex draw(Random& random) const;
  };

  void find_reach(const Truth& truth);
  double weigh(const std::vector<double>& appeal, double strength);
  PhoneIndex add_phone(RouterIndex router, bool departed);
  void walk(PhoneIndex phone, const std::vector<RouterIndex>& area);
  void wander(PhoneIndex phone, Duration wait);
  void move(PhoneIndex phone, RouterIndex to);
  void hover(PhoneIndex phone, RouterIndex from, RouterIndex to, uint64_t moves);
  void put(PhoneIndex phone, RouterIndex router);

  Scenario& scenario_;
  Random& random_;
  Duration now_{};
  std::multimap<Duration, std::function<void()>> agenda_;
  std::vector<std::vector<std::pair<RouterIndex, double>>> reach_;  // one or two hops away, and how likely
  std::vector<Choice> next_;
  Choice usual_;
  std::set<PhoneIndex> kept_from_uplinks_;
  std::vector<bool> powered_;
  std::vector<RouterIndex> places_;
  std::vector<Duration> moved_;
  std::vector<std::vector<PhoneIndex>> stations_;
};

}  // namespace tidemesh::lab
