"""The promises, each as a function of the record."""

import functools
import itertools
import math
from collections import Counter, defaultdict

from .holds import Hold, Holds, Stay
from .record import Record, Sight, Table
from .truth import KNOWN_S, MERGE_S, Truth

QUORUM = 10
ROAM_S = 2
SERVED_S = 6  # the manual gives a confirmation 4 s, and a witness 0.9 s more
REST_S = 10  # before an ended lease's address is used again
OFFERS = 3  # addresses that may be set aside, which no table shows
ASKING_S = 1  # to ask every router once
FLIGHT_S = 0.5  # for a packet or a fault to take effect, and for this check's own delays


class Verdict:
    def __init__(self) -> None:
        self.checked: Counter[str] = Counter()
        self.broken: dict[str, dict[str, float]] = {}  # by check: each finding, and when it was first made

    def require(self, check: str, holds: object, t: float, finding: str) -> None:
        self.checked[check] += 1
        if not holds:
            self.broken.setdefault(check, {}).setdefault(finding, t)

    def summary(self) -> str:
        lines = []
        for check, count in sorted(self.checked.items()):
            findings = sorted((t, finding) for finding, t in self.broken.get(check, {}).items())
            lines.append(f"{check:34} {count:8} checked {len(findings):5} broken")
            lines += [f"    t={t:.2f} {finding}" for t, finding in findings[:12]]
        return "\n".join(lines)


class Inquiry:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.truth = Truth(record)
        self.holds = Holds(record)
        self.verdict = Verdict()
        self.require = self.verdict.require
        self.tables = [table for table in record.tables
                       if self.truth.healthy(table.router, table.t, table.until)]
        self._named_loser = {(found.address, found.loser): table.t
                             for table in reversed(record.tables) for found in table.conflicts}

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


def check_answers(case: Inquiry) -> None:
    """Without tables, the checks that read them would pass unseen."""
    case.require("routers_ran.no_crash", not case.record.crashes, 0, " ".join(case.record.crashes))
    for router in range(case.record.routers) if case.record.tables else []:
        times = [0, *(table.t for table in case.record.tables if table.router == router), case.record.end]
        for before, after in itertools.pairwise(times):
            case.require("routers_ran.answer",
                         after - before < 5 or not case.truth.healthy(router, after - 5, after),
                         after, f"router {router} did not answer tidemeshctl")


def check_tables(case: Inquiry) -> None:
    for table in case.tables:
        rows = {(row.address, row.phone): row for row in table.leases if row.state in ("firm", "tentative")}
        for hold in case.holds.all:
            if not hold.start < table.t < table.until < hold.end - 1:
                continue
            if case.lost(hold, table.until + ASKING_S) and has_rival(case, hold, table.router):
                continue
            ack, row = case.known(table.router, hold, table.t), rows.get((hold.address, hold.phone))
            if ack and table.until < ack.t + ack.lease_s - 1:
                died = any(epoch.fault[1:3] == ("kill", ack.router)
                           for epoch in case.truth.during(ack.t, table.t))
                case.require("lease_saved.outlives_granter" if died else "lease_known.in_table",
                             row and row.remaining_s >= ack.t + ack.lease_s - table.until - 2, table.t,
                             f"{hold}, acknowledged at t={ack.t:.2f} by router {ack.router}, is "
                             f"{'cut short' if row else 'missing'}")
            stay = case.standing(hold, table.t - MERGE_S, table.until)
            if row and row.holder and stay and case.settled(table.router, stay.router, table.t) \
                    and case.truth.at(table.t).merged[table.router] <= table.t - MERGE_S:
                case.require("conflict_settled.location", row.here == (table.router == stay.router), table.t,
                             f"{hold} is at router {stay.router}; router {table.router} says here={row.here}")


def check_grants(case: Inquiry) -> None:
    for hold in case.holds.all:
        ack = hold.acks[0]
        taken = [rival for rival in hold.rivals if rival.start < ack.t and case.known(ack.router, rival, ack.t)
                 and not case.lost(rival, ack.t + ASKING_S)]
        case.require("lease_saved.no_second_grant", not taken, ack.t,
                     f"router {ack.router} granted {hold} the address of {[rival.phone for rival in taken]}")


@functools.cache
def has_rival(case: Inquiry, hold: Hold, judge: int) -> bool:
    """Whether another phone had the address, as far as the router that refused this one could know."""
    def overlaps(ack: Sight) -> bool:
        return ack.address == hold.address and ack.t < hold.end and hold.start < ack.t + ack.lease_s

    if hold.rivals or any(sight.phone != hold.phone and overlaps(sight) for sight in case.holds.unheard):
        return True
    for other in case.holds.all:
        if other is hold or not other.ending or not overlaps(other.acks[-1]):
            continue
        # Its own earlier loss counts too, since a revocation is final.
        if other.phone != hold.phone or other.rivals and other.refused:
            if not all(case.settled(other.ending.router, router, other.ending.t)
                       for router in (judge, other.acks[-1].router)):
                return True
    return False


