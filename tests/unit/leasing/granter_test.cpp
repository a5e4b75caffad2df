#include <gtest/gtest.h>

#include "leasing/store.hpp"
#include "router/router.hpp"
#include "support/idle_host.hpp"
#include "support/phone_frames.hpp"

namespace tidemesh::leasing {
namespace {

using namespace access::test;
using access::DhcpType;

constexpr Ipv4 kLeased = address(7);

// A router that starts alone after a power cut, with phone 1's firm lease of an hour on its disk.
struct AfterPowerCut : testing::Test, IdleHost {
  explicit AfterPowerCut(std::optional<Mac> earlier_holder = std::nullopt, Mac listed = phone(1)) {
    Context before(settings(false), *this, {1}, 1, now);
    const table::Clock clock(before);
    Store store(before, clock, {});
    store.save({table::until_for(now, 1h), kLeased, 7, 7, 0, phone(1), Claim::State::firm}, [](bool) {});
    if (earlier_holder) {
      store.save({table::until_for(now, 1h), kLeased, 3, 3, 0, *earlier_holder, Claim::State::firm},
                 [](bool) {});
    }
    before.timers.run(now);
    router.emplace(settings(false), *this, Boot{.disk = std::exchange(written, {})}, now);
    router->on_station(now, now, listed, StationEvent::listed);
    run(5s);
  }

  void save(Bytes bytes, bool replace) override {
    written.assign(bytes.begin(), bytes.end());
    if (replace) disk.clear();
    disk.insert(disk.end(), bytes.begin(), bytes.end());
  }

  void deauthenticate(Mac /*phone*/) override { thrown_off_when_ready.push_back(router->status().ready); }

  void run(Duration length) {
    for (const Time end = now + length; now < end; now += 10ms) {
      if (!std::exchange(written, {}).empty()) router->on_saved(now, {});
      router->poll(now);
    }
  }
  LeaseView lease_after(const Buffer& frame) {
    router->on_access_frame(now, now, frame);
    run(2s);
    return router->leases(kLeased, 1).at(0);
  }

  Time now = Time{} + 1h;
  Buffer written;
  Buffer disk;
  std::vector<bool> thrown_off_when_ready;
  std::optional<Router> router;
};

TEST_F(AfterPowerCut, APhoneThatNamesItsAddressIsRenewedAsFirm) {
  const LeaseView lease = lease_after(naming(DhcpType::request, phone(1), kLeased).frame());
  EXPECT_EQ(lease.state, LeaseView::State::firm);
  EXPECT_GT(lease.renewed, lease.granted);
}

TEST_F(AfterPowerCut, ASleepingPhoneThatIsStillListedGetsItsRoute) {
  const auto location = router->leases(kLeased, 1).at(0).location;
  EXPECT_TRUE(location && location->here);
}

TEST_F(AfterPowerCut, APhoneThatReconnectsByDiscoverIsRenewedAsFirm) {
  const LeaseView lease = lease_after(Dhcp{.type = DhcpType::discover, .options = {{80, {}}}}.frame());
  EXPECT_EQ(lease.state, LeaseView::State::firm);
  EXPECT_EQ(lease.granted, 7U);
  EXPECT_GT(lease.renewed, 7U);
}

TEST_F(AfterPowerCut, AGrantThatWasBeingSavedDoesNotBringBackADeclinedAddress) {
  const Buffer discover = Dhcp{.type = DhcpType::discover, .options = {{80, {}}}}.frame();
  router->on_access_frame(now, now, discover);
  for (; written.empty(); now += 1ms) router->poll(now);
  lease_after(naming(DhcpType::decline, phone(1), kLeased).frame());
  lease_after(discover);
  EXPECT_TRUE(std::ranges::any_of(router->leases(phone(1)),
                                  [](const LeaseView& lease) { return lease.address != kLeased; }));
}

TEST_F(AfterPowerCut, AnEndingThatIsReadLateSparesTheLeaseThatCameAfterIt) {
  for (const Dhcp& ending :
       {Dhcp{.type = DhcpType::release, .ciaddr = kLeased}, naming(DhcpType::decline, phone(1), kLeased)}) {
    const Time sent = now;
    run(100ms);
    router->on_access_frame(now, now, Dhcp{.type = DhcpType::discover, .options = {{80, {}}}}.frame());
    run(1200ms);
    router->on_access_frame(now, sent, ending.frame());
    run(2s);
    EXPECT_TRUE(router->leases(kLeased, 1).at(0).holder);
  }
  EXPECT_FALSE(lease_after(naming(DhcpType::decline, phone(1), kLeased).frame()).holder);
}

struct AfterPowerCutWithARival : AfterPowerCut {
  AfterPowerCutWithARival() : AfterPowerCut(phone(2)) {}
};

TEST_F(AfterPowerCutWithARival, TheLaterGrantWinsAndItsSleepingPhoneHasTheRoute) {
  const std::vector<LeaseView> leases = router->leases(kLeased, 2);
  ASSERT_EQ(leases.size(), 2);
  EXPECT_TRUE(leases[0].holder && !leases[1].holder);
  EXPECT_TRUE(leases[0].location && leases[0].location->here);
}

struct AfterPowerCutWithTheLoserListed : AfterPowerCut {
  AfterPowerCutWithTheLoserListed() : AfterPowerCut(phone(2), phone(2)) {}
};

TEST_F(AfterPowerCutWithTheLoserListed, ItIsThrownOffOnlyOnceTheRouterHasCaughtUp) {
  EXPECT_EQ(thrown_off_when_ready, std::vector{true});
}

}  // namespace
}  // namespace tidemesh::leasing
