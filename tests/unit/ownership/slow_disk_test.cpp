#include <deque>

#include "counter.hpp"

namespace tidemesh::ownership {
namespace {

struct SlowDisk : Counter {
  void save(const Claim& record, Ticket ticket) override { saves.emplace_back(record, ticket); }
  void finish_the_first_save() {
    rules.granter.on_saved(*this, saves.at(0).first, saves.at(0).second, true);
    pass(0s);
  }

  std::deque<std::pair<Claim, Ticket>> saves;
};

TEST_F(SlowDisk, ALeaseIsSavedOnceAndAcknowledgedForTheTimeThatIsLeft) {
  start();
  ask(Kind::commit);
  pass(4500ms);
  finish_the_first_save();
  EXPECT_THAT(acks, testing::ElementsAre(117s));
}

TEST_F(SlowDisk, ANewTransactionTakesOverTheSaveThatIsUnderWay) {
  start();
  ask(Kind::commit);
  pass(1s);
  ask(Kind::commit, std::nullopt, 2);
  finish_the_first_save();
  EXPECT_THAT(acks, testing::ElementsAre(2min));
}

// Its phone counts from the ACK, which may come all but a margin after the claim was made.
TEST_F(SlowDisk, AFirmLeaseStaysFirmAtADiscoverInItsLastMoment) {
  chosen.lease = 30s;
  routes_to_ten = true;
  start();
  ask(Kind::commit);
  confirm_by(true);
  pass(table::kMargin - 100ms);
  finish_the_first_save();
  ASSERT_THAT(acks, testing::ElementsAre(30s));

  routes_to_ten = false;
  saves.clear();
  pass(30s - 100ms);
  ask(Kind::commit, std::nullopt, 2);
  finish_the_first_save();
  EXPECT_THAT(acks, testing::ElementsAre(30s, 30s));
}

}  // namespace
}  // namespace tidemesh::ownership
