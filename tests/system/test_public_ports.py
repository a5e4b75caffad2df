"""What peer-to-peer programs need of a border's NAT (RFC 4787), and do not get yet."""

import contextlib
import socket
from typing import Iterator

import pytest

from rig import Network, Node, wait_for
from rig.border import SERVER
from rig.open_bug import open_bug, the_bug
from test_border_firewall import online_phone
from test_guards_fail_closed import district, heard
from test_tracking import seen_as

VPN_PORT = 41641
HOSTS = ["203.0.113.81", "203.0.113.82", "203.0.113.83"]


@contextlib.contextmanager
def bound(node: Node, address: str = "", port: int = 0) -> Iterator[socket.socket]:
    with node.socket(kind=socket.SOCK_DGRAM) as end:
        end.bind((address, port))
        yield end


def two_phones(net: Network, **settings: object) -> tuple[Node, Node, Node]:
    """The internet, and two phones that have one public address."""
    server, border, lamp = district(net)
    border.settings.update(settings)
    for host in HOSTS:
        server.run(f"ip address add {host} dev lo")
    first, second = online_phone(net, border, lamp), net.phone("second", lamp)
    second.lease()
    second.wait_to_ping(SERVER)
    return server, first, second


def public_end(near: socket.socket, far: socket.socket) -> tuple[str, int]:
    (end,) = wait_for("a datagram to get out", lambda: [end for end in [seen_as(near, far)] if end[1]])
    return end


@pytest.mark.parametrize("blocks", [
    True, pytest.param(False, marks=open_bug("Linux shares a public port until there is a peer in common"))])
def test_a_socket_keeps_its_public_port_beside_another_phones_with_the_same_number(
        net: Network, blocks: bool) -> None:
    server, first, second = two_phones(net, port_blocks=blocks, history_days=1)
    with bound(first, port=VPN_PORT) as one, bound(second, port=VPN_PORT) as other, \
            bound(server, HOSTS[0]) as ones_stun, bound(server, HOSTS[1]) as others_stun, \
            bound(server, HOSTS[2]) as office:
        told = [public_end(one, ones_stun), public_end(other, others_stun)]
        used = [public_end(one, office), public_end(other, office)]
    with the_bug():
        assert used == told


@open_bug("a border does not turn round a packet for its own public address")
def test_two_phones_behind_one_border_reach_each_others_public_ports(net: Network) -> None:
    server, first, second = two_phones(net)
    with bound(first) as one, bound(second) as other, bound(server, HOSTS[0]) as stun:
        ones, others = public_end(one, stun), public_end(other, stun)

        def gets_through() -> bool:
            other.sendto(b"hello", ones)
            one.sendto(b"hello", others)
            return heard(other, 0.5)

        with the_bug():
            assert any(gets_through() for _ in range(10))
