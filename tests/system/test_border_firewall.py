"""The nftables table that a border's daemon keeps, with nothing loaded by hand."""

import contextlib
import socket
import struct
from typing import Iterator

import pytest

from rig import BUILD, Capture, Network, Node, Phone, Router, holds_for, wait_for
from rig.border import POOL6, SERVER, SERVER6, wait_for_state
from rig.node import Argument
from test_beside_other_settings import POOL_ONLY, PUBLIC6, ip, tunnel_behind_rule
from test_border import PUBLIC
from test_guards_fail_closed import CLOSED, GATEWAY6, district, family_of, heard, listening, served_phone
from test_health import assert_alerts, scrape
from test_rules_beside_a_border import LAN6, add_lan6

OWN_NAT = "add table ip own\nadd chain ip own out { type nat hook postrouting priority srcnat; }\n"

on_both_kernels = pytest.mark.parametrize("kernel", ["own", pytest.param("debian", marks=pytest.mark.radio)])


def online_phone(net: Network, border: Router, lamp: Router) -> Phone:
    net.start(border, lamp)
    phone = served_phone(net, lamp)
    for address in [SERVER, SERVER6]:
        phone.wait_to_ping(address)
    return phone


def table_of(border: Router) -> str:
    return border.attempt("nft --stateless list table inet tidemesh").stdout


def source_seen(sender: Node, receiver: Node, address: str) -> str | None:
    """Of a datagram that begins a new flow."""
    with listening(receiver, address, CLOSED) as service, \
            sender.socket(family_of(address), socket.SOCK_DGRAM) as out:
        for _ in range(3):
            out.sendto(b"knock", (address, CLOSED))
            if heard(service, 0.4):
                return str(service.recvfrom(16)[1][0])
    return None


@on_both_kernels
def test_a_border_does_nat_and_lets_only_answers_in(net: Network, kernel: str) -> None:
    server, border, lamp = district(net, management="fd5e:7a1d:e000::/64")
    lan = add_lan6(net, border)
    phone = online_phone(net, border, lamp)
    wait_for_state(border)
    assert source_seen(phone, server, SERVER) == PUBLIC
    ip(server, f"route add 100.64.0.0/14 via {PUBLIC}", "route add fd00::/8 via 2001:db8:ffff::1")
    inside: list[tuple[Node, str]] = [(phone, phone.address), (phone, phone.address6()), (lan, LAN6),
                                      (border, GATEWAY6)]
    inside += [(router, router.ctl("status")["address"]) for router in [border, lamp]]
    assert [address for node, address in inside if source_seen(server, node, address)] == []
    assert server.pings(PUBLIC)
    border.reload(inbound_from=["wan0"])
    for node, address in inside:
        wait_for(f"a packet for {address} to get in", lambda: source_seen(server, node, address), timeout=10)


def test_only_answers_come_in_by_a_tunnel(net: Network) -> None:
    server, _, lamp = tunnel_behind_rule(net, POOL_ONLY)
    phone = served_phone(net, lamp)
    phone.wait_to_ping(PUBLIC6)
    assert not source_seen(server, phone, phone.address6())


@pytest.mark.parametrize("forwards", [0, 1])
def test_a_lan_that_is_open_to_phones_reaches_them_only_if_it_is_named(net: Network, forwards: int) -> None:
    _, border, lamp = district(net, open_prefixes=["192.168.1.0/24", "fd00:9::/64"])
    lan = add_lan6(net, border)
    border.sysctl("net.ipv4.conf.lan0.forwarding", forwards)
    phone = online_phone(net, border, lamp)
    for address in ["192.168.1.53", LAN6]:
        phone.wait_to_ping(address)
    addresses = [phone.address, phone.address6()]
    assert [address for address in addresses if source_seen(lan, phone, address)] == []
    border.sysctl("net.ipv4.conf.lan0.forwarding", 1)
    border.reload(inbound_from=["lan0"])
    for address in addresses:
        lan.wait_to_ping(address)


@pytest.mark.parametrize("when", ["before", "later"])
def test_the_uplinks_own_subnet_is_closed_unless_it_is_opened(net: Network, when: str) -> None:
    server, border, lamp = district(net)
    hosts = ["203.0.113.7", "2001:db8:eeee::7"]
    ip(server, "address add 203.0.113.7/24 dev eth0", "address add 2001:db8:eeee::7/64 dev eth0 nodad")
    # The second is as DHCPv6 and an advertisement leave it.
    subnets = ["address add 203.0.113.1/24 dev wan0", "address add 2001:db8:eeee::1/128 dev wan0 nodad",
               "route add 2001:db8:eeee::/64 dev wan0"]
    ip(border, *(subnets if when == "before" else []))
    phone = online_phone(net, border, lamp)
    if when == "later":
        assert all(source_seen(phone, server, host) for host in hosts)
        ip(border, *subnets)
        wait_for("the subnets to be noticed", lambda: "2001:db8:eeee::/64" in table_of(border))
    assert [host for host in hosts if source_seen(phone, server, host)] == []
    border.reload(open_prefixes=hosts)
    for host in hosts:
        phone.wait_to_ping(host)


