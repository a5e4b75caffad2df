#include "realtime/engine.hpp"

#include <fmt/format.h>

#include <deque>
#include <set>

#include "procs/caretaker.hpp"
#include "procs/carrier.hpp"
#include "procs/durable.hpp"
#include "procs/kernel_tcp.hpp"
#include "procs/load.hpp"
#include "procs/peers.hpp"
#include "procs/recovery.hpp"
#include "procs/sizing.hpp"
#include "span/party.hpp"
#include "world/plan.hpp"

namespace tidemesh::lab {
namespace procs {
namespace {

void show_letters(const Span& span) {
  fmt::print(stderr, "letters from other machines: {}, late by {:.2f} ms at p99 and {:.1f} ms at most\n",
             span.letters, span.late_p99 / 1.0ms, span.late_max / 1.0ms);
}

// Joins the World to the threads: a Carrier for each shard, and a Caretaker for each router.
class ProcsEngine : public Engine {
 public:
  // There is a party only if other machines run the rest of the district.
  ProcsEngine(const Scenario& scenario, const RunOptions& options, const ProcsOptions& procs,
              const Stretch& stretch, span::Party* party)
      : scenario_(scenario),
        party_(party),
        patience_(Seconds(procs.wait_s)),
        progress_(options.progress),
        sizing_(stretch.routers.size(), options, procs),
        world_(scenario, sizing_.paced, sizing_.shards, *this, stretch),
        epoch_(party != nullptr ? party->courier().epoch() : own_epoch_),
        posts_(scenario.routers.size()),
        unfinished_(stretch.routers.size()) {
    if (!sizing_.pins.empty()) {
      keep_heap();
      usher_.emplace();
    }
    const fs::path states = state_root(procs);
    if (!procs.recover.empty()) recovery_.emplace(scenario, procs.recover);
    if (!procs.leases.empty()) lease_file_.emplace(scenario, procs.leases);
    std::set<RouterIndex> odd_clocks;
    std::set<RouterIndex> interrupted;
    for (const Step& step : scenario.steps) {
      if (step.verb == Verb::clock || step.verb == Verb::slow)
        odd_clocks.insert(step.routers.begin(), step.routers.end());
      if (step.verb == Verb::kill || step.verb == Verb::pause)
        interrupted.insert(step.routers.begin(), step.routers.end());
    }
    if (procs.daemon != "tidemeshd") registrar_.emplace(scenario, settings_of(scenario, options, 0));
    for (uint32_t download = 0; procs.kernel_tcp && download < world_.plan().downloads.size(); ++download) {
      for (const Socket::End end : {Socket::End::phone, Socket::End::host})
        sockets_.emplace_back(end, download, world_.plan().over_ipv6(download), world_.plan().options.ecn,
                              world_.plan().is_upload(download));
    }
    for (const RouterIndex router : stretch.routers) {
      const std::string name = std::to_string(scenario.routers[router].id);
      Post& post = posts_[router];
      post.site = {.router = router,
                   .uplink = scenario.routers[router].uplink,
                   .nat = scenario.nat,
                   .odd_clocks = odd_clocks.contains(router),
                   .interrupted = interrupted.contains(router),
                   .cpu = sizing_.cpu_of(world_.shard_of(router)),
                   .settings = settings_of(scenario, options, router),
                   .folder = fs::path(Sandbox::kRoot) / name,
                   .state = states / name,
                   .real_syncs = !procs.state.empty() && !procs.drop_syncs};
      fs::create_directory(post.site.folder);
      post.caretaker.emplace(post.site, sandbox_, usher_ ? &*usher_ : nullptr,
                             registrar_ ? make_peer(post.site, procs, *registrar_)
                                        : make_tidemeshd(post.site, procs, world_.sample()),
                             listener_for(router));
    }
  }

  // Stops the routers side by side, and before anything that their threads use is gone.
  ~ProcsEngine() override {
    if (party_ != nullptr) party_->courier().close();
    for (Post& post : posts_) {
      if (post.caretaker) post.caretaker->stop();
    }
    for (Post& post : posts_) post.caretaker.reset();
  }

  std::optional<Record> run();
  std::string logs() const;

