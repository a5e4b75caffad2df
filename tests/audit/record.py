"""Everything that a run did and saw. The checks read nothing else."""

import json
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple


class Sight(NamedTuple):
    """As in the lab's history, plus `asked` (a DISCOVER or REQUEST) and `unheard` (an ACK that came late)."""

    t: float
    phone: int
    saw: str
    router: int = -1
    address: str = ""
    lease_s: int = 0
    asked_t: float = 0


class Fault(NamedTuple):
    t: float
    what: str  # start, kill, pause, resume, cut or mend
    router: int
    peer: int = -1  # the link's other end
    disk: str = "kept"  # at a start; or old, or empty


class Probe(NamedTuple):
    t: float
    source: int
    target: int
    arrived: bool


class Loop(NamedTuple):
    """A packet for this address ran out of hops."""

    t: float
    router: int
    address: str


class Lease(NamedTuple):
    address: str
    phone: int
    state: str
    holder: bool
    remaining_s: float
    here: bool


class Conflict(NamedTuple):
    address: str
    winner: int
    loser: int


class Table(NamedTuple):
    """What tidemeshctl said, at some time from `t` to `until`."""

    t: float
    until: float
    router: int
    leases: list[Lease]
    conflicts: list[Conflict]


@dataclass
class Record:
    routers: int
    links: list[tuple[int, int]]
    lease_s: int
    pool_size: int
    end: float = 0
    lag_s: float = 0  # the longest that the phones were kept waiting by this machine
    crashes: list[str] = field(default_factory=list)
    sights: list[Sight] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    probes: list[Probe] = field(default_factory=list)
    loops: list[Loop] = field(default_factory=list)
    tables: list[Table] = field(default_factory=list)

    def save(self, path: Path) -> None:
        path.write_text(json.dumps(vars(self)))

    @staticmethod
    def load(path: Path) -> "Record":
        saved = json.loads(path.read_text())
        for key, kind in [("sights", Sight), ("faults", Fault), ("probes", Probe), ("loops", Loop)]:
            saved[key] = [kind(*row) for row in saved[key]]
        saved["links"] = [tuple(link) for link in saved["links"]]
        saved["tables"] = [Table(t, until, router, [Lease(*row) for row in leases],
                                 [Conflict(*row) for row in conflicts])
                           for t, until, router, leases, conflicts in saved["tables"]]
        return Record(**saved)


class Clock:
    def __init__(self) -> None:
        self._origin = time.monotonic()

    def __call__(self) -> float:
        return round(time.monotonic() - self._origin, 4)
