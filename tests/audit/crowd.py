"""Who comes, where they walk, and the delivery of what routers send them."""

import functools
import ipaddress
import random
from typing import Callable, TypeVar

from rig import GATEWAY, Network
from rig.packets import ARP

from . import frames
from .calls import Calls
from .desk import SUBJECTS
from .district import District
from .flows import Flows
from .kinds import TWIN_S, Cloned, Decliner, DualStack, Glutton, Ipv6Only, Leaky, Rogue, Sleeper, Squatter
from .kinds import Subject, Surfer
from .loop import EventLoop
from .phones import Air, Phone
from .prober import Prober
from .record import INTERNET

ROUND_S = 0.2
WATCH_S = 0.03
KINDS: dict[type[Phone], int] = {  # per cent
    Phone: 50, DualStack: 25, Ipv6Only: 8, Sleeper: 11, Leaky: 5, Decliner: 1}
SQUAT_S = 8
FLOOD_S = 0.004  # between a glutton's packets, which makes 2.5 Mbit/s
OUTSIDE = "100.99.9.9"
MOST_CALLS = 20
# A surfer has one flow of each row: its habit is one of these, and it lasts for so many seconds.
SURFING = [(["call", "call", "tunnel"], (30, 150)), (["chat", "tab", "download", "push"], (30, 150)),
           (["tunnel", "chat"], (3, 7))]

P = TypeVar("P", bound=Phone)


