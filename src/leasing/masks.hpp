#pragma once

#include "core/messages.hpp"
#include "leasing/store.hpp"
#include "table/reminders.hpp"

namespace tidemesh::leasing {

struct FormerSizes {
  static constexpr Topic kTopic = Topic::former_sizes;
  uint32_t weight = 0;  // the leases that go by them, times the routers that hold those
  uint32_t sizes = 0;   // as Pool::former_sizes
  auto fields() { return std::tie(weight, sizes); }
  auto operator<=>(const FormerSizes&) const = default;
};

// Keeps the pool's former sizes, and so each address's mask, the same on every router. Spares and old disks
// have pasts of their own. Where two pasts meet, the one that more leases go by spreads over the other.
class Masks {
 public:
  Masks(Context& context, const table::Table& table, const table::Flood& flood, mesh::Mesh& mesh,
        Store& store);

  void tell(babel::NeighbourId neighbour) { reminders_.tell(neighbour); }
  void on_ready() { weigh_soon(); }

  using Message = std::variant<FormerSizes>;
  void on_message(babel::NeighbourId neighbour, const FormerSizes& theirs);

 private:
  FormerSizes own() const { return {weight_, context_.settings.pool.former_sizes}; }
  void weigh_soon();

  Context& context_;
  const table::Table& table_;
  mesh::Mesh& mesh_;
  Store& store_;
  uint32_t weight_;
  bool questioned_ = false;  // until then, a pool that has never grown is not spoken of
  table::Reminders reminders_;
  Timer timer_;
};

}  // namespace tidemesh::leasing
