"""What a phone cannot do. An honest packet follows each refused one, to show that the way was open."""

import json
import re
import select
import socket
import struct
from dataclasses import dataclass
from pathlib import Path

import pytest

from rig import GATEWAY, GATEWAY_MAC, Capture, Network, Phone, Router, wait_for
from rig.packets import ARP, octets, udp_packet

BROADCAST = "ff:ff:ff:ff:ff:ff"
BRIDGE_GROUP = "01:80:c2:00:00:03"  # a bridge hands these frames to the port itself


@dataclass
class Cafe:
    router: Router
    neighbour: Router
    guest: Phone
    other: Phone  # at the same router, on another port of its bridge

    def assert_only_honest_packets_pass(self, view: Capture) -> None:
        self.deliver(view, self.guest.address, self.other.address)
        assert not view.received(b"refuse")

    def deliver(self, view: Capture, source: str, destination: str) -> None:
        """Delivery may take two tries: a phone that has sent from another address has left its own."""
        def arrived() -> bool:
            self.guest.send_udp(source, destination, b"honest " + source.encode())
            return bool(view.received(b"honest " + source.encode()))

        wait_for(f"an honest packet from {source}", arrived)

    def count(self, name: str) -> int:
        return int(self.router.ctl("status")["counters"][name])


@pytest.fixture
def cafe(net: Network) -> Cafe:
    router, neighbour = net.line(2, ipv6="2001:db8::/46")
    net.start(router, neighbour)
    # This port joins the bridge while the daemon runs, as a second radio would.
    other = Phone("other", net.folder / "other", net.air, "02:00:00:00:02:01")
    net.nodes.append(other)
    net.wire(other, "wlan0", router, "wlan1", other.mac)
    router.run("ip link set wlan1 master br-guest")
    guest = net.phone("guest", router)
    guest.lease()
    other.lease()
    guest.wait_to_ping(other.address)
    return Cafe(router, neighbour, guest, other)


def test_a_phone_sends_only_from_its_own_addresses(cafe: Cafe) -> None:
    guest, other = cafe.guest, cafe.other
    own6, other6 = guest.address6(), other.address6()
    view = Capture(other)
    for source in [other.address, GATEWAY, "192.0.2.1"]:
        guest.send_udp(source, other.address, b"refuse")
    for source in [other6, "2001:db8:ffff::1"]:
        guest.send_udp(source, other6, b"refuse")
    cafe.deliver(view, own6, other6)
    cafe.assert_only_honest_packets_pass(view)
    assert cafe.count("guard_wrong_source") >= 5
    assert guest.pings(other.address), "the true holder lost its address"


def test_a_phone_cannot_answer_for_the_router(cafe: Cafe) -> None:
    guest, other = cafe.guest, cafe.other
    view, air = Capture(other), Capture(guest)
    claim = struct.pack("!HHBBH6s4s6s4s", 1, 0x0800, 6, 4, 2, octets(guest.mac), socket.inet_aton(GATEWAY),
                        octets(other.mac), socket.inet_aton(other.address))
    for to_mac in [BROADCAST, other.mac, GATEWAY_MAC]:
        air.send(to_mac, guest.mac, ARP, claim + b"refuse")
        air.send(to_mac, guest.mac, *udp_packet(guest.address, "255.255.255.255", b"refuse", port=68))
        air.send(to_mac, guest.mac, *udp_packet(guest.address, other.address, b"refuse", port=68))
        air.send(to_mac, guest.mac, *udp_packet(guest.address6(), other.address6(), b"refuse", port=546))
        air.send(to_mac, guest.mac, *udp_packet("fe80::1", "ff02::1", b"refuse", ttl=255))
    cafe.assert_only_honest_packets_pass(view)


def test_a_phone_cannot_speak_the_mesh_protocol(cafe: Cafe) -> None:
    def delivered() -> int:
        counts = cafe.router.run("cat /proc/net/dev_snmp6/br-guest")
        return int(re.findall(r"Ip6InReceives\s+(\d+)", counts)[-1])

    guest, before = cafe.guest, delivered()
    air, mesh = Capture(guest), Capture(cafe.neighbour, "to-r0")
    for to_mac, destination in [("33:33:00:01:00:06", "ff02::1:6"), (GATEWAY_MAC, "fe80::1")]:
        air.send(to_mac, guest.mac, *udp_packet("fe80::99", destination, b"\x2a\x02\0\0refuse", 6696, ttl=1))
    cafe.assert_only_honest_packets_pass(Capture(cafe.other))
    assert delivered() == before and not mesh.received(b"refuse")
    assert guest.pings("2001:db8:0:1::1") and delivered() > before


