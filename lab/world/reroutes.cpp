#include "world/reroutes.hpp"

#include <algorithm>

namespace tidemesh::lab {
namespace {

// Traffic makes routers notice a failure sooner, and small districts are there to test what happens without.
constexpr size_t kFewestRouters = 100;
constexpr uint32_t kUsualSeries = 20;
// Long enough to open a connection, and to trace its path.
constexpr Duration kLead = 400ms;
constexpr Duration kTail = 400ms;
// Its phone stands still for this long on either side of the fault, and its ends stay joined.
constexpr Duration kCalm = 3s;
// The series of several dead links may meet on one way round, and sampled roams need their part.
constexpr double kPartOfBudget = 0.5;
// In expected attempts: a series from a router starts within this of the fault, and goes twice as far at
// most.
constexpr double kNear = 6;
constexpr int kTries = 8;

class Lookout {
 public:
  Lookout(Plan& plan, ProbeBudget& budget, Random& random)
      : plan_(plan),
        scenario_(plan.scenario),
        budget_(budget),
        random_(random),
        before_(scenario_),
        after_(scenario_),
        faded_(scenario_),
        calm_(scenario_),
        visitors_(scenario_.routers.size()) {
    for (PhoneIndex phone = 0; phone < scenario_.phones.size(); ++phone) {
      if (plan.present(phone, -1s)) visitors_[scenario_.phones[phone].at].push_back(phone);
    }
    for (const Step& step : scenario_.steps) {
      if (step.to != kNone) visitors_[step.to].push_back(step.phone);
    }
  }

  void watch_faults(uint32_t series) {
    while ((t_ = after_.next_change()) <= scenario_.length) {
      before_.advance(t_ - 1us);
      after_.advance(t_);
      faded_.advance(t_ + kLongestFade);
      calm_.advance(t_ + kCalm);
      std::vector<RouterIndex> beside;
      for (LinkIndex link = 0; link < scenario_.links.size(); ++link) {
        if (dies(link)) std::ranges::copy(scenario_.links[link].ends, std::back_inserter(beside));
      }
      if (!beside.empty() && t_ >= kLead) watch_fault(beside, series);
    }
  }

 private:
  bool dies(LinkIndex link) const {
    return before_.usable(link) && !after_.usable(link) && !faded_.usable(link);
  }

  // Up to half of the series are to and from the internet, but many faults are on no phone's way there.
  void watch_fault(std::span<const RouterIndex> beside, uint32_t wanted) {
    const size_t routers = scenario_.routers.size();
    uint32_t series = 2 * watch(ways_from_uplinks(before_, routers), true, wanted / 4);
    const Ways around(before_, routers, beside, kNear);
    for (uint32_t tries = 0; tries < kTries * wanted && series < wanted; ++tries) {
      const RouterIndex source = around.reached()[random_.below(around.reached().size())];
      series += watch(Ways(before_, routers, {&source, 1}, 2 * kNear), false, 1);
    }
  }

  // Returns how many phones it found behind the fault.
  uint32_t watch(const Ways& ways, bool internet, uint32_t wanted) {
    std::vector<RouterIndex> behind;
    std::ranges::copy_if(ways.reached(), std::back_inserter(behind), [&](RouterIndex router) {
      return std::ranges::any_of(ways.to(router), [&](Hop hop) { return dies(hop.link); }) &&
             calm_.together(ways.source_of(router), router);
    });
    uint32_t found = 0;
    for (uint32_t tries = 0; !behind.empty() && tries < kTries * wanted && found < wanted; ++tries) {
      const RouterIndex router = behind[random_.below(behind.size())];
      const PhoneIndex phone = someone_still(router);
      ProbeBudget::Load load{ways.to(router), t_ - kLead, t_ + kTail, 1.0s / kCloseInterval};
      if (internet) std::ranges::copy(reversed(load.way), std::back_inserter(load.way));
      if (phone == kNone || !budget_.affords(load, kPartOfBudget)) continue;
      budget_.spend(load);
      plan_.scripts[phone].vigils.push_back(
          {load.from, load.until, Series::Kind::reroute, internet ? kNone : ways.source_of(router)});
      ++found;
    }
    return found;
  }

  PhoneIndex someone_still(RouterIndex router) {
    const std::vector<PhoneIndex>& visitors = visitors_[router];
    const auto soon = [&](uint32_t move) { return abs(scenario_.steps[move].t - t_) < kCalm; };
    const auto under_way = [&](const Plan::Vigil& vigil) { return vigil.from <= t_ && t_ <= vigil.until; };
    for (int tries = 0; tries < kTries && !visitors.empty(); ++tries) {
      const PhoneIndex phone = visitors[random_.below(visitors.size())];
      const Plan::Script& script = plan_.scripts[phone];
      if (plan_.present(phone, t_) && plan_.keeper(phone, t_) == router &&
          std::ranges::none_of(script.moves, soon) && std::ranges::none_of(script.vigils, under_way))
        return phone;
    }
    return kNone;
  }

  Plan& plan_;
  const Scenario& scenario_;
  ProbeBudget& budget_;
  Random& random_;
  Duration t_{};  // of the fault in hand
  Truth before_;
  Truth after_;
  Truth faded_;  // when a fade would be over
  Truth calm_;
  std::vector<std::vector<PhoneIndex>> visitors_;  // by router, at any time
};

}  // namespace

void plan_reroutes(Plan& plan, ProbeBudget& budget, Random random) {
  const uint32_t series =
      plan.options.reroute_probes.value_or(plan.scenario.routers.size() < kFewestRouters ? 0 : kUsualSeries);
  if (plan.faults && series > 0) Lookout(plan, budget, random).watch_faults(series);
}

}  // namespace tidemesh::lab
