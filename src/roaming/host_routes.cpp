#include "roaming/host_routes.hpp"

#include "table/slices.hpp"

namespace tidemesh::roaming {

namespace {

// Several probes, over a busy radio.
constexpr Duration kTimeToAnswer = 2s;
// As long as a trail, and so over before its anchor can be forgotten.
constexpr Duration kInheritedFor = 5min;
// Of the 2^16 ticks that a stamp's version counts, those in the tables span less than half.
constexpr table::Ticks kOldestVersion{1 << 14};
constexpr Duration kAgeEvery = 30min;
constexpr Duration kClaimsSpread = 3s;
constexpr Duration kLongestMerge = 30s;

}  // namespace

HostRoutes::HostRoutes(Context& context, table::Table& table, table::Flood& flood, mesh::Mesh& mesh,
                       babel::Speaker& speaker)
    : context_(context), table_(table), flood_(flood), mesh_(mesh), speaker_(speaker) {
  age_versions();
}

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
  if (!provisional_.empty()) provisional_.erase(address);
  if (table_.clock().era() != era_) age_versions();
  follow(address, after);
}

void HostRoutes::follow(Ipv4 address, Location location) {
  Forwarding& forwarding = context_.host.forwarding();
  if (!location.known()) return forwarding.drop_host(address);
  // No version but an old one may be 0.
  const bool old = table_.clock().since(location.version) > kOldestVersion;
  const uint16_t version = old ? 0 : std::max<uint16_t>(location.version, 1);
  if (location.anchor == kSelf) return forwarding.set_version(address, version);
  if (location.retired) return forwarding.drop_host(address);
  forwarding.anchor_host(address, {location.anchor, mesh_.id_of(location.anchor).hardware(), version});
}

// A clock that joins another era may have jumped.
void HostRoutes::age_versions() {
  era_ = table_.clock().era();
  context_.after(aging_, kAgeEvery, [this] { age_versions(); });
  if (!anchored() || table_.clock().now() <= kOldestVersion.count()) return;
  const Pool& pool = context_.settings.pool;
  for (uint32_t index = 0; index < pool.size(); ++index) {
    const Location location = table_.location(pool.at(index));
    if (location.known() && table_.clock().since(location.version) > kOldestVersion)
      on_retirement_changed(pool.at(index));
  }
}

void HostRoutes::on_retirement_changed(Ipv4 address) {
  if (anchored() && !provisional_.contains(address)) follow(address, table_.location(address));
}

void HostRoutes::on_claim_merged(const table::Claim& record) {
  const auto found = provisional_.find(record.address);
  if (found != provisional_.end() && table_.standing(found->second, record.address).barred())
    on_moved(record.address, table_.location(record.address));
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

void HostRoutes::inherit(const Preserved& last, const std::vector<Anchor>& trails) {
  if (!anchored() || trails.empty()) return;
  std::vector<Ipv4> inherited;
  for (uint32_t index = 0; index < last.hosts.anchors.size(); ++index) {
    const Ipv4 address{last.hosts.first.value + index};
    const Anchor theirs = last.hosts.anchors[index];
    if (theirs == kSelf || theirs >= last.routers.size() || !context_.settings.pool.leasable(address) ||
        table_.location(address).known())
      continue;
    const RouterId router = last.routers[theirs].id;
    const auto anchor = mesh_.find(router);
    if (!anchor || !std::ranges::binary_search(trails, *anchor)) continue;
    context_.host.forwarding().anchor_host(address, {*anchor, router.hardware()});
    inherited.push_back(address);
  }
  const Time end = std::max(context_.now, context_.started + kInheritedFor);
  inherited_end_.set(context_.timers, end, [this, inherited = std::move(inherited)] {
    for (const Ipv4 address : inherited) on_retirement_changed(address);
  });
}

// The rival's router retracts its route once it has the firm claim, so that is given time to get there.
void HostRoutes::poll() {
  for (auto& [neighbour, merge] : merges_) {
    if (context_.now < merge.behind + 1s || context_.now >= merge.began + kLongestMerge) continue;
    if (flood_.claims_apart(neighbour) > table::kSliceRecords) merge.behind = context_.now;
  }
  std::erase_if(merges_,
                [&](const auto& entry) { return context_.now >= entry.second.behind + kClaimsSpread; });
}

}  // namespace tidemesh::roaming
