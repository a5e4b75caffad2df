#include "leasing/masks.hpp"

namespace tidemesh::leasing {

constexpr Duration kWeighEvery = 5s;

Masks::Masks(Context& context, const table::Table& table, const table::Flood& flood, mesh::Mesh& mesh,
             Store& store)
    : context_(context),
      table_(table),
      mesh_(mesh),
      store_(store),
      weight_(store.size()),
      reminders_(context, flood, mesh,
                 [this] { return questioned_ || own().sizes != 0 ? encode(own()) : Buffer(); }) {}

// At a merge the lighter side gets the other's leases and routers too. So the weight rises only slowly, and
// that side has given way long before it would weigh as much.
void Masks::weigh_soon() {
  context_.after(timer_, kWeighEvery, [this] {
    const uint64_t held = uint64_t{table_.claims().size()} * mesh_.reachable();
    weight_ = std::min<uint64_t>({held, 2 * uint64_t{weight_} + 1, UINT32_MAX});
    weigh_soon();
  });
}

void Masks::on_message(babel::NeighbourId neighbour, const FormerSizes& theirs) {
  if (theirs.sizes == own().sizes) return;
  questioned_ = true;
  if (theirs < own()) return reminders_.tell(neighbour);
  weight_ = theirs.weight;
  store_.set_former_sizes(theirs.sizes);
  reminders_.tell_all();
}

}  // namespace tidemesh::leasing
