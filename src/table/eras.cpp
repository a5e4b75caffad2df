#include "table/eras.hpp"

namespace tidemesh::table {

std::optional<Duration> Eras::began(Era era) const {
  const auto heard = heard_.find(era);
  return std::max(landmark_(era), heard != heard_.end() ? std::optional(heard->second) : std::nullopt);
}

Buffer Eras::compose() const {
  FormerEras message;
  for (const Clock::FormerEra& former : table_.clock().former_eras())
    message.items.push_back({former.left, former.era, context_.now - former.epoch, began(former.era)});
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
  const auto former = [&](Era era) {
    return std::ranges::count(table_.clock().former_eras(), era, &Clock::FormerEra::era) > 0;
  };
  std::erase_if(heard_, [&](const auto& entry) { return !former(entry.first); });
  for (const FormerEras::Item& item : message.items) {
    // Right clocks differ by less, and would otherwise make news for each other.
    if (!item.began || !former(item.era) || *item.began - 1s <= began(item.era)) continue;
    heard_[item.era] = *item.began;
    tell_all();
  }
}

}  // namespace tidemesh::table