@on_both_kernels
def test_the_table_is_put_back_after_any_change_and_only_then(net: Network, kernel: str) -> None:
    server, border, lamp = district(net)
    phone = online_phone(net, border, lamp)
    wanted = table_of(border)
    for change in ["flush ruleset", "delete table inet tidemesh", "flush chain inet tidemesh translate",
                   "insert rule inet tidemesh forward accept", "add table inet tidemesh { flags dormant; }",
                   "add chain inet tidemesh own { type filter hook forward priority 5; policy drop; }"]:
        border.nft(change)
        wait_for(f"the table after `{change}`", lambda: table_of(border) == wanted, timeout=5)
    assert source_seen(phone, server, SERVER) == PUBLIC
    handles = border.run("nft --handle --stateless list table inet tidemesh")
    border.nft(OWN_NAT)
    holds_for("it is not loaded again",
              lambda: border.run("nft --handle --stateless list table inet tidemesh") == handles, 1)


@pytest.mark.parametrize("rest", [OWN_NAT + "add rule ip own out oifname lan0 masquerade", ""],
                         ids=["with-nat", "with-none"])
def test_a_download_outlives_a_firewalls_reload(net: Network, rest: str) -> None:
    server, border, lamp = district(net)
    phone = online_phone(net, border, lamp)
    server.nft("add table ip seen\nadd chain ip seen in { type filter hook input priority filter; }\n"
               "add rule ip seen in tcp flags rst counter")
    with server.socket(socket.AF_INET) as listener, phone.socket(socket.AF_INET) as near:
        listener.bind((SERVER, 80))
        listener.listen()
        near.connect((SERVER, 80))
        with listener.accept()[0] as far:
            with border.paused():  # for the moment that the daemon needs
                border.nft(f"flush ruleset\n{rest}")
                far.send(b"meanwhile")
                heard(near, 0.1)
            assert heard(near, 5) and "packets 0 " in server.run("nft list table ip seen")


def test_the_table_stays_while_the_daemon_is_stopped_until_it_is_cleaned(net: Network) -> None:
    server, border, lamp = district(net)
    net.give_access(border)
    border.nft(OWN_NAT)
    before = border.run("nft list ruleset")
    net.start(border, lamp)
    phone = served_phone(net, border)
    phone.wait_to_ping(SERVER)
    border.stop()
    assert source_seen(phone, server, SERVER) == PUBLIC
    border.run(*border.program, "--clean", "--config", border.configure())
    assert border.run("nft list ruleset") == before


def test_the_table_follows_the_uplink_and_goes_with_it(net: Network) -> None:
    _, border, lamp = district(net)
    net.start(border, lamp)
    assert table_of(border) and not table_of(lamp)
    border.stop()
    border.start(uplink="wan1")
    wait_for("the new uplink", lambda: "wan1" in table_of(border) and "wan0" not in table_of(border))
    border.stop()
    border.start(uplink=None)
    wait_for("the table to go", lambda: not table_of(border))


def test_the_operators_own_nat_comes_first(net: Network) -> None:
    server, border, lamp = district(net)
    ip(server, f"route add 192.0.2.16/28 via {PUBLIC}")
    phone = online_phone(net, border, lamp)
    border.nft(OWN_NAT + "add rule ip own out oifname wan0 ip saddr 100.64.0.0/14 snat to 192.0.2.16")
    assert source_seen(phone, server, SERVER) == "192.0.2.16"


def test_a_routed_pool_needs_no_nat(net: Network) -> None:
    server, border, lamp = district(net, nat=False)
    ip(server, f"route add 100.64.0.0/14 via {PUBLIC}")
    phone = online_phone(net, border, lamp)
    wait_for_state(border)
    assert source_seen(phone, server, SERVER) == phone.address
    assert not source_seen(server, phone, phone.address)


@on_both_kernels
def test_a_segment_of_an_unknown_connection_is_dropped_silently(net: Network, kernel: str) -> None:
    server, border, lamp = district(net)
    phone = online_phone(net, border, lamp)
    at_server, at_phone = Capture(server, "eth0"), Capture(phone)
    with phone.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_TCP) as raw:
        for port, (flags, payload) in enumerate([(0x10, b"middle"), (0x18, b"middle"), (0x11, b"middle"),
                                                 (0x04, b"middle"), (0x02, b"start")], 5000):
            raw.sendto(segment(phone.address, port, flags, payload), (SERVER, 0))
    wait_for("the first segment of a connection", lambda: at_server.received(b"start"))
    assert not at_server.received(b"middle") and not at_phone.received(b"middle")


