"""What every check needs: the deadlines, the verdict, and the questions that several ask of the record."""

import bisect
import math
from collections import Counter, defaultdict
from typing import TypeVar

from .. import logs
from ..claims import ROUNDING_S, SOLICITORS, Claim, Claims
from ..holds import Hold, Holds, Stay
from ..orders import Orders
from ..record import Probe, Record, Sight, Table
from ..truth import CATCH_UP_S, MERGE_S, UPSTREAM, Truth, with_links_at_their_longest
from ..ways import Ways

SHOWN = 40  # findings of each check
COUNTED = 20  # What is plainly right needs no excuse, so only one in so many is weighed, to show a count.
QUORUM = 10
ROAM_S = 2
MARGIN_S = 2  # by which a claim outlasts its lease
SLOW_SAVE_S = 2.5  # after which a phone that reconnects is told what its lease has left
ASKING_S = 1  # to ask every router once
FLIGHT_S = 0.5  # for a packet or a fault to take effect, and for this check's own delays

T = TypeVar("T", Table, Probe)


def during(timed: list[T], start: float, end: float) -> list[T]:
    first, last = (bisect.bisect(timed, at, key=lambda one: one.t) for at in (start, end))
    return timed[first:last]


def longest_spell(times: list[float]) -> float:
    """Of findings that follow each other as closely as probes and readings do."""
    longest, began, last = 0.0, -math.inf, -math.inf
    for t in sorted(times):
        began, last = began if t - last <= ASKING_S + FLIGHT_S else t, t
        longest = max(longest, t - began)
    return longest


class Verdict:
    def __init__(self) -> None:
        self.checked: Counter[str] = Counter()
        self.broken: dict[str, dict[object, list[tuple[float, str]]]] = {}  # by check, then by subject
        self._overdue_s: dict[str, float] = defaultdict(float)

    def require(self, check: str, holds: object, t: float, finding: str, subject: object = None,
                overdue_s: float = 0) -> None:
        """Findings on one subject, or in the same words, count as one."""
        self.checked[check] += 1
        if not holds:
            self.broken.setdefault(check, {}).setdefault(subject or finding, []).append((t, finding))
            self._overdue_s[check] = max(self._overdue_s[check], overdue_s)

    def overdue_s(self, check: str) -> float:
        """The longest that it stayed broken for one subject."""
        return max(self._overdue_s[check],
                   *(longest_spell([t for t, _ in alike]) for alike in self.broken[check].values()))

    def summary(self) -> str:
        lines = []
        for check, count in sorted(self.checked.items()):
            findings = sorted(sorted(alike) for alike in self.broken.get(check, {}).values())
            lines.append(f"{check:34} {count:8} checked {len(findings):5} broken")
            for (t, finding), *more in findings[:SHOWN]:
                again = f" ({len(more)} more, until {more[-1][0]:.2f})" if more else ""
                lines.append(f"    t={t:.2f} {finding}{again}")
        return "\n".join(lines)

    def firsts(self) -> list[str]:
        """Each broken check's first finding. The earliest leads, since the rest may follow from it."""
        found = sorted((min(each for alike in subjects.values() for each in alike), check)
                       for check, subjects in self.broken.items())
        return [f"{check} at t={t:.2f}: {finding}" for (t, finding), check in found]


