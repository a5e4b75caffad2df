"""What every check needs: the deadlines, the verdict, and the questions that several ask of the record."""

import functools
import math
from collections import Counter, defaultdict

from .. import logs
from ..holds import Hold, Holds, Stay
from ..record import Logged, Probe, Record, Sight
from ..truth import ENDS, MERGE_S, UPSTREAM, Truth
from ..ways import Ways

SHOWN = 40  # findings of each check
QUORUM = 10
ROAM_S = 2
SERVED_S = 6  # the manual gives a confirmation 4 s, and a witness 0.9 s more
REST_S = 10  # before an ended lease's address is used again
ADOPTION_S = 3  # after which a phone that uses a free address has a lease on it
OFFERS = 3  # addresses that may be set aside, which no table shows
ASKING_S = 1  # to ask every router once
FLIGHT_S = 0.5  # for a packet or a fault to take effect, and for this check's own delays


class Verdict:
    def __init__(self) -> None:
        self.checked: Counter[str] = Counter()
        self.broken: dict[str, dict[object, list[tuple[float, str]]]] = {}  # by check, then by subject

    def require(self, check: str, holds: object, t: float, finding: str, subject: object = None) -> None:
        """Findings on one subject, or in the same words, count as one."""
        self.checked[check] += 1
        if not holds:
            self.broken.setdefault(check, {}).setdefault(subject or finding, []).append((t, finding))

    def summary(self) -> str:
        lines = []
        for check, count in sorted(self.checked.items()):
            findings = sorted(sorted(alike) for alike in self.broken.get(check, {}).values())
            lines.append(f"{check:34} {count:8} checked {len(findings):5} broken")
            for (t, finding), *more in findings[:SHOWN]:
                again = f" ({len(more)} more, until {more[-1][0]:.2f})" if more else ""
                lines.append(f"    t={t:.2f} {finding}{again}")
        return "\n".join(lines)


