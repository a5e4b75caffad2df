"""Which addresses are a fragment's own, by the manual's ring."""

import bisect
import ipaddress

from .record import Record

WORD = (1 << 64) - 1


def _mix(x: int) -> int:
    x = (x ^ x >> 30) * 0xbf58476d1ce4e5b9 & WORD
    x = (x ^ x >> 27) * 0x94d049bb133111eb & WORD
    return x ^ x >> 31


def share_of(record: Record, routers: frozenset[int], wiped: set[int]) -> set[str]:
    """One that has lost its disk cannot tell that it is not new, so its arc goes with the one before."""
    first = ipaddress.ip_network(record.pool)[2]
    seats = sorted((_mix(hardware + 1) % record.pool_size, hardware, router)
                   for router, hardware in enumerate(record.hardware))

    def counts(index: int, steps: int = 0) -> bool:
        router = seats[index % len(seats)][2]
        sure = router not in wiped or steps == len(seats)
        return router in routers and (sure or counts(index - 1, steps + 1))

    return {str(first + offset) for offset in range(record.pool_size)
            if not seats or counts(bisect.bisect_left(seats, (offset + 1, 0, 0)) - 1)}
