#include <fmt/format.h>

#include <deque>
#include <set>

#include "procs/caretaker.hpp"
#include "procs/carrier.hpp"
#include "procs/peers.hpp"
#include "procs/procs.hpp"

namespace tidemesh::lab {
namespace procs {
namespace {

constexpr size_t kRoutersPerShard = 40;
constexpr size_t kRoutersPerBusyCore = 16;
constexpr size_t kLeasesPerCoreSecond = 27'000;
constexpr uint32_t kTickUs = 200;
constexpr uint32_t kPinnedTickUs = 500;

// A wake-up on another core costs several times one on the same core. But pinned runs cannot avoid each
// other, so only one that fills the machine is pinned.
std::vector<int> choose_pins(const Scenario& scenario, const ProcsOptions& procs) {
  std::vector<int> cpus = allowed_cpus();
  if (!procs.pin.value_or(scenario.routers.size() >= kRoutersPerBusyCore * cpus.size())) cpus.clear();
  return cpus;
}

uint32_t choose_shards(const Scenario& scenario, const RunOptions& options, size_t pins) {
  if (options.threads != 0) return options.threads;
  if (pins != 0) return pins;
  return std::min(1 + scenario.routers.size() / kRoutersPerShard, (allowed_cpus().size() + 1) / 2);
}

// Every router takes in every lease, so the usual rate of admission would overload a full machine.
RunOptions pace_warm_up(const Scenario& scenario, RunOptions options) {
  const size_t bearable = kLeasesPerCoreSecond * allowed_cpus().size() / (scenario.routers.size() + 1);
  if (options.admit_per_s == RunOptions{}.admit_per_s) {
    options.admit_per_s = std::clamp<size_t>(bearable, 1, options.admit_per_s);
  }
  return options;
}

// Joins the World to the threads: a Carrier for each shard, and a Caretaker for each router.
class ProcsEngine : public Engine {
 public:
  ProcsEngine(const Scenario& scenario, const RunOptions& options, const ProcsOptions& procs)
      : scenario_(scenario),
        progress_(options.progress),
        pins_(choose_pins(scenario, procs)),
        tick_(procs.tick_us.value_or(pins_.empty() ? kTickUs : kPinnedTickUs)),
        world_(scenario, options, choose_shards(scenario, options, pins_.size()), *this),
        unfinished_(scenario.routers.size()) {
    std::set<RouterIndex> wrong_clocks;
    for (const Step& step : scenario.steps) {
      if (step.verb == Verb::clock) wrong_clocks.insert(step.routers.begin(), step.routers.end());
    }
    if (procs.daemon != "tidemeshd") registrar_.emplace(scenario, settings_of(scenario, options, 0));
    for (RouterIndex router = 0; router < scenario.routers.size(); ++router) {
      Post& post = posts_.emplace_back();
      post.site = {.router = router,
                   .uplink = scenario.routers[router].uplink,
                   .wrong_clock = wrong_clocks.contains(router),
                   .cpu = cpu_of(world_.shard_of(router)),
                   .settings = settings_of(scenario, options, router),
                   .folder = fs::path(Sandbox::kRoot) / std::to_string(scenario.routers[router].id)};
      post.caretaker.emplace(post.site, sandbox_,
                             registrar_ ? make_peer(post.site, procs, *registrar_)
                                        : make_tidemeshd(post.site, procs, world_.sample()),
                             listener_for(router));
    }
  }

  // Stops the routers side by side, and before anything that their threads use is gone.
  ~ProcsEngine() override {
    for (Post& post : posts_) {
      if (post.caretaker) post.caretaker->stop();
    }
    for (Post& post : posts_) post.caretaker.reset();
  }

  Record run();
  std::string logs() const;

  void apply(Time /*now*/, RouterIndex router, const Step& step) override {
    Post& post = posts_[router];
    if (step.verb == Verb::start && !std::exchange(post.powered, true)) ++post.boots;
    if (step.verb == Verb::kill && step.power) {
      post.powered = false;
      carrier_of(router).unplug(router);
    }
    post.caretaker->apply(step);
  }
  void set_radio(Time /*now*/, RouterIndex router, bool up) override {
    posts_[router].caretaker->set_radio(up);
  }
  void begin(Time /*now*/, RouterIndex router) override { posts_[router].caretaker->begin(); }
  void end(Time /*now*/, RouterIndex router) override { posts_[router].running_at_end = true; }
  void receive(Time now, RouterIndex router, Port port, Bytes frame) override {
    if (registrar_ && port == Port::access && serve_for_peer(now, router, frame)) return;
    carrier_of(router).deliver(now, router, port, frame);
  }
  void station(Time /*now*/, RouterIndex router, Mac phone, bool connected) override {
    if (registrar_ && connected) move_route(phone, router);
    carrier_of(router).announce(router, phone, connected);
  }

 private:
  struct Post {
    Site site;
    std::optional<Caretaker> caretaker;
    // These belong to the carrier's thread.
    bool powered = false;
    uint32_t boots = 0;
    bool running_at_end = false;
  };

  Carrier& carrier_of(RouterIndex router) { return carriers_[world_.shard_of(router)]; }
  std::optional<int> cpu_of(uint32_t shard) const {
    return pins_.empty() ? std::nullopt : std::optional(pins_[shard % pins_.size()]);
  }
  Caretaker::Listener listener_for(RouterIndex router);
  bool serve_for_peer(Time now, RouterIndex router, Bytes frame);
  void move_route(Mac phone, RouterIndex to);
  void carry(uint32_t shard);
  void add_costs(Record& record) const;
  void note_crash(RouterIndex router, const std::string& how);
  void fail(const std::exception_ptr& error);

