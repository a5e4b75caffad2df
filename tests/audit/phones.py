"""Scripted phones. They all run in one thread, and write down what they send and get."""

import functools
import ipaddress
import random
import sched
import selectors
import socket
import threading
from typing import Callable

from rig import GATEWAY
from rig.packets import ARP, IPV4

from . import frames
from .radio import Radio
from .record import Clock, Probe, Record, Sight

PROBE_GAP_S = 0.2
RETRY_S = 1.0


class Phone:
    def __init__(self, crowd: "Crowd", number: int) -> None:
        self.crowd = crowd
        self.number = number
        self.talks = number % 4 != 0  # the others send only DHCP, and answers to ARP
        self.router = -1
        self.address = ""  # kept while it is away
        self.bound = False  # whether it uses the address, which it does not between a reconnection and the ACK
        self._moves = 0
        self._acks = 0
        self._xid = 0  # of the open exchange
        self._asked_t = 0.0
        self._asking = b""

    def _note(self, saw: str, lease_s: int = 0) -> None:
        self.crowd.record.sights.append(
            Sight(self.crowd.now(), self.number, saw, self.router, self.address, lease_s, self._asked_t))

    def send(self, frame: bytes) -> None:
        if self.router >= 0:
            self.crowd.radios[self.router].send(frame)

    def _unless_moved(self, delay: float, action: Callable[[], None]) -> None:
        moves = self._moves
        self.crowd.after(delay, lambda: action() if moves == self._moves else None)

    def leave(self) -> None:
        old = self.router
        self._note("left")
        self.router = -1
        self._moves += 1
        self.crowd.after(self.crowd.random.choice([0.01, 3, 30]),
                         lambda: self.crowd.radios[old].set_listed(self.number, self.router == old))

    def _associate(self, router: int) -> None:
        self.router = router
        self._moves += 1
        self._note("associated")
        self.crowd.radios[router].set_listed(self.number, True)

    def roam(self, router: int) -> None:
        def arrive() -> None:
            self._associate(router)
            if self.bound:
                self.send(frames.arp(self.number, 1, self.address, GATEWAY))

        self.leave()
        self._unless_moved(0.03, arrive)

    def connect(self, router: int, wish: str = "") -> None:
        self._associate(router)
        self.bound = False
        if self.address and self.crowd.random.random() < 0.6:
            self._begin(frames.REQUEST, wish=self.address)
        else:
            self._discover(wish)

    def disconnect(self) -> None:
        self.leave()
        self.bound = False
        self._xid = 0

    def release(self) -> None:
        self.send(frames.dhcp(self.number, frames.RELEASE, 1, self.address, options=frames.SERVER_ID))
        self._lose("released")
        self.disconnect()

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
        self._asked_t = self.crowd.now()
        self._xid = self.crowd.random.randrange(2, 1 << 32)
        self._ask(frames.dhcp(self.number, kind, self._xid, own, wish, options))

    def _ask(self, frame: bytes) -> None:
        def repeat() -> None:
            if self._xid == xid and self._asking is frame:
                self._note("asked")
                self.send(frame)
                self.crowd.after(RETRY_S, repeat)

        xid, self._asking = self._xid, frame
        repeat()

    def _on_reply(self, reply: frames.Reply, router: int) -> None:
        if reply.xid != self._xid or router != self.router:
            if reply.kind == frames.ACK:
                self.crowd.record.sights.append(
                    Sight(self.crowd.now(), self.number, "unheard", router, reply.address, reply.lease_s))
        elif reply.kind == frames.OFFER:
            self._ask(frames.dhcp(self.number, frames.REQUEST, self._xid, wish=reply.address,
                                  options=frames.SERVER_ID))
        elif reply.kind == frames.NAK:
            self._lose("nak")
            self._discover()
        elif reply.kind == frames.ACK:
            self.address, self.bound, self._xid = reply.address, True, 0
            self._note("ack", reply.lease_s)
            self._acks += 1
            self.crowd.after(reply.lease_s / 2, functools.partial(self._renew, self._acks))
            self.crowd.after(reply.lease_s, functools.partial(self._expire, self._acks))
            self.crowd.last_granter = self.router
            self.crowd.granted.set()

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
        """Only notes an ACK if the phone has left the router that sent it."""
        kind = int.from_bytes(frame[12:14], "big")
        if kind == ARP and router == self.router:
            if frame[21] == 1 and self.bound and socket.inet_ntoa(frame[38:42]) == self.address:
                self.send(frames.arp(self.number, 2, self.address, socket.inet_ntoa(frame[28:32])))
        elif kind == IPV4 and frame[23] == socket.IPPROTO_UDP:
            port = int.from_bytes(frame[36:38], "big")
            if port == frames.CLIENT_PORT:
                self._on_reply(frames.read_reply(frame[42:]), router)
            elif port == frames.PROBE_PORT and router == self.router:
                probes, index = self.crowd.record.probes, int.from_bytes(frame[42:46], "big")
                if probes[index].target == self.number:
                    probes[index] = probes[index]._replace(arrived=True)


