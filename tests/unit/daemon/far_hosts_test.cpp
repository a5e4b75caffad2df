#include "border/far_hosts.hpp"

#include <gtest/gtest.h>

namespace tidemesh::os {
namespace {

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
  EXPECT_TRUE(hosts.on_round({.sent = true, .got_through = true}).empty());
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
  for (uint32_t server = 0; server < 100; ++server) hosts.on_round({.sent = true, .calls = {{1, server}}});
  EXPECT_FALSE(hosts.unreachable());
  hosts.on_round({.sent = true, .calls = {{2, 7}}});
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
    hosts.on_servers({{{Prefix(), 443}}, conclusive});
    call_in_vain(400, false);
    EXPECT_EQ(hosts.dead(), conclusive);
    call_in_vain(8, true);
    EXPECT_FALSE(hosts.dead() || hosts.unreachable());
  }
}

TEST_F(FarHostsTest, OneServerThatHasGoneCausesNoDoubtBesideARunningCall) {
  for (int round = 0; round < 100; ++round) {
    hosts.on_round({.sent = true, .heard = true, .calls = {{1, 1}}});
    if (hosts.wants_servers()) hosts.on_servers({{{Prefix(), 443}}});
    ASSERT_FALSE(hosts.unreachable());
  }
}

}  // namespace
}  // namespace tidemesh::os
