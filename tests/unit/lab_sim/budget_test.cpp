// What one fixed storm may cost. It is counted and not timed, so a change that makes routers work harder
// fails here on any machine. Each limit is about 15% above what was measured: lower it after a gain
// (docs/testing.md).
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <sstream>

#include "base/random.hpp"
#include "sim/simulator.hpp"

namespace tidemesh::lab {
namespace {

constexpr uint32_t kColumns = 16;
constexpr uint32_t kRows = 4;
constexpr uint32_t kRouters = kColumns * kRows;
constexpr uint32_t kPhones = 640;
constexpr uint32_t kRoams = 600;
constexpr RouterIndex kDies = 5 * kRows + 1;
// Any change of the wire or the compiler may draw another history, so several are averaged.
constexpr uint64_t kSeeds = 4;

struct Phase {
  const char* name;
  size_t first_second;
  size_t seconds;
  double units;
};

constexpr Phase kIdle{"an idle router's second", 3, 12, 12 * kRouters};
constexpr Phase kRoaming{"a roam", 15, 3, kRoams};
constexpr Phase kCut{"the cut", 21, 3, 1};

struct Limit {
  Phase phase;
  Effort effort;
  double most;
};

constexpr std::array kBudget{
    Limit{kIdle, Effort::wake_ups, 18.5},     Limit{kIdle, Effort::frames_sent, 14.5},
    Limit{kIdle, Effort::allocations, 52},    Limit{kRoaming, Effort::wake_ups, 24.5},
    Limit{kRoaming, Effort::frames_sent, 18}, Limit{kRoaming, Effort::allocations, 135},
    Limit{kCut, Effort::wake_ups, 8'000},     Limit{kCut, Effort::frames_sent, 5'850},
    Limit{kCut, Effort::allocations, 38'500},
};

// A strip with six neighbours to a router. Phones walk, and then it is cut in two as a router dies under its
// phones.
Scenario storm() {
  std::stringstream file;
  const auto line = [&](const std::string& fields) { file << '{' << fields << "}\n"; };
  line(
      R"("scenario": "budget", "seconds": 24, "pool": "100.64.0.0/20", "nat": true, "layer2_updates": true)");
  for (RouterIndex router = 0; router < kRouters; ++router)
    line(fmt::format(R"("router": {}, "uplink": {})", router, router % 16 == 6));
  std::vector<std::vector<RouterIndex>> neighbours(kRouters);
  std::vector<std::string> across;
  for (RouterIndex router = 0; router < kRouters; ++router) {
    for (const RouterIndex other : {router + 1, router + kRows, router + kRows + 1}) {
      if (other >= kRouters || other % kRows < router % kRows) continue;
      line(fmt::format(R"("link": [{}, {}], "delay_ms": {}, "loss": [0.05, 0.05])", router, other,
                       1 + other % 3));
      neighbours[router].push_back(other);
      neighbours[other].push_back(router);
      if (router < kRouters / 2 && other >= kRouters / 2)
        across.push_back(fmt::format("[{}, {}]", router, other));
    }
  }
  std::vector<RouterIndex> places;
  for (PhoneIndex phone = 0; phone < kPhones; ++phone)
    line(fmt::format(R"("phone": {}, "at": {})", phone, places.emplace_back(phone % kRouters)));
  const auto roam = [&](double t, PhoneIndex phone) {
    const std::vector<RouterIndex>& near = neighbours[places[phone]];
    places[phone] = near[mix(phone + 1) % near.size()];
    line(fmt::format(R"("t": {:.3f}, "do": "roam", "phone": {}, "to": {})", t, phone, places[phone]));
  };
  for (uint32_t count = 0; count < kRoams; ++count)
    roam(kRoaming.first_second + 2.5 * count / kRoams, count * 37 % kPhones);
  line(fmt::format(R"("t": {}, "do": "cut", "links": [{}])", kCut.first_second, fmt::join(across, ", ")));
  line(fmt::format(R"("t": {}, "do": "kill", "routers": [{}])", kCut.first_second, kDies));
  for (PhoneIndex phone = 0; phone < kPhones; ++phone) {
    if (places[phone] == kDies) roam(kCut.first_second + 0.3 + 1.0 * phone / kPhones, phone);
  }
  return read_scenario(file, "budget");
}

TEST(Budget, AStormTakesNoMoreWorkThanItDid) {
  Scenario scenario = storm();
  std::vector<Work> work(scenario.length / 1s);
  for (scenario.seed = 1; scenario.seed <= kSeeds; ++scenario.seed) {
    const Record record = simulate(scenario, {.threads = 1, .tail = 1s, .reroute_probes = 0});
    for (size_t second = 0; second < work.size(); ++second) work[second] += record.work.at(second);
  }
  for (const auto& [phase, effort, most] : kBudget) {
    double count = 0;
    for (const Work& second : std::span(work).subspan(phase.first_second, phase.seconds))
      count += second[effort] / phase.units / kSeeds;
    const std::string figure =
        fmt::format("{} for {}", kEffortNames[static_cast<size_t>(effort)], phase.name);
    fmt::print("{}: {:.1f}, of {}\n", figure, count, most);
    EXPECT_LE(count, most) << figure;
    // Or the counting has broken.
    EXPECT_GT(count, most / 10) << figure;
  }
}

}  // namespace
}  // namespace tidemesh::lab
