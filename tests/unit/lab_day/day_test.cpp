#include <fmt/format.h>
#include <gtest/gtest.h>

#include <sstream>

#include "explore/children.hpp"
#include "heap.hpp"
#include "sim/machines.hpp"
#include "sim/table_watch.hpp"

namespace tidemesh::lab {
namespace {

constexpr int kHours = 24;
constexpr int kSecondsApart = 10;
constexpr int kPhones = kHours * 3600 / kSecondsApart;
constexpr int kStay = 60;  // later phones come while one stays

// Each phone is new, roams once, renews, and leaves: one in ten with a release, and the rest in silence.
Scenario day() {
  std::stringstream file;
  file << R"({"scenario": "day", "seconds": 86400, "lease_s": 600, "pool": "100.64.0.0/22"}
{"router": 0, "uplink": true}
{"router": 1}
{"link": [0, 1], "loss": [0.05, 0.05]}
)";
  for (int phone = 0; phone < kPhones; ++phone) {
    const auto step = [&](int who, const std::string& what) {
      if (who >= 0)
        file << fmt::format("{{\"t\": {}, \"phone\": {}, {}}}\n", phone * kSecondsApart, who, what);
    };
    step(phone, fmt::format(R"("do": "join", "at": {})", phone % 2));
    step(phone - kStay / 2, fmt::format(R"("do": "roam", "to": {})", (phone - kStay / 2 + 1) % 2));
    step(phone - kStay, fmt::format(R"("do": "leave", "release": {})", phone % 10 == 0));
  }
  return read_scenario(file, "day");
}

// Simulated routers that can be weighed while they run.
class Scales {
 public:
  explicit Scales(const Scenario& scenario) : machines_(scenario), world_(scenario, options_, 1, machines_) {
    for (RouterIndex router = 0; router < scenario.routers.size(); ++router)
      machines_.add(options_, world_, watch_);
  }

  void run_for(Duration time) { world_.advance(0, now_ += time); }
  Record finish() {
    while (!world_.finished(0)) run_for(1s);
    return world_.take_record();
  }

  size_t disk() const { return machines_[0].disk().size(); }
  // What killing the daemon frees, in a copy of this process. The lab's own memory does not count.
  size_t memory() {
    size_t freed = 0;
    const auto weigh = [&](size_t /*job*/) {
      const size_t before = test::heap_in_use();
      machines_[0].apply(now_, {.verb = Verb::kill, .power = false});
      return std::to_string(static_cast<ptrdiff_t>(before - test::heap_in_use()));
    };
    run_in_children(1, 1, weigh,
                    [&](size_t /*job*/, const Ending& ending) { freed = std::stoul(ending.text); });
    return freed;
  }

 private:
  const RunOptions options_{.threads = 1};
  Machines machines_;
  World world_;
  TableWatch watch_{UINT32_MAX};
  Time now_;
};

// The file grows and is rewritten in turn, so peaks are compared: the first quarter's with each later one's.
TEST(Day, MemoryAndDiskStayFlatWhilePhonesComeAndGo) {
  const Scenario scenario = day();
  Scales scales(scenario);
  std::array<size_t, 4> memory{};
  std::array<size_t, 4> disk{};
  for (int minute = 0; minute < kHours * 60; ++minute) {
    scales.run_for(1min);
    const size_t quarter = minute * memory.size() / 60 / kHours;
    disk[quarter] = std::max(disk[quarter], scales.disk());
    if (minute % 20 == 0) memory[quarter] = std::max(memory[quarter], scales.memory());
  }
  fmt::print("peak bytes in each quarter: memory {}, disk {}\n", fmt::join(memory, " "),
             fmt::join(disk, " "));
  // Eight bytes kept for each phone that has gone would be 52 kB.
  EXPECT_GT(memory[0], 10'000);
  EXPECT_LT(std::ranges::max(memory), memory[0] + 16'000);
  EXPECT_GT(disk[0], 4096);
  EXPECT_LT(std::ranges::max(disk), disk[0] * 11 / 10);

  const Record record = scales.finish();
  const auto served = [](const Sight& sight) {
    return sight.saw == Saw::ack && sight.asking == Asking::discover;
  };
  EXPECT_EQ(std::ranges::count_if(record.sights, served), kPhones);
  EXPECT_EQ(record.tables.size(), scenario.routers.size()) << "a router crashed";
}

}  // namespace
}  // namespace tidemesh::lab