class Crowd:
    """Only `after`, `granted` and `last_granter` may be used from other threads."""

    def __init__(self, record: Record, now: Clock, radios: list[Radio], pool: str, seed: int) -> None:
        self.record = record
        self.now = now
        self.radios = radios
        self.random = random.Random(seed)
        self.granted = threading.Event()
        self.last_granter = 0
        self._pool = [str(address) for address in ipaddress.ip_network(pool).hosts()][1:]
        self._phones: list[Phone] = []
        self._timers = sched.scheduler(now)
        self._selector = selectors.DefaultSelector()
        for router, radio in enumerate(radios):
            self.watch(radio.tap, functools.partial(self._deliver, router))
            self.watch(radio.control.fileno(),
                       functools.partial(radio.serve, functools.partial(self._deauthenticate, router)))

    def watch(self, descriptor: int, action: Callable[[], None]) -> None:
        self._selector.register(descriptor, selectors.EVENT_READ, action)

    def after(self, delay: float, action: Callable[[], None]) -> None:
        self._timers.enter(delay, 0, action)

    def run_while(self, going: Callable[[], bool]) -> None:
        last = self.now()
        while going():
            self._timers.run(blocking=False)
            for key, _ in self._selector.select(0.005):
                key.data()
            self.record.lag_s, last = max(self.record.lag_s, self.now() - last), self.now()

    def _deliver(self, router: int) -> None:
        for frame in self.radios[router].frames():
            number = frames.phone_of(frame[:6])
            for phone in self._phones if frame[0] & 1 else self._phones[number:number + 1]:
                phone.receive(frame, router)

    def _deauthenticate(self, router: int, phone: int) -> None:
        if self._phones[phone].router == router:
            self._phones[phone].deauthenticated()

    def _anywhere(self) -> int:
        return self.random.randrange(len(self.radios))

    def _arrive(self, router: int, wish: str = "") -> Phone:
        self._phones.append(Phone(self, len(self._phones)))
        self._phones[-1].connect(router, wish)
        return self._phones[-1]

    def populate(self, residents: int) -> None:
        for _ in range(residents):
            self.after(self.random.uniform(0, 3), lambda: self._live(self._arrive(self._anywhere()), True))
        self._probe()

    def rush(self, sides: list[range], count: int) -> None:
        """Visitors come to each side. Half wish for the same addresses, and the rest fill the pool."""
        taken = {phone.address for phone in self._phones}
        free = [address for address in self._pool if address not in taken]
        for side in sides:
            for wish in free[:count // 2] + [""] * (count // 2):
                self._live(self._arrive(self.random.choice(side), wish), False)

    def _live(self, phone: Phone, resident: bool) -> None:
        """Picks the phone's next move. A resident that goes is replaced, and a visitor is not."""
        def come_back() -> None:
            phone.connect(self._anywhere())
            self._live(phone, resident)

        def move() -> None:
            draw = self.random.random()
            if phone.router < 0:
                pass
            elif draw < (0.08 if resident else 0.3):
                phone.release() if phone.bound and self.random.random() < 0.7 else phone.disconnect()
                if resident:
                    self._live(self._arrive(self._anywhere()), True)
                return
            elif 0.3 < draw < 0.45:
                phone.disconnect()
                self.after(self.random.uniform(0.1, 6), come_back)
                return
            else:
                near = [a + b - phone.router for a, b in self.record.links if phone.router in (a, b)]
                phone.roam(self._anywhere() if draw > 0.9 else self.random.choice(near))
            self._live(phone, resident)

        hurried = self.random.random() < 0.25
        self.after(self.random.uniform(0.06, 1) if hurried else self.random.uniform(3, 30), move)

    def _probe(self) -> None:
        """Each phone gets a packet from another, drawn afresh each time."""
        self.after(PROBE_GAP_S, self._probe)
        online = [phone for phone in self._phones if phone.bound and phone.router >= 0]
        talkers = [phone for phone in online if phone.talks]
        for target in online if talkers else []:
            source = self.random.choice(talkers)
            if source.address != target.address:
                source.send(frames.udp(source.number, source.address, target.address, (frames.PROBE_PORT,) * 2,
                                       len(self.record.probes).to_bytes(4, "big")))
                self.record.probes.append(Probe(self.now(), source.number, target.number, False))
