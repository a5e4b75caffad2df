#pragma once

#include <stdexcept>

#include "core/settings.hpp"
#include "linux/kernel/interfaces.hpp"
#include "linux/uplink.hpp"

namespace tidemesh::shell {

enum class BackEnd : uint8_t { bpf, netlink };

struct Endpoint {
  std::optional<Prefix> address;  // none for the management address
  uint16_t port = 0;
  bool operator==(const Endpoint&) const = default;
};

// docs/configuration.md explains each.
struct Config {
  Settings settings;
  os::Roles interfaces;
  BackEnd forwarding{};
  std::vector<uint16_t> open_ports;
  std::vector<Prefix> open_prefixes;
  std::optional<std::vector<std::string>> hostapd;
  os::UplinkCheck uplink_check;
  std::string state_dir = "/var/lib/tidemesh";
  std::string control_socket = "/run/tidemesh/control";
  std::optional<Endpoint> metrics_listen;
  std::optional<Endpoint> map_listen;
  bool isolate_phones = false;
  std::chrono::days history{};  // none by default
  bool log_movements = false;
  Duration drain = kUsualDrain;
};

// Its text is "FILE:LINE: cause".
struct ConfigError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// If the file is a copy, its relative paths start from beside the `original`.
Config read_config(const std::string& path, const std::string& original = {});

// What is allowed but is most likely a mistake, on this machine as it is now.
std::vector<std::string> warnings_about(const Config& config);

// The first key that differs and cannot be reloaded.
std::optional<std::string_view> needs_restart(const Config& old, const Config& fresh);

}  // namespace tidemesh::shell