  const Scenario& scenario_;
  bool progress_;
  std::vector<int> pins_;
  Duration tick_;
  Sandbox sandbox_;
  World world_;
  std::optional<Registrar> registrar_;  // for babeld and bird
  Time epoch_{};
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
      .report =
          [=, this](Time when, const Event& event) {
            post([=, this, copy = event, detail = std::string(event.detail)]() mutable {
              copy.detail = detail;
              world_.report(Time{when - epoch_}, router, copy);
            });
          },
      .dumped =
          [=, this](TableDump table) {
            post([=, this, table = std::move(table), when = monotonic_now()]() mutable {
              world_.dump(Time{when - epoch_}, std::move(table));
            });
          },
      .crashed = [=, this](const std::string& how) { post([=, this] { note_crash(router, how); }); },
      .finished =
          [this] {
            if (--unfinished_ == 0) stop_ = true;
          },
      .failed = [this](const std::exception_ptr& error) { fail(error); },
  };
}

// Gives true if the lab has answered the phone's frame itself.
bool ProcsEngine::serve_for_peer(Time now, RouterIndex router, Bytes frame) {
  move_route({Reader(frame.subspan(sizeof(Mac))).array<sizeof(Mac)>()}, router);
  const std::optional<Buffer> answer = registrar_->answer(frame);
  if (answer) world_.transmit(now, router, Port::access, *answer);
  return answer.has_value();
}

void ProcsEngine::move_route(Mac phone, RouterIndex to) {
  const RouterIndex from = registrar_->move(number_of(phone), to);
  for (const RouterIndex router : {to, from}) {
    if (from == to || router == kNone) return;
    posts_[router].caretaker->on_board(
        [=, this](Board& board) { registrar_->update(board, router, number_of(phone)); });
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
  if (const auto cpu = cpu_of(shard)) pin_thread(*cpu);
  carriers_[shard].run([&] { return stop_ || world_.finished(shard); });
  for (Post& post : posts_) {
    if (!stop_ && world_.shard_of(post.site.router) == shard) post.caretaker->finish(post.running_at_end);
  }
  carriers_[shard].run([&] { return stop_.load(); });
} catch (...) {
  fail(std::current_exception());
}

Record ProcsEngine::run() {
  epoch_ = monotonic_now();
  for (uint32_t shard = 0; shard < world_.shards(); ++shard)
    carriers_.emplace_back(world_, shard, epoch_, tick_);
  {
    std::vector<std::jthread> threads;
    for (uint32_t shard = 0; shard < world_.shards(); ++shard)
      threads.emplace_back([=, this] { carry(shard); });
  }
  if (const std::lock_guard lock(mutex_); error_) std::rethrow_exception(error_);

  Record record = world_.take_record();
  record.engine = "procs";
  record.wall_seconds = (monotonic_now() - epoch_) / 1.0s;
  record.crashes = crashes_;
  add_costs(record);
  return record;
}

void ProcsEngine::add_costs(Record& record) const {
  CpuUse daemons;
  Duration starvation{};
  for (const Post& post : posts_) {
    record.resources.push_back(post.caretaker->usage().resources);
    daemons += post.caretaker->usage().cpu;
    starvation = std::max(starvation, post.caretaker->usage().starvation);
  }
  LagMeter lag;
  Duration carrying{};
  for (const Carrier& carrier : carriers_) {
    lag.add(carrier.lag());
    carrying += carrier.cpu_used();
  }
  const Duration wait = daemons.waiting / std::max<int64_t>(daemons.turns, 1);
  record.lag = lag.verdict(wait, starvation);
  if (!progress_) return;
  const std::chrono::duration<double> span = scenario_.length + record.tail;
  fmt::print(stderr,
             "daemons: {:.2f} cores, {:.0f} wake-ups a second, waits for a core of {:.2f} ms on average "
             "and {} ms in the worst second\n",
             daemons.running / span, daemons.turns / span.count(), wait / 1.0ms, starvation / 1ms);
  fmt::print(stderr, "lab: {:.2f} cores, {:.0f} frames a second, lag p99 {:.2f} ms and max {:.1f} ms\n",
             carrying / span, lag.frames() / span.count(), record.lag->p99 / 1.0ms, record.lag->max / 1.0ms);
}

std::string ProcsEngine::logs() const {
  std::string all;
  for (const Post& post : posts_) {
    const std::string log = read_file(post.site.log());
    if (!log.empty()) all += fmt::format("== router {}\n{}", scenario_.routers[post.site.router].id, log);
  }
  return all;
}

}  // namespace
}  // namespace procs

Record run_procs(const Scenario& scenario, const RunOptions& options, const ProcsOptions& chosen) {
  procs::require_capacity(scenario.routers.size(), scenario.links.size());
  procs::find_program(chosen.daemon);
  const RunOptions paced = procs::pace_warm_up(scenario, options);
  Record record;
  std::string logs;
  // The calling thread keeps the machine's own mounts, where the report goes.
  procs::in_new_thread([&] {
    procs::ProcsEngine engine(scenario, paced, chosen);
    record = engine.run();
    logs = engine.logs();
  });
  if (!options.out.empty()) procs::write_file(procs::fs::path(options.out) / "routers.log", logs);
  return record;
}

}  // namespace tidemesh::lab
