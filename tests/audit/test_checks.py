"""Each check passes a record of correct behaviour, and catches that record once it is doctored."""

import itertools
import re
from pathlib import Path
from typing import Callable

import pytest

from .checks import judge
from .checks.access import ADVERT_FORM, GATEWAY_MAC
from .frames import mac_of
from .record import INTERNET, Advert, Arp, Call, Conflict, Fault, Lease, Loop, Probe, Record, Sight, Table
from .record import Logged, Terms, Spell

POOL = "100.64.0.0/24"
GATEWAY, A, B, C = (f"100.64.0.{host}" for host in range(1, 5))
FIRM, TENTATIVE = 100, 50


def ack(t: float, phone: int, router: int, address: str, lease_s: int) -> Sight:
    return Sight(t, phone, "ack", router, address, lease_s, t - 0.01)


def probe(t: float, source: int, target: int, start: int, goal: int, arrived: bool = True) -> Probe:
    """Along a line of routers, whose first is the uplink."""
    end = 0 if goal == INTERNET else goal
    step = 1 if start <= end else -1
    path = tuple(range(start, end + step, step))
    return Probe(t, source, target, start, goal, end if arrived else -1, path if arrived else path[:1])


def logged(t: float, router: int, found: Conflict) -> Logged:
    winner, loser = (mac_of(phone).hex(":") for phone in found[1:])
    return Logged(t, router, f"conflict address={found.address} phone={winner} other={loser}")


def revocation(t: float, address: str, phone: int) -> Logged:
    return Logged(t, 1, f"revoked address={address} phone={mac_of(phone).hex(':')}")


def correct() -> Record:
    """Twelve routers in a line. Router 1 restarts, and later the last two are cut off from t=30 to t=50.

    Phones 0 and 1 stand at routers 1 and 11 throughout. Phones 2 and 3 get one address on each side of the cut.
    """
    record = Record(12, [(a, a + 1) for a in range(11)], FIRM, POOL, end=80)
    record.faults = [*(Fault(0, "start", router) for router in range(12)), Fault(14, "kill", 1),
                     Fault(15, "start", 1), Fault(30, "cut", 9, 10), Fault(50, "mend", 9, 10)]
    record.sights = [Sight(11, 0, "associated", 1), Sight(11, 1, "associated", 11),
                     ack(12, 0, 1, A, FIRM), ack(12, 1, 11, B, FIRM),
                     Sight(39, 2, "associated", 5), Sight(39, 3, "associated", 10), Sight(39, 3, "asked", 10),
                     ack(40, 2, 5, C, FIRM), ack(41, 3, 10, C, TENTATIVE), ack(42, 1, 11, B, FIRM),
                     Sight(45, 3, "left", 10), Sight(70, 3, "associated", 10), Sight(71, 3, "nak", 10, C)]
    record.probes = [probe(t, 0, 1, 1, 11, not 29 < t < 55) for t in range(13, 80)]
    record.loops = [Loop(30.1, 9, B), Loop(30.6, 9, B)]
    record.tables = [Table(t, t + 0.1, router, [
        Lease(A, 0, "firm", True, 112 - t, router == 1), Lease(B, 1, "firm", True, 100, router == 11),
        Lease(C, 2, "firm", True, 100, router == 5),
        Lease(C, 3, "tentative" if t < 52 else "revoked", False, 50, False)],
        [Conflict(C, 2, 3)] if t > 52 else []) for t in range(1, 80) for router in range(12)]
    record.logs = [logged(52.5, router, Conflict(C, 2, 3)) for router in range(12)]
    return record


