#include "daemon/config.hpp"

#include <fmt/ranges.h>
#include <fnmatch.h>
#include <net/if.h>
#include <strings.h>
#include <sys/stat.h>
#include <zlib.h>

#include <charconv>
#include <nlohmann/json.hpp>

#include "daemon/config_file.hpp"
#include "daemon/heard_settings.hpp"
#include "linux/io/faults.hpp"
#include "linux/io/text.hpp"
#include "upgrade/slots.hpp"

namespace tidemesh::shell {
namespace {

constexpr auto kKeys = std::to_array<std::string_view>({"name",
                                                        "position",
                                                        "management",
                                                        "pool",
                                                        "ipv6",
                                                        "mesh",
                                                        "access",
                                                        "key_file",
                                                        "operator_key",
                                                        "unsigned_orders",
                                                        "authentication",
                                                        "mac_algorithm",
                                                        "routes",
                                                        "forwarding",
                                                        "lease_s",
                                                        "dns",
                                                        "portal",
                                                        "portal_page",
                                                        "portal_prefixes",
                                                        "open_ports",
                                                        "open_prefixes",
                                                        "inbound_from",
                                                        "nat",
                                                        "port_blocks",
                                                        "link_kbps",
                                                        "hostapd",
                                                        "hostapd_files",
                                                        "uplink",
                                                        "uplink_preference",
                                                        "uplink_kbps",
                                                        "uplink_check",
                                                        "uplink_interval_ms",
                                                        "state_dir",
                                                        "control_socket",
                                                        "metrics_listen",
                                                        "map_listen",
                                                        "isolate_phones",
                                                        "history_days",
                                                        "log_movements",
                                                        "drain_ms"});

// Those that depend on the machine, and so may stop working after they have passed a trial.
constexpr auto kSetUpKeys = std::to_array<std::string_view>(
    {"mesh", "access", "hostapd", "hostapd_files", "uplink", "uplink_preference", "uplink_check",
     "uplink_interval_ms", "nat", "management", "metrics_listen", "map_listen"});

// Those that need no restart and can cut no router off, so they may travel without a trial.
constexpr auto kKeysForPhones =
    std::to_array<std::string_view>({"lease_s", "dns", "portal", "portal_page", "portal_prefixes",
                                     "open_ports", "open_prefixes", "inbound_from", "isolate_phones"});

// The others that `set` takes. Those that reload and are in no list are keys, or name a machine's files.
constexpr auto kKeysOfRouters = std::to_array<std::string_view>({"position", "log_movements", "drain_ms"});
constexpr auto kKeysOnTrial = std::to_array<std::string_view>(
    {"link_kbps", "nat", "uplink_preference", "uplink_kbps", "uplink_check", "uplink_interval_ms"});

std::vector<std::string_view> keys_to_set() {
  std::vector<std::string_view> keys(kKeysForPhones.begin(), kKeysForPhones.end());
  std::ranges::copy(kKeysOfRouters, std::back_inserter(keys));
  std::ranges::copy(kKeysOnTrial, std::back_inserter(keys));
  return keys;
}

constexpr size_t kMaxKeys = 4;

template <typename T>
bool parse_number(std::string_view text, T& value, int base) {
  const char* end = text.data() + text.size();
  const std::from_chars_result result = std::from_chars(text.data(), end, value, base);
  return result.ec == std::errc() && result.ptr == end;
}

std::optional<Prefix> parse_address(std::string_view text) {
  if (const auto address = parse_ipv4(text)) return Prefix::of(*address, 32);
  if (const auto address = parse_ipv6(text)) return Prefix::of(*address, 128);
  return std::nullopt;
}

Prefix address_in(const Value& value) {
  const std::optional<Prefix> address = parse_address(value.text());
  if (!address) value.refuse(fmt::format(R"("{}" is not an IP address)", value.text()));
  return *address;
}

Prefix prefix_in(const Value& value, bool v4) {
  const std::optional<Prefix> prefix = parse_prefix(value.text());
  if (!prefix || prefix->v4 != v4) {
    value.refuse(fmt::format(R"("{}" is not a prefix such as "{}", with no bits set beyond its length)",
                             value.text(), v4 ? "100.64.0.0/14" : "2001:db8::/46"));
  }
  if (const auto reserved = reserved_overlap(*prefix))
    value.refuse(fmt::format("overlaps {}, which is reserved", to_string(*reserved)));
  return *prefix;
}

Pool read_pool(const ConfigFile& file) {
  const Value ipv4 = file.require("pool", R"("100.64.0.0/14")");
  Pool pool{prefix_in(ipv4, true)};
  if (pool.ipv4.length > 30) ipv4.refuse("has no room for a phone; it must be a /30 or wider");
  if (const auto ipv6 = file.find("ipv6")) {
    pool.ipv6 = prefix_in(*ipv6, false);
    const int longest = 64 - std::countr_zero(pool.size());
    if (pool.ipv6->length > longest)
      ipv6->refuse(
          fmt::format("must be a /{} or wider, to hold a /64 for each address of the pool", longest));
  }
  return pool;
}

std::vector<Key> read_key_file(const Value& value) {
  const std::string path = value.path();
  std::string text;
  try {
    text = read_saved_text(path);
  } catch (const std::system_error& error) {
    value.refuse(error.what());
  }
  if (struct stat status{}; stat(path.c_str(), &status) == 0 && (status.st_mode & (S_IRWXG | S_IRWXO)) != 0)
    value.refuse(fmt::format("{0} is open to other users; run chmod 600 {0}", path));
  std::vector<Key> keys;
  int number = 0;
  for (const std::string_view line : os::split(text, '\n')) {
    ++number;
    const std::string_view digits = os::trim(line.substr(0, line.find('#')));
    if (digits.empty()) continue;
    const std::optional<Key> key = parse_key(digits);
    if (!key) throw ConfigError(fmt::format("{}:{}: a key must be 64 hex digits", path, number));
    if (std::ranges::count(keys, *key) == 0) keys.push_back(*key);
    if (keys.size() > kMaxKeys)
      throw ConfigError(fmt::format("{}:{}: more than {} keys", path, number, kMaxKeys));
  }
  if (keys.empty()) value.refuse(path + " holds no key");
  return keys;
}

void read_authentication(const ConfigFile& file, Settings& settings) {
  const auto authentication = file.find("authentication");
  if (!authentication || authentication->flag()) {
    settings.keys = read_key_file(file.require("key_file", R"("/etc/tidemesh/key")"));
  } else if (const auto key_file = file.find("key_file")) {
    key_file->refuse("is not used while authentication = false; remove one of the two");
  }
  if (const auto value = file.find("operator_key")) {
    settings.operator_key = parse_key(value->text());
    if (!settings.operator_key)
      value->refuse("must be the 64 hex digits that tidemeshctl new-operator-key printed");
  }
  if (const auto value = file.find("unsigned_orders")) settings.unsigned_orders = value->flag();
  if (const auto value = file.find("mac_algorithm")) {
    settings.mac_algorithm = value->one_of({"blake2s128", "hmac-sha256"}) == 0 ? MacAlgorithm::blake2s128
                                                                               : MacAlgorithm::hmac_sha256;
  }
}

// A phone looks for those on its own link, by ARP or neighbour discovery, which only the gateway answers.
bool is_among_phones(const Prefix& hosts, const Pool& pool) {
  if (hosts.v4) return hosts != Prefix::of(pool.gateway(), 32) && pool.ipv4.contains(hosts);
  return pool.ipv6 && hosts != Prefix::of(pool.gateway6(), 128) && pool.ipv6->contains(hosts);
}

Prefix resolver_in(const Value& value, const Settings& settings) {
  const Pool& pool = settings.pool;
  const Prefix resolver = address_in(value);
  const auto refuse = [&](std::string_view why) {
    value.refuse(fmt::format("phones cannot reach {}: {}", value.text(), why));
  };
  if (!resolver.v4 && !pool.ipv6) refuse("they have no IPv6 without the key ipv6");
  if (reserved_overlap(resolver) || parse_prefix("169.254.0.0/16")->contains(resolver))
    refuse("no router forwards to such an address");
  if (settings.management && settings.management->contains(resolver))
    refuse("it is a management address, which is closed to them");
  if (is_among_phones(resolver, pool)) {
    refuse(fmt::format("it is one of their own addresses. For a resolver on each router, name {}",
                       resolver.v4 ? to_string(pool.gateway()) : to_string(pool.gateway6())));
  }
  return resolver;
}

std::string host_name() {
  std::array<char, 256> name{};
  gethostname(name.data(), name.size() - 1);
  return std::string(name.data()).substr(0, kLongestName);
}

void read_identity(const ConfigFile& file, Settings& settings) {
  settings.name = host_name();
  if (const auto value = file.find("name")) {
    settings.name = value->text();
    if (settings.name.size() > kLongestName)
      value->refuse(fmt::format("is longer than {} bytes", kLongestName));
  }
  if (const auto value = file.find("management")) {
    settings.management = prefix_in(*value, false);
    if (settings.management->length != 64) value->refuse(R"(must be a /64, such as "fd5e:7a1d:e000::/64")");
    if (settings.pool.ipv6 && settings.pool.ipv6->contains(*settings.management))
      value->refuse("is inside the phones' ipv6 prefix");
  }
}

bool has_scheme(const std::string& uri, std::string_view scheme) {
  return strncasecmp(uri.c_str(), scheme.data(), scheme.size()) == 0;
}

bool is_web_address(const std::string& uri) {
  return has_scheme(uri, "https://") || has_scheme(uri, "http://");
}

Settings read_settings(const ConfigFile& file) {
  Settings settings{.pool = read_pool(file)};
  read_authentication(file, settings);
  read_identity(file, settings);
  if (const auto value = file.find("routes")) {
    settings.routes = value->one_of({"plain", "anchored"}) == 0 ? RouteMode::plain : RouteMode::anchored;
  }
  return settings;
}

void read_what_phones_are_told(const ConfigFile& file, Settings& settings) {
  if (const auto value = file.find("lease_s"))
    settings.lease = Seconds(value->number(4, kLongestLease.count()));
  if (const auto value = file.find("dns")) {
    for (const Value& item : value->list(8)) {
      const Prefix resolver = resolver_in(item, settings);
      resolver.v4 ? settings.dns.push_back(resolver.ipv4()) : settings.dns6.push_back({resolver.bytes});
    }
  }
  if (const auto value = file.find("portal")) {
    settings.portal = value->text();
    const bool uri = (is_web_address(settings.portal) || has_scheme(settings.portal, "urn:")) &&
                     settings.portal.find(' ') == std::string::npos;
    if (!uri || settings.portal.size() > 255)
      value->refuse(R"(must be a URI of at most 255 bytes, such as "https://portal.example/api")");
  }
}

// The last three would mean something else to nft.
std::string interface_in(const Value& value) {
  std::string name = value.text();
  if (name.size() >= IFNAMSIZ || name.find_first_of("/: \"*\\") != std::string::npos || name == "." ||
      name == "..")
    value.refuse(fmt::format(R"("{}" is not an interface name)", name));
  return name;
}

os::Roles read_roles(const ConfigFile& file) {
  std::set<std::string> taken{"lo", os::kHubName};
  const auto name_in = [&](const Value& value) {
    std::string name = interface_in(value);
    if (!taken.insert(name).second) value.refuse(fmt::format(R"("{}" already has another use)", name));
    return name;
  };
  os::Roles roles;
  const Value mesh = file.require("mesh", R"(["mesh0"])");
  for (const Value& item : mesh.list(bpf::kMeshInterfaces)) roles.mesh.push_back(name_in(item));
  if (roles.mesh.empty()) mesh.refuse("must name an interface");
  if (const auto value = file.find("access")) roles.access = name_in(*value);
  if (const auto value = file.find("uplink")) roles.uplink = name_in(*value);
  return roles;
}

os::UplinkCheck read_uplink_check(const ConfigFile& file) {
  os::UplinkCheck check;
  if (const auto value = file.find("uplink_interval_ms"))
    check.interval = std::chrono::milliseconds(value->number(20, 60'000));
  const auto value = file.find("uplink_check");
  if (value && value->is_list()) {
    for (const Value& item : value->list(8)) check.targets.push_back(address_in(item));
    if (check.targets.empty()) value->refuse("must name an address");
  } else if (value) {
    check.ping = value->one_of({"gateway", "route"}) == 0;
  }
  return check;
}

bool gateway_resolves(const Settings& settings) {
  const Pool& pool = settings.pool;
  return std::ranges::any_of(os::resolvers_of(settings), [&](const Prefix& resolver) {
    return resolver == Prefix::of(pool.gateway(), 32) ||
           (pool.ipv6 && resolver == Prefix::of(pool.gateway6(), 128));
  });
}

std::vector<uint16_t> read_open_ports(const ConfigFile& file, const Settings& settings) {
  std::vector<uint16_t> ports;
  if (const auto value = file.find("open_ports")) {
    for (const Value& item : value->list(bpf::kOpenPorts - 1)) ports.push_back(item.number(1, 65535));
  }
  if (gateway_resolves(settings)) ports.push_back(53);
  return ports;
}

std::vector<Prefix> read_open_prefixes(const Value& value) {
  std::vector<Prefix> prefixes;
  for (const Value& item : value.list(os::kMaxOpenPrefixes)) {
    const std::string text = item.text();
    const std::optional<Prefix> prefix =
        text.find('/') == std::string::npos ? parse_address(text) : parse_prefix(text);
    if (!prefix) {
      item.refuse(fmt::format(
          R"("{}" is not an address, or a prefix such as "192.168.1.0/24" with no bits set beyond its length)",
          text));
    }
    prefixes.push_back(*prefix);
  }
  return prefixes;
}

os::BorderPolicy read_border_policy(const ConfigFile& file) {
  os::BorderPolicy policy;
  if (const auto value = file.find("nat")) policy.nat = value->flag();
  if (const auto value = file.find("port_blocks"); value && value->flag() && file.find("uplink")) {
    if (const auto days = file.find("history_days"); !days || days->number(0, 3660) == 0)
      value->refuse("needs history_days, for how long to keep their record");
    policy.port_blocks = true;
  }
  if (const auto value = file.find("uplink_kbps")) {
    if (!file.find("uplink")) value->refuse("is only for a router with an uplink");
    const std::vector<Value> rates = value->is_list() ? value->list(2) : std::vector{*value, *value};
    if (rates.size() != 2) value->refuse("must be one rate, or [down, up]");
    for (size_t way = 0; way < rates.size(); ++way) policy.kbps.at(way) = rates[way].number(64, 1'000'000);
  }
  if (const auto value = file.find("inbound_from")) {
    for (const Value& item : value->list(16)) policy.inbound_from.push_back(interface_in(item));
  }
  if (const auto value = file.find("open_prefixes")) policy.open_prefixes = read_open_prefixes(*value);
  return policy;
}

os::GardenPolicy read_garden_policy(const ConfigFile& file, const Settings& settings) {
  os::GardenPolicy garden;
  const auto add = [&](const Prefix& hosts, const Value& value) {
    if (is_among_phones(hosts, settings.pool))
      value.refuse(
          fmt::format("phones cannot reach {}, which is among their own addresses", to_string(hosts)));
    garden.prefixes.push_back(hosts);
  };
  if (const auto value = file.find("portal_prefixes")) {
    for (const Prefix& hosts : read_open_prefixes(*value)) add(hosts, *value);
  }
  const auto value = file.find("portal_page");
  if (!value) return garden;
  garden.page = value->text();
  const bool plain = std::ranges::all_of(garden.page, [](char each) { return each > ' ' && each <= '~'; });
  if (!is_web_address(garden.page) || !plain || garden.page.size() > os::GardenPolicy::kLongestPage)
    value->refuse(
        R"(must be a web address of at most 255 ASCII characters, such as "https://portal.example/")");
  const bool listed = !garden.prefixes.empty();
  for (const std::string& uri : {garden.page, settings.portal}) {
    if (const std::optional<Prefix> address = os::address_in(uri)) {
      add(*address, *value);
    } else if (is_web_address(uri) && !listed) {
      value->refuse(fmt::format("phones could not reach {}; list its addresses in portal_prefixes", uri));
    }
  }
  return garden;
}

std::string socket_path_in(const Value& value, size_t longest) {
  std::string path = value.path();
  if (path.ends_with('/')) value.refuse("must name a socket, and not a folder");
  if (path.size() > longest) value.refuse(fmt::format("{} is longer than {} bytes", path, longest));
  return path;
}

void read_places(const ConfigFile& file, Config& config) {
  if (const auto value = file.find("state_dir")) config.state_dir = value->path();
  if (const auto value = file.find("control_socket")) config.control_socket = socket_path_in(*value, 96);
}

Slots::Overrides updates_of(const ConfigFile& file, const std::string& original) {
  Config places;
  read_places(file, places);
  return Slots(places.state_dir, original).settings();
}

// What stands in for an update sets the machine up in its own way, but phones get what the update says.
ConfigFile with_updates(ConfigFile file, const Slots::Overrides& updates) {
  const auto sets_up = [](std::string_view key) { return std::ranges::count(kSetUpKeys, key) != 0; };
  if (updates.stood_in_for) {
    if (!updates.stood_in_for->empty()) file.override_in_part(*updates.stood_in_for, std::not_fn(sets_up));
    if (!updates.in_use.empty()) file.override_in_part(updates.in_use, sets_up);
  } else if (!updates.in_use.empty()) {
    file.override_with(updates.in_use, kKeys);
  }
  return file;
}

// 0 if none follows the last colon.
uint16_t port_in(std::string_view text) {
  const size_t colon = text.rfind(':');
  uint16_t port = 0;
  return colon != std::string_view::npos && parse_number(text.substr(colon + 1), port, 10) ? port : 0;
}

Endpoint endpoint_in(const Value& value, const Settings& settings) {
  const std::string text = value.text();
  const size_t colon = std::min(text.rfind(':'), text.size() - 1);
  std::string host = text.substr(0, colon);
  const bool bracketed = host.starts_with('[') && host.ends_with(']');
  if (bracketed) host = host.substr(1, host.size() - 2);
  const std::optional<Prefix> address = parse_address(host);
  const uint16_t port = port_in(text);
  const bool management = host == "management";
  if (management && !settings.management) value.refuse("needs the key management");
  if (port == 0 || !(management || (address && address->v4 != bracketed))) {
    value.refuse(
        R"(must be an address and a port, such as "127.0.0.1:9641", "[::1]:9641" or "management:9641")");
  }
  if (address && !address->v4 && (address->bytes[0] == 0xff || Ipv6{address->bytes}.link_local()))
    value.refuse("cannot be a link-local or multicast address");
  return {address, port};
}

// "::" takes the port at every address, and "0.0.0.0" at every IPv4 one.
bool collide(const Endpoint& one, const Endpoint& other) {
  const auto covers = [](const std::optional<Prefix>& wide, const std::optional<Prefix>& narrow) {
    return wide == narrow || (wide && wide->bytes == Prefix{}.bytes && (!wide->v4 || (narrow && narrow->v4)));
  };
  return one.port == other.port && (covers(one.address, other.address) || covers(other.address, one.address));
}

uint32_t checksum_of(const ConfigFile& file, const std::vector<Key>& keys) {
  const std::string text = file.meaning();
  uLong sum = crc32(0, os::bytes_of(text).data(), text.size());
  for (const Key& key : keys) sum = crc32(sum, key.data(), key.size());
  return sum;
}

// All that follows from keys_to_set(), for a Config that has their defaults.
void read_keys_to_set(const ConfigFile& file, Config& config) {
  Settings& settings = config.settings;
  read_what_phones_are_told(file, settings);
  config.open_ports = read_open_ports(file, settings);
  config.border = read_border_policy(file);
  config.border.open_ports = config.open_ports;
  settings.translates = config.border.nat;
  config.garden = read_garden_policy(file, settings);
  std::ranges::copy(config.garden.prefixes, std::back_inserter(config.border.open_prefixes));
  config.uplink_check = read_uplink_check(file);
  if (const auto value = file.find("isolate_phones")) config.isolate_phones = value->flag();
  if (const auto value = file.find("position")) {
    const std::vector<Value> degrees = value->list(2);
    if (degrees.size() != 2) value->refuse("must be a latitude and a longitude, such as [53.54, 9.98]");
    settings.position = Position::at(degrees[0].decimal(-90, 90), degrees[1].decimal(-180, 180));
  }
  if (const auto value = file.find("link_kbps")) settings.link_kbps = value->number(64, 100'000'000);
  if (const auto value = file.find("uplink_preference")) {
    if (!file.find("uplink")) value->refuse("is only for a router with an uplink");
    settings.uplink_preference = value->number(1, 255);
  }
  if (const auto value = file.find("log_movements")) config.log_movements = value->flag();
  if (const auto value = file.find("drain_ms"))
    config.drain = std::chrono::milliseconds(value->number(0, 60'000));
  config.file = std::make_shared<const ConfigFile>(file);
}

std::pair<size_t, bool> narrowness_of(const std::string& pattern) {
  const size_t fixed = std::ranges::count_if(pattern, [](char each) { return each != '*' && each != '?'; });
  return {fixed, fixed == pattern.size()};
}

// The less a pattern leaves open, the more it counts, and among equals the later.
auto rank_of(const records::SingleSetting& single) {
  return std::tuple(narrowness_of(single.pattern), single.signed_at, single.pattern);
}

// A portal's keys depend on each other.
bool is_of_portal(std::string_view key) { return key.starts_with("portal"); }

// As they are for a router of that name.
Config with_overrides(const Config& config, ConfigFile file, const records::DistrictSettings& district,
                      const std::string& name, const std::vector<std::string_view>& keys = keys_to_set()) {
  if (district.signed_at > config.signed_at) {
    file.override_in_part(
        ConfigFile::of_text("the district's settings", district.text), [keys](std::string_view key) {
          return std::ranges::count(kKeysForPhones, key) != 0 && std::ranges::count(keys, key) != 0;
        });
  }
  std::vector<records::SingleSetting> singles;
  for (const auto& [subject, single] : district.singles) {
    if (!single.value.empty() && matches(single.pattern, name) && std::ranges::count(keys, single.key) != 0 &&
        (file.find("uplink") || !single.key.starts_with("uplink")))
      singles.push_back(single);
  }
  std::ranges::sort(singles, {}, rank_of);
  for (const records::SingleSetting& single : singles) {
    file.override_in_part(
        ConfigFile::of_text(fmt::format("set --on '{}'", single.pattern), single.key + '=' + single.value),
        [own = single.key](std::string_view key) { return key == own; });
  }
  Config fresh = *config.defaults;
  read_keys_to_set(file, fresh);
  fresh.settings.name = config.settings.name;
  fresh.interfaces = config.interfaces;
  fresh.signed_at = config.signed_at;
  fresh.defaults = config.defaults;
  return fresh;
}

Config config_in(const ConfigFile& file) {
  Config config{.settings = read_settings(file),
                .named = file.find("name").has_value(),
                .interfaces = read_roles(file),
                .file = std::make_shared<const ConfigFile>(file)};
  if (const auto value = file.find("forwarding"); value && value->one_of({"bpf", "netlink"}) == 1)
    value->refuse("the \"netlink\" back end was removed in 0.5; delete this line");
  if (const auto value = file.find("hostapd_files")) {
    config.hostapd_files.clear();
    for (const Value& item : value->list(16)) config.hostapd_files.push_back(item.path());
  }
  if (const auto value = file.find("hostapd")) {
    config.hostapd.emplace();
    for (const Value& item : value->list(16))
      config.hostapd->push_back(socket_path_in(item, sizeof(sockaddr_un::sun_path) - 1));
  }
  read_places(file, config);
  if (const auto value = file.find("metrics_listen"))
    config.metrics_listen = endpoint_in(*value, config.settings);
  if (const auto value = file.find("map_listen")) {
    config.map_listen = endpoint_in(*value, config.settings);
    if (config.metrics_listen && collide(*config.metrics_listen, *config.map_listen))
      value->refuse("needs another port than metrics_listen");
  }
  if (const auto value = file.find("history_days"))
    config.history = std::chrono::days(value->number(0, 3660));
  if (const auto value = file.find("key_file")) config.key_file = value->path();
  config.checksum = checksum_of(file, config.settings.keys);
  config.defaults = std::make_shared<const Config>(config);
  read_keys_to_set(file, config);
  // No default would do: the district has no resolver, and the choice of a public one is the operator's.
  if (!config.interfaces.access.empty()) file.require("dns", R"(["9.9.9.9"])");
  return config;
}

Config read_updated(const std::string& path, const std::string& original) {
  ConfigFile own(path, original, kKeys);
  const Slots::Overrides updates = updates_of(own, original);
  try {
    Config config = config_in(with_updates(std::move(own), updates));
    config.signed_at = updates.serial;
    return config;
  } catch (const ConfigError& error) {
    if (!updates.stood_in_for) throw;
    // The router must stay in reach of the next update, but may let nobody past a portal.
    Config config = config_in(with_updates({path, original, kKeys}, {updates.in_use}));
    config.interfaces.access.clear();
    os::report_fault("settings", fmt::format("{}; this router serves no phones", error.what()));
    return config;
  }
}

}  // namespace

Config read_config(const std::string& path, const std::string& original) {
  const std::string& own = original.empty() ? path : original;
  const Config config = read_updated(path, own);
  // An edit that a power cut tore would keep the daemon from starting.
  for (const std::string& each : {path, config.key_file}) os::try_to_sync(each);
  return with_district_settings(config, saved_district_settings(Slots(config.state_dir, own).copy()));
}

// A border that lacked the keys that do fit, such as `nat`, would harm other routers' phones too.
Config with_district_settings(Config config, const records::DistrictSettings& district) {
  std::string misfit;
  const auto fits = [&](const std::vector<std::string_view>& keys) {
    try {
      config = with_overrides(config, *config.defaults->file, district, config.settings.name, keys);
      return true;
    } catch (const ConfigError& error) {
      if (misfit.empty()) misfit = error.what();
      return false;
    }
  };
  std::vector<std::string_view> unfit = keys_to_set();
  if (fits(unfit)) return config;
  std::vector<std::string_view> taken;
  const auto take = [&](std::string_view key) {
    taken.push_back(key);
    const bool fit = fits(taken);
    if (!fit) taken.pop_back();
    return fit;
  };
  // One key may make another fit.
  while (std::erase_if(unfit, take) != 0) continue;
  config.misfit = misfit;
  config.unfit_keys = unfit;
  return config;
}

bool misfit_concerns(const Config& config, std::string_view key) {
  return std::ranges::any_of(config.unfit_keys, [&](std::string_view unfit) {
    return unfit == key || (is_of_portal(unfit) && is_of_portal(key));
  });
}

bool matches(const std::string& pattern, const std::string& name) {
  return fnmatch(pattern.c_str(), name.c_str(), FNM_NOESCAPE) == 0;
}

const records::SingleSetting* overriding(const records::DistrictSettings& district,
                                         const records::SingleSetting& fresh, const std::string& name) {
  for (const auto& [subject, other] : district.singles) {
    if (other.key == fresh.key && !other.value.empty() && matches(other.pattern, name) &&
        narrowness_of(other.pattern) > narrowness_of(fresh.pattern))
      return &other;
  }
  return nullptr;
}

bool may_cut_off(std::string_view key) { return std::ranges::count(kKeysOnTrial, key) != 0; }

void check_singles(const Config& config, records::DistrictSettings district,
                   std::span<const records::SingleSetting> fresh, const std::vector<std::string>& names) try {
  ConfigFile border = *config.defaults->file;
  border.override_in_part(ConfigFile::of_text("", "uplink = 'any'\nport_blocks = false"),
                          [](std::string_view key) { return key == "uplink" || key == "port_blocks"; });
  for (records::SingleSetting single : fresh) {
    if (std::ranges::count(keys_to_set(), single.key) == 0)
      throw std::invalid_argument(fmt::format(R"("{}" {}; the keys to set are {})", single.key,
                                              std::ranges::count(kKeys, single.key) == 0
                                                  ? "is no key"
                                                  : "needs a bundle, or a change to each router's file",
                                              fmt::join(keys_to_set(), ", ")));
    single.signed_at = Duration::max();
    district.singles[single.subject()] = single;
  }
  // A pattern stands for its routers, since it is matched by itself and by wider ones. But another value may
  // hide a fresh one from it, and not from them.
  for (const records::SingleSetting& single : fresh) {
    records::DistrictSettings alone = district;
    std::erase_if(alone.singles, [&](const auto& each) {
      return !single.value.empty() && each.second.key == single.key && each.first != single.subject();
    });
    with_overrides(config, border, alone, single.pattern);
  }
  if (std::ranges::none_of(fresh, is_of_portal, &records::SingleSetting::key)) return;
  // Patterns may also meet in a router's name. One stands for all that match the same.
  std::set<std::string> patterns;
  for (const auto& [subject, single] : district.singles) {
    if (is_of_portal(single.key)) patterns.insert(single.pattern);
  }
  std::vector<std::string> all(patterns.begin(), patterns.end());
  all.insert(all.end(), names.begin(), names.end());
  std::set<std::vector<bool>> seen;
  for (const std::string& name : all) {
    if (!matches(fresh.front().pattern, name)) continue;
    std::vector<bool> matched;
    matched.reserve(patterns.size());
    for (const std::string& pattern : patterns) matched.push_back(matches(pattern, name));
    if (seen.insert(matched).second) with_overrides(config, border, district, name);
  }
} catch (const ConfigError& error) {
  throw std::invalid_argument(error.what());
}

nlohmann::json settings_in_force(const Config& config) {
  const Config& usual = *config.defaults;
  const nlohmann::json defaults{{"lease_s", usual.settings.lease / 1s},
                                {"isolate_phones", usual.isolate_phones},
                                {"log_movements", usual.log_movements},
                                {"drain_ms", usual.drain / 1ms},
                                {"link_kbps", usual.settings.link_kbps},
                                {"nat", usual.border.nat},
                                {"uplink_preference", usual.settings.uplink_preference},
                                {"uplink_check", "gateway"},
                                {"uplink_interval_ms", usual.uplink_check.interval / 1ms}};
  nlohmann::json all;
  for (const std::string_view each : kKeys) {
    const std::string key(each);
    if (const std::optional<Value> value = config.file->find(each)) {
      all[key] = {{"value", value->json()}, {"from", value->origin()}};
    } else if (defaults.contains(key) && (!config.interfaces.uplink.empty() || !key.starts_with("uplink"))) {
      all[key] = {{"value", defaults.at(key)}, {"from", "the default"}};
    }
  }
  return all;
}

nlohmann::json uplink_settings_of(const Config& config) {
  const nlohmann::json all = settings_in_force(config);
  nlohmann::json values;
  for (const char* key : {"uplink", "nat", "uplink_check", "uplink_interval_ms"})
    values[key] = all.at(key).at("value");
  return values;
}

UpdateSettings read_settings_for_update(const std::string& path) {
  check_keys_of_update(path);
  // It has every key that another may depend on, and addresses that no district uses.
  ConfigFile router = ConfigFile::of_text("a router's own settings", R"(
    pool = "198.18.0.0/30"
    ipv6 = "2001:2::/62"
    management = "2001:2:0:ffff::/64"
    dns = []
    portal_prefixes = ["198.18.0.1"]
    mesh = ["its-own-mesh"]
    authentication = false)");
  router.override_with(path, kKeys);
  config_in(router);
  return {read_saved_text(path), ConfigFile(path, path, kKeys).text_of(kKeysForPhones)};
}

Config with_former_resolvers(Config config, std::vector<Prefix> former) {
  const bool resolves = gateway_resolves(config.settings);
  config.settings.former_resolvers = std::move(former);
  if (!resolves && gateway_resolves(config.settings)) config.open_ports.push_back(53);
  config.border.open_ports = config.open_ports;
  return config;
}

Config read_paths(const std::string& path, const std::string& original) {
  Config config;
  read_places(ConfigFile(path, original, kKeys), config);
  return config;
}

Config read_outline(const std::string& path, const std::string& original, const std::vector<Key>& keys) {
  ConfigFile own(path, original, kKeys);
  const Slots::Overrides updates = updates_of(own, original);
  const ConfigFile file = with_updates(std::move(own), updates);
  Config config{.settings = {.pool = read_pool(file)}};
  read_places(file, config);
  if (const auto value = file.find("metrics_listen"))
    config.metrics_listen = {.port = port_in(value->text())};
  if (const auto value = file.find("map_listen")) config.map_listen = {.port = port_in(value->text())};
  if (const auto value = file.find("key_file")) config.key_file = value->path();
  config.checksum = checksum_of(file, keys);
  return config;
}

std::vector<std::string> overridden_in(const Config& config) { return config.file->overridden(); }

std::vector<std::string> warnings_about(const Config& config) {
  std::vector<std::string> warnings = overridden_in(config);
  if (!config.misfit.empty()) warnings.push_back(config.misfit + "; this router serves no phones");
  for (const Prefix& hosts : config.border.open_prefixes) {
    if (is_among_phones(hosts, config.settings.pool))
      warnings.push_back(fmt::format(
          "open_prefixes: {} is among the phones' own addresses, so they cannot reach it", to_string(hosts)));
  }
  const std::string& access = config.interfaces.access;
  if (access.empty()) return warnings;
  if (has_scheme(config.settings.portal, "http://"))
    warnings.emplace_back("portal: phones ignore an API that is not HTTPS, as RFC 8908 has them do");
  if (config.settings.dns.empty() && config.settings.dns6.empty())
    warnings.emplace_back("dns is empty, so phones cannot look up names");
  if (if_nametoindex(access.c_str()) == 0)
    warnings.push_back(fmt::format("access: there is no interface {}, so no phone is served yet", access));
  return warnings;
}

std::optional<std::string_view> needs_restart(const Config& old, const Config& fresh) {
  if (old.settings.name != fresh.settings.name && (old.named || fresh.named)) return "name";
  if (old.settings.management != fresh.settings.management) return "management";
  if (old.settings.pool.ipv4 != fresh.settings.pool.ipv4) return "pool";
  if (old.settings.pool.ipv6 != fresh.settings.pool.ipv6) return "ipv6";
  if (old.settings.routes != fresh.settings.routes) return "routes";
  if (old.interfaces.mesh != fresh.interfaces.mesh) return "mesh";
  if (old.interfaces.access != fresh.interfaces.access) return "access";
  if (old.interfaces.uplink != fresh.interfaces.uplink) return "uplink";
  if (old.state_dir != fresh.state_dir) return "state_dir";
  if (old.control_socket != fresh.control_socket) return "control_socket";
  if (old.metrics_listen != fresh.metrics_listen) return "metrics_listen";
  if (old.map_listen != fresh.map_listen) return "map_listen";
  if (old.border.port_blocks != fresh.border.port_blocks) return "port_blocks";
  if (old.history != fresh.history) return "history_days";
  return std::nullopt;
}

}  // namespace tidemesh::shell
