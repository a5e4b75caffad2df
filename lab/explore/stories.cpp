#include "explore/stories.hpp"

#include <algorithm>

#include "core/settings.hpp"
#include "explore/delays.hpp"
#include "explore/stage.hpp"

namespace tidemesh::lab {
namespace {

class Storyteller : Stage {
 public:
  using Stage::Stage;

  void tell(Mix mix) {
    using Story = void (Storyteller::*)(Duration);
    using S = Storyteller;
    static constexpr auto kStories = std::to_array<Story>(
        {&S::walk,     &S::dash,       &S::dash,    &S::crowd,    &S::comeback,       &S::clone,
         &S::quirk,    &S::split,      &S::split,   &S::split,    &S::kill_after_ack, &S::kill_after_roam,
         &S::restart,  &S::power_cut,  &S::pause,   &S::one_way,  &S::flap,           &S::bad_disk,
         &S::nuisance, &S::firm_clash, &S::shuttle, &S::intruder, &S::intruder,       &S::overstay,
         &S::stray,    &S::stalls,     &S::upgrade, &S::fades});
    static constexpr auto kConflicts =
        std::to_array<Story>({&S::split,   &S::split,     &S::firm_clash, &S::shuttle,        &S::shuttle,
                              &S::shuttle, &S::power_cut, &S::power_cut,  &S::kill_after_ack, &S::restart,
                              &S::pause,   &S::comeback,  &S::crowd,      &S::bad_disk,       &S::quirk,
                              &S::walk,    &S::intruder,  &S::intruder,   &S::overstay,       &S::stalls});
    const std::span stories = tight(mix) ? std::span<const Story>(kConflicts) : kStories;
    if (mix == Mix::delays) tell_delays(scenario_, random_);
    // Stories that begin together trip over each other the most.
    Duration t = between(0s, 3s);
    uint64_t count = mix == Mix::delays ? random_.below(4) : (tight(mix) ? 3 : 1) + random_.below(8);
    for (; count > 0; --count) {
      (this->*pick(stories, random_))(t);
      t = random_.chance(0.4) ? t + brief(2s) : between(0s, scenario_.length * 3 / 4);
    }
    // These two make a run long, or its deadlines loose, so few seeds have them.
    const bool slow = random_.chance(mix == Mix::slow ? 1 : 0.08);
    if (slow) slow_links(brief(10s));
    if (random_.chance(mix == Mix::slow ? 0.5 : slow ? 0.2 : 0.01)) throng(between(1s, 10s));
    if (!slow && random_.chance(0.05)) scenario_.channel_kbps = 6000;
    if (random_.chance(0.05)) add({.verb = Verb::slow, .factor = 40, .routers = some_routers()});
    if (mix == Mix::sleepers) doze();
    vary_phones();
  }

 private:
  void vary_phones() {
    for (PhoneSpec& phone : scenario_.phones)
      phone.make = pick(std::array{Make::plain, Make::stock_linux, Make::android, Make::apple}, random_);
    for (Step& step : scenario_.steps) {
      if (step.verb == Verb::join && step.address_of == kNone && random_.chance(0.3)) step.by = By::discover;
    }
  }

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
      if (random_.chance(0.2)) {
        const RouterIndex to = beside(at);
        roam(when + brief(100ms), phone, to);
      }
    }
  }

  // Enough join at a few routers to use up their own addresses, and to load the links.
  void throng(Duration t) {
    const Routers gates = some_routers();
    const uint32_t room = Pool{scenario_.pool}.size() * 3 / 4;
    const Duration span = between(200ms, 4s);
    for (uint64_t phones = std::min<uint64_t>(room, 30 + random_.below(170)); phones > 0; --phones) {
      const RouterIndex gate = pick(gates, random_);
      newcomer(t + between(0s, span), gate);
    }
  }

  // A station brings another phone's address, by a static setting or a stale lease, often just after a fault
  // has left that phone's lease on disks alone, and while the phone is silent.
  void intruder(Duration t) {
    const RouterIndex granter = any_router();
    const PhoneIndex victim = random_.chance(0.6) ? newcomer(t, granter) : any_phone(t);
    const uint64_t fault = random_.below(4);
    t += 5ms + brief(1s);
    if (fault == 0) take_down(t, {granter});
    if (fault == 1) power_cut(t);
    const bool leaves = random_.chance(0.4);
    if (leaves) add({.t = t, .verb = Verb::leave, .phone = victim});
    if (!leaves && random_.chance(0.6))
      add({.t = t, .verb = Verb::sleep, .phone = victim, .length = between(5s, 40s)});
    t += between(0s, 20s);
    const PhoneIndex station = newcomer(t, any_router());
    scenario_.steps.back().address_of = victim;
    scenario_.steps.back().by = random_.chance(0.5) ? By::fixed : By::reboot;
    if (random_.chance(0.3)) {
      const RouterIndex to = any_router();
      roam(t + brief(10s), station, to);
    }
    if (random_.chance(0.3)) add({.t = t + between(1s, 15s), .verb = Verb::leave, .phone = station});
    if (leaves) add({.t = t + between(1s, 15s), .verb = Verb::join, .phone = victim, .to = any_router()});
  }

