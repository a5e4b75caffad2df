"""Packets go round a failed link before any route has changed.

    phone - lamp - west ------- east - border - spare
                    |            |
                   side - far - corner

With a second border, the phone's packets are wrapped as well."""

import select
import socket
from contextlib import ExitStack, closing

import pytest

from rig import Capture, Network, wait_for
from rig.border import POOL6, SERVER, SERVER6, add_border, add_internet
from rig.providers import Call, seen_as
from test_forwarding import tunnel
from test_guards_fail_closed import served_phone

SETTINGS = {"ipv6": POOL6, "link_kbps": 1_000_000}
MEAN_LIST = 18  # bytes, for two links
FULL = 1468 - 48  # the payload that fills a phone's MTU in IPv6


class Stream:
    def __init__(self, name: int, sender: socket.socket, receiver: socket.socket) -> None:
        self.mark, self.sender, self.receiver = b"stream %d:" % name, sender, receiver
        self.sent = 0
        self.arrived: set[bytes] = set()

    def step(self) -> None:
        self.sent += 1
        self.sender.send((self.mark + b"%d" % self.sent).ljust(FULL))
        while select.select([self.receiver], [], [], 0.002)[0]:
            self.arrived.add(self.receiver.recv(2000))


def is_on_a_detour(frame: bytes) -> bool:
    return frame[34:36] == bytes([158, 24]) if frame[14] >> 4 == 4 else frame[55:58] == bytes([2, 0x1e, 20])


@pytest.mark.parametrize("tunnels", [False, True], ids=["radios", "tunnels"])
def test_full_packets_of_both_families_arrive_by_a_detour(net: Network, tunnels: bool) -> None:
    server = add_internet(net)
    spare, border = (add_border(net, server, name, number, **SETTINGS)
                     for name, number in [("spare", 12), ("border", 11)])
    routers = [net.router(name, True, **SETTINGS) for name in ["lamp", "west", "east", "side", "far", "corner"]]
    lamp, west, east, side, far, corner = routers
    routers += [border, spare]
    direct = net.link(west, east)
    for a, b in [(lamp, west), (side, far), (far, corner), (east, border), (border, spare)]:
        net.link(a, b)
    with ExitStack() as stack:
        for a, b in [(west, side), (corner, east)]:
            if tunnels:
                stack.enter_context(tunnel(a, b, 1500))
            else:
                net.link(a, b)
        net.start(*routers)
        phone = served_phone(net, lamp)
        phone.wait_to_ping(SERVER6)
        wait_for("every router to pass on every list of links", lambda: all(
            router.number("mesh.link_list_bytes") >= len(routers) * MEAN_LIST for router in routers))
        wait_for("the nearest border to be chosen", lambda: seen_as(server, phone) == "198.51.100.11")
        calls = [stack.enter_context(closing(Call(server, address, phone))) for address in [SERVER, SERVER6]]
        pairs = [pair for call in calls for pair in [(call.near, call.far), (call.far, call.near)]]
        waiting = [Stream(name, *pair) for name, pair in enumerate(pairs)]

        def all_arrived(streams: list[Stream], link: Capture, by_detour: bool) -> bool:
            for stream in streams * 5:
                stream.step()
            seen = {frame.data[-FULL:] for frame in link.frames() if is_on_a_detour(frame.data) == by_detour}
            streams[:] = [stream for stream in streams if not stream.arrived & seen]
            return not streams

        def all_went_round() -> bool:
            """No search passes the paused daemon. A busy machine may still miss the detour, and try again."""
            unseen, straight = list(waiting), Capture(west, "to-east")
            wait_for("packets to go straight", lambda: all_arrived(unseen, straight, False), timeout=60)
            middle = Capture(far, "to-corner")
            with far.paused():
                direct.cut()
                done = any(all_arrived(waiting, middle, True) for _ in range(30))
                direct.mend()
            return done

        wait_for("a packet of each stream to arrive by the detour", all_went_round, timeout=60)
        assert [router.number("kernel_detour_astray") for router in routers] == [0] * len(routers)
