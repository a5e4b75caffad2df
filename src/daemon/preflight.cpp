#include "daemon/preflight.hpp"

#include <netinet/in.h>

#include <filesystem>

#include "admin/terms.hpp"
#include "commands/diagnosis.hpp"
#include "commands/signed_orders.hpp"
#include "daemon/set_up_check.hpp"
#include "linux/io/faults.hpp"
#include "linux/io/process.hpp"
#include "linux/io/room.hpp"
#include "linux/io/stream_server.hpp"
#include "linux/mesh_socket.hpp"
#include "upgrade/releases.hpp"
#include "upgrade/service.hpp"
#include "upgrade/slots.hpp"

namespace tidemesh::shell {
namespace {

std::optional<Service> service_at(const std::string& control_socket) try {
  return find_service(control_socket);
} catch (const std::runtime_error&) {
  return std::nullopt;
}

// The daemon that runs with those settings, if any runs at all.
std::optional<Service> service_of(const Config& config, std::string_view if_changed) {
  std::optional<Service> service = service_at(config.control_socket);
  if (service && service->status.at("settings_checksum") != config.checksum)
    throw ConfigError(std::string(if_changed));
  try {
    if (!service) os::bind_babel_port();
  } catch (const std::runtime_error&) {
    throw ConfigError("a daemon runs, but not with these settings: none answers at " + config.control_socket);
  }
  return service;
}

std::vector<Endpoint> endpoints_of(const Config& config) {
  std::vector<Endpoint> endpoints;
  for (const std::optional<Endpoint>& at : {config.metrics_listen, config.map_listen}) {
    if (at) endpoints.push_back(*at);
  }
  return endpoints;
}

// A port may be taken by the daemon that these settings are for, so `is_ours` has the last word on that.
void refuse_unusable_ports(const Config& config, const std::function<bool(uint16_t)>& is_ours) {
  for (const Endpoint& at : endpoints_of(config)) {
    try {
      // Any address of the management prefix shows a program that listens at all of them.
      os::listen_at_port(at.address ? *at.address : *config.settings.management, at.port);
    } catch (const std::system_error& error) {
      if (error.code().value() != EADDRINUSE || !is_ours(at.port))
        throw ConfigError(fmt::format("the daemon could not start: {}", error.what()));
    }
  }
}

void refuse_beyond_rights(const Service& service, const Config& config, const std::string& path,
                          const std::function<bool(uint16_t)>& is_ours) {
  const AsService confined(service.process);
  // A draft may be anywhere.
  if (confined.sees(path)) confined.require_readable(path);
  if (!config.key_file.empty()) confined.require_readable(config.key_file);
  confined.require_writable(os::folder_of(config.control_socket));
  // A disk that has turned read-only must not stand in the way of a reload.
  if (std::filesystem::absolute(config.state_dir) != service.status.value("state_dir", config.state_dir))
    confined.require_writable(config.state_dir);
  refuse_unusable_ports(config, is_ours);
}

// With no daemon to look at, its rights are those of packaging/tidemesh.service, unless a drop-in adds some.
void warn_of_unit(const Config& config, const std::string& path) {
  const auto warn = [&](std::string_view key, std::string_view need) {
    os::log("{}: warning: {}: under systemd, this needs a drop-in with {}", path, key, need);
  };
  const auto under = [](const std::string& place, std::initializer_list<std::string_view> folders) {
    const std::string real = std::filesystem::weakly_canonical(place).string() + '/';
    return std::ranges::any_of(folders, [&](std::string_view folder) { return real.starts_with(folder); });
  };
  if (!config.key_file.empty() && under(config.key_file, {"/home/", "/root/", "/tmp/", "/var/tmp/"}))
    warn("key_file", "ProtectHome=read-only and BindReadOnlyPaths=" + config.key_file);
  if (!under(config.state_dir, {"/var/lib/tidemesh/"}))
    warn("state_dir", "ReadWritePaths=" + config.state_dir);
  if (!under(config.control_socket, {"/run/tidemesh/", "/var/lib/tidemesh/"}))
    warn("control_socket", "ReadWritePaths=" + os::folder_of(config.control_socket));
  for (const Endpoint& at : endpoints_of(config)) {
    if (at.port < IPPORT_RESERVED)
      warn(fmt::format("port {}", at.port), "CapabilityBoundingSet=CAP_NET_BIND_SERVICE");
  }
}

// A start lets this pass, as a fault: a router that stayed down would be out of its operator's reach.
void require_operator_key(const Settings& settings, const std::string& path) {
  if (distrusts_routers(settings) && !settings.operator_key)
    throw ConfigError(fmt::format("{}: with no operator's key, {}; {}", path, kAnyBorder, kLacksOperatorKey));
}

// A phone's addresses stay valid only if the new pools begin where the old ones did, and are no smaller.
void refuse_lost_addresses(const Config& held, const Config& fresh) {
  const auto refuse = [](std::string_view key, const Prefix& prefix) {
    throw ConfigError(
        fmt::format("phones would lose their addresses: {} must begin where {} does, and be no smaller", key,
                    to_string(prefix)));
  };
  const Pool& before = held.settings.pool;
  const Pool& after = fresh.settings.pool;
  if (after.ipv4.bytes != before.ipv4.bytes || after.ipv4.length > before.ipv4.length)
    refuse("pool", before.ipv4);
  if (before.ipv6 && !(after.ipv6 && after.ipv6->bytes == before.ipv6->bytes)) refuse("ipv6", *before.ipv6);
  if (held.state_dir != fresh.state_dir)
    throw ConfigError("phones would lose their addresses: state_dir has changed");
}

}  // namespace

Config read_and_warn(const std::string& path, const std::string& original) {
  Config config = read_config(path, original);
  refuse_bad_set_up(config);
  const Slots::Overrides updates = Slots(config.state_dir, original).settings();
  for (const std::string& update : {updates.in_use, updates.stood_in_for.value_or("")}) {
    if (!update.empty()) os::log("the keys in {} override those in {}", update, original);
  }
  for (const std::string& warning : warnings_about(config)) os::log("{}: warning: {}", original, warning);
  return config;
}

void check_settings(const std::string& path) {
  const Config config = read_and_warn(path, path);
  require_operator_key(config.settings, path);
  // The router still carries the mesh, so this stops no start.
  if (const std::string refusal = refusal_of_radios(config); !refusal.empty())
    os::log("warning: {}", refusal);
  std::optional<Service> service = service_at(config.control_socket);
  if (!service) service = service_at(Config().control_socket);
  if (service && service->process != 0) {
    refuse_beyond_rights(*service, config, path, [](uint16_t) { return true; });
  } else if (access("/run/systemd/system", F_OK) == 0) {
    warn_of_unit(config, path);
  }
}

void check_restart(const Hold& hold, const Settings& running) {
  Config config = read_config(hold.settings(), hold.installed_settings());
  refuse_bad_set_up(config);
  config.settings.mac_algorithm = running.mac_algorithm;  // which a reload may have changed
  if (admin::terms_of(config.settings) != admin::terms_of(running))
    throw ConfigError("its file has other pools or routes than it runs with");
}

bool may_switch(const Hold& hold) try {
  read_config(hold.settings(), hold.installed_settings());
  return true;
} catch (const std::runtime_error& error) {
  os::report_fault("switch", fmt::format("this router has not switched, since it could not start again: {}",
                                         error.what()));
  return false;
}

void begin_hold(const Hold& hold) {
  const std::string& path = hold.installed_settings();
  if (hold.held())
    throw ConfigError("this router is held already; install the change and run --stage, or run --release");
  const Config config = read_config(hold.settings(), path);
  // The copy would outlast a failure, and the switch would count as a crash.
  if (Slots(config.state_dir).has_trial())
    throw ConfigError("an update is on trial here; run --hold once `tidemeshctl update` shows its verdict");
  const std::optional<Service> service = service_of(
      config,
      path + " or its key file has changed since the daemon read it; put the old one back, or reload");
  std::string program = hold.program().empty() ? Hold::kSelf : hold.program();
  // That can be read even if a package has since taken its place.
  if (service && service->process != 0) program = fmt::format("/proc/{}/exe", service->process);
  os::with_room(config.state_dir, [&] { hold.begin(config.state_dir, program); });
}

void stage_change(const Hold& hold, const std::string& label) {
  const std::string& path = hold.installed_settings();
  check_label(label);
  if (!hold.held()) throw ConfigError("this router is not held; run --hold before you install a change");
  refuse_switch_from(os::run({hold.program(), "--version"}, Hold::kLongestCheck).complaint);
  const std::string text = os::read_text_if_there(path);
  const Config fresh = read_and_warn(path, path);
  require_operator_key(fresh.settings, path);
  if (const std::string refusal = refusal_of_radios(fresh); !refusal.empty()) throw ConfigError(refusal);
  if (!fresh.misfit.empty()) throw ConfigError(fresh.misfit + "; this router would serve no phones");
  if (os::read_text(path) != text) throw ConfigError(path + " changed while it was being checked");

  const Config held = read_outline(hold.held_settings(), path, fresh.settings.keys);
  refuse_lost_addresses(held, fresh);
  if (held.key_file != fresh.key_file)
    throw ConfigError("keys change only by a reload, so key_file and authentication must stay as they were");
  const std::optional<Service> service =
      service_of(held, "keys change only by a reload, and the key file has changed since the daemon read it");
  const auto is_ours = [ours = endpoints_of(held)](uint16_t port) {
    return std::ranges::count(ours, port, &Endpoint::port) != 0;
  };
  service && service->process != 0 ? refuse_beyond_rights(*service, fresh, path, is_ours)
                                   : refuse_unusable_ports(fresh, is_ours);
  os::with_room(fresh.state_dir, [&] {
    hold.stage(fresh.state_dir, {label, admin::terms_of(fresh.settings)}, text);
  });
}

}  // namespace tidemesh::shell
