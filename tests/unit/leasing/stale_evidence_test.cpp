// What a router remembers of a phone must not cost it a lease that it has had since.
#include "../roaming/street.hpp"

namespace tidemesh::roaming::test {
namespace {

struct StaleEvidence : Street {
  StaleEvidence() : Street(12) {}

  uint64_t naks(size_t at) const { return posts[at].router->status().counters["dhcp_naks"]; }
};

// The phone may have been given the address again, and firmly, on the far side.
TEST_F(StaleEvidence, ARecentRevocationDoesNotLetFewerThanTenRefuseANewRequest) {
  cut(5);
  run(3s);
  const Phone& west = join(1, address(7), 0);
  const Phone& east = join(2, address(7), 11);
  mend(5);
  run(5s);
  const Phone& loser = lease(0, west).holder ? east : west;
  ask_for_lease(loser);
  ASSERT_TRUE(run_until(2s, [&] { return naks(loser.at) == 1; }));
  cut(5);
  run(3s);
  ASSERT_EQ(lease(loser.at, loser).state, LeaseView::State::revoked);
  Dhcp again = naming(DhcpType::request, loser.mac, loser.address);
  ++again.xid;
  send(loser, again.frame());
  run(3s);
  EXPECT_EQ(naks(loser.at), 1U);
}

TEST_F(StaleEvidence, ASleeperIsNotThrownOffForTheAddressOfAnEarlierVisit) {
  Phone& walker = join(1, address(7), 0);
  roam(walker, 1);
  run(100ms);
  send(walker, naming(DhcpType::decline, walker.mac, walker.address).frame());
  run(100ms);
  join(1, address(8), 1);
  join(2, address(7), 2);
  run(1s);
  walker.awake = false;
  roam(walker, 0);
  run(3s);
  EXPECT_EQ(walker.thrown_off, 0);
  EXPECT_TRUE(hosts(0, walker));
}

}  // namespace
}  // namespace tidemesh::roaming::test