def segment(source: str, port: int, flags: int, payload: bytes) -> bytes:
    def with_checksum(checksum: int) -> bytes:
        return struct.pack("!HHIIBBHHH", port, 80, 1, 1, 5 << 4, flags, 1000, checksum, 0) + payload

    covered = socket.inet_aton(source) + socket.inet_aton(SERVER) + struct.pack("!HH", 6, 20 + len(payload))
    covered += with_checksum(0) + bytes(len(payload) % 2)
    return with_checksum(-int.from_bytes(covered) % 0xffff)


@contextlib.contextmanager
def without_nft(router: Router) -> Iterator[None]:
    router.run("mount --bind /dev/null /usr/sbin/nft")
    try:
        yield
    finally:
        router.run("umount /usr/sbin/nft")


def assert_refused(router: Router, cause: str) -> None:
    actions: list[list[str]] = [["--check"], []]
    for action in actions:
        words: list[Argument] = [*router.program, *action, "--config", router.configure()]
        answer = router.attempt(*words, timeout=10)
        assert answer.returncode == 2 and cause in answer.stderr, answer.stderr


def wait_for_fault(router: Router, cause: str) -> None:
    wait_for("the fault", lambda: any(cause in fault for fault in router.ctl("status")["faults"]))
    assert cause in router.run(BUILD / "tidemeshctl", "status").partition("FAULT")[2]


def test_a_border_that_cannot_load_its_table_is_refused_or_lets_nothing_out(net: Network) -> None:
    _, border, lamp = district(net)
    with without_nft(border):
        assert_refused(border, "needs nftables")
    phone = online_phone(net, border, lamp)
    with without_nft(border):
        border.reload(nat=False)
        wait_for_fault(border, "needs nftables")
        wait_for("the uplink to be given up", lambda: str(lamp.ctl("status")["way_out"]) == "none")
        border.reload(nat=True)
    phone.wait_to_ping(SERVER)
    assert border.ctl("status")["faults"] == []


@pytest.mark.parametrize("where, rule, cause", [
    ("lamp", "rule add fwmark 7 prohibit priority 5010", "IPv4 routing rule 5010 would bar no phone"),
    ("lamp", f"-6 rule add from {POOL6} to {PUBLIC6} blackhole priority 90", "IPv6 routing rule 90 would bar"),
    ("lamp", "rule add iif br-guest unreachable priority 90", "rule 90 would bar no phone"),
    ("border", "rule add fwmark 7 prohibit priority 5010", "rule 5010 bars a mark"),
    ("border", "rule add iif to-lamp lookup 7 priority 20000", "rule 20000 goes by iif to-lamp"),
], ids=["walled-garden", "by-source", "by-interface", "borders-garden", "borders-interface"])
def test_a_rule_that_would_miss_phones_is_refused_or_a_fault(
        net: Network, where: str, rule: str, cause: str) -> None:
    _, border, lamp = district(net, hostapd=[])
    router = border if where == "border" else lamp
    net.start(border, lamp)
    wait_for("a way out", lambda: str(lamp.ctl("status")["way_out"]) == "working")
    well = scrape(border, lamp)
    ip(router, rule)
    wait_for_fault(router, cause)
    assert_alerts(net.folder, well, scrape(border, lamp), {"SetUpFault"})
    ip(router, rule.replace("add", "delete"))
    wait_for("the fault to end", lambda: not router.ctl("status")["faults"])
    router.stop()
    ip(router, rule)
    assert_refused(router, cause)


def test_rules_for_a_routers_own_packets_are_no_fault(net: Network) -> None:
    _, border, lamp = district(net)
    for router in [border, lamp]:
        ip(router, "rule add fwmark 0x80000/0xff0000 unreachable priority 5250",  # Tailscale's
           "rule add fwmark 0x3d00/0x3f00 blackhole priority 2061",  # mwan3's
           "rule add fwmark 7 iif lo prohibit priority 5010",
           "rule add from 192.168.1.0/24 prohibit priority 90",
           "-6 rule add iif br-guest unreachable priority 4200000000")  # netifd's
    online_phone(net, border, lamp)
    assert border.ctl("status")["faults"] == lamp.ctl("status")["faults"] == []


@pytest.mark.parametrize("interface", ["default", "wan0"])
def test_ipv6_passes_a_border_that_drops_unicast_in_multicast_frames(net: Network, interface: str) -> None:
    server, border, lamp = district(net)
    border.sysctl(f"net.ipv6.conf.{interface}.drop_unicast_in_l2_multicast", 1)
    online_phone(net, border, lamp)
    own = "2001:db8:ffff::1"
    assert source_seen(server, border, own)
    ip(server, f"neighbour replace {own} lladdr ff:ff:ff:ff:ff:ff dev eth0")
    assert not source_seen(server, border, own)
