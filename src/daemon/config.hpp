#pragma once

#include <nlohmann/json_fwd.hpp>
#include <stdexcept>

#include "border/uplink.hpp"
#include "core/settings.hpp"
#include "linux/garden_policy.hpp"
#include "linux/kernel/interfaces.hpp"
#include "records/district_settings.hpp"

namespace tidemesh::shell {

class ConfigFile;

struct Endpoint {
  std::optional<Prefix> address;  // none for the management address
  uint16_t port = 0;
  bool operator==(const Endpoint&) const = default;
};

// docs/configuration.md explains each.
struct Config {
  Settings settings;
  bool named = false;  // by the file, and not after the host
  os::Roles interfaces;
  uint32_t checksum = 0;  // of the file and the keys, as they were read
  std::vector<uint16_t> open_ports;
  os::BorderPolicy border;
  os::GardenPolicy garden;
  std::optional<std::vector<std::string>> hostapd;
  // Debian's, and then OpenWrt's.
  std::vector<std::string> hostapd_files{"/etc/hostapd/*.conf", "/var/run/hostapd-*.conf"};
  os::UplinkCheck uplink_check;
  std::string state_dir = "/var/lib/tidemesh";
  std::string control_socket = "/run/tidemesh/control";
  // Gives Prometheus the figures that alerts.yml needs. Off because it opens a port with no login; turn it on
  // where a server collects them. Its cost was not measured (journal/switches.md).
  std::optional<Endpoint> metrics_listen;
  // Gives a live map of the district. Off because it opens a port with no login, and its surveys take 1%
  // of each link; turn it on at the operator's own router (journal/operator.md).
  std::optional<Endpoint> map_listen;
  bool isolate_phones = true;
  // Says who had an address at a time. Off because that is personal data, and writes a reckoned 2.7 MB a day
  // or more; turn it on at one router with a real disk if complaints must be answered (journal/operator.md).
  std::optional<std::chrono::days> history;  // none: nothing is recorded, and nothing removed
  // Logs each lease and move. Off because the log then shows where people walk; turn it on while tracing a
  // fault. Its cost was not measured (journal/switches.md).
  bool log_movements = false;
  Duration drain = kUsualDrain;
  std::string key_file;  // empty with no authentication

  std::shared_ptr<const ConfigFile> file;  // as it was read, with its overrides
  // This one before the keys that the district may set were read, and so before the district's overrides.
  std::shared_ptr<const Config> defaults;
  Duration signed_at{};                      // the update whose settings are in the file
  std::string misfit;                        // why this router cannot obey the district
  std::vector<std::string_view> unfit_keys;  // which then have the values that they would have without it
};

// Its text is "FILE:LINE: cause".
struct ConfigError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// If the file is a copy, its relative paths start from beside the `original`. The settings of the update
// in use override it, and then the district's as they were last saved.
Config read_config(const std::string& path, const std::string& original = {});

// In place of any others of the district's. This reads no file.
Config with_district_settings(Config config, const records::DistrictSettings& district);

bool misfit_concerns(const Config& config, std::string_view key);

// As a shell's wildcards do.
bool matches(const std::string& pattern, const std::string& name);
// A setting that would count before the fresh one at a router of that name, or null.
const records::SingleSetting* overriding(const records::DistrictSettings& district,
                                         const records::SingleSetting& fresh, const std::string& name);
bool may_cut_off(std::string_view key);
// Throws std::invalid_argument if a router with this one's file could not obey the district, whose settings
// lack the fresh ones so far. `names` are those of the known routers.
void check_singles(const Config& config, records::DistrictSettings district,
                   std::span<const records::SingleSetting> fresh, const std::vector<std::string>& names);
// For each key, its "value" and where that is "from".
nlohmann::json settings_in_force(const Config& config);

// Those that an update may change and that decide whether the uplink works.
nlohmann::json uplink_settings_of(const Config& config);

// What the guards go by: these resolvers are open too.
Config with_former_resolvers(Config config, std::vector<Prefix> former);

// Only `state_dir`, and `control_socket`, beside which a daemon records what it has set up.
Config read_paths(const std::string& path, const std::string& original);

// The same two, whatever other keys the file has. Nothing if it cannot be read.
std::optional<Config> places_in(const std::string& path);

struct UpdateSettings {
  std::string all;
  std::string for_phones;
};
// Throws if no router would take them.
UpdateSettings read_settings_for_update(const std::string& path);

// Only the pools, the paths, the ports and the checksum with those keys, which a change is compared with. The
// rest may be settings that an earlier release took and this one refuses.
Config read_outline(const std::string& path, const std::string& original, const std::vector<Key>& keys);

// What is allowed but is most likely a mistake, on this machine as it is now.
std::vector<std::string> warnings_about(const Config& config);

// A sentence for each key whose value in the router's own file is not used.
std::vector<std::string> overridden_in(const Config& config);

// The first key that differs and cannot be reloaded.
std::optional<std::string_view> needs_restart(const Config& old, const Config& fresh);

}  // namespace tidemesh::shell
