// Measures, in virtual time, how a link comes up, stays up and fails. The argument is link-hours per row.
#include <fmt/format.h>

#include <cstdlib>

#include "support/speaker_node.hpp"

namespace tidemesh::test {
namespace {

constexpr int kTrials = 2000;

Net settled_pair(const Wire& wire, uint64_t seed) {
  Net net(2, seed);
  net.link(0, 1, wire);
  net.run(30s + Duration(seed * 50));
  return net;
}

std::string median_and_p99(const std::function<Duration(uint64_t)>& trial) {
  std::vector<Duration> times(kTrials);
  for (int seed = 0; seed < kTrials; ++seed) times[seed] = trial(seed);
  std::ranges::sort(times);
  return fmt::format("{} / {}", times[kTrials / 2] / 1ms, times[kTrials * 99 / 100] / 1ms);
}

Duration time_until(Net& net, bool (*done)(const Net&)) {
  const Time start = net.now();
  net.run_until([&] { return done(net); }, 1min);
  return net.now() - start;
}

Duration time_to_meet(const Wire& wire, uint64_t seed) {
  Net net(2, seed);
  net.run(2s + Duration(seed * 50));
  net.link(0, 1, wire);
  return time_until(net, both_up);
}

Duration time_to_fail(const Wire& wire, uint64_t seed, bool one_way) {
  Net net = settled_pair(wire, seed);
  net.wire(0, 1).up = false;
  net.wire(1, 0).up = one_way;
  return time_until(net, both_down);
}

void print_row(std::string_view name, const Wire& wire, int hours) {
  Net net = settled_pair(wire, 0);
  net.wire(0, 1).bytes = net[0].downs = net[0].cost_changes = 0;
  net.run(hours * 1h);
  fmt::print("| {} | {} | {} | {} | {} | {:.2f} | {} |\n", name,
             median_and_p99([&](uint64_t seed) { return time_to_meet(wire, seed); }),
             median_and_p99([&](uint64_t seed) { return time_to_fail(wire, seed, false); }),
             median_and_p99([&](uint64_t seed) { return time_to_fail(wire, seed, true); }), net[0].downs,
             1.0 * net[0].cost_changes / hours, net.wire(0, 1).bytes / (hours * 3600));
}

}  // namespace
}  // namespace tidemesh::test

int main(int argc, char** argv) try {
  using namespace tidemesh;
  const int hours = argc > 1 ? std::atoi(argv[1]) : 100;
  if (hours <= 0) throw std::invalid_argument("the number of hours must be 1 or more");
  fmt::print(
      "| Link | Up, ms | Dead, ms | One-way, ms | False alarms | Cost changes an hour | Bytes a second |\n");
  test::print_row("5% loss", {.loss = 0.05}, hours);
  test::print_row("30% loss", {.loss = 0.3}, hours);
  test::print_row("30% loss, 200 ms delay", {.loss = 0.3, .delay = 200ms, .jitter = 20ms}, hours);
  test::print_row("30% loss, no retries", {.loss = 0.3, .retries = 0}, hours);
  test::print_row("50% loss, no retries, 100 ms delay", {.loss = 0.5, .delay = 100ms, .retries = 0}, hours);
} catch (const std::exception& error) {
  std::fprintf(stderr, "bench_babel_links: %s\n", error.what());
  return 2;
}
