#include "exits/exits.hpp"
#include "unit/admin/town.hpp"

namespace tidemesh::test {
namespace {

using table::ExitList;
using testing::ElementsAre;
using testing::UnorderedElementsAre;

constexpr size_t kLamp = 1;
constexpr Ipv4 kAddress{0x64400005};
constexpr Mac kPhone{{2, 0, 0, 0, 0, 1}};

ExitList list_of(std::initializer_list<size_t> borders) {
  ExitList list;
  for (const size_t border : borders) list.push_back(ExitList::name_of(hardware_of(border)));
  return list;
}

Upstreams silent() {
  Upstreams said(Upstream::doubtful);
  said.v4_silent = said.v6_silent = true;
  return said;
}

// A street of nine routers. The lamppost's nearest border is router 0, and routers 4 to 8 are borders too.
class Lists : public testing::Test, table::Table::Observer {
 protected:
  Lists() {
    for (const size_t border : {0, 4, 5, 6, 7, 8}) net_[border].standings.publish(Upstream::working, 100);
    run(40s);
  }

  void on_claim_merged(const table::Claim&, Anchor) override {}
  void on_claim_freed(const table::Claim&) override {}
  void on_moved(Ipv4, table::Location, table::Location) override {}
  void on_outdated(const table::Move&, table::Location) override {}
  void on_published(table::Lane) override {}

  void run(Seconds time) {
    for (; time > 0s; --time) {
      net_.run(1s);
      net_.context(kLamp).now = net_.now();
      table_.poll();
      exits_.poll();
    }
  }
  // Gives the list that the lamppost publishes.
  ExitList arrive(ExitList brought) {
    table_.publish_location(kAddress, 0, {}, table::kFirmHolder, brought);
    run(10s);
    exits_.lists.on_arrived(kAddress, kPhone, false);
    return exits_.lists.publish(kAddress);
  }
  const Stops& stops() const { return exits_.lists.plan_of(kAddress)->back(); }
  void hear_idle(size_t border, Time asked) {
    exits_.lists.on_message(net_.context(border).id,
                            exits::Idle{{asked - net_.context(kLamp).started, {kAddress}}});
  }

