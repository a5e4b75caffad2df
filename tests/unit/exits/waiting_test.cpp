#include <gtest/gtest-spi.h>

#include "exits/exits.hpp"
#include "unit/admin/town.hpp"

namespace tidemesh::test {
namespace {

using State = Flow::State;

constexpr size_t kLamp = 2;
constexpr Ipv4 kAddress{0x64400005};
constexpr Mac kPhone{{2, 0, 0, 0, 0, 1}};
constexpr uint32_t kCall = 5;

// Two lampposts between two borders.
class Waiting : public testing::Test {
 protected:
  Waiting() {
    say(0, Upstream::working);
    say(3, Upstream::working);
  }

  void say(size_t border, Upstreams states) {
    net_[border].standings.publish(states, 100);
    net_.run(1s);
    outlook_.update();
  }
  exits::Exits& start_exits() {
    return exits_.emplace(net_.context(kLamp), net_[kLamp].mesh, net_[kLamp].borders, Ipv4{},
                          [this](Mac, Ipv4) { ++probes_; });
  }
  uint64_t inquiries() { return net_.context(kLamp).counters["exits.inquiries"]; }

  AdminNet net_ = town(4, 1);
  const ExitId west_ = hardware_of(0);
  const ExitId east_ = hardware_of(3);
  exits::Outlook outlook_{net_.context(kLamp), net_[kLamp].borders};
  exits::Waits waits_;
  std::optional<exits::Exits> exits_;
  int probes_ = 0;
};

TEST_F(Waiting, IsNotForAFlowThatHasNeverBeenAnswered) {
  say(0, Upstream::doubtful);
  std::vector<Flow> flows{{kCall, west_}, {.fingerprint = 9, .exit = west_, .opening = true}};
  waits_.judge(flows, outlook_, net_.now());
  EXPECT_EQ(flows[0].state, State::open);
  EXPECT_TRUE(flows[1].state == State::waiting && flows[1].opening) << "its next try takes another exit";
  EXPECT_TRUE(outlook_.doubts({.fingerprint = 7, .exit = west_, .opening = true}, net_.now()));
}

TEST_F(Waiting, BeginsAfreshForASocketThatHasGoneOnByAnotherExit) {
  say(0, Upstream::down);
  std::vector<Flow> flows{{kCall, west_}};
  for (const Duration later : {0s, 35s}) waits_.judge(flows, outlook_, net_.now() + later);
  ASSERT_EQ(flows[0].state, State::ended);
  flows = {{kCall, east_}};
  say(3, Upstream::down);
  waits_.forget_renewed(flows);
  waits_.judge(flows, outlook_, net_.now() + 40s);
  EXPECT_EQ(flows[0].state, State::waiting);
}

TEST_F(Waiting, EndsAConnectionInIpv6WhenOnlyIpv4StillWorks) {
  say(3, {Upstream::working, Upstream::doubtful});
  say(0, Upstream::down);
  std::vector<Flow> flows{{6, west_}};
  for (const Duration later : {0s, 35s}) waits_.judge(flows, outlook_, net_.now() + later);
  EXPECT_EQ(flows[0].state, State::ended);
}

TEST_F(Waiting, HasThePhoneProbedWhateverTheFlow) {
  say(0, Upstream::down);
  net_.host(kLamp).every_phones_flows = {{kCall, west_, 0s, State::waiting}};
  start_exits().on_arrived({kAddress, kPhone});
  net_.run(10s);
  EXPECT_GE(probes_, 9);
}

TEST_F(Waiting, HasThePhoneProbedUntilAConnectionThatCannotBeProddedSends) {
  say(3, {Upstream::working, Upstream::down});
  say(0, Upstream::down);
  net_.host(kLamp).every_phones_flows = {{6, west_, 20s, State::ended}};
  start_exits().on_arrived({kAddress, kPhone});
  net_.run(10s);
  EXPECT_GE(probes_, 9) << "or its next ARP request would begin the wait again";
}

TEST_F(Waiting, NeedsTheEndsInEveryPageOfAHandoverSoALostOneIsRepeated) {
  constexpr size_t kNext = 1;
  constexpr uint32_t kConnections = 200;
  for (uint32_t each = 1; each <= kConnections; ++each)
    net_.host(kLamp).every_phones_flows.push_back(
        {.fingerprint = 4 * each + 3, .exit = west_, .ends = TcpEnds{}});
  exits::Exits& old = start_exits();
  exits::Exits next(net_.context(kNext), net_[kNext].mesh, net_[kNext].borders, {}, [](Mac, Ipv4) {});
  int pages = 0;
  net_[kLamp].on_other_routed = [&](RouterId from, Topic topic, Reader& in) {
    dispatch(old, from, topic, in);
  };
  net_[kNext].on_other_routed = [&](RouterId from, Topic topic, Reader& in) {
    const auto page = decode<std::variant<exits::HandFlows>>(topic, in);
    if (page && ++pages != 3) next.on_message(from, std::get<0>(*page));
  };
  old.on_arrived({kAddress, kPhone, exits::Arrival::From::nowhere});
  next.on_arrived({kAddress, kPhone});
  old.on_moved(kAddress, net_.context(kNext).id, 1);
  net_.run(4500ms);
  std::set<uint32_t> known;
  for (const Flow& flow : net_.host(kNext).bound) {
    if (flow.ends) known.insert(flow.fingerprint);
  }
  EXPECT_EQ(known.size(), kConnections);
  EXPECT_LT(pages, 10) << "those that have come are not repeated";
}

TEST_F(Waiting, GoesOnThroughAReconnectionInAWholeDistrict) {
  say(0, Upstream::down);
  net_.host(kLamp).every_phones_flows = {{7, west_, 0s, State::waiting, false, false, false, TcpEnds{}}};
  exits::Exits& exits = start_exits();
  net_.run(10s);
  const uint64_t routers_own = net_.context(kLamp).counters["exits.inquests"];
  for (int visit = 0; visit < 2; ++visit) {
    exits.on_arrived({kAddress, kPhone});
    net_.run(4s);
    exits.on_disconnected(kAddress);
    exits.on_withdrawn(kAddress);
  }
  EXPECT_EQ(net_.context(kLamp).counters["exits.inquests"], routers_own + 1) << "it has waited for over 5 s";
}

TEST_F(Waiting, IsForAnUnansweredFlowWhoseBorderIsOnlyStarting) {
  say(0, Upstream::down);
  std::vector<Flow> flows{{.fingerprint = kCall, .exit = west_, .opening = true}};
  waits_.judge(flows, outlook_, net_.now());
  EXPECT_FALSE(flows[0].opening);
}

TEST_F(Waiting, LeavesNoWordOfABorderThatHasSinceRebooted) {
  exits::Inquests inquests(net_.context(kLamp), net_[kLamp].mesh, outlook_, [](Ipv4) {});
  const TcpConnection connection{kAddress};
  inquests.open(connection);
  inquests.on_message(net_.context(0).id, {1, {{connection, NatState::open}}});
  ASSERT_EQ(inquests.exit_of(connection), west_);
  net_.start(0);
  net_.run(8s);
  say(0, Upstream::working);
  inquests.open(connection);
  EXPECT_EQ(inquests.exit_of(connection), std::nullopt);
}

TEST_F(Waiting, IsSparedANewConnectionWhoseOverflowHasAnOutrankedExit) {
  std::vector<Flow> flows{{3, west_}};
  net_[0].standings.publish(Upstream::working, 50);
  net_.run(1s);
  EXPECT_TRUE(outlook_.update());
  waits_.judge(flows, outlook_, net_.now());
  EXPECT_TRUE(flows[0].half_closed);
}

TEST_F(Waiting, IsCutShortByALostTranslationUntilThePhoneConnectsAgain) {
  exits::Inquests inquests(net_.context(kLamp), net_[kLamp].mesh, outlook_, [](Ipv4) {});
  const TcpConnection connection{kAddress};
  net_.start(0);
  net_.run(8s);
  say(0, Upstream::working);
  inquests.open(connection);
  for (const size_t border : {0, 3}) {
    EXPECT_FALSE(inquests.take_loss(connection, west_));
    inquests.on_message(net_.context(border).id, exits::Tracked{1, {{connection, NatState::none}}});
  }
  EXPECT_TRUE(inquests.take_loss(connection, west_));
  waits_.give_up(7);
  for (const State due : {State::ended, State::open}) {
    std::vector<Flow> flows{{7, west_}};
    waits_.forget_renewed(flows);
    waits_.judge(flows, outlook_, net_.now());
    EXPECT_EQ(flows[0].state, due);
  }
}

TEST_F(Waiting, LeavesNoQuestionOpenForANewConnectionWithTheSameEnds) {
  say(0, Upstream::down);
  exits::Exits& exits = start_exits();
  net_.run(1s);
  std::vector<Flow>& flows = net_.host(kLamp).every_phones_flows;
  flows = {{.fingerprint = 7, .exit = west_, .state = State::waiting, .ends = TcpEnds{}}};
  exits.on_arrived({kAddress, kPhone, exits::Arrival::From::nowhere});
  net_.run(10s);
  exits.on_message(net_.context(3).id, exits::Tracked{99, {{{kAddress}, NatState::none}}});
  flows = {{.fingerprint = 7, .exit = east_, .ends = TcpEnds{}}};
  exits.on_message(net_.context(0).id, exits::Tracked{99, {{{kAddress}, NatState::open}}});
  net_.run(1s);
  EXPECT_EQ(net_.context(kLamp).counters["exits.hints_corrected"], 0);
}

TEST_F(Waiting, IsNotForAStreamThatEveryBorderDisownsJustAfterAMerge) {
  exits::Exits& exits = start_exits();
  net_.run(1s);
  net_.cut(0, 1);
  net_.run(5s);
  net_.mend(0, 1);
  net_.run(5s);
  exits.on_arrived({kAddress, kPhone});
  for (int packet = 0; packet < 30; ++packet) {
    exits.on_unsure({.address = kAddress, .fingerprint = kCall, .arrived = net_.now()});
    for (const size_t border : {0, 3})
      exits.on_message(net_.context(border).id, exits::LetOut{99, {{kAddress}}});
    net_.run(50ms);
  }
  ASSERT_FALSE(net_.host(kLamp).bound.empty());
  EXPECT_EQ(net_.host(kLamp).bound.front().exit, east_);
}

TEST_F(Waiting, AHandshakeLeavesABorderThatHasJustDied) {
  net_.kill(0);
  while (outlook_.borders().serves(west_, true)) net_.run(10ms);
  outlook_.update();
  std::vector<Flow> flows{{.fingerprint = kCall, .exit = west_, .opening = true},
                          {.fingerprint = 9, .exit = west_, .opening = true}};
  const Time due = waits_.judge(flows, outlook_, net_.now());
  ASSERT_LT(due, net_.now() + 500ms);
  EXPECT_EQ(flows[1].state, State::open) << "its answer may be on the way";
  flows[1].opening = false;
  waits_.judge(flows, outlook_, due);
  EXPECT_TRUE(flows[0].state == State::waiting && flows[0].opening) << "its next try takes another exit";
  EXPECT_TRUE(flows[1].state == State::waiting && !flows[1].opening);
}

TEST_F(Waiting, HasNoPhoneProbedForADatagramFlowThatIsNotInUse) {
  say(0, Upstream::down);
  net_.host(kLamp).every_phones_flows = {{kCall, west_, 20s, State::waiting}};
  start_exits().on_arrived({kAddress, kPhone});
  net_.run(10s);
  EXPECT_EQ(probes_, 0);
  net_.host(kLamp).every_phones_flows[0].idle = 0s;
  net_.run(3s);
  EXPECT_GE(probes_, 2);
}

TEST_F(Waiting, HasThePhoneProbedForAStreamThatCameUntilItsExitWasLost) {
  say(0, Upstream::down);
  Flow& stream = net_.host(kLamp).every_phones_flows.emplace_back(Flow{kCall, west_, 3s, State::waiting});
  start_exits().on_arrived({kAddress, kPhone});
  for (int second = 0; second < 10; ++second, stream.idle += 1s) net_.run(1s);
  EXPECT_GE(probes_, 9);
}

using WaitingExpectedToFail = Waiting;

// Or its next roam begins the wait again.
TEST_F(WaitingExpectedToFail, AListenersPhoneIsProbedUntilItHasBeenTold) {
  say(0, Upstream::down);
  Flow& stream = net_.host(kLamp).every_phones_flows.emplace_back(Flow{kCall, west_, 1s, State::waiting});
  start_exits().on_arrived({kAddress, kPhone});
  for (int second = 0; second < 60; ++second, stream.idle += 1s) net_.run(1s);
  EXPECT_GE(probes_, 30);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(probes_, 55), "probes_");
}

TEST_F(Waiting, ARefusedConnectionIsResetInTimeThoughItsPhoneRoamsAndABorderIsOff) {
  exits::Exits& exits = start_exits();
  net_.kill(0);
  net_.run(5s);
  for (int visit = 0; visit < 2; ++visit) {
    exits.on_arrived({kAddress, kPhone});
    exits.on_unsure({kAddress, 7, east_, {}, net_.now(), TcpEnds{}, true});
    net_.run(20s);
    exits.on_withdrawn(kAddress);
  }
  const uint64_t resets = net_.context(kLamp).counters["exits.refusals_delivered"];
  EXPECT_GT(resets, 0);
}

TEST_F(Waiting, IsNotForARefusedConnectionIfABorderHasLongBeenOff) {
  exits::Exits& exits = start_exits();
  net_.kill(0);
  net_.run(45s);
  exits.on_arrived({kAddress, kPhone});
  exits.on_unsure({kAddress, 7, east_, {}, net_.now(), TcpEnds{}, true});
  exits.on_message(net_.context(3).id, exits::Tracked{1, {{{kAddress}, NatState::none}}});
  net_.run(1s);
  EXPECT_EQ(net_.context(kLamp).counters["exits.refusals_delivered"], 1);
}

using Silence = Waiting;

TEST_F(Silence, OfABorderBeyondACutIsMadeGoodWhenItReturns) {
  exits::Exits& exits = start_exits();
  net_.cut(0, 1);
  net_.run(5s);
  exits.on_arrived({kAddress, kPhone, exits::Arrival::From::elsewhere, net_.context(1).id});
  exits.on_message(net_.context(1).id,
                   exits::HandFlows{.address = kAddress, .complete_at = 1, .doubt = {100, outlook_.reach()}});
  net_.run(5s);
  EXPECT_EQ(inquiries(), 0);
  net_.mend(0, 1);
  net_.run(10s);
  EXPECT_GE(inquiries(), 1);
}

TEST_F(Silence, OfABorderThatIsLostBeginsNoSearch) {
  exits::Exits& exits = start_exits();
  net_.run(1s);
  exits.on_arrived({kAddress, kPhone, exits::Arrival::From::elsewhere, net_.context(1).id});
  exits.on_message(net_.context(1).id,
                   exits::HandFlows{.address = kAddress, .complete_at = 1, .doubt = {100, outlook_.reach()}});
  net_.cut(0, 1);
  net_.run(5s);
  EXPECT_EQ(inquiries(), 0);
}

TEST_F(Silence, OfAPhoneInAStallBeginsNoSearchUnlessItHasComeBack) {
  exits::Exits& exits = start_exits();
  net_.run(1s);
  exits.on_arrived({kAddress, kPhone, exits::Arrival::From::nowhere});
  for (const bool is_back : {false, true}) {
    net_.run(1s);
    net_.host(kLamp).greeted = is_back;
    exits.on_stalled(600ms);
    exits.on_unsure({kAddress, kCall, east_, {}, net_.now()});
    net_.run(500ms);
    EXPECT_EQ(inquiries(), is_back ? 1 : 0);
  }
}

// The west border is cut off, and a phone that walks from one lamppost to the other begins a stream at once.
class NewStream : public Waiting {
 protected:
  NewStream() {
    start_exits();
    net_[kLamp].on_other_routed = [this](RouterId from, Topic topic, Reader& in) {
      dispatch(exits_.value(), from, topic, in);
    };
    net_.run(1s);
    old_.on_arrived({kAddress, kPhone, exits::Arrival::From::nowhere});
    net_.cut(0, 1);
  }

