"""Phones that are failed beside a border's other networks, its provider or a stock neighbour."""

import contextlib
import fcntl
import os
import select
import socket
import struct
from pathlib import Path
from typing import Iterator

import pytest

from rig import GATEWAY, KEY, POOL, Network, Node, Phone, Router, holds_for, wait_for
from rig.border import SERVER, add_border, add_internet, wait_for_state
from rig.open_bug import open_bug, the_bug
from rig.providers import connect
from rig.waiting import repeating
from test_beside_other_settings import ip
from test_guards_fail_closed import heard
from test_provider_in_the_pool import UPLINKS, behind_carrier
from test_public_ports import bound

OFFICES, OFFICE, LAN_ADDRESS = "10.9.0.0/24", "10.9.0.5", "10.9.0.1"
WEB = "203.0.113.80"


def street(net: Network, **settings: object) -> tuple[Node, Router, Router]:
    server = add_internet(net)
    border, lamp = add_border(net, server, "border", 1, **settings), net.router("lamp", True, **settings)
    net.link(border, lamp)
    return server, border, lamp


def add_office(net: Network, border: Router) -> Node:
    office = net.node("office")
    net.wire(border, "lan0", office, "eth0")
    ip(border, f"address add {LAN_ADDRESS}/24 dev lan0")
    ip(office, f"address add {OFFICE}/24 dev eth0", f"route add {POOL} via {LAN_ADDRESS}")
    return office


def online(net: Network, at: Router, host: str = SERVER, name: str = "phone") -> Phone:
    phone = net.phone(name, at)
    phone.lease(renew=True)
    phone.wait_to_ping(host)
    return phone


def is_answered(near: socket.socket, far: socket.socket) -> bool:
    near.sendto(b"hello", far.getsockname())
    while select.select([far], [], [], 0.2)[0]:
        with contextlib.suppress(OSError):
            far.sendto(*far.recvfrom(9))
    return heard(near, 0.2) and bool(near.recv(9))


@open_bug("with one border, phones' packets follow the default route, whoever announced it")
@pytest.mark.long
def test_the_only_border_is_used_beside_a_stock_routers_default_route(net: Network) -> None:
    server = add_internet(net)
    border, lamps, stock = add_border(net, server), net.line(4), net.node("stock")
    net.link(border, lamps[0])
    net.link(stock, lamps[-1])
    net.start(border, *lamps)
    phone = online(net, lamps[-1])
    net.wire(stock, "wan0", net.node("modem"), "eth0")
    ip(stock, "address add 192.0.2.2/24 dev wan0", "route add default via 192.0.2.1 proto static")
    stock.spawn("babeld", "babeld", "-c", stock.write("babeld.conf", (
        f"key id mesh type blake2s128 value {KEY}\n"
        f"interface to-{lamps[-1].name} key mesh type wired hello-interval 1\n"
        "redistribute ip 0.0.0.0/0 eq 0 allow\nredistribute ip 192.0.2.2/32 local allow\n"
        "redistribute local deny\n")))
    wait_for("babeld's routes",
             lambda: any(route["prefix"] == "192.0.2.2/32" for route in lamps[-1].ctl("routes")), 60)
    with the_bug():
        holds_for("the phone is online", lambda: any(phone.pings(SERVER) for _ in range(10)), 30)


def test_a_border_with_phones_does_not_answer_arp_for_its_providers_gateway(net: Network) -> None:
    provider, border, lamp = behind_carrier(net, f"{GATEWAY}/10", access=True)
    ip(border, *UPLINKS["subnet"])
    net.start(border, lamp)
    wait_for_state(border)
    customer = net.node("customer")
    ip(provider, "link add link eth0 name neighbour type macvlan")
    net.move("neighbour", provider, customer)
    ip(customer, "address add 100.90.1.3/10 dev neighbour", "link set neighbour up")
    customer.wait_to_ping("100.90.1.2")
    # A macvlan does not hear its own parent, so only the border can answer.
    holds_for("no answer", lambda: not customer.pings(GATEWAY) and "lladdr" not in customer.run(
        f"ip neighbour show {GATEWAY}"), 5)


