"""The daemon shares the kernel with the operator's own rules, filters, addresses and networks."""

import re
import socket
import time

import pytest

from rig import GATEWAY, Capture, Network, Node, Router, wait_for
from rig.border import POOL6, SERVER, SERVER6
from rig.packets import octets, udp_packet
from test_guards_fail_closed import (CLOSED, OPEN, assert_only_open_port, district, first_filter, heard, knock,
                                     listening, served_phone)

RESOLVER = "192.168.1.53"
PUBLIC6, PRIVATE6 = "2001:db8:aaaa::2", "fd00:9::2"


def ip(node: Node, *commands: str) -> None:
    for command in commands:
        node.run(f"ip {command}")


def value_of(node: Node, name: str) -> int:
    return int(node.run(f"sysctl -n net.{name}"))


def wait_for_looks(router: Router) -> None:
    """Each look puts this setting back, so after three, one has begun and ended since the call."""
    for _ in range(3):
        router.sysctl("net.ipv4.conf.all.rp_filter", 1)
        wait_for("a look at the kernel", lambda: value_of(router, "ipv4.conf.all.rp_filter") == 0, timeout=15)


def add_lan(net: Network, border: Router, interface: str = "lan0", start: str = "192.168.1.") -> Node:
    host = net.node(interface)
    net.wire(border, interface, host, "eth0")
    ip(border, f"address add {start}1/24 dev {interface}")
    ip(host, f"address add {start}53/24 dev eth0", f"route add default via {start}1")
    return host


def tunnel_behind_rule(net: Network, selector: str) -> tuple[Node, Router, Router]:
    """A district whose IPv6 leaves beside the uplink, by a table of its own."""
    server, border, lamp = district(net, open_prefixes=["2000::/3"])
    net.wire(border, "six0", server, "six0")
    ip(server, "address add 2001:db8:66::1/64 dev six0 nodad", f"route replace {POOL6} via 2001:db8:66::2",
       f"address add {PUBLIC6} dev lo", f"address add {PRIVATE6} dev lo")
    ip(border, "-6 route delete default", "address add 2001:db8:66::2/64 dev six0 nodad",
       "route add default via 2001:db8:66::1 table 200", f"-6 rule add {selector} table 200 priority 32765",
       "-6 rule add table main suppress_prefixlength 0 priority 32764")
    net.start(border, lamp)
    return server, border, lamp


ANY_SOURCE, POOL_ONLY = "not fwmark 200", f"from {POOL6}"


@pytest.mark.parametrize("selector", [ANY_SOURCE, POOL_ONLY], ids=["any-source", "pool-only"])
def test_ipv6_behind_a_rule_reaches_the_internet_and_no_private_host(net: Network, selector: str) -> None:
    server, _, lamp = tunnel_behind_rule(net, selector)
    phone, view = served_phone(net, lamp), Capture(server, "six0")
    phone.wait_to_ping(PUBLIC6, timeout=15)
    phone.send_udp(phone.address6(), PRIVATE6, b"refuse", OPEN)
    assert phone.pings(PUBLIC6) and not view.received(b"refuse")


def test_an_open_port_reaches_no_lan_behind_another_programs_throw_route(net: Network) -> None:
    _, border, lamp = district(net)
    lan = add_lan(net, border)
    ip(border, "-6 rule add table 200 priority 5000")
    starts = ["fd00:9::", "2001:db8:eeee::"]
    for start in starts:
        ip(border, f"address add {start}1/64 dev lan0 nodad", f"route add throw {start}/64 table 200")
        ip(lan, f"address add {start}2/64 dev eth0 nodad")
    net.start(border, lamp)
    phone, view = served_phone(net, lamp), Capture(lan, "eth0")
    phone.wait_to_ping(SERVER6)
    for start in starts:
        border.wait_to_ping(f"{start}2")
        phone.send_udp(phone.address6(), f"{start}2", b"refuse", OPEN)
    assert phone.pings(SERVER6) and not view.received(b"refuse")


@pytest.mark.parametrize("selector", [ANY_SOURCE, POOL_ONLY], ids=["any-source", "pool-only"])
def test_a_local_range_is_guarded_where_ipv6_is_behind_a_rule(net: Network, selector: str) -> None:
    _, border, lamp = tunnel_behind_rule(net, selector)
    ip(border, "route add local 2001:db8:ee00::/64 dev lo")
    assert_only_open_port(served_phone(net, lamp), border, "2001:db8:ee00::9")


@pytest.mark.parametrize("name", ["ip_forward", "conf.lan0.forwarding"])
def test_forwarding_that_is_turned_on_later_routes_the_lan(net: Network, name: str) -> None:
    server, border, lamp = district(net, dns=[RESOLVER])
    lan = add_lan(net, border)
    ip(server, "route add 192.168.1.0/24 via 198.51.100.1")
    net.start(border, lamp)
    phone = served_phone(net, lamp)
    phone.wait_to_ping(RESOLVER)
    border.sysctl(f"net.ipv4.{name}", 1)
    wait_for_looks(border)
    assert phone.pings(RESOLVER) and lan.pings(SERVER)


