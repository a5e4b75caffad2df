#include "upgrade/cold_start.hpp"

#include <gtest/gtest.h>

#include "upgrade/condition.hpp"

namespace tidemesh::shell {
namespace {

using Turn = ColdStart::Turn;
using Losses = ColdStart::Losses;

const Losses kWell;
const Losses kAlone{.all = {"alone"}, .alone = true};
const Losses kNoUplink{.all = {"no uplink"}};

struct Day {
  Turn last{};
  Duration on_earlier{};
  int restarts = 0;
};

// `world` is told whether the earlier program runs, and the time since the boot.
Day day_in(const std::function<Losses(bool, Duration)>& world) {
  Day day;
  ColdStart state;
  for (Duration now{}, began{}; now < 24h && state.turn != Turn::passed; now += 1s) {
    const Losses losses = world(state.earliers_turn(), now);
    if (state.earliers_turn()) day.on_earlier += 1s;
    if (const std::optional<Turn> next = state.next(losses, now - began, 1min)) {
      state = {*next, losses.all};
      began = now;
      day.restarts += *next == Turn::passed ? 0 : 1;
    }
  }
  day.last = state.turn;
  return day;
}

TEST(ColdStart, ANeighbourThatBootsAFewMinutesLateCostsNoRestart) {
  const Day day = day_in([](bool, Duration now) { return now < 9min ? kAlone : kWell; });
  EXPECT_EQ(day.last, Turn::passed);
  EXPECT_EQ(day.restarts, 0);
}

TEST(ColdStart, ASoundUpdateEndsUpInUseWheneverItsNeighbourComesAndGoes) {
  for (Duration comes = 9min; comes < 16min; comes += 30s) {
    for (Duration goes = comes; goes < comes + 5min; goes += 30s) {
      const auto world = [&](bool, Duration now) {
        return (now >= comes && now < goes) || now > 2h ? kWell : kAlone;
      };
      EXPECT_EQ(day_in(world).last, Turn::passed);
    }
  }
}

TEST(ColdStart, ALossThatBothHaveIsComparedOnce) {
  const Day day = day_in([](bool, Duration) { return kNoUplink; });
  EXPECT_EQ(day.last, Turn::passed);
  EXPECT_EQ(day.restarts, 2);
}

TEST(ColdStart, OneLossIsNotTradedForAnother) {
  EXPECT_EQ(day_in([](bool earlier, Duration) { return earlier ? kAlone : kNoUplink; }).last, Turn::passed);
}

TEST(ColdStart, AnUpdateThatLeavesItsRouterAloneYieldsHoweverLateTheNeighbourBoots) {
  for (const Duration boots : {0h, 2h}) {
    const Day day =
        day_in([&](bool earlier, Duration now) { return earlier && now >= boots ? kWell : kAlone; });
    EXPECT_GT(day.on_earlier, 23h - boots);
  }
}

Json well_border() {
  return Json::parse(R"({"faults": [], "ready": true, "routers": 2, "hostapd": [], "uplink": true,
      "way_out": "working", "way_out_ipv4": "working", "way_out_ipv6": "none",
      "interfaces": [{"name": "mesh0", "role": "mesh", "present": true, "up": true},
                     {"name": "mesh1", "role": "mesh", "present": true, "up": true},
                     {"name": "wan0", "role": "uplink", "present": true, "up": true}]})");
}

// Each is the border's status after the boot.
Day day_with(const Json& update, const Json& stand_in) {
  const Condition passed = Condition::of(well_border());
  EXPECT_FALSE(Condition::of(update).losses_since(passed).empty());
  const Losses with_update = losses_after_boot(update, passed);
  const Losses with_earlier = losses_after_boot(stand_in, passed);
  return day_in([&](bool earlier, Duration) { return earlier ? with_earlier : with_update; });
}

TEST(ColdStart, AnUpdateWhoseUplinkFailsOnlyAfterABootYields) {
  Json update = well_border();
  update.update({{"uplink", false}, {"way_out", "none"}, {"way_out_ipv4", "none"}});
  const Day day = day_with(update, well_border());
  EXPECT_GT(day.on_earlier, 23h);
  EXPECT_EQ(day_with(update, update).last, Turn::passed);
}

TEST(Condition, AnUplinkWithOnlyIpv6VouchesForAllItsSettingsButNat) {
  Json border = well_border();
  border.update({{"uplink_works", {{"ipv4", false}, {"ipv6", true}}},
                 {"uplink_settings", {{"nat", true}, {"uplink_interval_ms", 500}}}});
  const Condition before = Condition::of(border);
  border["uplink_settings"]["uplink_interval_ms"] = 700;
  EXPECT_TRUE(Condition::of(border).losses_since(before).empty());
  border["uplink_settings"]["nat"] = false;
  EXPECT_EQ(Condition::of(border).losses_since(before).size(), 1U);
}

TEST(ColdStart, AnIdlePortDoesNotMakeUpForALostRadio) {
  Json update = well_border();
  update["interfaces"][1].update({{"present", false}, {"up", false}});
  Json stand_in = update;
  stand_in["interfaces"].push_back({{"name", "idle0"}, {"role", "mesh"}, {"present", true}, {"up", false}});
  const Day day = day_with(update, stand_in);
  EXPECT_EQ(day.last, Turn::passed);
}

}  // namespace
}  // namespace tidemesh::shell
