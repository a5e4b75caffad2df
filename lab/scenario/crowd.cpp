#include "scenario/crowd.hpp"

#include <algorithm>

#include "scenario/district.hpp"

namespace tidemesh::lab {
namespace {

constexpr double kBusiestOverMean = 7;
constexpr double kTwoHopWeight = 0.2;
constexpr int kAttempts = 20;

// Squares and promenades draw people to the routers near them.
std::vector<double> draw_appeal(const Scenario& scenario, Random& random) {
  std::vector<double> appeal(scenario.routers.size());
  for (size_t spot = 0; spot <= appeal.size() / 100; ++spot) {
    const RouterSpec centre = pick(scenario.routers, random);
    for (size_t index = 0; index < appeal.size(); ++index) {
      const double away = metres_between(centre, scenario.routers[index]) / 70;
      appeal[index] = std::max(appeal[index], uniform(random, 0.5, 1) / (1 + away * away * away));
    }
  }
  return appeal;
}

}  // namespace

void Crowd::Choice::add(RouterIndex router, double weight) {
  routers.push_back(router);
  sums.push_back(weight + (sums.empty() ? 0 : sums.back()));
}

RouterIndex Crowd::Choice::draw(Random& random) const {
  return routers[std::ranges::lower_bound(sums, random.fraction() * sums.back()) - sums.begin()];
}

Crowd::Crowd(Scenario& scenario, Random& random)
    : scenario_(scenario),
      random_(random),
      powered_(scenario.routers.size(), true),
      stations_(scenario.routers.size()) {
  find_reach(Truth(scenario));
  const std::vector<double> appeal = draw_appeal(scenario, random);
  double strength = 0.25;
  while (weigh(appeal, strength) < kBusiestOverMean && strength < 30) strength *= 1.05;
}

void Crowd::find_reach(const Truth& truth) {
  for (RouterIndex from = 0; from < powered_.size(); ++from) {
    std::map<RouterIndex, double> near;
    for (const Truth::Edge& first : truth.edges(from)) {
      near[first.to] = 1;
      for (const Truth::Edge& second : truth.edges(first.to)) near.emplace(second.to, kTwoHopWeight);
    }
    near.erase(from);
    if (near.empty()) near[from] = 1;
    reach_.emplace_back(near.begin(), near.end());
  }
}

// The walk is reversible, so phones placed by `usual_` stay so spread however long they roam.
// Returns the busiest router's share over the mean.
double Crowd::weigh(const std::vector<double>& appeal, double strength) {
  const auto weight = [&](RouterIndex router) { return 1 + strength * appeal[router]; };
  next_.assign(reach_.size(), {});
  usual_ = {};
  double busiest = 0;
  for (RouterIndex from = 0; from < reach_.size(); ++from) {
    for (const auto& [to, nearness] : reach_[from]) next_[from].add(to, nearness * weight(to));
    const double share = weight(from) * next_[from].sums.back();
    usual_.add(from, share);
    busiest = std::max(busiest, share);
  }
  return busiest * reach_.size() / usual_.sums.back();
}

RouterIndex Crowd::usual_place() { return usual_.draw(random_); }

PhoneIndex Crowd::add_phone(RouterIndex router, bool departed) {
  const auto phone = static_cast<PhoneIndex>(places_.size());
  scenario_.phones.push_back({.id = phone, .at = router, .departed = departed});
  places_.push_back(kNone);
  moved_.push_back(-1s);
  if (router != kNone && !departed) put(phone, router);
  return phone;
}

PhoneIndex Crowd::add_walker(RouterIndex router, const std::vector<RouterIndex>& area) {
  const PhoneIndex phone = add_phone(router, false);
  walk(phone, area);
  return phone;
}

void Crowd::walk(PhoneIndex phone, const std::vector<RouterIndex>& area) {
  at(now_ + random_.between(2s, 5s), [=, this] {
    for (int attempt = 0; attempt < kAttempts; ++attempt) {
      const RouterIndex to = next_[places_[phone]].draw(random_);
      if (to == places_[phone] || !powered_[to] || !std::ranges::binary_search(area, to)) continue;
      move(phone, to);
      break;
    }
    walk(phone, area);
  });
}

PhoneIndex Crowd::add_resident(RouterIndex router, bool departed) {
  const PhoneIndex phone = add_phone(router, departed);
  if (places_[phone] == kNone) return phone;
  // Time 0 falls more often in a long stay than in a short one.
  Duration stay;
  do stay = random_.between(120s, 300s);
  while (random_.between(0s, 300s) > stay);
  wander(phone, random_.between(0s, stay));
  return phone;
}

void Crowd::at(Duration t, std::function<void()> action) {
  if (t < scenario_.length)
    agenda_.emplace(std::chrono::ceil<std::chrono::milliseconds>(t), std::move(action));
}

void Crowd::play() {
  while (!agenda_.empty()) {
    const auto next = agenda_.extract(agenda_.begin());
    now_ = std::max(now_, next.key());
    next.mapped()();
  }
}

PhoneIndex Crowd::someone() {
  for (int attempt = 0; attempt < kAttempts && !places_.empty(); ++attempt) {
    const PhoneIndex phone = random_.below(places_.size());
    if (places_[phone] != kNone) return phone;
  }
  return kNone;
}

PhoneIndex Crowd::someone_at(RouterIndex router) {
  return stations_[router].empty() ? kNone : pick(stations_[router], random_);
}

void Crowd::arrive(RouterIndex router) {
  for (int attempt = 0; attempt < kAttempts && !powered_[router]; ++attempt)
    router = next_[router].draw(random_);
  const PhoneIndex phone = add_resident(kNone);
  join(phone, router);
  wander(phone, random_.between(120s, 300s));
}

void Crowd::join(PhoneIndex phone, RouterIndex router) {
  if (places_[phone] != kNone) return;
  put(phone, router);
  scenario_.steps.push_back({.t = now_, .verb = Verb::join, .phone = phone, .to = router});
}

void Crowd::leave(PhoneIndex phone, bool release) {
  if (places_[phone] == kNone) return;
  put(phone, kNone);
  scenario_.steps.push_back({.t = now_, .verb = Verb::leave, .release = release, .phone = phone});
}

void Crowd::roam(PhoneIndex phone, bool may_hover) {
  const RouterIndex from = places_[phone];
  if (from == kNone) return;
  const bool far = random_.chance(0.01);
  for (int attempt = 0; attempt < kAttempts; ++attempt) {
    const RouterIndex to = far ? usual_place() : next_[from].draw(random_);
    if (to == from || !powered_[to]) continue;
    if (scenario_.routers[to].uplink && kept_from_uplinks_.contains(phone)) continue;
    move(phone, to);
    if (may_hover && !far && random_.chance(0.05)) hover(phone, to, from, 1 + random_.below(3));
    return;
  }
}

void Crowd::flow(PhoneIndex phone, PhoneIndex peer, Duration length) {
  if (phone == kNone || phone == peer) return;
  scenario_.steps.push_back({.t = now_, .verb = Verb::flow, .phone = phone, .peer = peer, .length = length});
}

void Crowd::happen(Step step) {
  step.t = now_;
  for (const RouterIndex router : step.routers) {
    if (step.verb == Verb::start) powered_[router] = true;
    if (step.verb != Verb::kill) continue;
    powered_[router] = false;
    if (!step.power) continue;
    for (const PhoneIndex phone : stations_[router]) {
      at(now_ + random_.between(300ms, 5s), [this, phone, router] {
        if (places_[phone] == router) roam(phone, false);
      });
    }
  }
  scenario_.steps.push_back(std::move(step));
}

void Crowd::wander(PhoneIndex phone, Duration wait) {
  at(now_ + wait, [this, phone] {
    roam(phone);
    wander(phone, random_.between(120s, 300s));
  });
}

void Crowd::move(PhoneIndex phone, RouterIndex to) {
  const Step step{.t = now_, .verb = Verb::roam, .phone = phone, .to = to};
  if (now_ - moved_[phone] <= step.dark) return;  // it has not finished its last move
  put(phone, to);
  moved_[phone] = now_;
  scenario_.steps.push_back(step);
}

void Crowd::hover(PhoneIndex phone, RouterIndex from, RouterIndex to, uint64_t moves) {
  at(now_ + random_.between(100ms, 3s), [=, this] {
    if (places_[phone] != from || !powered_[to]) return;
    move(phone, to);
    if (moves > 1) hover(phone, to, from, moves - 1);
  });
}

void Crowd::put(PhoneIndex phone, RouterIndex router) {
  if (places_[phone] != kNone) std::erase(stations_[places_[phone]], phone);
  if (router != kNone) stations_[router].push_back(phone);
  places_[phone] = router;
}

}  // namespace tidemesh::lab