def check_endings(case: Inquiry) -> None:
    for hold in case.holds.all:
        refusals = [sight for sight in case.holds.sights[hold.phone]
                    if sight.saw == "deauth" and hold.start < sight.t < hold.end and not any(
                        # A router that was cut off may throw it off again for an address that it lost before.
                        own.refused and sight.t - case.record.lease_s < own.end <= hold.start
                        for own in case.holds.of[hold.phone])]
        # A DISCOVER names no address, so where the lease is unknown it can only get a new one.
        if hold.ending and hold.refused and (
                hold.ending.saw == "nak" or case.known(hold.ending.router, hold, hold.end)):
            refusals.append(hold.ending)
        case.require("address_kept.not_refused", not refusals or has_rival(case, hold, refusals[0].router),
                     hold.end, f"{hold} was turned away with no rival")
        lost = case.lost(hold)
        if refusals and case.record.tables:
            case.require("conflict_settled.not_silent", lost, hold.end,
                         f"{hold} was turned away, and no router named it a loser")
        if hold.ending and not lost:
            half = hold.end - hold.acks[-1].lease_s / 2
            stay = case.standing(hold, half, hold.end - FLIGHT_S)
            served = stay and case.truth.healthy(stay.router, half, hold.end)
            case.require("address_kept.renewed", not (served and hold.ending.saw == "expired"), hold.end,
                         f"{hold} lapsed at a healthy router")


def check_reach(case: Inquiry) -> None:
    def owed(phone: int, t: float) -> Stay | None:
        hold = case.holds.hold(phone, t)
        stay = hold and case.standing(hold, t - ROAM_S, t + FLIGHT_S)
        if not hold or not stay:
            return None
        merging = t < case.truth.at(t).merged[stay.router] + MERGE_S
        if (merging or case.lost(hold, t + ASKING_S)) and has_rival(case, hold, stay.router):
            return None
        if any(rival.start - FLIGHT_S < t < max(rival.start, hold.start) + MERGE_S for rival in hold.rivals):
            return None
        return stay

    for probe in case.record.probes:
        source, target = owed(probe.source, probe.t), owed(probe.target, probe.t)
        if source and target and probe.t < case.record.end - FLIGHT_S \
                and case.settled(source.router, target.router, probe.t):
            case.require("roam_reached.probe", probe.arrived, probe.t,
                         f"phone {probe.source} at router {source.router} did not reach "
                         f"phone {probe.target} at router {target.router}")


def check_loops(case: Inquiry) -> None:
    """Packets for one address that keep dying of age, with no gap of three probes, are in one loop."""
    case.verdict.checked["no_long_loop.hops"] += len(case.record.probes)
    latest: dict[str, tuple[float, float]] = {}
    for loop in case.record.loops:
        first, last = latest.get(loop.address, (loop.t, loop.t))
        first = first if loop.t - last < 0.7 else loop.t
        latest[loop.address] = first, loop.t
        case.require("no_long_loop.hops", loop.t - first <= 1, first,
                     f"packets for {loop.address} looped at router {loop.router}")


def check_duplicate(case: Inquiry, a: Hold, b: Hold) -> None:
    def due(router: int, t: float) -> bool:
        return bool(b.start + MERGE_S <= t < min(a.end, b.end) - 1
                    and case.known(router, a, t) and case.known(router, b, t))

    def winners(table: Table) -> set[int]:
        return {found.winner for found in table.conflicts
                if found.address == a.address and {found.winner, found.loser} == {a.phone, b.phone}}

    if case.lost(a, b.start):
        return  # It had lost to a third phone, and only has not heard.
    name = f"{a} and {b}"
    reported = any(winners(table) for table in case.record.tables)
    named: dict[tuple[int, frozenset[int]], set[int]] = defaultdict(set)
    for table in case.tables:
        epoch = case.truth.at(table.t)
        if due(table.router, table.t):
            # A router that starts after the revocation has no conflict left to report.
            case.require("conflict_settled.reported", reported if epoch.woke[table.router] > b.start
                         else winners(table), table.t, f"{name} are not reported")
        if winners(table) and max(b.start, epoch.merged[table.router]) + MERGE_S <= table.t < max(a.end, b.end):
            seen = named[case.truth.index(table.t), epoch.fragment[table.router]]
            seen |= winners(table)
            case.require("conflict_settled.same_winner", len(seen) == 1, table.t, f"{name} both win")
    for t in range(int(b.start + MERGE_S) + 1, int(min(a.end, b.end))):
        for hold, rival in [(a, b), (b, a)]:
            stay, other = (case.standing(one, t - 3, t) for one in (hold, rival))
            if not stay or not due(stay.router, t) or not case.truth.healthy(stay.router, t - 3, t):
                continue
            both_firm = all(case.firm(one.acks_before(t)[-1]) for one in (a, b))
            if both_firm and any(len(epoch.fragment[stay.router]) < QUORUM
                                 for epoch in case.truth.during(t - MERGE_S, t)):
                continue
            loses = case.lost(hold) and not case.lost(rival)
            case.require("conflict_settled.loser_told", not (loses or other and due(other.router, t)), t,
                         f"{hold} is still in use, though phone {rival.phone} has it too")
    for loser, winner in [(a, b), (b, a)]:
        if loser.refused and len(loser.rivals) == 1 and loser.ending:
            check_refusal(case, loser, winner, loser.ending)