class Crowd:
    def __init__(self, network: Network, district: District, seed: int, surfing: bool = False) -> None:
        """Surfers keep flows open through NAT. Without them, some phones have a call to the server."""
        self.record = district.record
        self.loop = EventLoop(district.now)
        self.random = random.Random(seed)
        self.air = Air(self.record, self.loop, district.radios, self.random)
        self._pool = [str(address) for address in ipaddress.ip_network(self.record.pool).hosts()][1:]
        self._phones: list[Phone] = []
        self._walkers: list[Phone] = []
        self._prober = Prober(self.air, district)
        self._calls: Flows | Calls = (Flows(self.air, network, district.upstreams) if surfing
                                      else Calls(self.air, network, list(district.upstreams.values())))
        for router, radio in enumerate(district.radios):
            self.loop.watch(radio.descriptor, functools.partial(self._deliver, router))
            radio.deauthenticate = functools.partial(self._deauthenticate, router)
            self.loop.watch(radio.control.fileno(), radio.serve)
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
                if not is_ip or not self._calls.deliver(phone, packet, router):
                    phone.receive(frame, router)

    def _send_out(self, router: int) -> None:
        for packet in self._prober.upstreams[router].packets():
            if (probe := frames.probe_number(packet)) is not None:
                self._prober.arrive(probe, router, INTERNET)
            else:
                self._calls.leave(packet, router)

    def _deauthenticate(self, router: int, phone: int) -> None:
        if self._phones[phone].router == router:
            self._phones[phone].deauthenticated()

    def _anywhere(self) -> int:
        return self.random.randrange(self.record.routers)

    def _online(self) -> list[Phone]:
        return [phone for phone in self._phones if phone.bound and phone.router >= 0 and phone.probed]

    def _holders(self) -> list[Phone]:
        """Those that are away count too."""
        return [phone for phone in self._walkers if phone.address]

    def _make(self, kind: type[P]) -> P:
        phone = kind(self.air, len(self._phones))
        self._phones.append(phone)
        self.record.kinds.append(kind.__name__)
        return phone

    def _arrive(self, kind: type[P], router: int, wish: str = "") -> P:
        phone = self._make(kind)
        phone.connect(router, wish)
        return phone

    def _walk_in(self, router: int, resident: bool, wish: str = "") -> None:
        (kind,) = self.random.choices(list(KINDS), list(KINDS.values()))
        self._walkers.append(self._arrive(kind, router, wish))
        self._live(self._walkers[-1], resident)

    def _bring(self, router: int, address: str) -> None:
        """A visitor asks for this address by INIT-REBOOT, though it has no lease."""
        self._walkers.append(self._make(Phone))
        self._walkers[-1].connect_with(router, address)
        self._live(self._walkers[-1], False)

    def _surf(self) -> None:
        assert isinstance(self._calls, Flows)
        self._walkers.append(phone := self._arrive(Surfer, self._anywhere()))
        self._live(phone, True)
        for habits, life_s in SURFING:
            self._calls.keep_open(phone, habits, life_s)

    def bring_surfers(self, count: int, alone: bool) -> None:
        """The subjects of the desk's orders come first. They walk, and never leave."""
        def walk(phone: Phone) -> None:
            self.loop.after(self.random.uniform(3, 20), lambda: walk(phone))
            if phone.router >= 0 and phone.address:
                phone.roam(self._anywhere())

        assert isinstance(self._calls, Flows)
        for _ in SUBJECTS:
            walk(subject := self._arrive(Subject, self._anywhere()))
            self._calls.keep_open(subject, ["questions"], (600, 600))
        for _ in range(count):
            self.loop.after(self.random.uniform(0, 3), self._surf)
        if alone:
            self._round()

    def populate(self, residents: int) -> None:
        for _ in range(residents):
            self.loop.after(self.random.uniform(0, 3), lambda: self._walk_in(self._anywhere(), True))
        self._round()
        self._clone()
        self._misbehave()
        self.loop.after(4, self._intrude)
        self.loop.after(4, self._leak)

    def rush(self, sides: list[range], count: int) -> None:
        """Visitors come to each side at once. A sixth name the same free addresses, and a sixth wish for others
        alike. A third name an address that is in use beyond that side, and the rest take any."""
        taken = {phone.address for phone in self._phones}
        free = [address for address in self._pool if address not in taken]
        free = self.random.sample(free, min(len(free), count // 3))
        for side in sides:
            beyond = [phone.address for phone in self._holders() if phone.router not in side]
            for address in free[::2] + self.random.sample(beyond, min(len(beyond), count // 3)):
                self._bring(self.random.choice(side), address)
            for wish in free[1::2] + [""] * (count // 3):
                self._walk_in(self.random.choice(side), False, wish)

    def queue(self, routers: list[int], seconds: float) -> None:
        """A new phone comes to each of these routers, and stays there."""
        for router in routers:
            self.loop.after(seconds, functools.partial(self._depart, self._arrive(Phone, router)))

    def commute(self, routers: tuple[int, int], count: int, seconds: float) -> None:
        """New phones keep releasing their leases and coming back, half of them at once. Then they stay."""
        def go(phone: Phone) -> None:
            if self.loop.now() > until:
                return self._live(phone, False)
            if not phone.bound or phone.router < 0:
                return self.loop.after(0.2, lambda: go(phone))
            self._depart(phone)
            self.loop.after(self.random.uniform(0.03, 3 if phone.number % 4 < 2 else 0.1), lambda: come(phone))

        def come(phone: Phone) -> None:
            phone.connect(self.random.choice(routers))
            self.loop.after(self.random.uniform(0.2, self.random.choice([0.6, 4])), lambda: go(phone))

        until = self.loop.now() + seconds
        for _ in range(count):
            self._walkers.append(self._make(self.random.choice([Phone, DualStack])))
            come(self._walkers[-1])

    def jam(self, routers: list[int], seconds: float) -> None:
        def pour(glutton: Phone, uplink: int, due: float) -> None:
            if glutton.bound:
                self._prober.flood(glutton, uplink)
            if due < until:
                self.loop.after(due - self.loop.now(), lambda: pour(glutton, uplink, due + FLOOD_S))
            else:
                self._depart(glutton)

        until = self.loop.now() + seconds
        for turn, router in enumerate(routers):
            pour(self._arrive(Glutton, router), self.record.uplinks[turn % 2], self.loop.now())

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
                phone.gone = True
                if isinstance(phone, Surfer):
                    self._surf()
                elif resident:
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
        if phone.router < 0:  # The phone has just been thrown off, and will be back.
            self.loop.after(0.5, lambda: self._depart(phone, politely))
            return
        if phone.bound and politely:
            phone.release()
        phone.disconnect()

    def _round(self) -> None:
        self.loop.after(ROUND_S, self._round)
        online = self._online()
        self._prober.round(online)
        if isinstance(self._calls, Calls):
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
            if rogue in online and len(online) > 1:
                victim = self.random.choice([phone for phone in online if phone is not rogue])
                impersonate = functools.partial(self._prober.impersonate, rogue, victim.address)
                self._prober.misbehave(rogue, victim)
                rogue.release()
                for turn in range(1, 8):
                    self.loop.after(0.3 * turn, impersonate)

        rogue = self._arrive(Rogue, self._anywhere())
        self.loop.after(1, begin)
        self.loop.after(3.5, lambda: self._depart(rogue))
        self.loop.after(4, self._misbehave)

    def covet(self, number: int) -> None:
        """One station sets that phone's address by hand, and another asks for it."""
        def chatter() -> None:
            if self.loop.now() > until:
                return self._depart(squatter)
            self.loop.after(0.3, chatter)
            if squatter.router >= 0:
                self._prober.impersonate(squatter, address)
            if victim.address == address:
                self._prober.send(None, victim, False)

        victim, until = self._phones[number], self.loop.now() + SQUAT_S
        if address := victim.address:
            squatter = self._arrive(Squatter, self._anywhere(), address)
            chatter()
            self.loop.after(self.random.uniform(0, 4), lambda: self._bring(self._anywhere(), address))

    def _intrude(self) -> None:
        self.loop.after(5, self._intrude)
        if holders := self._holders():
            self.covet(self.random.choice([self.air.last_ack.phone, self.random.choice(holders).number]))

    def _leak(self) -> None:
        """Linux asks for the gateway from the stray address too, and answers for it."""
        self.loop.after(2, self._leak)
        if leaky := [phone for phone in self._online() if isinstance(phone, Leaky)]:
            phone = self.random.choice(leaky)
            second = self.random.choice([OUTSIDE, self.random.choice(self._pool),
                                         self.random.choice(self._holders()).address])
            if second != phone.address:
                phone.second = second
                phone.send(frames.arp(phone.number, 1, second, GATEWAY))
                self._prober.impersonate(phone, second)
                self.loop.after(3, lambda: setattr(phone, "second", ""))
