#include "table/eras.hpp"

namespace tidemesh::table {
namespace {

constexpr Duration kFirstRepeat = 250ms;
constexpr Duration kLongestGap = 1min;

}  // namespace

void Eras::tell_all() {
  for (const NeighbourId neighbour : flood_.neighbours()) tell(neighbour);
}

void Eras::tell_after(NeighbourId neighbour, Duration wait) {
  if (table_.clock().former_eras().empty()) return;
  context_.after(timers_[neighbour], wait, [=, this] {
    if (std::ranges::count(flood_.neighbours(), neighbour) == 0) return;
    FormerEras message;
    for (const Clock::FormerEra& former : table_.clock().former_eras())
      message.items.push_back({former.left, former.era, context_.now - former.epoch});
    mesh_.send_bulk(neighbour, encode(message));
    tell_after(neighbour, std::clamp(4 * wait, kFirstRepeat, kLongestGap));
  });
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
