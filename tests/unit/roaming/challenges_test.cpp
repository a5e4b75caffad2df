#include "store/log.hpp"
#include "unit/roaming/street.hpp"

namespace tidemesh::roaming::test {
namespace {

// Two phones are given one address across a split. The one at router 0 has it firmly.
struct Challenges : Street {
  explicit Challenges(bool ipv6 = false) : Street(12, ipv6) {
    cut(9);
    run(10s);
    winner = &join(1, kShared, 0);
    run(3s);
    ask_for_lease(*winner);
    run(3s);
    EXPECT_EQ(lease(0, *winner).state, LeaseView::State::firm);
    rival = &join(2, kShared, 11);
    run(5s);
  }
  void merge() {
    mend(9);
    run(10s);
  }
  bool rival_keeps_it() const {
    return rival->thrown_off == 0 && hosts(11, *rival) && lease(0, *rival).holder;
  }
  void expect_that_the_winner_stands() const {
    for (size_t index = 0; index < posts.size(); ++index)
      EXPECT_TRUE(lease(index, *winner, kShared).holder) << index;
    EXPECT_GT(rival->thrown_off, 0);
  }
  void take_another_lease() {
    join(1, address(700), 3);
    run(1s);
  }

  const Ipv4 kShared = address(500);
  Phone* winner = nullptr;
  Phone* rival = nullptr;
};

TEST_F(Challenges, ASleeperWithOneLeaseKeepsIt) {
  winner->awake = false;
  merge();
  EXPECT_TRUE(lease(11, *winner).holder);
  EXPECT_GT(rival->thrown_off, 0);
}

// It may never have heard of the later lease, or that may be its clone's.
TEST_F(Challenges, ASleeperKeepsItThoughItHasALaterLease) {
  take_another_lease();
  winner->awake = false;
  start(3);
  run(10s);
  merge();
  expect_that_the_winner_stands();
}

TEST_F(Challenges, ASleeperThatHasReleasedItGivesWayThoughItsRouterHasRestarted) {
  send(*winner, Dhcp{.type = DhcpType::release, .from = winner->mac, .ciaddr = kShared}.frame());
  take_another_lease();
  winner->awake = false;
  start(3);
  run(10s);
  merge();
  EXPECT_TRUE(rival_keeps_it());
}

struct DualStackChallenges : Challenges {
  DualStackChallenges() : Challenges(true) {}
  // Beyond the split it is idle, and so looks like a phone that has only IPv6.
  void take_a_lease_for_a_prefix() {
    winner->awake = false;
    winner->on_ipv6_probe = [&] { send(*winner, answer_solicitation(winner->mac)); };
    roam(*winner, 10);
    send(*winner, solicit_router(winner->mac));
    ASSERT_TRUE(run_until(15s, [&] { return !posts[10].router->leases(winner->mac).empty(); }));
    ASSERT_NE(posts[10].router->leases(winner->mac).at(0).address, kShared);
    winner->on_ipv6_probe = nullptr;
  }
  // In 0.6.0 one bit of the nonce marked a lease that was only for a prefix. Release 0.5.1 drew it.
  void restart_the_winners_side_from_old_files() {
    constexpr size_t kHighByteOfNonce = 28;
    constexpr uint32_t kSpares = 4;
    for (size_t index = 0; index < 10; ++index) {
      Writer old;
      store::write_header(old);
      for (const Bytes entry : store::read(posts[index].disk).entries) {
        const uint32_t kind = Reader(entry).u32();
        Buffer changed(entry.begin(), entry.end());
        if (kind == kShared.value) changed.at(kHighByteOfNonce) |= 4;
        if (kind != kSpares) store::write_entry(old, changed);
      }
      posts[index].disk = old.take();
      posts[index].copy.clear();
      start(index);
    }
    run(15s);
  }
};

TEST_F(DualStackChallenges, ASleeperKeepsItsAddressThoughItHasALaterLeaseForItsPrefix) {
  take_a_lease_for_a_prefix();
  merge();
  EXPECT_TRUE(lease(11, *winner).holder);
  EXPECT_GT(rival->thrown_off, 0);
}

TEST_F(DualStackChallenges, ASleeperKeepsAnAddressFromTheLastReleaseBesideALaterLeaseForItsPrefix) {
  winner->awake = false;
  restart_the_winners_side_from_old_files();
  ASSERT_EQ(lease(0, *winner).state, LeaseView::State::firm);
  take_a_lease_for_a_prefix();
  merge();
  expect_that_the_winner_stands();
}

TEST_F(Challenges, AWinnerThatAnswersFromItsEarlierLeaseKeepsIt) {
  take_another_lease();
  winner->address = kShared;
  merge();
  EXPECT_TRUE(lease(11, *winner).holder);
  EXPECT_GT(rival->thrown_off, 0);
}

// An answer from one address does not show that nobody uses the other: it may have a clone.
TEST_F(Challenges, AWinnerThatAnswersFromAnotherLeaseKeepsBoth) {
  take_another_lease();
  join(1, kShared, 3);
  winner->address = address(700);
  merge();
  expect_that_the_winner_stands();
  EXPECT_TRUE(lease(11, *winner).holder);
}

TEST_F(Challenges, ALoserIsThrownOffAfterTwoSecondsIfTheWinnersRouterNeverAnswers) {
  rival->awake = false;
  tell(11, *rival, StationEvent::disconnected);
  run(5s);
  merge();
  // Its neighbours go on hearing it, so it stays in reach.
  carries = [](size_t from, size_t to, bool multicast) { return multicast || from != 1 || to != 0; };
  rival->awake = true;
  roam(*rival, 11);
  EXPECT_FALSE(run_until(1900ms, [&] { return rival->thrown_off > 0; }));
  EXPECT_TRUE(run_until(400ms, [&] { return rival->thrown_off > 0; }));
}

}  // namespace
}  // namespace tidemesh::roaming::test