  void apply(Time /*now*/, RouterIndex router, const Step& step) override {
    Post& post = posts_[router];
    if (step.verb == Verb::start && !std::exchange(post.powered, true)) ++post.boots;
    if (step.verb == Verb::kill && step.power) {
      post.powered = false;
      carrier_of(router).unplug(router);
    }
    post.caretaker->apply(recovery_ ? Step{.verb = Verb::start, .disk = Disk::kept} : step);
  }
  void set_radio(Time /*now*/, RouterIndex router, bool up) override {
    posts_[router].caretaker->set_radio(up);
  }
  void begin(Time now, RouterIndex router) override {
    origin_ = epoch_.load() + (now - Time{});
    posts_[router].caretaker->begin(origin_);
    if (!registrar_) return;
    for (const Step* step : moves_from(world_.plan(), router)) {
      if (!posts_[step->to].caretaker) world_.wake_at(now + step->t + step->dark, router, step->phone);
    }
  }
  // The phone is associating on another machine, so a peer here must give up its route.
  void wake(Time /*now*/, RouterIndex /*router*/, uint32_t phone) override { move_route(phone, kNone); }
  void end(Time /*now*/, RouterIndex router) override { posts_[router].running_at_end = true; }
  void receive(Time now, RouterIndex router, Port port, Bytes frame) override {
    if (registrar_ && port == Port::access && serve_for_peer(now, router, frame)) return;
    carrier_of(router).deliver(now, router, port, frame);
  }
  void station(Time /*now*/, RouterIndex router, Mac phone, bool connected) override {
    if (registrar_ && connected) move_route(number_of(phone), router);
    carrier_of(router).announce(router, phone, connected);
  }
  Socket* socket(uint32_t download, Socket::End end) override {
    return sockets_.empty() ? nullptr : &sockets_[2 * size_t{download} + static_cast<size_t>(end)];
  }
  void saw(const Sight& sight) override {
    if (lease_file_) lease_file_->add(sight);
  }

 private:
  struct Post {
    Site site;
    std::optional<Caretaker> caretaker;  // unless another machine has the router
    // These belong to the carrier's thread.
    bool powered = false;
    uint32_t boots = 0;
    bool running_at_end = false;
  };

  Carrier& carrier_of(RouterIndex router) { return carriers_[world_.shard_of(router)]; }
  Caretaker::Listener listener_for(RouterIndex router);
  bool serve_for_peer(Time now, RouterIndex router, Bytes frame);
  void move_route(PhoneIndex phone, RouterIndex to);
  void carry(uint32_t shard);
  std::vector<Reading> watch_machine() const;
  std::vector<Load> loads(std::span<const Reading> readings) const;
  span::Share take_share();
  void show_worst_seconds() const;
  void note_crash(RouterIndex router, const std::string& how);
  void fail(const std::exception_ptr& error);

  const Scenario& scenario_;
  span::Party* party_;
  Duration patience_;
  bool progress_;
  Sizing sizing_;
  Sandbox sandbox_;
  std::optional<Usher> usher_;
  World world_;
  std::optional<Registrar> registrar_;  // for babeld and bird
  std::optional<LeaseFile> lease_file_;
  std::optional<Recovery> recovery_;
  std::atomic<Time> origin_ = kNever;  // time 0, on CLOCK_MONOTONIC
  std::atomic<Time> own_epoch_;
  const std::atomic<Time>& epoch_;
  std::deque<KernelTcp> sockets_;  // both ends of each download, or none
  std::deque<Carrier> carriers_;
  std::deque<Post> posts_;
  std::atomic<size_t> unfinished_;
  std::atomic<bool> stop_ = false;

