#include "linux/kernel/maps.hpp"

#include <linux/bpf.h>

#include <bit>
#include <system_error>

#include "admin/management.hpp"

namespace tidemesh::os {
namespace {

bpf::PrefixKey key_of(const Prefix& prefix) {
  return {prefix.length + (prefix.v4 ? 96U : 0U), address_in_maps(prefix)};
}

bpf::Destination destination_of(const Prefix& prefix) {
  const auto [length, address] = key_of(prefix);
  return {bpf::kDestinationBits - 128 + length, prefix.v4 ? 0U : 1U, address};
}

template <typename Value>
void set_entry(Map& map, const void* key, std::optional<Value> value, const char* failure) {
  if (!value) {
    map.erase(key);
  } else if (const int error = map.put(key, &*value, BPF_ANY)) {
    throw std::system_error(-error, std::generic_category(), failure);
  }
}

}  // namespace

bpf::Address address_in_maps(const Prefix& prefix) {
  Writer bytes;
  if (prefix.v4) bytes.zeros(10).u16(0xffff);
  return std::bit_cast<bpf::Address>(Reader(bytes.put(prefix.bytes).bytes()).array<16>());
}

bpf::Stops stops_of(const Stops& stops) {
  static_assert(Stops::kMost == bpf::Stops::kMost);
  bpf::Stops coded{
      .opens = exit_code(stops.opens), .revision = stops.revision, .alone = stops.alone ? 1U : 0U};
  for (size_t stop = 0; stop < stops.borders.size(); ++stop)
    coded.borders[stop] = exit_code(stops.borders[stop]) | (stop < stops.listed ? 0 : bpf::Stops::kIfUnknown);
  if (stops.borders.size() == 1 && stops.opens && stops.opens != stops.borders.front())
    coded.borders[1] = coded.opens | bpf::Stops::kForConnections;
  if (stops.onward)
    std::ranges::fill(std::span(coded.borders).subspan(stops.borders.size()), bpf::Stops::kOnward);
  std::ranges::transform(stops.awaited, coded.awaited, exit_code);
  return coded;
}

std::map<std::string, uint32_t> Maps::sizes(const Pool& pool, uint32_t bindings) {
  std::map<std::string, uint32_t> sizes{
      {"hosts", pool.size() * sizeof(bpf::HostEntry) / sizeof(bpf::HostGroup)}};
  if (bindings != 0) {
    sizes.insert({{"holdings", pool.size()},
                  {"bindings", bindings},
                  // Every owner that can have a binding, or the border would say that it has none.
                  {"clients", std::min(pool.size() + bpf::kAnchors, bindings)},
                  {"windows", bpf::kWindows}});
  }
  return sizes;
}

Maps::Maps(const Pool& pool, uint32_t bindings, const Place& place)
    : now_(place.now),
      tables_map_(place.open(".bss")),
      hosts_map_(place.open("hosts")),
      prefixes_(place.open("prefixes")),
      own_addresses_(place.open("own_addresses")),
      networks_(place.open("networks")),
      network_exits_(place.open("network_exits")),
      more_routers_(place.open("more_routers")),
      places_(place.open("places")),
      bans_(place.open("bans")),
      garden_(place.open("garden")),
      flows_{place.open("plans"), place.open("hints"), place.open("bindings"), place.open("clients")},
      tables_(tables_map_->share(sizeof(bpf::Tables))),
      hosts_(hosts_map_->share(pool.size() * sizeof(bpf::HostEntry))) {
  const bool border = bindings != 0;
  if (border) holdings_ = place.open("holdings")->share(pool.size() * sizeof(bpf::Holding));
  tables().pool = pool.at(0).value;
  tables().size = pool.size();
  tables().way_out = border ? bpf::WayOut::networks : bpf::WayOut::none;
  tables().salt = place.salt;
  tables().occupancy.places = bindings;
  if (pool.ipv6) tables().pool6 = Reader(pool.ipv6->bytes).u64();
  std::ranges::copy(kGatewayMac.bytes, tables().gateway_mac);
  set_prefix(pool.ipv4, 0);
  set_prefix(admin::kOutboundRange, 0);
  if (pool.ipv6) set_prefix(*pool.ipv6, 0);
  set_networks(networks_behind_border({}, {}));
}

std::map<std::string_view, uint64_t> Maps::counters() {
  constexpr std::array kNames{
      "kernel_no_route",       "kernel_not_routable",       "kernel_over_pace",     "kernel_left_to_daemon",
      "guard_not_ip",          "guard_wrong_source",        "guard_not_for_phones", "guard_management",
      "guard_private_network", "guard_wrong_way_out",       "guard_over_rate",      "guard_banned",
      "guard_isolated",        "kernel_hole_before_replay", "kernel_no_error_sent", "kernel_wrong_exit",
      "guard_wrapped",         "guard_not_admitted",        "kernel_detour_astray", "guard_from_outside"};
  static_assert(kNames.size() == bpf::drop_kinds);
  std::map<std::string_view, uint64_t> counters{{"uplink_replies", uplink_replies()},
                                                {"uplink_bytes_out", tables().bytes_out},
                                                {"uplink_bytes_in", tables().bytes_in}};
  for (size_t kind = 0; kind < kNames.size(); ++kind) counters[kNames[kind]] = tables().drops[kind];
  return counters;
}

void Maps::set_prefix(const Prefix& prefix, std::optional<uint8_t> hop) {
  const bpf::Destination key = destination_of(prefix);
  std::optional<bpf::PrefixRoute> route;
  if (hop) route = {*hop, static_cast<__u8>(prefix.length == 0)};
  set_entry(*prefixes_, &key, route, "cannot add a route");
}

void Maps::set_router(uint32_t hardware, std::optional<uint16_t> anchor) {
  using Rows = bpf::RouterRows;
  const bpf::RouterKey key{bpf::kRouterKeyBits, hardware};
  const std::span row(tables().routers.rows[Rows::row_of(hardware)]);
  auto place = std::ranges::find_if(row, [&](__u32 entry) { return Rows::anchor_in(entry, hardware) != 0; });
  // No router moves from the trie to its row, since a packet could then miss it in both.
  if (uint16_t old = 0; place == row.end() && !more_routers_->read(&key, &old))
    place = std::ranges::find(row, 0U);
  if (place == row.end()) return set_entry(*more_routers_, &key, anchor, "cannot add a router");
  publish(*place, anchor && *anchor != 0 ? Rows::entry_of(hardware, *anchor) : 0);
}

void Maps::set_place(const bpf::HopKey& key, std::optional<uint8_t> place) {
  set_entry(*places_, &key, place, "cannot add a neighbour");
}

void Maps::set_banned(Mac phone, bool banned) {
  std::array<uint8_t, sizeof(uint64_t)> key{};
  std::ranges::copy(phone.bytes, key.begin());
  set_entry(*bans_, key.data(), banned ? std::optional<uint8_t>(1) : std::nullopt, "cannot ban a phone");
  publish(tables().bans, tables().bans + (banned ? 1 : -1));
}

void Maps::set_garden(const std::vector<Prefix>& prefixes) {
  const auto set = [this](const Prefix& prefix, std::optional<uint8_t> value) {
    const bpf::PrefixKey key = key_of(prefix);
    set_entry(*garden_, &key, value, "cannot list one of the portal's prefixes");
  };
  for (const Prefix& prefix : prefixes) set(prefix, 1);
  for (const Prefix& prefix : std::exchange(known_garden_, prefixes)) {
    if (std::ranges::count(prefixes, prefix) == 0) set(prefix, std::nullopt);
  }
}

void Maps::set_networks(const Networks& networks) {
  // New entries come first, so that what is open both before and after never closes.
  for (const auto& [prefix, reach] : networks) {
    const bpf::PrefixKey key = key_of(prefix);
    set_entry(*networks_, &key, std::optional(reach), "cannot list a network");
  }
  for (const auto& [prefix, reach] : std::exchange(known_networks_, networks)) {
    const bpf::PrefixKey key = key_of(prefix);
    if (!networks.contains(prefix)) networks_->erase(&key);
  }
}

void Maps::set_network_exits(const mesh::NetworkExits& exits) {
  if (exits == known_network_exits_) return;
  for (const auto& [network, exit] : exits) {
    const bpf::Destination key = destination_of(network);
    set_entry(*network_exits_, &key, std::optional(stops_of(exit)), "cannot give a network its exit");
  }
  for (const auto& [network, exit] : std::exchange(known_network_exits_, exits)) {
    const bpf::Destination key = destination_of(network);
    if (!exits.contains(network)) network_exits_->erase(&key);
  }
}

void Maps::set_own_addresses(const std::set<Prefix>& addresses) {
  std::erase_if(own_, [&](const Prefix& address) {
    const bpf::PrefixKey key = key_of(address);
    return !addresses.contains(address) && own_addresses_->erase(&key.address);
  });
  for (const Prefix& address : addresses) {
    if (own_.contains(address)) continue;
    const bpf::PrefixKey key = key_of(address);
    set_entry<uint8_t>(*own_addresses_, &key.address, 1, "cannot guard so many of the router's addresses");
    own_.insert(address);
  }
}

std::optional<Time> Maps::last_heard(uint32_t index) {
  const bpf::Talker talker = tables().talkers[bpf::talker_slot(index)];
  if (talker.index != index) return std::nullopt;
  const Time read_at = now();
  const auto tick = static_cast<uint32_t>(read_at.time_since_epoch() / 1ns >> bpf::kTickShift);
  return read_at -
         std::chrono::duration_cast<Duration>(1ns * (int64_t{tick - talker.tick} << bpf::kTickShift));
}

void Maps::expect_replay(uint32_t index) {
  tables().arrivals.expect_replay(index, now().time_since_epoch() / 1ns);
}

}  // namespace tidemesh::os
