#include "scenario/generate.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <utility>

#include "babel/speaker.hpp"
#include "core/settings.hpp"
#include "scenario/city.hpp"
#include "scenario/crowd.hpp"
#include "scenario/district.hpp"
#include "scenario/words.hpp"

namespace tidemesh::lab {
namespace {

// Rates and counts are stated for this district, and scale with the one asked for.
constexpr double kFullRouters = 1200;
constexpr double kFullPhones = 60000;

Step link_step(Verb verb, const std::vector<LinkIndex>& links) {
  Step step{.verb = verb};
  for (const LinkIndex link : links) step.links.push_back({.link = link});
  return step;
}

// A fade is a short cut. None overlaps another cut of its link, which its end would mend.
void add_fades(Scenario& scenario, size_t count) {
  std::vector<std::vector<std::pair<Duration, Duration>>> cuts(scenario.links.size());
  for (const Step& step : scenario.steps) {
    for (const LinkChange& change : step.links) {
      if (step.verb == Verb::cut) cuts[change.link].emplace_back(step.t, scenario.length);
      if (step.verb == Verb::mend) cuts[change.link].back().second = step.t;
    }
  }
  Random random(mix(scenario.seed));
  for (size_t i = 0; i < count && scenario.length > kLongestFade; ++i) {
    const LinkIndex link = random.below(cuts.size());
    const Duration from = Duration(1ms) * random.below((scenario.length - kLongestFade) / 1ms);
    const Duration to = from + 20ms + Duration(1ms) * random.below((kLongestFade - 19ms) / 1ms);
    if (std::ranges::any_of(cuts[link],
                            [&](const auto& cut) { return cut.first <= to && from <= cut.second; }))
      continue;
    cuts[link].emplace_back(from, to);
    scenario.steps.push_back({.t = from, .verb = Verb::cut, .links = {{link}}});
    scenario.steps.push_back({.t = to, .verb = Verb::mend, .links = {{link}}});
  }
}

// They are evenly spaced, and go round the routers that nothing else befalls.
void add_restarts(Scenario& scenario, uint32_t count) {
  std::vector<RouterIndex> spared = all_routers(scenario);
  for (const Step& step : scenario.steps) {
    for (const RouterIndex router : step.routers) std::erase(spared, router);
  }
  Random random(mix(scenario.seed + 1));
  for (uint32_t i = 0; i < count && !spared.empty(); ++i) {
    const size_t turn = i % spared.size();
    if (i == turn) std::swap(spared[turn], spared[turn + random.below(spared.size() - turn)]);
    const Duration t = std::chrono::floor<std::chrono::milliseconds>((scenario.length - kRestartGap) *
                                                                     (i + 1) / (count + 1));
    const bool clean = i % 2 == 0;
    scenario.steps.push_back(
        {.t = t, .verb = Verb::kill, .clean = clean, .power = false, .routers = {spared[turn]}});
    scenario.steps.push_back(
        {.t = t + kRestartGap, .verb = Verb::start, .clean = clean, .routers = {spared[turn]}});
  }
}

void slow_down(Scenario& scenario, double factor) {
  scenario.steps.insert(scenario.steps.begin(),
                        {.verb = Verb::slow, .factor = factor, .routers = all_routers(scenario)});
}

// The uplinks become ordinary routers, each with a wire to a new one that no phone visits. Returns the wires.
std::vector<LinkIndex> wire_to_one_border(Scenario& scenario) {
  const RouterIndex border = scenario.routers.size();
  std::vector<LinkIndex> wires;
  for (RouterIndex router = 0; router < border; ++router) {
    if (!std::exchange(scenario.routers[router].uplink, false)) continue;
    scenario.routers[router].provider_kbps.reset();
    wires.push_back(scenario.links.size());
    scenario.links.push_back({.ends = {router, border}, .kbps = 100'000, .jitter = 0ms});
  }
  // A router of the lab has one mesh interface.
  if (wires.size() > babel::kMaxNeighboursOnInterface)
    throw BadInput(fmt::format("--wired takes {} uplinks at most, and this district has {}",
                               babel::kMaxNeighboursOnInterface, wires.size()));
  const auto [west, east] = std::ranges::minmax(scenario.routers, {}, &RouterSpec::x);
  const double inland = std::ranges::max(scenario.routers, {}, &RouterSpec::y).y + 100;
  scenario.routers.push_back({.id = border, .x = (west.x + east.x) / 2, .y = inland, .uplink = true});
  return wires;
}

void rate_providers(Scenario& scenario, const std::vector<uint32_t>& rates) {
  for (size_t turn = 0; RouterSpec & router : scenario.routers) {
    if (router.uplink && !rates.empty()) router.provider_kbps = rates[turn++ % rates.size()];
  }
}

class Workloads {
 public:
  Workloads(Scenario& scenario, const GenerateOptions& options, uint32_t phones, Random& random)
      : scenario_(scenario),
        options_(options),
        random_(random),
        graph_(scenario),
        crowd_(scenario, random),
        routers_(scenario.routers.size()),
        phones_(phones),
        terminal_(find_terminal()) {}

  void play(void (Workloads::*workload)()) {
    (this->*workload)();
    while (scenario_.phones.size() < phones_) crowd_.add_resident(crowd_.usual_place());
    for (uint32_t i = 0; i < options_.departed; ++i) crowd_.add_resident(random_.below(routers_), true);
    crowd_.play();
    add_fades(scenario_, fades_);
    if (options_.wired) cut_some(wire_to_one_border(scenario_));
    rate_providers(scenario_, options_.provider_kbps);
    add_restarts(scenario_, options_.restarts);
    if (options_.slow) slow_down(scenario_, *options_.slow);
    std::ranges::stable_sort(scenario_.steps, {}, &Step::t);
  }

  void day() {
    const Duration end = scenario_.length;
    const auto comings = static_cast<size_t>(30 * to_seconds(end) * phones_ / kFullPhones);
    spread(comings, 0s, end, [this] { crowd_.arrive(crowd_.usual_place()); });
    spread(comings, 0s, end, [this] {
      if (const PhoneIndex phone = crowd_.someone(); phone != kNone) crowd_.leave(phone, random_.chance(0.1));
    });
    upset_links(static_cast<size_t>(1.5 * to_seconds(end) * routers_ / kFullRouters) + 1);
    upset_routers(from_seconds(std::min(20.0, 5 * kFullRouters / routers_)));
    long_flows(0s, end);
    fades_ = static_cast<size_t>(10 * to_seconds(end) * routers_ / kFullRouters) + 1;
  }

  void ferry() { unload(10s, 40s); }

  void rush() {
    ferry();
    std::map<RouterIndex, std::vector<RouterIndex>> areas;
    for (RouterIndex router = 0; router < routers_; ++router) {
      // At the uplink itself a download would cross no link.
      const RouterIndex uplink = graph_.nearest_uplink(router);
      if (uplink != kNone && uplink != router) areas[uplink].push_back(router);
    }
    for (const auto& [uplink, area] : areas) {
      for (uint32_t i = 0; i < 4 * options_.load; ++i) {
        const RouterIndex place = pick(area, random_);
        const Duration t = Duration(1ms) * random_.below(2000);
        const Duration length = scenario_.length - t;
        schedule(t, {.verb = Verb::download, .phone = crowd_.add_walker(place, area), .length = length});
        if (i % 2 == 0)
          schedule(t, {.verb = Verb::flow, .phone = crowd_.add_resident(place), .length = length});
      }
    }
  }

  // Of the phones that download, one in 50 has 32 connections at once. For each 25, one more phone uploads.
  void crowd() {
    const std::vector<PhoneIndex> passengers = unload(10s, 40s);
    const size_t downloaders = (passengers.size() + 29) / 30;
    const size_t busy = downloaders + (downloaders + 24) / 25;
    for (size_t chosen = 0; const PhoneIndex phone : passengers) {
      if (chosen == busy) break;
      // At an uplink itself a transfer would cross no link.
      if (scenario_.routers[crowd_.place_of(phone)].uplink) continue;
      crowd_.keep_from_uplinks(phone);
      const Verb verb = chosen < downloaders ? Verb::download : Verb::upload;
      const int at_once = verb == Verb::download && chosen % 50 == 1 ? 32 : 1;
      const Duration t = Duration(1ms) * random_.below(1000);
      for (int i = 0; i < at_once; ++i) keep_transferring(t, verb, phone);
      ++chosen;
    }
  }

  void arrivals() {
    spread(phones_ / 3, 10s, 40s, [this] { crowd_.arrive(pick(terminal_, random_)); });
  }

  void split() { divide(10s, 10s + from_seconds(options_.cut_seconds), 20s, phones_ / 4); }

  void churn() {
    const double peak = options_.peak_rate.value_or(phones_ / 5.0);
    const double end = to_seconds(scenario_.length);
    // The rate climbs for two thirds of the run and holds for a sixth. The rest shows whether the mesh
    // recovers.
    double due = 0;
    size_t turn = 0;
    for (Duration t = 0s; phones_ > 0 && to_seconds(t) < end * 5 / 6; t += 1ms) {
      due += peak * std::min(1.0, to_seconds(t) * 1.5 / end) / 1000;
      for (; turn < static_cast<size_t>(due); ++turn) {
        crowd_.at(t, [this, phone = turn % phones_] { crowd_.roam(phone, false); });
      }
    }
  }

  void storm() {
    ferry();
    schedule(25s, link_step(Verb::cut, find_cut(scenario_, options_.split_share, 1)));
    std::vector<RouterIndex> lost;
    while (lost.size() < std::max<size_t>(1, routers_ / 20)) {
      const bool at_terminal = lost.size() % 10 == 0;
      const RouterIndex router = at_terminal ? pick(terminal_, random_) : random_.below(routers_);
      if (std::ranges::count(lost, router) != 0) continue;
      const Duration t = random_.between(24s, 26s);
      if (lost.size() % 2 == 0) send_one_away(t - random_.between(31ms, 130ms), router);
      watch_router(t, router);
      schedule(t, {.verb = Verb::kill, .routers = {router}});
      lost.push_back(router);
    }
    long_flows(5s, scenario_.length);
    storm_ = true;
  }

  void demo() {
    unload(3s, 18s);
    watch_router(10s, terminal_[1]);
    schedule(10s, {.verb = Verb::kill, .routers = {terminal_[1]}});
    schedule(18s, {.verb = Verb::start, .routers = {terminal_[1]}});
    divide(28s, 42s, 12s, phones_ / 5);
    for (Duration t = 32s; t < 39s; t += 500ms) clash(t);
    long_flows(1s, scenario_.length);
  }

 private:
  // A storm takes a quarter of the wires, and never the last.
  void cut_some(std::vector<LinkIndex> wires) {
    for (size_t left = storm_ ? (wires.size() + 2) / 4 : 0; left > 0; --left) {
      const LinkIndex wire = pick(wires, random_);
      const Duration t = 24s + Duration(1ms) * random_.below(2000);
      if (t < scenario_.length) scenario_.steps.push_back({.t = t, .verb = Verb::cut, .links = {{wire}}});
      std::erase(wires, wire);
    }
  }

  // A new phone comes to one side of the split, and then a phone that still remembers its address to the
  // other.
  void clash(Duration t) {
    const std::vector<LinkIndex> cut = find_cut(scenario_, options_.split_share, options_.heal_links);
    if (cut.empty()) return;
    const std::array<RouterIndex, 2> ends = scenario_.links[pick(cut, random_)].ends;
    crowd_.at(t, [=, this] {
      crowd_.arrive(ends[0]);
      crowd_.at(t + 1s, [=, this, first = scenario_.steps.back().phone] {
        crowd_.arrive(ends[1]);
        scenario_.steps.back().address_of = first;
      });
    });
  }

  // The routers round a spot on the waterfront: one in twenty, nearest first.
  std::vector<RouterIndex> find_terminal() {
    const auto [west, east] = std::ranges::minmax(scenario_.routers, {}, &RouterSpec::x);
    const RouterSpec quay{.x = west.x + (east.x - west.x) * uniform(random_, 0.25, 0.75)};
    const auto distance = [&](const RouterSpec& router) { return metres_between(router, quay); };
    const RouterIndex centre = std::ranges::min(scenario_.routers, {}, distance).id;
    return routers_around(scenario_, centre, std::max<size_t>(6, routers_ / 20));
  }

  void schedule(Duration t, const Step& step) {
    crowd_.at(t, [this, step] { crowd_.happen(step); });
  }

  void spread(size_t count, Duration from, Duration to, const std::function<void()>& action) {
    for (size_t i = 0; i < count; ++i) crowd_.at(random_.between(from, to), action);
  }

  // A third of the phones stand at the terminal, thickest at the gangway, and each roams once.
  std::vector<PhoneIndex> unload(Duration from, Duration to) {
    std::vector<PhoneIndex> passengers;
    for (uint32_t i = 0; i < phones_ / 3; ++i) {
      const size_t first = random_.below(terminal_.size());
      const size_t rank =
          random_.chance(0.4) ? std::min<size_t>(first, random_.below(terminal_.size())) : first;
      const PhoneIndex phone = crowd_.add_resident(terminal_[rank]);
      crowd_.at(random_.between(from, to), [this, phone] { crowd_.roam(phone); });
      passengers.push_back(phone);
    }
    return passengers;
  }

  // One connection after another, to the end. They last from 3 to 60 s, and half of them under 14 s.
  void keep_transferring(Duration t, Verb verb, PhoneIndex phone) {
    while (t < scenario_.length) {
      const Duration drawn = Duration(1ms) * std::lround(3000 * std::pow(20, random_.fraction()));
      const Duration length = std::min(drawn, scenario_.length - t);
      schedule(t, {.verb = verb, .phone = phone, .length = length});
      t += length;
    }
  }

  // The lossiest links heal first, and the others `lag` later.
  void divide(Duration from, Duration to, Duration lag, size_t newcomers) {
    std::vector<LinkIndex> cut = find_cut(scenario_, options_.split_share, options_.heal_links);
    std::ranges::stable_sort(cut, std::greater(), [this](LinkIndex link) {
      return scenario_.links[link].loss[0] + scenario_.links[link].loss[1];
    });
    const auto rest = cut.begin() + std::min<size_t>(options_.heal_links, cut.size());
    schedule(from, link_step(Verb::cut, cut));
    schedule(to, link_step(Verb::mend, {cut.begin(), rest}));
    if (rest != cut.end()) schedule(to + lag, link_step(Verb::mend, {rest, cut.end()}));
    spread(newcomers, from, to, [this] { crowd_.arrive(crowd_.usual_place()); });
  }

  // Each upset is two changes. A fifth of them befall the same few links, which therefore flap.
  void upset_links(size_t count) {
    std::vector<Duration> times(count);
    std::ranges::generate(times,
                          [this] { return random_.between(1s, std::max<Duration>(1s, scenario_.length)); });
    std::ranges::sort(times);
    std::vector<LinkIndex> flappers(1 + routers_ / 300);
    std::ranges::generate(flappers, [this] { return random_.below(scenario_.links.size()); });
    std::vector<Duration> busy_until(scenario_.links.size());
    for (const Duration t : times) {
      const bool flap = random_.chance(0.2);
      LinkIndex link = flap ? pick(flappers, random_) : random_.below(busy_until.size());
      if (busy_until[link] > t) link = random_.below(busy_until.size());
      if (busy_until[link] > t) continue;
      const Duration back = busy_until[link] =
          t + (flap ? random_.between(300ms, 3s) : random_.between(1s, 20s));
      const auto [a, b] = scenario_.links[link].ends;
      if (flap || random_.chance(0.75)) {
        watch(t, a, b);
        schedule(t, link_step(Verb::cut, {link}));
        schedule(back, link_step(Verb::mend, {link}));
      } else {
        const auto worse = [this] { return static_cast<double>(20 + random_.below(11)) / 100; };
        schedule(t, {.verb = Verb::degrade, .links = {{link, {{worse(), worse()}}}}});
        schedule(back, {.verb = Verb::degrade, .links = {{link, scenario_.links[link].loss}}});
      }
    }
  }

  void upset_routers(Duration interval) {
    std::deque<RouterIndex> down;
    const size_t most = 1 + routers_ / 400;
    for (Duration t = interval; t < scenario_.length; t += interval) {
      if (down.size() == most || (!down.empty() && random_.chance(0.5))) {
        watch_router(t, down.front());
        schedule(t, {.verb = Verb::start,
                     .disk = random_.chance(0.2) ? Disk::empty : Disk::kept,
                     .routers = {down.front()}});
        down.pop_front();
        continue;
      }
      RouterIndex router = random_.below(routers_);
      while (std::ranges::count(down, router) != 0) router = random_.below(routers_);
      down.push_back(router);
      watch_router(t, router);
      schedule(t, {.verb = Verb::kill, .power = random_.chance(0.75), .routers = {router}});
    }
  }

  void send_one_away(Duration t, RouterIndex router) {
    crowd_.at(t, [this, router] {
      if (const PhoneIndex phone = crowd_.someone_at(router); phone != kNone) crowd_.roam(phone, false);
    });
  }

  // Few long flows would meet any one fault, so each fault gets a short flow across it.
  void watch(Duration t, RouterIndex a, RouterIndex b) {
    crowd_.at(t - 500ms, [this, a, b] {
      if (const PhoneIndex peer = crowd_.someone_at(b); peer != kNone)
        crowd_.flow(crowd_.someone_at(a), peer, 4s);
    });
  }

  void watch_router(Duration t, RouterIndex router) {
    const auto edges = graph_.edges(router);
    if (edges.empty()) return;
    const RouterIndex one = pick(edges, random_).to;
    const auto away = [&](const Truth::Edge& edge) {
      return metres_between(scenario_.routers[one], scenario_.routers[edge.to]);
    };
    watch(t, one, std::ranges::max(edges, {}, away).to);
  }

  // Calls to the internet, and one in four to a phone anywhere.
  void long_flows(Duration from, Duration to) {
    for (size_t i = 0; i < std::clamp<size_t>(routers_ / 100, 4, 12); ++i) {
      crowd_.at(from, [this, i, length = to - from] {
        const PhoneIndex peer = i % 4 == 3 ? crowd_.someone() : kNone;
        crowd_.flow(crowd_.someone(), peer, length);
      });
    }
  }

  Scenario& scenario_;
  const GenerateOptions& options_;
  Random& random_;
  const Truth graph_;
  Crowd crowd_;
  size_t routers_;
  uint32_t phones_;
  std::vector<RouterIndex> terminal_;
  size_t fades_ = 0;
  bool storm_ = false;
};

struct Workload {
  std::string_view name;
  void (Workloads::*script)();
  double seconds;
  uint32_t routers = 1200;
  uint32_t phones_per_router = 50;
};

}  // namespace

Scenario generate(const GenerateOptions& options) {
  const std::vector<Workload> workloads{
      {"day", &Workloads::day, 120},          {"ferry", &Workloads::ferry, 50},
      {"arrivals", &Workloads::arrivals, 50}, {"split", &Workloads::split, options.cut_seconds + 45},
      {"churn", &Workloads::churn, 90},       {"storm", &Workloads::storm, 50},
      {"rush", &Workloads::rush, 50},         {"crowd", &Workloads::crowd, 60},
      {"demo", &Workloads::demo, 60, 60, 25}};
  const auto workload = std::ranges::find(workloads, options.workload, &Workload::name);
  if (workload == workloads.end()) {
    std::string names;
    for (const Workload& known : workloads) names += fmt::format(" {}", known.name);
    throw BadInput(fmt::format("no workload is named \"{}\"; choose from{}", options.workload, names));
  }
  Scenario scenario{.name = options.workload,
                    .length = from_seconds(options.seconds.value_or(workload->seconds)),
                    .seed = options.seed,
                    .channel_kbps = options.channel_kbps,
                    .nat = options.nat,
                    .layer2_updates = true};
  Random random(options.seed);
  if (options.districts && options.shape != Shape::city) throw BadInput("--districts needs --shape city");
  std::vector<LinkSpec> trunks;
  if (options.shape == Shape::city) {
    trunks = draw_city(scenario, options.routers.value_or(workload->routers), options.districts, random);
  } else if (options.topology.empty()) {
    draw_district(scenario, options.shape, options.routers.value_or(workload->routers), random);
  } else {
    import_district(scenario, options.topology, random);
  }
  const uint32_t phones = options.phones.value_or(scenario.routers.size() * workload->phones_per_router);
  Workloads player(scenario, options, phones, random);
  // Only now, so that the terminal and the phones' walks keep within districts.
  std::ranges::copy(trunks, std::back_inserter(scenario.links));
  player.play(workload->script);
  // The usual pool is widened rather than filled beyond three quarters.
  while (scenario.pool.length > 12 && scenario.phones.size() > Pool{scenario.pool}.size() / 4 * 3) {
    --scenario.pool.length;
  }
  if (options.ipv6)
    scenario.ipv6 = parse_prefix(scenario.pool.length < 14 ? "2001:db8::/44" : "2001:db8::/46");
  return scenario;
}

}  // namespace tidemesh::lab
