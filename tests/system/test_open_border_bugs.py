"""Phones that are failed by a change of a border's rules, or beside the operator's own."""

import contextlib
import json
import socket
from pathlib import Path

import pytest

from conftest import EMULATED
from rig import POOL, Network, Node, Transfer, holds_for, wait_for
from rig.border import POOL6, SECOND_GATEWAY as MODEM, SERVER, SERVER6, add_border, put_behind_a_modem
from rig.open_bug import open_bug, the_bug
from rig.providers import DNS_QUERY, Providers, connect
from test_beside_other_settings import ip
from test_border_firewall import online_phone
from test_forgotten_connections import FLUSH_TRACKING, NETLINK_NETFILTER, doomed_connection
from test_guards_fail_closed import district, heard
from test_open_client_bugs import OFFICE, WEB, add_office, is_answered, online, street
from test_open_flow_bugs import HANG_S
from test_operations import reload
from test_port_blocks import BLOCK, FIRST_SHARED, PUBLIC, District
from test_public_ports import bound, public_end

TRACKED = Path("/proc/net/nf_conntrack")
needs_br_netfilter = pytest.mark.skipif(not Path("/proc/sys/net/bridge").exists(), reason="needs br_netfilter")


def new_flow_works(phone: Node, server: Node, address: str) -> bool:
    with bound(phone) as near, bound(server, address) as far:
        return is_answered(near, far)


@open_bug("Linux settles NAT at a flow's first packet, and a reload only rewrites the rules")
def test_an_open_flow_is_translated_once_nat_is_turned_on(net: Network) -> None:
    server, border, lamp = street(net)
    border.settings["nat"] = False
    ip(server, f"route add {POOL} via {PUBLIC}")
    net.start(border, lamp)
    phone = online(net, lamp)
    with bound(phone) as near, bound(server, SERVER) as far:
        wait_for("the flow to work", lambda: is_answered(near, far))
        ip(server, f"route replace blackhole {POOL}")
        reload(border, nat=True)
        wait_for("new flows to work", lambda: new_flow_works(phone, server, SERVER))
        with the_bug():
            wait_for("its translation", lambda: public_end(near, far)[0] == PUBLIC, 15)


@open_bug("only the firewall knows the uplink's subnets, and it first accepts what is established")
def test_a_host_beside_the_uplink_that_is_closed_again_hears_no_more_of_an_old_connection(net: Network) -> None:
    server, border, lamp = street(net, open_prefixes=[MODEM])
    put_behind_a_modem(server, border, 10)
    net.start(border, lamp)
    phone = online(net, lamp, MODEM)
    near, far = connect(server, MODEM, phone)

    def is_closed() -> bool:
        with contextlib.suppress(OSError):
            return not (near.send(b"?") and heard(far, 15) and far.recv(1))
        return True

    with near, far:
        reload(border, open_prefixes=[])
        wait_for("new flows to be refused", lambda: not new_flow_works(phone, server, MODEM))
        with the_bug():
            wait_for("the old one to end", is_closed, 5)


@pytest.mark.long
@open_bug("routers prod only after a border's boot, or its loss of an address")
def test_a_listener_is_told_once_its_borders_tracking_is_flushed(net: Network) -> None:
    with doomed_connection(net, 1) as (border, _, near):
        with border.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_NETFILTER) as netlink:
            netlink.send(FLUSH_TRACKING)
        with the_bug():
            assert heard(near, HANG_S)


@pytest.mark.radio  # whose kernel has flow tables
@open_bug("Linux lists an offloaded connection with no state, so the border takes it for closed", EMULATED)
def test_offloaded_connections_are_ended_when_the_line_dies_behind_its_modem(net: Network) -> None:
    server, border, lamp = street(net)
    put_behind_a_modem(server, border, 10)
    spare = add_border(net, server, "spare", 3, uplink_preference=50)
    net.link(spare, lamp)
    border.nft("table inet own { flowtable fast { hook ingress priority 0; devices = { wan0 }; }; "
               "chain c { type filter hook forward priority 0; meta l4proto tcp flow add @fast; }; }")
    hosts = [WEB, "203.0.113.81"]
    ip(server, *(f"address add {host} dev lo" for host in hosts))
    net.start(border, lamp)
    phone = online(net, lamp, WEB)
    ends = [connect(server, host, phone) for host in hosts]
    spare.start()
    net.settle(border, spare, lamp)
    holds_for("both work", lambda: all(
        near.send(b"?") and far.send(far.recv(1)) and near.recv(1) for near, far in ends), 8)
    server.nft("table ip line { chain in { type filter hook prerouting priority 0; "
               f"ip saddr 198.51.100.10 ip daddr != {MODEM} drop; }}; }}")
    for near, _ in ends:
        near.send(b"still there?")
    with the_bug():
        assert heard(ends[0][0], HANG_S + 15)


