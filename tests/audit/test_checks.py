"""Each check passes a record of correct behaviour, and catches that record once it is doctored."""

import re
from pathlib import Path
from typing import Any, Callable

import pytest

from .checks import judge
from .checks.access import GATEWAY_MAC
from .record import INTERNET, Arp, Call, Fault, Flow, Lease, Loop, Probe, Record, Relaunch, Sight
from .samples import A, B, C, D, FIRM, TENTATIVE, Doctor
from .samples import ack, advert, correct, firm_row, flow, harbour, nak, probe, promenade, said, seen
from .samples import walk_in_after_a_release, workshop


def split_in_half(record: Record) -> None:
    record.faults[-2:] = [Fault(30, "cut", 5, 6)]


def trespass(record: Record) -> None:
    """The pool is nearly empty, yet both halves hand out one address."""
    split_in_half(record)
    seen(ack(35, 4, 2, D, TENTATIVE), ack(36, 5, 8, D, TENTATIVE), without=41)(record)


def disagree(record: Record) -> None:
    for t in range(61, 66):
        said(t, 2, [*firm_row(t, A, 0, 12, 1), *firm_row(t, B, 1, 42, 11), *firm_row(t, C, 3, 41, 5)])(record)


def mute(record: Record) -> None:
    record.tables = [table for table in record.tables if table.router != 3 or not 60 < table.t < 70]


def lapse(record: Record) -> None:
    record.end = 150
    seen(Sight(142, 1, "expired", 11, B))(record)


def lose_a_probe(record: Record) -> None:
    record.probes.append(probe(60.1, 0, 1, 1, 11, False))


def starve(record: Record) -> None:
    record.jams = [(58, 70)]
    record.probes[50:50] = [probe(t, 0, 1, 1, 11, False) for t in (62.1, 62.2, 62.3)]