  AdminNet net_ = town(9, 1);
  table::Table table_{net_.context(kLamp), [](Anchor anchor) { return RouterId{anchor}; }, *this};
  exits::Exits exits_{net_.context(kLamp), table_, net_[kLamp].mesh, net_[kLamp].borders, Ipv4{}};
};

TEST_F(Lists, ABorderTakesDatagramFlowsOnlyOnceEveryRouterKnowsThatItIsListed) {
  EXPECT_EQ(arrive(list_of({4})), list_of({4, 0}));
  run(4s);
  EXPECT_THAT(stops().borders, ElementsAre(hardware_of(4)));
  EXPECT_EQ(stops().opens, hardware_of(0));
  run(2s);
  EXPECT_THAT(stops().borders, ElementsAre(hardware_of(0), hardware_of(4)));
}

TEST_F(Lists, TheLossOfABorderThatIsNotListedLengthensNoTour) {
  table_.publish_location(kAddress, 0, {}, table::kFirmHolder, list_of({0}));
  net_.cut(7, 8);
  run(5s);
  exits_.lists.on_arrived(kAddress, kPhone, false);
  EXPECT_THAT(stops().borders, ElementsAre(hardware_of(0)));
}

TEST_F(Lists, APhoneThatMayHaveFlowsByABorderThatIsBackToursIt) {
  net_.cut(4, 5);
  run(20s);
  table_.publish_location(kAddress, 0, {}, table::kFirmHolder, list_of({0}));
  net_.mend(4, 5);
  run(5s);
  exits_.lists.on_arrived(kAddress, kPhone, false);
  EXPECT_THAT(stops().borders, testing::Contains(hardware_of(5)));
  EXPECT_THAT(stops().borders, testing::Not(testing::Contains(hardware_of(4))));
}

TEST_F(Lists, APhoneWhoseBorderIsLostToursThoseThatItsLastRouterMayHaveTaken) {
  net_.cut(7, 8);
  run(5s);
  arrive(list_of({8}));
  run(1s);  // for the probes
  EXPECT_THAT(stops().borders, testing::IsSupersetOf({hardware_of(0), hardware_of(4)}));
}

TEST_F(Lists, APhoneWithThreeLiveBordersKeepsToThem) {
  EXPECT_EQ(arrive(list_of({6, 4, 5})), list_of({6, 4, 5}));
  EXPECT_EQ(stops().opens, hardware_of(4));
}

TEST_F(Lists, ABorderThatHasFlowsIsListedAndTheFlowsTourAgain) {
  arrive(list_of({0}));
  const uint32_t revision = stops().revision;
  exits_.lists.on_message(net_.context(7).id, exits::Unlisted{{kAddress}});
  EXPECT_EQ(table_.location(kAddress).exits, list_of({0, 7}));
  EXPECT_THAT(stops().borders, ElementsAre(hardware_of(0), hardware_of(7)));
  EXPECT_NE(stops().revision, revision);
}

TEST_F(Lists, ABorderIsStruckOutOnlyIfItWasIdleAfterItsLastNewFlow) {
  arrive(list_of({4}));
  const Time while_it_took_flows = net_.now();
  run(15s);
  hear_idle(4, while_it_took_flows);
  hear_idle(0, net_.now());
  EXPECT_EQ(exits_.lists.publish(kAddress), list_of({4, 0}));
  hear_idle(4, net_.now());
  EXPECT_EQ(exits_.lists.publish(kAddress), list_of({0}));
}

TEST_F(Lists, AFullListGivesUpItsLatestLostBorderForOneThatWorks) {
  net_.cut(3, 4);
  run(5s);
  arrive(list_of({4, 5, 6, 7, 8}));
  run(1s);  // for the probes
  EXPECT_EQ(exits_.lists.publish(kAddress), list_of({4, 5, 6, 7, 0}));
  EXPECT_EQ(stops().borders.front(), hardware_of(0));
}

TEST_F(Lists, AFullListFirstGivesUpABorderThatIsOwedNoFlows) {
  net_.cut(7, 8);
  run(40s);
  net_.cut(3, 4);
  run(5s);
  arrive(list_of({4, 8, 5, 6, 7}));
  run(1s);  // for the probes
  EXPECT_EQ(exits_.lists.publish(kAddress), list_of({4, 5, 6, 7, 0}));
}

TEST_F(Lists, AFifthBorderThatHasFlowsIsTouredAndFollowsThePhone) {
  arrive(list_of({0, 4, 5, 6}));
  exits_.lists.on_message(net_.context(7).id, exits::Unlisted{{kAddress}});
  EXPECT_THAT(stops().borders, testing::Contains(hardware_of(7)));
  EXPECT_EQ(table_.location(kAddress).exits, list_of({0, 4, 5, 6, 7}));
}

TEST_F(Lists, WithNoRoomForABorderThatHasFlowsEveryBorderIsTouredUntilItHasNone) {
  arrive(list_of({0, 4, 5, 6, 7}));
  for (int reports = 0; reports < 2; ++reports) {
    exits_.lists.on_message(net_.context(8).id, exits::Unlisted{{kAddress}});
    run(30s);
    EXPECT_TRUE(stops().onward);
  }
  EXPECT_TRUE(table_.location(kAddress).exits.has(ExitList::kEvery));
  run(7s);
  EXPECT_FALSE(stops().onward);
}

TEST_F(Lists, ASixthBorderThatBecomesTheBestPushesNoneOffTheTour) {
  arrive(list_of({0, 4, 5, 6, 7}));
  net_[8].standings.publish(Upstream::working, 200);
  run(1s);
  EXPECT_EQ(stops().borders.front(), hardware_of(8));
  EXPECT_TRUE(stops().onward);
}

TEST_F(Lists, ADoubtedBorderKeepsItsFlowsWhateverItWasBefore) {
  arrive(list_of({0, 4}));
  for (const Upstreams before : {Upstreams(Upstream::working), Upstreams(Upstream::down), silent()}) {
    for (const Upstreams said : {before, Upstreams(Upstream::doubtful)}) {
      net_[4].standings.publish(said, 100);
      run(2s);
    }
    EXPECT_THAT(stops().borders, ElementsAre(hardware_of(0), hardware_of(4)));
  }
}

TEST_F(Lists, WhileTheOnlyGoodBorderStartsItKeepsItsRank) {
  for (const Upstreams others : {silent(), Upstreams(Upstream::doubtful)}) {
    net_[4].standings.publish(Upstream::working, 100);
    for (const size_t border : {0, 5, 6, 7, 8}) net_[border].standings.publish(others, 100);
    arrive(list_of({4, 0}));
    net_[4].standings.publish(Upstream::down, 100);
    net_.run(300ms);  // No kernel answers probes here.
    EXPECT_EQ(stops().borders.front(), hardware_of(4));
    EXPECT_EQ(stops().opens, hardware_of(4));
    EXPECT_EQ(std::ranges::count(stops().borders, hardware_of(0)), others.silent(true) ? 0 : 1);
    run(1s);
    EXPECT_EQ(stops().opens, hardware_of(0));
  }
}

TEST_F(Lists, ANameStandsForEveryBorderThatHasIt) {
  constexpr ExitId kNamesake = 1 << ExitList::kNameBits | 2;
  ASSERT_EQ(ExitList::name_of(kNamesake), ExitList::name_of(hardware_of(4)));
  net_.start(3, named_settings(3), kNamesake);
  net_[3].standings.publish(Upstream::working, 100);
  run(20s);
  arrive(list_of({0, 4}));
  EXPECT_THAT(stops().borders, UnorderedElementsAre(hardware_of(0), hardware_of(4), kNamesake));
}

// The phone has one connection, by router 4.
class Waits : public Lists {
 protected:
  static Hint connection(std::optional<Duration> waited, std::optional<Duration> refused) {
    return {.owner = kAddress,
            .flow = {.low = 3},
            .exit = hardware_of(4),
            .confirmed = true,
            .waited = waited,
            .refused = refused,
            .ends = TcpEnds{.sent = 1000, .acknowledged = 2000}};
  }
  static Hint on_its_first_tour() {
    Hint hint = connection({}, {});
    hint.exit.reset();
    hint.confirmed = false;
    return hint;
  }
  Hint after_handing(const Hint& here, const Hint& old) {
    ExitTables& tables = net_.context(kLamp).host.exit_tables();
    tables.keep(here);
    exits_.waits.on_message(net_.context(2).id, exits::Hints{{old}});
    run(2s);
    return tables.hint(kAddress, here.flow).value();
  }
};

TEST_F(Waits, OneGoesOnAfterARoamThoughTheFirstTourIsUnderWay) {
  net_[4].standings.publish(silent(), 100);
  arrive(list_of({4, 0}));
  EXPECT_EQ(after_handing(on_its_first_tour(), connection(20s, 1s)).waited, 20s);
}

TEST_F(Waits, OneEndsAtARoamIfTheNumbersHaveMovedOn) {
  net_[4].standings.publish(silent(), 100);
  arrive(list_of({4, 0}));
  Hint here = on_its_first_tour();
  here.ends.value().acknowledged += 100;
  EXPECT_EQ(after_handing(here, connection(20s, 1s)).waited, 0s);
}

TEST_F(Waits, OneEndsForAnExitThatWorksOrIsTheLastResortForLongerThanABlink) {
  const auto waits = [&] {
    return after_handing(connection(20s, {}), connection(20s, {})).waited.has_value();
  };
  net_[4].standings.publish(silent(), 100);
  arrive(list_of({4}));
  for (const size_t border : {0, 5, 6, 7, 8}) net_[border].standings.publish(silent(), 100);
  EXPECT_TRUE(waits());
  run(10s);
  EXPECT_FALSE(waits());
  net_[0].standings.publish(Upstream::working, 100);
  EXPECT_TRUE(waits());
  net_[4].standings.publish(Upstream::working, 100);
  run(1s);
  EXPECT_FALSE(waits());
}

TEST_F(Waits, OneGoesOnThoughItsExitIsOffTheListUntilThatHasTakenASegment) {
  arrive(list_of({0}));
  EXPECT_EQ(after_handing(connection(5s, 1s), connection(5s, 1s)).waited, 5s);
}

TEST_F(Waits, OneBeginsIfWhatThePhoneHasSentSinceItsRoamHasHadNoReceipt) {
  arrive(list_of({4, 0}));
  EXPECT_TRUE(after_handing(on_its_first_tour(), connection({}, {})).refused);
}

}  // namespace
}  // namespace tidemesh::test
