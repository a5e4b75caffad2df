#include "checks/testimony.hpp"

#include <algorithm>
#include <set>
#include <utility>

namespace tidemesh::lab {
namespace {

// Clang 14 cannot compile the subrange that std::ranges::equal_range returns.
template <typename Items, typename Key, typename Projection>
auto equal_span(const Items& items, Key key, Projection projection) {
  return std::span(std::ranges::lower_bound(items, key, {}, projection),
                   std::ranges::upper_bound(items, key, {}, projection));
}

}  // namespace

Testimony::Testimony(const Scenario& scenario, const Record& record)
    : record_(record),
      given_(!record.tables.empty() || !record.table_events.empty()),
      notices_(scenario.routers.size()),
      tables_(scenario.routers.size()) {
  for (const TableEvent& event : record.table_events) events_[event.address.value].push_back(&event);
  for (auto& [address, events] : events_) {
    // Sorting a copy of the keys keeps the sort in the cache.
    std::vector<std::pair<RouterIndex, const TableEvent*>> keyed;
    keyed.reserve(events.size());
    for (const TableEvent* event : events) keyed.emplace_back(event->router, event);
    std::ranges::sort(keyed);
    std::ranges::transform(keyed, events.begin(), [](const auto& pair) { return pair.second; });
    std::set<PhoneIndex> named;
    for (const TableEvent* event : events) named.insert({event->phone, event->other});
    phones_[address].assign(named.begin(), named.lower_bound(scenario.phones.size()));
  }
  for (const Notice& notice : record.notices) notices_[notice.router].push_back(&notice);
  for (const TableDump& table : record.tables) tables_[table.router] = &table;
}

std::vector<Ipv4> Testimony::addresses() const {
  std::vector<Ipv4> all;
  all.reserve(events_.size());
  for (const auto& [address, events] : events_) all.push_back({address});
  std::ranges::sort(all);
  return all;
}

std::span<const PhoneIndex> Testimony::phones(Ipv4 address) const {
  const auto found = phones_.find(address.value);
  return found == phones_.end() ? std::span<const PhoneIndex>() : found->second;
}

Testimony::Events Testimony::about(Ipv4 address) const {
  const auto found = events_.find(address.value);
  return found == events_.end() ? Events() : found->second;
}

Testimony::Events Testimony::about(Ipv4 address, RouterIndex router) const {
  return equal_span(about(address), router, &TableEvent::router);
}

Duration Testimony::ready(RouterIndex router, const Spell& spell) const {
  // A daemon says it once, and one from the warm-up has done so.
  bool old_one_may = spell.booted_before >= 0s;
  for (const Notice* notice : notices_[router]) {
    if (notice->kind != EventKind::ready || notice->t < spell.booted_before || notice->t > spell.end)
      continue;
    const bool old_ones = std::exchange(old_one_may, false) && notice->t <= spell.latest;
    if (notice->t >= spell.begin && !old_ones) return notice->t;
  }
  return kLost;
}

std::span<const LeaseView> Testimony::leases(RouterIndex router, Ipv4 address) const {
  if (tables_[router] == nullptr) return {};
  return equal_span(tables_[router]->leases, address, &LeaseView::address);
}

}  // namespace tidemesh::lab
