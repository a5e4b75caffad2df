"""What follows from the faults alone: the fragments, and who must know of an ACK by when."""

import bisect
import functools
import math
from dataclasses import dataclass, replace

from .record import Fault, Record, Sight

KNOWN_S, MERGE_S, CATCH_UP_S = 5, 10, 5
SHORT_PAUSE_S, RESUME_S = 5, 1  # A pause under 5 s earns 1 s.
NOTICE_S = 0.5  # for a fault that has been noted to take effect
UNNOTICED_S = 0.7  # An idle link is given up after 0.6 s.
ENDS = ("kill", "stop")
UPSTREAM = ("unplug", "plug")


@dataclass
class Epoch:
    """From one fault to the next."""

    fault: Fault
    neighbours: list[set[int]]
    fragment: list[frozenset[int]]  # of each router; empty if it is dead or paused
    woke: list[float]  # when each router last started or resumed
    ready: list[float]  # from when it is held to the promises again
    shaken: list[float]  # when a fault last came in each router's fragment
    merged: list[float]  # when it last gained routers that had been running

    @property
    def t(self) -> float:
        return self.fault.t


def _fragments(neighbours: list[set[int]], awake: set[int]) -> list[frozenset[int]]:
    fragment: list[frozenset[int]] = [frozenset()] * len(neighbours)
    for router in awake:
        if not fragment[router]:
            found, edge = {router}, {router}
            while edge := set().union(*(neighbours[near] for near in edge)) - found:
                found |= edge
            members = frozenset(found)
            for member in members:
                fragment[member] = members
    return fragment


def _short_pauses(faults: list[Fault]) -> dict[Fault, Fault]:
    """Each resume that ends a short pause, with that pause."""
    last: dict[int, Fault] = {}
    found = {}
    for fault in (fault for fault in faults if fault.what in ("pause", "resume")):
        if fault.what == "pause":
            last[fault.router] = fault
        elif fault.router in last and fault.t - last[fault.router].t < SHORT_PAUSE_S:
            found[fault] = last[fault.router]
    return found


def with_links_at_their_longest(record: Record) -> Record:
    """A record dates each link as up for as short a time as it may have been. This is the other extreme."""
    faults = [fault._replace(t=fault.t + (fault.took_s if fault.what == "cut" else -fault.took_s))
              for fault in record.faults]
    faults.sort(key=lambda fault: fault.t)
    return replace(record, faults=faults)


