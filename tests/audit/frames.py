"""The IP, ARP and DHCP frames that phones send, and the parts of the answers that they read."""

import socket
import struct
from ipaddress import IPv4Address
from typing import NamedTuple

from rig import GATEWAY, GATEWAY_MAC
from rig.packets import ARP, IPV4, IPV6, octets

from .record import Terms

DISCOVER, OFFER, REQUEST, DECLINE, ACK, NAK, RELEASE = 1, 2, 3, 4, 5, 6, 7
NOWHERE, EVERYWHERE = "0.0.0.0", "255.255.255.255"
PROBE_PORT, CLIENT_PORT = 9, 68
WRAPPING = 8  # the bytes that name an exit: an IPv4 option, or an IPv6 header
TOUR = 32  # the same, for a packet that visits several borders
ROUTER = octets(GATEWAY_MAC)
COOKIE = bytes([99, 130, 83, 99])


def mac_of(phone: int) -> bytes:
    return b"\x02\xaa" + phone.to_bytes(4, "big")


def phone_of(mac: bytes) -> int:
    return int.from_bytes(mac[2:], "big") if mac[:2] == b"\x02\xaa" else -1


def ethernet(to: bytes, sender: bytes, packet: bytes) -> bytes:
    return to + sender + (IPV4 if packet[0] >> 4 == 4 else IPV6).to_bytes(2, "big") + packet


def ethertype(frame: bytes) -> int:
    return int.from_bytes(frame[12:14], "big")


def checksum(data: bytes) -> bytes:
    return (0xFFFF - int.from_bytes(data, "big") % 0xFFFF).to_bytes(2, "big")


def ip(source: str, target: str, protocol: int, payload: bytes, options: bytes = b"") -> bytes:
    """Over IPv6 it fills in the checksum of a UDP or ICMP payload."""
    if ":" in source:
        ends = socket.inet_pton(socket.AF_INET6, source) + socket.inet_pton(socket.AF_INET6, target)
        at, hops = (6, 64) if protocol == socket.IPPROTO_UDP else (2, 255)
        total = checksum(ends + struct.pack("!HH", protocol, len(payload)) + payload)
        return (struct.pack("!IHBB", 6 << 28, len(payload), protocol, hops) + ends
                + payload[:at] + total + payload[at + 2:])
    start = struct.pack("!BBHIBB", 0x45 + len(options) // 4, 0, 20 + len(options + payload), 0, 64, protocol)
    rest = socket.inet_aton(source) + socket.inet_aton(target) + options
    return start + checksum(start + rest) + rest + payload


def udp(source: str, target: str, ports: tuple[int, int], payload: bytes, options: bytes = b"") -> bytes:
    return ip(source, target, socket.IPPROTO_UDP, struct.pack("!4H", *ports, 8 + len(payload), 0) + payload,
              options)


def unwrap(packet: bytes) -> tuple[int, bytes]:
    """The protocol and the payload of an IP packet."""
    if packet[0] >> 4 == 4:
        return packet[9], packet[4 * (packet[0] & 15):]
    if packet[6] == socket.IPPROTO_DSTOPTS:
        return packet[40], packet[48 + 8 * packet[41]:]
    return packet[6], packet[40:]


def wrapping(packet: bytes) -> bytes:
    """The first IPv4 option or IPv6 header of that kind. On a detour, it is the detour."""
    if packet[0] >> 4 == 4:
        return packet[20:20 + packet[21]] if packet[0] > 0x45 and packet[20] == 158 else b""
    return packet[40:48 + 8 * packet[41]] if packet[6] == socket.IPPROTO_DSTOPTS else b""


def probe_number(packet: bytes) -> int | None:
    protocol, payload = unwrap(packet)
    is_probe = protocol == socket.IPPROTO_UDP and int.from_bytes(payload[:2], "big") == PROBE_PORT
    return int.from_bytes(payload[8:12], "big") if is_probe else None


def arp(phone: int, operation: int, own: str, other: str) -> bytes:
    return ROUTER + mac_of(phone) + struct.pack(
        "!HHHBBH6s4s6s4s", ARP, 1, IPV4, 6, 4, operation, mac_of(phone), socket.inet_aton(own), ROUTER,
        socket.inet_aton(other))


def dhcp(phone: int, kind: int, xid: int, own: str = NOWHERE, wish: str = "", options: bytes = b"") -> bytes:
    fixed = struct.pack("!4BI4x4s12x6s202x", 1, 1, 6, 0, xid, socket.inet_aton(own), mac_of(phone))
    if wish:
        options += bytes([50, 4]) + socket.inet_aton(wish)
    to_mac, to = (b"\xff" * 6, EVERYWHERE) if own == NOWHERE else (ROUTER, GATEWAY)
    return ethernet(to_mac, mac_of(phone), udp(own, to, (CLIENT_PORT, 67),
                                               fixed + COOKIE + bytes([53, 1, kind]) + options + b"\xff"))


RAPID_COMMIT = bytes([80, 0])
SERVER_ID = bytes([54, 4]) + socket.inet_aton(GATEWAY)


class Reply(NamedTuple):
    kind: int
    xid: int
    address: str
    terms: Terms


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
    terms = Terms(options.get(51, 0), options.get(58, 0), options.get(59, 0),
                  *(str(IPv4Address(options.get(code, 0))) for code in (1, 3, 54)))
    return Reply(options[53], int.from_bytes(message[4:8], "big"), socket.inet_ntoa(message[16:20]), terms)
