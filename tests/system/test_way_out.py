"""A border is judged, in each family, by the route that a phone's packet would take.

    server - main - lamp - spare - (server again)
"""

import time
from dataclasses import dataclass

import pytest

from rig import Link, Network, Node, Phone, Router, holds_for, wait_for
from rig.border import POOL6, SECOND_GATEWAY, SERVER, SERVER6, add_border, add_internet, wait_for_state

FAR = "203.0.113.7"  # beyond the provider's gateway
FAR6 = "2001:db8:aaaa::7"


@dataclass
class District:
    server: Node
    main: Router
    spare: Router
    lamp: Router

    def roles(self) -> list[str]:
        return [border.ctl("status")["uplink_state"] for border in [self.main, self.spare]]

    def start(self, net: Network) -> Phone:
        net.start(self.main, self.spare, self.lamp)
        wait_for("both borders to work", lambda: self.roles() == ["working", "working"])
        phone = net.phone("phone", self.lamp)
        phone.lease(renew=True)
        phone.wait_to_ping(FAR)
        return phone


def two_borders(net: Network, **settings: object) -> District:
    server = add_internet(net)
    server.run(f"ip address add {FAR}/32 dev lo")
    server.run(f"ip address add {SECOND_GATEWAY}/24 dev eth0")
    district = District(server, add_border(net, server, "main", 1, uplink_preference=200, **settings),
                        add_border(net, server, "spare", 3, uplink_preference=100, **settings),
                        net.router("lamp", True, **settings))
    net.link(district.main, district.lamp)
    net.link(district.spare, district.lamp)
    return district


def add_office(net: Network, border: Router) -> None:
    """A network of the border's own, whose router is 10.7.0.1 and fd07::1."""
    office = net.node("office")
    net.wire(border, "lan0", office, "eth0")
    for node, interface, number in [(office, "eth0", 1), (border, "lan0", 2)]:
        node.run(f"ip address add 10.7.0.{number}/24 dev {interface}")
        node.run(f"ip address add fd07::{number}/64 dev {interface} nodad")
    office.run(f"ip route add {POOL6} via fd07::2")


def ways_out(router: Router) -> tuple[str, str, str]:
    status = router.ctl("status")
    return status["way_out"], status["way_out_ipv4"], status["way_out_ipv6"]


@pytest.mark.parametrize("fault", [
    ["ip -4 route delete default"],
    ["ip -4 route delete default", f"ip route add default via {SERVER} metric 300",
     "ip route add default via 10.7.0.1 metric 20"],
    ["ip route add default via 10.7.0.1 table 7", "ip rule add from 100.64.0.0/14 lookup 7 priority 20000"],
], ids=["lost", "outbid", "diverted"])
def test_the_spare_border_is_used_when_phones_have_no_ipv4_route(net: Network, fault: list[str]) -> None:
    district = two_borders(net)
    add_office(net, district.main)
    phone = district.start(net)
    for command in fault:
        district.main.run(command)
    wait_for("the fault to show", lambda: district.roles() == ["down", "working"])
    phone.wait_to_ping(FAR)
    holds_for("the main border stays down", lambda: district.roles() == ["down", "working"], 2)


def test_each_family_has_its_own_way_out(net: Network) -> None:
    server = add_internet(net)
    border = add_border(net, server, ipv6=POOL6)
    lamp = net.router("lamp", ipv6=POOL6)
    net.link(border, lamp)
    add_office(net, border)
    net.start(border, lamp)
    phone = net.phone("phone", lamp)
    phone.lease()
    phone.address6()

    def wait_for_ways(*wanted: str) -> None:
        wait_for(f"the ways out to be {wanted}", lambda: ways_out(lamp) == wanted)

    wait_for_ways("working", "working", "working")
    border.run("ip -6 route add default via fd07::1 metric 20")
    wait_for_ways("none", "working", "none")
    assert phone.pings(SERVER) and not border.ctl("status")["uplink"]
    border.reload(open_prefixes=["2000::/3"])  # as for a tunnel beside the uplink
    wait_for_ways("working", "working", "working")
    border.run("ip -6 route delete default via fd07::1 metric 20")
    border.run("ip -4 route delete default")
    wait_for_ways("none", "none", "working")
    phone.wait_to_ping(SERVER6)

    # Replies in one family say nothing of the other.
    server.nft("add table ip provider\n"
               "add chain ip provider in { type filter hook input priority 0; policy drop; }")
    border.run(f"ip route add default via {SERVER}")
    phone.spawn("ping", "ping", "-i0.05", SERVER6)
    wait_for_ways("doubtful", "doubtful", "working")
    holds_for("IPv4 stays in doubt", lambda: ways_out(lamp)[1] == "doubtful", 3)


