#include "explore/stories.hpp"

#include <algorithm>

#include "scenario/district.hpp"
#include "scenario/truth.hpp"

namespace tidemesh::lab {
namespace {

using Routers = std::vector<RouterIndex>;

class Storyteller {
 public:
  Storyteller(Scenario& scenario, Random& random) : scenario_(scenario), random_(random), map_(scenario) {}

  void tell(Mix mix) {
    using Story = void (Storyteller::*)(Duration);
    using S = Storyteller;
    static constexpr auto kStories = std::to_array<Story>(
        {&S::walk,     &S::dash,      &S::dash,  &S::crowd,   &S::comeback,       &S::clone,
         &S::quirk,    &S::split,     &S::split, &S::split,   &S::kill_after_ack, &S::kill_after_roam,
         &S::restart,  &S::power_cut, &S::pause, &S::one_way, &S::flap,           &S::bad_disk,
         &S::nuisance, &S::firm_clash});
    static constexpr auto kConflicts =
        std::to_array<Story>({&S::split, &S::split, &S::firm_clash, &S::shuttle, &S::shuttle, &S::shuttle,
                              &S::power_cut, &S::power_cut, &S::kill_after_ack, &S::restart, &S::pause,
                              &S::comeback, &S::crowd, &S::bad_disk, &S::quirk, &S::walk});
    const std::span stories = mix == Mix::all ? std::span<const Story>(kStories) : kConflicts;
    // Stories that begin together trip over each other the most.
    Duration t = between(0s, 3s);
    for (uint64_t count = (mix == Mix::all ? 1 : 3) + random_.below(8); count > 0; --count) {
      (this->*pick(stories, random_))(t);
      t = random_.chance(0.4) ? t + brief(2s) : between(0s, scenario_.length * 3 / 4);
    }
    if (mix == Mix::sleepers) doze();
  }

 private:
  // Phones fall asleep soon after they arrive, and so cannot say which router has them.
  void doze() {
    for (const Step& step : std::vector(scenario_.steps)) {
      if ((step.verb != Verb::join && step.verb != Verb::roam) || random_.chance(0.5)) continue;
      add({.t = step.t + between(300ms, 3s),
           .verb = Verb::sleep,
           .phone = step.phone,
           .length = between(5s, 40s)});
    }
  }

  void walk(Duration t) {
    for (uint64_t walkers = 1 + random_.below(4); walkers > 0; --walkers) {
      const PhoneIndex phone = any_phone(t);
      RouterIndex at = any_router();
      for (Duration when = t + between(0s, 2s); when < scenario_.length; when += between(300ms, 8s)) {
        roam(when, phone, at = random_.chance(0.8) ? beside(at) : any_router());
      }
    }
  }

  // Roams faster than the flood, often back to where it has just been.
  void dash(Duration t) {
    const PhoneIndex phone = any_phone(t);
    std::array<RouterIndex, 2> last{any_router(), any_router()};
    for (uint64_t roams = 2 + random_.below(8); roams > 0; --roams) {
      const RouterIndex next = pick(std::array{last[0], beside(last[1]), any_router()}, random_);
      last = {last[1], next};
      roam(t += 1ms + brief(400ms), phone, next);
    }
  }

  // Many join at once, and some move in the middle of DHCP.
  void crowd(Duration t) {
    for (uint64_t phones = 2 + random_.below(14); phones > 0; --phones) {
      const Duration when = t + brief(1s);
      const RouterIndex at = any_router();
      const PhoneIndex phone = newcomer(when, at);
      if (random_.chance(0.2)) roam(when + brief(100ms), phone, beside(at));
    }
  }

  void comeback(Duration t) {
    const PhoneIndex phone = any_phone(t);
    add({.t = t,
         .verb = Verb::leave,
         .silent = random_.chance(0.5),
         .release = random_.chance(0.4),
         .phone = phone});
    if (random_.chance(0.5)) newcomer(t + brief(20s), any_router());
    add({.t = t + brief(30s), .verb = Verb::join, .phone = phone, .to = any_router()});
  }

  void clone(Duration t) {
    PhoneIndex original = any_phone(t);
    if (scenario_.phones[original].mac_of != kNone) original = scenario_.phones[original].mac_of;
    const PhoneIndex copy = newcomer(t + brief(3s), any_router());
    scenario_.phones[copy].mac_of = original;
    if (random_.chance(0.4)) roam(t + between(3s, 10s), copy, any_router());
    if (random_.chance(0.6))
      add({.t = t + between(3s, 20s),
           .verb = Verb::leave,
           .phone = pick(std::array{original, copy}, random_)});
  }

