"""Hand-made frames, and a view of what crosses an interface."""

import contextlib
import socket
import struct
from dataclasses import dataclass

from .node import Node
from .waiting import wait_for

ARP, IPV4, IPV6 = 0x0806, 0x0800, 0x86DD
EVERY_PROTOCOL = 3
SO_RCVBUFFORCE = 33


def octets(mac: str) -> bytes:
    return bytes.fromhex(mac.replace(":", ""))


@dataclass
class Frame:
    data: bytes
    outgoing: bool

    @property
    def kind(self) -> int:
        return int.from_bytes(self.data[12:14], "big")

    @property
    def ttl(self) -> int:
        return self.data[22 if self.kind == IPV4 else 21]

    @property
    def traffic_class(self) -> int:
        return int.from_bytes(self.data[14:16], "big") >> (0 if self.kind == IPV4 else 4) & 0xFF

    @property
    def icmp_type(self) -> int | None:
        if self.kind == IPV4 and self.data[23] == socket.IPPROTO_ICMP:
            return self.data[14 + self.data[14] % 16 * 4]
        if self.kind != IPV6:
            return None
        protocol, start = self.data[20], 54
        while protocol == socket.IPPROTO_DSTOPTS:
            protocol, start = self.data[start], start + 8 + self.data[start + 1] * 8
        return self.data[start] if protocol == socket.IPPROTO_ICMPV6 else None


class Capture:
    """Keeps every frame on the interface from now on."""

    def __init__(self, node: Node, interface: str = "wlan0") -> None:
        self._socket = node.socket(socket.AF_PACKET, socket.SOCK_RAW)
        # Frames wait there until they are asked for, and the usual buffer holds only seconds of Hellos.
        self._socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
        self._socket.bind((interface, EVERY_PROTOCOL))
        self._socket.setblocking(False)
        self._frames: list[Frame] = []

    def __del__(self) -> None:
        self._socket.close()

    def frames(self) -> list[Frame]:
        with contextlib.suppress(BlockingIOError):
            while True:
                data, address = self._socket.recvfrom(65536)
                self._frames.append(Frame(data, address[2] == socket.PACKET_OUTGOING))
        return self._frames

    def received(self, payload: bytes = b"") -> list[Frame]:
        return [frame for frame in self.frames() if not frame.outgoing and payload in frame.data]

    def wait_for(self, payload: bytes) -> Frame:
        return wait_for(f"a frame with {payload!r}", lambda: self.received(payload))[0]

    def send(self, to_mac: str, from_mac: str, kind: int, packet: bytes) -> None:
        self._socket.send(octets(to_mac) + octets(from_mac) + struct.pack("!H", kind) + packet)


def _checksum(data: bytes) -> bytes:
    return struct.pack("!H", 0xFFFF - int.from_bytes(data + bytes(len(data) % 2), "big") % 0xFFFF)


def arp_request(mac: str, sender: str, target: str) -> tuple[int, bytes]:
    """The Ethernet type and the packet."""
    return ARP, struct.pack("!HHBBH6s4s6x4s", 1, IPV4, 6, 4, 1, octets(mac), socket.inet_aton(sender),
                            socket.inet_aton(target))


def udp_packet(source: str, destination: str, payload: bytes, port: int = 9,
               ttl: int = 64) -> tuple[int, bytes]:
    """The Ethernet type and the packet. Both ports are `port`."""
    family = socket.AF_INET6 if ":" in source else socket.AF_INET
    addresses = socket.inet_pton(family, source) + socket.inet_pton(family, destination)
    length = 8 + len(payload)
    start = struct.pack("!HHH", port, port, length)
    udp = start + _checksum(addresses + struct.pack("!HH", 17, length) + start + payload) + payload
    if family == socket.AF_INET6:
        return IPV6, struct.pack("!IHBB", 6 << 28, length, 17, ttl) + addresses + udp
    start = struct.pack("!BBHIBB", 0x45, 0, 20 + length, 0, ttl, 17)
    return IPV4, start + _checksum(start + addresses) + addresses + udp


def init_reboot(mac: str, address: str) -> tuple[int, bytes]:
    """The Ethernet type and the packet of a DHCPREQUEST that names the address."""
    message = struct.pack("!BBBBI20x16s192xI", 1, 1, 6, 0, 1, octets(mac), 0x63825363)
    options = bytes([53, 1, 3, 50, 4]) + socket.inet_aton(address) + bytes([255])
    return udp_packet("0.0.0.0", "255.255.255.255", message + options, port=67)
