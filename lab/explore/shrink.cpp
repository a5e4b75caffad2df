#include "explore/shrink.hpp"

#include <algorithm>
#include <bit>

#include "scenario/tidy.hpp"
#include "scenario/truth.hpp"

namespace tidemesh::lab {
namespace {

// Numbers from `first` up to `last` go, and those above close up.
struct Gap {
  uint32_t first;
  uint32_t last;

  bool holds(uint32_t index) const { return index >= first && index < last; }
  void close(uint32_t& index) const {
    if (index != kNone && index >= last) index -= last - first;
  }
  template <class Items>
  void cut(Items& items) const {
    items.erase(items.begin() + first, items.begin() + last);
  }
};

void drop_steps(Scenario& scenario, Gap gap) { gap.cut(scenario.steps); }

void drop_phones(Scenario& scenario, Gap gap) {
  for (PhoneIndex phone = gap.first; phone < gap.last; ++phone) scenario.phones[phone].at = kNone;
  std::erase_if(scenario.steps, [&](const Step& step) { return gap.holds(step.phone); });
}

void drop_links(Scenario& scenario, Gap gap) {
  gap.cut(scenario.links);
  for (Step& step : scenario.steps) {
    std::erase_if(step.links, [&](const LinkChange& change) { return gap.holds(change.link); });
    for (LinkChange& change : step.links) gap.close(change.link);
  }
}

void drop_routers(Scenario& scenario, Gap gap) {
  if (gap.last - gap.first == scenario.routers.size()) ++gap.first;
  gap.cut(scenario.routers);
  for (LinkIndex link = scenario.links.size(); link-- > 0;) {
    auto& [a, b] = scenario.links[link].ends;
    const bool dangling = gap.holds(a) || gap.holds(b);
    gap.close(a);
    gap.close(b);
    if (dangling) drop_links(scenario, {link, link + 1});
  }
  for (PhoneSpec& phone : scenario.phones) {
    if (gap.holds(phone.at)) phone.at = kNone;
    gap.close(phone.at);
  }
  std::erase_if(scenario.steps, [&](const Step& step) { return gap.holds(step.to); });
  for (Step& step : scenario.steps) {
    gap.close(step.to);
    std::erase_if(step.routers, [&](RouterIndex router) { return gap.holds(router); });
    for (RouterIndex& router : step.routers) gap.close(router);
  }
}

constexpr auto kEasings = std::to_array<void (*)(Scenario&)>({
    [](Scenario& s) { s.length = std::chrono::floor<Seconds>(s.steps.empty() ? 0s : s.steps.back().t) + 1s; },
    [](Scenario& s) { s.ipv6.reset(); },
    [](Scenario& s) { s.channel_kbps.reset(); },
    [](Scenario& s) { s.lease = 1h; },
    [](Scenario& s) {
      for (PhoneSpec& phone : s.phones) phone.make = Make::plain;
    },
    [](Scenario& s) {
      for (LinkSpec& link : s.links) link = {.ends = link.ends, .up = link.up};
    },
    [](Scenario& s) {
      for (RouterSpec& router : s.routers)
        router = {.id = router.id, .uplink = router.uplink, .up = router.up};
    },
});

// Routers that have never met a border lose its connections for a reason of their own.
bool has_strangers_to_a_nat(const Scenario& scenario) {
  if (!scenario.nat) return false;
  const Truth truth(scenario);
  std::vector<RouterIndex> running = all_routers(scenario);
  std::erase_if(running, [&](RouterIndex router) { return !truth.running(router); });
  return !running.empty() && truth.members(running.front()).size() < running.size();
}

class Shrinker {
 public:
  Shrinker(Scenario scenario, const std::function<bool(const Scenario&)>& fails, size_t tries)
      : best_(std::move(scenario)), fails_(fails), tries_left_(tries) {}

  Scenario run() {
    for (size_t before = SIZE_MAX; size() < before;) {
      before = size();
      thin(&Scenario::steps, drop_steps);
      thin(&Scenario::phones, drop_phones);
      for (const auto& ease : kEasings) attempt(ease);
      thin(&Scenario::routers, drop_routers);
      thin(&Scenario::links, drop_links);
    }
    return std::move(best_);
  }

 private:
  size_t size() const {
    return best_.steps.size() + best_.phones.size() + best_.routers.size() + best_.links.size();
  }

  template <class Change>
  void attempt(const Change& change) {
    if (tries_left_ == 0) return;
    Scenario candidate = best_;
    change(candidate);
    candidate = tidy(std::move(candidate));
    if (has_strangers_to_a_nat(candidate) && !has_strangers_to_a_nat(best_)) return;
    --tries_left_;
    if (fails_(candidate)) best_ = std::move(candidate);
  }

  // Tries ever smaller runs of items, from the back.
  template <class Items>
  void thin(Items Scenario::*items, void (*drop)(Scenario&, Gap)) {
    for (uint32_t run = std::bit_floor((best_.*items).size()); run > 0; run /= 2) {
      for (uint32_t last = UINT32_MAX; (last = std::min<size_t>(last, (best_.*items).size())) > 0;) {
        const uint32_t first = last - std::min(last, run);
        attempt([&](Scenario& scenario) { drop(scenario, {first, last}); });
        last = first;
      }
    }
  }

  Scenario best_;
  const std::function<bool(const Scenario&)>& fails_;
  size_t tries_left_;
};

}  // namespace

Scenario shrink(Scenario scenario, const std::function<bool(const Scenario&)>& fails, size_t tries) {
  return Shrinker(std::move(scenario), fails, tries).run();
}

}  // namespace tidemesh::lab
