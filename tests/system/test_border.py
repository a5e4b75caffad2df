"""The deployed shape of docs/border.md: two uplinks are wired to one border, which does NAT.

    server - border - west - r0 - r1 - r2 - east - (border again)
"""

import contextlib
import json
import socket
from typing import Callable, Iterator

import pytest

from rig import Network, Node, Phone, Router, Transfer, holds_for, wait_for
from rig.border import POOL6, SERVER, SERVER6, add_border, add_internet

PUBLIC = "198.51.100.1"


def bytes_sent(border: Router, uplink: Router) -> int:
    link, = json.loads(border.run(f"ip -json -statistics link show dev to-{uplink.name}"))
    return int(link["stats64"]["tx"]["bytes"])


def assert_carried_by(uplink: Router, border: Router, download: Transfer, after: str) -> None:
    download.wait_for_progress(after)
    sent, received = bytes_sent(border, uplink), download.received
    download.wait_for_progress(after)
    received = download.received - received
    assert bytes_sent(border, uplink) - sent > received / 2, f"{uplink.name} is not in use after {after}"


@pytest.mark.parametrize("routes", ["anchored", "plain"])
def test_a_download_survives_a_far_roam_and_the_death_of_its_uplink(net: Network, routes: str) -> None:
    district = net.line(3, loss=0.01, routes=routes)
    west, east = net.router("west", routes=routes), net.router("east", routes=routes)
    net.link(west, district[0], loss=0.01)
    net.link(east, district[-1], loss=0.01)
    net.set_rate(2000)

    server = add_internet(net)
    border = add_border(net, server, routes=routes)
    net.link(border, west)
    net.link(border, east)
    net.start(border, west, east, *district)

    phone = net.phone("phone", district[0])
    phone.lease(renew=True)
    phone.wait_to_ping(SERVER)
    with Transfer(server, SERVER, phone) as download:
        assert download.client_seen_as == PUBLIC
        assert_carried_by(west, border, download, "the start")
        phone.roam(district[-1])
        assert_carried_by(east, border, download, "the roam")
        net.cut_off(east)
        east.kill()
        assert_carried_by(west, border, download, "the uplink's death")


def small_district(net: Network, mtu: int = 1500) -> tuple[Node, Router, Phone]:
    server = add_internet(net)
    border, lamp = add_border(net, server, ipv6=POOL6), net.router("lamp", ipv6=POOL6)
    net.link(border, lamp)
    border.run(f"ip link set to-lamp mtu {mtu}")
    lamp.run(f"ip link set to-border mtu {mtu}")
    net.start(border, lamp)
    phone = net.phone("phone", lamp)
    phone.lease()
    phone.address6()
    phone.wait_to_ping(SERVER)
    phone.wait_to_ping(SERVER6)
    return server, border, phone


def drop_at(server: Node, packets: str) -> None:
    server.nft("add table inet provider; add chain inet provider in { type filter hook input priority 0; }\n"
               f"add rule inet provider in {packets} drop\n")


def trusts(border: Router) -> bool:
    return bool(border.ctl("status")["uplink"])


@pytest.mark.parametrize("address", [SERVER, SERVER6])
def test_a_download_fits_a_tunnel_though_the_server_hears_no_icmp(net: Network, address: str) -> None:
    server, _, phone = small_district(net, mtu=1400)
    server.sysctl("net.ipv4.tcp_mtu_probing", 0)
    drop_at(server, "icmp type destination-unreachable")
    drop_at(server, "icmpv6 type packet-too-big")
    with Transfer(server, address, phone) as download:
        download.wait_for_progress("the start")


def test_a_gateway_that_answers_one_ping_a_second_is_trusted(net: Network) -> None:
    server, border, _ = small_district(net)
    drop_at(server, "icmp type echo-request limit rate over 1/second burst 1 packets")
    border.daemon.wait_for_output("does not answer")
    wait_for("the border to learn the gateway's habit", lambda: trusts(border))
    holds_for("it trusts the gateway with no traffic", lambda: trusts(border), 3)


def test_the_last_way_out_is_kept_when_it_answers_no_pings_and_replies_prove_it(net: Network) -> None:
    server, border, phone = small_district(net)
    drop_at(server, "icmp type echo-request")
    wait_for("the border to doubt its upstream", lambda: not trusts(border))
    with Transfer(server, SERVER, phone) as download:
        download.wait_for_progress("the doubt")
        wait_for("the replies to count", lambda: trusts(border))


