#include "model/steps.hpp"

#include "model/turn.hpp"
#include "ownership/endings.hpp"

namespace tidemesh::model {
namespace {

using Kind = access::LeaseRequest::Kind;
using Visit = std::function<void(const Step&, World&)>;
enum class Disk : uint8_t { kept, old, empty };

// Past every rest and every wait for a route, but not past an exchange.
constexpr Duration kWait = 13s;
// One leaves a lease with a minute to run, and a second ends it.
constexpr Duration kAge = 59min;

void deliver(World& world, const Bounds& bounds, Index to, const Pending& pending) {
  Turn turn(world, bounds, to);
  switch (pending.kind) {
    case Pending::Kind::message:
      if (const auto* borrow = std::get_if<ownership::Borrow>(&pending.message)) {
        turn.borrow = {pending.from, *borrow};
        world.history.overtaken |=
            std::ranges::count(turn.claims_of(borrow->phone), borrow->nonce, &Claim::nonce) > 0;
      }
      return turn.rules().on_message(turn, pending.from, pending.message);
    case Pending::Kind::save:
      turn.write(pending.record);
      return turn.rules().granter.on_saved(turn, pending.record, pending.ticket, true);
    case Pending::Kind::save_loan:
      turn.write(pending.record);
      return turn.rules().steward.on_saved(turn, pending.record);
    case Pending::Kind::ending:
      if (pending.record.state == Claim::State::declined)
        return turn.rules().granter.on_decline(turn, pending.record.phone, pending.record.address);
      return turn.rules().granter.on_release(turn, pending.record.phone, pending.record.address);
    case Pending::Kind::witness:
      for (const Index other : {(to + 1) % kRouters, (to + 2) % kRouters}) {
        if (!world.joined(to, other)) continue;
        Turn witness(world, bounds, other);
        witness.write(pending.record);
        witness.learn(pending.record);
        break;
      }
      return turn.rules().granter.on_witnessed(turn, pending.record, pending.ticket, true);
  }
}

void happen(World& world, const Bounds& bounds, size_t number) {
  const std::shared_ptr<const Pending> pending = world.pending[number];
  world.pending.erase(world.pending.begin() + number);
  const auto* back = std::get_if<ownership::GiveBack>(&pending->message);
  world.history.overtaken |=
      back != nullptr && std::ranges::any_of(world.pending, [&](const auto& other) {
        const auto* borrow = std::get_if<ownership::Borrow>(&other->message);
        return borrow != nullptr && borrow->ticket == back->ticket && other->from == pending->from;
      });
  if (const auto to = world.running(pending->to)) deliver(world, bounds, *to, *pending);
}

void fail_to_save(World& world, const Bounds& bounds, size_t number) {
  const std::shared_ptr<const Pending> save = world.pending[number];
  world.pending.erase(world.pending.begin() + number);
  Turn turn(world, bounds, *world.running(save->to));
  turn.rules().granter.on_saved(turn, save->record, save->ticket, false);
}

void spread(World& world, const Bounds& bounds, Index from, Index to, const Claim& record) {
  Turn turn(world, bounds, to);
  turn.hear_clock_of(*world.routers[from]);
  turn.learn(record);
  // A release's two records leave in one batch. To search them apart would take many times the states.
  const auto of_a_release = [](const Claim& each) { return each.yields() || each.given_up(); };
  for (const Claim& other : world.routers[from]->table) {
    if (of_a_release(record) && of_a_release(other)) turn.learn(other);
  }
}

// The router catches up with one neighbour, which may itself be behind.
void start(World& world, const Bounds& bounds, Index index, Disk disk, std::optional<Index> neighbour) {
  const std::shared_ptr<const Router> before = world.routers[index];
  const bool ran = (world.history.ever_started >> index & 1) != 0;
  Turn turn(world, bounds, index);
  Router& router = turn.router() = Router({before->id.value + 1});
  router.up = true;
  router.restarted = ran;
  router.nonces = before->nonces;
  router.clock_lag = neighbour ? world.routers[*neighbour]->clock_lag
                               : before->clock_lag + (ran ? world.now - before->stopped : 0s);
  world.history.ever_started |= 1 << index;
  world.history.disk_lost |= disk != Disk::kept;
  if (disk != Disk::empty) {
    for (const uint32_t hardware : before->ring.members()) router.ring.remember(hardware, world.now);
    for (Claim record : before->disk) {
      // An old disk has only what came before the search began.
      if (disk == Disk::old && record.renewed > 1h / table::Ticks(1)) continue;
      record = recalled(record);
      record.until += world.now - before->stopped;
      router.disk.push_back(record);
    }
  }
  const table::ClaimList saved = router.disk;
  turn.update_routes();
  if (neighbour) {
    for (const uint32_t hardware : world.routers[*neighbour]->ring.members())
      router.ring.remember(hardware, world.now);
    for (const Claim& record : world.routers[*neighbour]->table) turn.learn(record);
  }
  router.ownership.on_disk_read(turn, saved);
  if (ran) router.ownership.steward.on_started(turn);
  router.ownership.steward.on_caught_up(turn, ran && neighbour);
  for (const Claim& record : saved) {
    const auto later_grant = [&](const Claim& other) {
      return other.address == record.address && other.generation > record.renewed;
    };
    if (record.live(world.now) && !covers(router.table, record) &&
        !turn.standing(record.phone, record.address).own && std::ranges::none_of(router.table, later_grant))
      world.fault = "2: a claim on the disk does not count";
  }
}

void crash(World& world, const Bounds& bounds, Index index) {
  Turn turn(world, bounds, index);
  Router& router = turn.router();
  router.up = false;
  router.ownership = {};
  router.table.clear();
  router.stopped = world.now;
  std::erase_if(world.pending, [&](const auto& pending) { return pending->to == router.id; });
}

void request(World& world, const Bounds& bounds, Index index, Index at, Kind kind,
             std::optional<Ipv4> address) {
  Phone& phone = world.phones[index];
  phone.request = {mac_of(index), kind, address,
                   phone.request.transaction + (kind == Kind::selecting ? 0 : 1)};
  phone.asking_at = at;
  if (phone.request.has_no_lease()) phone.lease.reset();
  Turn turn(world, bounds, at);
  turn.rules().granter.on_request(turn, phone.request);
}

void pass(World& world, const Bounds& bounds, Duration time) {
  world.now += time;
  world.history.long_alone = world.cut_off.has_value();
  for (Phone& phone : world.phones) {
    if (phone.lease && phone.lease->until <= world.now) phone.lease.reset();
  }
  for (Index index = 0; index < kRouters; ++index) {
    Turn turn(world, bounds, index);
    table::ClaimList& table = turn.router().table;
    for (const Claim& record : table) {
      if (record.until <= world.now) turn.rules().lapses.on_spent(turn, record);
    }
    table.erase(
        std::remove_if(table.begin(), table.end(), [&](const Claim& c) { return c.until <= world.now; }),
        table.end());
  }
}

void settle(World& world, const Bounds& bounds) {
  for (Index index = 0; index < kRouters; ++index) {
    if (world.routers[index]->up) Turn(world, bounds, index).update_routes();
  }
  while (!world.pending.empty()) happen(world, bounds, 0);
  for (Index from = 0; from < kRouters; ++from) {
    for (Index to = 0; to < kRouters; ++to) {
      for (const Claim& record : table::ClaimList(world.routers[from]->table)) {
        if (is_news(world, from, to, record)) spread(world, bounds, from, to, record);
      }
    }
  }
}

// Clocks that ran on date every disk. The routers start in the order of their numbers, from the one after the
// only disk's, which is lost.
void renew_on_one_disk(World& world, const Bounds& bounds, Index only) {
  const Phone::Lease granted = world.phones[0].lease.value();
  world.history.one_disk = true;
  for (Index index = 0; index < kRouters; ++index)
    Turn(world, bounds, index).router().disk_hangs = index != only;
  while (world.now < granted.until + 2 * ownership::kLongestTransit) {
    pass(world, bounds, (world.phones[0].lease.value().until - world.now) / 2);
    request(world, bounds, 0, only, Kind::renewing, granted.address);
    settle(world, bounds);
  }
  for (Index index = 0; index < kRouters; ++index) crash(world, bounds, index);
  for (Index later = 1; later <= kRouters; ++later) {
    const Index index = (only + later) % kRouters;
    start(world, bounds, index, index == only ? Disk::empty : Disk::kept,
          later == 1 ? std::nullopt : std::optional<Index>((only + 1) % kRouters));
    settle(world, bounds);
  }
}

// Lists the steps that one world allows.
class Steps {
 public:
  Steps(const World& world, const Bounds& bounds, const Visit& visit)
      : world_(world), bounds_(bounds), visit_(visit) {}