def has_crossed(case: Inquiry, hold: Hold, rival: Hold) -> bool:
    """The phone took its address to a router that need not know its lease. There it is only a new claim."""
    return any(not case.known(stay.router, hold, max(stay.start, hold.start + KNOWN_S + FLIGHT_S))
               for stay in case.holds.stays[hold.phone]
               if stay.end > max(hold.start, rival.start) and stay.start <= hold.end)


def check_refusal(case: Inquiry, loser: Hold, winner: Hold, refusal: Sight) -> None:
    lost_before = any(own.address == loser.address and own.refused and own.end < loser.start
                      for own in case.holds.of[loser.phone])
    # A phone that asks afresh with DISCOVER has not been refused its address.
    if lost_before or has_crossed(case, loser, winner) or refusal.saw != "nak":
        return
    if winner.end > refusal.t and not has_crossed(case, winner, loser):
        case.require("conflict_settled.one_keeps_it", not winner.refused or len(winner.rivals) > 1, refusal.t,
                     f"{loser} and phone {winner.phone} were both refused")
    if case.firm(loser.acks[-1]):
        case.require("conflict_settled.firm_wins", any(map(case.firm, winner.acks)), refusal.t,
                     f"{loser} was firm, and lost to phone {winner.phone}, which was not")
        case.require("small_fragment.firm_not_revoked",
                     case.truth.largest_meeting(loser.acks[0], winner.acks[0], refusal.t + FLIGHT_S) >= QUORUM,
                     refusal.t, f"{loser} was firm, and was refused before ten routers could know of its rival")


def check_kinds(case: Inquiry) -> None:
    for hold in case.holds.all:
        for before, ack in itertools.pairwise([None, *hold.acks]):
            assert ack
            what = f"router {ack.router} gave {hold} {ack.lease_s} s"
            case.require("small_fragment.length", ack.lease_s in (
                case.record.lease_s, min(120, case.record.lease_s // 2)), ack.t, what)
            began = ack.asked_t
            if case.small(ack.router, began, ack.t + FLIGHT_S):
                if not (before and case.firm(before)):
                    # What was firm here still is, whatever the phone has been told across a split.
                    stands = any(case.firm(old) and case.truth.must_know(router, old, ack.t)
                                 for router in case.truth.at(ack.t).fragment[ack.router]
                                 for own in case.holds.of[hold.phone] for old in own.acks
                                 if own.address == hold.address and old.t < ack.t
                                 and (own is hold or own.refused))
                    case.require("small_fragment.no_new_firm", stands or not case.firm(ack), ack.t, what)
                elif any(case.firm(old) and case.truth.must_know(ack.router, old, ack.t) for old in hold.acks
                         if old.t < ack.t):
                    case.require("small_fragment.renews_firm", case.firm(ack), ack.t, what)
            elif sum(case.settled(ack.router, other, began) and case.settled(ack.router, other, ack.t)
                     for other in case.truth.at(began).fragment[ack.router]) >= QUORUM:
                case.require("small_fragment.large_is_firm", case.firm(ack), ack.t, what)


def check_service(case: Inquiry) -> None:
    """A phone that keeps asking one healthy router is answered, unless that router's pool may be full."""
    for phone, sights in case.holds.sights.items():
        for asking, run in itertools.groupby(sights, lambda sight: sight.saw == "asked"):
            asks = list(run)
            first = next((ask for ask in asks if ask.t >= asks[-1].t - SERVED_S - FLIGHT_S), asks[0])
            last = asks[-1]
            if not asking or last.router < 0 or not case.truth.healthy(last.router, first.t, last.t):
                continue
            hold = case.holds.hold(phone, last.t)
            has_one = hold and case.known(last.router, hold, first.t) and not case.lost(hold, last.t)
            full = not has_one and last.t - first.t >= SERVED_S and case.record.pool_size - OFFERS <= len(
                {row.address for table in case.tables if table.router == last.router
                 and first.t - REST_S <= table.t <= last.t for row in table.leases})
            case.require("small_fragment.served", last.t - first.t < SERVED_S or full, first.t,
                         f"phone {phone} ({last.address}) asked router {last.router} until t={last.t:.2f}")


def judge(record: Record) -> Verdict:
    case = Inquiry(record)
    for check in [check_answers, check_tables, check_grants, check_endings, check_reach, check_loops,
                  check_kinds, check_service]:
        check(case)
    for a, b in case.holds.duplicates:
        check_duplicate(case, a, b)
    return case.verdict
