"""New connections take the best border that works, and old ones stay where they are.

    server - main - lamp - spare - (server again)
"""

import socket
import time
from typing import Callable

import pytest

from rig import Link, Network, Node, Phone, wait_for
from rig.border import POOL6, SERVER6
from test_way_out import FAR, District, two_borders, ways_out

MAIN, SPARE = "198.51.100.1", "198.51.100.3"


def new_flow_seen_as(phone: Phone, server: Node) -> str | None:
    with server.socket(socket.AF_INET, socket.SOCK_DGRAM) as far, \
            phone.socket(socket.AF_INET, socket.SOCK_DGRAM) as near:
        far.bind((FAR, 0))
        far.settimeout(0.05)
        near.sendto(b"new", far.getsockname())
        try:
            return str(far.recvfrom(16)[1][0])
        except TimeoutError:
            return None


def wait_for_exit(phone: Phone, district: District, public: str) -> None:
    wait_for(f"new flows to leave as {public}", lambda: new_flow_seen_as(phone, district.server) == public)


def provider_falls_silent(_: Network, district: District) -> None:
    Link(district.main, "wan0", district.server, "main").cut()


def cable_is_pulled(_: Network, district: District) -> None:
    district.main.run("ip link set wan0 down")


def power_fails(net: Network, district: District) -> None:
    net.cut_off(district.main)
    district.main.kill()


@pytest.mark.parametrize("fault", [provider_falls_silent, cable_is_pulled, power_fails])
def test_new_connections_take_another_border_within_two_seconds(
        net: Network, fault: Callable[[Network, District], None]) -> None:
    district = two_borders(net)
    phone = district.start(net)
    wait_for_exit(phone, district, MAIN)
    fault(net, district)
    began = time.monotonic()
    wait_for_exit(phone, district, SPARE)
    assert time.monotonic() - began < 2


def test_a_reload_of_the_preference_moves_new_connections(net: Network) -> None:
    district = two_borders(net)
    phone = district.start(net)
    wait_for_exit(phone, district, MAIN)
    district.main.reload(uplink_preference=1)
    wait_for_exit(phone, district, SPARE)


def test_ipv6_leaves_only_by_the_border_that_has_the_prefix_and_the_other_is_well(net: Network) -> None:
    district = two_borders(net, ipv6=POOL6)
    net.start(district.main, district.spare, district.lamp)
    wait_for("the borders to find out", lambda: district.roles() == ["ipv4_only", "working"])
    assert district.main.ctl("status")["uplink"]
    phone = net.phone("phone", district.lamp)
    phone.lease()
    phone.address6()
    phone.wait_to_ping(SERVER6)
    wait_for_exit(phone, district, MAIN)
    district.spare.run("ip link set wan0 down")
    wait_for("IPv6 to have no way out", lambda: ways_out(district.lamp) == ("none", "working", "none"))