@pytest.mark.skipif(not TRACKED.exists(), reason="needs the kernel's list of tracked flows")
@open_bug("a border takes any short exchange with port 53 for a question")
def test_a_quiet_vpn_on_port_53_outlasts_a_question(net: Network) -> None:
    server, border, lamp = street(net)
    border.sysctl("net.netfilter.nf_conntrack_tcp_timeout_time_wait", 3)  # It looks three times in that.
    net.start(border, lamp)
    phone = online(net, lamp)

    def is_tracked(end: socket.socket) -> bool:
        return f"sport={end.getsockname()[1]} dport=53 " in border.run("cat", TRACKED)

    with bound(phone) as vpn, bound(phone) as resolver, bound(server, SERVER, 53) as far:
        callers = []
        for near, first in [(vpn, b"\1\0\0\0" + b"\xa5" * 144), (resolver, DNS_QUERY)]:
            wait_for("its first datagram", lambda: near.sendto(first, far.getsockname()) and heard(far, 5))
            callers.append(far.recvfrom(1)[1])
            far.sendto(first, callers[-1])
            assert heard(near, 30) and near.recv(1)
        wait_for("the question to be forgotten", lambda: not is_tracked(resolver), 90)
        with the_bug():
            holds_for("the VPN is not", lambda: is_tracked(vpn), 30)
            assert far.sendto(b"news", callers[0]) and heard(vpn, 10)


@open_bug("lan_in passes answers only from opened hosts and resolvers")
def test_a_host_on_the_lan_answers_what_the_operators_dnat_leads_to_it(net: Network) -> None:
    _, border, lamp = street(net)
    office = add_office(net, border)
    border.nft("table ip own { chain in { type nat hook prerouting priority dstnat;"
               f" iifname tidemesh0 ip daddr {WEB} dnat to {OFFICE}; }}; }}")
    net.start(border, lamp)
    with bound(online(net, lamp)) as near, bound(office, OFFICE, 123) as far:
        wait_for("the office to hear", lambda: near.sendto(b"?", (WEB, 123)) and heard(far, 0.5))
        caller = far.recvfrom(1)[1]
        with the_bug():
            wait_for("its answer", lambda: far.sendto(b"!", caller) and heard(near, 0.5), 5)


@needs_br_netfilter
@pytest.mark.parametrize("filters_tagged", [
    0, pytest.param(1, marks=open_bug("the bridge shows the firewall even frames that its port has tagged"))])
def test_a_lampposts_own_firewall_stops_no_phone(net: Network, filters_tagged: int) -> None:
    server, border, lamp = street(net)
    lamp.sysctl("net.bridge.bridge-nf-call-iptables", 1)
    lamp.sysctl("net.bridge.bridge-nf-filter-vlan-tagged", filters_tagged)
    lamp.nft("table inet own { chain early { type filter hook prerouting priority 0;"
             " ct state new tcp flags & (fin | syn | rst | ack) != syn drop; }; }")
    net.start(border, lamp)
    phone = online(net, lamp)
    with server.socket() as listener, phone.socket() as near:
        listener.bind((SERVER, 0))
        listener.listen()
        near.settimeout(30)
        near.connect(listener.getsockname())
        near.send(b"hello")
        with the_bug():
            assert heard(listener, 10)


@needs_br_netfilter
def test_a_long_datagram_opens_a_flow_at_a_borders_own_radio(net: Network) -> None:
    providers = Providers(net, link_kbps=100_000)
    border = providers.borders[0]
    border.sysctl("net.bridge.bridge-nf-call-iptables", 1)
    phone = providers.start()
    phone.roam(border)

    def gets_out(size: int) -> bool:
        with bound(phone) as near, bound(providers.server, SERVER) as far:
            return bool(near.sendto(bytes(size), far.getsockname())) and heard(far, 3)

    wait_for("a shorter one to get out", lambda: gets_out(8000))
    holds_for("long ones do", lambda: gets_out(20_000) or gets_out(20_000), 20)


