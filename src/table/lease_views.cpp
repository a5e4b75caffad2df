#include "table/lease_views.hpp"

#include <map>

namespace tidemesh::table {
namespace {

LeaseView::State view_of(Claim::State state) {
  using enum LeaseView::State;
  return std::array{tentative, firm, released, declined, revoked}[static_cast<size_t>(state)];
}

}  // namespace

void add_lease_views(const Context& context, const Table& table, const mesh::Mesh& mesh,
                     const babel::Speaker& speaker, Ipv4 address, std::vector<LeaseView>& views) {
  const ClaimList records = table.claims().at(address);
  if (records.empty()) return;

  std::optional<LocationView> where;
  if (const Location location = table.location(address); location.known()) {
    where = {mesh.id_of(location.anchor), location.version, table.age(location), location.anchor == kSelf};
    if (const auto next_hop = mesh.next_hop(location.anchor)) where->via = speaker.next_hop(*next_hop);
  }

  std::map<Mac, Time> lasts;
  for (const Claim& record : records) {
    Time& until = lasts.try_emplace(record.phone, context.now).first->second;
    if (record.live(context.now)) until = std::max<Time>(until, record.until - kRest);
  }
  for (const auto& [phone, until] : lasts) {
    const Standing standing(records, phone, context.now);
    const Claim& shown = standing.own ? *standing.own : *standing.ending;
    if (!standing.own && !shown.ended()) continue;
    views.push_back({.address = address,
                     .phone = phone,
                     .state = view_of(shown.state),
                     .holder = standing.holds(),
                     .recalled = shown.recalled,
                     .granted = shown.granted,
                     .renewed = shown.renewed,
                     .remaining = std::chrono::floor<Seconds>(until - context.now),
                     .location = where});
  }
}

}  // namespace tidemesh::table