def advert(t: float, address: str, valid_s: int) -> Advert:
    return Advert(t, 1, 3, address, valid_s, valid_s * 3 // 4, ADVERT_FORM)


def promenade() -> Record:
    """Twelve routers in a line, the first an uplink. Router 2 has a way round it, and stops cleanly at t=60.

    Phone 0 declines one address, and then talks to the internet from router 4. Phone 1 is dual-stack, roams to
    router 3, and is renumbered there after a clash with phone 3. Phone 2 has a twin from t=20 to t=50.
    """
    record = Record(12, [(1, 3), *((a, a + 1) for a in range(11))], FIRM, POOL, end=80, uplinks=[0],
                    kinds=["Decliner", "DualStack", "Cloned", "Phone", "Rogue"])
    record.faults = [*(Fault(0, "start", router) for router in range(12)), Fault(55, "cut", 10, 11),
                     Fault(60, "stop", 2)]
    declined, second = "100.64.0.9", "100.64.0.10"
    record.sights = [Sight(11, 0, "associated", 4), Sight(11, 1, "associated", 2),
                     Sight(11, 2, "associated", 7),
                     ack(11.5, 0, 4, declined, FIRM), Sight(11.6, 0, "declined", 4, declined),
                     ack(12, 0, 4, A, FIRM), ack(12, 1, 2, B, FIRM), ack(12, 2, 7, C, FIRM),
                     ack(13, 3, 9, B, FIRM), Sight(14, 1, "left", 2), Sight(14.1, 1, "associated", 3),
                     Sight(15, 1, "nak", 3, B), ack(15.1, 1, 3, second, FIRM),
                     Sight(30, 1, "left", 3), Sight(30.1, 1, "associated", 3)]
    record.terms = [Terms(FIRM, 50, 87, "255.255.255.0", GATEWAY, GATEWAY)]
    record.arps = [Arp(30.1, 1, 3, GATEWAY, GATEWAY_MAC)]
    record.adverts = [advert(14.1, B, 97), advert(15.1, B, 0), advert(15.1, second, 99),
                      advert(30.1, second, 84)]
    record.twins = [Spell(20, 50, 2, 9)]
    record.calls = [Call(13, 80, 0, list(range(14, 80)))]
    record.probes = [Probe(12.5, 4, 0, 5, 4, forbidden="to everyone")]
    for t in range(13, 80):
        record.probes += [probe(t, 0, INTERNET, 4, INTERNET), probe(t, INTERNET, 0, 0, 4), probe(t, 0, 2, 4, 7),
                          Probe(t, 4, INTERNET, 5, INTERNET, forbidden="as another", alias=A)]
    record.tables = [Table(t, t + 0.1, router, [
        Lease(A, 0, "firm", True, 100, router == 4), Lease(second, 1, "firm", True, 100, router == 3),
        Lease(C, 2, "firm", True, 100, router == 7), Lease(B, 3, "firm", True, 100, False),
        Lease(declined, 0, "declined", False, 0, False)],
        [Conflict(B, 3, 1)] * (t > 13), [2] * (t > 22)) for t in range(1, 80) for router in range(12)]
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
        record.logs += [logged(t, router, found) for found in conflicts or [] if record.logs]
    return doctor


def firm_refused_among_two(record: Record) -> None:
    seen(Sight(43, 4, "associated", 10), ack(43, 4, 10, B, TENTATIVE), Sight(44, 1, "nak", 11, B))(record)


def mute(record: Record) -> None:
    record.tables = [table for table in record.tables if table.router != 3 or not 60 < table.t < 70]


def lapse(record: Record) -> None:
    record.end = 150
    seen(Sight(142, 1, "expired", 11, B))(record)


def lose_a_probe(record: Record) -> None:
    record.probes.append(probe(60.1, 0, 1, 1, 11, False))


DOCTORS: dict[str, Doctor] = {
    "address_kept.not_refused": seen(Sight(65, 0, "nak", 1, A)),
    "address_kept.renewed": lapse,
    "conflict_settled.firm_wins": seen(Sight(53, 2, "nak", 5, C), without=71),
    "conflict_settled.location": said(65, 7, [Lease(A, 0, "firm", True, 47, True)]),
    "conflict_settled.logged": lambda record: record.logs.pop(),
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


def came_out(t: float, source: int, target: int, at: int) -> Doctor:
    def doctor(record: Record) -> None:
        record.probes = [sent._replace(at=at) if sent[:3] == (t, source, target) else sent
                         for sent in record.probes]
    return doctor


def hide_the_clone(record: Record) -> None:
    for table in record.tables:
        table.clones[:] = table.clones * (table.t > 32)


def steal_the_address(record: Record) -> None:
    record.probes = [sent for sent in record.probes if not sent.alias or 38 <= sent.t <= 40]
    seen(Sight(40.5, 0, "nak", 4, A))(record)
    said(40, 5, conflicts=[Conflict(A, 4, 0)])(record)


PROMENADE_DOCTORS: dict[str, Doctor] = {
    "address_kept.not_refused": steal_the_address,
    "arp.answered": lambda record: record.arps.clear(),
    "arp.only_the_gateway": lambda record: record.arps.append(Arp(12, 0, 4, A, GATEWAY_MAC)),
    "clones.reported": hide_the_clone,
    "clones.settled": came_out(40, 0, 2, 9),
    "connections.resume": lambda record: record.calls.append(Call(13, 80, 0, [*range(14, 40), *range(45, 80)])),
    "connections.unbroken": lambda record: record.calls.append(Call(13, 14, 0, [], "reset")),
    "dhcp.declined_rests": seen(ack(70, 4, 5, "100.64.0.9", FIRM)),
    "dhcp.terms": lambda record: record.terms.append(record.terms[0]._replace(server=A)),
    "guards.dropped": came_out(12.5, 4, 0, 4),
    "guards.own_address": came_out(40, 4, INTERNET, 0),
    "guards.pool_stays_inside": lambda record: record.probes.append(Probe(12.5, 0, 2, 4, 7, leaked=0)),
    "ipv6.advertised": lambda record: record.adverts.pop(),
    "ipv6.deprecated": lambda record: record.adverts.pop(1),
    "ipv6.form": lambda record: record.adverts.append(record.adverts[-1]._replace(form="multicast")),
    "ipv6.goes_with_the_lease": lambda record: record.adverts.append(advert(40, A, 60)),
    "restart.drained": came_out(61, INTERNET, 0, -1),
    "roam_reached.internet": came_out(40, 0, INTERNET, -1),
    "roam_reached.probe": came_out(56, 0, 2, -1),  # just after a fault elsewhere
}
CASES = [pytest.param(make, check, doctor, id=f"{make.__name__}-{check}")
         for make, doctors in [(correct, DOCTORS), (promenade, PROMENADE_DOCTORS)]
         for check, doctor in doctors.items()]


@pytest.mark.parametrize("make", [correct, promenade])
def test_a_correct_record_passes(make: Callable[[], Record]) -> None:
    verdict = judge(make())
    assert not verdict.broken, verdict.summary()


@pytest.mark.parametrize("make, check, doctor", CASES)
def test_a_doctored_record_is_caught(make: Callable[[], Record], check: str, doctor: Doctor) -> None:
    record = make()
    doctor(record)
    assert check in judge(record).broken


@pytest.mark.parametrize("afresh, dark", itertools.product([False, True], repeat=2))
def test_only_a_discover_after_a_power_cut_may_make_a_firm_lease_tentative(afresh: bool, dark: bool) -> None:
    record = correct()
    record.faults[14:14] = [Fault(t, what, router) for t, what in [(18, "kill"), (19, "start")]
                            for router in range(12 if dark else 11)]
    seen(ack(42, 1, 11, B, TENTATIVE)._replace(afresh=afresh), without=42)(record)
    assert ("small_fragment.renews_firm" in judge(record).broken) != (afresh and dark)


@pytest.mark.parametrize("left_s", [0.2, 0.3])
def test_a_discover_may_also_do_so_in_the_last_tick_of_the_lease(left_s: float) -> None:
    record = correct()
    record.faults.pop()  # The cut stays.
    seen(ack(142 - left_s, 1, 11, B, TENTATIVE)._replace(afresh=True))(record)
    assert ("small_fragment.renews_firm" in judge(record).broken) == (left_s > 0.25)


@pytest.mark.parametrize("granted_at", [5, 10])
def test_a_lease_given_up_is_a_rival_only_if_the_far_side_granted_it_too(granted_at: int) -> None:
    record, address = correct(), "100.64.0.9"
    seen(ack(33, 4, granted_at, address, TENTATIVE), ack(40, 4, 5, address, FIRM),
         Sight(41, 4, "released", 5, address), ack(48, 5, 5, address, FIRM),
         Sight(51, 5, "nak", 5, address))(record)
    assert ("address_kept.not_refused" in judge(record).broken) == (granted_at == 5)


@pytest.mark.parametrize("cut, lost, excused", [(49.7, 51.9, True), (49.7, 52.1, False), (49.4, 51.9, False)])
def test_a_merge_excuses_a_moment_beyond_a_fresh_cut(cut: float, lost: float, excused: bool) -> None:
    record = correct()
    record.faults.insert(-1, Fault(cut, "cut", 6, 7))
    record.probes = [probe(t, 0, 2, 1, 5, t != lost) for t in (49, 50.5, lost)]
    assert ("roam_reached.probe" in judge(record).broken) != excused


@pytest.mark.parametrize("revoked", [False, True])
def test_a_verdict_that_no_table_showed_counts_only_if_it_was_carried_out(revoked: bool) -> None:
    record = correct()
    for table in record.tables:
        table.conflicts.clear()
    record.logs += [revocation(53, C, 3)] * revoked
    assert ("conflict_settled.not_silent" in judge(record).broken) != revoked


@pytest.mark.parametrize("thrown_off", [60.1, 62])
def test_a_phone_may_be_thrown_off_as_its_second_prefix_is_revoked(thrown_off: float) -> None:
    record, second = correct(), "100.64.0.9"
    seen(Sight(58, 0, "unused", 1, second, TENTATIVE), Sight(thrown_off, 0, "deauth", 1, A))(record)
    record.logs += [logged(59.8, 1, Conflict(second, 4, 0)), revocation(60, second, 0)]
    assert ("address_kept.not_refused" in judge(record).broken) == (thrown_off == 62)


@pytest.mark.parametrize("saw", ["deauth", "nak"])
def test_a_newcomer_may_be_woken_without_a_report_but_not_refused(saw: str) -> None:
    record = correct()
    seen(Sight(43, 2, "left", 5), Sight(43.1, 2, "associated", 11), Sight(45, 2, saw, 11, C))(record)
    assert ("conflict_settled.not_silent" in judge(record).broken) == (saw == "nak")


@pytest.mark.parametrize("state, granted, excused", [
    ("firm", FIRM, True), ("revoked", FIRM, False), ("firm", TENTATIVE, False)])
def test_a_firm_lease_that_came_early_may_be_given_again(state: str, granted: int, excused: bool) -> None:
    record, address = correct(), "100.64.0.9"
    seen(ack(29, 4, 5, address, granted), ack(33, 4, 11, "100.64.0.10", TENTATIVE),
         ack(35.5, 4, 11, address, FIRM))(record)
    said(35, 11, [Lease(address, 4, state, True, 90, False)])(record)
    assert ("small_fragment.no_new_firm" in judge(record).broken) != excused


@pytest.mark.parametrize("shown", [False, True])
def test_a_cut_beside_a_router_excuses_it_until_a_packet_shows_its_way(shown: bool) -> None:
    record = promenade()
    record.links.append((2, 4))
    record.faults.insert(-1, Fault(57.1, "cut", 2, 4))
    record.probes = [probe(t, INTERNET, 1, 0, 3) for t in (56, 57.2 if shown else 56.5, 58)]
    record.probes.insert(2, Probe(57.5, INTERNET, 1, 0, 3, path=(0, 1, 2)))
    assert ("roam_reached.probe" in judge(record).broken) == shown


@pytest.mark.parametrize("echoes", [1, 2])
def test_a_connection_may_wait_on_after_one_echo_but_not_once_it_flows(echoes: int) -> None:
    record = promenade()
    record.faults[12:12] = [Fault(20, "cut", 0, 1), Fault(25, "mend", 0, 1)]
    record.calls = [Call(13, 80, 0, [*range(14, 20), *range(36, 36 + echoes), *range(45, 80)])]
    assert ("connections.resume" in judge(record).broken) == (echoes == 2)


@pytest.mark.parametrize("twin_at, excused", [(10, True), (8, False)])
def test_a_twin_that_was_across_a_split_has_the_time_of_a_merge(twin_at: int, excused: bool) -> None:
    record = correct()
    record.twins = [Spell(32, 40, 0, twin_at)]
    record.probes = [probe(t, INTERNET, 0, 0, 1, t != 50.5) for t in (49, 50.5, 51)]
    assert ("roam_reached.probe" in judge(record).broken) != excused


@pytest.mark.parametrize("kind, dark", itertools.product(["Phone", "Sleeper"], [False, True]))
def test_only_a_sleeper_after_a_power_cut_may_be_woken_for_a_stranger(kind: str, dark: bool) -> None:
    record = correct()
    record.kinds = [kind, "Phone", "Phone", "Phone", "Rogue"]
    record.faults[14:14] = [Fault(t, what, router) for t, what in [(18, "kill"), (19, "start")]
                            for router in range(12 if dark else 11)]
    record.probes = [Probe(64.9, 4, INTERNET, 5, INTERNET, forbidden="as another", alias=A)]
    seen(Sight(65, 0, "deauth", 1, A))(record)
    assert bool(judge(record).broken) != (kind == "Sleeper" and dark)


@pytest.mark.parametrize("winner, revoked_at, excused", [(4, 45, True), (4, 47, False), (2, 45, False)])
def test_a_lease_that_a_third_phone_ended_at_once_makes_no_duplicate(winner: int, revoked_at: int,
                                                                     excused: bool) -> None:
    record = correct()
    said(61, 2, conflicts=[])(record)
    record.logs += [logged(44, 10, Conflict(C, winner, 3)), revocation(revoked_at, C, 3)]
    assert ("conflict_settled.reported" in judge(record).broken) != excused


@pytest.mark.parametrize("tried", [False, True])
def test_a_cut_is_on_the_way_once_a_packet_has_been_lost_over_it(tried: bool) -> None:
    record = promenade()
    record.links.append((2, 4))
    record.faults.insert(-1, Fault(57.1, "cut", 2, 4))
    record.probes = [probe(56, INTERNET, 1, 0, 3), *[Probe(57.2, INTERNET, 1, 0, 3, path=(0, 1, 2, 4))] * tried,
                     probe(57.5, INTERNET, 1, 0, 3, False), probe(58, INTERNET, 1, 0, 3)]
    assert ("roam_reached.probe" in judge(record).broken) != tried


@pytest.mark.parametrize("roamed, excused", [(28.1, True), (27.9, False)])
def test_a_roam_just_before_a_split_has_the_time_of_a_merge(roamed: float, excused: bool) -> None:
    record = correct()
    seen(Sight(20, 0, "left", 1), Sight(20.1, 0, "associated", 10), Sight(roamed, 0, "left", 10),
         Sight(roamed + 0.1, 0, "associated", 1))(record)
    record.probes = [probe(t, INTERNET, 0, 0, 1, t != 50.5) for t in (49, 50.5, 51)]
    assert ("roam_reached.probe" in judge(record).broken) != excused


@pytest.mark.parametrize("lost, excused", [(42.4, True), (42.6, False)])
def test_a_silent_phone_whose_lease_was_unknown_is_owed_packets_once_it_renews(lost: float,
                                                                               excused: bool) -> None:
    record = correct()
    record.faults[-1:-1] = [Fault(t, what, router, disk=disk) for t, what, disk in
                            [(31, "kill", "kept"), (32, "start", "empty")] for router in (10, 11)]
    record.probes = [probe(lost, INTERNET, 1, 11, 11, False)]
    assert ("roam_reached.probe" in judge(record).broken) != excused


@pytest.mark.parametrize("valid_s", [20, 10])
def test_a_phone_may_be_told_of_an_earlier_prefix_only_while_it_is_valid(valid_s: int) -> None:
    record, first = correct(), "100.64.0.9"
    seen(Sight(28, 4, "advertised", 5, first, valid_s), Sight(32, 4, "advertised", 11, "100.64.0.10", 20),
         Sight(40, 4, "advertised", 11, first, 8))(record)
    assert ("address_kept.not_refused" in judge(record).broken) == (valid_s == 10)


@pytest.mark.parametrize("phone, address, excused", [(2, C, True), (1, B, False)])
def test_a_stranger_may_take_packets_only_where_the_lease_is_unknown(phone: int, address: str,
                                                                     excused: bool) -> None:
    record = correct()
    seen(Sight(43, 2, "left", 5), Sight(43.1, 2, "associated", 11), without=41)(record)
    record.probes = [Probe(48.9, 4, INTERNET, 10, INTERNET, forbidden="as another", alias=address),
                     probe(49, INTERNET, phone, 10, 11, False)]
    assert ("roam_reached.probe" in judge(record).broken) != excused


@pytest.mark.parametrize("dark, told, excused", [(True, 79, True), (True, 83, False), (False, 79, False)])
def test_a_verdict_turned_by_a_lease_from_a_disk_has_ten_seconds(dark: bool, told: int, excused: bool) -> None:
    record = correct()
    record.end = 90
    record.faults[-1:-1] = [Fault(t, what, router) for t, what in [(46, "kill"), (47, "start")]
                            for router in range(12 if dark else 11)]
    seen(Sight(told, 2, "nak", 5, C), without=71)(record)  # Phone 3 came back at t=70.
    said(71, 2, conflicts=[Conflict(C, 3, 2)])(record)
    assert ("conflict_settled.loser_told" in judge(record).broken) != excused


@pytest.mark.parametrize("dark, beaten", itertools.product([False, True], repeat=2))
def test_only_a_phone_beaten_after_a_power_cut_may_discover_another_address(dark: bool, beaten: bool) -> None:
    record = correct()
    record.faults[14:14] = [Fault(t, what, router) for t, what in [(18, "kill"), (19, "start")]
                            for router in range(12 if dark else 11)]
    said(64, 1, conflicts=[Conflict(A, 4, 0)] * beaten)(record)
    seen(ack(65, 0, 1, "100.64.0.9", FIRM)._replace(afresh=True))(record)
    assert ("address_kept.not_refused" in judge(record).broken) != (dark and beaten)


@pytest.mark.parametrize("told", [59, 62])
def test_a_loser_has_the_time_of_a_merge_even_where_the_winner_renews(told: int) -> None:
    record = correct()
    seen(Sight(46, 3, "associated", 10), Sight(51, 2, "left", 5), Sight(51.1, 2, "associated", 10),
         ack(51.2, 2, 10, C, FIRM), Sight(told, 3, "nak", 10, C), without=71)(record)
    assert ("conflict_settled.loser_told" in judge(record).broken) == (told == 62)


@pytest.mark.parametrize("thrown_off", [19, 21])
def test_only_a_starting_router_may_throw_a_phone_off_for_a_loss_long_ago(thrown_off: int) -> None:
    record, lost = correct(), "100.64.0.9"
    seen(ack(-200, 0, 1, lost, FIRM), ack(-199, 4, 5, lost, FIRM), Sight(-190, 0, "nak", 1, lost),
         Sight(thrown_off, 0, "deauth", 1, A))(record)
    assert ("address_kept.not_refused" in judge(record).broken) == (thrown_off == 21)


@pytest.mark.parametrize("granted", [30.4, 30.6])
def test_ten_routers_may_hear_of_a_lease_over_a_link_just_cut(granted: float) -> None:
    record, address = correct(), "100.64.0.9"
    seen(Sight(30, 4, "associated", 11), Sight(30, 5, "associated", 5), ack(granted, 4, 11, address, FIRM),
         ack(31, 5, 5, address, FIRM), Sight(45, 4, "nak", 11, address))(record)
    assert ("small_fragment.firm_not_revoked" in judge(record).broken) == (granted == 30.6)


def names_in(*files: Path, quote: str) -> set[str]:
    pattern = f"{quote}([a-z_6]+[.][a-z_]+){quote}"
    return {name for file in files for name in re.findall(pattern, file.read_text())
            if not name.endswith((".py", ".md"))}


def test_every_check_has_a_doctor_and_a_promise() -> None:
    here = Path(__file__).parent
    checks = names_in(*here.glob("checks/*.py"), quote='"')
    assert checks == {*DOCTORS, *PROMENADE_DOCTORS} == names_in(here / "promises.md", quote="`")
