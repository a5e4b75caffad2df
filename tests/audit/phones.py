"""A scripted phone, which writes down what it sends and gets."""

import functools
import random
import socket
import threading
from dataclasses import dataclass, field
from typing import Callable

from rig import GATEWAY
from rig.packets import ARP

from . import frames
from .loop import EventLoop
from .radio import Radio
from .record import Arp, Record, Sight

RETRY_S = 1.0
REBOOT_S = 5  # Android then gives up an unanswered INIT-REBOOT, and sends DISCOVER.


@dataclass
class Air:
    """What phones share. Only `granted` and `last_ack` may be used from other threads."""

    record: Record
    loop: EventLoop
    radios: list[Radio]
    random: random.Random
    granted: threading.Event = field(default_factory=threading.Event)
    last_ack: Sight = Sight(0, 0, "ack", 0)
    pongs_by_scope: bool = False


class Phone:
    ipv4, ipv6 = True, False
    probed = True
    stays_s = (3, 30)

    def __init__(self, air: Air, number: int) -> None:
        self.air = air
        self.number = number
        self.talks = number % 4 != 0  # the others send only DHCP, and answers to ARP
        self.router = -1
        self.arrived = 0.0  # when it last associated
        self.address = ""  # kept while it is away
        self.bound = False  # whether it uses the address, which it does not between a reconnection and the ACK
        self.gone = False  # for good
        self._moves = 0
        self._acks = 0
        self._xid = 0  # of the open exchange
        self._asked_t = 0.0
        self._afresh = False
        self._named = ""
        self._asking = b""
        self._offered = ""

    @property
    def sends(self) -> bool:
        return self.bound and self.router >= 0

    def _note(self, saw: str, lease_s: int = 0) -> None:
        self.air.record.sights.append(Sight(self.air.loop.now(), self.number, saw, self.router, self.address,
                                            lease_s, self._asked_t, self._afresh, self._named, self.bound))

    def _note_other(self, saw: str, router: int, address: str, lease_s: int) -> None:
        self.air.record.sights.append(Sight(self.air.loop.now(), self.number, saw, router, address, lease_s))

    def send(self, frame: bytes) -> None:
        if self.router >= 0:
            self.air.radios[self.router].send(frame)

    def forward(self, packet: bytes) -> None:
        self.send(frames.ethernet(frames.ROUTER, frames.mac_of(self.number), packet))

    def _unless_moved(self, delay: float, action: Callable[[], None]) -> None:
        moves = self._moves
        self.air.loop.after(delay, lambda: action() if moves == self._moves else None)

    def leave(self) -> None:
        old = self.router
        self._note("left")
        self.router = -1
        self._moves += 1
        self.air.loop.after(self.air.random.choice([0.01, 3, 30]),
                            lambda: None if self.router == old else self.air.radios[old].unlist(self.number))

    def _associate(self, router: int) -> None:
        # A real hostapd would have obeyed what was sent before the phone came.
        self.air.radios[router].serve()
        self.router, self.arrived = router, self.air.loop.now()
        self._moves += 1
        self._note("associated")
        self.air.radios[router].associate(self.number)

    def roam(self, router: int) -> None:
        def arrive() -> None:
            self._associate(router)
            if self.bound:
                self._greet()

        self.leave()
        self._unless_moved(0.03, arrive)

    def _greet(self) -> None:
        self.send(frames.arp(self.number, 1, self.address, GATEWAY))

    def connect(self, router: int, wish: str = "") -> None:
        self.bound = False
        self._associate(router)
        if self.address and self.air.random.random() < 0.6:
            self._reboot()
        else:
            self._discover(wish)

    def connect_with(self, router: int, address: str) -> None:
        """As with a lease file that is long out of date."""
        self.address = address
        self._associate(router)
        self._reboot()

    def _reboot(self) -> None:
        self._begin(frames.REQUEST, wish=self.address)
        xid = self._xid
        self.air.loop.after(REBOOT_S, lambda: self._discover() if self.ipv4 and xid == self._xid else None)

    def disconnect(self) -> None:
        self.leave()
        self.bound = False
        self._xid = 0

    def release(self) -> None:
        self.send(frames.dhcp(self.number, frames.RELEASE, 1, self.address, options=frames.SERVER_ID))
        self._lose("released")
        self._xid = 0

    def deauthenticated(self) -> None:
        router = self.router
        self._note("deauth")
        self.disconnect()
        self._unless_moved(0.3, lambda: self.connect(router))

    def _lose(self, why: str) -> None:
        self._note(why)
        self.address, self.bound = "", False
        self._acks += 1

    def _discover(self, wish: str = "") -> None:
        self._begin(frames.DISCOVER, wish=wish, options=frames.RAPID_COMMIT * (self.number % 2))

    def _begin(self, kind: int, own: str = frames.NOWHERE, wish: str = "", options: bytes = b"") -> None:
        self._asked_t, self._offered, self._afresh = self.air.loop.now(), "", kind == frames.DISCOVER
        self._named = (wish if own == frames.NOWHERE else own) if self.ipv4 else ""
        self._xid = self.air.random.randrange(2, 1 << 32)
        self._ask(self._question(kind, own, wish, options))

    def _question(self, kind: int, own: str, wish: str, options: bytes) -> bytes:
        return frames.dhcp(self.number, kind, self._xid, own, wish, options)

    def _ask(self, frame: bytes) -> None:
        def repeat() -> None:
            if self._xid == xid and self._asking is frame:
                self._note("asked")
                self.send(frame)
                self.air.loop.after(RETRY_S, repeat)

        xid, self._asking = self._xid, frame
        repeat()

    def _on_reply(self, reply: frames.Reply, router: int) -> None:
        if reply.xid != self._xid or router != self.router:
            if reply.kind == frames.ACK:
                self._note_other("unheard", router, reply.address, reply.terms.lease_s)
        elif reply.kind == frames.OFFER:
            self._offered = reply.address
            self._ask(frames.dhcp(self.number, frames.REQUEST, self._xid, wish=reply.address,
                                  options=frames.SERVER_ID))
        elif reply.kind == frames.NAK:
            if self._offered in ("", self.address):  # or else only the offer was taken back
                self._lose("nak")
            self._discover()
        elif reply.kind == frames.ACK:
            if reply.terms not in self.air.record.terms:
                self.air.record.terms.append(reply.terms)
            fresh = reply.address != self.address
            self._bind("ack", reply.address, reply.terms.lease_s)
            self.air.loop.after(reply.terms.lease_s / 2, functools.partial(self._renew, self._acks))
            self.air.last_ack = self.air.record.sights[-1]
            self.air.granted.set()
            self._acknowledged(fresh)

    def _bind(self, saw: str, address: str, lease_s: int) -> None:
        self.address, self.bound, self._xid = address, True, 0
        self._note(saw, lease_s)
        self._acks += 1
        self.air.loop.after(lease_s, functools.partial(self._expire, self._acks))

    def _acknowledged(self, fresh: bool) -> None:
        if fresh:
            self.send(frames.arp(self.number, 1, frames.NOWHERE, self.address))  # a probe for conflicts

    def _renew(self, acks: int) -> None:
        if acks == self._acks and self.bound:
            self._begin(frames.REQUEST, own=self.address)

    def _expire(self, acks: int) -> None:
        if acks == self._acks:
            active = self.bound or self._xid
            self._lose("expired")
            if active:
                self._discover()

    def receive(self, frame: bytes, router: int) -> None:
        """Only notes a lease if the phone has left the router that sent it."""
        if frames.ethertype(frame) != ARP:
            self._on_packet(frame, router, *frames.unwrap(frame[14:]))
        elif router == self.router:
            self._on_arp(frame, frame[21] == 1, socket.inet_ntoa(frame[28:32]))

    def _on_arp(self, frame: bytes, asks: bool, sender: str) -> None:
        if not asks:
            self.air.record.arps.append(
                Arp(self.air.loop.now(), self.number, self.router, sender, frame[22:28].hex(":")))
        elif self._uses(asked := socket.inet_ntoa(frame[38:42])):
            self.send(frames.arp(self.number, 2, asked, sender))

    def _uses(self, address: str) -> bool:
        return self.ipv4 and self.bound and address == self.address

    def _on_packet(self, frame: bytes, router: int, protocol: int, payload: bytes) -> None:
        if protocol == socket.IPPROTO_UDP and int.from_bytes(payload[2:4], "big") == frames.CLIENT_PORT:
            self._on_reply(frames.read_reply(payload[8:]), router)
