#pragma once

#include "base/random.hpp"
#include "scenario/scenario.hpp"

namespace tidemesh::lab {

enum class Mix : uint8_t {
  all,
  conflicts,  // more stories, in tight pools, and only those that make duplicates or disturb their settling
  sleepers,   // those, and phones fall asleep soon after they arrive
  slow,       // every story, over slow links, and often with a crowd
  delays,  // late endings, stuck saves, old confirmations and stopped clocks, in longer runs and wider pools
  exits,   // every story, always with connections, and faults of borders and providers
};

inline bool tight(Mix mix) { return mix == Mix::conflicts || mix == Mix::sleepers; }

// Adds a few short stories to a district, each a fault and what phones do around it. They overlap and know
// nothing of each other, so the steps need tidy().
void tell_stories(Scenario& scenario, Mix mix, Random& random);

}  // namespace tidemesh::lab
