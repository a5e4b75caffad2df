#pragma once

#include <map>

#include "core/messages.hpp"
#include "table/flood.hpp"

namespace tidemesh::table {

struct FormerEras {
  struct Item {
    Stamp left = 0;
    Era era = 0;
    Duration reading{};  // of its clock now. A delay on the way only lengthens lifetimes.
    auto fields() { return std::tie(left, era, reading); }
  };
  static constexpr Topic kTopic = Topic::former_eras;
  std::vector<Item> items;
  auto fields() { return std::tie(items); }
};

// Tells the neighbours of the eras that the district has left, so that any router can date a disk that was
// off at the time. The message may be lost, so it is repeated, ever more seldom.
class Eras {
 public:
  Eras(Context& context, Table& table, const Flood& flood, mesh::Mesh& mesh)
      : context_(context), table_(table), flood_(flood), mesh_(mesh) {}

  void tell(NeighbourId neighbour) { tell_after(neighbour, 0s); }
  void tell_all();

  using Message = std::variant<FormerEras>;
  void on_message(NeighbourId neighbour, const FormerEras& message);

 private:
  void tell_after(NeighbourId neighbour, Duration wait);

  Context& context_;
  Table& table_;
  const Flood& flood_;
  mesh::Mesh& mesh_;
  std::map<NeighbourId, Timer> timers_;  // one at most for each neighbour
};

}  // namespace tidemesh::table