@pytest.mark.parametrize("route", [
    [f"ip route replace default nexthop via {SERVER} nexthop via {SECOND_GATEWAY}"],
    [f"ip nexthop add id 90001 via {SERVER} dev wan0", f"ip nexthop add id 90002 via {SECOND_GATEWAY} dev wan0",
     "ip nexthop add id 90003 group 90001/90002", "ip route replace default nhid 90003"],
], ids=["several-hops", "object"])
def test_a_silent_provider_is_noticed_whatever_the_form_of_the_route(net: Network, route: list[str]) -> None:
    district = two_borders(net)
    for command in route:
        district.main.run(command)
    phone = district.start(net)
    holds_for("an idle uplink is trusted", lambda: district.roles() == ["working", "working"], 2)
    phone.spawn("traffic", "ping", "-i0.1", FAR)
    Link(district.main, "wan0", district.server, "main").cut()
    wait_for("the fault to show", lambda: district.roles() == ["doubtful", "working"])
    phone.wait_to_ping(FAR)


def lone_border(net: Network, *commands: str, **settings: object) -> tuple[Node, Router, Router]:
    server = add_internet(net)
    for address in [FAR, FAR6, SECOND_GATEWAY]:
        server.run(f"ip address add {address} dev eth0{' nodad' if ':' in address else ''}")
    border = add_border(net, server, "border", 1, **settings)
    lamp = net.router("lamp", ipv6=settings.get("ipv6"))
    net.link(border, lamp)
    for command in commands:
        border.run(command)
    net.start(border, lamp)
    return server, border, lamp


def test_one_answering_gateway_does_not_vouch_for_another(net: Network) -> None:
    server, border, lamp = lone_border(
        net, f"ip route replace default nexthop via {SERVER} nexthop via {SECOND_GATEWAY}")
    wait_for_state(border)
    phone = net.phone("phone", lamp)
    phone.lease()
    phone.spawn("traffic", "ping", "-i0.05", SERVER)
    server.run(f"ip address delete {SECOND_GATEWAY}/32 dev eth0")
    wait_for_state(border, "doubtful")
    holds_for("it stays in doubt", lambda: str(border.ctl("status")["uplink_state"]) == "doubtful", 2)


@pytest.mark.parametrize("route", ["dev wan0", f"via inet6 {SERVER6} dev wan0"], ids=["none", "other-family"])
def test_a_route_with_no_gateway_to_ping_works_only_by_traffic_or_a_named_host(
        net: Network, route: str) -> None:
    _, border, lamp = lone_border(net, f"ip -4 route replace default {route}")
    border.daemon.wait_for_output("set uplink_check")
    holds_for("an idle link is unproven", lambda: str(border.ctl("status")["uplink_state"]) == "doubtful", 2)
    phone = net.phone("phone", lamp)
    phone.lease()
    traffic = phone.spawn("traffic", "ping", "-i0.1", FAR)
    wait_for_state(border)
    traffic.stop()
    wait_for_state(border, "doubtful")
    border.reload(uplink_check=[FAR])
    wait_for_state(border)


def test_a_border_that_has_lost_its_own_nat_is_not_working(net: Network) -> None:
    _, border, _ = lone_border(net, nat=False)
    holds_for("no answer finds the pool", lambda: str(border.ctl("status")["uplink_state"]) == "doubtful", 1)
    border.nft("add table ip own\nadd chain ip own out { type nat hook postrouting priority srcnat; }\n"
               "add rule ip own out ip saddr 100.64.0.0/14 masquerade")
    wait_for_state(border)
    border.nft("flush chain ip own out")
    wait_for_state(border, "doubtful")


def test_a_border_whose_own_firewall_forwards_nothing_is_not_working(net: Network) -> None:
    _, border, lamp = lone_border(net, ipv6=POOL6)
    wait_for_state(border)
    border.nft("add table inet own\nadd chain inet own forward { type filter hook forward priority 0; }\n"
               "add rule inet own forward oifname tidemesh0 drop")
    wait_for("both families to be doubted", lambda: ways_out(lamp) == ("doubtful",) * 3)


@pytest.mark.parametrize("gateway", [SERVER6, "fe80::2"])
def test_ipv6_works_only_while_the_prefix_is_routed_to_the_border(net: Network, gateway: str) -> None:
    server, _, lamp = lone_border(net, f"ip route replace default via {gateway} dev wan0", ipv6=POOL6)
    server.run("ip address add fe80::2/64 dev eth0 nodad")
    wait_for("both families to work", lambda: ways_out(lamp) == ("working",) * 3)
    server.run(f"ip route delete {POOL6}")
    wait_for("IPv6 to be doubted", lambda: ways_out(lamp) == ("doubtful", "working", "doubtful"))


