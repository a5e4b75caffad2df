#include "sim/simulator.hpp"

#include <fmt/format.h>

#include <barrier>
#include <thread>

#include "sim/machine.hpp"
#include "sim/table_watch.hpp"
#include "world/log.hpp"

namespace tidemesh::lab {
namespace {

constexpr size_t kRoutersPerThread = 40;

uint32_t threads_for(const Scenario& scenario, const RunOptions& options) {
  if (options.tracing()) return 1;  // so that the lines come in order
  if (options.threads != 0) return options.threads;
  return std::min<size_t>(std::thread::hardware_concurrency(), scenario.routers.size() / kRoutersPerThread);
}

// The shards run in lock step, through windows no longer than the world's lookahead, so nothing that one does
// in a window can reach another before the next. Between windows, at fixed times, the tables are checked for
// loops.
class Simulator : Engine {
 public:
  Simulator(const Scenario& scenario, const RunOptions& options)
      : scenario_(scenario),
        world_(scenario, options, threads_for(scenario, options), *this),
        check_interval_(world_.sample() == 1 ? 1ms : 10ms),
        lanes_(world_.shards(), Lane{TableWatch(world_.sample())}),
        window_done_(world_.shards(), Planner{this}),
        check_done_(world_.shards()) {
    for (RouterIndex router = 0; router < scenario.routers.size(); ++router) {
      machines_.push_back(std::make_unique<Machine>(scenario, options, world_,
                                                    lanes_[world_.shard_of(router)].watch, router));
      kernels_.push_back(&machines_.back()->kernel());
    }
  }

  Record run() {
    {
      std::vector<std::jthread> threads;
      for (uint32_t shard = 1; shard < world_.shards(); ++shard)
        threads.emplace_back([this, shard] { work(shard); });
      work(0);
    }
    return take_record();
  }

 private:
  // What one thread writes.
  struct alignas(64) Lane {
    TableWatch watch;
    Time next_due;
  };
  struct Planner {
    Simulator* simulator;
    void operator()() const noexcept { simulator->plan_window(); }
  };

  void apply(Time now, RouterIndex router, const Step& step) override { machines_[router]->apply(now, step); }
  void set_radio(Time now, RouterIndex router, bool up) override { machines_[router]->set_radio(now, up); }
  void begin(Time now, RouterIndex router) override { machines_[router]->begin(now + scenario_.length); }
  void end(Time now, RouterIndex router) override { machines_[router]->end(now); }
  void receive(Time now, RouterIndex router, Port port, Bytes frame) override {
    machines_[router]->receive(now, port, frame);
  }
  void station(Time now, RouterIndex router, Mac phone, bool connected) override {
    machines_[router]->station(now, phone, connected);
  }
  void wake(Time now, RouterIndex router, uint32_t /*token*/) override { machines_[router]->wake(now); }

  void work(uint32_t shard) {
    Lane& lane = lanes_[shard];
    while (!finished_) {
      lane.next_due = world_.advance(shard, window_last_);
      window_done_.arrive_and_wait();
      if (!check_at_) continue;
      lane.watch.check(*check_at_, kernels_, world_.truth(*check_at_ - 1us, shard));
      check_done_.arrive_and_wait();
    }
  }

  void plan_window() {
    const Time start = std::ranges::min_element(lanes_, {}, &Lane::next_due)->next_due;
    check_at_.reset();
    if (start >= next_check_) {
      if (!std::ranges::all_of(lanes_, &TableWatch::idle, &Lane::watch)) check_at_ = next_check_;
      next_check_ = start + check_interval_ - start.time_since_epoch() % check_interval_;
    }
    window_last_ = std::min(start + world_.lookahead(), next_check_) - 1us;
    finished_ = world_.finished(0);
  }

  Record take_record() {
    Record record = world_.take_record();
    record.engine = "sim";
    for (const Lane& lane : lanes_) {
      for (Loop loop : lane.watch.loops()) {
        loop.first -= record.warm_up;
        loop.last -= record.warm_up;
        record.loops.push_back(loop);
      }
    }
    merge_loops(record.loops);
    for (RouterIndex router = 0; router < machines_.size(); ++router) {
      record.resources.push_back(machines_[router]->resources());
      const std::string& crash = machines_[router]->crash();
      if (!crash.empty())
        record.crashes.push_back(fmt::format("router {}: {}", scenario_.routers[router].id, crash));
    }
    return record;
  }

  const Scenario& scenario_;
  World world_;
  const Duration check_interval_;
  std::vector<Lane> lanes_;
  std::vector<std::unique_ptr<Machine>> machines_;
  std::vector<const Kernel*> kernels_;
  std::barrier<Planner> window_done_;
  std::barrier<> check_done_;

  Time window_last_;
  Time next_check_;
  std::optional<Time> check_at_;
  bool finished_ = false;
};

}  // namespace

Record simulate(const Scenario& scenario, const RunOptions& options) {
  return Simulator(scenario, options).run();
}

}  // namespace tidemesh::lab