  void roam(Duration silence) {
    net_.host(1).phone_heard = net_.now() - silence;
    exits_.value().on_arrived({kAddress, kPhone, exits::Arrival::From::elsewhere, net_.context(1).id});
    old_.on_moved(kAddress, net_.context(kLamp).id, 1);
  }
  std::optional<ExitId> exit_of_stream() {
    const std::vector<Flow>& bound = net_.host(kLamp).bound;
    for (int packets = 0; packets < 40 && bound.empty(); ++packets) {
      exits_.value().on_unsure({kAddress, kCall, {}, {}, net_.now()});
      net_.run(50ms);
    }
    return bound.at(0).exit;
  }

  exits::Exits old_{net_.context(1), net_[1].mesh, net_[1].borders, Ipv4{}, [](Mac, Ipv4) {}};
};

TEST_F(NewStream, GetsOutIfTheBorderHasLongBeenOff) {
  net_.run(40s);
  roam(1s);
  EXPECT_EQ(exit_of_stream(), east_);
}

TEST_F(NewStream, WaitsIfThePhoneHadTimeToVisitThatBorder) {
  net_.run(40s);
  roam(3s);
  EXPECT_EQ(exit_of_stream(), std::nullopt);
}

TEST_F(NewStream, WaitsIfTheBorderWasLostLately) {
  net_.run(20s);
  roam(1s);
  EXPECT_EQ(exit_of_stream(), std::nullopt);
}

using NewStreamExpectedToFail = NewStream;

TEST_F(NewStreamExpectedToFail, AfterARequestForTheGatewayGetsOut) {
  net_.run(40s);
  roam(1s);
  net_.run(5s);
  net_.host(kLamp).phone_heard = net_.now() - 100ms;
  exits_.value().on_arrived(
      {.address = kAddress, .phone = kPhone, .from = exits::Arrival::From::here, .greeted = net_.now()});
  const bool gets_out = exit_of_stream() == east_;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(gets_out), "gets_out");
}

