"""Phones with habits."""

import math
import socket

from rig import GATEWAY
from rig.packets import ARP

from . import discovery, frames
from .phones import Air, Phone
from .record import Advert, Spell

AWAKE_S = 1  # after it associates or hears from DHCP
TWIN_S = 30


class Sleeper(Phone):
    """Sends nothing and ignores ARP, but wakes to renew and to move."""

    stays_s = (10, 70)

    def __init__(self, air: Air, number: int) -> None:
        super().__init__(air, number)
        self.talks = False
        self._woke = 0.0

    def _note(self, saw: str, lease_s: int = 0) -> None:
        super()._note(saw, lease_s)
        self._woke = self.air.loop.now()

    def _on_arp(self, frame: bytes, asks: bool, sender: str) -> None:
        if not asks or self.air.loop.now() < self._woke + AWAKE_S:
            super()._on_arp(frame, asks, sender)


class Decliner(Phone):
    """Finds fault with the first address that it is given."""

    _declined = False

    def _acknowledged(self, fresh: bool) -> None:
        if not self._declined:
            self._declined = True
            self.send(frames.dhcp(self.number, frames.DECLINE, 1, wish=self.address, options=frames.SERVER_ID))
            self._lose("declined")
            self._discover()


class Surfer(Phone):
    """Has flows through the NAT. It gives the signs of an arrival by which a stopped router knows one."""

    def _bind(self, saw: str, address: str, lease_s: int) -> None:
        reconnected = not self.bound
        super()._bind(saw, address, lease_s)
        if reconnected:
            self._greet()


class Subject(Surfer):
    """Is banned or made captive now and then. It goes on sending though it gets no ACK."""

    probed = False

    @property
    def sends(self) -> bool:
        return self.router >= 0


class DualStack(Phone):
    """Solicits a router once it has an IPv4 address."""

    ipv6 = True

    def _acknowledged(self, fresh: bool) -> None:
        super()._acknowledged(fresh)
        self.send(discovery.solicit_router(self.number))

    def _greet(self) -> None:
        super()._greet()
        self.send(discovery.solicit_router(self.number))

    def _on_packet(self, frame: bytes, router: int, protocol: int, payload: bytes) -> None:
        if protocol != socket.IPPROTO_ICMPV6:
            super()._on_packet(frame, router, protocol, payload)
        elif payload[0] == discovery.ADVERTISE_ROUTER:
            for prefix in discovery.read_advert(frame):
                self._on_advert(Advert(self.air.loop.now(), self.number, router, *prefix))
        elif router == self.router:
            own = discovery.ipv6_of(self.address) if self.bound else ""
            asker = discovery.sender_of(frame) if self.air.pongs_by_scope else discovery.GATEWAY6
            if answer := discovery.answer(self.number, own, asker, payload):
                self.send(answer)

    def _on_advert(self, advert: Advert) -> None:
        if advert.router == self.router:
            self.air.record.adverts.append(advert)
        if advert.valid_s and (advert.router != self.router or self.ipv4 and advert.address != self.address):
            self._note_other("unused" if self.ipv4 else "unheard", advert.router, advert.address,
                             advert.valid_s)


class Ipv6Only(DualStack):
    """Its `address` is the pool address that goes with its prefix."""

    ipv4 = False
    _valid_until = 0.0

    def _question(self, kind: int, own: str, wish: str, options: bytes) -> bytes:
        return discovery.solicit_router(self.number)

    def _greet(self) -> None:
        self.send(discovery.solicit_gateway(self.number, discovery.ipv6_of(self.address)))

    def release(self) -> None:
        """IPv6 has no way to."""

    def _on_advert(self, advert: Advert) -> None:
        super()._on_advert(advert)
        if advert.router != self.router:
            return
        if not advert.valid_s:
            if advert.address == self.address:
                self._valid_until = 0
                self._lose("nak")
                self._discover()
        # RFC 4862 has it ignore a shorter lifetime.
        elif advert.address != self.address or not self.bound or advert.t + advert.valid_s > self._valid_until:
            self._valid_until = advert.t + advert.valid_s
            self._bind("advertised", advert.address, advert.valid_s)


class Cloned(Phone):
    """Stands still. For a time, a second phone uses its MAC address and its lease at another router."""

    _twin = -1

    def add_twin(self, router: int) -> None:
        def chatter() -> None:
            if self._twin < 0:
                return
            self.air.loop.after(0.5, chatter)
            if self.bound:
                self._greet()
                self.air.radios[router].send(frames.arp(self.number, 1, self.address, GATEWAY))

        def leave() -> None:
            twins[index] = twins[index]._replace(until=self.air.loop.now())
            self._twin = -1

        twins, index = self.air.record.twins, len(self.air.record.twins)
        twins.append(Spell(self.air.loop.now(), math.inf, self.number, router))
        self._twin = router
        self.air.radios[router].associate(self.number)
        chatter()
        self.air.loop.after(TWIN_S, leave)
        self.air.loop.after(TWIN_S + 3, lambda: self.air.radios[router].unlist(self.number))

    def receive(self, frame: bytes, router: int) -> None:
        super().receive(frame, router)
        if router == self._twin and self.bound and frames.ethertype(frame) == ARP and frame[21] == 1:
            self.air.radios[router].send(frames.arp(self.number, 2, self.address, GATEWAY))


class Rogue(Phone):
    """Gets a lease, and sends what the guards must drop."""


class Leaky(Phone):
    """Has a second interface, and now and then a packet from its address strays onto Wi-Fi."""

    second = ""

    def _uses(self, address: str) -> bool:
        return address == self.second or super()._uses(address)


class Squatter(Phone):
    """Has another phone's address set by hand. It sends no DHCP, and comes back if it is thrown off."""

    probed = False

    def connect(self, router: int, wish: str = "") -> None:
        self.address, self.bound = wish or self.address, True
        self._associate(router)
        self._greet()

    def release(self) -> None:
        """A squatter has nothing to release."""


class Glutton(Phone):
    """Stands still, and gets and sends more than a link can carry."""

    probed = False
