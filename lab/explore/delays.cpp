#include "explore/delays.hpp"

#include <algorithm>

#include "core/settings.hpp"
#include "explore/stage.hpp"

namespace tidemesh::lab {
namespace {

class Delayer : Stage {
 public:
  using Stage::Stage;

  void tell() {
    using D = Delayer;
    static constexpr auto kStories = std::to_array<void (D::*)(Duration)>(
        {&D::late_ending, &D::stuck_saves, &D::stuck_steward, &D::dead_lease, &D::old_confirmation,
         &D::still_clocks, &D::long_split});
    for (uint64_t count = 1 + random_.below(3); count > 0; --count)
      (this->*pick(kStories, random_))(between(0s, 10s));
    if (scenario_.length > 3min) slow_beside_the_absent();
    if (random_.chance(0.15)) broken_merge(between(0s, 5s));
    if (random_.chance(0.15)) start_behind_a_poor_link(between(0s, 5s));
  }

 private:
  void set_disks(Duration t, const Routers& routers, Disk disk) {
    add({.t = t, .verb = Verb::disk, .disk = disk, .routers = routers});
  }

  void name_address(Duration t, RouterIndex at, PhoneIndex of) {
    newcomer(t, at);
    scenario_.steps.back().address_of = of;
  }

  // A RELEASE waits in a stalled daemon's queue, while its phone gets a lease again next door.
  void late_ending(Duration t) {
    const RouterIndex router = any_router();
    const PhoneIndex phone = newcomer(t, router);
    t += between(1s, 3s);
    const Duration stall = between(100ms, 2s);
    add({.t = t, .verb = Verb::pause, .phones_last = true, .routers = {router}});
    add({.t = t + 5ms, .verb = Verb::leave, .release = true, .phone = phone});
    add({.t = t + 10ms + brief(stall), .verb = Verb::join, .phone = phone, .to = beside(router)});
    add({.t = t + stall, .verb = Verb::resume, .routers = {router}});
    if (random_.chance(0.5)) {
      const RouterIndex at = any_router();
      name_address(t + between(3s, 25s), at, phone);
    }
  }

  // Disks fail or hang for long enough that leases in their arcs fall due, while phones keep asking there.
  void stuck_saves(Duration t) {
    const size_t size = 1 + random_.below(2);
    const Routers routers = routers_around(scenario_, any_router(), size);
    const Duration length = random_.chance(0.4) ? between(100ms, 6s) : between(6s, 60s);
    set_disks(t, routers, pick(std::array{Disk::hung, Disk::hung, Disk::full}, random_));
    set_disks(t + length, routers, Disk::ok);
    for (uint64_t phones = 1 + random_.below(5); phones > 0; --phones) {
      const Duration when = t + brief(length);
      const PhoneIndex phone = newcomer(when, random_.chance(0.6) ? routers[0] : beside(routers[0]));
      if (random_.chance(0.4)) {
        const RouterIndex to = any_router();
        roam(when + brief(8s), phone, to);
      }
    }
  }

  // A phone sleeps into the last third of its lease, when a renewal needs the steward, whose disk has hung.
  void stuck_steward(Duration t) {
    const RouterIndex router = any_router();
    const PhoneIndex phone = newcomer(t, router);
    const Duration lease = scenario_.lease / (scenario_.routers.size() < 10 ? 2 : 1);
    roam(t + 1s, phone, any_router());
    set_disks(t + 1s, {router}, Disk::hung);
    add({.t = t + 2s, .verb = Verb::sleep, .phone = phone, .length = lease * 3 / 4});
    set_disks(t + lease + 2s, {router}, Disk::ok);
  }

  // A firm lease runs out while its granter is off. A station that once used the address then names it, and
  // gets it tentatively, before that disk returns.
  void dead_lease(Duration t) {
    const RouterIndex granter = any_router();
    const PhoneIndex phone = newcomer(t, granter);
    const RouterIndex elsewhere = beside(granter);
    name_address(t + 1s, elsewhere, phone);
    scenario_.steps.back().by = By::fixed;
    const PhoneIndex station = scenario_.steps.back().phone;
    for (const PhoneIndex each : {phone, station}) add({.t = t + 1100ms, .verb = Verb::leave, .phone = each});
    add({.t = t + 2s, .verb = Verb::kill, .routers = {granter}});
    t += scenario_.lease + between(15s, 25s);
    add({.t = t, .verb = Verb::join, .phone = station, .to = elsewhere, .address_of = station});
    add({.t = t + between(2s, 5s), .verb = Verb::start, .routers = {granter}});
  }

  // Ten routers confirm an offer. Before the phone takes it up, its router is left among few.
  void old_confirmation(Duration t) {
    const RouterIndex router = any_router();
    for (uint64_t phones = 1 + random_.below(4); phones > 0; --phones) {
      const Duration when = t + brief(100ms);
      const PhoneIndex phone = newcomer(when, router);
      add({.t = when + 1ms + brief(20ms), .verb = Verb::sleep, .phone = phone, .length = between(1s, 12s)});
    }
    const auto border = border_of(scenario_, routers_around(scenario_, router, 1 + random_.below(9)));
    change(t + between(100ms, 1s), Verb::cut, border);
    if (random_.chance(0.7)) change(t + between(5s, 25s), Verb::mend, border);
  }

