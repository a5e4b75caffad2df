"""Every guard holds in each state of the daemons, whether or not the firewall is flushed."""

import contextlib
import socket
from dataclasses import dataclass

import pytest

from rig import GATEWAY, GATEWAY_MAC, Capture, Network, Node, Phone, Router, holds_for, wait_for
from rig.border import SERVER, SERVER6
from rig.packets import udp_packet
from rig.providers import connect, family_of
from test_beside_other_settings import ip
from test_border import PUBLIC
from test_border_firewall import on_both_kernels, online_phone, source_seen
from test_guards import BRIDGE_GROUP
from test_guards_fail_closed import CLOSED, GATEWAY6, district, heard
from test_rules_beside_a_border import LAN6, add_lan6

# As Debian's /etc/nftables.conf begins. It keeps connections tracked, and so has fragments joined.
RELOAD = """flush ruleset
table inet filter { chain input { type filter hook input priority filter; ct state established accept; }; }"""
HOST6, OTHER6 = "2001:db8:cafe::2", "2001:db8:beef::2"


@dataclass
class Knock:
    sender: Node
    receiver: Node
    address: str
    port: int = 0
    size: int = 5
    header: int = 0  # of IPv6, as a socket option


def arrivals(knocks: list[Knock]) -> list[str]:
    with contextlib.ExitStack() as stack:
        services = []
        for each in knocks:
            service, out = (stack.enter_context(node.socket(family_of(each.address), socket.SOCK_DGRAM))
                            for node in [each.receiver, each.sender])
            service.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            service.bind(("", each.port))
            if each.header:
                out.setsockopt(socket.IPPROTO_IPV6, each.header, bytes([0, 0, 1, 4, 0, 0, 0, 0]))
            out.sendto(bytes(each.size), (each.address, service.getsockname()[1]))
            services.append(service)
        found = [f"{each.sender.name} reached {each.address} with {each.size} bytes"
                 for each, service in zip(knocks, services) if heard(service, 1.5 / len(knocks))]
    return found


def add_host(net: Network, router: Router, name: str, address: str) -> Node:
    host, gateway = net.node(name), address[:-1] + "1"
    net.wire(router, name, host, "eth0")
    ip(router, f"address add {gateway}/64 dev {name} nodad")
    ip(host, f"address add {address}/64 dev eth0 nodad", f"route add default via {gateway} mtu 1280")
    host.wait_to_ping(gateway)
    return host


@pytest.mark.parametrize("flushed", [False, True], ids=["kept", "flushed"])
@pytest.mark.parametrize("state", ["running", "stopped", "killed", "starting"])
def test_every_guard_holds(net: Network, state: str, flushed: bool) -> None:
    server, border, lamp = district(net, dns=[LAN6])
    lan, host = add_lan6(net, border), add_host(net, lamp, "host", HOST6)
    ip(server, f"route add 100.64.0.0/14 via {PUBLIC}", f"route add 192.168.1.0/24 via {PUBLIC}",
       "route add fd00::/8 via 2001:db8:ffff::1")
    phone, other = online_phone(net, border, lamp), net.phone("other", lamp)
    other.lease()
    own6, other6 = phone.address6(), other.address6()
    phone.wait_to_ping(other6)
    knocks = [Knock(server, phone, phone.address), Knock(phone, lamp, GATEWAY), Knock(phone, lamp, GATEWAY6),
              Knock(phone, border, PUBLIC), Knock(phone, border, "2001:db8:ffff::1"),
              Knock(host, lan, LAN6, 53), Knock(phone, other, other.address, 68)]
    knocks += [Knock(sender, phone, own6, size=size) for sender in [server, lan, host] for size in [5, 3000]]
    knocks += [Knock(sender, lan, address) for sender in [server, phone] for address in ["192.168.1.53", LAN6]]
    knocks += [Knock(phone, other, other6, 546, header=header)
               for header in [0, socket.IPV6_HOPOPTS, socket.IPV6_DSTOPTS]]
    for router in [border, lamp]:
        if state != "running":
            router.stop() if state == "stopped" else router.kill()
        if flushed:
            router.nft(RELOAD)
        if state == "starting":
            router.start()
        assert arrivals(knocks) == []
        assert source_seen(phone, server, SERVER) != phone.address


