#include "linux/kernel/programs.hpp"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/random.h>

#include <cstdio>
#include <cstring>

#include "admin/management.hpp"
#include "linux/bpf/few_flows.hpp"
#include "linux/bpf/flow_store.hpp"
#include "linux/bpf/gate.hpp"
#include "linux/io/text.hpp"
#include "linux/kernel/bpf_object.hpp"
#include "linux/kernel/put_entry.hpp"

namespace tidemesh::os {
namespace {

constexpr size_t kShownWarnings = 8;  // the last lines, which have the verifier's reason

Fd keep(int fd) { return Fd(check(fcntl(fd, F_DUPFD_CLOEXEC, 0), "cannot keep a BPF descriptor")); }

std::shared_ptr<void> share(const Fd& array, size_t size) {
  void* memory = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, array.get(), 0);
  if (memory == MAP_FAILED) fail(errno, "cannot map a BPF table");
  return {memory, [size](void* start) { munmap(start, size); }};
}

Program keep_program(const bpf_object* object, const char* name) {
  Fd fd = keep(bpf_program__fd(bpf_object__find_program_by_name(object, name)));
  bpf_prog_info info;
  std::memset(&info, 0, sizeof info);  // the kernel wants the padding clear too
  uint32_t size = sizeof info;
  check(bpf_obj_get_info_by_fd(fd.get(), &info, &size), "cannot name a BPF program");
  return {name, std::move(fd), info.id};
}

bpf::PrefixKey key_of(const Prefix& prefix) {
  Writer address;
  if (prefix.v4) address.zeros(10).u16(0xffff);
  address.put(prefix.bytes);
  bpf::PrefixKey key{.length = prefix.length + (prefix.v4 ? 96U : 0U)};
  std::memcpy(&key.address, address.bytes().data(), sizeof key.address);
  return key;
}

bpf::Destination destination_of(const Prefix& prefix) {
  const auto [length, address] = key_of(prefix);
  return {bpf::kDestinationBits - 128 + length, prefix.v4 ? 0U : 1U, address};
}

template <typename Value>
void set_entry(const Fd& map, const void* key, std::optional<Value> value, const char* failure) {
  if (value) {
    check(put_entry(map, key, &*value), failure);
  } else {
    bpf_map_delete_elem(map.get(), key);
  }
}

// libbpf warns at length, so its words are kept, and shown only if loading fails.
std::string& warnings() {
  static std::string text;
  return text;
}

int keep_warning(libbpf_print_level level, const char* format, va_list values) {
  char* text = nullptr;
  if (level != LIBBPF_WARN || vasprintf(&text, format, values) < 0) return 0;
  warnings() += text;
  std::free(text);
  return 0;
}

void load(bpf_object* object) {
  libbpf_set_print(keep_warning);
  const int result = bpf_object__load(object);
  libbpf_set_print(nullptr);
  const std::string said = std::exchange(warnings(), {});
  if (result == 0) return;
  const std::vector<std::string_view> lines = split(trim(said), '\n');
  for (const std::string_view line : std::span(lines).last(std::min<size_t>(lines.size(), kShownWarnings)))
    log_line(std::string(line));
  fail(-result, "cannot load the BPF programs");
}

}  // namespace

