"""What every router's table says: each lease, who asked for it, and where its phone is."""

import itertools
from collections import defaultdict

from ..claims import LIVE
from ..holds import Hold
from ..record import Lease, Sight, Table
from ..truth import MERGE_S
from .inquiry import COUNTED, FLIGHT_S, Inquiry

MUTE_S = 5


def check_answers(case: Inquiry) -> None:
    """Without tables, the checks that read them would pass unseen."""
    case.require("routers_ran.no_crash", not case.record.crashes, 0, " ".join(case.record.crashes))
    for router in range(case.record.routers) if case.record.tables else []:
        times = [0, *(table.t for table in case.record.tables if table.router == router), case.record.end]
        for before, after in itertools.pairwise(times):
            overdue_s = case.truth.healthy_s(router, before, after) - MUTE_S
            case.require("routers_ran.answer", overdue_s < 0, after,
                         f"router {router} did not answer on its control socket",
                         overdue_s=overdue_s if after == case.record.end else 0)


def check_claims(case: Inquiry) -> None:
    case.verdict.checked["lease_saved.only_by_request"] += sum(map(len, case.claims.on.values()))
    for table, address, phone in case.claims.unasked:
        case.require("lease_saved.only_by_request", False, table.t,
                     f"router {table.router} gives {address} to phone {phone} for longer than it asked",
                     (address, phone))


def check_tables(case: Inquiry) -> None:
    running: dict[int, list[Hold]] = defaultdict(list)  # in each second
    for hold in case.holds.all if case.tables else []:
        for second in range(int(hold.start), int(hold.end) + 1):
            running[second].append(hold)
    for number, table in enumerate(case.tables):
        rows: dict[str, list[Lease]] = {}
        for row in (row for row in table.leases if row.state in LIVE):
            rows.setdefault(row.address, []).append(row)
        # A link is noted as mended just after it has begun to work.
        merging = table.t < case.truth.at(table.until + FLIGHT_S).merged[table.router] + MERGE_S
        in_reach = {router for router in range(case.record.routers)
                    if not merging and case.joined(table.router, router, table.t)}
        for hold in running[int(table.t)]:
            if number % COUNTED and plainly_right(case, table, hold, rows.get(hold.address, [])):
                continue
            if hold.start < table.t < table.until < hold.end - 1 \
                    and not case.has_lost(hold, table.router, table.until):
                check_lease(case, table, hold, rows.get(hold.address, []))
                check_place(case, table, hold, rows.get(hold.address, []), in_reach)


def plainly_right(case: Inquiry, table: Table, hold: Hold, rows: list[Lease]) -> bool:
    stay = case.holds.stay(hold.phone, table.t)
    return len(rows) == 1 and rows[0].phone == hold.phone and (not stay or rows[0].place == stay.router) \
        and all(ack.t + ack.lease_s <= table.until + rows[0].remaining_s for ack in hold.running(table.t))


def undated(case: Inquiry, ack: Sight) -> float:
    """A lone router advertises a backup's prefixes as if no time had passed since the backup."""
    own = [fault for fault in case.record.faults if fault.router == ack.router and fault.t < ack.t]
    starts = [fault for fault in own if fault.what == "start"]
    if ack.saw != "advertised" or not starts or starts[-1].disk != "restored" \
            or len(case.truth.at(ack.t).fragment[ack.router]) > 1:
        return 0
    return starts[-1].t - max(fault.t for fault in own if fault.what == "stop")


def check_lease(case: Inquiry, table: Table, hold: Hold, rows: list[Lease]) -> None:
    ack = case.known(table.router, hold, table.t)
    if not ack or table.until >= ack.t + ack.lease_s - 1:
        return
    left = max((row.remaining_s for row in rows if row.phone == hold.phone), default=None)
    whole = left is not None and left >= ack.t + ack.lease_s - table.until - 2 - undated(case, ack)
    died = case.truth.death(ack.router, ack.t) <= table.t
    case.require("lease_saved.outlives_granter" if died else "lease_known.in_table", whole, table.t,
                 "" if whole else f"{hold}, acknowledged at t={ack.t:.2f} by router {ack.router}, is "
                 f"{'missing' if left is None else 'cut short'} at router {table.router}", ack)
    others = [row.phone for row in rows if row.holder and row.phone != hold.phone]
    case.require("address_kept.holder", not others or case.betters(hold, table.router, table.until), table.t,
                 f"router {table.router} gives {hold} to phone {others}" if others else "", hold)


def check_place(case: Inquiry, table: Table, hold: Hold, rows: list[Lease], in_reach: set[int]) -> None:
    row = next((row for row in rows if row.holder and row.phone == hold.phone), None)
    stay = row and case.standing(hold, table.t - MERGE_S, table.until)
    if row and stay and stay.router in in_reach and not case.awaits_recall(hold, stay, table.t) \
            and not case.orders.may_be_banned(hold.phone, stay.router, table.t, table.until) \
            and not case.placed_twice(hold, table.router, table.t) \
            and not (case.cloned(hold.phone, table.t) or case.cloned(hold.phone, table.until)):
        case.require("conflict_settled.location", row.place == stay.router, table.t,
                     f"{hold} is at router {stay.router}; router {table.router} says {row.place}",
                     (hold, stay.start))