@open_bug("a block is free after five quiet minutes, but its connections are tracked for hours")
def test_a_phone_connects_though_its_blocks_last_holders_left_connections_open(net: Network) -> None:
    blocks = District(net, 4)
    *visitors, newcomer = blocks.phones

    def deal_the_first_block_to(address: str) -> None:
        """As the table would, five minutes after its last holder left."""
        blocks.border.nft("flush map inet tidemesh_ports owners\nflush set inet tidemesh_ports rates\n"
                          f"add element inet tidemesh_ports owners {{ {address} : 0:1 }}")

    with contextlib.ExitStack() as ends:
        listener = ends.enter_context(blocks.server.socket())
        listener.bind((SERVER, 0))
        listener.listen()
        for number, visitor in enumerate(visitors):
            deal_the_first_block_to(visitor.address)
            for _ in range(number, BLOCK, len(visitors)):
                near = ends.enter_context(visitor.socket())
                near.settimeout(30)
                near.connect(listener.getsockname())
                far, (_, port) = listener.accept()
                ends.enter_context(far)
                assert port < FIRST_SHARED
            visitor.leave()
        deal_the_first_block_to(newcomer.address)
        near = ends.enter_context(newcomer.socket())
        near.settimeout(5)
        with the_bug():
            assert near.connect_ex(listener.getsockname()) == 0


@open_bug("a packet's priority holds its block's number, and is then set to 0")
def test_port_blocks_leave_the_operators_traffic_class(net: Network) -> None:
    blocks = District(net, 1)
    blocks.border.run("tc -batch -", stdin="qdisc add dev wan0 root handle 1: htb\n"
                                           "class add dev wan0 parent 1: classid 1:20 htb rate 1mbit\n")
    blocks.border.nft("table ip own { chain c { type filter hook forward priority mangle;"
                      ' iifname tidemesh0 meta priority set "1:20"; }; }')
    blocks.connections(blocks.phones[0], 1)
    with the_bug():
        assert " Sent 0 bytes" not in blocks.border.run("tc -statistics class show dev wan0")


@open_bug("only what comes in by the uplink itself waits for its turn")
def test_ipv6_that_comes_by_a_tunnel_takes_its_turn_on_a_shared_uplink(net: Network) -> None:
    server, border, lamp = district(net, link_kbps=100_000)
    border.settings.update(uplink_kbps=10_000, open_prefixes=["2000::/3"])
    ip(border, "-6 address flush dev wan0 scope global")
    for node, own, other, to in [(server, 2, 1, POOL6), (border, 1, 2, "::/0")]:
        ip(node, f"link add six mtu 1450 up type vxlan id 6 local 198.51.100.{own} remote 198.51.100.{other}"
                 " dstport 4789", f"address add 2001:db8:ff66::{own}/64 dev six nodad",
           f"route replace {to} via 2001:db8:ff66::{other} dev six")
        node.run("ethtool --offload six tx off tso off gso off")
    phone = online_phone(net, border, lamp)

    def queued_of_a_download_from(address: str) -> float:
        def queued() -> int:
            return int(json.loads(border.run("tc -json -statistics qdisc show dev tidemesh1 root"))[0]["bytes"])

        before = queued()
        with Transfer(server, address, phone) as download:
            download.wait_for_progress("its start")
        return (queued() - before) / download.received

    assert queued_of_a_download_from(SERVER) >= 1
    with the_bug():
        assert queued_of_a_download_from(SERVER6) >= 1


def test_with_plain_routes_ipv6_may_come_back_by_another_border(net: Network) -> None:
    server, border, lamp = district(net, routes="plain")
    other = add_border(net, server, "other", 3, ipv6=POOL6, routes="plain")
    net.link(other, lamp)
    ip(server, f"route replace {POOL6} via 2001:db8:ffff::1")
    phone = online_phone(net, border, lamp)
    near, far = connect(server, SERVER6, phone)
    other.start()
    net.settle(border, other, lamp)
    with near, far:
        ip(server, f"route add {phone.address6()} via 2001:db8:ffff::3")
        far.send(b"news")
        assert heard(near, 10)
