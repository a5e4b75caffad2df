"""Sends numbered packets, and writes down each router that takes one in and where it comes out."""

import contextlib
import ctypes
import functools
import socket
import struct
from collections import defaultdict
from ipaddress import ip_address

from rig import GATEWAY
from rig.packets import EVERY_PROTOCOL, IPV4, IPV6, SO_RCVBUFFORCE

from . import frames
from .discovery import ipv6_of
from .district import District
from .internet import SERVER, SERVER6, UPLINK
from .phones import Air, Phone
from .record import INTERNET, Loop, Probe

MOST_TARGETS = 250  # in one round
STEADY_S = 2
CLOSED_PORT = 22
SO_ATTACH_FILTER = 26
LOAD, IF_EQUAL, KEEP, ETHERTYPE, DIRECTION = 0x28, 0x15, 6, -0x1000, -0x1000 + 4  # of classic BPF
DYING_TTL = 2  # No path here is long enough to bring a packet down to that.
NO_OPERATION = bytes([1, 1, 1, 0])


def _listen(listener: socket.socket, kind: int, port_at: int) -> None:
    """Has the kernel keep only packets that come in from the probes' port, even over a link that is cut."""
    program = ctypes.create_string_buffer(struct.pack(
        "HBBi" * 8, LOAD, 0, 0, DIRECTION, IF_EQUAL, 5, 0, socket.PACKET_OUTGOING, LOAD, 0, 0, ETHERTYPE,
        IF_EQUAL, 0, 3, kind, LOAD, 0, 0, port_at, IF_EQUAL, 0, 1, frames.PROBE_PORT, KEEP, 0, 0, 64,
        KEEP, 0, 0, 0))
    listener.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 8, ctypes.addressof(program)))
    listener.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 8 << 20)
    listener.setblocking(False)


class Prober:
    def __init__(self, air: Air, district: District) -> None:
        self.air = air
        self.probes = air.record.probes
        self.upstreams = district.upstreams
        self._hops: dict[int, list[tuple[int, int]]] = defaultdict(list)  # of each probe: its age, and where
        for number, router in enumerate(district.routers):
            for kind, port_at in [(IPV4, 20), (IPV6, 40)]:
                listener = router.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(EVERY_PROTOCOL))
                _listen(listener, kind, port_at)
                air.loop.watch(listener.fileno(), functools.partial(self._trace, number, listener))
            service = router.socket(socket.AF_INET, socket.SOCK_DGRAM)
            service.bind(("", CLOSED_PORT))
            air.loop.watch(service.fileno(), functools.partial(self._intrude, number, service))

    def _trace(self, router: int, listener: socket.socket) -> None:
        with contextlib.suppress(BlockingIOError):
            while True:
                packet, (interface, *_) = listener.recvfrom(64)
                ttl, target = (packet[8], packet[16:20]) if packet[0] >> 4 == 4 else (packet[7], packet[24:40])
                if (number := frames.probe_number(packet)) is not None:
                    self._hops[number].append((256 - ttl if interface.startswith("to-") else 0, router))
                if ttl == DYING_TTL:
                    self.air.record.loops.append(Loop(self.air.loop.now(), router, str(ip_address(target))))

    def _intrude(self, router: int, service: socket.socket) -> None:
        self.arrive(int.from_bytes(service.recv(4), "big"), router, INTERNET)

    def arrive(self, number: int, router: int, receiver: int) -> None:
        probe = self.probes[number]
        if receiver == probe.target or probe.forbidden:
            self.probes[number] = probe._replace(at=router)
        elif receiver == INTERNET:
            self.probes[number] = probe._replace(leaked=router)

    def finish(self) -> None:
        for number, hops in self._hops.items():
            self.probes[number] = self.probes[number]._replace(path=tuple(router for _, router in sorted(hops)))

    def _packet(self, probe: Probe, source: str, target: str, port: int = frames.PROBE_PORT,
                options: bytes = b"") -> bytes:
        self.probes.append(probe)
        return frames.udp(source, target, (frames.PROBE_PORT, port), (len(self.probes) - 1).to_bytes(4, "big"),
                          options)

    def _send(self, source: Phone | None, target: Phone | None, ipv6: bool) -> None:
        """None stands for the internet."""
        def address(phone: Phone | None) -> str:
            if not phone:
                return SERVER6 if ipv6 else SERVER
            return ipv6_of(phone.address) if ipv6 else phone.address

        start = source.router if source else self.air.random.choice(self.air.record.uplinks)
        if address(source) == address(target) or not (source or self.upstreams[start].plugged):
            return
        packet = self._packet(
            Probe(self.air.loop.now(), source.number if source else INTERNET,
                  target.number if target else INTERNET, start, target.router if target else INTERNET,
                  ipv6=ipv6),
            address(source), address(target))
        source.forward(packet) if source else self.upstreams[start].send(packet)

    def round(self, online: list[Phone]) -> None:
        """Each phone gets a packet from another that has stood long enough to owe it, or from the internet."""
        draw, now = self.air.random, self.air.loop.now()
        steady = [phone for phone in online if phone.talks and phone.arrived <= now - STEADY_S]
        talkers = [[phone for phone in steady if phone.ipv4], [phone for phone in steady if phone.ipv6]]
        for target in draw.sample(online, min(len(online), MOST_TARGETS)):
            ipv6 = target.ipv6 and (not target.ipv4 or draw.random() < 0.5)
            source = draw.choice(talkers[ipv6]) if talkers[ipv6] and draw.random() < 0.8 else None
            self._send(source, target, ipv6)
            if target.talks and draw.random() < 0.2:
                self._send(target, None, ipv6)

    def misbehave(self, rogue: Phone, target: Phone) -> None:
        own, other, port = rogue.address, target.address, frames.PROBE_PORT
        for why, source, to, port, options in [
                ("from the gateway's address", GATEWAY, other, port, b""),
                ("from outside the pool", SERVER, other, port, b""),
                ("from outside the IPv6 prefix", SERVER6, ipv6_of(other), port, b""),
                ("to a DHCP client", own, other, frames.CLIENT_PORT, b""),
                ("to everyone", own, frames.EVERYWHERE, port, b""),
                ("with IPv4 options", own, other, port, NO_OPERATION),
                ("to its own router", own, GATEWAY, CLOSED_PORT, b""),
                ("to an uplink", own, UPLINK, CLOSED_PORT, b"")]:
            probe = Probe(self.air.loop.now(), rogue.number, target.number, rogue.router, target.router,
                          ipv6=":" in to, forbidden=why)
            rogue.forward(self._packet(probe, source, to, port, options))

    def impersonate(self, rogue: Phone, alias: str) -> None:
        for source, to in [(alias, SERVER), (ipv6_of(alias), SERVER6)]:
            probe = Probe(self.air.loop.now(), rogue.number, INTERNET, rogue.router, INTERNET, ipv6=":" in to,
                          forbidden="from another phone's address", alias=alias)
            rogue.forward(self._packet(probe, source, to))
