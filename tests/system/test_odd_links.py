"""Radios that cannot send, and links whose addresses repeat."""

import re

import pytest

from rig import Network, Router, holds_for, wait_for
from rig.station import ACK, DISCOVER, Station


def jam(router: Router, interface: str) -> None:
    """Its frames wait in its queue, as they do when firmware hangs."""
    router.run(f"tc qdisc replace dev {interface} root tbf rate 8bit burst 1600 limit 1mb")


def waiting(router: Router, interface: str) -> int:
    return int(router.run(f"tc -s qdisc show dev {interface} root").split("backlog")[1].split()[1].rstrip("p"))


def unsent(router: Router, what: str) -> int:
    return int(router.ctl("status")["counters"].get(f"unsent_{what}", 0))


def test_a_stuck_access_radio_leaves_the_other_band_working(net: Network) -> None:
    router, other = net.line(2)
    cell = net.node("cell")
    net.wire(router, "wlan1", cell, "wlan0")
    router.run("ip link set wlan1 master br-guest")
    net.start(router, other)
    crowd = [Station(cell, f"02:00:00:00:40:{number:02x}") for number in range(30)]
    addresses = [station.ask(DISCOVER).address for station in crowd]
    jam(router, "wlan1")

    def piled_up() -> bool:
        for station, address in zip(crowd, addresses):
            station.ask_for_gateway(address)
        return waiting(router, "wlan1") > 600 or unsent(router, "access_frames") > 0

    wait_for("answers to pile up", piled_up)
    assert Station(net.phone("phone", router), "02:00:00:00:41:00").ask(DISCOVER).kind == ACK


@pytest.mark.long
def test_a_stuck_mesh_radio_leaves_the_other_links_up(net: Network) -> None:
    lamp, wired = net.line(2)
    far = [net.router(f"far{number}", False) for number in range(8)]
    net.radio(lamp, *far)
    net.start(lamp, wired, *far)
    jam(lamp, "mesh0")
    before = unsent(lamp, "mesh_packets")
    wait_for("frames to pile up", lambda: waiting(lamp, "mesh0") > 330 or unsent(lamp, "mesh_packets") > before,
             timeout=90)
    holds_for("the good link works",
              lambda: unsent(lamp, "mesh_packets") == before and wired.ctl("status")["routers"] == 2, 2)


def test_every_link_may_number_its_ends_alike(net: Network) -> None:
    routers = net.line(3)
    for link in net.links:
        for node, interface, address in [(link.a, link.a_interface, 1), (link.b, link.b_interface, 2)]:
            node.run(f"ip -6 address flush dev {interface}")
            node.run(f"ip address add fe80::{address}/64 dev {interface} nodad")
    net.start(*routers)


def test_babel_has_the_priority_that_a_vlans_egress_map_names_for_network_control(net: Network) -> None:
    """`egress-qos-map 7:7` compares all of a priority's bits, as this rule does."""
    router, other = net.line(2)
    router.nft('table netdev qos { chain out { type filter hook egress device "to-r1" priority 0; '
               "udp dport 6696 meta priority 0:7 counter accept; udp dport 6696 counter; }; }")
    net.start(router, other)
    mapped, unmapped = map(int, re.findall(r"packets (\d+)", router.run("nft list table netdev qos")))
    assert mapped > 0 and unmapped == 0