@on_both_kernels
def test_a_flushed_border_with_no_daemon_is_in_reach_and_leaves_no_bad_flow(net: Network, kernel: str) -> None:
    server, border, lamp = district(net)
    lan = add_lan6(net, border)
    ip(server, "route add fd00::/8 via 2001:db8:ffff::1")
    phone = online_phone(net, border, lamp)
    border.kill()
    border.nft(RELOAD)
    assert arrivals([Knock(server, lan, LAN6), Knock(server, phone, phone.address6())]) == []
    for address in [PUBLIC, "2001:db8:ffff::1"]:
        for end in connect(border, address, server):
            end.close()
    with phone.socket(kind=socket.SOCK_DGRAM) as near, server.socket(kind=socket.SOCK_DGRAM) as far:
        far.bind((SERVER, CLOSED))
        near.sendto(b"hello", far.getsockname())
        border.start()
        wait_for("the call to get out", lambda: near.sendto(b"hello", far.getsockname()) and heard(far, 0.2))
        assert far.recvfrom(9)[1][0] == PUBLIC


def bridge_uplink(border: Router, br_netfilter: int) -> None:
    border.add_bridge("br-wan")
    border.settings["uplink"] = "br-wan"
    ip(border, "address flush dev wan0", "link set wan0 master br-wan",
       f"address add {PUBLIC} peer {SERVER} dev br-wan", f"route replace default via {SERVER}",
       "address add 2001:db8:ffff::1/128 dev br-wan nodad", f"route add {SERVER6} dev br-wan",
       f"route replace default via {SERVER6} dev br-wan")
    for family in ["iptables", "ip6tables"]:
        border.sysctl(f"net.bridge.bridge-nf-call-{family}", br_netfilter)


@pytest.mark.parametrize("br_netfilter", [0, 1])
def test_an_uplink_that_is_a_bridge_works_and_stays_closed(net: Network, br_netfilter: int) -> None:
    server, border, lamp = district(net)
    lan = add_lan6(net, border)
    ip(server, "route add fd00::/8 via 2001:db8:ffff::1")
    bridge_uplink(border, br_netfilter)
    phone = online_phone(net, border, lamp)
    knocks = [Knock(server, lan, LAN6), Knock(server, phone, phone.address6())]
    assert arrivals(knocks) == []
    border.kill()
    border.nft(RELOAD)
    assert arrivals(knocks) == []


@pytest.mark.parametrize("forwarded_before", [0, 1])
def test_a_lampposts_own_network_reaches_the_district_only_if_it_is_named(
        net: Network, forwarded_before: int) -> None:
    server, border, lamp = district(net)
    host, other = add_host(net, lamp, "host", HOST6), add_host(net, lamp, "other", OTHER6)
    lamp.sysctl("net.ipv6.conf.all.forwarding", forwarded_before)
    phone = online_phone(net, border, lamp)
    assert arrivals([Knock(host, phone, phone.address6()), Knock(host, server, SERVER6)]) == []
    assert bool(source_seen(host, other, OTHER6)) == forwarded_before
    lamp.reload(inbound_from=["host"])
    wait_for("the host to be let in", lambda: source_seen(host, phone, phone.address6()))


def test_a_connection_from_outside_ends_with_the_rule_that_let_it_in(net: Network) -> None:
    server, border, lamp = district(net)
    border.settings["inbound_from"] = ["wan0"]
    phone = online_phone(net, border, lamp)
    near, far = connect(phone, phone.address6(), server)
    with near, far:
        border.reload(inbound_from=[])
        wait_for("the new rules", lambda: not source_seen(server, phone, phone.address6()))
        near.send(b"still in")
        assert not heard(far, 1)


