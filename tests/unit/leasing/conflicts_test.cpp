#include "unit/roaming/street.hpp"

namespace tidemesh::roaming::test {
namespace {

struct TwoPhones : Street {
  TwoPhones() : Street(4) {}
  uint64_t reported() { return posts[1].router->status().counters["conflicts"]; }
};

TEST_F(TwoPhones, ThatClashOverOneAddressAgainAreReportedAgain) {
  cut(1);
  run(5s);
  const Phone& first = join(1, address(9), 0);
  const Phone& second = join(2, address(9), 3);
  mend(1);
  ASSERT_TRUE(run_until(10s, [&] { return reported() > 0; }));
  const bool first_won = lease(0, first).holder;
  const Phone& winner = first_won ? first : second;
  const Phone& loser = first_won ? second : first;
  run(5s);
  const uint64_t before = reported();

  // Its claim is over, and it names the address at a router that knows of no lease.
  send(loser, Dhcp{.type = DhcpType::release, .from = loser.mac, .ciaddr = loser.address}.frame());
  run(2s);
  const size_t at = loser.at;
  cut(at == 0 ? 0 : 2);
  posts[at].disk.clear();
  start(at);
  run(8s);
  join(first_won ? 2 : 1, address(9), at);
  mend(at == 0 ? 0 : 2);
  run(10s);
  ASSERT_TRUE(lease(1, winner).holder);
  EXPECT_GT(reported(), before);
}

TEST_F(TwoPhones, ARepeatedDiscoverDoesNotForfeitTheLeaseThatItGets) {
  Phone& winner = stranger(1, address(9));
  Dhcp discover = naming(DhcpType::discover, winner.mac, winner.address);
  discover.options[80] = {};
  cut(1);
  run(5s);
  const auto hold_the_save = [&] { return posts[0].saving = false; };
  for (int tries = 0; tries < 4; ++tries) {
    send(winner, discover.frame());
    run_until(1s, hold_the_save);
  }
  posts[0].saving = true;
  ASSERT_TRUE(run_until(3s, [&] { return winner.acks > 0; }));
  // A second lease, from no fresh start.
  join(1, address(10), 3);
  join(2, address(9), 3);
  winner.address = address(9);
  roam(winner, 0);
  run(3s);
  mend(1);
  run(10s);
  EXPECT_TRUE(lease(1, winner).holder);
}

}  // namespace
}  // namespace tidemesh::roaming::test
