#include <gtest/gtest-spi.h>

#include "unit/roaming/street.hpp"

namespace tidemesh::roaming::test {
namespace {

// Enough routers for firm leases, whose endings stay for an hour.
struct Releases : Street {
  Releases() : Street(10) {}

  static Buffer renewal(const Phone& of) {
    return Dhcp{.type = DhcpType::request, .ciaddr = of.address}.frame();
  }
  void release(const Phone& from) {
    send(from, Dhcp{.type = DhcpType::release, .ciaddr = from.address}.frame());
  }
  bool holds(const Phone& guest) const {
    return std::ranges::any_of(posts[5].router->leases(guest.mac), &LeaseView::holder);
  }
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
  release(guest);
  run(10s);
  cut(0);
  start(0);
  run(5s);
  mend(0);
  run(10s);
  EXPECT_FALSE(holds(guest));
}

TEST_F(Releases, ARenewalThatWaitedInAStalledRouterDoesNotUndoALaterRelease) {
  Phone& guest = join(1, address(500), 0);
  run(5s);
  posts[0].stalled = true;
  run(2s);
  roam(guest, 7);
  release(guest);
  run(15s);
  ASSERT_FALSE(holds(guest));
  posts[0].stalled = false;
  guest.at = 0;
  send(guest, renewal(guest), 16s);
  guest.at = 7;
  run(15s);
  EXPECT_FALSE(holds(guest));

  // One that is sent after the release is served.
  send(guest, renewal(guest));
  EXPECT_TRUE(run_until(3s, [&] { return holds(guest); }));
}

TEST_F(Releases, AReleaseOutlastsALeaseFromBeforeTheLengthWasLowered) {
  Phone& guest = join(1, address(500), 0);
  run(5s);
  posts[0].router.reset();
  set_lease(20s);
  roam(guest, 7);
  run(5s);
  send(guest, renewal(guest));
  ASSERT_TRUE(run_until(3s, [&] { return guest.acks == 2; }));
  release(guest);
  run(60s);
  ASSERT_FALSE(holds(guest));
  start(0);
  run(10s);
  EXPECT_FALSE(holds(guest));
}

using ReleasesExpectedToFail = Releases;

// After so short a stall the router does not catch up before it serves.
TEST_F(ReleasesExpectedToFail, ARenewalThatWaitedForHalfASecondDoesNotUndoALaterRelease) {
  Phone& guest = join(1, address(500), 0);
  run(30s);
  posts[0].stalled = true;
  run(100ms);
  roam(guest, 7);
  release(guest);
  run(400ms);
  posts[0].stalled = false;
  guest.at = 0;
  send(guest, renewal(guest), 500ms);
  guest.at = 7;
  run(15s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(holds(guest)), "holds");
}

}  // namespace
}  // namespace tidemesh::roaming::test
