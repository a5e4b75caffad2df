#include <gmock/gmock.h>

#include <sstream>

#include "scenario/scenario.hpp"

namespace tidemesh::lab {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr std::string_view kDistrict = R"({"scenario": "x", "seconds": 10}
{"router": 70, "uplink": true}
{"link": [9, 70], "loss": [0.1, 0.2]}
{"router": 9}
{"phone": 5, "at": 9}
)";

Scenario read(const std::string& text) {
  std::istringstream in(text);
  return read_scenario(in, "file");
}

Scenario read_after_district(std::string_view lines) { return read(std::string(kDistrict).append(lines)); }

std::string written(const Scenario& scenario) {
  std::ostringstream out;
  write_scenario(out, scenario);
  return out.str();
}

TEST(Read, KeepsTheFilesNumbersBesideDenseIndices) {
  const Scenario scenario = read_after_district(R"({"t": 1.5, "do": "roam", "phone": 5, "to": 70})");
  EXPECT_EQ(scenario.routers[1].id, 9);
  EXPECT_THAT(scenario.links[0].ends, testing::ElementsAre(1, 0));
  EXPECT_EQ(scenario.phones[0].id, 5);
  EXPECT_EQ(scenario.steps[0].to, 0);
  EXPECT_EQ(scenario.steps[0].t, 1500ms);
  EXPECT_EQ(scenario.steps[0].dark, 30ms);
  EXPECT_TRUE(scenario.steps[0].silent);
}

TEST(Read, TurnsLossRoundForALinkNamedBackwards) {
  const Scenario scenario =
      read_after_district(R"({"t": 1, "do": "degrade", "links": [[70, 9]], "loss": [1, 0]})");
  EXPECT_THAT(scenario.steps[0].links[0].loss, testing::Optional(testing::ElementsAre(0, 1)));
}

TEST(Read, TakesAFileAsWindowsSavesIt) {
  std::string text = "\xef\xbb\xbf";
  for (const char letter : kDistrict) text += letter == '\n' ? "\r\n \r\n" : std::string(1, letter);
  EXPECT_EQ(written(read(text + R"({"T": 1, "Do": "Leave", "phone": 5.0})")),
            written(read_after_district(R"({"t": 1, "do": "leave", "phone": 5})")));
}

TEST(Read, MakesARestartAKillAndAStartUnlessAKillTakesOver) {
  const Scenario scenario = read_after_district(R"({"t": 1, "do": "restart", "routers": [9, 70]}
{"t": 1.05, "do": "kill", "routers": [70], "power": false}
{"t": 2, "do": "restart", "routers": [70]}
{"t": 2, "do": "slow", "routers": [9], "factor": 2.5})");
  ASSERT_EQ(scenario.steps.size(), 4);
  EXPECT_TRUE(scenario.steps[0].clean && !scenario.steps[0].power && !scenario.steps[1].clean);
  EXPECT_EQ(scenario.steps[2].verb, Verb::start);
  EXPECT_EQ(scenario.steps[2].t, 1100ms);
  EXPECT_THAT(scenario.steps[2].routers, testing::ElementsAre(1));
  EXPECT_EQ(scenario.steps[3].factor, 2.5);
  EXPECT_THAT(written(scenario), HasSubstr(R"({"t":1.0,"do":"restart","routers":[9,70]})"));
  EXPECT_EQ(written(read(written(scenario))), written(scenario));
}

TEST(Read, MakesAJoinOfAPresentPhoneAReconnection) {
  const Scenario scenario = read_after_district(R"({"t": 1, "do": "join", "phone": 5, "at": 70})");
  ASSERT_EQ(scenario.steps.size(), 2);
  EXPECT_EQ(scenario.steps[0].verb, Verb::leave);
}

TEST(Read, LeavesOutARouterThatIsAlreadyInThatState) {
  const Scenario scenario = read_after_district(R"({"t": 1, "do": "kill", "routers": [9]}
{"t": 2, "do": "start", "routers": [9, 70]})");
  EXPECT_THAT(scenario.steps[1].routers, testing::ElementsAre(1));
}

