#include "unit/roaming/street.hpp"

namespace tidemesh::roaming::test {
namespace {

struct QuickRoam : Street {
  QuickRoam() : Street(12) { run(20s); }
  bool far_end_names(const Phone& guest, size_t host) {
    return lease(11, guest).location->version == lease(host, guest).location->version;
  }
};

TEST_F(QuickRoam, IsFloodedIfTheOldRouterDoesNotAnswer) {
  Phone& guest = join(1, address(100), 0);
  run(20s);
  roam(guest, 1);
  run(2s);
  roam(guest, 2);
  run(2s);
  ASSERT_FALSE(far_end_names(guest, 2));
  roam(guest, 3);
  carries = [](size_t from, size_t to, bool multicast) { return multicast || from != 2 || to != 3; };
  run(150ms);
  carries = [](size_t, size_t, bool) { return true; };
  EXPECT_TRUE(run_until(1500ms, [&] { return far_end_names(guest, 3); }));
}

TEST_F(QuickRoam, IsFloodedIfItsRouterHasJustLostTheRoute) {
  Phone& guest = join(1, address(100), 0);
  run(20s);
  roam(guest, 1);
  run(2s);
  roam(guest, 0);
  EXPECT_TRUE(run_until(2s, [&] { return far_end_names(guest, 0) && lease(0, guest).location->here; }));
}

}  // namespace
}  // namespace tidemesh::roaming::test
