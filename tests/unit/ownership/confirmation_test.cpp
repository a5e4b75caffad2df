#include "counter.hpp"

namespace tidemesh::ownership {
namespace {

using testing::ElementsAre;

struct Confirming : Counter {
  void SetUp() override {
    routes_to_ten = true;
    start();
  }
  void be_offered(bool by_ten) {
    ask(Kind::discover);
    if (ballot) confirm_by(by_ten);
  }
};

TEST_F(Confirming, OneAnswerServesAnOfferThatIsTakenUpAtOnce) {
  be_offered(true);
  pass(20ms);
  ask(Kind::selecting, offers.at(0));
  EXPECT_THAT(acks, ElementsAre(1h));
}

TEST_F(Confirming, AnOldAnswerIsNoProofThoughTheRoutesStillStand) {
  be_offered(true);
  pass(500ms);
  ask(Kind::selecting, offers.at(0));
  confirm_by(false);
  pass(0s);
  EXPECT_THAT(acks, ElementsAre(2min));
}

TEST_F(Confirming, AMergeSinceTheOfferMakesTheLeaseFirm) {
  routes_to_ten = false;
  be_offered(false);
  routes_to_ten = true;
  ask(Kind::selecting, offers.at(0));
  confirm_by(true);
  pass(0s);
  EXPECT_THAT(acks, ElementsAre(1h));
}

TEST_F(Confirming, ARefusalDoesNotRestOnAnAnswerFromBeforeACut) {
  const Ipv4 address = address_of(kOther);
  ask(Kind::init_reboot, address);
  confirm_by(true);
  routes_to_ten = false;
  claims.push_back(
      {table::until_for(time, 1h), address, 7, 7, 0, Mac{{6, 0, 0, 0, 0, 2}}, Claim::State::firm});
  pass(2s);
  EXPECT_EQ(naks, 0);
}

TEST_F(Confirming, ARenewalOutwaitsARivalWhoseLeaseHasJustRunOut) {
  const Ipv4 address = address_of(kOther);
  claims.push_back(
      {table::until_for(time, 0s), address, 7, 7, 0, Mac{{6, 0, 0, 0, 0, 2}}, Claim::State::firm});
  claims.push_back({table::until_for(time, 2min), address, 8, 8, 0, kPhone, Claim::State::tentative});
  ask(Kind::renewing, address);
  for (const Time end = time + table::kMargin + 200ms; time < end; pass(100ms)) {
    if (ballot) confirm_by(true);
  }
  EXPECT_EQ(naks, 0);
  EXPECT_THAT(acks, ElementsAre(1h));
}

}  // namespace
}  // namespace tidemesh::ownership