def test_a_resolvers_lan_keeps_its_broadcasts_multicasts_and_guests(net: Network) -> None:
    _, border, lamp = district(net, dns=[RESOLVER])
    lan, guest = add_lan(net, border), net.node("guest")
    ip(border, "link add link lan0 name guest0 type macvlan mode bridge")
    net.move("guest0", border, guest)
    ip(guest, "address add 192.168.1.7/24 dev guest0", "link set guest0 up")
    net.start(border, lamp)
    served_phone(net, lamp).wait_to_ping(RESOLVER)
    for address in ["255.255.255.255", "224.0.0.1"]:
        with listening(border, address, 5353) as service, lan.socket(kind=socket.SOCK_DGRAM) as out:
            out.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
            out.sendto(b"hello", (address, 5353))
            assert heard(service, 5), address
    lan.wait_to_ping("192.168.1.7", timeout=10)


def test_a_lan_routers_errors_reach_phones(net: Network) -> None:
    _, border, lamp = district(net, dns=["192.168.2.53"])
    between, resolver = add_lan(net, border), net.node("resolver")
    net.wire(between, "eth1", resolver, "eth0")
    ip(between, "address add 192.168.2.1/24 dev eth1", "link set eth1 mtu 1300")
    ip(resolver, "address add 192.168.2.53/24 dev eth0", "route add default via 192.168.2.1")
    between.sysctl("net.ipv4.ip_forward", 1)
    ip(border, "route add 192.168.2.0/24 via 192.168.1.53")
    net.start(border, lamp)
    phone = served_phone(net, lamp)
    phone.wait_to_ping("192.168.2.53")
    assert "1300" in phone.attempt("ping -n -c1 -W5 -M do -s 1400 192.168.2.53").stdout


def test_an_open_prefix_answers_by_every_interface_that_leads_into_it(net: Network) -> None:
    _, border, lamp = district(net, open_prefixes=["10.20.0.0/16"])
    for number in [1, 2]:
        ip(add_lan(net, border, f"lan{number}", f"192.168.{number}."), f"address add 10.20.{number}.9 dev lo")
        ip(border, f"route add 10.20.{number}.0/24 via 192.168.{number}.53")
    net.start(border, lamp)
    phone = served_phone(net, lamp)
    for number in [1, 2]:
        phone.wait_to_ping(f"10.20.{number}.9", timeout=15)


def test_advertisements_that_are_turned_off_on_the_uplink_stay_off(net: Network) -> None:
    _, border, lamp = district(net)
    border.sysctl("net.ipv6.conf.wan0.accept_ra", 1)
    net.start(border, lamp)
    assert value_of(border, "ipv6.conf.wan0.accept_ra") == 2
    border.sysctl("net.ipv6.conf.wan0.accept_ra", 0)
    wait_for_looks(border)
    assert value_of(border, "ipv6.conf.wan0.accept_ra") == 0


def test_an_egress_filter_of_the_first_priority_leaves_the_link_in_use(net: Network) -> None:
    _, border, lamp = district(net)
    lamp.run("tc qdisc add dev to-border clsact")
    for priority in [1, 2]:
        lamp.run(f"tc filter add dev to-border egress protocol ip priority {priority} "
                 "u32 match ip dport 9 0xffff flowid :1")
    net.start(border, lamp)
    served_phone(net, lamp).wait_to_ping(SERVER)
    wait_for_looks(lamp)
    filters = lamp.run("tc filter show dev to-border egress")
    assert filters.count("mesh_out:") == 1 and filters.count("match") == 2


@pytest.mark.parametrize("interface", ["to-r1", "lo"])
def test_a_routers_own_packets_on_a_mesh_cable_keep_their_source(net: Network, interface: str) -> None:
    router, neighbour = net.line(2)
    net.start(router, neighbour)
    ip(router, f"address add 10.9.0.2/24 dev {interface}", "route add 10.8.0.0/24 dev to-r1")
    wait_for_looks(router)
    for address in ["10.8.0.9", "224.0.0.251", "255.255.255.255"]:
        assert "src 10.9.0.2 " in router.run(f"ip route get {address} oif to-r1")


def test_the_management_subnet_may_be_on_a_lan_too(net: Network) -> None:
    _, border, lamp = district(net, management="fd5e:7a1d:e000::/64")
    ip(add_lan(net, border), "address add fd5e:7a1d:e000::2/64 dev eth0 nodad")
    ip(border, "address add fd5e:7a1d:e000::1/64 dev lan0 nodad")
    net.start(border, lamp)
    for address in [each["address"] for each in border.ctl("routers")] + ["fd5e:7a1d:e000::2"]:
        border.wait_to_ping(address, timeout=15)


