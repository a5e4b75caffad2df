"""Everything that a run did and saw. The checks read nothing else."""

import ipaddress
import json
import math
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

INTERNET = -2  # in place of a phone, or of its router


def public_address(border: int) -> str:
    return f"192.0.2.{100 + border}"


class Sight(NamedTuple):
    """As in the lab's history. `saw` may also be `asked` (for a lease), `declined`, `unheard` (an answer that
    came late), `advertised` (an IPv6-only phone's ACK) or `unused` (a dual-stack phone's second prefix)."""

    t: float
    phone: int
    saw: str
    router: int = -1
    address: str = ""
    lease_s: int = 0
    asked_t: float = 0
    afresh: bool = False  # whether that exchange began with DISCOVER
    named: str = ""  # the address that the phone brought to that exchange
    bound: bool = True  # whether it was using the address; after a reconnection it waits for the ACK


class Fault(NamedTuple):
    t: float
    what: str  # start, kill, stop, pause, resume, cut, mend, forget; or an uplink's unplug or plug
    router: int
    peer: int = -1  # the link's other end
    disk: str = "kept"  # at a start; or old, or empty
    ordered: bool = True  # or else the machine held the daemon up
    took_s: float = 0  # to change a link, which is dated as its cut begins and as its mending ends


class Probe(NamedTuple):
    t: float
    source: int
    target: int
    start: int  # the routers at which those two stood
    goal: int
    at: int = -1  # the router that handed it to the target's MAC address, or to its upstream
    path: tuple[int, ...] = ()  # the routers that it was sent to
    ipv6: bool = False
    forbidden: str = ""  # why the guards must drop it
    alias: str = ""  # the address that it came from, if the sender has no lease on that
    leaked: int = -1  # the uplink that sent it to the internet, though it was for a phone
    taker: int = -1  # another station that was handed it
    taken_at: int = -1
    legs: tuple[int, ...] = ()  # of a tour: the places in its path from which it set out for a border

    @property
    def arrived(self) -> bool:
        return self.at >= 0 and self.goal in (self.at, INTERNET)


class Advert(NamedTuple):
    """One prefix of a router advertisement."""

    t: float
    phone: int
    router: int
    address: str  # the pool address that goes with the prefix
    valid_s: int
    preferred_s: int
    form: str  # the fields that never change


class Arp(NamedTuple):
    """An answer, which gave this MAC address for `address`."""

    t: float
    phone: int
    router: int
    address: str
    mac: str


class Terms(NamedTuple):
    """What an ACK said besides the address."""

    lease_s: int
    renew_s: int
    rebind_s: int
    mask: str
    gateway: str
    server: str


class Spell(NamedTuple):
    """A time for which a router had a phone's MAC address, though the phone was elsewhere."""

    t: float
    until: float
    phone: int
    router: int


class Relaunch(NamedTuple):
    """A daemon ended, and the next was started in time for a graceful restart."""

    t: float
    until: float
    router: int


class Call(NamedTuple):
    """A TCP connection to the internet, which the phone kept for as long as its address."""

    t: float
    until: float
    phone: int
    echoes: list[float]
    error: str = ""


class Packet(NamedTuple):
    """One of a flow, on its way between the phone's router and a border."""

    t: float
    start: int  # the router at which it came in
    closes: bool = False  # a FIN or a reset
    at: int = -1  # the router that handed it to its provider, or to the phone
    source: str = ""  # the address and port with which it left a border
    taker: int = -1  # as for a probe
    taken_at: int = -1

    @property
    def lost(self) -> bool:
        return self.at < 0 and not self.closes


@dataclass
class Flow:
    """A connection or call through a border's NAT."""

    t: float
    phone: int
    address: str
    habit: str
    tcp: bool
    until: float = 0
    ending: str = ""  # done, if the phone chose to; or else corrupt, refused, or its socket's error
    up: list[Packet] = field(default_factory=list)
    down: list[Packet] = field(default_factory=list)


class Order(NamedTuple):
    """One that was not confirmed may be in force or not."""

    t: float
    until: float
    router: int
    command: str  # ban, unban, admit or unadmit
    phone: int
    confirmed: bool = True


