"""A busy machine can hold a daemon up until its neighbours give it up. That counts as a pause."""

import contextlib
from dataclasses import dataclass
from pathlib import Path

from .record import Fault

STALL_S = 0.2  # Neighbours begin to doubt it at 220 ms.


def progress(pid: int) -> str | None:
    """Its CPU time if it waits for a core or a kernel lock. A daemon that sleeps or spins is not excused."""
    with contextlib.suppress(OSError):
        if Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] in "RD":
            return Path(f"/proc/{pid}/schedstat").read_text().split()[0]
    return None


@dataclass
class Wait:
    cpu: str
    since: float
    until: float


class Stalls:
    def __init__(self) -> None:
        self.faults: list[Fault] = []
        self._waits: dict[int, Wait] = {}

    def look(self, t: float, running: dict[int, str | None]) -> None:
        """Takes the progress of each router that should be running."""
        for router, wait in list(self._waits.items()):
            if running.get(router) == wait.cpu:
                wait.until = t
                continue
            del self._waits[router]
            if wait.until - wait.since >= STALL_S:
                self.faults.append(Fault(wait.since, "pause", router, ordered=False))
                if router in running:
                    self.faults.append(Fault(t, "resume", router, ordered=False))
        for router, cpu in running.items():
            if cpu:
                self._waits.setdefault(router, Wait(cpu, t, t))
