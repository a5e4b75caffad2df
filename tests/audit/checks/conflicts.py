"""Two phones with one address, and two with one MAC address."""

import math
from collections import defaultdict

from ..holds import Hold
from ..record import Sight, Table, Spell
from ..truth import KNOWN_S, MERGE_S
from .inquiry import FLIGHT_S, QUORUM, ROAM_S, Inquiry
from .reach import may_send


def check_duplicates(case: Inquiry) -> None:
    for a, b in case.holds.duplicates:
        check_duplicate(case, a, b)


def check_events(case: Inquiry) -> None:
    logged = {(line.router, found) for line, found in case.logged}
    for table in case.tables if case.record.logs else []:
        for found in table.conflicts:
            case.require("conflict_settled.logged", (table.router, found) in logged, table.t,
                         f"router {table.router} lists {found}, and did not log it")


def check_duplicate(case: Inquiry, a: Hold, b: Hold) -> None:
    def due(router: int, t: float) -> bool:
        return bool(b.start + MERGE_S <= t < min(a.end, b.end) - 1
                    and case.known(router, a, t) and case.known(router, b, t))

    def winners(table: Table) -> set[int]:
        return {found.winner for found in table.conflicts
                if found.address == a.address and {found.winner, found.loser} == {a.phone, b.phone}}

    def both_lose(table: Table) -> bool:
        return {a.phone, b.phone} <= {found.loser for found in table.conflicts if found.address == a.address}

    def lost_to_third(hold: Hold) -> bool:
        by = b.start + KNOWN_S
        return case.revoked.get((a.address, hold.phone), math.inf) < by and any(
            line.t < by and (found.address, found.loser) == (a.address, hold.phone)
            and found.winner not in (a.phone, b.phone) for line, found in case.logged)

    if case.lost(a, b.start) or lost_to_third(a) or lost_to_third(b):
        return  # That was before the two leases had to meet, and it only has not heard.
    name = f"{a} and {b}"
    reported = any(winners(table) for table in case.record.tables)
    # A winner that gives the address up leaves it to the other, and routers may then say so.
    released = min((one.end for one in (a, b) if one.ending and one.ending.saw == "released"), default=math.inf)
    named: dict[tuple[int, frozenset[int], bool], set[int]] = defaultdict(set)
    for table in case.tables:
        epoch = case.truth.at(table.t)
        if due(table.router, table.t):
            # A router that starts after the revocation has no conflict left to report.
            case.require("conflict_settled.reported", reported if epoch.woke[table.router] > b.start
                         else winners(table) or both_lose(table), table.t, f"{name} are not reported")
        # A link is noted as mended just after it has begun to work.
        merged = case.truth.at(table.until + FLIGHT_S).merged[table.router]
        if winners(table) and max(b.start, merged) + MERGE_S <= table.t < max(a.end, b.end) \
                and not (released < table.until and table.t < released + KNOWN_S):
            seen = named[case.truth.index(table.t), epoch.fragment[table.router], released < table.t]
            seen |= winners(table)
            case.require("conflict_settled.same_winner", len(seen) == 1, table.t, f"{name} both win")
    for t in range(int(max(b.start, turned(case, a, b)) + MERGE_S) + 1, int(min(a.end, b.end))):
        # A router that has served both phones knows of both, but that takes nothing from a merge's 10 s.
        here, there = (one.acks_before(t - MERGE_S)[-1].router for one in (a, b))
        if t < case.truth.joined(here, there, case.truth.index(t)) < math.inf:
            continue
        for hold, rival in [(a, b), (b, a)]:
            stay, other = (case.standing(one, t - 3, t) for one in (hold, rival))
            if not stay or not due(stay.router, t) or not case.truth.healthy(stay.router, t - 3, t):
                continue
            both_firm = all(case.firm(one.acks_before(t)[-1]) or not one.by_dhcp for one in (a, b))
            if both_firm and any(len(epoch.fragment[stay.router]) < QUORUM
                                 for epoch in case.truth.during(t - MERGE_S, t)):
                continue
            loses = case.lost(hold) and not case.lost(rival)
            case.require("conflict_settled.loser_told", not (loses or other and due(other.router, t)), t,
                         f"{hold} is still in use, though phone {rival.phone} has it too")
    for loser, winner in [(a, b), (b, a)]:
        if loser.refused and len(loser.rivals) == 1 and loser.ending:
            check_refusal(case, loser, winner, loser.ending)


