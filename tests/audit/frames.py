"""The frames that phones send, and the parts of the answers that they read."""

import socket
import struct
from typing import NamedTuple

from rig import GATEWAY, GATEWAY_MAC
from rig.packets import ARP, IPV4, octets

DISCOVER, OFFER, REQUEST, ACK, NAK, RELEASE = 1, 2, 3, 5, 6, 7
NOWHERE, EVERYWHERE = "0.0.0.0", "255.255.255.255"
PROBE_PORT, CLIENT_PORT = 9, 68
ROUTER = octets(GATEWAY_MAC)
COOKIE = bytes([99, 130, 83, 99])


def mac_of(phone: int) -> bytes:
    return b"\x02\xaa" + phone.to_bytes(4, "big")


def phone_of(mac: bytes) -> int:
    return int.from_bytes(mac[2:], "big") if mac[:2] == b"\x02\xaa" else -1


def udp(phone: int, source: str, target: str, ports: tuple[int, int], payload: bytes) -> bytes:
    header = bytearray(struct.pack("!BBHIBBH4s4s", 0x45, 0, 28 + len(payload), 0, 64, 17, 0,
                                   socket.inet_aton(source), socket.inet_aton(target)))
    header[10:12] = (-int.from_bytes(header, "big") % 0xFFFF).to_bytes(2, "big")
    return b"".join([b"\xff" * 6 if target == EVERYWHERE else ROUTER, mac_of(phone), IPV4.to_bytes(2, "big"),
                     header, struct.pack("!4H", *ports, 8 + len(payload), 0), payload])


def arp(phone: int, operation: int, own: str, other: str) -> bytes:
    return ROUTER + mac_of(phone) + struct.pack(
        "!HHHBBH6s4s6s4s", ARP, 1, IPV4, 6, 4, operation, mac_of(phone), socket.inet_aton(own), ROUTER,
        socket.inet_aton(other))


def dhcp(phone: int, kind: int, xid: int, own: str = NOWHERE, wish: str = "", options: bytes = b"") -> bytes:
    fixed = struct.pack("!4BI4x4s12x6s202x", 1, 1, 6, 0, xid, socket.inet_aton(own), mac_of(phone))
    if wish:
        options += bytes([50, 4]) + socket.inet_aton(wish)
    return udp(phone, own, EVERYWHERE if own == NOWHERE else GATEWAY, (CLIENT_PORT, 67),
               fixed + COOKIE + bytes([53, 1, kind]) + options + b"\xff")


RAPID_COMMIT = bytes([80, 0])
SERVER_ID = bytes([54, 4]) + socket.inet_aton(GATEWAY)


class Reply(NamedTuple):
    kind: int
    xid: int
    address: str
    lease_s: int


def read_reply(message: bytes) -> Reply:
    options: dict[int, int] = {}
    at = 240
    while message[at] != 255:
        if message[at] == 0:
            at += 1
            continue
        end = at + 2 + message[at + 1]
        options[message[at]] = int.from_bytes(message[at + 2:end], "big")
        at = end
    return Reply(options[53], int.from_bytes(message[4:8], "big"), socket.inet_ntoa(message[16:20]),
                 options.get(51, 0))
