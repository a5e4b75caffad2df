#include <gtest/gtest.h>

#include "router/router.hpp"
#include "support/idle_host.hpp"
#include "support/network.hpp"

namespace tidemesh::test {
namespace {

// How long a router listens before it answers, if its interface took these stalls to set up.
Duration listens_after(std::initializer_list<Duration> stalls) {
  IdleHost host;
  Time now = Time{} + 1h;
  Router router(default_settings(), host, {}, now);
  for (const Duration stall : stalls) router.on_interface(now += stall, 0, std::nullopt);
  router.on_interface(now, 0, address_of(0));
  const Time up = now;
  for (; now < up + 10s; now += 10ms) {
    router.poll(now);
    if (router.status().ready) break;
  }
  return now - up;
}

TEST(Start, ARouterThatWasHeldUpStillListensBeforeItAnswers) {
  EXPECT_EQ(listens_after({4s}), 2500ms);
  EXPECT_EQ(listens_after({900ms, 900ms, 900ms, 900ms}), 2500ms);
  EXPECT_EQ(listens_after({6s, 4s}), 2500ms);
}

TEST(Start, AStallOfASecondCostsNoTime) {
  EXPECT_EQ(listens_after({}), 3500ms);
  EXPECT_EQ(listens_after({1s}), 2500ms);
}

}  // namespace
}  // namespace tidemesh::test
