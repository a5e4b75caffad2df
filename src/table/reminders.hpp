#pragma once

#include <map>

#include "table/flood.hpp"

namespace tidemesh::table {

// Tells the neighbours something that seldom changes. The message may be lost, so it is repeated, ever more
// seldom.
class Reminders {
 public:
  // Gives no bytes while there is nothing to say.
  using Compose = std::function<Buffer()>;

  Reminders(Context& context, const Flood& flood, mesh::Mesh& mesh, Compose compose)
      : context_(context), flood_(flood), mesh_(mesh), compose_(std::move(compose)) {}

  void tell(NeighbourId neighbour) { tell_after(neighbour, 0s); }
  void tell_all();

 private:
  void tell_after(NeighbourId neighbour, Duration wait);

  Context& context_;
  const Flood& flood_;
  mesh::Mesh& mesh_;
  Compose compose_;
  std::map<NeighbourId, Timer> timers_;  // one at most for each neighbour
};

}  // namespace tidemesh::table
