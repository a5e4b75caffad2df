#include "roaming/host_routes.hpp"

#include "table/slices.hpp"

namespace tidemesh::roaming {

namespace {

// Several probes, over a busy radio.
constexpr Duration kTimeToAnswer = 2s;
// As long as a trail, and so over before its anchor can be forgotten.
constexpr Duration kInheritedFor = 5min;
constexpr Duration kClockError = 1s;
constexpr Duration kClaimsSpread = 3s;
constexpr Duration kLongestMerge = 30s;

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
  provisional_.erase(address);
  context_.host.forwarding().deliver_host(address, phone);
  for (const Prefix& prefix : prefixes(address)) speaker_.announce(prefix);
}

// BIRD may carry only the /64.
std::optional<Ipv4> HostRoutes::address_of(const Prefix& prefix) const {
  if (prefix.v4) return prefix.length == 32 ? std::optional(prefix.ipv4()) : std::nullopt;
  const Pool& pool = context_.settings.pool;
  return prefix.length == 64 && pool.ipv6 ? pool.address_of(Ipv6{prefix.bytes}) : std::nullopt;
}

void HostRoutes::on_neighbour_up(mesh::NeighbourId neighbour) {
  if (!anchored()) merges_[neighbour] = {context_.now, context_.now};
}

bool HostRoutes::may_be_rival(mesh::NeighbourId neighbour, const Prefix& prefix, RouterId origin) const {
  if (!merges_.contains(neighbour)) return false;
  const auto address = address_of(prefix);
  const auto holder =
      address && context_.settings.pool.leasable(*address) ? table_.firm_holder(*address) : std::nullopt;
  if (!address || !holder) return false;
  const Location location = table_.location(*address);
  const bool walked_there = location.known() && mesh_.id_of(location.anchor) == origin &&
                            (location.phone == table::kFirmHolder || location.phone == *holder);
  return !walked_there;
}

bool HostRoutes::has_other_origin(Ipv4 address) const {
  return std::ranges::any_of(prefixes(address), [&](const Prefix& each) { return speaker_.reaches(each); });
}

bool HostRoutes::hears_last_resort(Ipv4 address) const {
  return std::ranges::any_of(prefixes(address),
                             [&](const Prefix& each) { return speaker_.hears_last_resort(each); });
}

bool HostRoutes::meet_stock_routers() const {
  const auto stock = [](const NeighbourView& neighbour) { return neighbour.up && !neighbour.tidemesh; };
  const auto foreign = [&](const RouteView& route) {
    return route.via && route.prefix->length != 0 && !mesh_.find(route.router);
  };
  return std::ranges::any_of(speaker_.neighbours(), stock) || std::ranges::any_of(speaker_.routes(), foreign);
}

void HostRoutes::set_last_resort(Ipv4 address, bool last_resort) {
  for (const Prefix& prefix : prefixes(address)) speaker_.announce(prefix, last_resort);
}

void HostRoutes::stop_delivering(Ipv4 address) {
  context_.host.forwarding().drop_host(address);
  for (const Prefix& prefix : prefixes(address)) speaker_.retract(prefix);
}

void HostRoutes::on_moved(Ipv4 address, Location after) {
  if (!anchored()) return;
  if (const auto old = off_trail_.extract(address)) off_trail_by_anchor_.erase({old.mapped(), address});
  provisional_.erase(address);
  if (!after.known()) return context_.host.forwarding().drop_host(address);
  const auto inherited = inherited_.find(after.anchor);
  const bool stayed = inherited != inherited_.end() &&
                      std::ranges::binary_search(inherited->second, address) && predates_start(after);
  // With no next hop, it came from any neighbour, so the one that a trail leads to may lack it.
  if (!stayed && !flood_.next_hop(after.anchor) && mesh_.has_trail(after.anchor)) {
    await_next_hop(address, after.anchor);
    return context_.host.forwarding().drop_host(address);
  }
  follow(address, after);
}

void HostRoutes::await_next_hop(Ipv4 address, Anchor anchor) {
  off_trail_.emplace(address, anchor);
  off_trail_by_anchor_.emplace(anchor, address);
}

void HostRoutes::follow(Ipv4 address, Location location) {
  if (location.anchor == kSelf) return;
  if (location.retired) return context_.host.forwarding().drop_host(address);
  context_.host.forwarding().anchor_host(address, location.anchor);
}

void HostRoutes::on_retirement_changed(Ipv4 address) {
  const Location location = table_.location(address);
  if (anchored() && !provisional_.contains(address) && !dropped(address)) follow(address, location);
}

void HostRoutes::on_claim_merged(const table::Claim& record) {
  const auto found = provisional_.find(record.address);
  if (found != provisional_.end() && table_.standing(found->second, record.address).barred())
    on_moved(record.address, table_.location(record.address));
}

bool HostRoutes::up_to_date(mesh::NeighbourId neighbour, Anchor anchor) const {
  return flood_.vouched(neighbour, anchor) >= table_.mark({anchor, table::kLocations});
}

// Nothing while packets go to a neighbour that cannot be asked.
std::optional<table::Mark> HostRoutes::vouched(Anchor anchor) const {
  if (const auto hop = mesh_.last_hop(anchor)) return flood_.vouched(*hop, anchor);
  return mesh_.has_trail(anchor) ? std::nullopt : std::optional<table::Mark>(UINT32_MAX);
}

// A lost route leaves a trail to the same neighbour, so what was held for that one stays held, and is still
// rechecked.
void HostRoutes::on_next_hop_changed(Anchor anchor) {
  if (!anchored() || anchor == kSelf || !mesh_.next_hop(anchor)) return;
  if (!mesh_.resumes_trail(anchor)) disinherit(anchor);
  std::vector<Move> unsafe = table_.moves_after(anchor, vouched(anchor).value());
  // Packets went there already, so only what was being dropped needs the neighbour's word.
  if (mesh_.resumes_trail(anchor))
    std::erase_if(unsafe, [&](const Move& move) { return !dropped(move.address); });
  flood_.recheck(anchor, unsafe.empty() ? 0 : unsafe.back().seq);
  if (!unsafe.empty()) context_.count("host_routes_held", unsafe.size());
  for (const Move& move : unsafe) context_.host.forwarding().drop_host(move.address);
  add_kept_off_trail(anchor, unsafe);
  if (unsafe.empty()) return;
  std::vector<Move>& held = held_[anchor];
  held.insert(held.end(), unsafe.begin(), unsafe.end());
  // Latest first, so that poll() releases them from the back.
  std::ranges::sort(held, std::greater{}, &Move::seq);
  held.erase(std::unique(held.begin(), held.end()), held.end());
}

// For want of a next hop that is known to have its location.
bool HostRoutes::dropped(Ipv4 address) const {
  const Location location = table_.location(address);
  const auto held = held_.find(location.anchor);
  const auto in_force = [&](const Move& move) { return move.address == address && move.is(location); };
  return off_trail_.contains(address) || (held != held_.end() && std::ranges::any_of(held->second, in_force));
}

// Adds the anchor's other dropped addresses to `moves`. The new next hop vouches for them, but may be
// replaced before poll() has released them, so they keep their numbers.
void HostRoutes::add_kept_off_trail(Anchor anchor, std::vector<Move>& moves) {
  const auto first = off_trail_by_anchor_.lower_bound({anchor, Ipv4{}});
  const auto last = off_trail_by_anchor_.upper_bound({anchor, Ipv4{UINT32_MAX}});
  if (first == last) return;
  std::ranges::copy_if(table_.moves_after(anchor, 0), std::back_inserter(moves),
                       [&](const Move& move) { return off_trail_.contains(move.address); });
  for (auto each = first; each != last; each = off_trail_by_anchor_.erase(each))
    off_trail_.erase(each->second);
}

void HostRoutes::on_restarted(std::map<Ipv4, Mac> delivered) {
  std::erase_if(delivered, [&](const auto& each) {
    const auto& [address, phone] = each;
    if (!context_.settings.pool.leasable(address)) return true;
    const Location location = table_.location(address);
    return table_.standing(phone, address).barred() ||
           (location.known() && !context_.id.continues(mesh_.id_of(location.anchor)));
  });
  provisional_ = std::move(delivered);
  for (const auto& [address, phone] : provisional_) context_.host.forwarding().deliver_host(address, phone);
  context_.after(provisional_end_, kTimeToAnswer, [this] {
    for (const auto& [address, phone] : std::exchange(provisional_, {}))
      on_moved(address, table_.location(address));
  });
}

// Otherwise the phone may have been elsewhere meanwhile, and a router on the trail may know only of that.
bool HostRoutes::predates_start(Location location) const {
  const Duration age = std::max<Duration>(table_.age(location), table_.clock().since(location.version));
  return age + kClockError >= context_.now - context_.started;
}

void HostRoutes::inherit(const Preserved& last, const std::vector<Anchor>& trails) {
  if (!anchored() || trails.empty()) return;
  std::vector<Anchor> renamed;
  for (const Preserved::Source& source : last.routers) {
    const Anchor anchor = mesh_.find(source.id).value_or(kSelf);
    renamed.push_back(std::ranges::binary_search(trails, anchor) ? anchor : kSelf);
  }
  const Preserved::Hosts& hosts = last.hosts;
  const auto trail_of = [&](Ipv4 address) {
    const uint32_t index = address.value - hosts.first.value;
    return index < hosts.anchors.size() && hosts.anchors[index] < renamed.size()
               ? renamed[hosts.anchors[index]]
               : kSelf;
  };
  for (const Anchor anchor : trails) {
    for (const Move& move : table_.moves_after(anchor, 0)) {
      const Location location = table_.location(move.address);
      const bool stayed = trail_of(move.address) == anchor && predates_start(location);
      stayed ? follow(move.address, location) : on_moved(move.address, location);
    }
  }
  for (uint32_t index = 0; index < hosts.anchors.size(); ++index) {
    const Ipv4 address{hosts.first.value + index};
    const Anchor anchor = trail_of(address);
    if (anchor == kSelf || !context_.settings.pool.leasable(address)) continue;
    if (const Location location = table_.location(address); !location.known()) {
      inherited_[anchor].push_back(address);
    } else if (!mesh_.next_hop(location.anchor) && !mesh_.has_trail(location.anchor) &&
               mesh_.id_of(location.anchor).continues(mesh_.id_of(anchor))) {
      await_next_hop(address, location.anchor);
    } else {
      continue;
    }
    context_.host.forwarding().anchor_host(address, anchor);
  }
  inherited_end_.set(context_.timers, std::max(context_.now, context_.started + kInheritedFor), [this] {
    while (!inherited_.empty()) disinherit(inherited_.begin()->first);
  });
}

void HostRoutes::disinherit(Anchor anchor) {
  const auto entry = inherited_.extract(anchor);
  if (!entry) return;
  for (const Ipv4 address : entry.mapped()) {
    if (!table_.location(address).known()) context_.host.forwarding().drop_host(address);
  }
}

void HostRoutes::release(const Move& move) {
  if (const Location location = table_.location(move.address); move.is(location))
    follow(move.address, location);
}

// The rival's router retracts its route once it has the firm claim, so that is given time to get there.
void HostRoutes::end_merges() {
  for (auto& [neighbour, merge] : merges_) {
    if (context_.now < merge.behind + 1s || context_.now >= merge.began + kLongestMerge) continue;
    if (flood_.claims_apart(neighbour) > table::kSliceRecords) merge.behind = context_.now;
  }
  std::erase_if(merges_,
                [&](const auto& entry) { return context_.now >= entry.second.behind + kClaimsSpread; });
}

void HostRoutes::poll() {
  end_merges();
  for (auto entry = held_.begin(); entry != held_.end();) {
    auto& [anchor, held] = *entry;
    for (const auto mark = vouched(anchor); mark && !held.empty() && held.back().seq <= *mark;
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
