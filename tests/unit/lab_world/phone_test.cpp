#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "bench.hpp"

namespace tidemesh::lab {
namespace {

using enum Saw;
using testing::ElementsAre;
using testing::IsEmpty;

// Three routers in a triangle, an uplink at 0, and phone 0 at router 1.
std::string district(const std::string& header, const std::string& events) {
  return R"({"scenario": "test", "pool": "10.0.0.0/24", )" + header + R"(}
{"router": 0, "uplink": true}
{"router": 1}
{"router": 2}
{"link": [0, 1]}
{"link": [0, 2]}
{"link": [1, 2]}
{"phone": 0, "at": 1}
)" + events;
}

std::vector<Sight> sights_of(const Record& record, PhoneIndex phone) {
  std::vector<Sight> sights;
  std::ranges::copy_if(record.sights, std::back_inserter(sights), [&](const Sight& sight) {
    return sight.phone == phone && sight.t >= 0s && sight.saw != reached && sight.saw != request &&
           sight.saw != solicited;
  });
  return sights;
}

std::vector<Saw> story_of(const Record& record, PhoneIndex phone) {
  std::vector<Saw> story;
  for (const Sight& sight : sights_of(record, phone)) story.push_back(sight.saw);
  return story;
}

std::vector<int64_t> seconds_of_dhcp(const Bench& bench) {
  std::vector<int64_t> seconds;
  for (const auto& [t, frame] : bench.from_phones) {
    const auto packet = parse_packet(frame);
    const auto udp = packet ? parse_udp(*packet) : std::nullopt;
    if (udp && udp->destination_port == 67) seconds.push_back(t / 1s);
  }
  return seconds;
}

const Series& only_series(const Record& record, Series::Kind kind, bool upstream) {
  const auto wanted = [&](const Series& series) {
    return series.kind == kind && series.upstream == upstream;
  };
  EXPECT_EQ(std::ranges::count_if(record.series, wanted), 1);
  return record.series.at(std::ranges::find_if(record.series, wanted) - record.series.begin());
}

TEST(Phone, ARoamSendsOneArpRequestAndNoDhcp) {
  Bench bench(district(R"("seconds": 4)", R"({"t": 1, "do": "roam", "phone": 0, "to": 2, "dark_ms": 40})"));
  const Record record = bench.finish();
  ASSERT_TRUE(record.warmed_up);
  ASSERT_THAT(story_of(record, 0), ElementsAre(left, associated));
  EXPECT_EQ(sights_of(record, 0)[1].t, 1040ms);
  EXPECT_THAT(seconds_of_dhcp(bench), IsEmpty());
  EXPECT_EQ(
      std::ranges::count_if(bench.from_phones, [](auto& sent) { return parse_arp(sent.second).has_value(); }),
      1);
}

TEST(Phone, RetriesAfterOneTwoAndFourSeconds) {
  Bench bench(district(R"("seconds": 14)", R"({"t": 1, "do": "join", "phone": 1, "at": 2})"));
  bench.run_until(0s);
  bench.mute = true;
  EXPECT_THAT(story_of(bench.finish(), 1), ElementsAre(associated, discover));
  EXPECT_THAT(seconds_of_dhcp(bench), ElementsAre(1, 2, 4, 8, 16));
}

TEST(Phone, RenewsAtHalfTheLeaseAndStartsAgainWhenItRunsOut) {
  Bench bench(district(R"("seconds": 20, "lease_s": 10)", R"({"t": 1, "do": "join", "phone": 1, "at": 2})"));
  bench.run_until(8s);
  bench.mute = true;
  const Record record = bench.finish();
  ASSERT_THAT(story_of(record, 1), ElementsAre(associated, discover, ack, ack, expired, discover));
  const auto sights = sights_of(record, 1);
  EXPECT_EQ(sights[3].asking, Asking::renew);
  EXPECT_EQ(sights[3].asked, sights[2].requested + 5s);
  EXPECT_EQ(sights[4].t, sights[3].requested + 10s);
}

TEST(Phone, AsksForItsOldAddressAfterADeauthenticationAndTakesANewOneAfterANak) {
  Bench bench(district(R"("seconds": 4)", ""));
  bench.run_until(1s);
  bench.refusing = true;
  bench.world.deauthenticate(bench.now, 1, phone_mac(bench.scenario, 0));
  const Record record = bench.finish();
  ASSERT_THAT(story_of(record, 0), ElementsAre(deauth, associated, nak, discover, ack));
  const auto sights = sights_of(record, 0);
  EXPECT_LE(sights[1].t, 2s);
  EXPECT_EQ(sights[2].asking, Asking::reboot);
  EXPECT_EQ(sights[2].address, sights[0].address);
  EXPECT_NE(sights[4].address, sights[0].address);
}

TEST(Phone, KeepsItsLeaseWhileAwayUnlessItReleasesIt) {
  Bench bench(district(R"("seconds": 6)", R"({"t": 1, "do": "leave", "phone": 0}
{"t": 2, "do": "join", "phone": 0, "at": 2}
{"t": 3, "do": "leave", "phone": 0, "release": true}
{"t": 4, "do": "decline", "phone": 0}
{"t": 4, "do": "join", "phone": 0, "at": 0})"));
  EXPECT_THAT(story_of(bench.finish(), 0), ElementsAre(left, associated, ack, released, left, associated,
                                                       discover, ack, declined, discover, ack));
}

TEST(Phone, GoesOnToDiscoverIfItsOldAddressGetsNoAnswer) {
  for (const auto& [make, least, most] :
       {std::tuple("plain", 6s, 11s), std::tuple("android", 6s, 6s), std::tuple("apple", 8s, 11s)}) {
    Bench bench(district(R"("seconds": 12)", fmt::format(R"({{"phone": 1, "at": 2, "make": "{}"}}
{{"t": 1, "do": "join", "phone": 1, "at": 2}})",
                                                         make)));
    bench.run_until(0s);
    bench.mute = true;
    const Record record = bench.finish();
    ASSERT_THAT(story_of(record, 1), ElementsAre(left, associated, discover)) << make;
    EXPECT_THAT(sights_of(record, 1)[2].t, testing::AllOf(testing::Ge(least), testing::Le(most))) << make;
  }
}

TEST(Phone, ApplesGatewayCheckRacesItsRequestAndASilentGatewayMakesItAsk) {
  Bench bench(district(R"("seconds": 6)", R"({"phone": 1, "at": 2, "make": "apple"}
{"t": 1, "do": "join", "phone": 1, "at": 2}
{"t": 3, "do": "roam", "phone": 1, "to": 0, "dark_ms": 0})"));
  bench.run_until(500ms);
  bench.no_dhcp = true;
  bench.run_until(2s);
  bench.no_dhcp = false;
  bench.run_until(2500ms);
  bench.mute = true;
  bench.run_until(4200ms);
  bench.mute = false;
  const Record record = bench.finish();
  ASSERT_THAT(story_of(record, 1), ElementsAre(left, associated, assumed, ack, left, associated, ack));
  EXPECT_EQ(sights_of(record, 1).back().asking, Asking::reboot);
  EXPECT_EQ(sights_of(record, 1).back().asked / 10ms, 426);
}

TEST(Phone, MayReconnectByDiscoverOrBringAnAddress) {
  Bench bench(district(R"("seconds": 4)", R"({"t": 1, "do": "join", "phone": 0, "at": 2, "by": "discover"}
{"t": 2, "do": "join", "phone": 1, "at": 0, "by": "static", "address_of": 0}
{"t": 2, "do": "join", "phone": 2, "at": 0, "address": "10.0.0.77"})"));
  bench.run_until(1500ms);
  bench.refusing = true;
  const Record record = bench.finish();
  EXPECT_THAT(story_of(record, 0), ElementsAre(left, associated, discover, ack));
  ASSERT_THAT(story_of(record, 1), ElementsAre(associated, assumed));
  EXPECT_EQ(sights_of(record, 1)[1].address, sights_of(record, 0)[3].address);
  ASSERT_THAT(story_of(record, 2), ElementsAre(associated, nak, discover, ack));
  EXPECT_EQ(sights_of(record, 2)[1].address, parse_ipv4("10.0.0.77"));
}

TEST(Phone, SendsAStrayPacketFromASecondAddress) {
  Bench bench(district(R"("seconds": 2)", R"({"t": 1, "do": "stray", "phone": 0, "address": "10.9.9.9"})"));
  bench.finish();
  const auto stray = [](const auto& sent) {
    const auto packet = parse_packet(sent.second);
    const auto arp = parse_arp(sent.second);
    return (arp ? arp->sender : packet.value().source) == parse_ipv4("10.9.9.9");
  };
  EXPECT_EQ(std::ranges::count_if(bench.from_phones, stray), 2);
}

TEST(Phone, SendsNothingWhileAsleep) {
  Bench bench(
      district(R"("seconds": 12, "lease_s": 10)", R"({"t": 0, "do": "sleep", "phone": 0, "seconds": 6})"));
  bench.run_until(5999ms);
  std::erase_if(bench.from_phones, [](const auto& sent) { return sent.first < 1ms; });
  EXPECT_THAT(bench.from_phones, IsEmpty());
  bench.run_until(7s);
  EXPECT_EQ(seconds_of_dhcp(bench).at(0), 6);
}

TEST(Phone, WaitsAtARouterWithNoPowerAndThenAssociatesWithoutDhcp) {
  Bench bench(district(R"("seconds": 6)", R"({"t": 1, "do": "kill", "routers": [1]}
{"t": 3, "do": "start", "routers": [1]})"));
  const Record record = bench.finish();
  ASSERT_THAT(story_of(record, 0), ElementsAre(left, associated));
  EXPECT_GT(sights_of(record, 0)[1].t, 3s);
  EXPECT_THAT(seconds_of_dhcp(bench), IsEmpty());
}

TEST(AccessPoint, SaysNothingOfASilentRoamOrOfAReturnAndForgetsAfterFiveMinutes) {
  Bench bench(district(R"("seconds": 305)", R"({"t": 1, "do": "roam", "phone": 0, "to": 2}
{"t": 2, "do": "roam", "phone": 0, "to": 1})"));
  bench.finish();
  const auto report = [](Duration t, bool connected) { return testing::FieldsAre(t + 100us, 2, connected); };
  EXPECT_THAT(bench.station_reports, ElementsAre(report(1030ms, true), report(302s, false)));
}

TEST(Prober, ProbesARoamEveryTenMillisecondsUntilItArrivesAndThenForASecond) {
  Bench bench(district(R"("seconds": 4)", R"({"t": 1, "do": "roam", "phone": 0, "to": 2})"));
  const Record record = bench.finish();
  const auto& probes = only_series(record, Series::Kind::handover, false).probes;
  EXPECT_LT(probes.front().sent, 1s);
  const auto first = std::ranges::find(probes, 2, &Probe::to);
  ASSERT_NE(first, probes.end());
  EXPECT_GE(first->arrived, 1030ms);
  EXPECT_LE(first->arrived, 1045ms);
  for (auto probe = probes.begin(); probe != first; ++probe) EXPECT_EQ(probe[1].sent - probe->sent, 10ms);
  EXPECT_GT(probes.back().arrived, first->arrived + 1s);
  EXPECT_EQ(only_series(record, Series::Kind::arrival, true).probes.at(0).to, 0);
  EXPECT_THAT(record.loops, IsEmpty());
}

TEST(Prober, KeepsTryingAPhoneThatIsNotReached) {
  Bench bench(district(R"("seconds": 4)", R"({"t": 1, "do": "roam", "phone": 0, "to": 2})"));
  bench.run_until(1s);
  bench.mute = true;
  const Record record = bench.finish();
  const auto& probes = only_series(record, Series::Kind::arrival, false).probes;
  EXPECT_GT(probes.back().sent, 4s);
  EXPECT_EQ(std::ranges::count(probes, kLost, &Probe::arrived), probes.size());
}

TEST(Prober, BothFamiliesAndFlowsBetweenPhonesGetThrough) {
  Bench bench(district(R"("seconds": 30, "ipv6": "2001:db8::/48")", R"({"phone": 1, "at": 2}
{"t": 1, "do": "flow", "phone": 0, "peer": 1, "pps": 10, "seconds": 2})"));
  const Record record = bench.finish();
  size_t flowed = 0;
  for (const Series& series : record.series) {
    EXPECT_EQ(std::ranges::count(series.probes, kLost, &Probe::arrived), 0);
    if (series.kind == Series::Kind::flow) flowed += series.probes.size();
  }
  EXPECT_EQ(flowed, 2 * 20);
  EXPECT_GT(std::ranges::count(record.series, true, &Series::ipv6), 0);
}

TEST(Radio, FindsALoopInTheFramesAndTimesIt) {
  Bench bench(district(R"("seconds": 4)",
                       R"({"t": 0, "do": "flow", "phone": 0, "pps": 20, "bytes": 20, "seconds": 4})"));
  bench.run_until(1s);
  bench.ping_pong = true;
  bench.run_until(1500ms);
  bench.ping_pong = false;
  const Record record = bench.finish();
  ASSERT_EQ(record.loops.size(), 1);
  EXPECT_EQ(record.loops[0].address, parse_ipv4("10.0.0.2"));
  EXPECT_NEAR(record.loops[0].first / 1ms, 1000, 55);
  EXPECT_NEAR(record.loops[0].last / 1ms, 1500, 10);
}

TEST(Radio, LetsAProbeCrossAgainOnlyOnceAndWithALaterVersion) {
  const auto loops = [](int laps, int rise) {
    Bench bench(district(R"("seconds": 2)",
                         R"({"t": 0, "do": "flow", "phone": 0, "pps": 20, "bytes": 20, "seconds": 2})"));
    bench.run_until(1s);
    bench.ping_pong = true;
    bench.laps = laps;
    bench.version = [rise](const Packet& packet) { return 1000 - rise * packet.ttl; };
    return bench.finish().loops.size();
  };
  EXPECT_EQ(loops(2, 1), 0);
  EXPECT_GT(loops(2, 0), 0);
  EXPECT_GT(loops(2, -1), 0);
  EXPECT_GT(loops(3, 1), 0);
}

}  // namespace
}  // namespace tidemesh::lab
