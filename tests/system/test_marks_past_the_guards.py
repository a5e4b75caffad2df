"""The guards look up a packet's route before a firewall marks it. The daemon's rules cover for that."""

import pytest

from rig import Network, Node, Phone, Router, wait_for
from rig.border import POOL6, SERVER, SERVER6
from test_beside_other_settings import ip, known_issue
from test_guards_fail_closed import CLOSED, district, heard, knock, listening, served_phone
from test_rules_beside_a_border import HOST, HOST6, LAN6, route_by_rules


def reached_by(phone: Phone, lan: Node) -> list[str]:
    """The hosts behind the mark that hear the phone, which has the internet."""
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


def reached_from(net: Network, lamp: Router, lan: Node) -> list[str]:
    return reached_by(served_phone(net, lamp), lan)


def start(net: Network, border: Router, lamp: Router, beside_lan: Router) -> None:
    net.start(border, lamp)
    for address in ["192.168.1.53", LAN6]:
        beside_lan.wait_to_ping(address)


@pytest.mark.parametrize("firewall", ["shipped", "own"])
def test_a_mark_opens_no_lan_of_a_border_with_another_firewall(net: Network, firewall: str) -> None:
    _, border, lamp = district(net)
    lan = route_by_rules(net, border, "mark")
    if firewall == "own":
        border.nft("delete table inet tidemesh_border")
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


def border_with_own_firewall(net: Network, by_default: bool = False,
                             **settings: object) -> tuple[Router, Router, Node]:
    _, border, lamp = district(net, **settings)
    lan = route_by_rules(net, border, "mark", by_default)
    border.nft("delete table inet tidemesh_border")
    return border, lamp, lan


@pytest.mark.parametrize("form", ["plain", "several", "object"])
def test_nor_does_a_default_route_for_marked_packets(net: Network, form: str) -> None:
    border, lamp, lan = border_with_own_firewall(net, True, forwarding="netlink")
    for number, (family, gateway, other) in enumerate(
            [("-4", "192.168.1.53", "192.168.1.54"), ("-6", LAN6, "fd00:9::3")], 1):
        ip(lan, f"address add {other} dev eth0{' nodad' if family == '-6' else ''}")
        ip(border, f"nexthop add id {900000 + number} via {gateway} dev lan0")
        way = {"plain": f"via {gateway}", "several": f"nexthop via {gateway} nexthop via {other}",
               "object": f"nhid {900000 + number}"}[form]
        ip(border, f"{family} route replace default table 52 {way}")
    start(net, border, lamp, border)
    assert reached_from(net, lamp, lan) == []


def test_a_reload_opens_and_closes_what_is_behind_a_mark(net: Network) -> None:
    border, lamp, lan = border_with_own_firewall(net, True, open_prefixes=[f"{HOST}/32"])
    start(net, border, lamp, border)
    phone = served_phone(net, lamp)
    assert reached_by(phone, lan) == [HOST]
    border.reload(open_prefixes=[f"{HOST6}/128"])
    wait_for("the other to be open", lambda: reached_by(phone, lan) == [HOST6])


@pytest.mark.parametrize("firewall", ["shipped", pytest.param("own", marks=known_issue(
    "only border.nft sees which of the later rules a mark leads to"))])
def test_a_mark_that_only_chooses_among_rules_opens_no_lan(net: Network, firewall: str) -> None:
    _, border, lamp = district(net)
    lan = route_by_rules(net, border, "plain")
    ip(border, *[f"{family} rule add not fwmark 7 table main priority 15000" for family in ["-4", "-6"]])
    if firewall == "own":
        border.nft("delete table inet tidemesh_border")
    start(net, border, lamp, border)
    assert reached_from(net, lamp, lan) == []


@pytest.mark.parametrize("where", ["lamp", "border"])
def test_marked_packets_still_reach_other_phones_and_the_internet(net: Network, where: str) -> None:
    """As with mwan3, every packet of a phone is marked, and the mark's rule comes early."""
    _, border, lamp = district(net)
    other = net.router("other", ipv6=POOL6)
    net.link(border, other)
    router = lamp if where == "lamp" else border
    route_by_rules(net, router, "mark", by_default=True)
    for family, header, pool, server in [("-4", "ip", "100.64.0.0/14", SERVER), ("-6", "ip6", POOL6, SERVER6)]:
        router.nft(f"add rule inet marks in {header} saddr {pool} meta mark set 7")
        ip(router, f"{family} rule add fwmark 7 table 52 priority 1")
        if router is border:
            ip(border, f"route add {server} dev wan0 table 52")
    net.start(border, lamp, other)
    phone, peer = served_phone(net, lamp), served_phone(net, other)
    for address in [SERVER, SERVER6, peer.address, peer.address6()]:
        phone.wait_to_ping(address, timeout=10)


def test_the_cover_follows_the_operators_rules_and_leaves_nothing_behind(net: Network) -> None:
    def state() -> list[str]:
        return [border.run(f"ip {family} rule") for family in ["-4", "-6"]] + [
            line for line in border.run("ip route show table all").splitlines() if "table 1160" in line]

    _, border, lamp = district(net)
    border.nft("delete table inet tidemesh_border")
    net.start(border, lamp)
    phone = served_phone(net, lamp)
    phone.wait_to_ping(SERVER6)
    bare = state()
    lan = route_by_rules(net, border, "mark")
    border.wait_to_ping(LAN6)
    wait_for("the cover", lambda: all("116000000" in rules for rules in state()[:2]))
    assert reached_by(phone, lan) == []
    covered = state()
    assert "putting it back" not in border.daemon.output()
    for removal in ["rule delete priority 19999", "-6 rule delete priority 19999 table 116",
                    "route flush table 116000000"]:
        with border.paused():
            ip(border, removal)
        wait_for(f"the undoing of `{removal}`", lambda: state() == covered)
    border.stop()
    assert reached_by(phone, lan) == []
    net.start(border)
    assert state() == covered
    ip(border, "-4 rule delete priority 20000", "-6 rule delete priority 20000")
    wait_for("the cover to go", lambda: state() == bare)
    ip(border, "-4 rule add fwmark 7 table 52 priority 20000", "-6 rule add fwmark 7 table 52 priority 20000")
    wait_for("the cover again", lambda: state() == covered)
    border.stop()
    border.run(*border.program, "--clean", "--config", border.configure())
    assert "116" not in "".join(state())