TEST_F(NewStreamExpectedToFail, AHandoverSaysThatADatagramFlowIsUnanswered) {
  net_.run(2s);
  net_.host(1).every_phones_flows = {{.fingerprint = kCall, .exit = west_, .opening = true}};
  roam(0s);
  net_.run(1s);
  ASSERT_FALSE(net_.host(kLamp).bound.empty());
  const bool may_leave = net_.host(kLamp).bound.back().opening;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(may_leave), "may_leave");
}

TEST_F(NewStream, ThatWaitsIsFreedAtTheMergeThoughItsPhoneHasRoamed) {
  net_.run(5s);
  net_.host(1).every_phones_flows = {{kCall, {}, 0s, State::waiting}};
  roam(0s);
  net_.run(1s);
  net_.host(kLamp).every_phones_flows = net_.host(kLamp).bound;
  net_.mend(0, 1);
  net_.run(5s);
  for (const size_t border : {0, 3})
    exits_.value().on_message(net_.context(border).id, exits::LetOut{1000, {{kAddress}}});
  EXPECT_EQ(net_.host(kLamp).bound.back().exit, east_);
}

TEST_F(Silence, OfABorderThatHasMoreToSayEndsNoSearch) {
  exits::Exits& exits = start_exits();
  net_.run(1s);
  exits.on_arrived({kAddress, kPhone, exits::Arrival::From::elsewhere, RouterId{99}});
  for (int message = 0; message < 10; ++message) {
    exits.on_message(net_.context(0).id, exits::Orphans{.more = true});
    net_.run(500ms);
  }
  exits.on_unsure({.address = kAddress, .fingerprint = kCall, .arrived = net_.now()});
  EXPECT_EQ(inquiries(), 1);
}

}  // namespace
}  // namespace tidemesh::test