def test_a_phone_reaches_only_the_open_ports_of_any_router(cafe: Cafe) -> None:
    guest, router, neighbour = cafe.other, cafe.router, cafe.neighbour  # the phone that is wired to a port
    # The neighbour becomes an uplink, so that the default route leads to its own address.
    neighbour.stop()
    neighbour.run("ip -batch -", stdin="link add wan0 up type veth peer name wan1\nlink set wan1 up\n"
                                       "address add 198.51.100.1/24 dev wan0\nroute add default dev wan0\n")
    neighbour.start(uplink="wan0", open_ports=[8080])
    router.run("ip address add 192.0.2.1/32 dev lo")
    router.reload(open_ports=[8080])
    wired = Capture(cafe.other)  # the air is a bridge too, and would keep such frames

    for node, address in [(router, GATEWAY), (router, "2001:db8:0:1::1"), (router, "192.0.2.1"),
                          (neighbour, "198.51.100.1"), (neighbour, "198.51.100.255")]:
        family = socket.AF_INET6 if ":" in address else socket.AF_INET
        source = guest.address6() if ":" in address else guest.address
        with node.socket(family, socket.SOCK_DGRAM) as closed, node.socket(family, socket.SOCK_DGRAM) as opened:
            closed.bind(("", 22))
            opened.bind(("", 8080))

            def knock() -> bool:
                guest.send_udp(source, address, b"refuse", port=22)
                wired.send(BRIDGE_GROUP, guest.mac, *udp_packet(source, address, b"refuse", port=22))
                guest.send_udp(source, address, b"honest", port=8080)
                return bool(select.select([opened], [], [], 0.2)[0])

            wait_for(f"the open port of {address}", knock)
            assert not select.select([closed], [], [], 0)[0], f"a phone reached port 22 of {address}"
    assert guest.pings(GATEWAY) and not guest.pings("192.0.2.1")


def test_the_kernel_answers_nothing_that_is_the_daemons(cafe: Cafe) -> None:
    guest = cafe.guest
    assert guest.pings(GATEWAY)
    cafe.router.kill()
    view = Capture(guest)
    guest.ask_for_gateway()
    guest.send_udp(guest.address, GATEWAY, b"renew", port=67)
    assert guest.pings(GATEWAY)
    assert [frame.icmp_type for frame in view.received()] == [0]


@pytest.mark.parametrize("access", ["br-guest", "wlan0"])
def test_hostapd_gets_the_key_handshake_and_other_protocols_are_counted(net: Network, access: str) -> None:
    eapol, experimental = 0x888E, 0x88B5
    router, neighbour = net.line(2)
    if access == "wlan0":
        router.run("ip link set wlan0 nomaster")
    router.configure(access=access)
    net.start(router, neighbour)
    phone = net.phone("phone", router)
    bssid = json.loads(router.run("ip -json link show wlan0"))[0]["address"]
    with (router.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(eapol)) as hostapd,
          router.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(experimental)) as other):
        for kind in [experimental, eapol]:
            Capture(phone).send(bssid, phone.mac, kind, b"message 2 of 4")
        hostapd.settimeout(10)
        assert hostapd.recv(100) == b"message 2 of 4"
        wait_for("the drop to be counted", lambda: int(router.ctl("status")["counters"]["guard_not_ip"]) == 1)
        assert not select.select([other], [], [], 0)[0]


def test_one_station_cannot_flood_the_daemon(cafe: Cafe) -> None:
    air = Capture(cafe.guest)
    for _ in range(10000):
        air.send(BROADCAST, cafe.guest.mac, ARP, bytes(28))
    assert cafe.count("guard_over_rate") > 0
    address = cafe.other.address
    assert cafe.other.lease() == address


def test_the_log_starts_with_the_daemons_own_words(cafe: Cafe) -> None:
    assert "libbpf" not in cafe.router.daemon.output()


def test_the_daemon_keeps_three_capabilities_and_a_private_socket(cafe: Cafe) -> None:
    dac_override_net_admin_and_bpf = 1 << 1 | 1 << 12 | 1 << 39
    threads = list(Path(f"/proc/{cafe.router.daemon.pid}/task").glob("*/status"))
    # The loop, the log, the store, netlink, the small files and the hold.
    # Those for interfaces and for the copy of the table start on need.
    assert 6 <= len(threads) <= 8
    for thread in threads:
        for mask in re.findall(r"^Cap(?:Prm|Eff):\s+(\w+)", thread.read_text(), re.M):
            assert int(mask, 16) == dac_override_net_admin_and_bpf
    assert cafe.router.run("stat -c %a /run/tidemesh/control") == "600\n"
