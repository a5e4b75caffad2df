"""Two phones with one address, and two with one MAC address."""

import math

from ..holds import Hold
from ..record import Probe, Spell, Table
from ..truth import MERGE_S
from .inquiry import FLIGHT_S, ROAM_S, Inquiry, during
from .reach import JAMMED_OUTAGE, jammed, may_send

TOLD_S = 3  # for a loser that comes back, or whose router has come to another verdict


def check_duplicates(case: Inquiry) -> None:
    for a, b in case.holds.duplicates:
        check_verdicts(case, a, b)
        check_told(case, a, b)
        check_told(case, b, a)


def check_events(case: Inquiry) -> None:
    logged = {(line.router, found) for line, found in case.logged}
    listed = {(table.router, found): table.t for table in reversed(case.tables) for found in table.conflicts}
    for (router, found), t in listed.items() if case.record.logs else []:
        case.require("conflict_settled.logged", (router, found) in logged, t,
                     f"router {router} lists {found}, and did not log it")


def holder(table: Table, address: str) -> int | None:
    return next((row.phone for row in table.leases if row.holder and row.address == address), None)


def check_verdicts(case: Inquiry, a: Hold, b: Hold) -> None:
    name = f"{a} and {b}"
    verdicts: dict[tuple[int, frozenset[int]], list[tuple[float, int | None]]] = {}
    for router in range(case.record.routers):
        for table in case.readings(router, b.start + MERGE_S, min(a.end, b.end) - 1):
            if not (case.known(router, a, table.t) and case.known(router, b, table.t)
                    and case.known(router, a, table.until + 1) and case.known(router, b, table.until + 1)):
                continue
            listed = [found for found in table.conflicts if found.address == a.address]
            case.require("conflict_settled.reported",
                         {a.phone, b.phone} <= {phone for found in listed for phone in found[1:]}, table.t,
                         f"router {router} does not report {name}", name)
            # A link is noted as mended just after it has begun to work.
            if case.truth.at(table.until + FLIGHT_S).merged[router] + MERGE_S <= table.t:
                key = case.truth.index(table.t), case.truth.at(table.t).fragment[router]
                verdicts.setdefault(key, []).append((table.t, holder(table, a.address)))
    for said in verdicts.values():
        said.sort(key=lambda verdict: verdict[0])
        first_t = {winner: t for t, winner in reversed(said)}
        for t, winner in said:  # A claim's end may change the winner, but on every router at once.
            case.require("conflict_settled.same_winner",
                         not any(first_t[winner] < since < t - ROAM_S for since in first_t.values()), t,
                         f"{name} both win")


def check_told(case: Inquiry, hold: Hold, rival: Hold) -> None:
    """The phone does not go on using the address at a router whose table gives it to the other."""
    for t in range(int(max(hold.start, rival.start) + MERGE_S) + 1, int(min(hold.end, rival.end))):
        stay = case.standing(hold, t - TOLD_S, t)
        if not stay or not case.known(stay.router, rival, t) \
                or not case.truth.healthy(stay.router, t - TOLD_S, t):
            continue
        # The duplicate arises here at a merge, or when the phone brings a lease that is unknown.
        arose = case.truth.at(t + FLIGHT_S).merged[stay.router]
        if t < (arose if case.known(stay.router, hold, t) else max(arose, stay.start)) + MERGE_S:
            continue
        said = {holder(table, hold.address) for table in case.readings(stay.router, t - TOLD_S, t)}
        case.require("conflict_settled.loser_told", said != {rival.phone}, t,
                     f"{hold} is still in use, though phone {rival.phone} has won")


def check_clones(case: Inquiry) -> None:
    for twin in case.record.twins:
        check_clone(case, twin, during(case.record.tables, twin.t, twin.until),
                    during(case.record.probes, twin.t, twin.until))


def check_clone(case: Inquiry, twin: Spell, tables: list[Table], probes: list[Probe]) -> None:
    def due(t: float) -> int | None:
        """The first phone's router, if both phones have been in one calm fragment for long enough."""
        hold = case.holds.hold(twin.phone, t)
        stay = hold and not hold.rivals and case.standing(hold, t - MERGE_S, t + FLIGHT_S)
        calm = stay and twin.t + MERGE_S <= t < twin.until - FLIGHT_S \
            and case.truth.at(t + FLIGHT_S).shaken[twin.router] <= t - MERGE_S
        return stay.router if stay and calm and case.settled(stay.router, twin.router, t) else None

    name = f"phone {twin.phone} and its twin at router {twin.router}"
    reported = min((table.t for table in tables if twin.phone in table.clones), default=math.inf)
    asked: set[int] = set()
    for table in tables:
        if (router := due(table.t)) is not None and table.router in (router, twin.router):
            asked.add(table.router)
            if len(asked) == 2:
                case.require("clones.reported", reported <= table.t, table.t, f"{name} are not reported")
    chosen: dict[int, int] = {}  # in each epoch
    missed = 0  # in a row
    for probe in (probe for probe in probes if probe.target == twin.phone and not probe.forbidden):
        missed = 0 if probe.at >= 0 else missed + 1
        if 0 < missed < JAMMED_OUTAGE and jammed(case, probe.t):
            continue
        if due(probe.t) is not None and case.settled(probe.start, probe.goal, probe.t) \
                and may_send(case, probe):
            first = chosen.setdefault(case.truth.index(probe.t), probe.at)
            case.require("clones.settled", probe.at == first and first in (probe.goal, twin.router), probe.t,
                         f"packets for {name} came out at router {first}, and at {probe.at}")
