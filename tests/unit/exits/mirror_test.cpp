#include "exits/ledger.hpp"
#include "unit/admin/town.hpp"

namespace tidemesh::test {
namespace {

constexpr Ipv4 kAddress{0x64400005};
constexpr uint32_t kCall = 5;

// Of two borders, only the first has a mirror here, so the other's messages are given by hand.
class Mirror : public testing::Test {
 protected:
  Mirror() {
    for (const size_t border : {0, 1}) net_[border].standings.publish(Upstream::working, 100);
    net_.run(2s);
  }

  void run(Duration length, const std::vector<Flow>& let_out = {}) {
    for (const Time end = net_.now() + length; net_.now() < end; net_.run(1s)) {
      mirror_.look_at(kAddress, let_out);
      mirror_.pass_on();
    }
  }
  uint64_t copied() { return net_.context(0).counters["exits.calls_copied"]; }

  AdminNet net_ = town(2, 1, 1, [](size_t, Settings& settings) { settings.translates = true; });
  const RouterId other_ = net_.context(1).id;
  bool phone_is_cut_off_ = false;
  exits::Mirror mirror_{net_.context(0), net_[0].mesh, net_[0].borders,
                        [this](Ipv4) { return phone_is_cut_off_; }};
};

TEST_F(Mirror, TellsOfAFlowThatIsUsedAgainUntilThatIsHeard) {
  run(1s, {{kCall}, {7}});
  run(5s);
  EXPECT_EQ(copied(), 0);
  run(5s, {{kCall}, {7}});
  EXPECT_GT(copied(), 1);
  EXPECT_EQ(mirror_.calls_of(kAddress).size(), 1);
  mirror_.on_message(other_, exits::CallsHeard{1});
  const uint64_t before = copied();
  run(60s, {{kCall}});
  EXPECT_EQ(copied(), before);
  run(70s, {{kCall}});
  EXPECT_GT(copied(), before) << "the copy is renewed";
}

TEST_F(Mirror, RemembersAQuietCallThatManyOthersHavePushedOutOfTheKernel) {
  run(3s, {{kCall}});
  std::vector<Flow> others;
  for (uint32_t port = 2; port < 300; ++port) others.push_back({4 * port + 1});
  run(170s, others);
  EXPECT_EQ(std::ranges::count(mirror_.calls_of(kAddress), kCall, &exits::Call::fingerprint), 1);
}

TEST_F(Mirror, DropsACopyOnceItsBorderHasBeenOutOfReachForAFlowsLife) {
  for (const bool cut : {false, true}) {
    mirror_.on_message(other_, exits::Calls{1, {{kAddress, kCall}}});
    if (cut) net_.cut(0, 1);
    run(200s);
    EXPECT_EQ(mirror_.calls_of(kAddress).size(), cut ? 0 : 1);
  }
}

TEST_F(Mirror, KeepsALostBordersCopyUntilItsPhoneHasBeenOnThisSideForAFlowsLife) {
  mirror_.on_message(other_, exits::Calls{1, {{kAddress, kCall}}});
  net_.cut(0, 1);
  for (const bool cut_off : {true, true, true, true, false}) {
    phone_is_cut_off_ = cut_off;
    run(200s);
    EXPECT_EQ(mirror_.calls_of(kAddress).size(), cut_off ? 1 : 0);
  }
}

TEST_F(Mirror, FitsAnAnswerIntoOneMessageAtTheCostOfHints) {
  exits::Ledger ledger(net_.context(0), net_[0].mesh, net_[0].borders);
  exits::Calls told{1};
  for (uint32_t port = 1; port <= exits::kMaxFlows; ++port) {
    net_.host(0).every_phones_flows.push_back({4 * port + 3});
    if (port <= 20) told.calls.push_back({kAddress, 4 * port + 1});
  }
  ledger.on_message(other_, told);
  const exits::LetOut answer = ledger.answer_for(UINT32_MAX, std::array{kAddress, kAddress});
  EXPECT_EQ(answer.calls.size(), 20);
  EXPECT_LE(encode(answer).size(), mesh::kMaxPayload);
}

}  // namespace
}  // namespace tidemesh::test