  // A phone comes back with an address that is no longer its own, as do disks that saw it granted.
  void overstay(Duration t) {
    const RouterIndex granter = any_router();
    const PhoneIndex phone = newcomer(t, granter);
    t += between(500ms, 2s);
    add({.t = t, .verb = Verb::leave, .release = random_.chance(0.4), .phone = phone});
    const Duration back = t + between(3s, 30s);
    if (random_.chance(0.6)) {
      const Routers keepers{random_.chance(0.5) ? granter : beside(granter)};
      add({.t = t - brief(400ms), .verb = Verb::kill, .routers = keepers});
      add({.t = back - brief(3s), .verb = Verb::start, .routers = keepers});
    }
    crowd(back - 3s);
    const By by = random_.chance(0.5) ? By::fixed : By::reboot;
    add({.t = back, .verb = Verb::join, .phone = phone, .to = any_router(), .by = by, .address_of = phone});
  }

  // From an address outside the pool, one inside it, or another phone's.
  void stray(Duration t) {
    Step step{.t = t, .verb = Verb::stray, .phone = any_phone(t)};
    const Pool pool{scenario_.pool};
    const uint64_t which = random_.below(3);
    if (which == 0) step.address = Ipv4{0xc0a80107};
    if (which == 1) step.address = pool.at(2 + random_.below(pool.size() - 3));
    if (which == 2) step.address_of = any_phone(t);
    add(std::move(step));
  }

  void comeback(Duration t) {
    const PhoneIndex phone = any_phone(t);
    add({.t = t,
         .verb = Verb::leave,
         .silent = random_.chance(0.5),
         .release = random_.chance(0.4),
         .phone = phone});
    if (random_.chance(0.5)) {
      const RouterIndex at = any_router();
      newcomer(t + brief(20s), at);
    }
    add({.t = t + brief(30s), .verb = Verb::join, .phone = phone, .to = any_router()});
  }

  void clone(Duration t) {
    PhoneIndex original = any_phone(t);
    if (scenario_.phones[original].mac_of != kNone) original = scenario_.phones[original].mac_of;
    const RouterIndex at = any_router();
    const PhoneIndex copy = newcomer(t + brief(3s), at);
    scenario_.phones[copy].mac_of = original;
    if (random_.chance(0.4)) {
      const RouterIndex to = any_router();
      roam(t + between(3s, 10s), copy, to);
    }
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
    } else if (which == 1) {
      add({.t = t,
           .verb = Verb::decline,
           .phone = newcomer(t, any_router()),
           .count = 1 + static_cast<uint32_t>(random_.below(4))});
    } else if (which == 2 && random_.chance(0.1)) {
      add({.t = t, .verb = Verb::download, .phone = phone, .length = between(1s, 5s)});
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
    part(t, border);
    const Duration length = random_.chance(0.3) ? brief(3s) : between(2s, 25s);
    const auto either = [&] { return random_.chance(0.5) ? pick(side, random_) : any_router(); };
    for (uint64_t joins = random_.below(12); joins > 0; --joins) {
      const RouterIndex at = either();
      newcomer(t + brief(length), at);
    }
    for (uint64_t crossings = random_.below(4); crossings > 0; --crossings) {
      const Duration when = t + between(0s, length + 1s);
      const RouterIndex to = either();
      roam(when, any_phone(when), to);
    }
    if (random_.chance(0.15)) {
      add({.t = t + length / 8, .verb = Verb::kill, .routers = side});
      add({.t = t + length / 4, .verb = Verb::start, .routers = side});
    }
    if (random_.chance(0.1)) return;
    change(t + length, Verb::mend, {pick(border, random_)});
    if (random_.chance(0.7)) change(t + length + brief(5s), Verb::mend, border);
  }

  // Both sides fill the pool, while the same few phones go to and fro, also in the middle of DHCP and of
  // the merge.
  void shuttle(Duration t) {
    const size_t all = scenario_.routers.size();
    const size_t size = 1 + random_.below(all - 1);
    const Routers side = routers_around(scenario_, any_router(), size);
    const std::vector<LinkIndex> border = border_of(scenario_, side);
    if (border.empty()) return;
    const Duration length = between(2s, 20s);
    part(t, border);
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
    part(t, border);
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
    if (random_.chance(0.6)) {
      const RouterIndex to = beside(router);
      roam(death + brief(3s), phone, to);
    }
    if (random_.chance(0.5)) {
      const RouterIndex at = any_router();
      newcomer(death + brief(10s), at);
    }
  }

