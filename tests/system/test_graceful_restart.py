"""A daemon's restart loses none of the packets that its kernel forwards.

    internet - border - r1 - r0, with a phone at each router
"""

import contextlib
import socket
from dataclasses import dataclass
from typing import Callable, Iterator

import pytest

from rig import Network, Node, Phone, Router, wait_for
from rig.waiting import repeating

INTERNET = ["198.51.100.2", "2001:db8:ffff::2"]


class Stream:
    """Numbered datagrams, every 10 ms. None may be lost or doubled, so the test does not depend on timing."""

    def __init__(self, sender: Node, receiver: Node, address: str) -> None:
        family = socket.AF_INET6 if ":" in address else socket.AF_INET
        self.name = f"{sender.name} to {receiver.name} at {address}"
        self._out, self._in = (node.socket(family, socket.SOCK_DGRAM) for node in [sender, receiver])
        self._in.bind((address, 0))
        self._in.setblocking(False)
        self._out.connect(self._in.getsockname())
        self._sent = 0
        self._received: list[int] = []

    def step(self) -> None:
        with contextlib.suppress(OSError):  # an ICMP error, for a datagram that the count will miss
            self._out.send(str(self._sent).encode())
        self._sent += 1
        self._read()

    def _read(self) -> None:
        with contextlib.suppress(BlockingIOError):
            while True:
                self._received.append(int(self._in.recv(20)))

    def faults(self) -> str:
        self._read()
        whole = sorted(self._received) == list(range(self._sent))
        return "" if whole else f"{self.name}: {len(self._received)} of {self._sent} arrived"

    def close(self) -> None:
        self._out.close()
        self._in.close()


@dataclass
class District:
    routers: list[Router]
    phones: list[Phone]
    server: Node

    def ways(self) -> list[tuple[Node, Node, str]]:
        hosts: list[tuple[Node, list[str]]] = [(self.server, INTERNET)]
        hosts += [(phone, [phone.address, phone.address6()]) for phone in self.phones]
        return [(sender, receiver, address) for sender, _ in hosts for receiver, addresses in hosts
                for address in addresses if sender is not receiver]

    @contextlib.contextmanager
    def losing_nothing(self) -> Iterator[None]:
        streams = [Stream(*way) for way in self.ways()]

        def send() -> None:
            for stream in streams:
                stream.step()

        with repeating(send, 0.01):
            yield
        with contextlib.suppress(AssertionError):
            wait_for("the last datagrams", lambda: not any(stream.faults() for stream in streams), timeout=2)
        faults = [fault for stream in streams if (fault := stream.faults())]
        for stream in streams:
            stream.close()
        assert not faults, "\n".join(faults)


@pytest.fixture
def district(net: Network) -> District:
    routers = net.line(3, ipv6="2001:db8::/46", link_kbps=100_000)
    border, server = routers[-1], net.node("server")
    net.wire(border, "wan0", server, "eth0")
    for far, near, length in zip(INTERNET, ["198.51.100.1", "2001:db8:ffff::1"], [24, 64]):
        server.run(f"ip address add {far}/{length} dev eth0")
        border.run(f"ip address add {near}/{length} dev wan0")
        server.run(f"ip route add default via {near}")
        border.run(f"ip route add default via {far}")
    border.configure(uplink="wan0")
    net.start(*routers)
    district = District(routers, [net.phone(f"at-{router.name}", router) for router in routers], server)
    for phone in district.phones:
        phone.lease(renew=True)
    for sender, _, address in district.ways():
        sender.wait_to_ping(address)
    return district


def was_graceful(router: Router) -> bool:
    return bool(router.ctl("status")["counters"].get("graceful_restarts") == 1)


@pytest.mark.parametrize("end", [Router.stop, Router.kill], ids=["stopped", "killed"])
@pytest.mark.parametrize("place", [0, 1, 2], ids=["edge", "only way through", "border"])
def test_nothing_is_lost(net: Network, district: District, place: int, end: Callable[[Router], None]) -> None:
    router, neighbour = district.routers[place], district.routers[place - 1 if place else 1]
    with district.losing_nothing():
        end(router)
        wait_for("the neighbour to notice", lambda: int(neighbour.ctl("status")["routers"]) < 3)
        router.start()
        net.settle(*district.routers)
    assert was_graceful(router)
    # The new tables are in effect: a phone that arrives now is in no other.
    walker = district.phones[place - 1]
    walker.roam(router)
    walker.wait_to_ping(INTERNET[0])


def test_nor_when_the_new_daemon_dies_before_it_has_caught_up(net: Network, district: District) -> None:
    router = district.routers[1]
    ids = set()
    with district.losing_nothing():
        for _ in range(3):
            router.kill()
            router.start()
            router.daemon.wait_for_output("to-r2 is up")
            ids.add(router.ctl("status")["id"])
        net.settle(*district.routers)
    assert len(ids) == 3 and was_graceful(router)


@pytest.mark.parametrize("damage", ["rm /run/tidemesh/control.restart",
                                    "truncate --size 7 /run/tidemesh/control.restart",
                                    "ip link delete tidemesh0"])
def test_without_the_file_or_the_tables_it_starts_afresh(net: Network, district: District, damage: str) -> None:
    router = district.routers[1]
    router.kill()
    router.run(damage)
    router.start()
    net.settle(*district.routers)
    assert not was_graceful(router)
    for sender, _, address in district.ways():
        sender.wait_to_ping(address)


def test_a_router_that_does_not_return_is_given_up(district: District) -> None:
    edge, middle, _ = district.routers
    middle.kill()
    wait_for("the default route to go", lambda: "via" not in edge.run("ip route show table 116"))
    assert not district.phones[0].pings(district.phones[2].address)
    assert not district.phones[0].pings(INTERNET[0])
