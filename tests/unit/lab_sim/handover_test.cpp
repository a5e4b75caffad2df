#include <gtest/gtest.h>

#include "checks/checks.hpp"
#include "scenario/words.hpp"
#include "sim/simulator.hpp"
#include "support/line_scenario.hpp"

namespace tidemesh::lab {
namespace {

constexpr PhoneIndex kFirstWalker = 100;

std::string phone_at(int phone, int router) {
  return fmt::format("{{\"phone\": {}, \"at\": {}}}\n", phone, router);
}

std::string link_between(int one, int other) { return fmt::format("{{\"link\": [{}, {}]}}\n", one, other); }

std::string roam(double t, int phone, int to) {
  return fmt::format("{{\"t\": {}, \"do\": \"roam\", \"phone\": {}, \"to\": {}}}\n", t, phone, to);
}

struct Exodus {
  int routers = 0;
  std::string links;
  int from = 0;
  std::vector<int> to;  // taken in turn
  bool from_dies = false;
  int phones = 0;
  int ticks_apart = 0;
  bool trail_breaks = false;  // after router 1, as the last one gets a link to router 0
};

// The gaps of the phones that leave, in order. Others walk all the while, and keep the flood at its usual
// pace.
std::vector<Duration> gaps_of(const Exodus& exodus) {
  constexpr int kWalkers = 300;
  constexpr double kTick = 0.013;
  constexpr int kFirstTick = 300;
  std::string lines = exodus.links;
  const auto home = [&](int walker) { return 2 + walker % (exodus.routers - 2); };
  for (PhoneIndex phone = 2; phone < kFirstWalker; ++phone) lines += phone_at(phone, exodus.from);
  for (int walker = 0; walker < kWalkers; ++walker) lines += phone_at(kFirstWalker + walker, home(walker));
  if (exodus.from_dies)
    lines += fmt::format("{{\"t\": 0, \"do\": \"kill\", \"routers\": [{}]}}\n", exodus.from);
  const int ticks = kFirstTick + exodus.phones * exodus.ticks_apart;
  for (int tick = 0; tick < ticks; ++tick) {
    const int walker = tick % kWalkers;
    if (exodus.trail_breaks && tick == kFirstTick / 3) {
      lines += fmt::format(
          "{{\"t\": {0}, \"do\": \"cut\", \"links\": [[1, 2]]}}\n"
          "{{\"t\": {0}, \"do\": \"mend\", \"links\": [[{1}, 0]]}}\n",
          tick * kTick, exodus.routers - 1);
    }
    lines += roam(tick * kTick, kFirstWalker + walker, home(walker) ^ (tick / kWalkers % 2 == 0));
    const auto [leaver, rest] = std::div(tick - kFirstTick, exodus.ticks_apart);
    if (leaver >= 0 && rest == 0)
      lines += roam(tick * kTick, 2 + leaver, exodus.to[leaver % exodus.to.size()]);
  }
  Scenario scenario = line_scenario(exodus.routers, lines);
  scenario.length = from_seconds(ticks * kTick) + 3s;
  for (LinkSpec& link : scenario.links) {
    link.kbps = 50'000;  // or the walkers' probes would fill it
    link.loss = {0.1, 0.1};
  }

  std::vector<Duration> gaps;
  for (const RoamGap& each : check(scenario, simulate(scenario, {.threads = 1, .tail = 2s})).roams) {
    if (each.phone < kFirstWalker) gaps.push_back(each.gap);
  }
  EXPECT_EQ(std::ssize(gaps), exodus.phones);
  return gaps;
}

Duration at_rank(std::vector<Duration> gaps, size_t rank) {
  std::ranges::sort(gaps);
  return gaps.at(rank);
}

// Packets from the border end at router 0, and the trail from the new routers ends at 2.
TEST(Handover, CrowdFromADeadRouterWaitsOnlyForARoundTripToTheEndOfItsTrail) {
  const auto gaps = gaps_of({.routers = 10,
                             .links = link_between(9, 0),
                             .from = 1,
                             .to = {2, 3, 4},
                             .from_dies = true,
                             .phones = 90,
                             .ticks_apart = 1});
  EXPECT_LT(at_rank(gaps, 80), 80ms);
}

// A second failure ends the trail at router 1, ten hops short. The way round passes the new routers.
TEST(Handover, CrowdFromADeadRouterMeetsItsPacketsThoughTheTrailIsBroken) {
  const auto gaps = gaps_of({.routers = 26,
                             .links = "{\"link\": [25, 0], \"up\": false}\n",
                             .from = 11,
                             .to = {12, 13},
                             .from_dies = true,
                             .phones = 30,
                             .ticks_apart = 10,
                             .trail_breaks = true});
  EXPECT_LT(at_rank(gaps, 27), 50ms);
}

// The border is the other way from the old router.
TEST(Handover, FarRoamTurnsPacketsAtTheBorder) {
  const auto gaps = gaps_of(
      {.routers = 24, .links = link_between(23, 0), .from = 17, .to = {7}, .phones = 12, .ticks_apart = 80});
  EXPECT_LT(at_rank(gaps, 3), 46ms);
}

}  // namespace
}  // namespace tidemesh::lab
