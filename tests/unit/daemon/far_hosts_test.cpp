#include "border/far_hosts.hpp"

#include <gtest/gtest.h>

namespace tidemesh::os {
namespace {

Servers two_servers() { return {{{Prefix::of(Ipv4{8}, 32), 443}, {Prefix::of(Ipv4{9}, 32), 443}}, {}, true}; }

FarHosts::Call call(uint32_t phone, uint32_t server) { return {phone, Prefix::of(Ipv4{server}, 32), 443}; }

class FarHostsTest : public testing::Test {
 public:
  void learn(uint32_t address, bool answers) {
    const size_t place = hosts.try_out(Prefix::of(Ipv4{address}, 32)).value().place;
    if (answers) hosts.on_echo(place);
  }

  void call_in_vain(int rounds, bool hosts_answer) {
    for (int round = 0; round < rounds; ++round) {
      for (const FarHosts::Ping& ping : hosts.on_round({.sent = true})) {
        if (hosts_answer) hosts.on_echo(ping.place);
      }
    }
  }

  FarHosts hosts;
};

TEST_F(FarHostsTest, ALineIsDeadUntilAHostOrAConnectionAnswersAgain) {
  learn(1, true);
  call_in_vain(9, false);
  EXPECT_TRUE(hosts.unreachable());
  call_in_vain(8, true);
  EXPECT_FALSE(hosts.unreachable());
  learn(2, true);
  call_in_vain(9, false);
  EXPECT_TRUE(hosts.unreachable());
  EXPECT_TRUE(hosts.on_round({.sent = true, .syns = 1, .accepted = 1}).empty());
  EXPECT_FALSE(hosts.unreachable());
}

TEST_F(FarHostsTest, CallsToDeadHostsProveNothing) {
  learn(1, false);
  call_in_vain(100, false);
  EXPECT_FALSE(hosts.unreachable());
  learn(2, true);
  call_in_vain(100, true);
  EXPECT_FALSE(hosts.unreachable());
}

TEST_F(FarHostsTest, OnlySeveralPhonesCallsToSeveralHostsCauseADoubtWhichLapses) {
  for (uint32_t server = 0; server < 100; ++server)
    hosts.on_round({.sent = true, .calls = {call(1, server)}});
  EXPECT_FALSE(hosts.unreachable());
  hosts.on_round({.sent = true, .calls = {call(2, 7)}});
  call_in_vain(10, false);
  EXPECT_TRUE(hosts.unreachable());
  call_in_vain(200, false);
  EXPECT_FALSE(hosts.unreachable());
}

TEST_F(FarHostsTest, ALineIsDeadOnlyIfSeveralServersAreSilentToo) {
  for (const bool conclusive : {false, true}) {
    hosts = {};
    learn(1, true);
    call_in_vain(9, false);
    ASSERT_TRUE(hosts.wants_servers());
    hosts.on_servers({{{Prefix(), 443}}, {}, conclusive});
    call_in_vain(400, false);
    EXPECT_EQ(hosts.dead(), conclusive);
    call_in_vain(8, true);
    EXPECT_FALSE(hosts.dead() || hosts.unreachable());
  }
}

TEST_F(FarHostsTest, OneServerThatHasGoneCausesNoDoubtBesideARunningCall) {
  for (int round = 0; round < 100; ++round) {
    hosts.on_round({.sent = true, .heard = true, .calls = {call(1, 1)}});
    if (hosts.wants_servers()) hosts.on_servers({{{Prefix(), 443}}});
    ASSERT_FALSE(hosts.unreachable());
  }
}

TEST_F(FarHostsTest, AFewConnectionsThatGetThroughDoNotOutweighTheRest) {
  for (const uint32_t accepted : {2, 1}) {
    hosts = {};
    learn(1, true);
    for (int round = 0; round < 20; ++round)
      hosts.on_round({.sent = true, .syns = 3, .accepted = accepted, .heard = true, .calls = {call(1, 1)}});
    EXPECT_EQ(hosts.unreachable(), accepted == 1);
  }
}

TEST_F(FarHostsTest, AScanCausesNoDoubtThoughNoHostAnswersPings) {
  for (uint32_t round = 0; round < 200; ++round) {
    const FarHosts::Round scan{
        .sent = true, .syns = 50, .accepted = 1, .heard = true, .calls = {call(1, round), call(2, 443)}};
    for (const auto& ping : hosts.on_round(scan)) hosts.on_knock_answer(ping.host, ping.port, true);
    if (hosts.wants_servers()) hosts.on_servers(two_servers());
    ASSERT_FALSE(hosts.unreachable()) << round;
  }
}

TEST_F(FarHostsTest, ARefusalOrAProvidersPageNeitherProvesALineNorLetsItCountAsDead) {
  for (const auto& [port, accepted] : {std::pair<uint16_t, bool>(443, false), {80, true}}) {
    hosts = {};
    learn(1, true);
    call_in_vain(9, false);
    hosts.on_servers(two_servers());
    for (int round = 0; round < 100; ++round) {
      for (const auto& ping : hosts.on_round({.sent = true})) {
        if (ping.port != 0) hosts.on_knock_answer(ping.host, port, accepted);
      }
      ASSERT_TRUE(hosts.unreachable());
      ASSERT_FALSE(hosts.dead());
    }
  }
}

TEST_F(FarHostsTest, ALineIsNotDeadForTheSilenceOfServersThatNeverAnsweredACheck) {
  hosts.on_round({.sent = true, .syns = 1, .calls = {call(1, 1)}});
  call_in_vain(4, false);
  hosts.on_servers(two_servers());
  call_in_vain(100, false);
  EXPECT_TRUE(hosts.unreachable());
  EXPECT_FALSE(hosts.dead());
}

TEST_F(FarHostsTest, TheGatewaysReturnEndsTheDoubtOfTheCallsThatFailedWithIt) {
  for (int round = 0; round < 12; ++round)
    hosts.on_round({.sent = true, .syns = 1, .gateway_fails = true, .calls = {call(1, 1)}});
  ASSERT_TRUE(hosts.unreachable());
  hosts.on_round({});
  EXPECT_FALSE(hosts.unreachable());
}

TEST_F(FarHostsTest, PingsDoNotOutweighSeveralServersThatAcceptNoSynAndTheDoubtLapses) {
  learn(1, true);
  const auto run = [&](const FarHosts::Round& round, int count) {
    for (; count > 0; --count) {
      for (const auto& ping : hosts.on_round(round))
        ping.port == 0 ? hosts.on_echo(ping.place) : (void)hosts.on_knock_answer(ping.host, ping.port, false);
      if (hosts.wants_servers()) hosts.on_servers(two_servers());
      ASSERT_FALSE(hosts.dead());
    }
  };
  run({.sent = true, .syns = 1, .calls = {call(1, 1)}}, 12);
  EXPECT_TRUE(hosts.unreachable());
  run({}, 1900);
  EXPECT_TRUE(hosts.unreachable());
  run({}, 100);
  EXPECT_FALSE(hosts.unreachable());
}

}  // namespace
}  // namespace tidemesh::os
