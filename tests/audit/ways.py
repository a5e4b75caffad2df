"""Which faults hit the path between two routers, by the ways that probes were seen to go."""

import bisect
import functools
import itertools
from collections import defaultdict

from .record import INTERNET, Fault, Probe, Record

SEEN_S = 3  # on each side of a fault
KEPT_S = 10  # by a flow that is idle, with room to spare


def lies_on(path: tuple[int, ...], fault: Fault) -> bool:
    if fault.peer < 0:
        return fault.router in path
    return any({fault.router, fault.peer} == {*hop} for hop in itertools.pairwise(path))


class Ways:
    def __init__(self, record: Record) -> None:
        self._seen: dict[tuple[int, int], list[tuple[float, tuple[int, ...]]]] = defaultdict(list)
        self._lost: dict[tuple[int, int], list[tuple[float, tuple[int, ...]]]] = defaultdict(list)
        for probe in record.probes:
            # Each leg of a tour is a way to a border, and says nothing of the legs before it.
            for first, last in itertools.pairwise([*(probe.legs or [0]), len(probe.path)]):
                leg = tuple(probe.path[first:last + 1])
                ways = self._seen if probe.arrived or last < len(probe.path) else self._lost
                for step, router in enumerate(leg):
                    ways[router, probe.goal].append((probe.t, leg[step:]))
        self._uplinks = record.uplinks
        self._exits: dict[tuple[int, bool], list[Probe]] = defaultdict(list)  # a phone's probes are one flow
        for probe in record.probes:
            if probe.goal == INTERNET and probe.arrived and not probe.forbidden:
                self._exits[probe.source, probe.ipv6].append(probe)
        self.hit = functools.cache(self._hit)

    def _ends_of(self, probe: Probe) -> set[int]:
        """A flow keeps its exit, so it is the one that it had just before and after, if it had any. A tour
        may go to any border."""
        if probe.goal != INTERNET:
            return {probe.goal}
        flow = self._exits[probe.source, probe.ipv6]
        after = bisect.bisect(flow, probe.t, key=lambda each: each.t)
        known = not probe.legs and after > 0 and flow[after - 1].t > probe.t - KEPT_S
        return {each.at for each in flow[after - 1:after + 1]} if known else {*self._uplinks}

    def unseen_beside(self, probe: Probe, fault: Fault) -> bool:
        """A link of the router where it died was cut, and no packet has shown since that its way is another."""
        router = probe.path[-1]
        seen = self._seen[router, probe.goal]
        first, last = (bisect.bisect(seen, at, key=lambda way: way[0]) for at in (fault.t, probe.t))
        return fault.what == "cut" and router in (fault.router, fault.peer) and fault.t < probe.t \
            and bool(self._ends_of(probe) - {router, *(path[-1] for _, path in seen[first:last])})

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