@pytest.mark.parametrize("way", ["uplink", "multipath"])
def test_an_office_that_one_border_has_opened_is_reached_beside_another(net: Network, way: str) -> None:
    server = add_internet(net)
    west = add_border(net, server, "west", 1, open_prefixes=[OFFICES])
    east = add_border(net, server, "east", 3)
    lamps = net.line(3)
    net.link(west, lamps[0])
    net.link(east, lamps[-1])
    ip(server, f"address add {OFFICE} dev lo")
    if way == "uplink":
        ip(west, f"route add {OFFICES} via {SERVER}")
    else:
        for lan in range(2):
            net.wire(west, f"lan{lan}", server, f"lan{lan}")
            west.sysctl(f"net.ipv4.conf.lan{lan}.forwarding", 1)
            ip(west, f"address add 10.8.{lan}.1/24 dev lan{lan}")
            ip(server, f"address add 10.8.{lan}.2/24 dev lan{lan}", f"route replace {POOL} via 10.8.{lan}.1")
        ip(west, f"route add {OFFICES} nexthop via 10.8.0.2 nexthop via 10.8.1.2")
    net.start(west, east, *lamps)
    for border in [west, east]:
        wait_for_state(border)
    online(net, lamps[0], OFFICE, "near")
    far = online(net, lamps[-1], name="far")
    with server.socket() as listener:
        listener.bind((OFFICE, 0))
        listener.listen()

        def connects() -> bool:
            with far.socket() as near:
                near.settimeout(1)
                return near.connect_ex(listener.getsockname()) == 0

        wait_for("new connections to leave by the east", lambda: calls_from(server, far) == "198.51.100.3")
        wait_for("a connection to the office", connects, 10)


def calls_from(server: Node, phone: Phone) -> str:
    near, far = connect(server, SERVER, phone)
    with near, far:
        return str(far.getpeername()[0])


@contextlib.contextmanager
def tunnel(*nodes: Node) -> Iterator[None]:
    """Joins two nodes by vpn0, which has no Ethernet header."""
    set_interface, tun_with_bare_packets = 0x400454CA, 0x1001
    ends = []
    for node in nodes:
        with node.inside():
            ends.append(os.open("/dev/net/tun", os.O_RDWR))
        fcntl.ioctl(ends[-1], set_interface, struct.pack("16sH22x", b"vpn0", tun_with_bare_packets))
        ip(node, "link set vpn0 up")

    def carry() -> None:
        for end in select.select(ends, [], [], 0.1)[0]:
            os.write(ends[1 - ends.index(end)], os.read(end, 2000))

    try:
        with repeating(carry):
            yield
    finally:
        for end in ends:
            os.close(end)


def test_an_opened_office_answers_by_a_tunnel(net: Network) -> None:
    _, border, lamp = street(net, open_prefixes=[OFFICES])
    office = net.node("office")
    with tunnel(border, office):
        ip(border, f"address add {LAN_ADDRESS}/24 dev vpn0")
        ip(office, f"address add {OFFICE}/24 dev vpn0", f"route add {POOL} dev vpn0")
        net.start(border, lamp)
        with bound(online(net, lamp)) as near, bound(office, OFFICE) as far:
            wait_for("the office to hear", lambda: near.sendto(b"hello", far.getsockname()) and heard(far, 0.5))
            wait_for("an answer", lambda: is_answered(near, far), 10)


@pytest.mark.long
@open_bug("the flow keeps the NAT that it got while the default route took it")
def test_a_flow_that_begins_while_the_lan_is_down_works_once_that_is_back(net: Network) -> None:
    _, border, lamp = street(net, open_prefixes=[OFFICES])
    office = add_office(net, border)
    net.start(border, lamp)
    phone = online(net, lamp, OFFICE)
    phone.wait_to_ping(SERVER)
    with bound(phone) as near, bound(office, OFFICE) as far:
        ip(border, "link set lan0 down")
        for _ in range(10):
            assert not is_answered(near, far)
        ip(border, "link set lan0 up")
        phone.wait_to_ping(OFFICE)
        with the_bug():
            wait_for("an answer", lambda: is_answered(near, far), 40)


