#pragma once

#include <string>

#include "model/world.hpp"

namespace tidemesh::model {

struct Result {
  uint64_t states = 0;
  uint64_t with_two_leases = 0;  // so that a search in which nothing happens cannot pass
  std::string fault;             // empty if there is none
  std::vector<std::string> trace;
};

// Visits every state within the bounds, or stops at the first fault. States are told apart by a 64-bit hash.
// Throws if there are more than `most_states`.
Result search(const Bounds& bounds, unsigned threads, uint64_t most_states);

}  // namespace tidemesh::model