  // One side loses power, and comes back cut off with its clocks behind. Both sides renew, end and grant.
  void still_clocks(Duration t) {
    const Routers side = some_routers();
    const auto border = border_of(scenario_, side);
    const Duration back = t + between(5s, scenario_.length / 2);
    const Duration healed = back + between(3s, scenario_.length / 4);
    std::vector<PhoneIndex> phones;
    for (uint64_t count = 1 + random_.below(4); count > 0; --count)
      phones.push_back(newcomer(t, pick(side, random_)));
    add({.t = t + 2s, .verb = Verb::kill, .routers = side});
    change(t + 2s, Verb::cut, border);
    add({.t = back, .verb = Verb::start, .routers = side});
    for (const PhoneIndex phone : phones) {
      const Duration when = between(t + 2s, back);
      if (random_.chance(0.5)) {
        const RouterIndex at = any_router();
        name_address(between(when, healed), at, phone);
      }
      if (random_.chance(0.5)) continue;
      roam(when, phone, any_router());
      add({.t = when + 1s, .verb = Verb::leave, .release = random_.chance(0.5), .phone = phone});
      add({.t = between(when + 1s, healed), .verb = Verb::join, .phone = phone, .to = pick(side, random_)});
    }
    if (random_.chance(0.4)) take_down(between(back, healed), side);
    change(healed, Verb::mend, border);
  }

  // In the longest runs it outlasts the minutes for which absent routers' addresses are left alone.
  void long_split(Duration t) {
    const auto border = border_of(scenario_, some_routers());
    const Duration healed = scenario_.length - between(5s, 20s);
    change(t, Verb::cut, border);
    change(healed, Verb::mend, border);
    for (uint64_t phones = 2 + random_.below(14); phones > 0; --phones) {
      const Duration when = healed - brief(healed - t);
      const PhoneIndex phone = newcomer(when, any_router());
      if (random_.chance(0.3)) {
        const RouterIndex to = any_router();
        roam(when + brief(10s), phone, to);
      }
    }
  }

  // Over 5 s. It takes half of the pool at most.
  void crowd(Duration t, RouterIndex at, uint32_t most) {
    for (uint32_t phones = std::min(most, Pool{scenario_.pool}.size() / 2); phones > 0; --phones)
      newcomer(t + between(0s, 5s), at);
  }

  // A router's addresses are no longer left alone, and the others briefly seem absent to each other too.
  void slow_beside_the_absent() {
    add({.verb = Verb::kill, .routers = {any_router()}});
    Step slow{.t = 190s, .verb = Verb::degrade};
    Step usual{.t = 205s, .verb = Verb::degrade};
    for (LinkIndex link = 0; link < scenario_.links.size(); ++link) {
      slow.links.push_back({.link = link, .delay = 4s});
      usual.links.push_back({.link = link, .delay = scenario_.links[link].delay});
    }
    add(std::move(slow));
    add(std::move(usual));
    for (int piers = 0; piers < 3; ++piers)
      crowd(196s, any_router(), std::min(40U, Pool{scenario_.pool}.size() / 6));
  }

  // One router misses many leases, and its neighbour renews them while it is cut off too. A thin link between
  // the two works for only a moment. The first then meets the others, which have the earlier records.
  void broken_merge(Duration t) {
    const RouterIndex unaware = any_router();
    const Truth::Edge edge = pick(map_.edges(unaware), random_);
    auto to_the_others = border_of(scenario_, Routers{unaware});
    change(t, Verb::cut, to_the_others);
    const PhoneIndex first = scenario_.phones.size();
    crowd(t + 2s, edge.to, 400);
    change(t + 9s, Verb::cut, border_of(scenario_, Routers{edge.to}));
    for (PhoneIndex phone = first; phone < scenario_.phones.size(); ++phone) {
      add({.t = t + 10s, .verb = Verb::leave, .phone = phone});
      add({.t = t + between(11s, 15s), .verb = Verb::join, .phone = phone, .to = edge.to});
    }
    add({.t = t + 17s, .verb = Verb::degrade, .links = {{.link = edge.link, .kbps = 100}}});
    change(t + 18s, Verb::mend, {edge.link});
    change(t + 18s + between(300ms, 1200ms), Verb::cut, {edge.link});
    add({.t = t + 20s,
         .verb = Verb::degrade,
         .links = {{.link = edge.link, .kbps = scenario_.links[edge.link].kbps}}});
    std::erase(to_the_others, edge.link);
    change(t + 22s, Verb::mend, to_the_others);
  }

  // Two routers in a row start with nothing, and the table reaches them slowly.
  void start_behind_a_poor_link(Duration t) {
    crowd(t, any_router(), 400);
    const Routers pair = routers_around(scenario_, any_router(), 2);
    Step poor{.t = t + 10s, .verb = Verb::degrade};
    Step usual{.t = t + 20s, .verb = Verb::degrade};
    for (const LinkIndex link : border_of(scenario_, pair)) {
      poor.links.push_back({.link = link, .loss = std::array{0.2, 0.2}, .kbps = 256, .delay = 400ms});
      const auto& was = scenario_.links[link];
      usual.links.push_back({.link = link, .loss = was.loss, .kbps = was.kbps, .delay = was.delay});
    }
    if (!poor.links.empty()) {
      add(std::move(poor));
      add(std::move(usual));
    }
    add({.t = t + 12s, .verb = Verb::kill, .routers = pair});
    add({.t = t + 14s, .verb = Verb::start, .disk = Disk::empty, .routers = pair});
  }
};

}  // namespace

void tell_delays(Scenario& scenario, Random& random) { Delayer(scenario, random).tell(); }

}  // namespace tidemesh::lab
