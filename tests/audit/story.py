"""The faults of a run, and the run itself."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Callable

from rig import Network

from .district import District, grid
from .phones import Crowd
from .record import Clock, Record

POOL, POOL_SIZE = "100.64.0.0/24", 253
RESIDENTS = 170
LEASE_S = 40
CALM_S = 14  # longer than any deadline, so that each is tried


class Story:
    def __init__(self, district: District, crowd: Crowd, seed: int) -> None:
        self.district = district
        self.crowd = crowd
        self.random = random.Random(seed)
        self.everyone = range(len(district.routers))

    def _wait(self, least: float, most: float) -> None:
        time.sleep(self.random.uniform(least, most))

    def _rush(self, border: int) -> None:
        self.crowd.after(0, lambda: self.crowd.rush([self.everyone[:border], self.everyone[border:]], 24))

    def crash(self) -> None:
        """Three times, the router that has just sent an ACK dies. One comes back with each kind of disk."""
        for disk in self.random.sample(["kept", "old", "empty"], 3):
            self.crowd.granted.clear()
            self.crowd.granted.wait(5)
            victim = self.crowd.last_granter
            self.district.kill(victim)
            if self.random.random() < 0.5:
                self.district.forget(victim)
            self._wait(0, 7)
            self.district.start(victim, disk)
            self._wait(0, 3)

    def pause(self) -> None:
        victims = self.random.sample(self.everyone, 3)
        for victim in victims:
            self.district.pause(victim)
        for victim in victims:
            self._wait(0.3, 5)
            self.district.resume(victim)

    def blackout(self) -> None:
        self.district.kill(*self.everyone)
        for router in self.everyone:
            self.district.forget(router)
        for router in self.random.sample(self.everyone, len(self.everyone)):
            self.district.start(router)
            self._wait(0, 0.15)

    def flap(self) -> None:
        for _ in range(6):
            self.district.cut_only(set(self.random.sample(self.district.record.links, 3)))
            self._wait(0.2, 3)
        self.district.cut_only(set())

    def _split_at(self, border: int) -> None:
        self.district.cut_only(self.district.across(border))
        self._wait(0, 4)
        self._rush(border)
        self._wait(6, 16)

    def split(self) -> None:
        """Leaves fewer than ten on one side. One link heals first."""
        border = self.random.choice([1, 4, 6, 9])
        self._split_at(border)
        self.district.cut_only(set(sorted(self.district.across(border))[1:]))
        self._wait(0, 5)
        self.district.cut_only(set())

    def clash(self) -> None:
        """Both sides can grant firm leases, which then meet in a fragment of eight."""
        self._split_at(10)
        self.district.cut_only(self.district.across(6, 14))
        time.sleep(CALM_S)
        self.district.cut_only(set())

    def mayhem(self) -> None:
        """Routers crash while the district is split."""
        self._split_at(self.random.choice([6, 10, 12]))
        self.crash()
        self.district.cut_only(set())

    def gale(self) -> None:
        """Faults of every kind overlap."""
        district = self.district
        undo: list[Callable[[], None]] = []
        for _ in range(14):
            victim, draw = self.random.choice(sorted(district.answering)), self.random.random()
            if draw < 0.3:
                district.kill(victim)
                undo.append(partial(district.start, victim, self.random.choice(["kept", "old", "empty"])))
            elif draw < 0.5:
                district.pause(victim)
                undo.append(partial(district.resume, victim))
            else:
                district.cut_only(district.across(*self.random.sample(self.everyone, self.random.randrange(3))))
            if len(undo) > self.random.randrange(3):
                undo.pop(0)()
            self._wait(0, 3.5)
        for action in undo:
            action()
        district.cut_only(set())

    def tell(self, acts: list[str]) -> None:
        for router in self.everyone:
            self.district.start(router)
        time.sleep(5)
        self.crowd.after(0, lambda: self.crowd.populate(RESIDENTS))
        time.sleep(6)
        self.district.back_up()
        for act in acts:
            ACTS[act](self)
            time.sleep(CALM_S)
        self.district.note_crashes()


ACTS: dict[str, Callable[[Story], None]] = {
    act.__name__: act
    for act in [Story.crash, Story.pause, Story.blackout, Story.flap, Story.split, Story.clash, Story.mayhem,
                Story.gale]}


def perform(folder: Path, routers: int, routes: str, seed: int, acts: list[str]) -> Record:
    record = Record(routers, grid(routers), LEASE_S, POOL_SIZE)
    network, now = Network(folder), Clock()
    try:
        district = District(network, record, now, seed, pool=POOL, routes=routes, lease_s=LEASE_S,
                            log_movements=True)
        crowd = Crowd(record, now, district.radios, POOL, seed)
        district.watch_loops(crowd)
        with ThreadPoolExecutor() as threads:
            told = threads.submit(Story(district, crowd, seed).tell, acts)

            def keep_asking() -> None:
                while not told.done():
                    for router in range(routers):
                        time.sleep(0.03)
                        if router in district.answering:
                            district.read_table(router)

            asking = threads.submit(keep_asking)
            crowd.run_while(lambda: not told.done())
            record.end = now()
            told.result()
            asking.result()
    finally:
        network.close()
    return record