def test_a_flushed_border_with_no_daemon_takes_no_datagram_at_its_inner_address(net: Network) -> None:
    server, border, lamp = district(net, management="fd5e:7a1d:e000::/64")
    net.give_access(border)
    ip(server, f"route add {GATEWAY} via {PUBLIC}", "route add fd00::/8 via 2001:db8:ffff::1")
    border.settings["inbound_from"] = ["wan0"]
    online_phone(net, border, lamp)
    inner = [GATEWAY, GATEWAY6, border.ctl("status")["address"]]
    for address in inner:
        wait_for(f"{address} to be open", lambda: source_seen(server, border, address))
    border.kill()
    border.nft(RELOAD)
    assert not any(source_seen(server, border, GATEWAY6) for _ in range(5))
    assert not arrivals([Knock(server, border, address, size=size) for address in inner for size in [5, 3000]])


def test_a_lamppost_forwards_between_its_own_networks_once_the_operator_turns_that_on(net: Network) -> None:
    _, border, lamp = district(net)
    host, other = add_host(net, lamp, "host", HOST6), add_host(net, lamp, "other", OTHER6)
    phone = online_phone(net, border, lamp)
    lamp.stop()
    lamp.start()
    net.settle(border, lamp)
    assert not source_seen(host, other, OTHER6)
    lamp.sysctl("net.ipv6.conf.all.forwarding", 1)
    wait_for("forwarding", lambda: source_seen(host, other, OTHER6))
    assert arrivals([Knock(host, phone, phone.address6())]) == []


def filter_first(border: Router) -> None:
    border.run("tc qdisc add dev wan0 ingress")
    border.run("tc filter add dev wan0 parent ffff: prio 1 protocol all u32 match u32 0 0 flowid :1")


def flushed_behind_a_filter(net: Network) -> tuple[Node, Node, Phone]:
    server, border, lamp = district(net)
    lan = add_lan6(net, border)
    ip(server, "route add fd00::/8 via 2001:db8:ffff::1", f"route add 192.168.1.0/24 via {PUBLIC}")
    filter_first(border)
    phone = online_phone(net, border, lamp)
    holds_for("there is no fault", lambda: not border.ctl("status")["faults"], 1)
    wait_for("the daemon's filter", lambda: "uplink_in" in border.run("tc filter show dev wan0 parent ffff:"))
    border.stop()
    border.nft(RELOAD)
    return server, lan, phone


def test_the_operators_filter_may_come_first_on_the_uplink(net: Network) -> None:
    server, lan, phone = flushed_behind_a_filter(net)
    assert arrivals([Knock(server, phone, phone.address6()), Knock(server, lan, LAN6)]) == []


def test_a_filter_before_the_latch_opens_no_lan_in_ipv4(net: Network) -> None:
    server, lan, _ = flushed_behind_a_filter(net)
    assert not source_seen(server, lan, "192.168.1.53")


def test_a_lan_that_the_operator_forwards_keeps_its_way_out_behind_such_a_filter(net: Network) -> None:
    server, border, lamp = district(net)
    lan = add_lan6(net, border)
    ip(server, f"route add 192.168.1.0/24 via {PUBLIC}")
    filter_first(border)
    online_phone(net, border, lamp)
    wait_for("the bar", lambda: "iif wan0" in border.run("ip -4 rule show priority 11601"))
    border.run("sysctl net.ipv4.conf.lan0.forwarding=1 net.ipv4.conf.lan0.rp_filter=1")
    wait_for("the LAN's packet", lambda: source_seen(lan, server, SERVER))


def test_an_uplink_that_is_made_anew_at_a_flushed_border_with_no_daemon_reaches_no_lan(net: Network) -> None:
    server, border, lamp = district(net)
    lan = add_lan6(net, border)
    online_phone(net, border, lamp)
    border.kill()
    border.nft(RELOAD)
    ip(border, "link delete wan0")
    net.wire(border, "wan0", server, "border")
    ip(border, "address add 2001:db8:ffff::1/64 dev wan0 nodad")
    ip(server, "link set dev border master eth0", "neighbour flush dev eth0",
       "route add fd00::/8 via 2001:db8:ffff::1")
    border.wait_to_ping(SERVER6)
    holds_for("the LAN is closed", lambda: not source_seen(server, lan, LAN6), 15)


