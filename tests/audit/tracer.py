"""Writes down each router that takes a probe in. That is most of the audit's packets, so it has a process of
its own, and never holds the phones up."""

import contextlib
import ctypes
import multiprocessing
import socket
import struct
from collections import defaultdict
from ipaddress import ip_address
from multiprocessing.connection import Connection

from rig import Router
from rig.packets import EVERY_PROTOCOL, IPV4, IPV6, SO_RCVBUFFORCE

from . import frames
from .frames import WRAPPING
from .record import Clock, Loop, Record

READING_S = 0.05
SO_ATTACH_FILTER = 26
LOAD, IF_EQUAL, KEEP, ETHERTYPE, DIRECTION = 0x28, 0x15, 6, -0x1000, -0x1000 + 4  # of classic BPF
DYING_TTL = 2  # No path here is long enough to bring a packet down to that.


def _listen(listener: socket.socket, kind: int, port_at: int) -> None:
    """Has the kernel keep only packets that come in from the probes' port, even over a link that is cut."""
    program = ctypes.create_string_buffer(struct.pack(
        "HBBi" * 8, LOAD, 0, 0, DIRECTION, IF_EQUAL, 5, 0, socket.PACKET_OUTGOING, LOAD, 0, 0, ETHERTYPE,
        IF_EQUAL, 0, 3, kind, LOAD, 0, 0, port_at, IF_EQUAL, 0, 1, frames.PROBE_PORT, KEEP, 0, 0, 64,
        KEEP, 0, 0, 0))
    listener.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 8, ctypes.addressof(program)))
    listener.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 8 << 20)
    listener.setblocking(False)


class Tracer:
    """A tracer forks, so it must be made before any thread."""

    def __init__(self, routers: list[Router], now: Clock) -> None:
        self._now = now
        self._listeners: list[tuple[int, socket.socket]] = []
        self._hops: dict[int, list[tuple[int, int]]] = defaultdict(list)  # of each probe: its age, and where
        self._loops: list[Loop] = []
        for number, router in enumerate(routers):
            for kind, port_at in [(IPV4, 20), (IPV4, 20 + WRAPPING), (IPV6, 40), (IPV6, 40 + WRAPPING)]:
                listener = router.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(EVERY_PROTOCOL))
                _listen(listener, kind, port_at)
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
            pipe.send((self._hops, self._loops))

    def _read(self, router: int, listener: socket.socket) -> None:
        with contextlib.suppress(BlockingIOError):
            while True:
                packet, (interface, *_) = listener.recvfrom(64)
                ttl, target = (packet[8], packet[16:20]) if packet[0] >> 4 == 4 else (packet[7], packet[24:40])
                if (number := frames.probe_number(packet)) is not None:
                    self._hops[number].append((256 - ttl if interface.startswith("to-") else 0, router))
                if ttl == DYING_TTL:
                    self._loops.append(Loop(self._now(), router, str(ip_address(target))))

    def finish(self, record: Record) -> None:
        self._pipe.send(None)
        hops, record.loops = self._pipe.recv()
        for number, seen in hops.items():
            probe = record.probes[number]
            # A border takes a packet in a second time once it has unwrapped it.
            path = tuple(at for age, at in sorted(seen) if age or at == probe.start)
            record.probes[number] = probe._replace(path=path)

    def close(self) -> None:
        self._process.kill()
        self._process.join()