Programs::Programs(const Pool& pool, bool border) {
  libbpf_set_print(nullptr);
  const Buffer file = bpf_object_file();
  const std::unique_ptr<bpf_object, decltype(&bpf_object__close)> object(
      bpf_object__open_mem(file.data(), file.size(), nullptr), bpf_object__close);
  if (!object) fail(errno, "cannot open the BPF programs");
  const size_t hosts_bytes = pool.size() * sizeof(uint16_t);
  bpf_map__set_max_entries(bpf_object__find_map_by_name(object.get(), "hosts"),
                           hosts_bytes / sizeof(bpf::HostGroup));
  const size_t ends_bytes = pool.size() * sizeof(uint32_t);
  if (border) {
    bpf_map__set_max_entries(bpf_object__find_map_by_name(object.get(), "lease_ends"), pool.size() / 2);
    bpf_map__set_max_entries(bpf_object__find_map_by_name(object.get(), "withheld"), bpf::kWithheld);
    bpf_map__set_max_entries(bpf_object__find_map_by_name(object.get(), "let_out_flows"), bpf::kPhonesLetOut);
    bpf_map__set_max_entries(bpf_object__find_map_by_name(object.get(), "few_let_out"),
                             bpf::kPhonesWithFewFlows);
    bpf_map__set_max_entries(bpf_object__find_map_by_name(object.get(), "windows"), bpf::kWindows);
    bpf_map__set_max_entries(bpf_object__find_map_by_name(object.get(), "gates"), bpf::kGates);
  }
  const uint32_t has_uplink = border ? 1 : 0;
  check(bpf_map__set_initial_value(bpf_object__find_map_by_name(object.get(), ".rodata"), &has_uplink,
                                   sizeof has_uplink),
        "cannot tell the BPF programs their role");
  load(object.get());

  const auto map = [&](const char* name) {
    return keep(bpf_object__find_map_fd_by_name(object.get(), name));
  };
  tables_map_ = map(".bss");
  hosts_map_ = map("hosts");
  prefixes_ = map("prefixes");
  own_addresses_ = map("own_addresses");
  networks_ = map("networks");
  network_exits_ = map("network_exits");
  gates_ = map("gates");
  more_routers_ = map("more_routers");
  places_ = map("places");
  bans_ = map("bans");
  withheld_ = map("withheld");
  garden_ = map("garden");
  alerts_ = map("alerts");
  shelves_ = {map("hosted_flows"), map("tcp_ends"), map("let_out_flows"), map("few_let_out")};
  windows_ = map("windows");
  tables_ = share(tables_map_, sizeof(bpf::Tables));
  hosts_ = share(hosts_map_, hosts_bytes);
  if (border) lease_ends_ = share(map("lease_ends"), ends_bytes);
  const auto program = [&](const char* name) { return keep_program(object.get(), name); };
  copy_access_ = program("copy_access");
  copy_delivered_ = program("copy_delivered");
  copy_report_ = program("copy_report");
  edit_flows_ = program("edit_flows");
  access_in = program("access_in");
  port_in = program("port_in");
  mesh_port_in = program("mesh_port_in");
  mesh_in = program("mesh_in");
  mesh_out = program("mesh_out");
  hub_out = program("hub_out");
  lan_in = program("lan_in");
  uplink_in = program("uplink_in");

  tables().pool = pool.at(0).value;
  tables().size = pool.size();
  tables().way_out = border ? bpf::WayOut::networks : bpf::WayOut::none;
  check(getrandom(&tables().salt, sizeof tables().salt, 0), "cannot get random bytes");
  if (pool.ipv6) tables().pool6 = Reader(pool.ipv6->bytes).u64();
  std::ranges::copy(kGatewayMac.bytes, tables().gateway_mac);
  set_prefix(pool.ipv4, 0);
  set_prefix(admin::kOutboundRange, 0);
  if (pool.ipv6) set_prefix(*pool.ipv6, 0);
  set_networks(networks_behind_border({}, {}));
}

std::map<std::string_view, uint64_t> Programs::counters() {
  constexpr std::array kNames{
      "kernel_no_route",       "kernel_not_routable",       "kernel_over_pace",     "kernel_left_to_daemon",
      "guard_not_ip",          "guard_wrong_source",        "guard_not_for_phones", "guard_management",
      "guard_private_network", "guard_wrong_way_out",       "guard_over_rate",      "guard_banned",
      "guard_isolated",        "kernel_hole_before_replay", "kernel_no_error_sent", "kernel_wrong_guess",
      "guard_wrapped",         "guard_not_admitted",        "kernel_detour_astray", "guard_from_outside"};
  static_assert(kNames.size() == bpf::drop_kinds);
  std::map<std::string_view, uint64_t> counters{{"uplink_replies", uplink_replies()},
                                                {"uplink_bytes_out", tables().bytes_out},
                                                {"uplink_bytes_in", tables().bytes_in}};
  for (size_t kind = 0; kind < kNames.size(); ++kind) counters[kNames[kind]] = tables().drops[kind];
  return counters;
}

void Programs::set_prefix(const Prefix& prefix, std::optional<uint8_t> hop) {
  const bpf::Destination key = destination_of(prefix);
  std::optional<bpf::PrefixRoute> route;
  if (hop) route = {*hop, static_cast<__u8>(prefix.length == 0)};
  set_entry(prefixes_, &key, route, "cannot add a route");
}