@pytest.mark.radio  # whose kernel has flow tables
def test_a_flushed_flow_table_lets_no_opened_host_call_phones(net: Network) -> None:
    _, border, lamp = district(net, open_prefixes=[LAN6])
    lan = add_lan6(net, border)
    phone = online_phone(net, border, lamp)
    border.nft("table inet own { flowtable fast { hook ingress priority 0; devices = { lan0, wan0 }; }; "
               "chain c { type filter hook forward priority 0; meta l4proto { 6, 17 } flow add @fast; }; }")
    near, far = connect(lan, LAN6, phone)
    with near, far:
        def chat() -> bool:
            return bool(near.send(b"?") and far.send(far.recv(1)) and near.recv(1))

        holds_for("the offloaded connection works", chat, 3)
        border.kill()
        holds_for("it works with no daemon", chat, 3)
    border.nft(RELOAD)
    assert not source_seen(lan, phone, phone.address6())


def test_a_lan_that_the_operator_forwards_for_passes_a_strict_test_of_the_reverse_path(net: Network) -> None:
    server, border, lamp = district(net)
    lan = add_lan6(net, border)
    border.sysctl("net.ipv6.conf.all.forwarding", 1)
    border.nft("table ip6 own { chain c { type filter hook forward priority 0; "
               "fib saddr . mark . iif oif missing drop; }; }")
    online_phone(net, border, lamp)
    wait_for("the LAN to get out", lambda: source_seen(lan, server, SERVER6))
    holds_for("it still does", lambda: source_seen(lan, server, SERVER6), 1)


def test_no_answer_meets_a_rule_for_the_operators_marks(net: Network) -> None:
    _, border, lamp = district(net)
    add_lan6(net, border)
    for family, gateway in [("-4", "192.168.1.53"), ("-6", LAN6)]:
        ip(border, f"route add default via {gateway} table 100",
           *[f"{family} rule add fwmark {mark} lookup 100 priority 1000" for mark in ["1", "2/6", "0x10/0x10"]])
    online_phone(net, border, lamp)
    assert border.ctl("status")["faults"] == []


def knocks_heard(phone: Phone, lamp: Router) -> list[str]:
    """By every way that a frame can be for a router."""
    ways = [(GATEWAY_MAC, phone.address, GATEWAY), (GATEWAY_MAC, phone.address6(), GATEWAY6),
            ("ff:ff:ff:ff:ff:ff", "0.0.0.0", "255.255.255.255"), ("33:33:00:00:00:01", "fe80::99", "ff02::1"),
            (BRIDGE_GROUP, phone.address, GATEWAY)]
    found = []
    for to_mac, source, address in ways:
        with lamp.socket(family_of(address), socket.SOCK_DGRAM) as service:
            service.bind(("", CLOSED))
            Capture(phone).send(to_mac, phone.mac, *udp_packet(source, address, b"knock", port=CLOSED))
            found += [f"{address} by {to_mac}"] * heard(service, 0.3)
    return found


@on_both_kernels
def test_a_routers_ports_stay_closed_if_its_guard_is_removed_while_no_daemon_runs(
        net: Network, kernel: str) -> None:
    _, border, lamp = district(net)
    # With no bridge between, which would keep frames for its group.
    phone = Phone("phone", net.folder / "phone", net.air, "02:00:00:00:02:01")
    net.nodes.append(phone)
    net.wire(phone, "wlan0", lamp, "wlan1", phone.mac)
    lamp.run("ip link set wlan1 master br-guest")
    net.start(border, lamp)
    phone.lease()
    lamp.kill()
    net.start(lamp)
    phone.wait_to_ping(GATEWAY)
    phone.wait_to_ping(GATEWAY6)
    lamp.kill()
    for interface in ["br-guest", "wlan1"]:
        lamp.run(f"tc qdisc delete dev {interface} clsact")
    assert knocks_heard(phone, lamp) == []
    lamp.run(*lamp.program, "--clean", "--config", lamp.configure())
    ip(lamp, f"address add {GATEWAY}/14 dev br-guest", f"address add {GATEWAY6}/46 dev br-guest nodad",
       f"link set br-guest address {GATEWAY_MAC}")
    assert len(knocks_heard(phone, lamp)) == 5
