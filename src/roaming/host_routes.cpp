#include "roaming/host_routes.hpp"

namespace tidemesh::roaming {

namespace {

constexpr Duration kJustGranted = 3s;

}  // namespace

HostRoutes::HostRoutes(Context& context, table::Table& table, table::Flood& flood, mesh::Mesh& mesh,
                       babel::Speaker& speaker)
    : context_(context), table_(table), flood_(flood), mesh_(mesh), speaker_(speaker) {}

std::vector<Prefix> HostRoutes::prefixes(Ipv4 address) const {
  if (anchored()) return {};
  const Pool& pool = context_.settings.pool;
  if (pool.ipv6) return {Prefix::of(address, 32), pool.subnet_of(address)};
  return {Prefix::of(address, 32)};
}

void HostRoutes::deliver(Ipv4 address, Mac phone) {
  context_.host.forwarding().deliver_host(address, phone);
  for (const Prefix& prefix : prefixes(address)) speaker_.announce(prefix);
}

void HostRoutes::stop_delivering(Ipv4 address) {
  context_.host.forwarding().drop_host(address);
  for (const Prefix& prefix : prefixes(address)) speaker_.retract(prefix);
}

void HostRoutes::on_moved(Ipv4 address, Location after) {
  if (!anchored()) return;
  if (!after.known()) return context_.host.forwarding().drop_host(address);
  // With no next hop, it came from any neighbour, so the one that a trail leads to may lack it.
  mesh_.drop_trail(after.anchor);
  if (after.anchor != kSelf) context_.host.forwarding().anchor_host(address, after.anchor);
}

// Claims outrun locations, since they take any path. A new phone is presumed to be at its granter: no
// route is older than that one, so it is safe to install before the next hop has it.
void HostRoutes::on_claim_merged(const table::Claim& record, Anchor origin) {
  if (!anchored() || table_.location(record.address).known()) return;
  const bool just_granted = !record.ended() && table_.clock().since(record.generation) < kJustGranted;
  if (just_granted && origin != kSelf && table_.claims().at(record.address).size() == 1) {
    return context_.host.forwarding().anchor_host(record.address, origin);
  }
  drop_presumed(record.address);
}

void HostRoutes::drop_presumed(Ipv4 address) {
  if (anchored() && !table_.location(address).known()) context_.host.forwarding().drop_host(address);
}

bool HostRoutes::up_to_date(mesh::NeighbourId neighbour, Anchor anchor) const {
  return flood_.vouched(neighbour, anchor) >= table_.mark({anchor, table::kLocations});
}

table::Mark HostRoutes::vouched(Anchor anchor) const {
  const auto next_hop = mesh_.next_hop(anchor);
  return next_hop ? flood_.vouched(*next_hop, anchor) : UINT32_MAX;
}

void HostRoutes::on_next_hop_changed(Anchor anchor) {
  if (!anchored() || anchor == kSelf) return;
  if (held_.contains(anchor)) mesh_.drop_trail(anchor);
  const std::vector<Move> unsafe = table_.moves_after(anchor, vouched(anchor));
  flood_.recheck(anchor, unsafe.empty() ? 0 : unsafe.back().seq);
  if (unsafe.empty()) return;
  context_.count("host_routes_held", unsafe.size());
  for (const Move& move : unsafe) context_.host.forwarding().drop_host(move.address);
  std::vector<Move>& held = held_[anchor];
  held.insert(held.end(), unsafe.begin(), unsafe.end());
  // Latest first, so that poll() releases them from the back.
  std::ranges::sort(held, std::greater{}, &Move::seq);
  held.erase(std::unique(held.begin(), held.end()), held.end());
}

void HostRoutes::release(const Move& move) {
  if (move.is(table_.location(move.address)))
    context_.host.forwarding().anchor_host(move.address, move.anchor);
}

void HostRoutes::poll() {
  for (auto entry = held_.begin(); entry != held_.end();) {
    auto& [anchor, held] = *entry;
    for (const table::Mark mark = vouched(anchor); !held.empty() && held.back().seq <= mark;
         held.pop_back()) {
      release(held.back());
    }
    if (const std::vector<table::Mark> shown = flood_.take_shown(anchor); !shown.empty()) {
      std::erase_if(held, [&](const Move& move) {
        const bool safe = std::ranges::binary_search(shown, move.seq);
        if (safe) release(move);
        return safe;
      });
    }
    if (held.empty()) flood_.recheck(anchor, 0);
    entry = held.empty() ? held_.erase(entry) : std::next(entry);
  }
}

}  // namespace tidemesh::roaming