  void kill_after_roam(Duration t) {
    const PhoneIndex phone = any_phone(t);
    const RouterIndex old = any_router();
    const RouterIndex next = random_.chance(0.7) ? beside(old) : any_router();
    roam(t, phone, old);
    roam(t + 3s, phone, next);
    const RouterIndex victim = random_.chance(0.7) ? old : next;
    take_down(t + 2950ms + brief(500ms), {victim});
  }

  void restart(Duration t) {
    for (uint64_t count = 1 + random_.below(3); count > 0; --count) {
      const RouterIndex victim = any_router();
      take_down(t + brief(3s), {victim});
    }
    for (RouterIndex router = 0; router < scenario_.routers.size(); ++router) {
      if (!scenario_.routers[router].up) add({.t = t, .verb = Verb::start, .routers = {router}});
    }
  }

  // Daemons restart cleanly, together or in turn, as a phone joins.
  void upgrade(Duration t) {
    const Duration gap = brief(2s);
    for (const RouterIndex router : some_routers()) {
      if (random_.chance(0.2)) newcomer(t + brief(300ms), router);
      add({.t = (t += gap) + 50ms, .verb = Verb::restart, .routers = {router}});
    }
  }

  void power_cut(Duration t) {
    const size_t all = scenario_.routers.size();
    const size_t size = random_.chance(0.6) ? all : 1 + random_.below(all);
    const Routers dark = routers_around(scenario_, any_router(), size);
    if (random_.chance(0.6)) newcomer(t, any_router());
    t += brief(500ms);
    add({.t = t, .verb = Verb::kill, .routers = dark});
    t += brief(10s);
    const Duration spread = brief(8s);
    for (const RouterIndex router : dark)
      add({.t = t + between(0s, spread), .verb = Verb::start, .routers = {router}});
    for (uint64_t joins = random_.below(5); joins > 0; --joins) {
      const RouterIndex at = any_router();
      newcomer(t + between(0s, spread + 3s), at);
    }
  }

  // A phone comes and goes while the router sleeps, so stale frames wait for it.
  void pause(Duration t) {
    const RouterIndex router = any_router();
    const Duration length = brief(15s);
    const PhoneIndex phone = random_.chance(0.3) ? newcomer(t, router) : any_phone(t);
    t += brief(200ms);
    add({.t = t, .verb = Verb::pause, .routers = {router}});
    if (random_.chance(0.7)) roam(t + between(0s, length / 2), phone, router);
    if (random_.chance(0.7)) {
      const RouterIndex to = any_router();
      roam(t + between(length / 2, length), phone, to);
    }
    add({.t = t + length, .verb = Verb::resume, .routers = {router}});
  }

  // A router's daemon is held up again and again, while phones come to it.
  void stalls(Duration t) {
    const Routers routers{any_router()};
    const Duration length = between(100ms, 1500ms);
    const Duration gap = between(1200ms, 4s);
    newcomer(t + brief(5s), routers[0]);
    const PhoneIndex phone = any_phone(t);
    roam(t + between(0s, 10s), phone, routers[0]);
    for (const Duration end = std::min(t + between(5s, 60s), scenario_.length); t + length < end;
         t += length + gap) {
      add({.t = t, .verb = Verb::pause, .routers = routers});
      add({.t = t + length, .verb = Verb::resume, .routers = routers});
    }
  }

  void slow_links(Duration t) {
    const double share = pick(std::array{0.1, 0.5, 1.0}, random_);
    const uint64_t how = random_.below(3);
    const Duration delay = between(50ms, 300ms);
    Step slow{.t = t, .verb = Verb::degrade};
    Step usual{.t = t + between(2s, 30s), .verb = Verb::degrade};
    for (LinkIndex link = 0; link < scenario_.links.size(); ++link) {
      if (!random_.chance(share)) continue;
      const LinkSpec& spec = scenario_.links[link];
      slow.links.push_back(
          {.link = link, .kbps = how == 0 ? spec.kbps : 200, .delay = how == 1 ? spec.delay : delay});
      usual.links.push_back({.link = link, .kbps = spec.kbps, .delay = spec.delay});
    }
    add(std::move(slow));
    if (random_.chance(0.3)) add(std::move(usual));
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

  void fades(Duration t) {
    for (uint64_t count = 1 + random_.below(20); count > 0; --count) {
      const LinkIndex link = random_.below(scenario_.links.size());
      change(t += brief(1s), Verb::cut, {link});
      change(t + between(20ms, kLongestFade), Verb::mend, {link});
    }
  }

  void bad_disk(Duration t) {
    const RouterIndex router = any_router();
    add({.t = t,
         .verb = Verb::disk,
         .disk = random_.chance(0.5) ? Disk::full : Disk::read_only,
         .routers = {router}});
    const RouterIndex at = random_.chance(0.5) ? router : beside(router);
    newcomer(t + brief(3s), at);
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
};

}  // namespace

void tell_stories(Scenario& scenario, Mix mix, Random& random) { Storyteller(scenario, random).tell(mix); }

}  // namespace tidemesh::lab
