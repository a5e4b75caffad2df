#pragma once

#include "core/messages.hpp"
#include "mesh/load_meter.hpp"

namespace tidemesh::mesh {

// Goes to a border and back. Each link on the way notes its room in it.
struct Scout {
  static constexpr Topic kTopic = Topic::scout;
  bool returning = false;
  Room room;
  auto fields() { return std::tie(returning, room); }
};

}  // namespace tidemesh::mesh
