"""Who comes, where they walk, and the delivery of what routers send them."""

import functools
import ipaddress
import random
import socket
from typing import Callable, TypeVar

from rig import Network
from rig.packets import ARP

from . import frames
from .calls import Calls
from .district import District
from .kinds import TWIN_S, Cloned, Decliner, DualStack, Ipv6Only, Rogue, Sleeper
from .loop import EventLoop
from .phones import Air, Phone
from .prober import Prober
from .record import INTERNET

ROUND_S = 0.2
WATCH_S = 0.03
KINDS: dict[type[Phone], int] = {Phone: 55, DualStack: 25, Ipv6Only: 8, Sleeper: 11, Decliner: 1}  # per cent
MOST_CALLS = 20

P = TypeVar("P", bound=Phone)


class Crowd:
    def __init__(self, network: Network, district: District, seed: int) -> None:
        self.record = district.record
        self.loop = EventLoop(district.now)
        self.random = random.Random(seed)
        self.air = Air(self.record, self.loop, district.radios, self.random)
        self._pool = [str(address) for address in ipaddress.ip_network(self.record.pool).hosts()][1:]
        self._phones: list[Phone] = []
        self._walkers: list[Phone] = []
        self._prober = Prober(self.air, district)
        self._calls = Calls(self.air, network, list(district.upstreams.values()))
        for router, radio in enumerate(district.radios):
            self.loop.watch(radio.descriptor, functools.partial(self._deliver, router))
            self.loop.watch(radio.control.fileno(),
                            functools.partial(radio.serve, functools.partial(self._deauthenticate, router)))
        for router, upstream in district.upstreams.items():
            self.loop.watch(upstream.device.descriptor, functools.partial(self._send_out, router))
        self._watch(district)

    def run_while(self, going: Callable[[], bool]) -> None:
        self.record.lag_s = self.loop.run_while(going)
        self.record.end = self.loop.now()
        self._calls.finish()

    def _watch(self, district: District) -> None:
        self.loop.after(WATCH_S, lambda: self._watch(district))
        district.watch()

    def _deliver(self, router: int) -> None:
        for frame in self.air.radios[router].frames():
            number, packet = frames.phone_of(frame[:6]), frame[14:]
            is_ip = frames.ethertype(frame) != ARP
            if is_ip and (probe := frames.probe_number(packet)) is not None:
                self._prober.arrive(probe, router, number)
                continue
            for phone in self._phones if frame[0] & 1 else self._phones[number:number + 1]:
                if not is_ip or frames.unwrap(packet)[0] != socket.IPPROTO_TCP:
                    phone.receive(frame, router)
                elif phone.router == router:
                    self._calls.deliver(phone, packet)

    def _send_out(self, router: int) -> None:
        for packet in self._prober.upstreams[router].packets():
            if (probe := frames.probe_number(packet)) is not None:
                self._prober.arrive(probe, router, INTERNET)
            elif frames.unwrap(packet)[0] == socket.IPPROTO_TCP:
                self._calls.server.send(packet)

    def _deauthenticate(self, router: int, phone: int) -> None:
        if self._phones[phone].router == router:
            self._phones[phone].deauthenticated()

    def _anywhere(self) -> int:
        return self.random.randrange(self.record.routers)

    def _online(self) -> list[Phone]:
        return [phone for phone in self._phones if phone.bound and phone.router >= 0]

    def _arrive(self, kind: type[P], router: int, wish: str = "") -> P:
        phone = kind(self.air, len(self._phones))
        self._phones.append(phone)
        self.record.kinds.append(kind.__name__)
        phone.connect(router, wish)
        return phone

    def _walk_in(self, router: int, resident: bool, wish: str = "") -> None:
        (kind,) = self.random.choices(list(KINDS), list(KINDS.values()))
        self._walkers.append(self._arrive(kind, router, wish))
        self._live(self._walkers[-1], resident)

    def populate(self, residents: int) -> None:
        for _ in range(residents):
            self.loop.after(self.random.uniform(0, 3), lambda: self._walk_in(self._anywhere(), True))
        self._round()
        self._clone()
        self._misbehave()

    def rush(self, sides: list[range], count: int) -> None:
        """Visitors come to each side. Half wish for the same addresses, and the rest fill the pool."""
        taken = {phone.address for phone in self._phones}
        free = [address for address in self._pool if address not in taken]
        for side in sides:
            for wish in free[:count // 2] + [""] * (count // 2):
                self._walk_in(self.random.choice(side), False, wish)

    def gather(self, terminal: list[int], within: float) -> None:
        def go(phone: Phone) -> None:
            if phone.router >= 0:
                phone.roam(self.random.choice(terminal))

        for phone in self._walkers:
            self.loop.after(self.random.uniform(0, within), functools.partial(go, phone))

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
                self._depart(phone, self.random.random() < 0.7)
                if resident:
                    self._walk_in(self._anywhere(), True)
                return
            elif 0.3 < draw < 0.45:
                phone.disconnect()
                self.loop.after(self.random.uniform(0.1, 6), come_back)
                return
            else:
                near = [a + b - phone.router for a, b in self.record.links if phone.router in (a, b)]
                phone.roam(self._anywhere() if draw > 0.9 else self.random.choice(near))
            self._live(phone, resident)

        hurried = self.random.random() < 0.25
        self.loop.after(self.random.uniform(*(0.06, 1) if hurried else phone.stays_s), move)

    def _depart(self, phone: Phone, politely: bool = True) -> None:
        if phone.router < 0:  # It has just been thrown off, and will be back.
            self.loop.after(0.5, lambda: self._depart(phone, politely))
            return
        if phone.bound and politely:
            phone.release()
        phone.disconnect()

    def _round(self) -> None:
        self.loop.after(ROUND_S, self._round)
        online = self._online()
        self._prober.round(online)
        self._calls.round([phone for phone in online if type(phone) is Phone and phone.talks][:MOST_CALLS])

    def _clone(self) -> None:
        first, second = self.random.sample(range(self.record.routers), 2)
        phone = self._arrive(Cloned, first)
        self.loop.after(6, lambda: phone.add_twin(second))
        self.loop.after(TWIN_S + 14, lambda: self._depart(phone))
        self.loop.after(15, self._clone)

    def _misbehave(self) -> None:
        """A phone sends what it must not from its own address, then gives that up and uses another's."""
        def begin() -> None:
            online = self._online()
            # Its router need not know a younger lease, and could rightly take the address for free.
            known = [phone for phone in online if phone.leased < self.loop.now() - 6]
            if rogue in online and known:
                victim = self.random.choice(known)
                impersonate = functools.partial(self._prober.impersonate, rogue, victim.address)
                self._prober.misbehave(rogue, victim)
                rogue.release()
                for turn in range(1, 8):
                    self.loop.after(0.3 * turn, impersonate)

        rogue = self._arrive(Rogue, self._anywhere())
        self.loop.after(1, begin)
        self.loop.after(3.5, lambda: self._depart(rogue))
        self.loop.after(4, self._misbehave)
