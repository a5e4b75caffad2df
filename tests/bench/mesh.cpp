// Measures src/mesh alone, on the links and faults of a generated workload, with no phones.
// Usage: bench_mesh WORKLOAD ROUTERS SECONDS ROAMS_PER_SECOND [SEED [SHAPE]]

#include <fmt/core.h>

#include "scenario/generate.hpp"
#include "unit/mesh/node.hpp"

namespace tidemesh::test {
namespace {

constexpr Duration kTick = 10ms;
constexpr size_t kFlows = 1500;

void print_spread(std::string_view name, std::vector<double> samples) {
  if (samples.empty()) return;
  std::ranges::sort(samples);
  const auto at = [&](double share) { return samples[share * (samples.size() - 1)]; };
  fmt::print("{:<16} n {:<8} p50 {:<8.4g} p90 {:<8.4g} p99 {:<8.4g} max {:.4g}\n", name, samples.size(),
             at(0.5), at(0.9), at(0.99), at(1));
}

class Bench {
 public:
  Bench(const lab::Scenario& scenario, double rate)
      : scenario_(scenario),
        net_(scenario.routers.size(), scenario.seed),
        rate_(rate),
        random_(scenario.seed) {
    for (const lab::LinkSpec& link : scenario.links) {
      net_.link(link.ends[0], link.ends[1], {.delay = link.delay, .jitter = link.jitter, .up = link.up});
      for (const int end : {0, 1}) wire(link, end).loss = link.loss[end];
    }
    net_.lazy = true;
    for (size_t i = 0; i < kFlows; ++i) flows_.push_back({any_router(), any_router()});
    for (size_t i = 0; i < net_.size(); ++i) watch(i);
  }

  void run() {
    net_.run(12s);
    print_spread("stretch", stretches());
    for (size_t i = 0; i < net_.size(); ++i) net_.context(i).counters.clear();
    net_.wake_ups = net_.frames_received = 0;
    auto step = scenario_.steps.begin();
    for (Duration t{}; t < scenario_.length; t += kTick) {
      for (; step != scenario_.steps.end() && step->t <= t; ++step) apply(*step);
      roam();
      probe();
      if (t % 1s == 0s) sample_links();
      if ((t + kTick) % 1s != 0s) continue;
      wake_ups_.push_back(1.0 * std::exchange(net_.wake_ups, 0) / net_.size());
      frames_.push_back(1.0 * std::exchange(net_.frames_received, 0) / net_.size());
    }
    report();
  }

 private:
  struct Flow {
    size_t from;
    size_t to;
    std::optional<Time> broken;
    std::vector<size_t> path;  // when it last worked
  };

  size_t any_router() { return random_.below(net_.size()); }
  Wire& wire(const lab::LinkSpec& link, int end) { return net_.wire(link.ends[end], link.ends[1 - end]); }
  bool seasoned(size_t i) { return net_.running(i) && net_.now() - net_.context(i).started > 10s; }

  void watch(size_t i) {
    net_[i].on_count = [this, i](RouterId origin, uint32_t count) {
      const auto& born = born_[origin];
      if (i % 16 == 0 && seasoned(i)) spread_.push_back((net_.now() - born.at(count - 1)) / 1.0ms);
    };
  }

  void apply(const lab::Step& step) {
    for (const lab::LinkChange& change : step.links) {
      for (const int end : {0, 1}) {
        Wire& changed = wire(scenario_.links[change.link], end);
        if (step.verb != lab::Verb::degrade) changed.up = step.verb == lab::Verb::mend;
        upset_.push_back(scenario_.links[change.link].ends[end]);
        if (change.loss) changed.loss = (*change.loss)[end];
      }
    }
    for (const size_t router : step.routers) {
      if (step.verb == lab::Verb::kill) net_.kill(router);
      if (step.verb != lab::Verb::start) continue;
      net_.start(router);
      watch(router);
    }
  }

  void roam() {
    for (int ms = 0; ms < kTick / 1ms; ++ms) {
      for (owed_ += rate_ / 1000; owed_ >= 1; --owed_) {
        const size_t router = any_router();
        if (!seasoned(router)) continue;
        born_[net_.context(router).id].push_back(net_.now());
        net_[router].step();
      }
      net_.run(1ms);
    }
  }

  // Hops from `from` to every router over the links that are up, or 0 where there is no way.
  std::vector<size_t> hops_from(size_t from) {
    std::vector<size_t> hops(net_.size());
    for (size_t level = 0, found = 1; found > 0; ++level) {
      found = 0;
      for (const lab::LinkSpec& link : scenario_.links) {
        for (const int end : {0, 1}) {
          const size_t near = link.ends[end];
          const size_t far = link.ends[1 - end];
          if (level == 0 ? near != from : hops[near] != level) continue;
          if (hops[far] != 0 || far == from || !net_.running(far) || !wire(link, end).up) continue;
          hops[far] = level + 1;
          ++found;
        }
      }
    }
    return hops;
  }