class Inquiry:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.tentative_s = min(120, record.lease_s // 2)
        self.truth = Truth(record)
        self._widest = Truth(with_links_at_their_longest(record))
        self.holds = Holds(record)
        self.claims = Claims(record, self.tentative_s, self.truth)
        self.orders = Orders(record, self.truth)
        self.ways = Ways(record)
        self.verdict = Verdict()
        self.require = self.verdict.require
        self.tables = [table for table in record.tables
                       if self.truth.healthy(table.router, table.t, table.until)]
        self._tables_of: dict[int, list[Table]] = defaultdict(list)
        for table in record.tables:
            self._tables_of[table.router].append(table)
        self.logged = list(logs.conflicts(record))
        named = [(line.t, found) for line, found in self.logged]
        named += [(table.t, found) for table in record.tables for found in table.conflicts]
        self._named_loser = {(found.address, found.loser): t for t, found in sorted(named, reverse=True)}
        self.upstream_faults = [fault for fault in record.faults if fault.what in UPSTREAM]
        self.sent: dict[int, list[float]] = defaultdict(list)  # when each phone sent a probe
        self.borrowed: dict[str, list[Probe]] = defaultdict(list)  # the packets that others sent from it
        for probe in record.probes:
            if probe.alias:
                self.borrowed[probe.alias].append(probe)
            else:
                self.sent[probe.source].append(probe.t)
        self._twins = {twin.phone: twin for twin in record.twins}
        self._others = {hold: [claim for claim in self.claims.on[hold.address] if claim.phone != hold.phone
                               and claim.t < hold.end + MERGE_S
                               and hold.start < claim.lasts_until(math.inf) + MERGE_S]
                        for hold in self.holds.all}

    def readings(self, router: int, start: float, end: float) -> list[Table]:
        """The router's tables that were read wholly within that time."""
        tables = self._tables_of[router]
        first, last = (bisect.bisect_left(tables, at, key=lambda table: table.t) for at in (start, end))
        return [table for table in tables[first:last] if table.until <= end]

    def slow(self, start: float, end: float) -> bool:
        return any(began < end and start < ended for began, ended in self.record.crawls + self.record.jams)

    def cloned(self, phone: int, t: float) -> bool:
        """Only its silence shows that a twin has gone. A slow mesh has the 10 s of a location conflict."""
        twin = self._twins.get(phone)
        if not twin or not twin.t - FLIGHT_S < t < twin.until + MERGE_S:
            return False
        return t < twin.until + ROAM_S or self.slow(twin.until, twin.until + ROAM_S) or any(
            epoch.fault[1:3] == ("resume", visit.router) for epoch in self.truth.during(twin.until, t)[1:]
            for visit in self.visits(phone))

    def visits(self, phone: int) -> list[Stay]:
        """Where the phone or its twin stood."""
        twin = self._twins.get(phone)
        return self.holds.stays[phone] + ([Stay(twin.router, twin.t, twin.until)] if twin else [])

    def awaits_recall(self, hold: Hold, stay: Stay, t: float) -> bool:
        """A sleeper was at two routers within 2 s, and one has just started with only a list to go by."""
        others = {sight.router for sight in self.holds.sights[hold.phone] if sight.saw in ("associated", "ack")
                  and stay.start - ROAM_S < sight.t <= stay.start} - {stay.router} \
            if hold.kind == "Sleeper" else set()
        return bool(others) and any(fault.what == "start" and fault.router in {stay.router, *others}
                                    and max(stay.start, t - MERGE_S) < fault.t < t
                                    for fault in self.record.faults)

    def grants(self, ack: Sight, length_s: int) -> bool:
        """A slow save shortens a lease by the phone's wait beyond the margin, and by an eighth at most."""
        late_s = max(0, ack.t - ack.asked_t - MARGIN_S) if ack.saw == "ack" else 0
        return length_s - min(math.ceil(late_s), length_s // 8) <= ack.lease_s <= length_s

    def told_of(self, ack: Sight) -> list[Claim]:
        """The claims whose time left the ACK may give, to a phone that reconnects during a slow save."""
        stay = self.holds.stay(ack.phone, ack.t)
        reconnects = ack.saw == "ack" and not ack.afresh and stay and stay.online >= ack.t
        if not reconnects or ack.t - ack.asked_t < SLOW_SAVE_S:
            return []
        return [claim for claim in self.claims.of(ack.address, ack.phone, ack.t) if ack.t < claim.end
                and -MARGIN_S <= ack.t + ack.lease_s - claim.until <= ROUNDING_S]

    def firm(self, ack: Sight) -> bool:
        """For certain. A firm lease may have just as long left as a tentative one lasts."""
        return self.may_be_firm(ack) and not self.grants(ack, self.tentative_s)

    def may_be_firm(self, ack: Sight) -> bool:
        return self.grants(ack, self.record.lease_s) or any(claim.may_be_firm for claim in self.told_of(ack))

    def known(self, router: int, hold: Hold, t: float) -> Sight | None:
        """The latest of the hold's ACKs that the router must know of."""
        for ack in hold.running(t):
            if self.truth.must_know(router, ack, t):
                return ack
        return None

    def known_firm(self, router: int, hold: Hold, t: float) -> bool:
        return any(ack.lease_s > self.tentative_s + 2 and self.truth.must_know(router, ack, t)
                   for ack in hold.running(t))

    def small(self, router: int, start: float, end: float) -> bool:
        return all(len(epoch.fragment[router]) < QUORUM for epoch in self._widest.during(start - FLIGHT_S, end))

    def joined(self, a: int, b: int, t: float) -> bool:
        return (self.truth.joined(a, b, self.truth.index(t)) <= t
                and self.truth.healthy(a, t, t + FLIGHT_S) and self.truth.healthy(b, t, t + FLIGHT_S))

    def settled(self, a: int, b: int, t: float) -> bool:
        return self.joined(a, b, t) and self.truth.at(t + FLIGHT_S).shaken[a] <= t - ROAM_S

    def among_ten(self, router: int, start: float, end: float) -> bool:
        return sum(self.settled(router, other, start) and self.settled(router, other, end)
                   for other in self.truth.at(start).fragment[router]) >= QUORUM

    def standing(self, hold: Hold, start: float, end: float) -> Stay | None:
        """Where the phone used its address for all that time."""
        stay = self.holds.stay(hold.phone, start)
        whole = stay and max(stay.online, hold.start) <= start and end < min(stay.end, hold.end)
        return stay if whole else None

    def rivals(self, hold: Hold, judge: int, t: float, margins: bool = True) -> list[Claim]:
        """Other phones' claims on the address that this router may rightly have weighed against the hold.

        One that ended before the hold began is none, unless the router need not know of the hold.
        """
        claims = [claim for claim in self._others[hold]
                  if claim.t < t + ASKING_S and t < claim.lasts_until(t) + MERGE_S]
        known = claims and self.known(judge, hold, t - FLIGHT_S)
        return [claim for claim in claims
                if hold.start < claim.end + FLIGHT_S or not (known or self._seen_to_end(claim, judge, t))
                or self._back_unawares(claim, hold, judge, t) or self._declined_unawares(claim, hold, judge, t)
                or margins and self._in_its_margin(claim, hold, t)]

    def _in_its_margin(self, claim: Claim, hold: Hold, t: float) -> bool:
        """A claim does not say how late its ACK was. The hold was granted across a split from it."""
        grant = hold.acks[0]
        return not claim.ending and t < claim.until + MARGIN_S + FLIGHT_S \
            and claim.router not in self.truth.at(grant.t).fragment[grant.router]

    def _declined_unawares(self, claim: Claim, hold: Hold, judge: int, t: float) -> bool:
        """Its decline was across a split from this router. The hold's grant was too, or is only tentative."""
        grant = hold.acks[0]
        if not claim.ending or grant.t >= claim.until or self._knows_decline(claim, judge, t):
            return False
        heard = self.truth.at(claim.ending.t).fragment[claim.ending.router]
        # A decline is not acknowledged, so it need not have been saved before a power cut.
        erased = len(heard) < self.record.routers and all(self.truth.death(router, claim.ending.t) < t
                                                          for router in heard)
        return grant.router not in heard and not self._knows_decline(claim, grant.router, grant.t) \
            or (erased or judge not in heard) and t < claim.until + ROUNDING_S \
            and not self.known_firm(judge, hold, t)

    def _knows_decline(self, claim: Claim, router: int, t: float) -> bool:
        return self._knows_of(claim.ending, router, t)

    def _knows_of(self, ending: Sight | None, router: int, t: float) -> bool:
        lasting = ending and ending._replace(lease_s=self.record.lease_s + MERGE_S)
        return bool(lasting and self.truth.must_know(router, lasting, t))

    def has_yielded(self, claim: Claim, judge: int, t: float) -> bool:
        """Its release is known, and neither a disk nor neighbour discovery can have made it run again."""
        solicits = self.record.kinds and self.record.kinds[claim.phone] in SOLICITORS
        return not solicits and all(t < revival.t for revival in claim.revivals) \
            and self._knows_of(claim.release, judge, t - FLIGHT_S)

    def _back_unawares(self, claim: Claim, hold: Hold, judge: int, t: float) -> bool:
        """A disk brought a firm claim back out of reach of the hold, which is only tentative."""
        return claim.may_be_firm and any(
            revival.t <= t < revival.until + MERGE_S and not self.known_firm(judge, hold, t - FLIGHT_S)
            and not self.known(revival.router, hold, max(revival.t, hold.start) + CATCH_UP_S)
            for revival in claim.revivals)

    def _seen_to_end(self, claim: Claim, judge: int, t: float) -> bool:
        """No disk can have brought the claim back, and it has run out or its decline is known."""
        return claim.lasts_until(t) == claim.until and (
            claim.until + ROUNDING_S < t or self._knows_decline(claim, judge, t))

    def betters(self, hold: Hold, judge: int, t: float) -> list[Claim]:
        """The rivals that may win. Where a firm lease is known, only another firm one does."""
        claims = self.rivals(hold, judge, t)
        firm = claims and self.known_firm(judge, hold, t - FLIGHT_S)
        return [claim for claim in claims if claim.may_be_firm or not firm]

    def named_loser(self, hold: Hold, by: float = math.inf) -> bool:
        return self._named_loser.get((hold.address, hold.phone), math.inf) < by

    def has_lost(self, hold: Hold, judge: int, t: float) -> bool:
        return self.named_loser(hold, t + ASKING_S) and bool(self.betters(hold, judge, t))

    def just_merged(self, router: int, t: float) -> bool:
        """A link is noted as mended just after it has begun to work."""
        soon = t + FLIGHT_S
        return t < max(self.truth.at(soon).merged[router], self.truth.overheard(router, soon)) + ROAM_S

    def placed_twice(self, hold: Hold, router: int, t: float) -> bool:
        """A merge has just brought another station's location for the address. A location names no phone."""
        return self.just_merged(router, t) and (bool(self.rivals(hold, router, t)) or any(
            t - self.record.lease_s < probe.t < t and probe.start not in self.truth.at(probe.t).fragment[router]
            for probe in self.borrowed[hold.address]))

    def shares_credit(self, hold: Hold, router: int, t: float, within: float = MERGE_S) -> bool:
        """Its lease is unknown at the router, and another station has lately sent from its address too."""
        return any(t - within < probe.t < t + FLIGHT_S for probe in self.borrowed[hold.address]) \
            and not self.known(router, hold, t - ROAM_S)
