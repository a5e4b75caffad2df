#include "exits/pages.hpp"

#include <gtest/gtest.h>

#include <set>

#include "mesh/mesh.hpp"

namespace tidemesh::exits {
namespace {

constexpr uint32_t kVersion = UINT32_MAX;

std::vector<HandFlows> as_received(uint32_t calls, uint32_t connections) {
  HandFlows whole{.complete_at = kVersion};
  for (uint32_t each = 1; each <= connections; ++each)
    whole.flows.push_back(each % 3 == 0
                              ? told({.fingerprint = 4 * each + 2, .ends6 = TcpEnds6{.ports = each}})
                              : told({.fingerprint = 4 * each + 3, .ends = TcpEnds{{each}, each}}));
  for (uint32_t each = 1; each <= calls; ++each) whole.flows.push_back(told({4 * each + 1}));
  std::vector<HandFlows> pages;
  for (const HandFlows& page : in_pages(whole)) {
    const Buffer bytes = encode(page);
    EXPECT_LE(bytes.size(), mesh::kMaxPayload);
    Reader in(Bytes(bytes).subspan(1));
    pages.push_back(std::get<0>(decode<std::variant<HandFlows>>(Topic::hand_flows, in).value()));
  }
  return pages;
}

TEST(Handover, BringsEveryFlowAndIsCompleteOnlyWithAllItsDatagramFlows) {
  for (uint32_t calls = 0; calls <= 392; calls += 7) {
    for (uint32_t connections = 0; calls + connections <= kMostFlows; connections += 29) {
      std::vector<HandFlows> pages = as_received(calls, connections);
      std::ranges::reverse(pages);
      Binder binder;
      std::set<uint32_t> calls_known;
      std::set<uint32_t> ends_known;
      int completions = 0;
      for (const HandFlows& page : pages) {
        const HandFlows taken = binder.add(page);
        for (const Flow& flow : taken.flows) {
          if (!flow.tcp()) calls_known.insert(flow.fingerprint);
          const uint32_t ports = flow.ends ? flow.ends->ports : flow.ends6.value_or(TcpEnds6{}).ports;
          if (ports == flow.fingerprint / 4) ends_known.insert(flow.fingerprint);
        }
        if (taken.complete_at != kVersion) continue;
        ++completions;
        ASSERT_EQ(calls_known.size(), calls);
      }
      ASSERT_EQ(completions, 1);
      ASSERT_EQ(ends_known.size(), connections);
    }
  }
}

TEST(Handover, OfSeveralPagesVouchesForNothingToAnEarlierRelease) {
  for (const HandFlows& page : as_received(200, 0)) EXPECT_EQ(page.complete_at, 0);
}

}  // namespace
}  // namespace tidemesh::exits
