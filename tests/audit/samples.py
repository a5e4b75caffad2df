"""Two records of correct behaviour, and ways to doctor them, for the tests of the checks."""

from typing import Callable

from .checks.access import ADVERT_FORM, GATEWAY_MAC
from .frames import mac_of
from .record import INTERNET, Advert, Arp, Call, Conflict, Fault, Lease, Loop, Probe, Record, Sight, Table
from .record import Inspection, Relaunch
from .record import Flow, Listing, Logged, Order, Packet, Spell, Terms, public_address

POOL = "100.64.0.0/24"
GATEWAY, A, B, C, D, E = (f"100.64.0.{host}" for host in range(1, 7))
FIRM, TENTATIVE = 100, 50


def ack(t: float, phone: int, router: int, address: str, lease_s: int) -> Sight:
    return Sight(t, phone, "ack", router, address, lease_s, t - 0.01)


def nak(t: float, phone: int, router: int, address: str) -> Sight:
    return Sight(t, phone, "nak", router, address, 0, t - 0.01, named=address)


def probe(t: float, source: int, target: int, start: int, goal: int, arrived: bool = True) -> Probe:
    """Along a line of routers, whose first is the uplink."""
    end = 0 if goal == INTERNET else goal
    step = 1 if start <= end else -1
    path = tuple(range(start, end + step, step))
    return Probe(t, source, target, start, goal, end if arrived else -1, path if arrived else path[:1])


def logged(t: float, router: int, found: Conflict) -> Logged:
    winner, loser = (mac_of(phone).hex(":") for phone in found[1:])
    return Logged(t, router, f"conflict address={found.address} phone={winner} other={loser}")


def firm_row(t: float, address: str, phone: int, acknowledged: float, place: int) -> list[Lease]:
    return [Lease(address, phone, "firm", True, acknowledged + FIRM - t, place)] * (t >= acknowledged)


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
                     Sight(45, 3, "left", 10), Sight(70, 3, "associated", 10), nak(71, 3, 10, C)]
    record.probes = [probe(t, 0, 1, 1, 11, not 29 < t < 55) for t in range(13, 80)]
    record.loops = [Loop(30.1, 9, B), Loop(30.6, 9, B)]
    record.tables = [Table(t, t + 0.1, router, [
        *firm_row(t, A, 0, 12, 1), *firm_row(t, B, 1, 12 if t < 42 else 42, 11), *firm_row(t, C, 2, 40, 5),
        *[Lease(C, 3, "tentative", False, 91 - t, 5)] * (t > 41)],
        [Conflict(C, 2, 3)] if t > 52 else []) for t in range(1, 80) for router in range(12)]
    record.logs = [logged(52.5, router, Conflict(C, 2, 3)) for router in range(12)]
    return record


def walk_in_after_a_release(record: Record) -> None:
    """The cut lasts. Phone 3 walks across it, and is thrown off for the lease that phone 2 has released."""
    record.faults.pop()
    record.tables = []
    record.sights[-2:] = [Sight(43, 2, "released", 5, C), Sight(60, 3, "associated", 5, C, bound=True),
                          Sight(61, 3, "deauth", 5, C), Sight(61, 3, "left", 5, C)]
    record.sights.sort(key=lambda sight: sight.t)


def advert(t: float, address: str, valid_s: int) -> Advert:
    return Advert(t, 1, 3, address, valid_s, valid_s * 3 // 4, ADVERT_FORM)


def promenade() -> Record:
    """Twelve routers in a line, the first an uplink. Router 2 has a way round it, and stops cleanly at t=60.

    Phone 0 declines one address, and then talks to the internet from router 4. Phone 1 is dual-stack, roams to
    router 3, and is renumbered there after a clash with phone 3. Phone 2 has a twin from t=20 to t=50.
    """
    record = Record(12, [(1, 3), *((a, a + 1) for a in range(11))], FIRM, POOL, end=80, uplinks=[0],
                    kinds=["Decliner", "DualStack", "Cloned", "Phone", "Rogue"])
    record.faults = [*(Fault(0, "start", router) for router in range(12)), Fault(11, "cut", 10, 11),
                     Fault(13.5, "mend", 10, 11), Fault(55, "cut", 10, 11), Fault(60, "stop", 2)]
    declined, second = "100.64.0.9", "100.64.0.10"
    record.sights = [Sight(11, 0, "associated", 4), Sight(11, 1, "associated", 2),
                     Sight(11, 2, "associated", 7),
                     ack(11.5, 0, 4, declined, FIRM), Sight(11.6, 0, "declined", 4, declined),
                     ack(12, 0, 4, A, FIRM), ack(12, 1, 2, B, FIRM), ack(12, 2, 7, C, FIRM),
                     Sight(10.9, 3, "unheard", 11, B, FIRM), ack(13, 3, 11, B, FIRM),
                     Sight(14, 1, "left", 2), Sight(14.1, 1, "associated", 3),
                     nak(15, 1, 3, B), ack(15.1, 1, 3, second, FIRM),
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
        *firm_row(t, A, 0, 12, 4), *firm_row(t, second, 1, 15.1, 3), *firm_row(t, C, 2, 12, 7),
        *firm_row(t, B, 3, 13, 11), Lease(declined, 0, "declined", False, 0, -1)],
        [Conflict(B, 3, 1)] * (t > 13), [2] * (t > 22)) for t in range(1, 80) for router in range(12)]
    return record


