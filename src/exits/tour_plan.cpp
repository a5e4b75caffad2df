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

// Each of them once.
Order listed_borders(const Prospect& prospect) {
  Order order;
  add(order, prospect.home);
  if (!prospect.unattended.empty() && std::ranges::count(prospect.attended, prospect.relay) != 0)
    add(order, prospect.relay);
  add(order, prospect.unattended);
  add(order, prospect.opens);
  add(order, prospect.attended);
  return order;
}

// As far as there is room, the relay comes before the unattended stops, and then after them.
void pass_relay(const Prospect& prospect, Order& order) {
  const auto is_unattended = [&](ExitId exit) { return std::ranges::count(prospect.unattended, exit) != 0; };
  const auto call_at = [&](Order::iterator place) {
    if (order.size() < Stops::kMost) order.insert(place, *prospect.relay);
  };
  const auto first = std::ranges::find_if(order, is_unattended);
  if (!prospect.relay || first == order.end()) return;
  if (first != order.begin() && first[-1] != prospect.relay) call_at(first);
  const auto after = std::find_if(order.rbegin(), order.rend(), is_unattended).base();
  // With no other stop, the way on can lead only to the relay.
  const auto is_other = [&](ExitId exit) { return exit != prospect.relay && !is_unattended(exit); };
  if (std::ranges::any_of(order, is_other) && (after == order.end() || *after != prospect.relay))
    call_at(after);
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
