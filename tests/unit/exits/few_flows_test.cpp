#include "linux/bpf/few_flows.hpp"

#include <gtest/gtest.h>

#include <bit>
#include <random>

namespace tidemesh::bpf {
namespace {

constexpr __u32 kFlows = 12;

__u32 flow(__u32 number) { return fingerprint_of(false, number % 2 == 0 ? 6 : 17, 1, number << 16 | 443); }

std::vector<__u64> entries_in(FlowSet& set, __u64 now) {
  std::vector<__u64> entries;
  for (__u32 number = 0; number < kFlows; ++number) {
    const FlowSet::Entry* entry = set.find(FlowSet::beat_of(now), flow(number));
    entries.push_back(entry != nullptr ? std::bit_cast<__u64>(*entry) : 0);
  }
  return entries;
}

TEST(FewFlows, ActAsAWholeSetDoesUntilTheyAreOutgrown) {
  for (unsigned seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    FewFlows few{};
    FlowSet whole{};
    __u64 now = 1;
    for (__u32 next = flow(0); few.place_for(now, next) < FewFlows::kMost; next = flow(random() % kFlows)) {
      const auto role = static_cast<Role>(random() % 4);
      const bool guess = random() % 3 == 0;
      FewFlows::Place& place = few.places[few.place_for(now, next)];
      ASSERT_EQ(place.let_out(now, next, role, guess), whole.let_out(now, next, role, guess)) << seed;
      now += random() % 10 * __u64{1'000'000'000};
    }
    FlowSet grown{};
    few.add_to(grown);
    ASSERT_EQ(entries_in(grown, now), entries_in(whole, now)) << seed;
  }
}

}  // namespace
}  // namespace tidemesh::bpf
