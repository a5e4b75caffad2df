"""A phone made of hand-made frames, for what no stock DHCP client can be made to do."""

import socket
import struct
from dataclasses import dataclass

from .node import Node
from .packets import IPV4, Capture, arp_request, octets, udp_packet
from .router import GATEWAY, GATEWAY_MAC
from .waiting import wait_for

EVERYONE = "ff:ff:ff:ff:ff:ff"
DISCOVER, OFFER, REQUEST, DECLINE, ACK, NAK, RELEASE = 1, 2, 3, 4, 5, 6, 7
END = 255
BOOTP = 42  # where it begins in a frame


@dataclass(frozen=True)
class Reply:
    kind: int
    address: str
    lease_s: int


def _decode(message: bytes) -> Reply:
    options, rest = {}, message[240:]
    while rest[0] != END:
        options[rest[0]], rest = rest[2:2 + rest[1]], rest[2 + rest[1]:]
    return Reply(options[53][0], socket.inet_ntoa(message[16:20]), int.from_bytes(options.get(51, b""), "big"))


class Station:
    """Sends from `mac` on the node's wlan0. It answers nothing."""

    def __init__(self, node: Node, mac: str) -> None:
        self.mac = mac
        self._wire = Capture(node)
        self._transaction = 0

    def send_dhcp(self, kind: int, address: str = "") -> None:
        """Begins a transaction. A DISCOVER asks for rapid commit, and a REQUEST is that of INIT-REBOOT."""
        self._transaction += 1
        own = socket.inet_aton(address if kind == RELEASE else "0.0.0.0")
        message = struct.pack("!BBBxI4x4s12x6s202xI", 1, 1, 6, self._transaction, own, octets(self.mac),
                              0x63825363)
        message += bytes([53, 1, kind]) + (bytes([80, 0]) if kind == DISCOVER else b"")
        message += bytes([50, 4]) + socket.inet_aton(address) if address else b""
        message += bytes([END])
        self._wire.send(EVERYONE, self.mac, *udp_packet("0.0.0.0", "255.255.255.255", message, 67))

    def replies(self, latest: bool = True) -> list[Reply]:
        """To the latest transaction, or to all."""
        messages = [frame.data[BOOTP:] for frame in self._wire.received() if frame.kind == IPV4]
        return [_decode(message) for message in messages if message[:1] == b"\2"
                and message[28:34] == octets(self.mac)
                and (not latest or int.from_bytes(message[4:8], "big") == self._transaction)]

    def ask(self, kind: int, address: str = "") -> Reply:
        """Asks once, so the router must be ready. It takes up an offer, which a slow router makes."""
        self.send_dhcp(kind, address)
        reply = wait_for(f"a DHCP reply to {self.mac}", self.replies)[0]
        return self.ask(REQUEST, reply.address) if reply.kind == OFFER else reply

    def ask_for_gateway(self, sender: str) -> None:
        self._wire.send(GATEWAY_MAC, self.mac, *arp_request(self.mac, sender, GATEWAY))
