"""Each check passes a record of correct behaviour, and catches that record once it is doctored."""

from typing import Callable

import pytest

from .checks import judge
from .record import Conflict, Fault, Lease, Loop, Probe, Record, Sight, Table

A, B, C = "100.64.0.2", "100.64.0.3", "100.64.0.4"
FIRM, TENTATIVE = 100, 50


def ack(t: float, phone: int, router: int, address: str, lease_s: int) -> Sight:
    return Sight(t, phone, "ack", router, address, lease_s, t - 0.01)


def correct() -> Record:
    """Twelve routers in a line. Router 1 restarts, and later the last two are cut off from t=30 to t=50.

    Phones 0 and 1 stand at routers 1 and 11 throughout. Phones 2 and 3 get one address on each side of the cut.
    """
    record = Record(12, [(a, a + 1) for a in range(11)], FIRM, 253, end=80)
    record.faults = [*(Fault(0, "start", router) for router in range(12)), Fault(14, "kill", 1),
                     Fault(15, "start", 1), Fault(30, "cut", 9, 10), Fault(50, "mend", 9, 10)]
    record.sights = [Sight(11, 0, "associated", 1), Sight(11, 1, "associated", 11),
                     ack(12, 0, 1, A, FIRM), ack(12, 1, 11, B, FIRM),
                     Sight(39, 2, "associated", 5), Sight(39, 3, "associated", 10), Sight(39, 3, "asked", 10),
                     ack(40, 2, 5, C, FIRM), ack(41, 3, 10, C, TENTATIVE), ack(42, 1, 11, B, FIRM),
                     Sight(45, 3, "left", 10), Sight(70, 3, "associated", 10), Sight(71, 3, "nak", 10, C)]
    record.probes = [Probe(t, 0, 1, not 29 < t < 55) for t in range(13, 80)]
    record.loops = [Loop(30.1, 9, B), Loop(30.6, 9, B)]
    record.tables = [Table(t, t + 0.1, router, [
        Lease(A, 0, "firm", True, 112 - t, router == 1), Lease(B, 1, "firm", True, 100, router == 11),
        Lease(C, 2, "firm", True, 100, router == 5),
        Lease(C, 3, "tentative" if t < 52 else "revoked", False, 50, False)],
        [Conflict(C, 2, 3)] if t > 52 else []) for t in range(1, 80) for router in range(12)]
    return record


Doctor = Callable[[Record], object]


def seen(*sights: Sight, without: float = -1) -> Doctor:
    """Adds these sights, and drops the ones at that time."""
    def doctor(record: Record) -> None:
        record.sights = sorted([*(sight for sight in record.sights if sight.t != without), *sights],
                               key=lambda sight: sight.t)
    return doctor


def said(t: int, router: int, leases: list[Lease] | None = None,
         conflicts: list[Conflict] | None = None) -> Doctor:
    """Replaces the first rows of one answer, or its conflicts."""
    def doctor(record: Record) -> None:
        table = next(table for table in record.tables if (table.t, table.router) == (t, router))
        table.leases[:len(leases or [])] = leases or []
        table.conflicts[:] = table.conflicts if conflicts is None else conflicts
    return doctor


def firm_refused_among_two(record: Record) -> None:
    seen(Sight(43, 4, "associated", 10), ack(43, 4, 10, B, TENTATIVE), Sight(44, 1, "nak", 11, B))(record)


def mute(record: Record) -> None:
    record.tables = [table for table in record.tables if table.router != 3 or not 60 < table.t < 70]


def lapse(record: Record) -> None:
    record.end = 150
    seen(Sight(142, 1, "expired", 11, B))(record)


def lose_a_probe(record: Record) -> None:
    record.probes.append(Probe(60.1, 0, 1, False))


DOCTORS: dict[str, Doctor] = {
    "address_kept.not_refused": seen(Sight(65, 0, "nak", 1, A)),
    "address_kept.renewed": lapse,
    "conflict_settled.firm_wins": seen(Sight(53, 2, "nak", 5, C), without=71),
    "conflict_settled.location": said(65, 7, [Lease(A, 0, "firm", True, 47, True)]),
    "conflict_settled.loser_told": seen(without=71),
    "conflict_settled.not_silent": seen(Sight(65, 2, "deauth", 5, C)),
    "conflict_settled.one_keeps_it": seen(Sight(53, 2, "nak", 5, C)),
    "conflict_settled.reported": said(61, 2, conflicts=[]),
    "conflict_settled.same_winner": said(61, 2, conflicts=[Conflict(C, 3, 2)]),
    "lease_known.in_table": said(61, 2, [Lease(A, 0, "firm", True, 51, False),
                                         Lease(B, 1, "firm", True, 51, False)]),
    "lease_saved.no_second_grant": seen(ack(65, 4, 7, A, FIRM)),
    "lease_saved.outlives_granter": said(28, 1, [Lease(A, 0, "revoked", False, 84, False)]),
    "no_long_loop.hops": lambda record: record.loops.append(Loop(31.2, 9, B)),
    "roam_reached.probe": lose_a_probe,
    "routers_ran.answer": mute,
    "routers_ran.no_crash": lambda record: record.crashes.append("router 3 ended"),
    "small_fragment.firm_not_revoked": firm_refused_among_two,
    "small_fragment.large_is_firm": seen(ack(40, 2, 5, C, TENTATIVE), without=40),
    "small_fragment.length": seen(ack(41, 3, 10, C, 51), without=41),
    "small_fragment.no_new_firm": seen(ack(41, 3, 10, C, FIRM), without=41),
    "small_fragment.renews_firm": seen(ack(42, 1, 11, B, TENTATIVE), without=42),
    "small_fragment.served": seen(*(Sight(t, 4, "asked", 11) for t in range(33, 41))),
}


def test_the_correct_record_passes_and_every_check_has_a_doctor() -> None:
    verdict = judge(correct())
    assert not verdict.broken, verdict.summary()
    assert set(verdict.checked) <= set(DOCTORS)


@pytest.mark.parametrize("check", DOCTORS)
def test_a_doctored_record_is_caught(check: str) -> None:
    record = correct()
    DOCTORS[check](record)
    assert check in judge(record).broken