DOCTORS: dict[str, Doctor] = {
    "address_kept.holder": said(65, 7, firm_row(65, A, 4, 60, 7)),
    "address_kept.not_refused": seen(nak(65, 0, 1, A)),
    "address_kept.packets": lambda record: record.probes.append(Probe(65, 1, 0, 11, -1, taker=4, taken_at=7)),
    "address_kept.release_bars_none": walk_in_after_a_release,
    "address_kept.renewed": lapse,
    "conflict_settled.firm_wins": seen(nak(53, 2, 5, C), without=71),
    "conflict_settled.location": said(65, 7, firm_row(65, A, 0, 12, 2)),
    "conflict_settled.logged": lambda record: record.logs.pop(),
    "conflict_settled.loser_told": seen(without=71),
    "conflict_settled.not_silent": seen(Sight(65, 2, "deauth", 5, C)),
    "conflict_settled.one_keeps_it": seen(nak(56, 2, 5, C)),
    "conflict_settled.reported": said(61, 2, conflicts=[]),
    "conflict_settled.same_winner": disagree,
    "lease_known.in_table": said(61, 2, [*firm_row(61, A, 0, 12, 1), *firm_row(61, B, 1, 12, 11)]),
    "lease_saved.granted_once": seen(ack(65, 4, 2, D, FIRM), ack(65.01, 5, 9, D, FIRM)),
    "lease_saved.no_second_grant": seen(ack(65, 4, 7, A, FIRM)),
    "lease_saved.only_by_request": said(65, 7, firm_row(65, A, 0, 40, 1)),
    "lease_saved.outlives_granter": said(28, 1, [Lease(A, 0, "revoked", False, 84, -1)]),
    "lease_saved.own_share": trespass,
    "roam_reached.full_links": starve,
    "no_long_loop.hops": lambda record: record.loops.append(Loop(31.2, 9, B)),
    "roam_reached.probe": lose_a_probe,
    "routers_ran.answer": mute,
    "routers_ran.no_crash": lambda record: record.crashes.append("router 3 ended"),
    "small_fragment.firm_not_revoked": seen(nak(44, 1, 11, B)),
    "small_fragment.large_is_firm": seen(ack(65, 4, 5, D, TENTATIVE)),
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


def drop_in_a_restart(record: Record) -> None:
    record.relaunches = [Relaunch(70, 72, 4)]
    record.faults += [Fault(70, "kill", 4), Fault(72, "start", 4)]
    came_out(71, INTERNET, 0, -1)(record)


PROMENADE_DOCTORS: dict[str, Doctor] = {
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
    "restart.graceful": drop_in_a_restart,
    "roam_reached.internet": came_out(40, 0, INTERNET, -1),
    "roam_reached.probe": came_out(56, 0, 2, -1),  # just after a fault elsewhere
}


def altered(number: int, t: int, way: str = "up", **fields: Any) -> Doctor:
    """Changes that flow's packet of that second."""
    def doctor(record: Record) -> None:
        packets = getattr(record.flows[number], way)
        packets[:] = [sent._replace(**fields) if int(sent.t) == t else sent for sent in packets]
    return doctor


def added(made: Flow, ending: str = "done") -> Doctor:
    made.ending = ending
    return lambda record: record.flows.append(made)


HARBOUR_DOCTORS: dict[str, Doctor] = {
    "address_kept.not_refused": seen(Sight(72, 1, "deauth", 4, B)),  # once its ban has been lifted
    "address_kept.packets": altered(1, 70, "down", taker=2, taken_at=4),
    "connection_kept.carried": altered(1, 70, "down", at=-1),
    "connection_kept.hang_ends": added(flow("chat", 0, 4, 0, range(23, 82), range(40, 82))),
    "connection_kept.intact": added(flow("chat", 0, 4, 11, range(50, 60)), "corrupt"),
    "connection_kept.not_ended": added(flow("chat", 0, 4, 0, range(23, 69), range(40, 69)), "ECONNRESET"),
    "connection_kept.opens": added(flow("call", 0, 4, 11, range(50, 60), range(50, 53))),
    "connection_kept.public_address": altered(0, 39, at=11, source="192.0.2.111:9"),
    "guards.translated": altered(2, 80, source=f"{B}:9"),
    "orders.banned_stays_in": altered(2, 41, at=11, source="192.0.2.111:9"),
    "orders.captive_stays_in": altered(3, 49, at=11, source="192.0.2.111:9"),
    "orders.free_gets_out": altered(2, 71, at=-1),
    "orders.listed": lambda record: record.listings[2].phones.append(1),
    "small_fragment.served": seen(*(Sight(t, 1, "asked", 4) for t in range(62, 80)), without=61.1),
}


def inspected(place: int, **lie: Any) -> Doctor:
    def doctor(record: Record) -> None:
        record.inspections[place] = record.inspections[place]._replace(**lie)
    return doctor


WORKSHOP_DOCTORS: dict[str, Doctor] = {
    "update.goes_back": inspected(0, new_program=True),
    "update.installed": inspected(1, new_settings=False),
    "update.takes_turns": lambda record: record.turns.append(Relaunch(24, 26, 1)),
    "restore.brings_back": inspected(3, leases={}),
    "revoke.keeps_members": inspected(4, reach=1),
    "revoke.shuts_out": inspected(6, reach=3),
}
CASES = [pytest.param(make, check, doctor, id=f"{make.__name__}-{check}")
         for make, doctors in [(correct, DOCTORS), (promenade, PROMENADE_DOCTORS), (harbour, HARBOUR_DOCTORS),
                               (workshop, WORKSHOP_DOCTORS)]
         for check, doctor in doctors.items()]


@pytest.mark.parametrize("make", [correct, promenade, harbour, workshop])
def test_a_correct_record_passes(make: Callable[[], Record]) -> None:
    verdict = judge(make())
    assert not verdict.broken, verdict.summary()


@pytest.mark.parametrize("make, check, doctor", CASES)
def test_a_doctored_record_is_caught(make: Callable[[], Record], check: str, doctor: Doctor) -> None:
    record = make()
    doctor(record)
    assert check in judge(record).broken


@pytest.mark.parametrize("doctor", [
    added(flow("chat", 0, 4, 0, range(23, 81), range(40, 81))),
    added(flow("chat", 0, 4, 0, range(23, 71), range(40, 71)), "ECONNRESET"),
    added(flow("call", 0, 4, 11, range(50, 60), range(50, 52))),
    altered(0, 71, at=11, source="192.0.2.111:9"),
    altered(2, 40, at=11, source="192.0.2.111:9"),
    altered(2, 70, at=-1)])
def test_a_flow_or_an_order_may_take_its_whole_deadline(doctor: Doctor) -> None:
    record = harbour()
    doctor(record)
    assert not judge(record).broken


def test_a_record_with_flows_is_read_as_it_was_saved(tmp_path: Path) -> None:
    harbour().save(tmp_path / "record.json")
    assert Record.load(tmp_path / "record.json") == harbour()


def names_in(*files: Path, quote: str) -> set[str]:
    pattern = f"{quote}([a-z_6]+[.][a-z_]+){quote}"
    return {name for file in files for name in re.findall(pattern, file.read_text())
            if not name.endswith((".py", ".md"))}


def test_every_check_has_a_doctor_and_a_promise() -> None:
    here = Path(__file__).parent
    checks = names_in(*here.glob("checks/*.py"), quote='"')
    assert checks == {*DOCTORS, *PROMENADE_DOCTORS, *HARBOUR_DOCTORS, *WORKSHOP_DOCTORS}
    assert checks == names_in(here / "promises.md", quote="`")
