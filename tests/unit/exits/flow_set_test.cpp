#include <gtest/gtest-spi.h>

#include <map>

#include "../lab/sim/flow_maps.hpp"
#include "exits/ledger.hpp"

namespace tidemesh::bpf {
namespace {

constexpr __u32 kWest = kExit | 1;
constexpr __u32 kEast = kExit | 2;
constexpr __u32 kNorth = kExit | 3;
constexpr __u32 kMany = 500;
constexpr Ipv4 kPhone{7};

struct OnlyFlows : lab::FlowMaps {
  void deliver_host(Ipv4, Mac) override {}
  void anchor_host(Ipv4, Anchor) override {}
  void drop_host(Ipv4) override {}
  void route_anchor(Anchor, const std::optional<NextHop>&) override {}
  void route_prefix(const Prefix&, const std::optional<NextHop>&) override {}
  void forget_prefix(const Prefix&) override {}
  void pace(const NextHop&, uint32_t) override {}
  Traffic traffic(const NextHop&) override { return {}; }
};

class PhonesFlows : public testing::Test, public OnlyFlows {
 protected:
  static __u32 tcp(__u32 port) { return fingerprint_of(false, 6, 1, port << 16 | 443); }
  static __u32 udp(__u32 port) { return fingerprint_of(false, 17, 1, port << 16 | 443); }

