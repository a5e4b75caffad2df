"""What follows from the phones' sights alone: who held which address, and where they stood."""

import bisect
import itertools
import math
from collections import defaultdict
from dataclasses import dataclass, field
from functools import cached_property

from .record import Record, Sight

GRANTS, MISSED = ("ack", "advertised"), ("unheard", "unused")


@dataclass(eq=False)
class Hold:
    """One phone's unbroken belief that an address is its own."""

    phone: int
    address: str
    acks: list[Sight]
    kind: str
    ending: Sight | None = None
    rivals: list["Hold"] = field(default_factory=list)

    @cached_property
    def start(self) -> float:
        return self.acks[0].t

    @cached_property
    def end(self) -> float:
        return min(self.acks[-1].t + self.acks[-1].lease_s, self.ending.t if self.ending else math.inf)

    @property
    def refused(self) -> bool:
        """In its last second a lease may have run out at the router, which counts from a little earlier."""
        last = self.acks[-1]
        return bool(self.ending and self.ending.saw in ("nak", *GRANTS)
                    and self.end < last.t + last.lease_s - 1)

    @property
    def by_dhcp(self) -> bool:
        """Otherwise the phone is told what is left of its lease, and so not whether it is firm."""
        return self.acks[0].saw == "ack"

    def acks_before(self, t: float) -> list[Sight]:
        return [ack for ack in self.acks if ack.t <= t]

    def running(self, t: float) -> list[Sight]:
        """The ACKs whose time has not run out, the latest first."""
        return [ack for ack in reversed(self.acks) if ack.t <= t < ack.t + ack.lease_s]

    def __str__(self) -> str:
        return f"{self.kind} {self.phone} ({self.address})"


@dataclass
class Stay:
    router: int
    start: float
    end: float = math.inf
    online: float = math.inf  # from when it used its address here


class Holds:
    def __init__(self, record: Record) -> None:
        self.all: list[Hold] = []
        self.of: dict[int, list[Hold]] = defaultdict(list)
        self.stays: dict[int, list[Stay]] = defaultdict(list)
        self.sights: dict[int, list[Sight]] = defaultdict(list)
        for sight in (sight for sight in record.sights if sight.saw not in MISSED):
            self.sights[sight.phone].append(sight)
        for phone, sights in self.sights.items():
            self._follow_leases(sights, record.kinds[phone] if record.kinds else "Phone")
            self._follow_stays(sights)
        self.on: dict[str, list[Hold]] = defaultdict(list)  # by address
        for hold in sorted(self.all, key=lambda hold: hold.start):
            self.on[hold.address].append(hold)
        self.duplicates = [(a, b) for holds in self.on.values() for a, b in itertools.combinations(holds, 2)
                           if a.phone != b.phone and b.start < a.end]
        for a, b in self.duplicates:
            a.rivals.append(b)
            b.rivals.append(a)

    def _follow_leases(self, sights: list[Sight], kind: str) -> None:
        hold: Hold | None = None
        for sight in sights:
            if hold and sight.saw in GRANTS and sight.address == hold.address:
                hold.acks.append(sight)
            elif sight.saw in (*GRANTS, "nak", "released", "declined", "expired"):
                if hold:
                    hold.ending = sight
                hold = Hold(sight.phone, sight.address, [sight], kind) if sight.saw in GRANTS else None
                if hold:
                    self.all.append(hold)
                    self.of[sight.phone].append(hold)

    def _follow_stays(self, sights: list[Sight]) -> None:
        stays = self.stays[sights[0].phone]
        for sight in sights:
            if sight.saw == "associated":
                roams = sight.bound and stays and stays[-1].online < math.inf
                stays.append(Stay(sight.router, sight.t, online=sight.t if roams else math.inf))
            elif sight.saw in GRANTS and stays:
                stays[-1].online = min(stays[-1].online, sight.t)
            elif sight.saw in ("left", "deauth") and stays:
                stays[-1].end = min(stays[-1].end, sight.t)

    def stay(self, phone: int, t: float) -> Stay | None:
        stays = self.stays[phone]
        index = bisect.bisect_right(stays, t, key=lambda stay: stay.start)
        return stays[index - 1] if index and t < stays[index - 1].end else None

    def hold(self, phone: int, t: float) -> Hold | None:
        return next((hold for hold in self.of[phone] if hold.start <= t < hold.end), None)
