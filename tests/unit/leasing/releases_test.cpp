#include "unit/roaming/street.hpp"

namespace tidemesh::roaming::test {
namespace {

// Enough routers for firm leases, whose endings stay for an hour.
struct Releases : Street {
  Releases() : Street(10) {}
};

TEST_F(Releases, APhoneThatReleasesAtEveryVisitIsAlwaysServed) {
  Phone& visitor = stranger(1, {});
  for (int visit = 1; visit <= 80; ++visit) {
    visitor.at = visit % posts.size();
    const auto xid = static_cast<uint32_t>(visit);
    send(visitor, Dhcp{.type = DhcpType::discover, .xid = xid, .options = {{80, {}}}}.frame());
    ASSERT_TRUE(run_until(3s, [&] { return visitor.acks == visit; })) << "visit " << visit;
    for (const LeaseView& view : posts[visitor.at].router->leases(visitor.mac)) {
      if (view.holder) send(visitor, Dhcp{.type = DhcpType::release, .ciaddr = view.address}.frame());
    }
    run(500ms);
  }
}

TEST_F(Releases, ALeaseStaysReleasedWhenItsFirstGranterStartsAgainAlone) {
  Phone& guest = join(1, address(500), 0);
  run(31s);
  guest.at = 7;
  send(guest, Dhcp{.type = DhcpType::discover, .options = {{80, {}}}}.frame());
  ASSERT_TRUE(run_until(3s, [&] { return guest.acks == 2; }));
  send(guest, Dhcp{.type = DhcpType::release, .ciaddr = guest.address}.frame());
  run(10s);
  cut(0);
  start(0);
  run(5s);
  mend(0);
  run(10s);
  for (const LeaseView& view : posts[5].router->leases(guest.mac)) EXPECT_FALSE(view.holder);
}

}  // namespace
}  // namespace tidemesh::roaming::test
