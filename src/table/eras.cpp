#include "table/eras.hpp"

namespace tidemesh::table {

Buffer Eras::compose() const {
  FormerEras message;
  for (const Clock::FormerEra& former : table_.clock().former_eras())
    message.items.push_back({former.left, former.era, context_.now - former.epoch});
  return message.items.empty() ? Buffer() : encode(message);
}

void Eras::on_message(NeighbourId /*neighbour*/, const FormerEras& message) {
  std::vector<Clock::FormerEra> eras;
  for (const FormerEras::Item& item : message.items) {
    if (!plausible(item.left) || item.era == 0 || item.era >> kEraBits != 0 ||
        item.reading > Ticks(UINT32_MAX))
      return context_.count("malformed_messages");
    eras.push_back({item.left, item.era, context_.now - item.reading});
  }
  table_.remember(eras);
}

}  // namespace tidemesh::table
