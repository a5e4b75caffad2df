#pragma once

#include <functional>

#include "scenario/scenario.hpp"

namespace tidemesh::lab {

// Takes away steps, phones, routers, links and hardships for as long as `fails` holds, in at most `tries`
// tries.
Scenario shrink(Scenario scenario, const std::function<bool(const Scenario&)>& fails, size_t tries);

}  // namespace tidemesh::lab
