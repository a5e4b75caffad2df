"""What follows from the faults alone: the fragments, and who must know of an ACK by when."""

import bisect
import functools
import math
from dataclasses import dataclass

from .record import Fault, Record, Sight

KNOWN_S, MERGE_S, CATCH_UP_S = 5, 10, 5
NOTICE_S = 0.5  # for the ends of a link to give it up
ENDS = ("kill", "stop")
UPSTREAM = ("unplug", "plug")


@dataclass
class Epoch:
    """From one fault to the next."""

    fault: Fault
    neighbours: list[set[int]]
    fragment: list[frozenset[int]]  # of each router; empty if it is dead or paused
    woke: list[float]  # when each router last started or resumed
    shaken: list[float]  # when a fault last came in each router's fragment
    merged: list[float]  # when that fragment last grew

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


class Truth:
    def __init__(self, record: Record) -> None:
        routers = range(record.routers)
        never = [-math.inf] * record.routers
        self.epochs = [Epoch(Fault(-math.inf, "", 0), [set() for _ in routers], [frozenset() for _ in routers],
                             never, never, never)]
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
            last, fragment = self.epochs[-1], _fragments(neighbours, awake)
            self.epochs.append(Epoch(
                fault, neighbours, fragment,
                [fault.t if fragment[r] and not last.fragment[r] else last.woke[r] for r in routers],
                [fault.t if ends & fragment[r] or ends & last.fragment[r] else last.shaken[r] for r in routers],
                [fault.t if len(fragment[r]) > len(last.fragment[r]) else last.merged[r] for r in routers]))
        self._times = [epoch.t for epoch in self.epochs]
        self.joined = functools.cache(self._joined)
        self.duties = functools.cache(self._duties)

    def index(self, t: float) -> int:
        return bisect.bisect_right(self._times, t) - 1

    def at(self, t: float) -> Epoch:
        return self.epochs[self.index(t)]

    def during(self, start: float, end: float) -> list[Epoch]:
        return self.epochs[self.index(start):self.index(end) + 1]

    def healthy(self, router: int, start: float, end: float) -> bool:
        return all(epoch.fragment[router] and epoch.woke[router] + CATCH_UP_S <= start
                   for epoch in self.during(start, end))

    def went_dark(self, start: float, end: float) -> bool:
        """Every router was down at once. None has a clock, so none knows what is left of an earlier lease."""
        return any(not any(epoch.fragment) for epoch in self.during(start, end))

    def _joined(self, a: int, b: int, index: int) -> float:
        """From when two routers are past the allowance for their latest meeting."""
        if b not in self.epochs[index].fragment[a]:
            return math.inf
        while b in self.epochs[index - 1].fragment[a]:
            index -= 1
        fault = self.epochs[index].fault
        own_start = fault.what != "mend" and fault.router in (a, b)
        return fault.t + (CATCH_UP_S if own_start else MERGE_S)

    def _duties(self, ack: Sight) -> list[dict[int, float]]:
        """For each epoch from the ACK's on: the routers that must hold the lease, and from when."""
        first = self.at(ack.t)
        due = {router: ack.t + KNOWN_S for router in first.fragment[ack.router]} | {ack.router: ack.t}
        # One of the neighbours has it on its disk, but nobody outside can tell which.
        witnesses = first.neighbours[ack.router]
        proven = any(near in self.at(ack.t - CATCH_UP_S).neighbours[ack.router] for near in witnesses)
        disks = [{ack.router}, witnesses] if proven else [{ack.router}]
        if ack.saw != "ack":
            disks = []  # The router shows that it knows of it, but another may have saved it, or none.
        duties = [due if first.fragment[ack.router] else {}]
        for epoch in self.during(ack.t, ack.t + ack.lease_s)[1:]:
            fault = epoch.fault
            if fault.disk != "kept":
                disks = [disk for disk in disks if fault.router not in disk]
            due = {router: t for router, t in due.items() if fault.what not in ENDS or fault.router != router}
            knowing = {router: t for router, t in due.items() if t <= epoch.t}
            informed = {fragment for fragment in set(epoch.fragment)
                        if not fragment.isdisjoint(knowing) or any(disk <= fragment for disk in disks)}
            due = {router: self._deadline(epoch, router, due) for fragment in informed for router in fragment}
            due |= knowing
            duties.append(due)
        return duties

    @staticmethod
    def _deadline(epoch: Epoch, router: int, due: dict[int, float]) -> float:
        if router in due:
            return max(due[router], epoch.shaken[router] + KNOWN_S)
        # A starting router has less time if its neighbours had the lease to give it.
        fetches = epoch.woke[router] == epoch.t and any(
            due.get(near, math.inf) <= epoch.t for near in epoch.neighbours[router])
        return epoch.t + (CATCH_UP_S if fetches else MERGE_S)

    def largest_meeting(self, a: Sight, b: Sight, until: float) -> int:
        """The size of the largest fragment that can have heard of both ACKs."""
        # News still crosses a link that has just been cut one way.
        heard = [{ack.router, *self.at(ack.t - NOTICE_S).fragment[ack.router]} for ack in (a, b)]
        largest = 0
        for index in range(self.index(min(a.t, b.t)), self.index(until) + 1):
            fragment = self.epochs[index].fragment
            for ack, routers in zip((a, b), heard):
                if index >= self.index(ack.t):
                    routers.update(*(fragment[router] for router in routers))
            if index >= self.index(max(a.t, b.t)):
                largest = max([largest, *(len(fragment[router]) for router in heard[0] & heard[1])])
        return largest

    def must_know(self, router: int, ack: Sight, t: float) -> bool:
        if not ack.t <= t < ack.t + ack.lease_s:
            return False
        due = self.duties(ack)[self.index(t) - self.index(ack.t)]
        return due.get(router, math.inf) <= t and self.healthy(router, t, t)
