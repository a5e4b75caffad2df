"""The claims that routers can have saved. Only a request makes one, and it counts even if no ACK is heard."""

import math
from collections import defaultdict
from typing import Iterator, NamedTuple

from .holds import GRANTS, MISSED
from .record import Fault, Record, Sight, Table
from .truth import ENDS, NOTICE_S, Truth

LIVE = ("firm", "tentative")
SOLICITORS = ("DualStack", "Ipv6Only")
HELD_S = 16  # for which a router may work on a request
UNWRITTEN_S = 30  # A lease file counts time only up to its latest entry.
ROUNDING_S = 5  # by which a table may lengthen a lease


class Revival(NamedTuple):
    """A router starts with a disk that may have the claim."""

    t: float
    router: int
    until: float


class Claim(NamedTuple):
    t: float
    until: float  # when it runs out, if no router restarts
    phone: int
    router: int
    may_be_firm: bool
    ending: Sight | None  # the DECLINE that cut it short. A RELEASE ends no claim.
    revivals: list[Revival]
    release: Sight | None  # after which it loses to any other

    @property
    def end(self) -> float:
        return self.ending.t if self.ending else self.until

    def lasts_until(self, t: float) -> float:
        """As far as any table can have it at that time."""
        return max([self.until, *(revival.until for revival in self.revivals if revival.t <= t)])


def _open_requests(record: Record, truth: Truth) -> dict[int, list[Sight]]:
    """Each phone's requests that had no prompt answer, and what a router may take as a wish for a prefix."""
    requests: dict[int, list[Sight]] = defaultdict(list)
    for sight in record.sights:
        asks = requests[sight.phone]
        # A merge may bring a better claim between the saving of this one and its answer.
        settles = sight.saw == "ack" or sight.saw == "nak" \
            and truth.at(sight.t + NOTICE_S).merged[sight.router] < sight.asked_t
        while settles and asks and asks[-1].saw == "asked" \
                and asks[-1].asked_t == sight.asked_t \
                and asks[-1].router == sight.router and sight.t < asks[-1].t + NOTICE_S:
            asks.pop()
        kind = record.kinds[sight.phone] if record.kinds else "Phone"
        if sight.saw == "asked":  # A solicitation names no address.
            asks.append(sight._replace(afresh=sight.afresh or kind == "Ipv6Only"))
        elif sight.saw in ("associated", "ack") and kind in SOLICITORS:
            asks.append(sight._replace(afresh=True))
    return requests


def _boots(record: Record) -> Iterator[tuple[Fault, float]]:
    """Each start with a disk, and when that disk was last in use."""
    died: dict[int, float] = {}
    for fault in record.faults:
        if fault.what in ENDS:
            died[fault.router] = fault.t
        elif fault.what == "start" and fault.router in died and fault.disk != "empty":
            yield fault, record.backed_up if fault.disk == "old" else died[fault.router]


class Claims:
    def __init__(self, record: Record, tentative_s: int, truth: Truth) -> None:
        self.on: dict[str, list[Claim]] = defaultdict(list)  # by address
        self.unasked: list[tuple[Table, str, int]] = []  # rows of tables that no request explains
        self._record = record
        self._truth = truth
        self._boots = list(_boots(record))
        self._endings: dict[tuple[str, int], list[Sight]] = defaultdict(list)
        for sight in record.sights:
            if sight.saw in ("declined", "released"):
                self._endings[sight.address, sight.phone].append(sight)
        for sight in (sight for sight in record.sights if sight.saw in (*GRANTS, *MISSED)):
            by_dhcp = sight.saw != "unused" and (not record.kinds or record.kinds[sight.phone] != "Ipv6Only")
            self._add(sight.address, sight, sight.t + sight.lease_s, not by_dhcp or sight.lease_s > tentative_s)
        for advert in record.adverts:  # A dual-stack phone that answers a router's probe is renewed too.
            if advert.valid_s >= tentative_s - 1 and record.kinds[advert.phone] == "DualStack" and not any(
                    advert.t + advert.valid_s < claim.lasts_until(advert.t) + ROUNDING_S
                    and truth.met(claim.router, advert.router, min(claim.t, advert.t), advert.t) < math.inf
                    for claim in self.of(advert.address, advert.phone, advert.t + 1)):
                self._add(advert.address, Sight(advert.t, advert.phone, "advertised", advert.router),
                          advert.t + advert.valid_s, advert.valid_s > tentative_s + ROUNDING_S)
        self._read_tables(_open_requests(record, truth))

    def _add(self, address: str, sight: Sight, until: float, may_be_firm: bool) -> None:
        """A phone gives up only what its router can have heard of, and only if that router hears it."""
        heard = [end for end in self._endings[address, sight.phone] if sight.t <= end.t < until
                 and self._truth.healthy(end.router, end.t, end.t + NOTICE_S)]
        release = next((end for end in heard if end.saw == "released"
                        and self._truth.must_know(end.router, sight, end.t)), None)
        ending = next((end for end in heard if end.saw == "declined"
                       and (end.router in self._truth.at(sight.t).fragment[sight.router]
                            or self._truth.must_know(end.router, sight, end.t))), None)
        self.on[address].append(Claim(sight.t, until, sight.phone, sight.router, may_be_firm, ending,
                                      self._revivals(sight.t, until), release))

    def _revivals(self, made: float, until: float) -> list[Revival]:
        """No router has a clock that runs while it is off, so a disk can bring a claim back whole."""
        found = []
        for start, written in self._boots:
            ran = start.disk == "old" or written < until + UNWRITTEN_S
            if ran and made < min(start.t, written + NOTICE_S):
                until = start.t + self._record.lease_s + ROUNDING_S
                found.append(Revival(start.t, start.router, until))
        return found

    def _read_tables(self, requests: dict[int, list[Sight]]) -> None:
        """A table shows what became of a request that had no answer."""
        explained: dict[tuple[str, int, bool], float] = {}
        for table in self._record.tables:
            for row in (row for row in table.leases if row.state in LIVE):
                key = row.address, row.phone, row.state == "firm"
                end = table.t + row.remaining_s - ROUNDING_S
                if end <= explained.get(key, -math.inf):
                    continue
                explained[key] = self._latest_end(*key, table.until)
                if end <= explained[key]:
                    continue
                asks = [ask for ask in requests[row.phone]
                        if ask.t < table.until and (ask.afresh or ask.named == row.address)]
                for ask in asks[-1:]:
                    # A claim that was slow to save is saved again, with time in hand for the rest.
                    longest = ask.t + 2 * HELD_S + self._record.lease_s
                    self._add(row.address, ask, min(end + ROUNDING_S, longest), key[2])
                explained[key] = self._latest_end(*key, table.until)
                if end > explained[key]:
                    self.unasked.append((table, row.address, row.phone))
                    explained[key] = end + ROUNDING_S

    def _latest_end(self, address: str, phone: int, firm: bool, t: float) -> float:
        """A table has one row for all of a phone's claims on an address, which is firm if any is."""
        claims = self.of(address, phone, t + 1)
        backed = any(claim.may_be_firm or not firm for claim in claims)
        return max(claim.lasts_until(t) for claim in claims) if backed else -math.inf

    def of(self, address: str, phone: int, before: float) -> list[Claim]:
        return [claim for claim in self.on[address] if claim.phone == phone and claim.t < before]

    def had_one(self, address: str, phone: int, t: float) -> bool:
        return any(t < claim.lasts_until(t) + ROUNDING_S for claim in self.of(address, phone, t))
