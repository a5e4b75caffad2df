"""The ICMP errors and fragments that the programs make, as real kernels take them."""

import os
import re
import select
import socket
import struct
from dataclasses import dataclass

import pytest

from rig import GATEWAY, GATEWAY_MAC, Capture, Network, Node, Phone, Router, wait_for
from rig.border import POOL6, SERVER, SERVER6, add_border, add_internet
from rig.open_bug import open_bug, the_bug
from rig.packets import udp_packet
from rig.providers import connect
from test_guards_fail_closed import GATEWAY6, served_phone

NARROW = 1300
IP_MTU_DISCOVER, IP_PMTUDISC_PROBE, IP_PMTUDISC_OMIT = 10, 3, 5

with_either_checksum = pytest.mark.parametrize("offloads", [False, True], ids=["finished", "offloaded"])


@dataclass
class Street:
    """server - border - wide - narrow - far - phone, where only the link named narrow is."""
    server: Node
    routers: list[Router]
    phone: Phone


def street(net: Network, offloads: bool = False) -> Street:
    server = add_internet(net)
    border = add_border(net, server, ipv6=POOL6, link_kbps=1_000_000)
    wide, narrow, far = net.line(3, ipv6=POOL6, link_kbps=1_000_000)
    net.link(border, wide)
    net.start(border, wide, narrow, far)
    made = Street(server, [border, wide, narrow, far], served_phone(net, far))
    for address in [SERVER, SERVER6]:
        made.phone.wait_to_ping(address)
    if offloads:  # as far as the narrow link, so that the far end checks what was made of them
        for node, interface in [(server, "border"), (border, "to-r0"), (wide, "to-r1"), (made.phone, "wlan0"),
                                (net.air, made.phone.name)]:
            node.run(f"ethtool --offload {interface} tx on tso on gso on")
    for router in made.routers:  # the programs must need no daemon, even to learn of a new MTU
        router.kill()
    narrow.run(f"ip link set to-r2 mtu {NARROW}")
    far.run(f"ip link set to-r1 mtu {NARROW}")
    return made


def assert_crosses(sender: socket.socket, receiver: socket.socket) -> None:
    data = os.urandom(30_000)
    sender.sendall(data)
    with receiver.makefile("rb") as stream:
        assert stream.read(len(data)) == data


def count(node: Node, name: str) -> int:
    return int(re.findall(rf"{name}\s+(\d+)", node.run(f"nstat --ignore --noupdate --zeros {name}"))[0])


@with_either_checksum
@pytest.mark.parametrize("address", [SERVER, SERVER6], ids=["4", "6"])
@pytest.mark.parametrize("download", [True, False], ids=["download", "upload"])
def test_tcp_learns_the_paths_mtu(net: Network, address: str, download: bool, offloads: bool) -> None:
    made = street(net, offloads)
    near, far = connect(made.server, address, made.phone)
    with near, far:
        sender, receiver = (far, near) if download else (near, far)
        assert_crosses(sender, receiver)
        assert NARROW - 100 < sender.getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG) < NARROW


@with_either_checksum
def test_tcp_that_may_be_fragmented_needs_no_error(net: Network, offloads: bool) -> None:
    made = street(net, offloads)
    near, far = connect(made.server, SERVER, made.phone)
    with near, far:
        for sender, receiver in [(far, near), (near, far)]:
            sender.setsockopt(socket.IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_OMIT)
            assert_crosses(sender, receiver)
    for node in [made.server, made.phone]:
        assert count(node, "IcmpInDestUnreachs") == count(node, "TcpInCsumErrors") == 0


@with_either_checksum
def test_datagrams_of_every_size_are_fragmented_both_ways(net: Network, offloads: bool) -> None:
    made = street(net, offloads)
    with made.server.socket(kind=socket.SOCK_DGRAM) as far, made.phone.socket(kind=socket.SOCK_DGRAM) as near:
        far.bind((SERVER, 9))
        for end in [near, far]:
            end.setsockopt(socket.IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_OMIT)
            end.settimeout(5)
        for size in [1272, 1273, 1279, 1280, 1281, 1399, 1472, 1473, 3000, 20_000]:
            data = os.urandom(size)
            near.sendto(data, (SERVER, 9))
            received, back = far.recvfrom(65536)
            far.sendto(received, back)
            assert received == near.recv(65536) == data


