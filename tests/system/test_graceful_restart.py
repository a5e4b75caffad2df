"""A daemon's restart loses none of the packets that its kernel forwards.

    internet - border - r1 - r0, with a phone at each router
"""

import contextlib
import itertools
import socket
import time
from dataclasses import dataclass
from typing import Callable, Iterator

import pytest

from rig import GATEWAY, GATEWAY_MAC, Capture, Network, Node, Phone, Router, Transfer, wait_for
from rig.border import open_uplink
from rig.packets import ARP, arp_request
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


@contextlib.contextmanager
def carrying(ways: list[tuple[Node, Node, str]]) -> Iterator[None]:
    streams = [Stream(*way) for way in ways]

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

    def losing_nothing(self) -> contextlib.AbstractContextManager[None]:
        return carrying(self.ways())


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
    open_uplink(border, *INTERNET)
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


def test_a_restart_loses_nothing_while_a_phone_checks_its_neighbours(net: Network, district: District) -> None:
    router, phone = district.routers[0], district.phones[0]
    for family in ["ipv4", "ipv6"]:
        for setting in ["base_reachable_time_ms=400", "retrans_time_ms=500", "unres_qlen_bytes=4000000"]:
            phone.run(f"sysctl -w net.{family}.neigh.wlan0.{setting}")
    with district.losing_nothing():
        router.kill()
        # `flush` repeats until nothing matches, so it must spare the new entries, which hold packets.
        phone.run("ip neighbour flush dev wlan0 nud reachable nud stale nud delay nud probe")
        time.sleep(5.5)  # long enough for a phone that gets no answer to drop what it has held back
        router.start()
        net.settle(*district.routers)
    assert was_graceful(router)


def test_a_restart_loses_nothing_when_a_phone_roams_beyond_the_router(net: Network) -> None:
    routers = near, router, left, reached = net.line(4, link_kbps=100_000)
    net.start(*routers)
    caller, walker = net.phone("caller", near), net.phone("walker", left)
    caller.lease()
    caller.wait_to_ping(walker.lease())
    router.kill()
    walker.roam(reached)
    caller.wait_to_ping(walker.address)
    with carrying([(caller, walker, walker.address)]):
        router.start()
        net.settle(*routers)
    assert was_graceful(router)


@pytest.mark.parametrize("place", [0, 1], ids=["sender", "receiver"])
def test_a_link_stays_as_fast_as_it_was_found_to_be(net: Network, place: int) -> None:
    routers = net.line(2)
    net.start(*routers)
    sender, receiver = phones = [net.phone(f"at-{router.name}", router) for router in routers]
    for phone in phones:
        phone.lease()
    sender.wait_to_ping(receiver.address)
    with Transfer(sender, sender.address, receiver) as download:
        wait_for("50 MB", lambda: download.received > 50_000_000, timeout=60)
    routers[place].kill()
    routers[place].start()
    net.settle(*routers)
    assert was_graceful(routers[place])
    before = routers[0].number("kernel_over_pace")
    with sender.socket(kind=socket.SOCK_DGRAM) as burst:
        for _ in range(200):  # five times the configured rate
            burst.sendto(bytes(1200), (receiver.address, 5001))
            time.sleep(0.001)
    assert routers[0].number("kernel_over_pace") == before


def test_a_restart_loses_nothing_when_the_new_daemon_dies_early(net: Network, district: District) -> None:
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


@pytest.mark.parametrize("places", itertools.permutations(range(3), 2), ids=str)
def test_a_restart_loses_nothing_when_a_neighbours_daemon_is_away(
        net: Network, district: District, places: tuple[int, ...]) -> None:
    first, second = (district.routers[place] for place in places)
    with district.losing_nothing():
        first.kill()
        second.kill()
        first.start()
        first.wait_ready()
        second.start()
        net.settle(*district.routers)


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


@pytest.mark.long
def test_a_router_that_does_not_return_is_given_up(district: District) -> None:
    edge, middle, _ = district.routers
    middle.kill()
    # Its kernel still answers, which counts for 35 s.
    wait_for("the default route to go", lambda: "via" not in edge.run("ip route show default table all"), 55)
    assert not district.phones[0].pings(district.phones[2].address)
    assert not district.phones[0].pings(INTERNET[0])


def test_a_phone_that_asks_from_a_stray_source_finds_the_gateway_in_a_restart(net: Network) -> None:
    router, other = net.line(2)
    net.start(router, other)
    phone = net.phone("phone", router)
    phone.lease()
    wire = Capture(phone)

    def answered(source: str) -> bool:
        wire.send(GATEWAY_MAC, phone.mac, *arp_request(phone.mac, source, GATEWAY))
        return any(frame.kind == ARP and frame.data[38:42] == socket.inet_aton(source)
                   for frame in wire.received())

    wait_for("the daemon's answer", lambda: answered("192.168.8.1"))
    router.kill()
    wire = Capture(phone)
    wait_for("the kernel to stand in", lambda: answered(phone.address))
    wait_for("the kernel's answer", lambda: answered("192.168.8.2"), timeout=3)
