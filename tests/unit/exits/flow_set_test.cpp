#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <map>

#include "exits/messages.hpp"
#include "linux/bpf/flows.hpp"

namespace tidemesh::bpf {
namespace {

constexpr __u32 kWest = kExit | 1;
constexpr __u32 kEast = kExit | 2;
constexpr __u32 kNorth = kExit | 3;
constexpr __u32 kMany = 500;

class PhonesFlows : public testing::Test {
 protected:
  static __u32 tcp(__u32 port) { return fingerprint_of(false, 6, 1, port << 16 | 443); }
  static __u32 udp(__u32 port) { return fingerprint_of(false, 17, 1, port << 16 | 443); }

  Course send(__u32 flow, Role role = Role::middle) { return set_.steer(now_, flow, role, steering_); }
  void wait(__u64 seconds) { now_ += seconds * 1'000'000'000; }
  void walk_near(__u32 exit) { steering_.best[1] = exit; }

  // As the daemon does.
  void lose(__u32 exit) {
    const auto mark = [&](auto& entries) {
      for (FlowSet::Entry& entry : entries) {
        if (entry.exit == exit) entry.state = FlowSet::waiting;
      }
    };
    for (auto& row : set_.rows) mark(row);
    mark(set_.overflow);
  }

  FlowSet set_{};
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
  set_.homecoming.hear(now_);
  EXPECT_EQ(send(udp(1)).action, Course::guess);
  EXPECT_EQ(send(udp(2), Role::query).action, Course::send);
  EXPECT_EQ(send(tcp(1), Role::opening).action, Course::send);
  now_ += Homecoming::kCallResumes;
  EXPECT_EQ(send(udp(1)).action, Course::send);
}

TEST_F(PhonesFlows, StayHeldThroughAPauseOnceTheyHaveRunLikeACall) {
  set_.homecoming.hear(now_);
  for (int datagram = 0; datagram < 20; ++datagram, now_ += 100'000'000)
    ASSERT_EQ(send(udp(1)).action, Course::guess);
  wait(5);
  set_.homecoming.hear(now_);
  wait(5);
  EXPECT_EQ(send(udp(1)).action, Course::guess);
}

TEST_F(PhonesFlows, FollowThePhonesLotOnlyIfTheyAreNewTcpConnections) {
  send(tcp(1), Role::opening);
  for (__u32& lot : steering_.lots[1]) lot = kEast;
  EXPECT_EQ(send(tcp(1), Role::opening).exit, kWest);
  EXPECT_EQ(send(udp(1)).exit, kWest);
  EXPECT_EQ(send(udp(2), Role::query).exit, kWest);
  EXPECT_EQ(send(tcp(2), Role::opening).exit, kEast);
  for (__u32& lot : steering_.lots[1]) lot = 0;
  EXPECT_EQ(send(tcp(2)).exit, kEast);
  EXPECT_EQ(send(tcp(3), Role::opening).exit, kWest);
}

TEST_F(PhonesFlows, AreOnlyGuessedIfTheyMayHaveBegunElsewhere) {
  EXPECT_EQ(send(tcp(1)).action, Course::guess);
  EXPECT_EQ(send(udp(1)).action, Course::send);
  set_.incomplete = 1;
  EXPECT_EQ(send(udp(2)).action, Course::guess);
  EXPECT_EQ(send(tcp(2), Role::opening).action, Course::send);
}

TEST_F(PhonesFlows, GoTowardTheLastBorderWithoutBeingBoundToIt) {
  steering_ = {.wraps = 1, .last = kWest};
  EXPECT_EQ(send(udp(1)).exit, kWest);
  EXPECT_EQ(set_.exit_of(now_, udp(1)), 0);
  EXPECT_EQ(send(fingerprint_of(true, 17, 1, 1 << 16)).exit, 0);
}

TEST_F(PhonesFlows, ShowWhetherMoreThanTheirSynWasSeen) {
  const auto only_syn = [&] { return set_.find(FlowSet::beat_of(now_), tcp(1))->state == FlowSet::only_syn; };
  send(tcp(1), Role::opening);
  walk_near(kEast);
  EXPECT_EQ(send(tcp(1), Role::opening).exit, kWest);
  EXPECT_TRUE(only_syn());
  send(tcp(1));
  EXPECT_FALSE(only_syn());
}

TEST_F(PhonesFlows, OutlastTwoIdleHoursOrAMinuteHalfClosed) {
  send(tcp(1), Role::opening);
  walk_near(kEast);
  wait(7200);
  EXPECT_EQ(send(tcp(1), Role::closing).exit, kWest);
  wait(60);
  EXPECT_EQ(send(tcp(1)).exit, kWest);
}

TEST_F(PhonesFlows, KeepTheirExitsThoughTheyAreFarTooMany) {
  std::map<__u32, __u32> began_by;
  __u32 port = 0;
  for (const __u32 exit : {kWest, kEast, kNorth}) {
    walk_near(exit);
    for (const __u32 last = port + kMany; ++port < last;) {
      began_by.emplace(tcp(port), send(tcp(port), Role::opening).exit);
      began_by.emplace(udp(port), send(udp(port)).exit);
    }
    wait(10);
    for (const auto& [flow, first] : began_by) ASSERT_EQ(send(flow).exit, first);
  }
}

TEST_F(PhonesFlows, GiveACallAPlaceOfItsOwnInAFullSet) {
  for (__u32 port = 2; port < kMany; ++port) send(tcp(port), Role::opening);
  send(udp(1));
  EXPECT_NE(set_.find(FlowSet::beat_of(now_), udp(1)), nullptr);
}

TEST_F(PhonesFlows, WaitForALostExitWhileNewOnesLeaveAFullSetByAnother) {
  for (__u32 port = 1; port < kMany; ++port) send(tcp(port), Role::opening);
  lose(kWest);
  walk_near(kEast);
  for (__u32 port = kMany; port < kMany + 14; ++port) EXPECT_EQ(send(tcp(port), Role::opening).exit, kEast);
  for (__u32 port = 1; port < kMany + 14; ++port)
    ASSERT_EQ(send(tcp(port)).exit, port < kMany ? kWest : kEast);
}

TEST_F(PhonesFlows, WaitForALostExitHoweverManyAreOpenedMeanwhile) {
  for (__u32 port = 1; port < kMany; ++port) send(tcp(port), Role::opening);
  lose(kWest);
  walk_near(kEast);
  for (__u32 port = kMany; port < 2 * kMany; ++port) send(tcp(port), Role::opening);
  for (__u32 port = 1; port < kMany; ++port) ASSERT_EQ(send(tcp(port)).exit, kWest);
}

TEST_F(PhonesFlows, KeepACallInItsPlaceHoweverManyConnectionsAreOpened) {
  send(udp(1));
  wait(20);
  for (const __u32 exit : {kWest, kEast}) {
    walk_near(exit);
    for (__u32 port = 1; port < kMany; ++port) send(tcp(port), Role::opening);
  }
  EXPECT_NE(set_.find(FlowSet::beat_of(now_), udp(1)), nullptr);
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
  EXPECT_FALSE(set_.let_out(now_, udp(1), Role::middle, true));
  EXPECT_TRUE(set_.let_out(now_, udp(1), Role::middle, false));
  EXPECT_TRUE(set_.let_out(now_, udp(1), Role::middle, true));
}

TEST(ToldFlows, SurviveTheWire) {
  static_assert(exits::kMaxFlows == FlowSet::kRows * FlowSet::kWays + kFlowKinds);
  const exits::HandFlows sent{
      .flows = {exits::told({kFingerprints - 1, kExit - 1, 2h, Flow::State::ended, true}, 35s),
                exits::told({.fingerprint = 5, .opening = true}),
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

using FullSetExpectedToFail = PhonesFlows;

TEST_F(FullSetExpectedToFail, ACallHasAPlaceBesideTheConnectionsOfTwoExits) {
  for (__u32 port = 1; port < kMany; ++port) send(tcp(port), Role::opening);
  walk_near(kEast);
  for (__u32 port = kMany; port < 2 * kMany; ++port) send(tcp(port), Role::opening);
  send(udp(1));
  const bool placed = set_.find(FlowSet::beat_of(now_), udp(1)) != nullptr;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(placed), "placed");
}

TEST_F(FullSetExpectedToFail, AllThatThreeBordersTellOfKeepTheirExits) {
  constexpr __u32 kEach = 80;
  for (__u32 port = 0; port < 3 * kEach; ++port) {
    if (FlowSet::Entry* place = set_.make_room(0, tcp(port))) *place = {tcp(port), kWest + port / kEach};
  }
  int moved = 0;
  for (__u32 port = 0; port < 3 * kEach; ++port) moved += send(tcp(port)).exit != kWest + port / kEach;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(moved, 0), "moved");
}

TEST_F(FullSetExpectedToFail, EveryNewConnectionAvoidsALostExit) {
  for (__u32 port = 1; port < kMany; ++port) send(tcp(port), Role::opening);
  lose(kWest);
  walk_near(kEast);
  int delayed = 0;
  for (__u32 port = kMany; port < 2 * kMany; ++port) delayed += send(tcp(port), Role::opening).exit == kWest;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(delayed, 0), "delayed");
}

}  // namespace
}  // namespace tidemesh::bpf