def flow(habit: str, phone: int, router: int, border: int, times: range, lost: range = range(0)) -> Flow:
    """One packet at each of those times, and its answer."""
    made = Flow(times.start, phone, [A, B, C][phone], habit, habit == "chat", times.stop, "done")
    public = f"{public_address(border)}:9"
    made.up = [Packet(t, router) if t in lost else Packet(t, router, False, border, public) for t in times]
    made.down = [Packet(t + 0.01, border, at=router) for t in times if t not in lost]
    return made


def harbour() -> Record:
    """Twelve routers in a line, with a NAT at each end. The first one's provider is dead from t=40 to t=100.

    Phone 0 has a call by that border, which is ended at t=75, and a chat by the other. Phone 1 is banned from
    t=30 to t=60, and phone 2 is captive until t=50.
    """
    record = Record(12, [(a, a + 1) for a in range(11)], 3600, POOL, end=110, uplinks=[0, 11], nat=True,
                    kinds=["Surfer", "Subject", "Subject"])
    record.faults = [*(Fault(0, "start", router) for router in range(12)), Fault(40, "unplug", 0),
                     Fault(100, "plug", 0)]
    record.sights = [*(Sight(19, phone, "associated", 4) for phone in range(3)),
                     *(ack(20, phone, 4, address, 3600) for phone, address in enumerate([A, B, C])),
                     Sight(30.2, 1, "deauth", 4, B), Sight(30.5, 1, "associated", 4, bound=False),
                     *(Sight(t, 1, "asked", 4) for t in range(31, 62)), ack(61.1, 1, 4, B, 3600)]
    record.orders = [Order(t, t + 0.1, 7, command, phone) for t, command, phone in [
        (6, "admit", 0), (7, "admit", 1), (30, "ban", 1), (50, "admit", 2), (60, "unban", 1)]]
    record.listings = [Listing(45, 45.1, 2, "bans", [1]), Listing(45, 45.1, 2, "admissions", [0, 1]),
                       Listing(80, 80.1, 2, "bans", []), Listing(80, 80.1, 2, "admissions", [0, 1, 2])]
    record.flows = [flow("call", 0, 4, 0, range(23, 75), range(40, 75)), flow("chat", 0, 4, 11, range(50, 110)),
                    flow("questions", 1, 4, 11, range(23, 110), range(31, 61)),
                    flow("questions", 2, 4, 11, range(23, 110), range(23, 52))]
    record.flows[0].ending = "refused"
    return record


def workshop() -> Record:
    """Three routers in a line are updated. The first is then restored, and the last revoked."""
    record = Record(3, [(0, 1), (1, 2)], 3600, POOL, end=60, revoked=[2])
    record.faults = [Fault(0, "start", router) for router in range(3)]
    record.turns = [Relaunch(20, 22, 1), Relaunch(23, 25, 0), Relaunch(23, 25, 2)]
    record.inspections = [
        Inspection(10, 1, "bad update", False, False, 3, {}),
        Inspection(30, 1, "good update", True, True, 3, {}),
        Inspection(40, 0, "backup", True, True, 3, {A: 90, B: 44}),
        Inspection(45, 0, "restore", True, True, 1, {A: 90}),
        *(Inspection(55, router, "revoke", True, True, reach, {}) for router, reach in enumerate([2, 2, 1]))]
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