TEST(Read, NamesTheLineAndTheCause) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {R"({"t": 1, "do": "roam")", "not valid JSON"},
      {R"([1])", "expected a JSON object"},
      {R"({"router": 9})", "router 9 is declared twice"},
      {R"({"router": -1})", R"("router" must be a whole number)"},
      {R"({"router": 1, "uplnk": true})", R"(unknown key "uplnk")"},
      {R"({"router": 1, "pool": "127.0.0.0/24"})", R"("pool" overlaps 127.0.0.0/8)"},
      {R"({"router": 1, "pool": "192.0.0.0/8"})", R"("pool" contains 192.88.99.1)"},
      {R"({"link": [9, 9]})", "a link must join two different routers"},
      {R"({"link": [70, 9]})", "link [70,9] is declared twice"},
      {R"({"phone": 6, "at": 3})", "router 3 is not declared"},
      {R"({"t": 11, "do": "leave", "phone": 5})", R"("t" must be a number from 0 to 10, not 11)"},
      {R"({"t": 1, "do": "fly"})", R"("do" must be one of join, roam)"},
      {R"({"t": 1, "do": "roam", "phone": 6, "to": 9})", "phone 6 is not declared and has not joined"},
      {R"({"t": 1, "do": "roam", "phone": 5})", R"("to" is missing)"},
      {R"({"t": 1, "do": "flow", "phone": 5, "peer": 8, "seconds": 1})",
       "phone 8 is not declared and never joins"},
      {R"({"t": 1, "do": "degrade", "links": [[9, 70]], "loss": [2, 0]})",
       R"("loss" must be a number from 0 to 1)"},
      {R"({"t": 1, "do": "start", "routers": [9], "disk": "full"})", R"("disk" must be one of kept)"},
  };
  for (const auto& bad : cases) {
    EXPECT_THAT([&] { read_after_district(bad.first); },
                ThrowsMessage<BadInput>(HasSubstr("file: line 6: " + bad.second)));
  }
}

TEST(Read, RefusesEventsOutOfOrder) {
  const auto attempt = [] {
    read_after_district(R"({"t": 2, "do": "pause", "routers": [9]}
{"t": 1, "do": "resume", "routers": [9]})");
  };
  EXPECT_THAT(attempt, ThrowsMessage<BadInput>(HasSubstr("line 7: events must be in order of time")));
}

TEST(Read, RefusesABadHeader) {
  for (const char* text :
       {"", R"({"router": 0})", R"({"scenario": "x", "seconds": 1, "pool": "10.0.0.0/29"})",
        R"({"scenario": "x", "seconds": 1, "lease_s": 9})",
        R"({"scenario": "x", "seconds": 1, "lease_s": 604801})",
        R"({"scenario": "x", "seconds": 1, "ipv6": "2001:db8::/48"})"}) {
    EXPECT_THAT([&] { read(text); }, ThrowsMessage<BadInput>(HasSubstr("line 1: "))) << text;
  }
}

TEST(Write, RepeatsEveryKindOfLine) {
  const std::string text =
      R"({"scenario":"all","seconds":9.0,"seed":4,"pool":"10.0.0.0/24","lease_s":60,"ipv6":"2001:db8::/56"}
{"expect":"seen.roams","at_least":1.0,"at_most":2.0}
{"router":3,"x":1.5,"y":2.0,"uplink":true}
{"router":8,"x":0.0,"y":0.0,"up":false,"key":2,"pool":"10.1.0.0/24"}
{"link":[8,3],"kbps":500,"delay_ms":1.5,"jitter_ms":0.0,"loss":[0.1,0.0],"retries":1,"up":false}
{"phone":4,"at":3}
{"phone":6,"at":3,"departed":true}
{"t":0.0,"do":"join","phone":7,"at":3,"mac_of":4}
{"t":1.0,"do":"roam","phone":4,"to":8,"dark_ms":5.0,"silent":false,"late_s":2.0}
{"t":1.0,"do":"flow","phone":4,"peer":7,"pps":2.5,"bytes":900,"seconds":2.0}
{"t":1.0,"do":"sleep","phone":4,"seconds":2.0}
{"t":1.0,"do":"decline","phone":7,"count":3}
{"t":2.0,"do":"leave","phone":7,"release":true}
{"t":3.0,"do":"mend","links":[[8,3]]}
{"t":3.0,"do":"degrade","links":[[8,3]],"loss":[1.0,0.0],"kbps":9,"delay_ms":3.0,"jitter_ms":4.0}
{"t":3.0,"do":"cut","links":[[8,3]]}
{"t":4.0,"do":"start","routers":[8],"disk":"torn"}
{"t":4.0,"do":"pause","routers":[3,8]}
{"t":5.0,"do":"resume","routers":[3]}
{"t":5.0,"do":"kill","routers":[8],"power":false}
{"t":6.0,"do":"clock","routers":[3],"offset_s":-7.0}
{"t":6.0,"do":"disk","routers":[3],"state":"read-only"}
{"t":6.0,"do":"bounce","routers":[3],"seconds":0.5}
)";
  EXPECT_EQ(written(read(text)), text);
}

}  // namespace
}  // namespace tidemesh::lab
