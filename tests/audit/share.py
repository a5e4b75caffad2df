"""Which addresses are a fragment's own, by the manual's ring."""

import bisect
import ipaddress

from .record import Record
from .truth import CATCH_UP_S, MERGE_S, Truth

WORD = (1 << 64) - 1
LEFT_ALONE_S = 180


def _mix(x: int) -> int:
    x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9 & WORD
    x = (x ^ x >> 27) * 0x94d049bb133111eb & WORD
    return x ^ x >> 31


def _seats(record: Record) -> list[tuple[int, int, int]]:
    return sorted((_mix(hardware + 1) % record.pool_size, hardware, router)
                  for router, hardware in enumerate(record.hardware))


def steward_of(record: Record, fragment: frozenset[int], address: str) -> int | None:
    """The address's owner, or the last router before it that is in the fragment."""
    offset = int(ipaddress.ip_address(address)) - int(ipaddress.ip_network(record.pool)[2])
    seats = [(point, router) for point, _, router in _seats(record) if router in fragment]
    return seats[bisect.bisect_right(seats, offset, key=lambda seat: seat[0]) - 1][1] if seats else None


def long_gone(truth: Truth, fragment: frozenset[int], start: float, end: float) -> frozenset[int]:
    """The routers whose arcs that fragment may hand out by now. One that starts counts the minutes afresh."""
    since = start - LEFT_ALONE_S - MERGE_S
    epochs = truth.during(since, end)
    if any(epochs[-1].woke[router] > since for router in fragment):
        return frozenset()
    met = (epoch.fragment[router] for epoch in epochs for router in fragment)
    return frozenset(range(len(epochs[0].fragment))).difference(*met)


def in_doubt(record: Record, truth: Truth, start: float, end: float) -> set[int]:
    """Those that have lost their disks, and not since had 10 s in reach of the ones that had their arcs."""
    wiped = {fault.router: fault.t for fault in record.faults if fault.disk == "empty" and fault.t < end}
    order = [router for *_, router in _seats(record)]

    def reassured(index: int) -> bool:
        chain = [order[index]]
        while chain[-1] in wiped and len(chain) < len(order):
            chain.append(order[index - len(chain)])
        lost = max(wiped.get(router, 0) for router in chain)
        # The 10 s count from when it has caught up.
        spans = ((epoch.t, epoch.t + CATCH_UP_S + MERGE_S) for epoch in truth.during(lost, start))
        return any(lost <= began and over <= start and all(epoch.fragment[chain[0]].issuperset(chain)
                                                           for epoch in truth.during(began, over))
                   for began, over in spans)

    return {router for index, router in enumerate(order) if router in wiped and not reassured(index)}


def share_of(record: Record, routers: frozenset[int], wiped: set[int]) -> set[str]:
    """One that has lost its disk cannot tell that it is not new, so its arc goes with the one before."""
    first = ipaddress.ip_network(record.pool)[2]
    seats = _seats(record)

    def counts(index: int, steps: int = 0) -> bool:
        router = seats[index % len(seats)][2]
        sure = router not in wiped or steps == len(seats)
        return router in routers and (sure or counts(index - 1, steps + 1))

    smaller_broadcasts = {(1 << bits) - 3 for bits in range(4, 21)}  # which are never handed out
    return {str(first + offset) for offset in set(range(record.pool_size)) - smaller_broadcasts
            if not seats or counts(bisect.bisect_left(seats, (offset + 1, 0, 0)) - 1)}