  // While there is truly no way, an outage does not count.
  void probe() {
    std::vector<bool> changed(net_.size());
    for (size_t i = 0; i < net_.size(); ++i) {
      changed[i] = !net_.running(i) ||
                   std::exchange(changes_[i], net_.peek(i).next_hop_changes) != net_.peek(i).next_hop_changes;
    }
    for (const size_t router : std::exchange(upset_, {})) changed[router] = true;
    for (Flow& flow : flows_) {
      if (!flow.path.empty() && std::ranges::none_of(flow.path, [&](size_t i) { return changed[i]; }))
        continue;
      flow.path.clear();
      if (!seasoned(flow.from) || !seasoned(flow.to)) {
        flow.broken.reset();
      } else if (!net_.reaches(flow.from, flow.to)) {
        if (!flow.broken) flow.broken = net_.now();
        if ((net_.now() - *flow.broken) % 300ms == 0s && hops_from(flow.from)[flow.to] == 0) {
          flow.to = flow.from;
          flow.broken.reset();
        }
      } else {
        if (flow.broken) outages_.push_back((net_.now() - *flow.broken) / 1.0ms);
        flow.broken.reset();
        flow.path = {flow.from};
        while (const auto hop = net_.next(flow.path.back(), net_.context(flow.to).id))
          flow.path.push_back(*hop);
      }
    }
  }

  std::vector<double> stretches() {
    std::vector<double> ratios;
    for (size_t from = 0; from < net_.size(); from += 40) {
      if (!seasoned(from)) continue;
      const auto hops = hops_from(from);
      for (size_t to = 0; to < net_.size(); ++to) {
        if (hops[to] != 0 && net_.reaches(from, to))
          ratios.push_back(1.0 * net_.follow(from, to).hops / hops[to]);
      }
    }
    return ratios;
  }

  void sample_links() {
    history_.resize(2 * scenario_.links.size());
    worst_.resize(history_.size());
    for (size_t i = 0; i < history_.size(); ++i) {
      const lab::LinkSpec& link = scenario_.links[i / 2];
      auto& bytes = history_[i];
      if (!seasoned(link.ends[0]) || !seasoned(link.ends[1])) bytes.clear();
      bytes.push_back(wire(link, i % 2).bytes);
      if (bytes.size() <= 5) continue;
      worst_[i] = std::max(worst_[i], (bytes.back() - bytes.front()) / 12'500.0);
      bytes.pop_front();
    }
  }

  void report() {
    print_spread("final stretch", stretches());
    print_spread("outage ms", outages_);
    print_spread("spread ms", spread_);
    print_spread("link share %", worst_);
    print_spread("wake-ups/s", wake_ups_);
    print_spread("frames in/s", frames_);
    Counters counters;
    for (size_t i = 0; i < net_.size(); ++i) {
      if (!seasoned(i)) continue;
      for (const auto& [name, count] : net_.context(i).counters) counters[name] += count;
    }
    const double router_seconds = net_.size() * (scenario_.length / 1.0s);
    fmt::print("breaches {}; each router, each second:", net_.breaches());
    for (const auto& [name, count] : counters) fmt::print(" {} {:.3g}", name, count / router_seconds);
    fmt::print("\n");
  }

  const lab::Scenario& scenario_;
  MeshNetwork net_;
  double rate_;
  double owed_ = 0;
  Random random_;
  std::vector<Flow> flows_;
  std::vector<size_t> upset_;
  std::map<size_t, size_t> changes_;
  std::map<RouterId, std::vector<Time>> born_;
  std::vector<double> outages_;
  std::vector<double> spread_;
  std::vector<double> wake_ups_;  // of the mean router, in each second
  std::vector<double> frames_;
  std::vector<std::deque<uint64_t>> history_;
  std::vector<double> worst_;
};

}  // namespace
}  // namespace tidemesh::test

int main(int argc, char** argv) try {
  using namespace tidemesh;
  const std::vector<std::string> args(argv + 1, argv + argc);
  if (args.size() < 4) throw std::invalid_argument("give WORKLOAD ROUTERS SECONDS ROAMS_PER_SECOND");
  const lab::Scenario scenario = lab::generate(
      {.workload = args[0],
       .routers = std::stoul(args[1]),
       .phones = 100,
       .seconds = std::stod(args[2]),
       .seed = args.size() > 4 ? std::stoul(args[4]) : 1,
       .shape = args.size() > 5 && args[5] == "sparse" ? lab::Shape::sparse : lab::Shape::strip});
  test::Bench(scenario, std::stod(args[3])).run();
} catch (const std::exception& error) {
  std::fprintf(stderr, "bench_mesh: %s\n", error.what());
  return 2;
}