@pytest.mark.parametrize("own_route, host, management", [
    ("2001:db8:cccc::/64", SERVER6, None), ("default", SERVER6, None), ("default", PRIVATE6, None),
    ("default", PRIVATE6, "fd5e:7a1d:e000::/64"), ("default", SERVER6, "2001:db8:fff0::/64"),
], ids=["no-default", "default", "private", "private-with-management", "public-management"])
def test_packet_too_big_keeps_off_a_routers_own_default_route(
        net: Network, own_route: str, host: str, management: str | None) -> None:
    server, border, relay = district(net, management=management, open_prefixes=["fd00:9::/64"])
    ip(server, f"address add {PRIVATE6} dev lo")
    far = net.router("far", ipv6=POOL6, management=management)
    net.link(relay, far)
    net.wire(relay, "wan0", net.node("provider"), "eth0")
    ip(relay, "link set to-far mtu 1400", "address add 2001:db8:dddd::2/64 dev wan0 nodad",
       f"route add {own_route} via 2001:db8:dddd::1")
    net.start(border, relay, far)
    phone = served_phone(net, far)
    phone.wait_to_ping(host)
    with server.socket(socket.AF_INET6) as listener, phone.socket(socket.AF_INET6) as near:
        listener.bind((host, 80))
        listener.listen()
        near.settimeout(15)
        near.connect((host, 80))
        with listener.accept()[0] as sender:
            sender.send(bytes(4000))
            assert heard(near, 15)


def test_a_router_speaks_to_another_from_its_management_address(net: Network) -> None:
    first, second = net.line(2, ipv6=POOL6, management="fd5e:7a1d:e000::/64")
    net.start(first, second)
    own, other = [re.findall(r"fd5e:[^/]*", router.run("ip address"))[0] for router in [first, second]]
    first.wait_to_ping(other)
    assert f"src {own} " in first.run(f"ip route get {other}")


def test_a_guard_that_was_removed_while_no_daemon_ran_is_back_once_one_starts(net: Network) -> None:
    server, border, lamp = district(net)
    net.start(border, lamp)
    phone = served_phone(net, lamp)
    assert " bpf " in first_filter(lamp, "br-guest")
    phone.wait_to_ping(SERVER)
    lamp.stop()
    with listening(server, SERVER, CLOSED) as beyond:
        knock(phone, SERVER, CLOSED)
        assert heard(beyond, 3) and beyond.recv(16)
        lamp.run("tc qdisc delete dev br-guest clsact")
        knock(phone, SERVER, CLOSED)
        assert not heard(beyond, 1)
    with listening(lamp, GATEWAY, CLOSED) as closed:
        knock(phone, GATEWAY, CLOSED)
        assert not heard(closed, 3)
    lamp.start()
    lamp.wait_ready()
    phone.wait_to_ping(SERVER)
    with listening(lamp, GATEWAY, CLOSED) as closed:
        knock(phone, GATEWAY, CLOSED)
        assert not heard(closed, 3)


def test_a_neighbours_mac_address_comes_only_from_an_authentic_packet(net: Network) -> None:
    first, second = net.line(2)
    net.start(first, second)
    forgery = udp_packet(first.ctl("neighbours")[0]["at"]["address"], "ff02::1:6", b"\x2a\x02\0\0", 6696, ttl=1)
    with first.paused():
        time.sleep(8)  # so that it holds to no address, as with a new neighbour
        second.kill()
        Capture(second, "to-r0").send("33:33:00:01:00:06", "02:00:00:00:0b:ad", *forgery)
    wait_for("the forgery to be counted", lambda: "babel_no_mac" in first.ctl("status")["counters"])
    wait_for_looks(first)
    assert "0b:ad" not in first.run("ip neighbour")


def test_a_neighbour_that_returns_with_another_mac_address_is_reached(net: Network) -> None:
    first, second = net.line(2)
    second.run("ip link set to-r0 addrgenmode none")  # or the kernel may yet add an address of its own
    second.run("ip -6 address flush dev to-r0")
    second.run("ip address add fe80::2/64 dev to-r0 nodad")
    net.start(first, second)
    second.kill()
    second.run("ip link set to-r0 address 02:00:00:00:60:0d")
    second.start()
    wait_for("the new address",
             lambda: "fe80::2 dev to-r1 lladdr 02:00:00:00:60:0d" in first.run("ip neighbour"))
    phones = [net.phone(f"at-{router.name}", router) for router in [first, second]]
    phones[0].lease()
    phones[0].wait_to_ping(phones[1].lease())


def test_a_replay_does_not_change_the_mac_address_of_a_neighbour_that_is_away(net: Network) -> None:
    first, second = net.line(2)
    view = Capture(first, "to-r1")
    net.start(first, second)
    group = "33:33:00:01:00:06"
    recorded = [frame.data for frame in view.received() if frame.data.startswith(octets(group))][-1]
    second.kill()
    first.kill()
    first.start()
    first.wait_ready()
    # A virtual cable leaves the checksum unfinished, so the packet is made anew.
    replay = udp_packet(socket.inet_ntop(socket.AF_INET6, recorded[22:38]), "ff02::1:6", recorded[62:], 6696, 1)

    def challenged() -> bool:
        Capture(second, "to-r0").send(group, "02:00:00:00:0b:ad", *replay)
        return "babel_challenged" in first.ctl("status")["counters"]

    wait_for("the replay to be challenged", challenged)
    wait_for_looks(first)
    assert "0b:ad" not in first.run("ip neighbour")
