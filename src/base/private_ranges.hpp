#pragma once

#include <vector>

#include "base/address.hpp"

namespace tidemesh {

std::vector<Prefix> private_ranges();
bool is_private(const Prefix& address);

}  // namespace tidemesh
