#pragma once

#include <utility>

#include "scenario/district.hpp"
#include "scenario/truth.hpp"

namespace tidemesh::lab {

// The draws and small steps that stories are made of. Only one argument of a call may draw, since compilers
// evaluate arguments in different orders.
class Stage {
 public:
  Stage(Scenario& scenario, Random& random) : scenario_(scenario), random_(random), map_(scenario) {}

 protected:
  using Routers = std::vector<RouterIndex>;

  // Files keep whole milliseconds best.
  Duration between(Duration low, Duration high) { return random_.between(low, high) / 1ms * 1ms; }
  // Up to `most`, and often far less: races need that.
  Duration brief(Duration most) { return between(0s, most / (1 << random_.below(3) * 2)); }

  RouterIndex any_router() { return random_.below(scenario_.routers.size()); }
  Routers some_routers() {
    const RouterIndex centre = any_router();
    return routers_around(scenario_, centre, 1 + random_.below(scenario_.routers.size()));
  }
  RouterIndex beside(RouterIndex router) { return pick(map_.edges(router), random_).to; }
  PhoneIndex any_phone(Duration t) {
    return scenario_.phones.empty() ? newcomer(t / 2, any_router()) : random_.below(scenario_.phones.size());
  }

  void add(Step step) { scenario_.steps.push_back(std::move(step)); }

  PhoneIndex newcomer(Duration t, RouterIndex at) {
    const PhoneIndex phone = scenario_.phones.size();
    scenario_.phones.push_back({.id = phone});
    add({.t = t, .verb = Verb::join, .phone = phone, .to = at});
    return phone;
  }

  void roam(Duration t, PhoneIndex phone, RouterIndex to) {
    add({.t = t,
         .verb = Verb::roam,
         .silent = random_.chance(0.8),
         .phone = phone,
         .to = to,
         .dark = pick(std::array{30ms, 30ms, 5ms, 200ms}, random_)});
  }

  void change(Duration t, Verb verb, const std::vector<LinkIndex>& links) {
    Step step{.t = t, .verb = verb};
    for (const LinkIndex link : links) step.links.push_back({.link = link});
    add(std::move(step));
  }

  // A side keeps to its own addresses for longer than a run lasts, unless it has never heard of the other. So
  // a story that is after duplicates often has its border down from the beginning.
  void part(Duration t, const std::vector<LinkIndex>& border) {
    change(t, Verb::cut, border);
    if (std::exchange(parted_, true) || random_.chance(0.4)) return;
    for (const LinkIndex link : border) scenario_.links[link].up = false;
  }

  void take_down(Duration t, const Routers& routers) {
    using enum Disk;
    add({.t = t, .verb = Verb::kill, .power = random_.chance(0.7), .routers = routers});
    if (random_.chance(0.15)) return;
    add({.t = t + brief(15s),
         .verb = Verb::start,
         .disk = pick(std::array{kept, kept, empty, empty, old, torn, corrupt}, random_),
         .routers = routers});
  }

  Scenario& scenario_;
  Random& random_;
  const Truth map_;  // made before there are steps, and only asked for edges
  bool parted_ = false;
};

}  // namespace tidemesh::lab
