"""Which faults hit the path between two routers, by the ways that probes were seen to go."""

import bisect
import functools
import itertools
from collections import defaultdict

from .record import INTERNET, Fault, Record

SEEN_S = 3  # on each side of a fault


def lies_on(path: tuple[int, ...], fault: Fault) -> bool:
    if fault.peer < 0:
        return fault.router in path
    return any({fault.router, fault.peer} == {*hop} for hop in itertools.pairwise(path))


class Ways:
    def __init__(self, record: Record) -> None:
        self._seen: dict[tuple[int, int], list[tuple[float, tuple[int, ...]]]] = defaultdict(list)
        self._lost: dict[tuple[int, int], list[tuple[float, tuple[int, ...]]]] = defaultdict(list)
        for probe in record.probes:
            ways = self._seen if probe.arrived else self._lost
            for step, router in enumerate(probe.path):
                ways[router, probe.goal].append((probe.t, tuple(probe.path[step:])))
        self._uplinks = record.uplinks
        self.hit = functools.cache(self._hit)

    def unseen_beside(self, router: int, goal: int, fault: Fault, t: float) -> bool:
        """One of the router's own links was cut, and no packet has shown since that its way is another.
        It has a way to each uplink, since a flow keeps its exit."""
        seen = self._seen[router, goal]
        first, last = (bisect.bisect(seen, at, key=lambda way: way[0]) for at in (fault.t, t))
        ends = {*self._uplinks} if goal == INTERNET else {goal}
        return fault.what == "cut" and router in (fault.router, fault.peer) and fault.t < t \
            and bool(ends - {router, *(path[-1] for _, path in seen[first:last])})

    def _hit(self, start: int, goal: int, fault: Fault) -> bool:
        """A fault counts as a hit unless packets went that way before and after it, and none by its place."""
        if start == goal:
            return fault.peer < 0 and fault.router == start
        seen = self._seen[start, goal]
        first, middle, last = (bisect.bisect(seen, fault.t + offset, key=lambda way: way[0])
                               for offset in (-SEEN_S, 0, SEEN_S))
        paths = {path for _, path in seen[first:last]}
        # Any router on the way may turn onto a link that is cut, before its ends have noticed.
        if fault.what == "cut":
            paths |= {path[-2:] for router in set().union(*paths) for t, path in self._lost[router, goal]
                      if fault.t < t < fault.t + SEEN_S}
        return not first < middle < last or any(lies_on(path, fault) for path in paths)
