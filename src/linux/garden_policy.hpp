#pragma once

#include <vector>

#include "base/address.hpp"

namespace tidemesh::os {

struct GardenPolicy {
  static constexpr size_t kLongestPage = 255;

  // Confines each phone until a portal admits it. Off because it needs the operator's own page; turn it on,
  // on every router, if visitors must accept terms (journal/portal.md).
  std::string page;
  std::vector<Prefix> prefixes;  // with the page's address, if it is named by one
};

}  // namespace tidemesh::os