def test_a_jumbo_frame_is_split_into_many_fragments(net: Network) -> None:
    first, second = net.line(2, link_kbps=1_000_000)
    net.start(first, second)
    near, far = net.phone("near", first), net.phone("far", second)
    near.lease()
    near.wait_to_ping(far.lease())
    for node in [near, net.air, first]:
        for link in re.findall(r"^\d+: ([^:@]+)", node.run("ip -oneline link"), re.M):
            if link not in ["lo", "to-r1", "tidemesh0"]:
                node.attempt(f"ip link set {link} mtu 30000")
    arrivals = Capture(first, "br-guest")
    assert " 0% packet loss" in near.attempt(f"ping -n -c1 -W5 -M dont -s 25000 {far.address}").stdout
    assert max(len(frame.data) for frame in arrivals.received()) > 25000


def test_traceroute_sees_each_router_once(net: Network) -> None:
    made = street(net)
    for address, gateway in [(SERVER, GATEWAY), (SERVER6, GATEWAY6)]:
        for ttl in range(1, len(made.routers) + 1):
            answer = made.phone.attempt(f"ping -n -c1 -W5 -t{ttl} {address}").stdout
            assert f"From {gateway} " in answer and "exceeded" in answer
        made.phone.run(f"ping -n -c1 -W5 -t{len(made.routers) + 1} {address}")


def test_a_phone_is_told_at_once_that_there_is_no_way_out(net: Network) -> None:
    router, _ = net.line(2, ipv6=POOL6)
    net.start(router)
    phone = served_phone(net, router)
    for address in [SERVER, SERVER6]:
        assert "unreachable" in phone.attempt(f"ping -n -c1 -W5 {address}").stdout.lower()


def test_errors_are_rationed_and_none_is_about_an_error_or_a_later_fragment(net: Network) -> None:
    router, _ = net.line(2)
    net.start(router)
    phone = net.phone("phone", router)
    phone.lease()
    phone.wait_to_ping(GATEWAY)
    air = Capture(phone)
    for protocol, offset in [(socket.IPPROTO_UDP, 1), (socket.IPPROTO_ICMP, 0)]:
        data = b"\3\1silence".ljust(36)
        header = struct.pack("!BBHHHBB6x4s", 0x45, 0, 0, 1, offset, 64, protocol, socket.inet_aton(SERVER))
        with phone.socket(kind=socket.SOCK_RAW, protocol=socket.IPPROTO_RAW) as raw:  # which fills in the rest
            raw.sendto(header + data, (SERVER, 0))
    wait_for("both to be dropped", lambda: router.number("kernel_no_error_sent") == 2)
    for _ in range(1000):
        air.send(GATEWAY_MAC, phone.mac, *udp_packet(phone.address, SERVER, b"flood"))
    assert air.received(b"flood") and router.number("kernel_no_error_sent") > 500
    assert not air.received(b"silence")


@pytest.mark.parametrize("address", [SERVER, SERVER6], ids=["4", "6"])
def test_tcp_needs_no_error_on_the_narrowest_link(net: Network, address: str) -> None:
    server = add_internet(net)
    border = add_border(net, server, ipv6=POOL6, link_kbps=1_000_000)
    lamp = net.router("lamp", ipv6=POOL6, link_kbps=1_000_000)
    net.link(border, lamp)
    border.run("ip link set to-lamp mtu 1280")
    lamp.run(f"ip link set to-{border.name} mtu 1280")
    server.nft("table inet deaf { chain errors { type filter hook input priority 0;"
               " icmp type destination-unreachable drop; icmpv6 type packet-too-big drop; }; }")
    net.start(border, lamp)
    phone = served_phone(net, lamp)
    phone.wait_to_ping(address)
    near, far = connect(server, address, phone)
    with near, far:
        assert_crosses(far, near)
        assert_crosses(near, far)


@open_bug("it has no room for its stamp, and may not be split")
def test_an_ipv4_datagram_that_just_fits_a_link_needs_no_error(net: Network) -> None:
    made = street(net)
    with made.server.socket(kind=socket.SOCK_DGRAM) as far, made.phone.socket(kind=socket.SOCK_DGRAM) as near:
        far.bind((SERVER, 9))
        far.settimeout(10)
        far.setsockopt(socket.IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE)
        near.sendto(b"?", (SERVER, 9))
        back = far.recvfrom(1)[1]
        far.sendto(bytes(NARROW - 28 - 8), back)
        assert select.select([near], [], [], 10)[0] and near.recv(1)
        far.sendto(bytes(NARROW - 28), back)
        with the_bug():
            assert select.select([near], [], [], 2)[0]
