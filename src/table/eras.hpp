#pragma once

#include <map>

#include "core/messages.hpp"
#include "table/reminders.hpp"

namespace tidemesh::table {

struct FormerEras {
  struct Item {
    Stamp left = 0;
    Era era = 0;
    Duration reading{};             // of its clock now. A delay on the way only lengthens lifetimes.
    std::optional<Duration> began;  // as Eras::began() has it
    auto fields() { return std::tie(left, era, reading, began); }
  };
  static constexpr Topic kTopic = Topic::former_eras;
  std::vector<Item> items;
  auto fields() { return std::tie(items); }
};

// Tells the neighbours of the eras that the district has left, so that any router can date a disk that was
// off at the time.
class Eras {
 public:
  // When an era began, by this router's own disk.
  using Landmark = std::function<std::optional<Duration>(Era era)>;

  Eras(Context& context, Table& table, const Flood& flood, mesh::Mesh& mesh, Landmark landmark)
      : context_(context),
        table_(table),
        landmark_(std::move(landmark)),
        reminders_(context, flood, mesh, [this] { return compose(); }) {}

  // The wall clock's time when that era's clock read 0. The latest that any router names counts, so one clock
  // that was wrong makes no lease seem over.
  std::optional<Duration> began(Era era) const;

  void tell(NeighbourId neighbour) { reminders_.tell(neighbour); }
  void tell_all() { reminders_.tell_all(); }

  using Message = std::variant<FormerEras>;
  void on_message(NeighbourId neighbour, const FormerEras& message);

 private:
  Buffer compose() const;

  Context& context_;
  Table& table_;
  Landmark landmark_;
  std::map<Era, Duration> heard_;  // when each former era began
  Reminders reminders_;
};

}  // namespace tidemesh::table
