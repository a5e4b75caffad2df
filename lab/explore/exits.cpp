#include "explore/exits.hpp"

#include <algorithm>

#include "explore/stage.hpp"

namespace tidemesh::lab {
namespace {

class Exits : Stage {
 public:
  using Stage::Stage;

  void tell() {
    // Long enough for a lost border's connections to be ended.
    if (random_.chance(0.3)) scenario_.length = std::max<Duration>(scenario_.length, 70s);
    for (uint64_t more = 1 + random_.below(3); more > 0; --more)
      scenario_.routers[any_router()].uplink = true;
    std::ranges::copy_if(all_routers(scenario_), std::back_inserter(borders_),
                         [this](RouterIndex router) { return scenario_.routers[router].uplink; });
    for (uint64_t count = 1 + random_.below(4); count > 0; --count) connect(brief(scenario_.length / 2));
    using E = Exits;
    static constexpr std::array kFaults{&E::lose_provider,  &E::lose_provider, &E::lose_border,
                                        &E::restart_border, &E::pause_border,  &E::cut_off_border};
    for (uint64_t count = random_.below(4); count > 0; --count) {
      const Duration t = between(1s, scenario_.length / 2);
      (this->*pick(kFaults, random_))(t, Routers{pick(borders_, random_)});
    }
  }

 private:
  // Often close to the time for which connections must wait.
  Duration outage() { return random_.chance(0.5) ? 1ms + brief(15s) : between(25s, 55s); }

  void connect(Duration t) {
    const PhoneIndex phone = any_phone(t);
    const auto joins = [&](const Step& step) { return step.verb == Verb::join && step.phone == phone; };
    if (scenario_.phones[phone].at == kNone) t = std::max(t, std::ranges::find_if(scenario_.steps, joins)->t);
    const Duration length = random_.chance(0.7) ? scenario_.length : between(1s, 20s);
    if (random_.chance(0.3)) {
      add({.t = t, .verb = Verb::download, .phone = phone, .length = length});
    } else {
      add({.t = t, .verb = Verb::flow, .phone = phone, .pps = 20, .length = length});
    }
    if (random_.chance(0.7)) travel(t, phone);
  }

  // Now and then the router that it leaves dies, or the one that it comes to restarts.
  void travel(Duration t, PhoneIndex phone) {
    for (RouterIndex at = any_router(); (t += 100ms + brief(15s)) < scenario_.length;) {
      if (random_.chance(0.04)) take_down(t - 50ms + brief(200ms), {at});
      roam(t, phone, at = random_.chance(0.7) ? beside(at) : any_router());
      if (random_.chance(0.04)) add({.t = t + brief(2s), .verb = Verb::restart, .routers = {at}});
    }
  }

  void lose_provider(Duration t, const Routers& border) {
    for (uint64_t outages = 1 + random_.below(2); outages > 0; --outages, t += brief(10s)) {
      add({.t = t, .verb = Verb::provider, .up = false, .routers = border});
      add({.t = t += outage(), .verb = Verb::provider, .routers = border});
    }
  }

  void lose_border(Duration t, const Routers& border) {
    add({.t = t, .verb = Verb::kill, .power = random_.chance(0.6), .routers = border});
    add({.t = t + outage(), .verb = Verb::start, .routers = border});
  }

  void restart_border(Duration t, const Routers& border) {
    add({.t = t, .verb = Verb::restart, .routers = border});
  }

  void pause_border(Duration t, const Routers& border) {
    add({.t = t, .verb = Verb::pause, .routers = border});
    add({.t = t + outage(), .verb = Verb::resume, .routers = border});
  }

  void cut_off_border(Duration t, const Routers& border) {
    const Routers side =
        routers_around(scenario_, border[0], 1 + random_.below(scenario_.routers.size() - 1));
    change(t, Verb::cut, border_of(scenario_, side));
    change(t + outage(), Verb::mend, border_of(scenario_, side));
  }

  Routers borders_;
};

}  // namespace

void tell_exits(Scenario& scenario, Random& random) { Exits(scenario, random).tell(); }

void mislead_routers(Scenario& scenario, Random random) {
  for (uint64_t count = random.below(4); count > 0; --count)
    scenario.steps.push_back({.t = 1ms * random.below(scenario.length / 1ms),
                              .verb = Verb::mislead,
                              .routers = all_routers(scenario)});
}

}  // namespace tidemesh::lab
