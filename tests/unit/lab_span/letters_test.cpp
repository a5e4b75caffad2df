#include "span/letters.hpp"

#include <gtest/gtest.h>

#include <deque>

#include "scenario/city.hpp"
#include "scenario/generate.hpp"
#include "sim/machines.hpp"
#include "sim/table_watch.hpp"
#include "span/roster.hpp"
#include "support/line_scenario.hpp"

namespace tidemesh::lab::span {
namespace {

static_assert(enumerators<Port>() == 3);

Scenario district() { return generate({.workload = "demo", .routers = 12, .phones = 60, .ipv6 = true}); }

// Simulates a district in several Worlds, between which only bytes pass.
class Worlds {
 public:
  Worlds(const Scenario& scenario, uint32_t count)
      : machine_of_(stretches(scenario, count)), routers_(scenario) {
    for (uint32_t machine = 0; machine < count; ++machine) {
      Stretch stretch = stretch_of(machine_of_, machine);
      stretch.send = [this, machine](const Letter& letter) { send(machine, letter); };
      worlds_.emplace_back(scenario, options_, 2, routers_, stretch);
    }
    for (const uint32_t machine : machine_of_) routers_.add(options_, worlds_[machine], watch_);
  }

  Record run() {
    for (; !worlds_[0].finished(0); now_ += worlds_[0].lookahead()) {
      for (World& world : worlds_) {
        for (uint32_t shard = 0; shard < world.shards(); ++shard) world.advance(shard, now_);
      }
    }
    std::vector<Log> logs;
    for (World& world : worlds_) {
      for (const Log& log : world.take_logs()) {
        const Buffer bytes = pack(log);
        check_log(logs.emplace_back(Unpacker(bytes).next<Log>()), plan());
      }
    }
    Record record = worlds_[0].record_of(std::move(logs));
    record.wall_seconds = 0;
    return record;
  }

  const Plan& plan() const { return worlds_[0].plan(); }

  std::map<size_t, Buffer> largest;  // of each kind of letter that crossed
  Duration least_notice = Duration::max();

 private:
  void send(uint32_t from, const Letter& letter) {
    least_notice = std::min(least_notice, letter.at - now_);
    Packer out;
    pack_letter(out, letter);
    for (uint32_t machine = 0; machine < worlds_.size(); ++machine) {
      if (letter.to == kNone ? machine == from : machine != machine_of_[letter.to]) continue;
      Unpacker in(out.bytes());
      worlds_[machine].take_in(unpack_letter(in, worlds_[machine].plan()));
    }
    if (out.bytes().size() > largest[letter.body.index()].size()) largest[letter.body.index()] = out.take();
  }

  const RunOptions options_{.threads = 1, .tail = 3s};
  std::vector<uint32_t> machine_of_;
  TableWatch watch_{UINT32_MAX};
  Machines routers_;
  std::deque<World> worlds_;
  Time now_;
};

TEST(Letters, ThreeWorldsMakeTheSameRecordAsOne) {
  const Scenario scenario = district();
  Worlds three(scenario, 3);
  const Record record = three.run();
  EXPECT_TRUE(pack(record) == pack(Worlds(scenario, 1).run()));
  EXPECT_TRUE(record.warmed_up);
  EXPECT_EQ(three.largest.size(), 7U);
}

TEST(Letters, AnUploadGoesOnAsBeforeWhenItsPhoneChangesWorlds) {
  Scenario scenario = line_scenario(3, R"({"t": 0, "do": "roam", "phone": 0, "to": 1}
{"t": 1, "do": "upload", "phone": 0, "seconds": 4}
{"t": 2, "do": "roam", "phone": 0, "to": 2})");
  scenario.routers[0].uplink = true;
  scenario.length = 5s;
  const Record record = Worlds(scenario, 3).run();
  EXPECT_TRUE(pack(record) == pack(Worlds(scenario, 1).run()));
  EXPECT_GT(record.deliveries.size(), 300);
}

TEST(Letters, EveryKindCrossesBetweenDistrictsWithATrunksNotice) {
  Scenario scenario = line_scenario(4, R"({"t": 0, "do": "roam", "phone": 0, "to": 3}
{"t": 1, "do": "download", "phone": 0, "seconds": 4}
{"t": 1, "do": "flow", "phone": 0, "seconds": 4}
{"t": 3, "do": "roam", "phone": 0, "to": 1})");
  scenario.nat = true;
  scenario.links[1].delay = kTrunkDelay;
  scenario.length = 5s;
  Worlds two(scenario, 2);
  EXPECT_TRUE(pack(two.run()) == pack(Worlds(scenario, 1).run()));
  EXPECT_EQ(two.largest.size(), 8U);
  EXPECT_GE(two.least_notice, kTrunkDelay - two.plan().lookahead);  // the Worlds advance in such steps
}

// Whatever is not refused must be fit to use, which the sanitizers' build watches.
TEST(Letters, DamagedOnesAreRefusedOrHarmless) {
  const Scenario scenario = district();
  Worlds two(scenario, 2);
  two.run();
  const auto refused = [&](Bytes bytes) {
    try {
      Unpacker in(bytes);
      const Letter letter = unpack_letter(in, two.plan());
      EXPECT_TRUE(letter.to == kNone || letter.to < scenario.routers.size());
      return false;
    } catch (const Malformed&) {
      return true;
    }
  };
  Random random(1);
  for (const auto& [kind, whole] : two.largest) {
    EXPECT_FALSE(refused(whole));
    for (size_t size = 0; size < whole.size(); ++size) EXPECT_TRUE(refused(Bytes(whole).first(size)));
    int refusals = 0;
    for (int round = 0; round < 2000; ++round) {
      Buffer damaged = whole;
      damaged[random.below(damaged.size())] = random.next();
      refusals += refused(damaged);
    }
    EXPECT_GT(refusals, 0);
  }
}

TEST(Letters, NoneCanCommandARouterOrNameWhatTheScenarioLacks) {
  const Scenario scenario = district();
  const Plan plan(scenario, {});
  const auto carry = [&](RouterIndex to, Letter::Body body) {
    Packer out;
    pack_letter(out, {.to = to, .body = std::move(body)});
    Unpacker in(out.bytes());
    unpack_letter(in, plan);
  };
  EXPECT_NO_THROW(carry(11, letters::Frame{Port::radio, 0, Buffer(60)}));
  EXPECT_THROW(carry(12, letters::Frame{Port::radio, 0, Buffer(60)}), Malformed);
  EXPECT_THROW(carry(11, letters::Frame{Port{3}, 0, Buffer(60)}), Malformed);
  EXPECT_THROW(carry(11, letters::Frame{Port::radio, 9999, Buffer(60)}), Malformed);
  EXPECT_THROW(carry(11, letters::Frame{Port::radio, 0, Buffer(5)}), Malformed);
  EXPECT_THROW(carry(kNone, letters::Address{9999, {}}), Malformed);
  EXPECT_THROW(carry(0, letters::RouterStep{0}), Malformed);
  EXPECT_THROW(carry(0, letters::End{}), Malformed);
  EXPECT_THROW(check_log({.sights = {{.phone = 9999, .router = 0}}}, plan), Malformed);
}

}  // namespace
}  // namespace tidemesh::lab::span
