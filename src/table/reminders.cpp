#include "table/reminders.hpp"

namespace tidemesh::table {
namespace {

constexpr Duration kFirstRepeat = 250ms;
constexpr Duration kLongestGap = 1min;

}  // namespace

void Reminders::tell_all() {
  for (const NeighbourId neighbour : flood_.neighbours()) tell(neighbour);
}

void Reminders::tell_after(NeighbourId neighbour, Duration wait) {
  if (compose_().empty()) return;
  context_.after(timers_[neighbour], wait, [=, this] {
    const Buffer message = compose_();
    if (message.empty() || std::ranges::count(flood_.neighbours(), neighbour) == 0) return;
    mesh_.send_bulk(neighbour, message);
    tell_after(neighbour, std::clamp(4 * wait, kFirstRepeat, kLongestGap));
  });
}

}  // namespace tidemesh::table