  std::mutex mutex_;  // for these two
  std::exception_ptr error_;
  std::vector<std::string> crashes_;
};

Caretaker::Listener ProcsEngine::listener_for(RouterIndex router) {
  const auto post = [this, router](Mailbox::Job job) { carrier_of(router).post(std::move(job)); };
  return {
      .powered =
          [=, this](Board& board, uint32_t boot) {
            post([=, this, &board] {
              // Otherwise its power has been cut meanwhile, and the board is gone.
              if (posts_[router].powered && posts_[router].boots == boot)
                carrier_of(router).plug(router, board);
            });
          },
      .heard =
          [=, this](std::vector<Caretaker::Heard> all) {
            post([=, this, all = std::move(all)]() mutable {
              for (auto& [when, event, detail] : all) {
                event.detail = detail;
                world_.report(Time{when - epoch_.load()}, router, event);
              }
            });
          },
      .dumped =
          [=, this](TableDump table) {
            if (recovery_) recovery_->inspect(table, monotonic_now() - epoch_.load());
            post([=, this, table = std::move(table), when = monotonic_now()]() mutable {
              world_.dump(Time{when - epoch_.load()}, std::move(table));
            });
          },
      .crashed = [=, this](const std::string& how) { post([=, this] { note_crash(router, how); }); },
      .finished =
          [this] {
            if (--unfinished_ > 0) return;
            if (party_ != nullptr) return party_->courier().finish();
            stop_ = true;
          },
      .failed = [this](const std::exception_ptr& error) { fail(error); },
  };
}

// Gives true if the lab has answered the phone's frame itself.
bool ProcsEngine::serve_for_peer(Time now, RouterIndex router, Bytes frame) {
  move_route(number_of(Mac{Reader(frame.subspan(sizeof(Mac))).array<sizeof(Mac)>()}), router);
  const std::optional<Buffer> answer = registrar_->answer(frame);
  if (answer) world_.transmit(now, router, Port::access, *answer);
  return answer.has_value();
}

void ProcsEngine::move_route(PhoneIndex phone, RouterIndex to) {
  const RouterIndex from = registrar_->move(phone, to);
  for (const RouterIndex router : {to, from}) {
    if (from == to || router == kNone) continue;
    posts_[router].caretaker->on_board([=, this](Board& board) { registrar_->update(board, router, phone); });
  }
}

void ProcsEngine::note_crash(RouterIndex router, const std::string& how) {
  const std::string crash = fmt::format("router {} {}", scenario_.routers[router].id, how);
  // The warm-up would wait for it in vain.
  if (!world_.origin(world_.shard_of(router))) throw std::runtime_error(crash);
  const std::lock_guard lock(mutex_);
  crashes_.push_back(crash);
}

void ProcsEngine::fail(const std::exception_ptr& error) {
  const std::lock_guard lock(mutex_);
  if (!error_) error_ = error;
  stop_ = true;
}

// Frames go on while the tables are dumped, or the routers would lose their neighbours first.
void ProcsEngine::carry(uint32_t shard) try {
  if (const auto cpu = sizing_.cpu_of(shard)) allow_cpus({*cpu});
  carriers_[shard].run([&] { return stop_ || world_.finished(shard); });
  for (Post& post : posts_) {
    if (!stop_ && post.caretaker && world_.shard_of(post.site.router) == shard)
      post.caretaker->finish(post.running_at_end);
  }
  carriers_[shard].run([&] { return stop_.load(); });
} catch (...) {
  fail(std::current_exception());
}

std::optional<Record> ProcsEngine::run() {
  own_epoch_ = monotonic_now();
  if (party_ != nullptr) {
    party_->courier().meet(world_, patience_,
                           {.all_finished = [this] { stop_ = true; },
                            .failed = [this](const std::exception_ptr& error) { fail(error); }});
  }
  for (uint32_t shard = 0; shard < world_.shards(); ++shard)
    carriers_.emplace_back(world_, shard, epoch_,
                           [this] { return sizing_.tick_for(usher_ ? usher_->crowded_wait() : 0us); });
  std::vector<Reading> readings;
  {
    std::vector<std::jthread> threads;
    for (uint32_t shard = 0; shard < world_.shards(); ++shard)
      threads.emplace_back([=, this] { carry(shard); });
    threads.emplace_back([&] { readings = watch_machine(); });
  }
  if (const std::lock_guard lock(mutex_); error_) std::rethrow_exception(error_);

  std::optional<span::Share> share = take_share();
  if (party_ != nullptr) share = party_->pool(std::move(*share), world_.plan());
  if (!share) return std::nullopt;
  Record record = world_.record_of(std::move(share->logs));
  record.engine = "procs";
  record.wall_seconds = (monotonic_now() - epoch_.load()) / 1.0s;
  record.crashes = share->crashes;
  record.lag = share->lag;
  record.load = loads(readings);
  if (recovery_) record.survival = recovery_->verdict(share->holders);
  if (party_ != nullptr) record.span = share->span;
  record.resources.resize(posts_.size());
  for (const auto& [router, resources] : share->resources) record.resources[router] = resources;
  return record;
}

std::vector<Reading> ProcsEngine::watch_machine() const {
  constexpr Duration kLook = 20ms;
  if (usher_) run_before_daemons("watcher", Urgency::chores);
  const std::vector<int> cpus = allowed_cpus();
  std::vector<Reading> readings;
  while (!stop_ && std::cmp_less_equal(readings.size(), world_.plan().end() / 1s)) {
    const Time due = origin_.load() == kNever ? kNever : origin_.load() + Seconds(readings.size());
    sleep_until(std::min(due, monotonic_now() + kLook));
    if (monotonic_now() >= due) readings.push_back(read_machine(cpus));
  }
  return readings;
}

std::vector<Load> ProcsEngine::loads(std::span<const Reading> readings) const {
  std::vector<Duration> carrying(readings.size());
  for (const Carrier& carrier : carriers_) {
    for (size_t second = 0; second < std::min(carrying.size(), carrier.seconds().size()); ++second)
      carrying[second] += std::chrono::round<Duration>(carrier.seconds()[second].busy * 1.0s);
  }
  std::vector<DaemonLoad> daemons;
  for (const Post& post : posts_) {
    if (post.caretaker) daemons.push_back({post.site.router, post.caretaker->usage().seconds});
  }
  return loads_of(allowed_cpus().size(), readings, carrying, daemons);
}

span::Share ProcsEngine::take_share() {
  span::Share share{.logs = world_.take_logs(), .crashes = crashes_};
  if (recovery_) share.holders = recovery_->holders();
  CpuUse daemons;
  Caretaker::Usage hungriest;
  Duration late_start{};
  for (const Post& post : posts_) {
    if (!post.caretaker) continue;
    share.resources.emplace_back(post.site.router, post.caretaker->usage().resources);
    daemons += post.caretaker->usage().cpu;
    late_start = std::max(late_start, post.caretaker->usage().late_start);
    if (post.caretaker->usage().starvation > hungriest.starvation) hungriest = post.caretaker->usage();
  }
  LagMeter lag;
  Duration carrying{};
  for (const Carrier& carrier : carriers_) {
    lag.add(carrier.lag());
    carrying += carrier.cpu_used();
  }
  const Duration wait = daemons.waiting / std::max<int64_t>(daemons.turns, 1);
  share.lag = lag.verdict(wait, hungriest.starvation);
  share.lag.start = late_start;
  if (!progress_) return share;
  const std::chrono::duration<double> span = world_.plan().end();
  fmt::print(stderr,
             "daemons: {:.2f} cores, {:.0f} wake-ups a second, waits for a core of {:.2f} ms on average "
             "and {} ms in the worst second, up to t={:.1f}\n",
             daemons.running / span, daemons.turns / span.count(), wait / 1.0ms, hungriest.starvation / 1ms,
             hungriest.starved_at / 1.0s);
  fmt::print(stderr, "lab: {:.2f} cores, {:.0f} frames a second, lag p99 {:.2f} ms and max {:.1f} ms\n",
             carrying / span, lag.frames() / span.count(), share.lag.p99 / 1.0ms, share.lag.max / 1.0ms);
  if (late_start > 0s) fmt::print(stderr, "lab: up to {} ms to start a router\n", late_start / 1ms);
  show_worst_seconds();
  if (party_ != nullptr) show_letters(party_->courier().measured());
  return share;
}

void ProcsEngine::show_worst_seconds() const {
  Carrier::Second busiest;
  Carrier::Second latest;
  for (const Carrier& carrier : carriers_) {
    for (const Carrier::Second& second : carrier.seconds()) {
      if (second.busy > busiest.busy) busiest = second;
      if (second.late > latest.late) latest = second;
    }
  }
  for (const auto& [which, second] : {std::pair("busiest", busiest), std::pair("latest", latest)}) {
    fmt::print(stderr,
               "lab's {} thread: {:.0f}% busy, with a tick {:.1f} ms late, in the second up to t={:.1f}\n",
               which, 100 * second.busy, second.late / 1.0ms, second.ended / 1.0s);
  }
}

std::string ProcsEngine::logs() const {
  std::string all;
  for (const Post& post : posts_) {
    const std::string log = post.caretaker ? read_file(post.site.log()) : "";
    if (!log.empty()) all += fmt::format("== router {}\n{}", scenario_.routers[post.site.router].id, log);
  }
  return all;
}

}  // namespace
}  // namespace procs

std::optional<Record> run_procs(const Scenario& scenario, const RunOptions& options,
                                const ProcsOptions& chosen) {
  if (scenario.channel_kbps && !chosen.machines.empty())
    throw BadInput("\"channel_kbps\" needs one machine, since neighbours must hear each other at once");
  std::optional<span::Party> party;
  if (!chosen.machines.empty()) party.emplace(scenario, options, chosen);
  const Stretch stretch = party ? party->courier().stretch() : whole_district(scenario);
  const size_t routers = stretch.routers.size();
  size_t power_cuts = 0;
  for (const Step& step : scenario.steps) {
    if (step.verb == Verb::kill && step.power) power_cuts += step.routers.size();
  }
  procs::require_capacity(
      routers, scenario.links.size() * routers / std::max<size_t>(scenario.routers.size(), 1), power_cuts);
  procs::find_program(chosen.daemon);
  std::optional<Record> record;
  std::string logs;
  // The calling thread keeps the machine's own mounts, where the report goes.
  procs::in_new_thread([&] {
    procs::ProcsEngine engine(scenario, options, chosen, stretch, party ? &*party : nullptr);
    record = engine.run();
    logs = engine.logs();
  });
  if (!options.out.empty()) procs::write_file(procs::fs::path(options.out) / "routers.log", logs);
  return record;
}

}  // namespace tidemesh::lab
