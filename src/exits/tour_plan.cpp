#include "exits/tour_plan.hpp"

#include <algorithm>

namespace tidemesh::exits {
namespace {

using Order = std::vector<ExitId>;

void add(Order& order, std::optional<ExitId> exit) {
  if (exit && std::ranges::count(order, *exit) == 0) order.push_back(*exit);
}

void add(Order& order, const Order& more) {
  for (const ExitId exit : more) add(order, exit);
}

// Each of them once, with the unattended last.
Order listed_borders(const Prospect& prospect) {
  Order order;
  add(order, prospect.home);
  add(order, prospect.opens);
  add(order, prospect.attended);
  add(order, prospect.unattended);
  return order;
}

// The way from the last stop to the exit counts too, so the tour ends at the relay if there is room.
void pass_relay(const Prospect& prospect, Order& order) {
  if (!prospect.relay || prospect.unattended.empty()) return;
  const ExitId relay = *prospect.relay;
  const auto is_unattended = [&](ExitId exit) { return std::ranges::count(prospect.unattended, exit) != 0; };
  const auto first_unattended = [&] { return std::find_if(order.begin() + 1, order.end(), is_unattended); };
  const auto call_at = [&](Order::iterator place) {
    if (order.size() < Stops::kMost && place[-1] != relay && (place == order.end() || *place != relay))
      order.insert(place, relay);
  };
  if (const auto own = std::find(order.begin() + 1, order.end(), relay); own != order.end())
    std::rotate(own, own + 1, first_unattended());
  Order put_off;
  // With room for only one more call, they follow its own stop, and only their own flows take an untried way.
  if (order.front() == relay && order.size() + 1 == Stops::kMost) {
    put_off.assign(order.begin() + 1, first_unattended());
    order.erase(order.begin() + 1, first_unattended());
  }
  const bool goes_on = !put_off.empty() || order.size() > (order.front() == relay ? 2 : 1);
  const size_t end = order.size();
  order.insert(order.end(), put_off.begin(), put_off.end());
  if (goes_on && (is_unattended(order[end - 1]) || is_unattended(order.front())))
    call_at(order.begin() + end);
  for (size_t stop = 1; stop < order.size(); ++stop) {
    if (is_unattended(order[stop - 1]) || is_unattended(order[stop])) call_at(order.begin() + stop);
  }
}

// Each stop from the lowest on names the next, but none names one that is unattended.
Order round_of_all(const Prospect& prospect) {
  Order order;
  add(order, prospect.home);
  add(order, prospect.unattended);
  order.resize(std::min(order.size(), Stops::kMost - 2));
  order.push_back(prospect.lowest.value());
  return order;
}

}  // namespace

Stops plan_tour(const Prospect& prospect) {
  Stops stops;
  Order order = listed_borders(prospect);
  stops.onward = prospect.lowest && (prospect.lists_every_border || order.size() > Stops::kMost);
  if (stops.onward) {
    order = round_of_all(prospect);
  } else {
    pass_relay(prospect, order);
    if (order.empty() && !prospect.starting.empty()) add(order, prospect.starting.front());
    // After a far roam, a tour by the near border would cross the district three times in place of once.
    if (order.size() == 2 && order.back() == prospect.opens && prospect.opens_has_no_datagrams)
      order.pop_back();
  }
  if (!order.empty()) {
    stops.opens = prospect.opens.value_or(order.front());
    stops.alone = prospect.alone && order == Order{*stops.opens};
    stops.listed = std::min(order.size(), Stops::kMost);
    // No probe has tried the way from an unattended border to an unlisted one.
    if (!stops.onward && (prospect.unattended.empty() || !prospect.starting.empty()))
      add(order, prospect.unlisted);
    if (!stops.onward) add(order, prospect.starting);
  }
  std::copy_n(order.begin(), std::min(order.size(), Stops::kMost), std::back_inserter(stops.borders));
  std::copy_n(prospect.awaited.begin(), std::min(prospect.awaited.size(), Stops::kMost),
              std::back_inserter(stops.awaited));
  return stops;
}

}  // namespace tidemesh::exits