@pytest.mark.long
@open_bug("translations end only with an address that has left the uplink")
def test_a_flow_follows_the_default_route_to_the_uplinks_new_subnet(net: Network) -> None:
    server, border, lamp = street(net)
    ip(server, f"address add {WEB} dev lo")
    net.start(border, lamp)
    phone = online(net, lamp, WEB)
    with bound(phone) as near, bound(server, WEB) as far:
        wait_for("the flow to work", lambda: is_answered(near, far))
        ip(server, "address add 192.0.2.1/24 dev eth0", "route add blackhole 198.51.100.1")
        ip(border, "address add 192.0.2.2/24 dev wan0", "route replace default via 192.0.2.1")
        phone.wait_to_ping(WEB)
        while heard(near) or heard(far):
            select.select([near, far], [], [])[0][0].recv(9)
        with the_bug():
            wait_for("an answer", lambda: is_answered(near, far), 40)


@pytest.mark.skipif(not Path("/proc/sys/net/bridge").exists(), reason="needs br_netfilter")
def test_the_operators_dnat_works_at_the_borders_own_radio(net: Network) -> None:
    _, border, lamp = street(net)
    net.give_access(border)
    office = add_office(net, border)
    border.sysctl("net.bridge.bridge-nf-call-iptables", 1)
    border.sysctl("net.ipv4.conf.lan0.forwarding", 1)
    border.nft("table ip own { chain in { type nat hook prerouting priority dstnat;"
               f" iifname tidemesh0 ip daddr {WEB} dnat to {OFFICE}; }}; }}")
    net.start(border, lamp)
    phone = online(net, lamp)
    with office.socket() as listener, phone.socket() as near:
        listener.bind((OFFICE, 80))
        listener.listen()
        near.settimeout(10)
        near.connect((WEB, 80))
        with listener.accept()[0] as far:
            phone.roam(border)
            phone.wait_to_ping(SERVER)
            near.send(b"hello")
            assert select.select([far], [], [], 10)[0]


@pytest.mark.long
@open_bug("a border dates a former resolver from its own change, though other routers may name it later")
def test_a_resolver_stays_open_while_a_lamppost_across_a_split_has_named_it(net: Network) -> None:
    lease_s = 40
    _, border, lamp = street(net, dns=[OFFICE], lease_s=lease_s)
    office = add_office(net, border)
    net.start(border, lamp)
    phone = online(net, lamp, OFFICE)
    net.links[0].cut()
    border.reload(dns=[SERVER])
    border.daemon.wait_for_output("reloaded")
    holds_for("the lamppost runs", lamp.daemon.running, lease_s + 2)
    phone.lease()
    lamp.reload(dns=[SERVER])
    net.links[0].mend()
    phone.wait_to_ping(SERVER)
    with bound(phone) as near, bound(office, OFFICE, 53) as far, the_bug():
        wait_for("an answer", lambda: is_answered(near, far), 10)


def test_a_providers_route_to_a_private_range_hides_no_office_at_another_border(net: Network) -> None:
    server = add_internet(net)
    west, east = (add_border(net, server, name, number, open_prefixes=[OFFICES])
                  for name, number in [("west", 1), ("east", 3)])
    lamps = net.line(2)
    net.link(west, lamps[0])
    net.link(east, lamps[1])
    office = add_office(net, west)
    ip(east, f"route add 10.0.0.0/8 via {SERVER}")
    net.start(west, east, *lamps)
    phone = online(net, lamps[1])
    wait_for("new connections to leave by the east", lambda: calls_from(server, phone) == "198.51.100.3")
    with bound(phone) as near, bound(office, OFFICE) as far:
        wait_for("an answer", lambda: is_answered(near, far), 10)
