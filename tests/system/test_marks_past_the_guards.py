"""A firewall's marks lead phones nowhere that is closed to them."""

import pytest

from rig import Network, Node, Router
from rig.border import POOL6, SERVER, SERVER6
from test_beside_other_settings import add_lan, ip
from test_guards_fail_closed import CLOSED, district, heard, knock, listening, served_phone
from test_rules_beside_a_border import HOST, HOST6, LAN6, route_by_rules


def reached_from(net: Network, lamp: Router, lan: Node) -> list[str]:
    """The hosts behind the mark that hear a phone, which has the internet."""
    phone = served_phone(net, lamp)
    phone.wait_to_ping(SERVER6)
    reached = []
    for host in [HOST, HOST6]:
        with listening(lan, host, CLOSED) as service:
            for _ in range(4):
                knock(phone, host, CLOSED)
                if heard(service, 0.5):
                    reached.append(host)
                    break
    return reached


def start(net: Network, border: Router, lamp: Router, beside_lan: Router) -> None:
    net.start(border, lamp)
    for address in ["192.168.1.53", LAN6]:
        beside_lan.wait_to_ping(address)


def test_a_mark_opens_no_lan_of_a_border(net: Network) -> None:
    _, border, lamp = district(net)
    lan = route_by_rules(net, border, "mark")
    start(net, border, lamp, border)
    assert reached_from(net, lamp, lan) == []


@pytest.mark.parametrize("form", ["plain", "several", "object"])
def test_a_default_route_for_marked_packets_opens_no_lan(net: Network, form: str) -> None:
    _, border, lamp = district(net)
    lan = route_by_rules(net, border, "mark", by_default=True)
    for number, (family, gateway, other) in enumerate(
            [("-4", "192.168.1.53", "192.168.1.54"), ("-6", LAN6, "fd00:9::3")], 1):
        ip(lan, f"address add {other} dev eth0{' nodad' if family == '-6' else ''}")
        ip(border, f"nexthop add id {900000 + number} via {gateway} dev lan0")
        way = {"plain": f"via {gateway}", "several": f"nexthop via {gateway} nexthop via {other}",
               "object": f"nhid {900000 + number}"}[form]
        ip(border, f"{family} route replace default table 52 {way}")
    start(net, border, lamp, border)
    assert reached_from(net, lamp, lan) == []


def test_a_mark_that_only_chooses_among_rules_opens_no_lan(net: Network) -> None:
    _, border, lamp = district(net)
    lan = route_by_rules(net, border, "plain")
    ip(border, *[f"{family} rule add not fwmark 7 table main priority 15000" for family in ["-4", "-6"]])
    start(net, border, lamp, border)
    assert reached_from(net, lamp, lan) == []


@pytest.mark.parametrize("cable", ["lan", "mesh"])
def test_a_mark_opens_no_subnet_on_a_mesh_cable(net: Network, cable: str) -> None:
    _, border, lamp = district(net)
    lan = route_by_rules(net, border, "mark")
    if cable == "mesh":
        border.mesh.append("lan0")
    start(net, border, lamp, border)
    assert reached_from(net, lamp, lan) == []


@pytest.mark.parametrize("rule", ["after", "before"])
def test_a_mark_opens_no_lan_of_a_lamppost(net: Network, rule: str) -> None:
    _, border, lamp = district(net)
    lan = route_by_rules(net, lamp, "mark")
    if rule == "before":
        ip(lamp, *[f"{family} rule add fwmark 7 table 52 priority 5000" for family in ["-4", "-6"]])
    start(net, border, lamp, lamp)
    assert reached_from(net, lamp, lan) == []


def test_a_mark_opens_no_lan_to_phones_that_come_by_a_bridge(net: Network) -> None:
    _, border, lamp = district(net)
    lan = route_by_rules(net, border, "mark")
    net.give_access(border)
    start(net, border, lamp, border)
    assert reached_from(net, border, lan) == []


@pytest.mark.parametrize("where", ["lamp", "border"])
@pytest.mark.parametrize("rule", ["after", "before"])
def test_marked_packets_still_reach_other_phones_and_the_internet(net: Network, where: str, rule: str) -> None:
    """As with mwan3, every packet of a phone is marked. The mark's rule is before or after the phones'."""
    _, border, lamp = district(net)
    other = net.router("other", ipv6=POOL6)
    net.link(border, other)
    router = lamp if where == "lamp" else border
    route_by_rules(net, router, "mark", by_default=True)
    for family, header, pool, server in [("-4", "ip", "100.64.0.0/14", SERVER), ("-6", "ip6", POOL6, SERVER6)]:
        router.nft(f"add rule inet marks in {header} saddr {pool} meta mark set 7")
        if rule == "before":
            ip(router, f"{family} rule add fwmark 7 table 52 priority 1")
        if router is border:
            ip(border, f"route add {server} dev wan0 table 52")
    net.start(border, lamp, other)
    phone, peer = served_phone(net, lamp), served_phone(net, other)
    for address in [SERVER, SERVER6, peer.address, peer.address6()]:
        phone.wait_to_ping(address, timeout=10)


def mark_every_phone(router: Router) -> None:
    router.nft("add table ip own\nadd chain ip own in { type filter hook prerouting priority mangle; }\n"
               "add rule ip own in ip saddr 100.64.0.0/14 meta mark set 7")


def test_marked_phones_take_the_uplink_though_the_next_rule_names_a_backup(net: Network) -> None:
    _, border, lamp = district(net)
    add_lan(net, border)
    for table, gateway in [(51, SERVER), (52, "192.168.1.53")]:
        ip(border, f"route add default via {gateway} table {table}",
           f"rule add fwmark 7 table {table} priority 100")
    mark_every_phone(border)
    net.start(border, lamp)
    served_phone(net, lamp).wait_to_ping(SERVER)


def test_a_borders_refusal_of_a_mark_holds(net: Network) -> None:
    _, border, lamp = district(net)
    ip(border, "rule add to 192.0.2.2 fwmark 7 table 52 priority 5000",
       "rule add fwmark 7 iif tidemesh0 prohibit priority 5010")
    net.start(border, lamp)
    phone = served_phone(net, lamp)
    phone.wait_to_ping(SERVER)
    mark_every_phone(border)
    assert not phone.pings(SERVER)