class Truth:
    def __init__(self, record: Record) -> None:
        routers = range(record.routers)
        never = [-math.inf] * record.routers
        self.epochs = [Epoch(Fault(-math.inf, "", 0), [set() for _ in routers], [frozenset() for _ in routers],
                             never, never, never, never)]
        self._short = _short_pauses(record.faults)
        self._brief = {*self._short.values()}
        awake: set[int] = set()
        links = {frozenset(link) for link in record.links}
        for fault in (fault for fault in record.faults if fault.what not in (*UPSTREAM, "forget")):
            ends = frozenset([fault.router, fault.peer])
            if fault.what in ("cut", "mend"):
                links = links - {ends} if fault.what == "cut" else links | {ends}
            else:
                awake = awake - ends if fault.what in (*ENDS, "pause") else awake | {fault.router}
            neighbours: list[set[int]] = [set() for _ in routers]
            for a, b in (link for link in links if link <= awake):
                neighbours[a].add(b)
                neighbours[b].add(a)
            self.epochs.append(self._after(fault, neighbours, _fragments(neighbours, awake)))
        self._times = [epoch.t for epoch in self.epochs]
        self.joined = functools.cache(self._joined)
        self.duties = functools.cache(self._duties)
        self.death = functools.cache(self._death)
        self._hops = functools.cache(self._count_hops)

    def _after(self, fault: Fault, neighbours: list[set[int]], fragment: list[frozenset[int]]) -> Epoch:
        last, ends, t = self.epochs[-1], {fault.router, fault.peer}, fault.t
        epoch = Epoch(fault, neighbours, fragment, [*last.woke], [*last.ready], [*last.shaken], [*last.merged])
        for router, (now, before) in enumerate(zip(fragment, last.fragment)):
            if now and not before:
                epoch.woke[router] = t
                epoch.ready[router] = max(last.ready[router],
                                          t + (RESUME_S if fault in self._short else CATCH_UP_S))
            if ends & (now | before):
                epoch.shaken[router] = t
            if len({last.fragment[member] for member in now} - {frozenset()}) > 1:
                epoch.merged[router] = t
        return epoch

    def index(self, t: float) -> int:
        return bisect.bisect_right(self._times, t) - 1

    def at(self, t: float) -> Epoch:
        return self.epochs[self.index(t)]

    def during(self, start: float, end: float) -> list[Epoch]:
        return self.epochs[self.index(start):self.index(end) + 1]

    def healthy(self, router: int, start: float, end: float) -> bool:
        return all(epoch.fragment[router] and epoch.ready[router] <= start for epoch in self.during(start, end))

    def healthy_s(self, router: int, start: float, end: float) -> float:
        epochs = self.during(start, end)
        return sum(max(0, until - max(start, epoch.t, epoch.ready[router]))
                   for epoch, until in zip(epochs, [*(epoch.t for epoch in epochs[1:]), end])
                   if epoch.fragment[router])

    def _death(self, router: int, after: float) -> float:
        return next((epoch.t for epoch in self.during(after, math.inf)[1:]
                     if epoch.fault.what in ENDS and epoch.fault.router == router), math.inf)

    def whole(self, start: float, end: float) -> bool:
        """Every router was in reach of every other, and past its allowance."""
        return all(len(epoch.fragment[0]) == len(epoch.fragment) and max(epoch.ready) <= start
                   and epoch.merged[0] + MERGE_S <= start for epoch in self.during(start, end))

    def overheard(self, router: int, t: float) -> float:
        """When a merge last came just beyond a new cut, which lets news through one way until it is noticed."""
        return max((epoch.t for epoch in self.during(t - MERGE_S, t) if epoch.fault.what == "mend" and any(
            epoch.merged[other] == epoch.t for other in self.at(epoch.t - UNNOTICED_S).fragment[router])),
            default=-math.inf)

    def met(self, a: int, b: int, start: float, end: float) -> float:
        """When two routers were first in one fragment during that time."""
        return next((max(start, epoch.t) for epoch in self.during(start, end) if b in epoch.fragment[a]),
                    math.inf)

    def _joined(self, a: int, b: int, index: int) -> float:
        """From when two routers are past the allowance for their latest meeting."""
        if b not in self.epochs[index].fragment[a]:
            return math.inf
        while b in self.epochs[index - 1].fragment[a]:
            index -= 1
        fault = self.epochs[index].fault
        if fault.what == "mend" or fault.router not in (a, b):
            return fault.t + MERGE_S
        if fault not in self._short:
            return fault.t + CATCH_UP_S
        before = self.joined(a, b, bisect.bisect_left(self._times, self._short[fault].t) - 1)
        return max(fault.t + RESUME_S, min(before, fault.t + MERGE_S))

    def _duties(self, ack: Sight) -> list[dict[int, float]]:
        """For each epoch from the ACK's on: the routers that must hold the lease, and from when."""
        first = self.at(ack.t)
        due = {router: ack.t + KNOWN_S for router in first.fragment[ack.router]} | {ack.router: ack.t}
        # One of the neighbours has it on its disk, but nobody outside can tell which.
        witnesses = first.neighbours[ack.router]
        proven = any(near in self.at(ack.t - CATCH_UP_S).neighbours[ack.router] for near in witnesses)
        disks = [{ack.router}, witnesses] if proven else [{ack.router}]
        if ack.saw == "order":
            disks = [{ack.router}]
        elif ack.saw != "ack":
            disks = []  # The router shows that it knows of it, but another may have saved it, or none.
        duties = [due if first.fragment[ack.router] else {}]
        for index in range(self.index(ack.t) + 1, self.index(ack.t + ack.lease_s) + 1):
            epoch = self.epochs[index]
            fault = epoch.fault
            if fault.disk != "kept":
                disks = [disk for disk in disks if fault.router not in disk]
            due = {router: t for router, t in due.items() if fault.what not in ENDS or fault.router != router}
            knowing = {router: t for router, t in due.items() if t <= epoch.t}
            informed = {fragment for fragment in set(epoch.fragment)
                        if not fragment.isdisjoint(knowing) or any(disk <= fragment for disk in disks)}
            due = {router: self._deadline(index, ack.router, router, due)
                   for fragment in informed for router in fragment - knowing.keys()} | knowing
            duties.append(due)
        return duties

    def _deadline(self, index: int, granter: int, router: int, due: dict[int, float]) -> float:
        epoch = self.epochs[index]
        if router in due:
            return max(due[router], epoch.t + KNOWN_S) if self._hit(index, granter, router) else due[router]
        if epoch.woke[router] != epoch.t:
            return epoch.t + MERGE_S
        # A router that wakes has less time if its neighbours have the lease to give it.
        given = min((due.get(near, math.inf) for near in epoch.neighbours[router]), default=math.inf)
        return min(epoch.t + MERGE_S, max(epoch.ready[router], given))

    def _hit(self, index: int, granter: int, router: int) -> bool:
        """The fault took away a link or a router on a shortest path from the granter, if that is in reach."""
        fault = self.epochs[index].fault
        there, back = self._hops(index - 1, granter), self._hops(index - 1, router)
        ends = {fault.router, fault.peer} - {-1}
        if fault.what not in (*ENDS, "pause", "cut") or fault in self._brief or not ends <= back.keys():
            return False
        return router not in there or all(there[end] + back[end] == there[router] for end in ends)

    def _count_hops(self, index: int, start: int) -> dict[int, int]:
        hops, queue = {start: 0}, [start]
        for router in queue:
            for near in self.epochs[index].neighbours[router] - hops.keys():
                hops[near] = hops[router] + 1
                queue.append(near)
        return hops

    def must_know(self, router: int, ack: Sight, t: float) -> bool:
        if not ack.t <= t < ack.t + ack.lease_s:
            return False
        index = self.index(t)
        epoch, due = self.epochs[index], self.duties(ack)[index - self.index(ack.t)]
        return due.get(router, math.inf) <= t and epoch.ready[router] <= t and bool(epoch.fragment[router])

    def one_fragment(self, first: Sight, second: Sight) -> bool:
        """The second router was never cut off from the first one's lease, even if it had no time to hear."""
        a, b = first.router, second.router
        return second.t < first.t + first.lease_s and not any(
            epoch.fragment[a] and epoch.fragment[b] and b not in epoch.fragment[a]
            for epoch in self.during(first.t - MERGE_S, second.t + NOTICE_S)) and all(
            b in due or not epoch.fragment[b]
            for epoch, due in zip(self.during(first.t, second.t), self.duties(first)))