@contextlib.contextmanager
def flow_through_main(phone: Phone, server: Node, host: str) -> Iterator[Callable[[], str | None]]:
    """Gives a function that sends one more datagram each way, and says which source the server saw."""
    with server.socket(socket.AF_INET, socket.SOCK_DGRAM) as far, \
            phone.socket(socket.AF_INET, socket.SOCK_DGRAM) as near:
        far.bind((host, 4500))
        far.settimeout(0.2)

        def seen_as() -> str | None:
            near.sendto(b"out", (host, 4500))
            try:
                _, sender = far.recvfrom(16)
            except TimeoutError:
                return None
            far.sendto(b"back", sender)
            return str(sender[0])

        assert [wait_for("a packet", seen_as) for _ in range(3)] == [PUBLIC] * 3
        yield seen_as


@pytest.mark.parametrize("bridge, host", [
    ("access", SERVER), ("from-lamp", SERVER), ("from-main", SERVER), ("access", "10.9.0.5"),
], ids=["access", "from-lamp", "from-main", "private"])
def test_a_flow_that_came_to_a_spare_border_by_a_bridge_gets_its_nat(
        net: Network, bridge: str, host: str) -> None:
    """With br_netfilter, the firewall sees such a packet before the guard has taken it."""
    server = add_internet(net)
    server.run("ip address add 10.9.0.5/32 dev lo")
    main = add_border(net, server, "main", 1, uplink_preference=200, open_prefixes=["10.9.0.0/24"])
    spare = add_border(net, server, "spare", 3, uplink_preference=100, open_prefixes=["10.9.0.0/24"])
    lamp = net.router("lamp")
    net.link(main, spare)
    net.link(spare, lamp)
    if bridge == "access":
        net.give_access(spare)
    else:
        port = bridge.replace("from", "to")
        spare.add_bridge("br-mesh")
        spare.run(f"ip link set {port} master br-mesh")
        spare.mesh[spare.mesh.index(port)] = "br-mesh"
    net.start(main, spare, lamp)
    wait_for("its route through main", lambda: str(spare.ctl("status")["way_out"]) == "working")
    phone = net.phone("phone", spare if bridge == "access" else lamp)
    phone.lease(renew=True)
    phone.wait_to_ping(SERVER)
    server.run("ip route add 100.64.0.0/14 via 198.51.100.3")  # to answer a packet that has had no NAT
    with flow_through_main(phone, server, host) as seen_as:
        spare.nft("flush ruleset")
        for _ in range(3):
            seen_as()
        main.run("ip link set wan0 down")
        assert wait_for("a move", lambda: (source := seen_as()) != PUBLIC and source, 40) == "198.51.100.3"


@pytest.mark.parametrize("host, flushed, absent", [
    (SERVER, False, False), (SERVER, True, False), ("10.9.0.5", False, False), (SERVER, False, True),
], ids=["plain", "flushed", "private", "uplink-absent"])
def test_a_flow_that_crossed_a_spare_border_gets_its_nat_once_it_leaves_there(
        net: Network, host: str, flushed: bool, absent: bool) -> None:
    server = add_internet(net)
    server.run("ip address add 10.9.0.5/32 dev lo")
    main = add_border(net, server, "main", 1, uplink_preference=200, open_prefixes=["10.9.0.0/24"])
    spare = add_border(net, server, "spare", 3, uplink_preference=100, open_prefixes=["10.9.0.0/24"])
    lamp = net.router("lamp")
    net.link(main, spare)
    net.link(spare, lamp)
    if absent:  # as a PPP interface is between sessions
        spare.run("ip link set wan0 down")
        spare.run("ip link set wan0 name parked")
    net.start(main, spare, lamp)
    phone = net.phone("phone", lamp)
    phone.lease(renew=True)
    phone.wait_to_ping(SERVER)
    with flow_through_main(phone, server, host) as seen_as:
        if absent:
            spare.run("ip link set parked name wan0")
            spare.run("ip link set wan0 up")
            spare.run(f"ip route add default via {SERVER}")
            wait_for("the spare", lambda: seen_as() and spare.ctl("status")["uplink_state"] == "working")
        if flushed:
            for _ in range(3):  # so that a packet comes before the next Hello at least once
                spare.nft("flush ruleset")
                assert wait_for("a packet", seen_as) == PUBLIC
        main.run("ip link set wan0 down")
        assert wait_for("a move", lambda: (source := seen_as()) != PUBLIC and source, 40) == "198.51.100.3"