def test_by_default_only_the_gateway_is_sent_anything(net: Network) -> None:
    server, border, _ = lone_border(net, ipv6=POOL6)
    server.nft("add table inet seen\nadd chain inet seen in { type filter hook prerouting priority 0; }\n"
               f"add rule inet seen in ip daddr {SERVER} accept\n"
               f"add rule inet seen in ip6 daddr {{ {SERVER6}, fe80::/10, ff00::/8 }} accept\n"
               "add rule inet seen in meta pkttype host counter")
    wait_for_state(border)
    holds_for("the checks are answered", lambda: str(border.ctl("status")["uplink_state"]) == "working", 2)
    assert "packets 0 " in server.run("nft list table inet seen")


def test_a_rule_that_sends_phones_to_the_uplink_is_followed(net: Network) -> None:
    district = two_borders(net)
    add_office(net, district.main)
    for command in ["ip route replace default via 10.7.0.1", f"ip route add default via {SERVER} table 7",
                    "ip rule add from 100.64.0.0/14 lookup 7 priority 20000",
                    "ip rule add to 100.64.0.0/14 lookup main priority 19999"]:
        district.main.run(command)
    district.start(net)


@pytest.mark.parametrize("own_default", ["replace default via 10.7.0.1", "delete default"], ids=["lan", "none"])
def test_a_rule_that_goes_by_the_incoming_interface_is_followed(net: Network,
                                                                own_default: str) -> None:
    district = two_borders(net)
    add_office(net, district.main)
    for command in [f"ip route {own_default}", f"ip route add default via {SERVER} table 7",
                    "ip rule add iif tidemesh0 lookup 7 priority 20000",
                    "ip rule add to 100.64.0.0/14 lookup main priority 19999"]:
        district.main.run(command)
    phone = district.start(net)
    assert phone.pings(SERVER) and phone.pings(FAR)
    district.main.run("ip rule delete priority 20000")
    wait_for("the fault to show", lambda: district.roles() == ["down", "working"])


@pytest.mark.parametrize("office", [False, True], ids=["no-other-route", "office"])
def test_a_rule_that_goes_by_a_firewall_mark_is_followed(net: Network, office: bool) -> None:
    server = add_internet(net)
    border, lamp = add_border(net, server, "border", 1, ipv6=POOL6), net.router("lamp", ipv6=POOL6)
    net.link(border, lamp)
    add_office(net, border)
    border.nft("add table inet marks\n"
               "add chain inet marks in { type filter hook prerouting priority mangle; }\n"
               f"add rule inet marks in ip daddr {FAR} meta mark set 7\n"
               f"add rule inet marks in ip6 daddr {FAR6} meta mark set 7")
    for family, far, gateway, own in [("-4", FAR, SERVER, "10.7.0.1"), ("-6", FAR6, SERVER6, "fd07::1")]:
        server.run(f"ip address add {far} dev lo")
        for command in [f"route replace default via {own}" if office else "route delete default",
                        f"route add default via {gateway} table 7",
                        "rule add fwmark 7 lookup 7 priority 20000"]:
            border.run(f"ip {family} {command}")
    net.start(border, lamp)
    phone = net.phone("phone", lamp)
    phone.lease()
    phone.address6()
    for far in [FAR, FAR6]:
        phone.wait_to_ping(far, timeout=15)
    assert ways_out(lamp) == ("doubtful",) * 3, "only packets for one host get the mark"
    border.nft("add rule inet marks in iifname tidemesh0 meta mark set 7")
    wait_for("the checks to get it too", lambda: ways_out(lamp) == ("working",) * 3)


def test_a_check_takes_the_route_that_phones_take(net: Network) -> None:
    server = add_internet(net)
    server.run(f"ip address add {FAR}/32 dev lo")
    server.sysctl("net.ipv4.conf.all.arp_ignore", 1)  # as for a host beyond the gateway
    border = add_border(net, server, "border", 1, uplink_check=[FAR])
    net.link(border, net.router("lamp"))
    add_office(net, border)
    for command in ["route replace default via 10.7.0.1", f"route add default via {SERVER} table 7",
                    "rule add from 100.64.0.0/14 lookup 7 priority 20000"]:
        border.run(f"ip {command}")
    net.start(border)
    wait_for("an answer", lambda: str(border.ctl("status")["uplink_state"]) == "working", timeout=5)