class Inquiry:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.tentative_s = min(120, record.lease_s // 2)
        self.truth = Truth(record)
        self.holds = Holds(record)
        self.ways = Ways(record)
        self.verdict = Verdict()
        self.require = self.verdict.require
        self.tables = [table for table in record.tables
                       if self.truth.healthy(table.router, table.t, table.until)]
        self.logged = list(logs.conflicts(record))
        # A conflict may be found and settled between the last reading of a table and its router's death.
        named = [(line.t, found) for line, found in self.logged if self._last_words(line)]
        named += [(table.t, found) for table in record.tables for found in table.conflicts]
        # A verdict may be carried out between two readings too: when each such loser was first revoked.
        losers = {(found.address, found.loser) for _, found in self.logged}
        self.revoked = {(address, phone): t for t, address, phone in reversed([*logs.revocations(record)])
                        if (address, phone) in losers}
        self._named_loser = {(found.address, found.loser): t for t, found in sorted(named, reverse=True)}
        self.upstream_faults = [fault for fault in record.faults if fault.what in UPSTREAM]
        self.sent: dict[int, list[float]] = defaultdict(list)  # when each phone sent a probe
        for probe in record.probes:
            self.sent[probe.source].append(probe.t)
        self._twins = {twin.phone: twin for twin in record.twins}
        # Leases that no phone counts on, by address. A router adopts one that it does not know to be another's.
        self.unseen_on: dict[str, list[Sight]] = defaultdict(list)
        for claim in self.holds.unheard + [
                Sight(probe.t, probe.source, "unheard", probe.start, probe.alias, record.lease_s)
                for probe in record.probes if probe.alias and not self.known_taken(probe)]:
            self.unseen_on[claim.address].append(claim)

    def _last_words(self, line: Logged) -> bool:
        return any(fault.what in ENDS and fault.router == line.router
                   and -FLIGHT_S < fault.t - line.t < ASKING_S for fault in self.record.faults)

    def known_taken(self, probe: Probe) -> bool:
        """Whether the router had to know that the alias was another's, until it had dealt with the sender."""
        return any(self._defends(probe.start, hold, probe.t) for hold in self.holds.on[probe.alias])

    def _defends(self, router: int, hold: Hold, t: float) -> bool:
        later = t + ADOPTION_S
        ack = self.known(router, hold, later) and self.known(router, hold, t - FLIGHT_S)
        if not ack or hold.rivals or self.lost(hold, t - ADOPTION_S) \
                or hold.end < (t if hold.refused else later):
            return False
        # A lease known only from a disk yields to any phone that uses the address, until its own is seen.
        stay = self.standing(hold, t - ROAM_S, t)
        seen = stay and hold.kind != "Sleeper" and self.settled(stay.router, router, t - ROAM_S)
        return self.truth.healthy(router, t, later) and bool(seen or self.truth.at(t).woke[router] < ack.t)

    def cloned(self, phone: int, t: float) -> bool:
        twin = self._twins.get(phone)
        return bool(twin and twin.t - FLIGHT_S < t < twin.until + ROAM_S)

    def visits(self, phone: int) -> list[Stay]:
        """Where the phone or its twin stood."""
        twin = self._twins.get(phone)
        return self.holds.stays[phone] + ([Stay(twin.router, twin.t, twin.until)] if twin else [])

    def hidden(self, hold: Hold, stay: Stay, t: float) -> bool:
        """Only the phone could say where it is, and it has slept since the routers lost track."""
        if hold.kind != "Sleeper":
            return False
        acked = hold.acks_before(t - ROAM_S)[-1].t
        seen, woke = max(stay.start, acked), self.truth.at(t).woke[stay.router]
        fragment = self.truth.at(seen).fragment[stay.router]
        listings = [old for old in self.record.stale if old.phone == hold.phone and old.router != stay.router]
        # Its router has started while another still listed it.
        tied = seen < woke + FLIGHT_S and any(old.t < woke + FLIGHT_S and woke < old.until for old in listings)
        # It was heard on both sides of a split within a second, which their logical clocks cannot order.
        close = any(old.router not in fragment and old.t <= seen and t < old.until + MERGE_S
                    and any(seen - 1 < sight.t <= old.t and sight.saw != "left"
                            for sight in self.holds.sights[hold.phone]) for old in listings)
        return not fragment or tied or close

    def firm(self, ack: Sight) -> bool:
        return ack.lease_s == self.record.lease_s

    def lost(self, hold: Hold, by: float = math.inf) -> bool:
        return self._named_loser.get((hold.address, hold.phone), math.inf) < by

    def known(self, router: int, hold: Hold, t: float) -> Sight | None:
        """The latest of the hold's ACKs that the router must know of."""
        return next((ack for ack in reversed(hold.acks) if self.truth.must_know(router, ack, t)), None)

    def small(self, router: int, start: float, end: float) -> bool:
        return all(len(epoch.fragment[router]) < QUORUM for epoch in self.truth.during(start - FLIGHT_S, end))

    def settled(self, a: int, b: int, t: float) -> bool:
        return (self.truth.joined(a, b, self.truth.index(t)) <= t
                and self.truth.healthy(a, t, t + FLIGHT_S) and self.truth.healthy(b, t, t + FLIGHT_S)
                and self.truth.at(t + FLIGHT_S).shaken[a] <= t - ROAM_S)

    def standing(self, hold: Hold, start: float, end: float) -> Stay | None:
        """Where the phone used its address for all that time."""
        stay = self.holds.stay(hold.phone, start)
        whole = stay and max(stay.online, hold.start) <= start and end < min(stay.end, hold.end)
        return stay if whole else None


def has_lost(case: Inquiry, hold: Hold, router: int, t: float) -> bool:
    return case.lost(hold, t) and met_rival(case, hold, router, t)


def met_rival(case: Inquiry, hold: Hold, router: int, t: float) -> bool:
    """At this router, or at one to which it took its address."""
    visited = (stay.router for stay in case.visits(hold.phone) if hold.start < stay.end and stay.start < t)
    return any(has_rival(case, hold, judge) for judge in (router, *visited))


@functools.cache
def has_rival(case: Inquiry, hold: Hold, judge: int) -> bool:
    """Whether another phone had the address, as far as the router that refused this one could know."""
    def overlaps(ack: Sight) -> bool:
        return ack.t < hold.end and hold.start < ack.t + ack.lease_s

    if hold.rivals or any(claim.phone != hold.phone and overlaps(claim)
                          for claim in case.unseen_on[hold.address]):
        return True
    for other in case.holds.on[hold.address]:
        if other is hold or not other.ending or not overlaps(other.acks[-1]):
            continue
        # Its own earlier loss counts too, since a revocation is final.
        if other.phone != hold.phone or (other.refused and other.start < hold.start
                                         and has_rival(case, other, other.ending.router)):
            # Its ending leaves what the far side of a split granted it.
            apart = (ack.router for ack in other.acks
                     if overlaps(ack) and not case.truth.must_know(other.ending.router, ack, other.ending.t)
                     and other.ending.t < ack.t + ack.lease_s)
            if not all(case.settled(other.ending.router, router, other.ending.t)
                       for router in (judge, other.acks[-1].router, *apart)):
                return True
    return False