def turned(case: Inquiry, a: Hold, b: Hold) -> float:
    """When a phone came back and won, which had lost only because its lease was known from a disk alone."""
    return max((stay.start for one, other in [(a, b), (b, a)] for stay in case.holds.stays[one.phone]
                if one.start < stay.start and case.lost(one, stay.start) and not case.lost(other, stay.start)
                and case.lost(other, stay.start + ROAM_S)
                and case.truth.went_dark(one.acks_before(stay.start)[-1].t, stay.start)), default=-math.inf)


def has_crossed(case: Inquiry, hold: Hold, rival: Hold) -> bool:
    """The phone took its address to a router that need not know its lease. There it is only a new claim."""
    return any(not case.known(stay.router, hold, max(stay.start, hold.start + KNOWN_S + FLIGHT_S))
               for stay in case.visits(hold.phone)
               if stay.end > max(hold.start, rival.start) and stay.start <= hold.end)


def check_refusal(case: Inquiry, loser: Hold, winner: Hold, refusal: Sight) -> None:
    lost_before = any(own.address == loser.address and own.refused and own.end < loser.start
                      for own in case.holds.of[loser.phone])
    # A phone that asks afresh with DISCOVER has not been refused its address.
    if lost_before or has_crossed(case, loser, winner) or refusal.saw != "nak":
        return
    # A third phone may have been granted the address too, and have left before the ACK.
    thirds = [claim for claim in case.unseen_on[loser.address] if claim.phone not in (loser.phone, winner.phone)
              and claim.t < refusal.t < claim.t + claim.lease_s]
    if winner.end > refusal.t and not has_crossed(case, winner, loser) and not thirds:
        case.require("conflict_settled.one_keeps_it", not winner.refused or len(winner.rivals) > 1, refusal.t,
                     f"{loser} and phone {winner.phone} were both refused")
    if loser.by_dhcp and winner.by_dhcp and case.firm(loser.acks[-1]):
        case.require("conflict_settled.firm_wins", any(map(case.firm, winner.acks + thirds)), refusal.t,
                     f"{loser} was firm, and lost to phone {winner.phone}, which was not")
        case.require("small_fragment.firm_not_revoked",
                     any(case.truth.largest_meeting(loser.acks[0], rival, refusal.t + FLIGHT_S) >= QUORUM
                         for rival in [winner.acks[0], *thirds]),
                     refusal.t, f"{loser} was firm, and was refused before ten routers could know of its rival")


def check_clones(case: Inquiry) -> None:
    for twin in case.record.twins:
        check_clone(case, twin)


def check_clone(case: Inquiry, twin: Spell) -> None:
    def due(t: float) -> int | None:
        """The first phone's router, if both phones have been in one calm fragment for long enough."""
        hold = case.holds.hold(twin.phone, t)
        stay = hold and not hold.rivals and case.standing(hold, t - MERGE_S, t + FLIGHT_S)
        calm = stay and twin.t + MERGE_S <= t < twin.until - FLIGHT_S \
            and case.truth.at(t + FLIGHT_S).shaken[twin.router] <= t - MERGE_S
        return stay.router if stay and calm and case.settled(stay.router, twin.router, t) else None

    name = f"phone {twin.phone} and its twin at router {twin.router}"
    reported = min((table.t for table in case.record.tables if twin.phone in table.clones), default=math.inf)
    asked: set[int] = set()
    for table in case.tables:
        if (router := due(table.t)) is not None and table.router in (router, twin.router):
            asked.add(table.router)
            if len(asked) == 2:
                case.require("clones.reported", reported <= table.t, table.t, f"{name} are not reported")
    chosen: dict[int, int] = {}  # in each epoch
    for probe in (probe for probe in case.record.probes if probe.target == twin.phone and not probe.forbidden):
        if due(probe.t) is not None and case.settled(probe.start, probe.goal, probe.t) \
                and may_send(case, probe):
            first = chosen.setdefault(case.truth.index(probe.t), probe.at)
            case.require("clones.settled", probe.at == first and first in (probe.goal, twin.router), probe.t,
                         f"packets for {name} came out at router {first}, and at {probe.at}")
