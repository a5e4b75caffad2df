"""Packets and set-ups that the kernel's own forwarding took care of, and that the programs must too."""

import contextlib
import os
import socket
import struct

import pytest

from rig import GATEWAY_MAC, Capture, Network, Node, Phone, Router, Transfer, wait_for
from rig.border import POOL6, SERVER, SERVER6, add_border, add_internet, wait_for_state
from rig.packets import IPV4, udp_packet
from rig.waiting import repeating
from test_beside_other_settings import ip
from test_border import PUBLIC
from test_border_firewall import online_phone, source_seen
from test_forwarding import tunnel
from test_guards_fail_closed import CLOSED, district, family_of, heard, listening, served_phone
from test_provider_in_the_pool import behind_carrier
from test_router_services import FOUND, looks_up, outbound, start_dnsmasq
from test_rules_beside_a_border import LAN6, add_lan6

MANAGEMENT = "fd5e:7a1d:e000::/64"
LAN_RESOLVERS = ["192.168.1.1", "192.168.1.53"]  # the border, and a host on its LAN
TRACKING = ("add table inet own\nadd chain inet own in { type filter hook input priority filter; }\n"
            "add rule inet own in ct state established accept")


def datagram_arrives(sender: Node, receiver: Node, address: str, size: int) -> bool:
    """The first tries may be spent on learning the path's MTU."""
    with listening(receiver, address, CLOSED) as service, \
            sender.socket(family_of(address), socket.SOCK_DGRAM) as out:
        data = os.urandom(size)
        for _ in range(6):
            with contextlib.suppress(OSError):
                out.sendto(data, (address, CLOSED))
            if heard(service, 0.5):
                return service.recv(size) == data
    return False


def test_an_ipv6_packet_in_a_frame_of_ipv4s_type_does_not_cross_a_tunnel(net: Network) -> None:
    """The tunnel's far end goes by the packet's first four bits."""
    border = add_border(net, add_internet(net), ipv6=POOL6, management=MANAGEMENT)
    lamp, lan = net.router("lamp", ipv6=POOL6, management=MANAGEMENT), add_lan6(net, border)
    with tunnel(border, lamp, mtu=1420):
        phone = online_phone(net, border, lamp)
        for node in [net.air, lamp]:  # br_netfilter checks IPv4 headers, where it is loaded
            node.attempt("sysctl net.bridge.bridge-nf-call-iptables=0")
        # Read as IPv4, this holds the TTL that a packet has in the mesh, then the source and the destination.
        both = b"\xfe\xfd\0\0" + socket.inet_aton(phone.address) + socket.inet_aton(SERVER) + bytes(4)
        for target, address in [(border, border.ctl("status")["address"]), (lan, LAN6)]:
            _, packet = udp_packet(socket.inet_ntop(socket.AF_INET6, both), address, b"knock", CLOSED)
            disguised = packet[:2] + struct.pack("!H", len(packet)) + packet[4:]
            with listening(target, address, CLOSED) as service:
                Capture(phone).send(GATEWAY_MAC, phone.mac, IPV4, disguised)
                assert not heard(service, 1), f"a phone reached {address}"
        assert lamp.number("guard_not_ip") == 2


def test_letting_the_internet_call_phones_does_not_let_it_call_routers(net: Network) -> None:
    server, border, lamp = district(net, inbound_from=["wan0"])
    phone = online_phone(net, border, lamp)
    ip(server, "route add 240.0.0.0/8 via 198.51.100.1")
    assert source_seen(server, phone, phone.address6())
    for internet in [SERVER, SERVER6]:
        lamp.wait_to_ping(internet)
        assert not source_seen(server, lamp, outbound(lamp, internet))


@pytest.mark.parametrize("where", ["border", "lamppost"])
def test_a_phones_fragments_cross_a_bridge_whose_firewall_would_join_them(net: Network, where: str) -> None:
    """As it does once Docker has loaded br_netfilter, if any rule tracks connections."""
    server, border, lamp = district(net)
    net.give_access(border)
    lamp.nft(TRACKING)
    router = border if where == "border" else lamp
    for family in ["iptables", "ip6tables"]:
        router.sysctl(f"net.bridge.bridge-nf-call-{family}", 1)
    ip(border, "link set wan0 mtu 1400")
    net.start(border, lamp)
    phone = served_phone(net, router)
    for address in [SERVER, SERVER6]:
        phone.wait_to_ping(address)
        assert [size for size in [1400, 3000] if not datagram_arrives(phone, server, address, size)] == []


def test_ipv6_fragments_cross_a_mesh_bridge_whose_firewall_would_join_them(net: Network) -> None:
    server, border, lamp = district(net)
    border.add_bridge("br-mesh")
    ip(border, "link set to-lamp master br-mesh")
    border.mesh[:] = ["br-mesh"]
    border.sysctl("net.bridge.bridge-nf-call-ip6tables", 1)
    assert datagram_arrives(online_phone(net, border, lamp), server, SERVER6, 3000)
    ip(border, "link set to-lamp nomaster")
    wait_for("the port to be let go", lambda: not border.run("tc filter show dev to-lamp ingress"))


def test_a_flow_that_begins_during_a_firewalls_reload_gets_its_nat(net: Network) -> None:
    server, border, lamp = district(net)
    phone = online_phone(net, border, lamp)
    with phone.socket(kind=socket.SOCK_DGRAM) as call:
        with listening(server, SERVER, CLOSED) as service, border.paused():  # for the moment that it needs
            border.nft(f"flush ruleset\n{TRACKING}")
            call.sendto(b"first", (SERVER, CLOSED))
            heard(service, 1)
        wait_for("NAT to be back", lambda: source_seen(phone, server, SERVER) == PUBLIC)
        with listening(server, SERVER, CLOSED) as service:
            call.sendto(b"later", (SERVER, CLOSED))
            assert heard(service, 1) and service.recvfrom(16)[1][0] == PUBLIC


