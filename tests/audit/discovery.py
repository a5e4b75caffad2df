"""IPv6: the /64 that goes with each pool address, and the neighbour discovery that phones speak."""

import socket
import struct

from . import frames

BASE, GATEWAY6 = 0x20010DB8 << 96, "fe80::1"
FIRST_OF_POOL = 100 << 24 | 64 << 16
PING, PONG, SOLICIT_ROUTER, ADVERTISE_ROUTER, SOLICIT, ADVERTISE = 128, 129, 133, 134, 135, 136
PREFIX_OPTION = 3
# Sent with the ping that asks a silent phone for its prefix. It is not autonomous, so it gives no address.
WAY_TO_THE_GATEWAY = ("100.64.0.1", 60, 0, "unicast from fe80::1 for 3600 s, 255 hops, MO=00 LA=10 /64")


def _text(address: int) -> str:
    return socket.inet_ntop(socket.AF_INET6, address.to_bytes(16, "big"))


def prefix_for(pool: str) -> str:
    return f"{_text(BASE)}/{32 + int(pool.split('/')[1])}"


def ipv6_of(address: str) -> str:
    return _text(BASE + (int.from_bytes(socket.inet_aton(address), "big") - FIRST_OF_POOL << 64) + 0x77)


def _link_local(phone: int) -> str:
    return f"fe80::aa:{phone:x}"


def _message(phone: int, to_mac: bytes, source: str, target: str, kind: int, body: bytes) -> bytes:
    own_mac = b"" if kind == PONG else bytes([2 if kind == ADVERTISE else 1, 1]) + frames.mac_of(phone)
    return frames.ethernet(to_mac, frames.mac_of(phone), frames.ip(
        source, target, socket.IPPROTO_ICMPV6, bytes([kind, 0, 0, 0]) + body + own_mac))


def solicit_router(phone: int) -> bytes:
    return _message(phone, b"\x33\x33\0\0\0\2", _link_local(phone), "ff02::2", SOLICIT_ROUTER, bytes(4))


def solicit_gateway(phone: int, own: str) -> bytes:
    return _message(phone, frames.ROUTER, own, GATEWAY6, SOLICIT,
                    bytes(4) + socket.inet_pton(socket.AF_INET6, GATEWAY6))


def sender_of(frame: bytes) -> str:
    return socket.inet_ntop(socket.AF_INET6, frame[22:38])


def answer(phone: int, own: str, asker: str, question: bytes) -> bytes | None:
    """To a ping, from an address of the asker's scope if the phone has one (RFC 6724), or to a solicitation for
    one of its two addresses."""
    if question[0] == PING:
        source = own if own and asker != GATEWAY6 else _link_local(phone)
        return _message(phone, frames.ROUTER, source, asker, PONG, question[4:])
    asked = question[0] == SOLICIT and socket.inet_ntop(socket.AF_INET6, question[8:24])
    if not asked or asked not in (own, _link_local(phone)):
        return None
    return _message(phone, frames.ROUTER, asked, GATEWAY6, ADVERTISE, b"\x60\0\0\0" + question[8:24])


def read_advert(frame: bytes) -> list[tuple[str, int, int, str]]:
    """The last fields of an Advert for each prefix, the deprecated ones first."""
    hops, flags, lifetime = struct.unpack_from("!BBH", frame, 58)
    sender = sender_of(frame)
    found: list[tuple[str, int, int, str]] = []
    at = 70
    while at < len(frame):
        if frame[at] == PREFIX_OPTION:
            length, kind, valid, preferred, prefix = struct.unpack_from("!BBII4xQ", frame, at + 2)
            address = (prefix - (BASE >> 64) + FIRST_OF_POOL) % (1 << 32)
            found.append((socket.inet_ntoa(address.to_bytes(4, "big")), valid, preferred,
                          f"{'multicast' if frame[0] & 1 else 'unicast'} from {sender} for {lifetime} s, "
                          f"{hops} hops, MO={flags >> 6:02b} LA={kind >> 6:02b} /{length}"))
        at += 8 * frame[at + 1]
    found = [prefix for prefix in found if prefix != WAY_TO_THE_GATEWAY]
    return sorted(found, key=lambda prefix: prefix[1])