  void of_the_network() const;
  void of_router(Index index) const;
  void of_phone(Index index, Index at) const;
  void of_challenger(Index index, Index at) const;
  void of_time() const;

 private:
  // `costs` are the budgets that the step spends.
  template <typename Change, typename... Cost>
  void take(Step step, Change change, Cost... costs) const {
    if (((world_.left.*costs == 0) || ...)) return;
    World next = world_;
    (--(next.left.*costs), ...);
    change(next);
    visit_(step, next);
  }

  const World& world_;
  const Bounds& bounds_;
  const Visit& visit_;
};

// A message that is lost is one that never arrives.
void Steps::of_the_network() const {
  for (size_t number = 0; number < world_.pending.size(); ++number) {
    const Pending& pending = *world_.pending[number];
    const auto to = world_.running(pending.to);
    const auto from = world_.running(pending.from);
    if (!to || (from ? !world_.joined(*from, *to) : world_.cut_off == to)) continue;
    static constexpr std::array kMessages{"router {} gets a Borrow",   "router {} gets a Loan",
                                          "router {} gets a GiveBack", "router {} gets an Introduce",
                                          "router {} gets a Welcome",  "router {} gets a Recall",
                                          "router {} gets an Unused",  "router {} gets an AskQuiet",
                                          "router {} gets a Quiet",    "router {} gets a Lapsed"};
    static constexpr std::array kOthers{"", "router {} saves a claim", "router {} has a claim witnessed",
                                        "router {} saves a loan", "router {} reads an ending"};
    const char* what = pending.kind == Pending::Kind::message ? kMessages.at(pending.message.index())
                                                              : kOthers.at(static_cast<size_t>(pending.kind));
    take({what, *to}, [&](World& next) { happen(next, bounds_, number); });
    if (pending.kind != Pending::Kind::save) continue;
    take(
        {"router {} fails to save a claim", *to}, [&](World& next) { fail_to_save(next, bounds_, number); },
        &Budget::failed_saves);
  }
  for (Index from = 0; from < kRouters; ++from) {
    for (Index to = 0; to < kRouters; ++to) {
      for (const Claim& record : world_.routers[from]->table) {
        if (is_news(world_, from, to, record))
          take({"router {} learns a record of phone {}", to, record.phone.bytes[5]},
               [&](World& next) { spread(next, bounds_, from, to, record); });
      }
    }
  }
  if (!world_.cut_off) return;
  take({"the cut is mended"}, [](World& next) {
    next.cut_off.reset();
    next.history.long_alone = false;
  });
}

void Steps::of_router(Index index) const {
  if (!world_.routers[index]->up) {
    for (const Index other : {(index + 1) % kRouters, (index + 2) % kRouters}) {
      const bool heard = world_.routers[other]->up && world_.cut_off != index && world_.cut_off != other;
      const Index third = kRouters - index - other;
      if (!heard && world_.routers[third]->up && world_.cut_off != index && world_.cut_off != third) continue;
      const auto with = [&](Disk disk) {
        return [=, this](World& next) {
          start(next, bounds_, index, disk, heard ? std::optional(other) : std::nullopt);
        };
      };
      take({"router {} starts beside {}", index, other}, with(Disk::kept));
      if ((world_.history.ever_started >> index & 1) == 0) continue;
      take({"router {} starts beside {} with an old disk", index, other}, with(Disk::old),
           &Budget::lost_disks);
      take({"router {} starts beside {} with an empty disk", index, other}, with(Disk::empty),
           &Budget::lost_disks);
    }
    return;
  }
  const auto in_turn = [&](auto action) {
    return [=, this](World& next) {
      Turn turn(next, bounds_, index);
      action(turn);
    };
  };
  if (world_.history.split || world_.left.crashes < bounds_.budget.crashes || bounds_.newcomer)
    take({"router {} updates its routes", index}, in_turn([](Turn& turn) { turn.update_routes(); }));
  if (!world_.routers[index]->ready) {
    take({"router {} becomes ready", index}, in_turn([](Turn& turn) {
           turn.router().ready = true;
           turn.rules().on_ready(turn);
         }));
  }
  take({"router {}'s steward times out", index},
       in_turn([](Turn& turn) { turn.rules().on_timeout(turn, std::nullopt); }), &Budget::timeouts);
  for (Index phone = 0; phone < kPhones; ++phone) {
    if (!world_.routers[index]->ownership.granter.busy(mac_of(phone))) continue;
    take({"router {} times out for phone {}", index, phone},
         in_turn([=](Turn& turn) { turn.rules().on_timeout(turn, mac_of(phone)); }), &Budget::timeouts);
    take({"router {} gives phone {} up", index, phone},
         in_turn([=](Turn& turn) { turn.rules().granter.abandon(turn, mac_of(phone)); }), &Budget::timeouts);
  }
  take(
      {"router {} crashes", index}, [&](World& next) { crash(next, bounds_, index); }, &Budget::crashes);
  if (world_.cut_off) return;
  take(
      {"router {} is cut off", index},
      [&](World& next) {
        next.cut_off = index;
        next.history.split = true;
      },
      &Budget::cuts);
}

void Steps::of_phone(Index index, Index at) const {
  const Phone& phone = world_.phones[index];
  // Phones that have done nothing are alike, so they begin in order.
  if (!world_.routers[at]->up || (index > 0 && world_.phones[index - 1].request.transaction == 0)) return;
  of_challenger(index, at);
  const auto asks = [&](Kind kind, std::optional<Ipv4> address) {
    return [=, this](World& next) { request(next, bounds_, index, at, kind, address); };
  };
  if (phone.request.kind == Kind::selecting && !phone.asking_at)
    take({"phone {} takes up its offer at router {}", index, at},
         asks(Kind::selecting, phone.request.address));
  take({"phone {} asks router {} for any address", index, at}, asks(Kind::commit, std::nullopt),
       &Budget::requests);
  take({"phone {} asks router {} for an offer", index, at}, asks(Kind::discover, std::nullopt),
       &Budget::requests, &Budget::offers);
  if (!phone.lease) {
    for (uint32_t number = 0; number < kAddresses && phone.request.transaction == 0; ++number)
      take({"phone {} names a stale address at router {}", index, at},
           asks(Kind::init_reboot, address_at(number)), &Budget::requests, &Budget::stale_requests);
    return;
  }
  take({"phone {} renews at router {}", index, at}, asks(Kind::renewing, phone.lease->address),
       &Budget::requests);
  take(
      {"phone {} releases at router {}", index, at},
      [&](World& next) {
        next.phones[index] = {.request = {.transaction = phone.request.transaction}};
        Turn turn(next, bounds_, at);
        turn.rules().granter.on_release(turn, mac_of(index), phone.lease->address);
        const auto left = turn.standing(mac_of(index), phone.lease->address).own;
        if (left && !left->yields()) next.fault = "12: a released lease keeps its rank";
      },
      &Budget::releases);
  // `how` is what the lease is to become, so a RELEASE leaves it firm.
  const auto ends_unread = [&](Claim::State how) {
    return [=, this](World& next) {
      next.phones[index] = {.request = {.transaction = phone.request.transaction}};
      Turn turn(next, bounds_, at);
      turn.begin({.kind = Pending::Kind::ending,
                  .to = turn.self(),
                  .record = {.address = phone.lease->address, .phone = mac_of(index), .state = how}});
    };
  };
  take({"phone {}'s release waits in router {}", index, at}, ends_unread(Claim::State::firm),
       &Budget::late_releases);
  take({"phone {}'s decline waits in router {}", index, at}, ends_unread(Claim::State::declined),
       &Budget::late_declines);
}

// Any router in reach may be asked, however far behind it is.
void Steps::of_challenger(Index index, Index at) const {
  if (world_.left.challenges == 0) return;
  World scratch = world_;
  for (uint32_t number = 0; number < kAddresses * kRouters; ++number) {
    const Ipv4 address = address_at(number % kAddresses);
    const Index judge = number / kAddresses;
    const table::Standing standing = Turn(scratch, bounds_, at).standing(mac_of(index), address);
    if (!standing.barred() || !world_.joined(at, judge)) continue;
    const Claim winner = standing.rival.value();
    if (ownership::let_go(Turn(scratch, bounds_, judge).claims_at(address), winner, world_.now) != true)
      continue;
    take(
        {"phone {} challenges a winner at router {}", index, at},
        [&](World& next) {
          Turn turn(next, bounds_, at);
          ownership::give_way(turn, winner.phone, address, mac_of(index));
          if (const auto after = turn.standing(mac_of(index), address);
              after.barred() && after.rival->phone == winner.phone &&
              (after.rival->yields() || after.rival->same_claim(winner)))
            next.fault = "13: a winner that gave way still bars its challenger";
        },
        &Budget::challenges);
  }
}

void Steps::of_time() const {
  take(
      {"seconds pass"}, [&](World& next) { pass(next, bounds_, kWait); }, &Budget::waits);
  const auto unsaved = [](const auto& pending) { return pending->kind != Pending::Kind::message; };
  if (world_.left.ages == 0 || !tables_agree(world_) || std::ranges::any_of(world_.pending, unsaved)) return;
  take(
      {"most of a lease passes"},
      [&](World& next) {
        next.history.aged_apart |= next.cut_off.has_value();
        pass(next, bounds_, kAge);
      },
      &Budget::ages);
}

}  // namespace

World first_world(const Bounds& bounds) {
  World world;
  for (Index index = 0; index < kRouters; ++index)
    world.routers[index] = std::make_shared<Router>(RouterId::first_of(hardware_of(index)));
  for (Index index = 0; index < kRouters; ++index) {
    if (bounds.newcomer && index == 1) continue;
    start(world, bounds, index, Disk::kept, std::nullopt);
    settle(world, bounds);
  }
  if (bounds.resident) request(world, bounds, 0, 0, Kind::commit, std::nullopt);
  settle(world, bounds);
  if (bounds.full) request(world, bounds, 1, 1, Kind::commit, std::nullopt);
  settle(world, bounds);
  if (bounds.resident) world.phones[0].lease->resident = true;
  if (bounds.only_disk) renew_on_one_disk(world, bounds, *bounds.only_disk);
  if (bounds.apart) world.cut_off = 0;
  world.history.split = bounds.apart;
  settle(world, bounds);
  if (bounds.stranded) {
    pass(world, bounds, kWait);
    request(world, bounds, 0, 0, Kind::commit, std::nullopt);
    settle(world, bounds);
  }
  if (bounds.rebooted) {
    crash(world, bounds, 0);
    pass(world, bounds, kWait);
    if (bounds.resident) request(world, bounds, 0, 1, Kind::renewing, address_at(0));
    start(world, bounds, 0, Disk::kept, std::nullopt);
    settle(world, bounds);
  }
  Turn(world, bounds, 0).router().ready = !bounds.unready;
  pass(world, bounds, bounds.late ? (bounds.brief ? kBriefLease : 1h) - 1s : 3s);
  if (bounds.unheard) {
    request(world, bounds, 0, 1, Kind::renewing, address_at(0));
    settle(world, bounds);
    pass(world, bounds, kWait);
  }
  world.left = bounds.budget;
  return world;
}

void for_each_step(const World& world, const Bounds& bounds, const Visit& visit) {
  const Steps steps(world, bounds, visit);
  steps.of_the_network();
  steps.of_time();
  for (Index router = 0; router < kRouters; ++router) {
    steps.of_router(router);
    for (Index phone = 0; phone < kPhones; ++phone) steps.of_phone(phone, router);
  }
}

}  // namespace tidemesh::model