  void quirk(Duration t) {
    const PhoneIndex phone = any_phone(t);
    const uint64_t which = random_.below(4);
    if (which == 0) {
      add({.t = t, .verb = Verb::sleep, .phone = phone, .length = between(1s, 20s)});
      add({.t = t + 25s, .verb = Verb::stray, .phone = phone, .address = Ipv4{0xc0a80107}});
    } else if (which == 1) {
      add({.t = t,
           .verb = Verb::decline,
           .phone = newcomer(t, any_router()),
           .count = 1 + static_cast<uint32_t>(random_.below(4))});
    } else if (which == 2) {
      const PhoneIndex peer = any_phone(t);
      add({.t = t,
           .verb = Verb::flow,
           .phone = phone,
           .peer = peer == phone ? kNone : peer,
           .pps = 20,
           .length = between(1s, 10s)});
    } else {
      add({.t = t,
           .verb = Verb::roam,
           .silent = false,
           .phone = phone,
           .to = any_router(),
           .late = between(1s, 10s)});
    }
  }

  // Phones join on both sides just after the cut, and some walk across it.
  void split(Duration t) {
    const int64_t all = std::ssize(scenario_.routers);
    const int64_t size = pick(std::array<int64_t, 7>{1, 9, 10, all - 9, all - 10, all / 2, all / 2}, random_);
    const Routers side = routers_around(scenario_, any_router(), std::clamp<int64_t>(size, 1, all - 1));
    std::vector<LinkIndex> border = border_of(scenario_, side);
    if (border.empty()) return;
    change(t, Verb::cut, border);
    const Duration length = random_.chance(0.3) ? brief(3s) : between(2s, 25s);
    const auto either = [&] { return random_.chance(0.5) ? pick(side, random_) : any_router(); };
    for (uint64_t joins = random_.below(12); joins > 0; --joins) newcomer(t + brief(length), either());
    for (uint64_t crossings = random_.below(4); crossings > 0; --crossings) {
      const Duration when = t + between(0s, length + 1s);
      roam(when, any_phone(when), either());
    }
    if (random_.chance(0.1)) return;
    change(t + length, Verb::mend, {pick(border, random_)});
    if (random_.chance(0.7)) change(t + length + brief(5s), Verb::mend, border);
  }

  // Both sides fill the pool, while the same few phones go to and fro, also in the middle of DHCP and of
  // the merge.
  void shuttle(Duration t) {
    const size_t all = scenario_.routers.size();
    const Routers side = routers_around(scenario_, any_router(), 1 + random_.below(all - 1));
    const std::vector<LinkIndex> border = border_of(scenario_, side);
    if (border.empty()) return;
    const Duration length = between(2s, 20s);
    change(t, Verb::cut, border);
    change(t + length, Verb::mend, random_.chance(0.5) ? border : std::vector{pick(border, random_)});
    for (uint64_t phones = 2 + random_.below(6); phones > 0; --phones) {
      bool inside = random_.chance(0.5);
      const auto cross = [&] { return (inside = !inside) ? pick(side, random_) : any_router(); };
      Duration when = t + brief(length);
      const PhoneIndex phone = newcomer(when, cross());
      for (uint64_t moves = random_.below(5); moves > 0; --moves) {
        when = random_.chance(0.25) ? std::max(when, t + length) + brief(2s) : when + 1ms + brief(8s);
        if (random_.chance(0.75)) {
          roam(when, phone, cross());
          continue;
        }
        add({.t = when, .verb = Verb::leave, .release = random_.chance(0.4), .phone = phone});
        add({.t = when += 1ms + brief(8s), .verb = Verb::join, .phone = phone, .to = cross()});
      }
    }
  }

  // Both halves grant firm leases, which then meet in a fragment too small to revoke one.
  void firm_clash(Duration t) {
    const size_t all = scenario_.routers.size();
    const Routers half = routers_around(scenario_, pick(std::array<size_t, 2>{0, all - 1}, random_), all / 2);
    const std::vector<LinkIndex> border = border_of(scenario_, half);
    if (border.empty()) return;
    change(t, Verb::cut, border);
    const LinkIndex bridge = pick(border, random_);
    const std::array<RouterIndex, 2> ends = scenario_.links[bridge].ends;
    for (int joins = 0; joins < 10; ++joins) newcomer(t + between(1s, 2s), ends[joins % 2]);
    Routers island = routers_around(scenario_, ends[0], 1 + random_.below(std::min<size_t>(all, 8)));
    if (std::ranges::count(island, ends[1]) == 0) island.push_back(ends[1]);
    const std::vector<LinkIndex> shore = border_of(scenario_, island);
    change(t + 3s, Verb::cut, shore);
    change(t + 3s + brief(2s), Verb::mend, {bridge});
    if (random_.chance(0.7)) change(t + between(6s, 25s), Verb::mend, shore);
  }

