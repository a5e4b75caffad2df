"""A phone played by the kernel. Its interface is wlan0."""

import re
import socket
import time
from pathlib import Path

from .node import Node
from .packets import Capture, arp_request, init_reboot, octets, udp_packet
from .router import GATEWAY, GATEWAY_MAC, Router
from .waiting import wait_for

UDHCPC_SCRIPT = """#!/bin/sh -e
[ "$1" = bound ] || exit 0
ip -4 address flush dev "$interface"
ip address add "$ip/$mask" dev "$interface"
ip route replace default via "$router" dev "$interface" onlink
echo "bound $ip"
"""


class Phone(Node):
    def __init__(self, name: str, folder: Path, air: Node, mac: str) -> None:
        super().__init__(name, folder)
        self.mac = mac
        self.address = ""  # set by lease()
        self._air = air  # holds a bridge for each router and a port for each phone, under their names

    def associate(self, router: Router) -> None:
        """Sends nothing. Access points isolate their stations, so phones talk through the router."""
        self._air.run("ip -batch -", stdin=f"link set dev {self.name} master {router.name}\n"
                                           f"link set dev {self.name} type bridge_slave isolated on\n")

    def leave(self) -> None:
        """Silently: neither the phone's kernel nor the router sees a change of carrier."""
        self._air.run(f"ip link set dev {self.name} nomaster")

    def roam(self, router: Router, dark_s: float = 0.03) -> None:
        """As real phones do it: no DHCP, no word to the old router, and one ARP request to the gateway."""
        self.leave()
        time.sleep(dark_s)
        self.associate(router)
        if self.address:
            self.ask_for_gateway()

    def ask_for_gateway(self) -> None:
        kind, request = arp_request(self.mac, self.address, GATEWAY)
        with self.socket(socket.AF_PACKET, socket.SOCK_DGRAM) as link:
            link.sendto(request, ("wlan0", kind, 0, 0, octets(GATEWAY_MAC)))

    def pin_gateway(self) -> None:
        """Its kernel then never asks for it."""
        self.run(f"ip neighbour replace {GATEWAY} lladdr {GATEWAY_MAC} dev wlan0 nud permanent")

    def send_layer_2_update(self) -> None:
        """A real access point does so in the name of each phone that associates."""
        with self.socket(socket.AF_PACKET, socket.SOCK_RAW) as link:
            link.sendto(b"\xff" * 6 + octets(self.mac) + bytes.fromhex("0006 0001af 810102"), ("wlan0", 0))

    def claim(self, address: str, router: Router) -> None:
        """Gets a chosen address as a phone from across a split does: by naming it."""
        self.address = address
        Capture(self).send(GATEWAY_MAC, self.mac, *init_reboot(self.mac, address))
        wait_for(f"{router.name} to grant {address}", lambda: (address, self.mac) in [
            (held["address"], held["phone"]) for held in router.ctl("leases")])

    def lease(self, renew: bool = False, wish: str = "") -> str:
        """Gets an address with udhcpc, which then exits unless it is to renew the lease."""
        script = self.write("udhcpc.sh", UDHCPC_SCRIPT, 0o700)
        client = self.spawn("udhcpc", "busybox", "udhcpc", "-i", "wlan0", "-s", script, "-t", 30, "-T", 1,
                            "-fn" if renew else "-fnq", *["-r", wish] * bool(wish))
        bound = wait_for(f"a lease for {self.name}",
                         lambda: re.findall(r"^bound (\S+)\n", client.output(), re.M))
        if not renew:
            client.wait()
        self.address = str(bound[0])
        return self.address

    def address6(self) -> str:
        """Waits for the kernel to make one from a router advertisement."""
        found = wait_for(f"an IPv6 address for {self.name}", lambda: re.findall(
            r"inet6 (\S+)/", self.run("ip -6 address show dev wlan0 scope global -tentative")))
        return str(found[0])

    def send_udp(self, source: str, destination: str, payload: bytes, port: int = 9, ttl: int = 64) -> None:
        """One hand-made packet, through the gateway."""
        Capture(self).send(GATEWAY_MAC, self.mac, *udp_packet(source, destination, payload, port, ttl))
