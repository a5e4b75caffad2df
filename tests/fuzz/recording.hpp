#pragma once

#include "fuzz/subject.hpp"

namespace tidemesh::fuzz {

// All that happened to router 0 of a small, busy mesh. A router is deterministic, so replaying the first
// steps gives one with live sessions, and the steps that follow are packets that it would accept.
struct Recording {
  std::vector<Step> steps;
  Buffer disk;
};

const Recording& recording(Mode mode);

}  // namespace tidemesh::fuzz
