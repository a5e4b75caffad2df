"""Writes down each router that takes a probe in. That is most of the audit's packets, so it has a process of
its own, and never holds the phones up."""

import contextlib
import ctypes
import itertools
import multiprocessing
import socket
import struct
from collections import defaultdict
from ipaddress import ip_address
from multiprocessing.connection import Connection
from typing import NamedTuple

from rig import Router
from rig.packets import EVERY_PROTOCOL, IPV4, IPV6, SO_RCVBUFFORCE

from . import frames
from .frames import TOUR, WRAPPING
from .record import Clock, Loop, Probe, Record

READING_S = 0.05
SO_ATTACH_FILTER = 26
LOAD, IF_EQUAL, KEEP, ETHERTYPE, DIRECTION = 0x28, 0x15, 6, -0x1000, -0x1000 + 4  # of classic BPF
DYING_TTL = 2  # No path here is long enough to bring a packet down to that.
MOST_HOPS = 255  # Each stop of a tour renews the TTL, so only a count shows a loop through them.
KEPT_BYTES = 40 + TOUR + 12
LAST_STOP, STOPS = 2, 5


class Hop(NamedTuple):
    """These sort in the order in which a probe made them."""

    leg: int  # 0 unless it is on a tour
    age: int  # 0 unless it came over a link
    router: int


def leg_of(tour: bytes) -> int:
    """Each stop strikes one from those that are left. The way back to the exit comes last."""
    return STOPS + 1 if tour[4] >> 1 & 3 == LAST_STOP else 1 + tour[8:24:4].count(0)


class Sightings:
    def __init__(self) -> None:
        self.hops: dict[int, list[Hop]] = defaultdict(list)  # of each probe
        self.loops: list[Loop] = []

    def note(self, t: float, router: int, packet: bytes, by_link: bool) -> None:
        wrapping = frames.wrapping(packet)
        if len(wrapping) not in (0, WRAPPING, TOUR):
            return  # A detour stands in for one link.
        ttl, target = (packet[8], packet[16:20]) if packet[0] >> 4 == 4 else (packet[7], packet[24:40])
        if ip_address(target).is_multicast:
            return  # Routers try their links with datagrams to the same port.
        number = frames.probe_number(packet)
        hops = [] if number is None else self.hops[number]
        hops.append(Hop(leg_of(wrapping) if len(wrapping) == TOUR else 0, (256 - ttl) * by_link, router))
        if ttl == DYING_TTL or len(hops) > MOST_HOPS:
            self.loops.append(Loop(t, router, str(ip_address(target))))

    def traced(self, number: int, probe: Probe) -> Probe:
        seen = sorted(self.hops[number])
        # A border takes a packet in a second time once it has unwrapped it.
        starts = [hop for hop in seen if not hop.age and hop.router == probe.start]
        hops = starts[:1] + [hop for hop in seen if hop.age]
        legs = [place for place, (hop, after) in enumerate(itertools.pairwise(hops)) if hop.leg != after.leg]
        return probe._replace(path=tuple(hop.router for hop in hops),
                              legs=tuple(sorted({0, *legs})) if seen[-1].leg else ())


def _listen(listener: socket.socket, kind: int, header: int) -> None:
    """Has the kernel keep only packets that come in from the probes' port, even over a link that is cut."""
    steps = [(LOAD, 0, 0, DIRECTION), (IF_EQUAL, 9, 0, socket.PACKET_OUTGOING),
             (LOAD, 0, 0, ETHERTYPE), (IF_EQUAL, 0, 7, kind),
             (LOAD, 0, 0, header), (IF_EQUAL, 4, 0, frames.PROBE_PORT),
             (LOAD, 0, 0, header + WRAPPING), (IF_EQUAL, 2, 0, frames.PROBE_PORT),
             (LOAD, 0, 0, header + TOUR), (IF_EQUAL, 0, 1, frames.PROBE_PORT),
             (KEEP, 0, 0, KEPT_BYTES), (KEEP, 0, 0, 0)]
    program = ctypes.create_string_buffer(b"".join(struct.pack("HBBi", *step) for step in steps))
    listener.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER,
                        struct.pack("HP", len(steps), ctypes.addressof(program)))
    listener.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 24 << 20)
    listener.setblocking(False)


class Tracer:
    """A tracer forks, so it must be made before any thread."""

    def __init__(self, routers: list[Router], now: Clock) -> None:
        self._now = now
        self._listeners: list[tuple[int, socket.socket]] = []
        self._sightings = Sightings()
        for number, router in enumerate(routers):
            for kind, header in [(IPV4, 20), (IPV6, 40)]:
                listener = router.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(EVERY_PROTOCOL))
                _listen(listener, kind, header)
                self._listeners.append((number, listener))
        self._pipe, theirs = multiprocessing.Pipe()
        self._process = multiprocessing.get_context("fork").Process(target=self._run, args=[theirs])
        self._process.start()
        theirs.close()

    def _run(self, pipe: Connection) -> None:
        self._pipe.close()  # so that the audit's end, however it comes, ends this too
        ending = False
        while not ending:
            ending = pipe.poll(READING_S)
            for router, listener in self._listeners:
                self._read(router, listener)
        with contextlib.suppress(BrokenPipeError):
            pipe.send(self._sightings)

    def _read(self, router: int, listener: socket.socket) -> None:
        with contextlib.suppress(BlockingIOError):
            while True:
                packet, (interface, *_) = listener.recvfrom(KEPT_BYTES)
                self._sightings.note(self._now(), router, packet, interface.startswith("to-"))

    def finish(self, record: Record) -> None:
        self._pipe.send(None)
        sightings: Sightings = self._pipe.recv()
        record.loops = sightings.loops
        for number in sightings.hops:
            record.probes[number] = sightings.traced(number, record.probes[number])

    def close(self) -> None:
        self._process.kill()
        self._process.join()