  void kill_after_ack(Duration t) {
    const RouterIndex router = any_router();
    const PhoneIndex phone = newcomer(t, router);
    const Duration death = t + 5ms + brief(200ms);
    take_down(death, {router});
    if (random_.chance(0.6)) roam(death + brief(3s), phone, beside(router));
    if (random_.chance(0.5)) newcomer(death + brief(10s), any_router());
  }

  void kill_after_roam(Duration t) {
    const PhoneIndex phone = any_phone(t);
    const RouterIndex old = any_router();
    const RouterIndex next = random_.chance(0.7) ? beside(old) : any_router();
    roam(t, phone, old);
    roam(t + 3s, phone, next);
    take_down(t + 2950ms + brief(500ms), {random_.chance(0.7) ? old : next});
  }

  void restart(Duration t) {
    for (uint64_t count = 1 + random_.below(3); count > 0; --count) take_down(t + brief(3s), {any_router()});
    for (RouterIndex router = 0; router < scenario_.routers.size(); ++router) {
      if (!scenario_.routers[router].up) add({.t = t, .verb = Verb::start, .routers = {router}});
    }
  }

  void power_cut(Duration t) {
    const size_t all = scenario_.routers.size();
    const Routers dark =
        routers_around(scenario_, any_router(), random_.chance(0.6) ? all : 1 + random_.below(all));
    if (random_.chance(0.6)) newcomer(t, any_router());
    t += brief(500ms);
    add({.t = t, .verb = Verb::kill, .routers = dark});
    t += brief(10s);
    const Duration spread = brief(8s);
    for (const RouterIndex router : dark)
      add({.t = t + between(0s, spread), .verb = Verb::start, .routers = {router}});
    for (uint64_t joins = random_.below(5); joins > 0; --joins)
      newcomer(t + between(0s, spread + 3s), any_router());
  }

  // A phone comes and goes while the router sleeps, so stale frames wait for it.
  void pause(Duration t) {
    const RouterIndex router = any_router();
    const Duration length = brief(15s);
    const PhoneIndex phone = random_.chance(0.3) ? newcomer(t, router) : any_phone(t);
    t += brief(200ms);
    add({.t = t, .verb = Verb::pause, .routers = {router}});
    if (random_.chance(0.7)) roam(t + between(0s, length / 2), phone, router);
    if (random_.chance(0.7)) roam(t + between(length / 2, length), phone, any_router());
    add({.t = t + length, .verb = Verb::resume, .routers = {router}});
  }

  void one_way(Duration t) {
    const LinkIndex link = random_.below(scenario_.links.size());
    const std::array<double, 2> usual = scenario_.links[link].loss;
    std::array<double, 2> deaf = usual;
    deaf[random_.below(2)] = 1;
    add({.t = t, .verb = Verb::degrade, .links = {{.link = link, .loss = deaf}}});
    if (random_.chance(0.8))
      add({.t = t + brief(20s), .verb = Verb::degrade, .links = {{.link = link, .loss = usual}}});
  }

  void flap(Duration t) {
    const LinkIndex link = random_.below(scenario_.links.size());
    for (uint64_t flaps = 1 + random_.below(6); flaps > 0; --flaps) {
      change(t, Verb::cut, {link});
      change(t += brief(3s), Verb::mend, {link});
      t += brief(3s);
    }
  }

  void bad_disk(Duration t) {
    const RouterIndex router = any_router();
    add({.t = t,
         .verb = Verb::disk,
         .disk = random_.chance(0.5) ? Disk::full : Disk::read_only,
         .routers = {router}});
    newcomer(t + brief(3s), random_.chance(0.5) ? router : beside(router));
    add({.t = t + between(1s, 15s), .verb = Verb::disk, .disk = Disk::ok, .routers = {router}});
  }

  void nuisance(Duration t) {
    const uint64_t which = random_.below(3);
    if (which == 0) {
      add({.t = t, .verb = Verb::bounce, .length = 1ms + brief(5s), .routers = {any_router()}});
    } else if (which == 1) {
      add({.t = t, .verb = Verb::clock, .offset = between(-24h, 24h), .routers = {any_router()}});
    } else {
      const LinkIndex link = random_.below(scenario_.links.size());
      add({.t = t, .verb = Verb::degrade, .links = {{link, std::array{0.3, 0.3}, 1000, 10ms, 10ms}}});
    }
  }

  // Files keep whole milliseconds best.
  Duration between(Duration low, Duration high) { return random_.between(low, high) / 1ms * 1ms; }
  // Up to `most`, and often far less: races need that.
  Duration brief(Duration most) { return between(0s, most / (1 << random_.below(3) * 2)); }

  RouterIndex any_router() { return random_.below(scenario_.routers.size()); }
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
};

}  // namespace

void tell_stories(Scenario& scenario, Mix mix, Random& random) { Storyteller(scenario, random).tell(mix); }

}  // namespace tidemesh::lab