def test_a_border_whose_default_route_is_a_vpn_draws_no_packets(net: Network) -> None:
    """As wg-quick sets it up: only the tunnel's own packets have the mark, and only they take the uplink."""
    border = add_border(net, add_internet(net), ipv6=POOL6)
    lamp = net.router("lamp", ipv6=POOL6)
    net.link(border, lamp)
    add_office(net, border)
    border.run("ip route add default via 10.7.0.1 table 9")
    border.run("ip rule add not fwmark 9 lookup 9 priority 20000")
    net.start(border, lamp)
    wait_for("a way out for IPv6", lambda: ways_out(lamp)[2] == "working")
    holds_for("IPv4 has none", lambda: ways_out(lamp)[1] == "none", 3)


def test_null_routes_for_bogons_leave_the_uplink_in_use(net: Network) -> None:
    border = add_border(net, add_internet(net), "border", 1, ipv6=POOL6)
    for bogon in ["192.88.99.0/24", "192.0.2.0/24", "198.18.0.0/15", "240.0.0.0/4", "2000::/16", "3ffe::/16"]:
        border.run(f"ip route add blackhole {bogon}")
    lamp = net.router("lamp", ipv6=POOL6)
    net.link(border, lamp)
    net.start(border, lamp)
    wait_for("a way out", lambda: ways_out(lamp) == ("working",) * 3, 15)


@pytest.mark.parametrize("networks", [
    ("192.175.48.0/24", "2620:4f:8000::/48"), ("192.52.193.0/24", "2001:3::/32"),
    ("198.41.0.0/24", "2001:503:ba3e::/48")], ids=["as112", "amt", "root"])
def test_no_single_network_decides_about_the_uplink(net: Network, networks: tuple[str, str]) -> None:
    border = add_border(net, add_internet(net), "border", 1, ipv6=POOL6)
    add_office(net, border)
    border.run(f"ip route add {networks[0]} via 10.7.0.1")
    border.run(f"ip route add blackhole {networks[1]}")
    lamp = net.router("lamp", ipv6=POOL6)
    net.link(border, lamp)
    net.start(border, lamp)
    wait_for("a way out", lambda: ways_out(lamp) == ("working",) * 3, 15)


@pytest.mark.parametrize("family, change", [("-4", "delete default"), ("-6", "delete default"),
                                            ("-4", "replace default via 10.7.0.1")], ids=["4", "6", "office"])
def test_a_route_for_marked_packets_does_not_outrank_a_doubtful_border(net: Network, family: str,
                                                                       change: str) -> None:
    district, far = beside_a_mute_spare(net, family), FAR if family == "-4" else FAR6
    phone = net.phone("phone", district.lamp)
    phone.lease()
    phone.wait_to_ping(far)
    district.main.run(f"ip {family} route {change}")
    district.server.run(f"ip route replace {POOL6} via 2001:db8:ffff::3")
    district.spare.reload(uplink_check=[FAR6])  # or it could not learn that the prefix has moved
    phone.wait_to_ping(far, timeout=10)


def test_a_marked_route_that_phones_packets_take_keeps_its_border_in_use(net: Network) -> None:
    district = beside_a_mute_spare(net, "-4")
    district.server.nft("add rule inet mute in ip saddr 198.51.100.3 drop")
    district.main.nft("add table ip marks\n"
                      "add chain ip marks in { type filter hook prerouting priority mangle; }\n"
                      "add rule ip marks in ip saddr 100.64.0.0/14 meta mark set 7")
    district.main.run("ip rule add to 100.64.0.0/14 lookup main priority 19999")
    district.main.run("ip route delete default")
    phone = net.phone("phone", district.lamp)
    phone.lease()
    time.sleep(8)  # with no traffic to speak for it
    phone.wait_to_ping(FAR)


def mac_of(border: Router) -> str:
    return border.run("ip -brief link show dev wan0").split()[2]


def beside_a_mute_spare(net: Network, family: str) -> District:
    """The spare's gateway ignores it in that family. The main border also has a route for marked packets."""
    district = two_borders(net, ipv6=POOL6)
    mute = f"ip saddr 198.51.100.3 ip daddr {SERVER}" if family == "-4" else (
        f"ip6 daddr {SERVER6} icmpv6 type echo-request ether saddr {mac_of(district.spare)}")
    district.server.nft("add table inet mute\n"
                        "add chain inet mute in { type filter hook input priority filter; }\n"
                        f"add rule inet mute in {mute} drop")
    district.server.run(f"ip address add {FAR6} dev lo")
    add_office(net, district.main)
    district.main.run(f"ip route add default via {SERVER if family == '-4' else SERVER6} table 7")
    district.main.run(f"ip {family} rule add fwmark 7 lookup 7 priority 20000")
    district.server.run(f"ip route replace {POOL6} via 2001:db8:ffff::1")
    net.start(district.main, district.spare, district.lamp)
    wait_for("the main border to be chosen", lambda: district.roles()[0] == "working")
    return district