void Programs::set_router(uint32_t hardware, std::optional<uint16_t> anchor) {
  using Rows = bpf::RouterRows;
  const bpf::RouterKey key{bpf::kRouterKeyBits, hardware};
  const std::span row(tables().routers.rows[Rows::row_of(hardware)]);
  auto place = std::ranges::find_if(row, [&](__u32 entry) { return Rows::anchor_in(entry, hardware) != 0; });
  // No router moves from the trie to its row, since a packet could then miss it in both.
  if (uint16_t old = 0; place == row.end() && bpf_map_lookup_elem(more_routers_.get(), &key, &old) != 0)
    place = std::ranges::find(row, 0U);
  if (place == row.end()) return set_entry(more_routers_, &key, anchor, "cannot add a router");
  publish(*place, anchor && *anchor != 0 ? Rows::entry_of(hardware, *anchor) : 0);
}

void Programs::set_place(const bpf::HopKey& key, std::optional<uint8_t> place) {
  set_entry(places_, &key, place, "cannot add a neighbour");
}

void Programs::set_banned(Mac phone, bool banned) {
  std::array<uint8_t, sizeof(uint64_t)> key{};
  std::ranges::copy(phone.bytes, key.begin());
  set_entry(bans_, key.data(), banned ? std::optional<uint8_t>(1) : std::nullopt, "cannot ban a phone");
  publish(tables().bans, tables().bans + (banned ? 1 : -1));
}

void Programs::set_withheld(uint32_t index, bool withheld) {
  set_entry(withheld_, &index, withheld ? std::optional<uint8_t>(1) : std::nullopt,
            "cannot withhold an address");
  publish(tables().withheld, tables().withheld + (withheld ? 1 : -1));
}

void Programs::set_garden(const std::vector<Prefix>& prefixes) {
  const auto set = [this](const Prefix& prefix, std::optional<uint8_t> value) {
    const bpf::PrefixKey key = key_of(prefix);
    set_entry(garden_, &key, value, "cannot list one of the portal's prefixes");
  };
  for (const Prefix& prefix : prefixes) set(prefix, 1);
  for (const Prefix& prefix : std::exchange(known_garden_, prefixes)) {
    if (std::ranges::count(prefixes, prefix) == 0) set(prefix, std::nullopt);
  }
}

void Programs::set_networks(const Networks& networks) {
  // New entries come first, so that what is open both before and after never closes.
  for (const auto& [prefix, reach] : networks) {
    const bpf::PrefixKey key = key_of(prefix);
    set_entry(networks_, &key, std::optional(reach), "cannot list a network");
  }
  for (const auto& [prefix, reach] : std::exchange(known_networks_, networks)) {
    const bpf::PrefixKey key = key_of(prefix);
    if (!networks.contains(prefix)) bpf_map_delete_elem(networks_.get(), &key);
  }
}

void Programs::set_network_exits(const mesh::NetworkExits& exits) {
  if (exits == known_network_exits_) return;
  for (const auto& [network, exit] : exits) {
    const bpf::Destination key = destination_of(network);
    const uint32_t word = bpf::exit_code(exit.exit) | (exit.may_reset ? bpf::kKeepsConnections : 0);
    set_entry(network_exits_, &key, std::optional(word), "cannot give a network its exit");
  }
  for (const auto& [network, exit] : std::exchange(known_network_exits_, exits)) {
    const bpf::Destination key = destination_of(network);
    if (!exits.contains(network)) bpf_map_delete_elem(network_exits_.get(), &key);
  }
}

void Programs::set_own_addresses(const std::set<Prefix>& addresses) {
  std::erase_if(own_, [&](const Prefix& address) {
    const bpf::PrefixKey key = key_of(address);
    return !addresses.contains(address) && bpf_map_delete_elem(own_addresses_.get(), &key.address) == 0;
  });
  for (const Prefix& address : addresses) {
    if (own_.contains(address)) continue;
    const bpf::PrefixKey key = key_of(address);
    set_entry<uint8_t>(own_addresses_, &key.address, 1, "cannot guard so many of the router's addresses");
    own_.insert(address);
  }
}

}  // namespace tidemesh::os
