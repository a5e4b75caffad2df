#pragma once

#include <functional>

#include "model/world.hpp"

namespace tidemesh::model {

// What happened, for the report of a fault.
struct Step {
  const char* what = "";  // a format for the two numbers
  int first = 0;
  int second = 0;
};

World first_world(const Bounds& bounds);
// Calls `visit` with each world that one step can lead to.
void for_each_step(const World& world, const Bounds& bounds,
                   const std::function<void(const Step&, World&)>& visit);
// The invariant that the world breaks, by its number in docs/leases.md, or nullptr.
const char* fault_in(const World& world);
// Whether a record of one router's is news to another that is joined to it.
bool is_news(const World& world, Index from, Index to, const Claim& record);
bool tables_agree(const World& world);

}  // namespace tidemesh::model
