#pragma once

#include "core/messages.hpp"
#include "table/reminders.hpp"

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
// off at the time.
class Eras {
 public:
  Eras(Context& context, Table& table, const Flood& flood, mesh::Mesh& mesh)
      : context_(context), table_(table), reminders_(context, flood, mesh, [this] { return compose(); }) {}

  void tell(NeighbourId neighbour) { reminders_.tell(neighbour); }
  void tell_all() { reminders_.tell_all(); }

  using Message = std::variant<FormerEras>;
  void on_message(NeighbourId neighbour, const FormerEras& message);

 private:
  Buffer compose() const;

  Context& context_;
  Table& table_;
  Reminders reminders_;
};

}  // namespace tidemesh::table