  Course send(__u32 flow, Role role = Role::middle) { return steer_flow(kPhone, flow, role, steering_); }
  void receive(__u32 flow, Role role = Role::middle) { date_hosted_flow(kPhone, flow, role, steering_); }
  Course connect(__u32 flow) {
    send(flow, Role::opening);
    receive(flow, Role::opening);
    return send(flow);
  }
  // A guess goes to connection tracking, and so can do no harm.
  bool keeps(__u32 flow, __u32 exit) {
    const Course course = send(flow);
    return course.action == Course::guess ? (flow & kFlowIsTcp) != 0 : course.exit == exit;
  }
  Passage leave(__u32 flow, Role role = Role::middle, bool guess = false) {
    return let_flow_out(kPhone, {flow, role, guess, true});
  }
  std::vector<Flow> hosted() { return flows(FlowSide::hosted, kPhone); }
  bool has(__u32 flow) { return std::ranges::count(hosted(), flow, &Flow::fingerprint) == 1; }
  size_t told_by_border() { return exits::let_out_for(*this, kPhone).size(); }
  void wait(__u64 seconds) { now_ += seconds * 1'000'000'000; }
  void walk_near(__u32 exit) { steering_.best[1] = exit; }

  // As the daemon does.
  void lose(__u32 exit) {
    std::vector<Flow> all = hosted();
    for (Flow& flow : all) {
      if (flow.exit == exit_of(exit)) flow.state = Flow::State::waiting;
    }
    bind_flows(kPhone, all, true);
  }

  __u64 flow_clock() const override { return now_; }
  bool edit(std::span<const Edit> edits) override {
    if (meanwhile_) std::exchange(meanwhile_, nullptr)();
    return FlowMaps::edit(edits);
  }

  std::function<void()> meanwhile_;  // between the daemon's reading and its writing
  Steering steering_{{0, kWest}, 1};
  __u64 now_ = 1;
};

TEST_F(PhonesFlows, KeepTheirExitsWhileNewOnesTakeTheBest) {
  send(tcp(1), Role::opening);
  send(udp(1));
  walk_near(kEast);
  EXPECT_EQ(send(tcp(1)).exit, kWest);
  EXPECT_EQ(send(udp(1)).exit, kWest);
  EXPECT_EQ(send(tcp(2), Role::opening).exit, kEast);
  EXPECT_EQ(send(udp(2)).exit, kEast);
}

TEST_F(PhonesFlows, AreHeldAfterAGreetingUntilTheyPause) {
  note_greeting(kPhone);
  EXPECT_EQ(send(udp(1)).action, Course::guess);
  EXPECT_EQ(send(tcp(1), Role::opening).action, Course::send);
  now_ += Homecoming::kCallResumes;
  EXPECT_EQ(send(udp(1)).action, Course::send);
}

TEST_F(PhonesFlows, StayHeldThroughAPauseOnceTheyHaveRunLikeACall) {
  note_greeting(kPhone);
  for (int datagram = 0; datagram < 20; ++datagram, now_ += 100'000'000)
    ASSERT_EQ(send(udp(1)).action, Course::guess);
  wait(5);
  note_greeting(kPhone);
  wait(5);
  EXPECT_EQ(send(udp(1)).action, Course::guess);
}

TEST_F(PhonesFlows, FollowThePhonesLotOnlyIfTheyAreNewTcpConnections) {
  send(tcp(1), Role::opening);
  for (__u32& lot : steering_.lots[1]) lot = kEast;
  EXPECT_EQ(send(tcp(1), Role::opening).exit, kWest);
  EXPECT_EQ(send(udp(1)).exit, kWest);
  EXPECT_EQ(unrecorded(udp(2), steering_).exit, kWest);
  EXPECT_EQ(send(tcp(2), Role::opening).exit, kEast);
  for (__u32& lot : steering_.lots[1]) lot = 0;
  EXPECT_EQ(send(tcp(2)).exit, kEast);
  EXPECT_EQ(send(tcp(3), Role::opening).exit, kWest);
}

TEST_F(PhonesFlows, AreOnlyGuessedIfTheyMayHaveBegunElsewhere) {
  EXPECT_EQ(send(tcp(1)).action, Course::guess);
  EXPECT_EQ(send(udp(1)).action, Course::send);
  bind_flows(kPhone, {}, false);
  EXPECT_EQ(send(udp(2)).action, Course::guess);
  EXPECT_EQ(send(tcp(2), Role::opening).action, Course::send);
}

TEST_F(PhonesFlows, GoTowardTheLastBorderWithoutBeingBoundToIt) {
  steering_ = {.wraps = 1, .last = kWest};
  EXPECT_EQ(send(udp(1)).exit, kWest);
  EXPECT_EQ(hosted().at(0).exit, std::nullopt);
  EXPECT_EQ(send(fingerprint_of(true, 17, 1, 1 << 16)).exit, 0);
}

TEST_F(PhonesFlows, ShowWhetherMoreThanTheirSynWasSeen) {
  const auto only_syn = [&] { return hosted().at(0).opening; };
  send(tcp(1), Role::opening);
  walk_near(kEast);
  EXPECT_EQ(send(tcp(1), Role::opening).exit, kWest);
  EXPECT_TRUE(only_syn());
  send(tcp(1));
  EXPECT_FALSE(only_syn());
}

TEST_F(PhonesFlows, OutlastTwoIdleHoursEvenIfHalfClosed) {
  connect(tcp(1));
  walk_near(kEast);
  wait(7200);
  EXPECT_EQ(send(tcp(1), Role::finishing).exit, kWest);
  wait(7200);
  EXPECT_EQ(send(tcp(1)).exit, kWest);
}

TEST_F(PhonesFlows, ARepeatedFinLeavesAConnectionHalfClosed) {
  for (__u32 port = 1; port <= 8; ++port) {
    const bool peer_first = port > 4;
    const auto pass = [&](bool from_peer, Role role) {
      from_peer ? receive(tcp(port), role) : void(send(tcp(port), role));
      wait(1);
    };
    connect(tcp(port));
    for (int fin = 0; fin < 3; ++fin) {
      pass(peer_first, Role::finishing);
      pass(!peer_first, Role::middle);
      const std::vector<Flow> handed = hosted();
      ASSERT_TRUE(handed.at(0).half_closed);
      forget_all_flows();
      bind_flows(kPhone, handed, true);
    }
    pass(!peer_first, Role::finishing);
    EXPECT_TRUE(hosted().at(0).closing);
    forget_all_flows();
  }
}

TEST_F(PhonesFlows, AreSoonForgottenOnceDead) {
  for (const __u32 port : {1, 2, 3}) connect(tcp(port));
  receive(tcp(1), Role::closing);
  receive(tcp(2), Role::finishing);
  send(tcp(2), Role::finishing);
  send(tcp(3), Role::finishing);
  receive(tcp(3), Role::finishing);
  send(tcp(3));
  send(tcp(4), Role::opening);
  wait(125);
  EXPECT_EQ(hosted().size(), 0);
}

TEST_F(PhonesFlows, LeaveALostExitAtTheirNextTryOnlyIfTheyWereNeverAnswered) {
  for (const __u32 port : {1, 2, 3}) send(udp(port));
  receive(udp(2));
  lose(kWest);
  receive(udp(3));
  walk_near(kEast);
  for (const __u32 port : {1, 2, 3}) EXPECT_EQ(send(udp(port)).exit, port == 1 ? kEast : kWest);
}

TEST_F(PhonesFlows, LiveOnAnswersAlone) {
  send(udp(1));
  leave(udp(1));
  walk_near(kEast);
  for (int minute = 0; minute < 5; ++minute) {
    wait(60);
    receive(udp(1));
    let_flow_in(kPhone, udp(1), Role::middle);
  }
  EXPECT_EQ(send(udp(1)).exit, kWest);
  EXPECT_EQ(told_by_border(), 1);
}

TEST_F(PhonesFlows, StayLapsedWhenTheBeatsWrap) {
  send(udp(1));
  leave(udp(1));
  walk_near(kEast);
  for (int reading = 0; reading < 4; ++reading) {
    now_ += __u64{FlowSet::kBeats / 4} << FlowSet::kBeatShift;
    EXPECT_EQ(hosted().size() + told_by_border(), 0);
  }
  EXPECT_EQ(send(udp(1)).exit, kEast);
}

TEST_F(PhonesFlows, ThatBeginWhileTheDaemonWritesAreKept) {
  std::vector<Flow> handed;
  for (__u32 port = 1; port <= 40; ++port) handed.push_back({udp(port), exit_of(kEast)});
  meanwhile_ = [&] {
    for (__u32 port = 41; port <= 80; ++port) send(udp(port));
  };
  bind_flows(kPhone, handed, true);
  walk_near(kNorth);
  for (__u32 port = 1; port <= 80; ++port) ASSERT_EQ(send(udp(port)).exit, port <= 40 ? kEast : kWest);
}

TEST_F(PhonesFlows, KeepTheirExitsThoughTheyAreFarTooMany) {
  std::map<__u32, __u32> began_by;
  __u32 port = 0;
  for (const __u32 exit : {kWest, kEast, kNorth}) {
    walk_near(exit);
    for (const __u32 last = port + kMany; ++port < last;) {
      began_by.emplace(tcp(port), connect(tcp(port)).exit);
      began_by.emplace(udp(port), send(udp(port)).exit);
    }
    wait(10);
    for (const auto& [flow, first] : began_by) ASSERT_TRUE(keeps(flow, first));
  }
}

TEST_F(PhonesFlows, GiveACallAPlaceOfItsOwnInAFullSet) {
  for (__u32 port = 2; port < kMany; ++port) send(tcp(port), Role::opening);
  send(udp(1));
  EXPECT_TRUE(has(udp(1)));
}

TEST_F(PhonesFlows, WaitForALostExitWhileNewOnesLeaveAFullSetByAnother) {
  for (__u32 port = 1; port < kMany; ++port) send(tcp(port), Role::opening);
  lose(kWest);
  walk_near(kEast);
  for (__u32 port = kMany; port < kMany + 14; ++port) EXPECT_EQ(send(tcp(port), Role::opening).exit, kEast);
  for (__u32 port = 1; port < kMany + 14; ++port) ASSERT_TRUE(keeps(tcp(port), port < kMany ? kWest : kEast));
}

TEST_F(PhonesFlows, WaitForALostExitHoweverManyAreOpenedMeanwhile) {
  for (__u32 port = 1; port < kMany; ++port) send(tcp(port), Role::opening);
  lose(kWest);
  walk_near(kEast);
  for (__u32 port = kMany; port < 2 * kMany; ++port) send(tcp(port), Role::opening);
  for (__u32 port = 1; port < kMany; ++port) ASSERT_TRUE(keeps(tcp(port), kWest));
}

TEST_F(PhonesFlows, KeepACallInItsPlaceHoweverManyConnectionsAreOpened) {
  send(udp(1));
  wait(100);
  for (const __u32 exit : {kWest, kEast}) {
    walk_near(exit);
    for (__u32 port = 1; port < kMany; ++port) send(tcp(port), Role::opening);
  }
  EXPECT_TRUE(has(udp(1)));
}

TEST_F(PhonesFlows, ForgetClosedConnectionsBeforeASilentCall) {
  send(udp(1));
  walk_near(kEast);
  for (__u32 port = 1; port < 150; ++port) {
    send(tcp(port), Role::opening);
    send(tcp(port), Role::closing);
    wait(1);
  }
  EXPECT_EQ(send(udp(1)).exit, kWest);
}

TEST_F(PhonesFlows, LeaveABorderAsGuessesOnlyIfItKnowsThem) {
  EXPECT_EQ(leave(udp(1), Role::middle, true), Passage::refused);
  EXPECT_EQ(leave(udp(1)), Passage::usual);
  EXPECT_EQ(leave(udp(1), Role::middle, true), Passage::refused) << "it may have tried another exit since";
  let_flow_in(kPhone, udp(1), Role::middle);
  EXPECT_EQ(leave(udp(1), Role::middle, true), Passage::usual);
  for (int seconds = 0; seconds < 4; ++seconds) {
    leave(udp(2));
    wait(1);
  }
  EXPECT_EQ(leave(udp(2), Role::middle, true), Passage::usual) << "it expects no answer";
}

TEST_F(PhonesFlows, LeaveABorderAsGuessesOnlyWhileTheyAreOpenThere) {
  EXPECT_EQ(leave(tcp(1), Role::middle, true), Passage::refused);
  leave(tcp(1), Role::opening);
  let_flow_in(kPhone, tcp(1), Role::middle);
  EXPECT_EQ(leave(tcp(1), Role::middle, true), Passage::usual);
  leave(tcp(1), Role::finishing);
  EXPECT_EQ(leave(tcp(1), Role::middle, true), Passage::usual);
  let_flow_in(kPhone, tcp(1), Role::finishing);
  EXPECT_EQ(leave(tcp(1), Role::middle, true), Passage::refused);
}

TEST_F(PhonesFlows, ThatAreAnsweredWithNoBorderInReachKeepTheLastExit) {
  walk_near(0);
  steering_.last = kWest;
  for (const __u32 port : {1, 2}) EXPECT_EQ(send(udp(port)).exit, kWest);
  receive(udp(1));
  walk_near(kEast);
  EXPECT_EQ(send(udp(1)).exit, kWest);
  EXPECT_EQ(send(udp(2)).exit, kEast);
}

TEST_F(PhonesFlows, ThatOnlyStrayedToABorderAreNotToldOf) {
  leave(tcp(1));
  leave(tcp(2), Role::opening);
  leave(tcp(2));
  EXPECT_EQ(told_by_border(), 0);
  wait(3);
  EXPECT_EQ(leave(tcp(1), Role::middle, true), Passage::refused) << "a guess draws no reset";
  EXPECT_EQ(leave(tcp(1)), Passage::astray);
  let_flow_in(kPhone, tcp(1), Role::middle);
  EXPECT_EQ(told_by_border(), 1);
}

using PhonesFlowsExpectedToFail = PhonesFlows;

// Connection tracking, from which a border's new daemon rebuilds its sets, names no sender.
TEST_F(PhonesFlowsExpectedToFail, ARivalsFlowIsToldApartAfterItsBorderRestarts) {
  let_flow_out(kPhone, {udp(1)});
  const Flow rebuilt = flows(FlowSide::let_out, kPhone).at(0);
  const bool told_apart =
      is_anothers(rebuilt, {{2, 0, 0, 0, 0, 1}}) || is_anothers(rebuilt, {{2, 0, 0, 0, 0, 2}});
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(told_apart), "told_apart");
}

TEST(ToldFlows, SurviveTheWire) {
  static_assert(exits::kMaxFlows == FlowSet::kRows * FlowSet::kWays + kFlowKinds);
  static_assert(exits::kMostFlows == kPages * FlowSet::kRows * FlowSet::kWays + kFlowKinds);
  const exits::HandFlows sent{
      .flows = {exits::told({kFingerprints - 1, kExit - 1, 2h, Flow::State::ended, true}, 35s),
                exits::told({.fingerprint = 7, .opening = true}),
                exits::told({.fingerprint = 7, .half_closed = true}),
                exits::told({.fingerprint = 7, .half_closed = true, .closed_by_peer = true}),
                exits::told({.exit = 0, .state = Flow::State::waiting}, 7s)}};
  const Buffer bytes = encode(sent);
  Reader in(bytes);
  const auto topic = static_cast<Topic>(in.u8());
  const auto got = std::get<0>(decode<std::variant<exits::HandFlows>>(topic, in).value()).flows;
  ASSERT_EQ(got.size(), sent.flows.size());
  for (size_t i = 0; i < got.size(); ++i) {
    EXPECT_TRUE(got[i] == sent.flows[i]) << i;
    EXPECT_EQ(got[i].waited, sent.flows[i].waited) << i;
  }
}

TEST_F(PhonesFlows, AConnectionInIpv6CanBeProdded) {
  const Flow handed{.fingerprint = fingerprint_of(true, 6, 9, 443),
                    .exit = exit_of(kWest),
                    .ends6 = TcpEnds6{parse_ipv6("2001:db8:1:2::9").value(), 0x1122334455667788, 443}};
  bind_flows(kPhone, {&handed, 1}, true);
  EXPECT_TRUE(hosted().at(0) == handed);
}

using FullSet = PhonesFlows;

TEST_F(FullSet, ACallHasAPlaceBesideTheConnectionsOfTwoExits) {
  for (__u32 port = 1; port < kMany; ++port) send(tcp(port), Role::opening);
  walk_near(kEast);
  for (__u32 port = kMany; port < 2 * kMany; ++port) send(tcp(port), Role::opening);
  send(udp(1));
  EXPECT_TRUE(has(udp(1)));
}

TEST_F(FullSet, AllThatThreeBordersTellOfKeepTheirExits) {
  constexpr __u32 kEach = 80;
  std::vector<Flow> told;
  for (__u32 port = 0; port < 3 * kEach; ++port) told.push_back({tcp(port), exit_of(kWest + port / kEach)});
  bind_flows(kPhone, told, true);
  for (__u32 port = 0; port < 3 * kEach; ++port) ASSERT_EQ(send(tcp(port)).exit, kWest + port / kEach);
}

TEST_F(FullSet, BindsNoNewConnectionOnceItsOwnHaveClosed) {
  for (__u32 port = 1; port < 150; ++port) connect(tcp(port));
  for (__u32 port = 1; port < 150; ++port) send(tcp(port), Role::closing);
  wait(5);
  walk_near(kEast);
  for (__u32 port = 150; port < 180; ++port) ASSERT_EQ(connect(tcp(port)).exit, kEast);
}

TEST_F(FullSet, SpillsToOneExitUntilThatIsToGetNoMore) {
  for (__u32 port = 1; port < 200; ++port) connect(tcp(port));
  walk_near(kEast);
  EXPECT_EQ(connect(tcp(200)).exit, kWest);
  bind_flows(kPhone, {{{.fingerprint = kFlowIsTcp | kFlowIsV4, .exit = exit_of(kWest), .half_closed = true}}},
             true);
  EXPECT_EQ(connect(tcp(201)).exit, kEast);
}

TEST_F(FullSet, EveryNewConnectionAvoidsALostExit) {
  for (__u32 port = 1; port < kMany; ++port) send(tcp(port), Role::opening);
  lose(kWest);
  walk_near(kEast);
  for (__u32 port = kMany; port < 2 * kMany; ++port) ASSERT_EQ(send(tcp(port), Role::opening).exit, kEast);
}

}  // namespace
}  // namespace tidemesh::bpf