def phone_in_providers_subnet(net: Network, subnet: str) -> tuple[Node, Router, Router, Phone]:
    """The provider, the border, a lamppost and the phone. The uplink is narrower than the mesh."""
    provider, border, lamp = behind_carrier(net, f"{subnet}.1/24")
    ip(border, f"address add {subnet}.7/24 dev wan0", f"route add default via {subnet}.1",
       "link set wan0 mtu 1400")
    net.start(border, lamp)
    wait_for_state(border)
    phone = net.phone("phone", lamp)
    assert phone.lease(wish=f"{subnet}.20") == f"{subnet}.20"
    phone.wait_to_ping(SERVER)
    return provider, border, lamp, phone


def test_a_phone_in_the_providers_subnet_is_answered_by_the_border_and_its_lan(net: Network) -> None:
    provider, border, _, phone = phone_in_providers_subnet(net, "100.65.3")
    for node in [border, add_lan6(net, border)]:
        start_dnsmasq(node, f"--address=/example.org/{FOUND}")
    border.reload(open_prefixes=["192.168.1.0/24", "100.64.0.0/10"], dns=LAN_RESOLVERS)
    for resolver in LAN_RESOLVERS:
        wait_for(f"an answer from {resolver}", lambda: looks_up(phone, resolver), timeout=10)
    assert border.pings("100.65.3.1") and provider.pings("100.65.3.7")
    assert "putting it back" not in border.daemon.output()
    border.reload(open_prefixes=[], dns=[])
    wait_for("the rules to go", lambda: "192.168" not in border.run("ip rule"), timeout=10)


@pytest.mark.parametrize("sender", ["lamppost", "phone"])
def test_a_narrow_uplink_is_learnt_of_though_the_provider_has_the_gateways_address(net: Network,
                                                                                   sender: str) -> None:
    provider, _, lamp, phone = phone_in_providers_subnet(net, "100.64.0")
    lamp.wait_to_ping(SERVER)
    assert datagram_arrives(phone if sender == "phone" else lamp, provider, SERVER, 1472)


def test_a_phone_that_draws_many_errors_does_not_keep_another_from_learning_the_mtu(net: Network) -> None:
    first, second = net.line(2)
    ip(first, "link set to-r1 mtu 1400")
    net.start(first, second)
    phone, noisy, far = net.phone("phone", first), net.phone("noisy", first), net.phone("far", second)
    far.lease(wish="100.64.9.1")
    for each, wish in [(phone, "100.64.9.2"), (noisy, "100.64.9.17")]:  # spread() gives them alike, modulo 64
        each.lease(wish=wish)
        each.wait_to_ping(far.address)
    air = Capture(noisy)
    scan = [udp_packet(noisy.address, f"198.{each}.0.1", b"scan", ttl=1) for each in range(256)]

    def flood() -> None:
        for packet in scan:
            air.send(GATEWAY_MAC, noisy.mac, *packet)

    with repeating(flood):
        wait_for("errors to be withheld", lambda: first.number("kernel_no_error_sent") > 10_000)
        for _ in range(10):
            ip(phone, "route flush cache")
            assert "mtu = 1392" in phone.attempt(f"ping -n -c1 -W2 -M do -s 1420 {far.address}").stdout


@pytest.mark.radio
@pytest.mark.parametrize("kind", ["gre", "sit", "ip6gre", "gretap", "ip6gretap"])
def test_a_tunnel_over_a_narrower_path_tells_both_ends_its_size(net: Network, kind: str) -> None:
    server = add_internet(net)
    border, lamp = add_border(net, server, ipv6=POOL6), net.router("lamp", ipv6=POOL6)
    net.wire(border, "eth0", lamp, "eth0")
    subnet, length = ("fd00:20::", 64) if kind.startswith("ip6") else ("172.20.0.", 24)
    mode = "mode any" if kind == "sit" else ""
    for router, own, far in [(border, f"{subnet}1", f"{subnet}2"), (lamp, f"{subnet}2", f"{subnet}1")]:
        ip(router, f"address add {own}/{length} dev eth0",
           f"link add tunnel up type {kind} {mode} local {own} remote {far} ttl 64",
           f"route add {far} dev eth0 mtu 1400")  # as path MTU discovery leaves it
        router.mesh.append("tunnel")
    phone = online_phone(net, border, lamp)
    for address in [SERVER, SERVER6]:
        with Transfer(server, address, phone) as download:
            download.wait_for_progress(f"the start from {address}")
        assert datagram_arrives(phone, server, address, 1420)


def test_a_lampposts_routes_and_rules_do_not_keep_long_packets_from_a_tunnel(net: Network) -> None:
    server = add_internet(net)
    border, lamp = add_border(net, server, ipv6=POOL6), net.router("lamp", ipv6=POOL6)
    net.wire(lamp, "eth0", net.node("line"), "eth0")
    ip(lamp, "address add 192.168.7.2/24 dev eth0", "route add default via 192.168.7.1")
    with tunnel(border, lamp, mtu=1420):
        phone = online_phone(net, border, lamp)
        for change in ["route add default via 192.168.7.1 table 9", "rule add priority 9 lookup 9",
                       "route replace blackhole default table 9", "rule add priority 8 prohibit"]:
            ip(lamp, change)
            assert datagram_arrives(phone, server, SERVER, 1350), f"after `ip {change}`"
