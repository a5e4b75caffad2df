#include "daemon/set_up_check.hpp"

#include <fmt/ranges.h>

#include "linux/hostapd.hpp"
#include "linux/hostapd_files.hpp"
#include "linux/io/nft.hpp"
#include "linux/kernel/access_ports.hpp"

namespace tidemesh::shell {

void refuse_bad_set_up(const Config& config) {
  os::Netlink netlink;
  const os::Surroundings found = os::read_surroundings(netlink, config.settings.pool, config.interfaces);
  if (!found.faults.empty()) throw ConfigError(fmt::format("{}", fmt::join(found.faults, "\n")));
  if (!found.idle_garden.empty()) os::log("warning: {}", found.idle_garden);
  // Only root may ask the kernel whether it would take a table.
  if (config.interfaces.uplink.empty() || geteuid() != 0) return;
  try {
    os::rehearse_firewall(
        os::firewall_chains(config.settings, config.interfaces.uplink, config.border, found));
  } catch (const std::system_error& error) {
    throw ConfigError(error.what());
  }
}

std::string refusal_of_radios(const Config& config) {
  os::Netlink netlink;
  const std::vector<os::Link> links = os::read_links(netlink);
  std::vector<std::string> sockets;
  if (const os::Link* access = os::find_link(links, config.interfaces.access)) {
    sockets.push_back(os::usual_socket_of(access->name));
    for (const os::Link& port : os::find_access_ports(netlink, links, *access).ports)
      sockets.push_back(os::usual_socket_of(port.name));
  }
  for (const std::string& socket : config.hostapd.value_or(sockets)) {
    if (!os::Hostapd::listens_at(socket)) continue;
    const std::string fault = os::isolation_of(os::interface_of(socket), config.hostapd_files).fault;
    if (!fault.empty()) return fault + ", so its stations would be thrown off";
  }
  return {};
}

}  // namespace tidemesh::shell
