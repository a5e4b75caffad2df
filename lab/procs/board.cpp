#include "procs/board.hpp"

#include <sys/socket.h>

namespace tidemesh::lab::procs {
namespace {

// The wire's subnet is the one after the internet host's. It holds the provider's gateway, and then this
// router.
void join_internet(Network& network, int wire, const Prefix& host, uint8_t subnet_length) {
  const size_t size = host.length / 8;
  Prefix gateway = host;
  gateway.bytes[(subnet_length - 1) / 8] += 0x80 >> (subnet_length - 1) % 8;
  Prefix own = gateway;
  ++own.bytes[size - 1];
  own.length = subnet_length;
  network.add_address(wire, own);
  network.add_neighbour(wire, gateway, kInternetMac);
  network.add_route({.v4 = host.v4}, wire, Bytes(gateway.bytes).first(size));
}

}  // namespace

Board::Board(const Site& site) {
  // A new namespace copies the machine's IPv4 settings, and probes enter the mesh at any radio.
  for (const std::string scope : {"all", "default"})
    network.set_sysctl("ipv4/conf/" + scope + "/rp_filter", "0");
  taps = {network.add_tap(kRadioName, radio_mac(site.router)), network.add_tap(kAccessName, kGatewayMac),
          site.uplink ? network.add_tap(kWireName, wire_mac(site.router)) : Tap{}};
  hostapd = bind_unix(site.hostapd(), SOCK_DGRAM);
  if (!site.uplink) return;
  join_internet(network, tap(Port::wire).index, Prefix::of(kInternetIpv4, 32), 25);
  if (site.settings.pool.ipv6)
    join_internet(network, tap(Port::wire).index, Prefix::of(kInternetIpv6, 128), 64);
}

}  // namespace tidemesh::lab::procs
