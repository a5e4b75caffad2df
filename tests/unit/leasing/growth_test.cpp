#include <gtest/gtest.h>

#include "leasing/store.hpp"
#include "ownership/ring.hpp"
#include "router/router.hpp"
#include "support/idle_host.hpp"
#include "support/phone_frames.hpp"

namespace tidemesh::leasing {
namespace {

using namespace access::test;

// One router of two starts alone with a pool that has doubled, while the other runs on with the old one.
struct GrownPool : testing::Test, IdleHost {
  static Settings pool_of(uint8_t length) { return {.pool = {.ipv4 = Prefix::of(address(0), length)}}; }

  void save(Bytes bytes, bool replace) override {
    if (replace) disk.clear();
    disk.insert(disk.end(), bytes.begin(), bytes.end());
    saving = true;
  }
  void run(Duration length) {
    for (const Time end = now + length; now < end; now += 10ms) {
      if (std::exchange(saving, false)) router->on_saved(now, {});
      router->poll(now);
    }
  }

  Time now = Time{} + 1h;
  Buffer disk;
  bool saving = false;
  std::optional<Router> router;
};

TEST_F(GrownPool, TheAbsentRoutersOldArcIsLeftAloneThroughARestart) {
  const Pool old = pool_of(24).pool;
  const RouterId absent = RouterId::first_of(7);
  ownership::Ring ring(old.first_leasable(), old.leasable_count(), absent);
  ring.remember(1, now);
  Context before(pool_of(24), *this, RouterId::first_of(1), 1, now);
  const table::Clock clock(before);
  Store store(before, clock, {});
  store.set_ring(ring.members(), ring.size());
  before.timers.run(now);
  saving = false;

  for (uint16_t number = 0; number < 60; ++number) {
    if (number % 30 == 0) {
      router.emplace(pool_of(23), *this, Boot{.hardware = phone(1), .disk = disk}, now);
      run(5s);
    }
    const Mac asker = phone(100 + number);
    router->on_access_frame(
        now, now, Dhcp{.type = access::DhcpType::discover, .from = asker, .options = {{80, {}}}}.frame());
    run(1s);
    const Ipv4 given = router->leases(asker).at(0).address;
    EXPECT_FALSE(ring.contains(given) && ring.owner(given) == absent) << to_string(given);
  }
}

}  // namespace
}  // namespace tidemesh::leasing