class Listing(NamedTuple):
    t: float
    until: float
    router: int
    command: str  # bans or admissions
    phones: list[int]


class Inspection(NamedTuple):
    t: float
    router: int
    after: str  # bad update, good update, backup, restore or revoke
    new_program: bool
    new_settings: bool
    reach: int  # in routers, itself included
    leases: dict[str, float]  # with their ends. For a backup, only those of its own phones.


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
    place: int  # the router at which the table puts the address, or -1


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
    clones: list[int] = []


class Logged(NamedTuple):
    """Whole lines that a daemon had just written."""

    t: float
    router: int
    text: str


@dataclass
class Record:
    routers: int
    links: list[tuple[int, int]]
    lease_s: int
    pool: str
    end: float = 0
    lag_s: float = 0  # the longest that the phones were kept waiting by this machine
    starts_held_s: list[float] = field(default_factory=list)  # by this machine. Each is dated that much later.
    backed_up: float = math.inf  # when the old disks were copied
    uplinks: list[int] = field(default_factory=list)
    hardware: list[int] = field(default_factory=list)  # the part of each router's id that gives its seat
    kinds: list[str] = field(default_factory=list)  # of each phone
    logs: list[Logged] = field(default_factory=list)
    crashes: list[str] = field(default_factory=list)
    sights: list[Sight] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    probes: list[Probe] = field(default_factory=list)
    loops: list[Loop] = field(default_factory=list)
    tables: list[Table] = field(default_factory=list)
    adverts: list[Advert] = field(default_factory=list)
    arps: list[Arp] = field(default_factory=list)
    terms: list[Terms] = field(default_factory=list)  # each only once
    twins: list[Spell] = field(default_factory=list)  # on a second phone
    calls: list[Call] = field(default_factory=list)
    jams: list[tuple[float, float]] = field(default_factory=list)  # from and until when links were full
    crawls: list[tuple[float, float]] = field(default_factory=list)  # likewise, when routers were slowed
    acts: list[tuple[float, str]] = field(default_factory=list)  # each with its start
    relaunches: list[Relaunch] = field(default_factory=list)
    nat: bool = False  # The borders translate, and there is a portal.
    flows: list[Flow] = field(default_factory=list)
    orders: list[Order] = field(default_factory=list)
    listings: list[Listing] = field(default_factory=list)
    inspections: list[Inspection] = field(default_factory=list)
    turns: list[Relaunch] = field(default_factory=list)  # the restarts that daemons asked for
    revoked: list[int] = field(default_factory=list)

    @property
    def pool_size(self) -> int:
        return ipaddress.ip_network(self.pool).num_addresses - 3

    def save(self, path: Path) -> None:
        path.write_text(json.dumps(self, default=vars))

    @staticmethod
    def load(path: Path) -> "Record":
        saved = json.loads(path.read_text())
        for key, kind in [("sights", Sight), ("faults", Fault), ("probes", Probe), ("loops", Loop),
                          ("adverts", Advert), ("arps", Arp), ("terms", Terms), ("twins", Spell),
                          ("calls", Call), ("logs", Logged), ("relaunches", Relaunch),
                          ("orders", Order), ("listings", Listing), ("inspections", Inspection),
                          ("turns", Relaunch)]:
            saved[key] = [kind(*row) for row in saved.get(key, [])]
        saved["links"] = [tuple(link) for link in saved["links"]]
        saved["tables"] = [Table(t, until, router, [Lease(*row) for row in leases],
                                 [Conflict(*row) for row in conflicts], clones)
                           for t, until, router, leases, conflicts, clones in saved["tables"]]
        saved["flows"] = [Flow(**flow | {way: [Packet(*row) for row in flow[way]] for way in ("up", "down")})
                          for flow in saved.get("flows", [])]
        return Record(**saved)


class Clock:
    def __init__(self) -> None:
        self._origin = time.monotonic()

    def __call__(self) -> float:
        return round(time.monotonic() - self._origin, 4)
