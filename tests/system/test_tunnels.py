"""Mesh links over the kinds of tunnel that Debian's kernel has."""

import socket

import pytest

from rig import GATEWAY, Network, wait_for
from rig.border import POOL6

pytestmark = pytest.mark.radio


@pytest.mark.parametrize("kind, underlay", [("gre", "172.20.0.{}"), ("sit mode any", "172.20.0.{}"),
                                            ("ip6gre", "fd00:20::{}")], ids=["gre", "sit", "ip6gre"])
def test_a_tunnel_carries_phones_and_is_guarded(net: Network, kind: str, underlay: str) -> None:
    lamp, border = net.router("lamp", ipv6=POOL6), net.router("border", ipv6=POOL6)
    net.wire(lamp, "eth0", border, "eth0")
    for router, own, far in [(lamp, 1, 2), (border, 2, 1)]:
        router.run(f"ip address add {underlay.format(own)}/{64 if ':' in underlay else 24} dev eth0")
        router.run(f"ip link add tunnel up type {kind} local {underlay.format(own)} "
                   f"remote {underlay.format(far)} ttl 64")
        router.mesh.append("tunnel")
    net.wire(border, "wan0", net.node("provider"), "eth0")
    addresses = ["198.51.100.1", "2001:db8:ffff::1"]
    for address in addresses:
        border.run(f"ip address add {address} dev wan0")
        border.run(f"ip -{6 if ':' in address else 4} route add default dev wan0")
    border.configure(uplink="wan0")
    net.start(lamp, border)
    phone, other = net.phone("phone", lamp), net.phone("other", border)
    phone.lease()
    for address in [other.lease(), other.address6()]:
        phone.wait_to_ping(address)
    for source, address in zip([phone.address, phone.address6()], addresses):
        family = socket.AF_INET6 if ":" in address else socket.AF_INET
        with border.socket(family, socket.SOCK_DGRAM) as closed:
            closed.bind(("", 22))
            closed.setblocking(False)
            before = border.number("guard_management")

            def refused() -> bool:
                phone.send_udp(source, address, b"refuse", port=22)
                return border.number("guard_management") > before

            wait_for(f"the guard to drop a packet for {address}", refused, timeout=10)
            with pytest.raises(BlockingIOError):
                closed.recv(9)


def test_a_tunnel_that_leaves_its_outer_header_on_is_guarded(net: Network) -> None:
    """GRE does, if it has no one remote end."""
    router, peer = net.router("router", False, mesh=["tunnel"]), net.node("peer")
    net.wire(router, "eth0", peer, "eth0")
    router.run("ip -batch -", stdin="address add 172.20.0.1/24 dev eth0\naddress add 192.0.2.1/32 dev lo\n"
                                    "link add tunnel up type gre local 172.20.0.1 key 1\n")
    peer.run("ip -batch -", stdin="address add 172.20.0.2/24 dev eth0\naddress add 100.64.0.9/32 dev lo\n"
                                  "link add tunnel up type gre local 172.20.0.2 remote 172.20.0.1 key 1\n"
                                  "route add 192.0.2.1 dev tunnel src 100.64.0.9\n")
    router.start()
    router.wait_ready()

    def refused() -> bool:
        peer.pings("192.0.2.1")
        return router.number("guard_management") > 0

    wait_for("the guard to drop a packet from the pool", refused, timeout=10)


def test_a_tunnel_that_leaves_its_outer_header_on_brings_packets_to_a_phone(net: Network) -> None:
    router, peer = net.router("router", mesh=["tunnel"]), net.node("peer")
    net.wire(router, "eth0", peer, "eth0")
    router.run("ip -batch -", stdin="address add 172.20.0.1/24 dev eth0\n"
                                    "link add tunnel up type gre local 172.20.0.1 key 1\n")
    peer.run("ip -batch -", stdin="address add 172.20.0.2/24 dev eth0\n"
                                  "link add tunnel up type gre local 172.20.0.2 remote 172.20.0.1 key 1\n"
                                  "route add 100.64.0.0/14 dev tunnel\n")
    net.start(router)
    phone = net.phone("phone", router)
    phone.lease()
    phone.wait_to_ping(GATEWAY)
    with phone.socket(kind=socket.SOCK_DGRAM) as service, peer.socket(kind=socket.SOCK_DGRAM) as sender:
        service.bind(("", 9))
        service.settimeout(10)
        sender.sendto(b"hello", (phone.address, 9))
        assert service.recv(9) == b"hello"
