#include "daemon/setting_trials.hpp"

#include <gmock/gmock.h>

namespace tidemesh::shell {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// A border whose uplink works unless its modem is off, or a value in force is "bad".
struct SettingTrialsTest : testing::Test {
  void set(const std::string& key, const std::string& value) {
    trials.add({++signed_at, "*", key, value}, now);
  }
  bool in_force(const std::string& value) const {
    const auto has = [&](const auto& each) { return each.second.value == value; };
    return std::ranges::any_of(trials.on_trial(), has) || std::ranges::count(passed, value) != 0;
  }
  Json status() const {
    const bool works = modem && !in_force("bad") && (!needs_mending || in_force("mend"));
    Json state = Json::parse(R"({"faults": [], "ready": true, "known_routers": 2, "hostapd": [],
        "way_out": "working", "way_out_ipv4": "working", "way_out_ipv6": "none", "interfaces": []})");
    state.update(
        {{"routers", routers}, {"uplink", works}, {"uplink_works", {{"ipv4", works}, {"ipv6", false}}}});
    return state;
  }
  void run(Duration length) {
    for (const Time end = now + length; now < end; now += 1s) {
      if (in_force("bad") && modem) outage += 1s;
      if (now < trials.due()) continue;
      for (const auto& [subject, single] : trials.step(now, status())) passed.push_back(single.value);
    }
  }

  Time now = Time{} + 1h;
  SettingTrials trials{now};
  std::chrono::milliseconds signed_at{};
  std::vector<std::string> passed;
  Duration outage{};
  bool modem = true;
  bool needs_mending = false;
  int routers = 2;
};

TEST_F(SettingTrialsTest, AValueThatHasFailedNeitherSpoilsALaterOneNorComesBackWithIt) {
  set("nat", "bad");
  run(1h);
  EXPECT_EQ(outage, 4 * SettingTrials::kLength);
  set("uplink_preference", "good");
  run(1h);
  EXPECT_THAT(passed, ElementsAre("good"));
  EXPECT_EQ(outage, 4 * SettingTrials::kLength);
  EXPECT_THAT(trials.fault(), HasSubstr("has undone nat=bad, since"));
}

TEST_F(SettingTrialsTest, NoValuePassesWhileTheUplinkIsDownWheneverThatComesBack) {
  for (Duration down{}; down < 3min; down += 1s) {
    trials = SettingTrials(now);
    passed.clear();
    set("nat", "bad");
    set("uplink_kbps", "good");
    modem = false;
    run(down);
    ASSERT_THAT(passed, IsEmpty());
    modem = true;
    run(20min);
    ASSERT_THAT(passed, ElementsAre("good")) << down / 1s;
  }
}

TEST_F(SettingTrialsTest, AValueThatMendsTheUplinkPasses) {
  needs_mending = true;
  set("uplink_check", "mend");
  run(1min);
  EXPECT_THAT(passed, ElementsAre("mend"));
  EXPECT_EQ(trials.fault(), "");
}

TEST_F(SettingTrialsTest, ARateForTheLinksWaitsForANeighbour) {
  routers = 1;
  set("link_kbps", "good");
  run(1h);
  EXPECT_THAT(trials.fault(), HasSubstr("cannot try link_kbps=good while it reaches no other router"));
  routers = 2;
  run(2min);
  EXPECT_THAT(passed, ElementsAre("good"));
}

TEST_F(SettingTrialsTest, TheRestOfAnOrderIsTriedAgainOnceItsBadValueIsTakenBack) {
  const records::SingleSetting bad{1s, "*", "nat", "bad"};
  trials.add(bad, now);
  trials.add({1s, "*", "uplink_kbps", "good"}, now);
  run(1h);
  trials.remove(bad.subject(), now);
  run(1min);
  EXPECT_THAT(passed, ElementsAre("good"));
}

}  // namespace
}  // namespace tidemesh::shell
