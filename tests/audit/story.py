"""The faults of a run, and the run itself."""

import contextlib
import random
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Callable

from rig import BUILD, KEY, Network, updating

from .chores import Chores
from .crowd import Crowd
from .delay import Delay
from .desk import Desk
from .discovery import prefix_for
from .district import District, grid
from .record import Clock, Record, public_address
from .tables import Tables
from .tracer import Tracer

RESIDENTS, VISITORS, SURFERS = 170, 24, 36  # at a load of 1
LEASE_S = 40
CALM_S = 14  # longer than any deadline, so that each is tried
HANG_S = 55  # TCP tries again after 51 s, when a connection that hangs must have been ended.
STARTING_S = 120  # on a machine whose other work holds the kernel's locks
ADMITTING_S = 10  # for an admission to reach every router


@dataclass
class Conditions:
    """What stays the same for a whole run."""

    routers: int
    load: int
    pool_bits: int  # at a load of 1
    lease_s: int
    delay_ms: int
    pongs_by_scope: bool
    mixed: bool
    nat: bool
    only_surfers: bool


class Story:
    def __init__(self, district: District, crowd: Crowd, seed: int, load: int, chores: Chores | None) -> None:
        self.chores = chores
        self.district = district
        self.crowd = crowd
        self.desk = Desk(district, seed, load)
        self.random = random.Random(seed)
        self.load = load
        self._key = KEY
        self.everyone = range(len(district.routers))

    def _wait(self, least: float, most: float) -> None:
        time.sleep(self.random.uniform(least, most))

    def _rush(self, border: int) -> None:
        sides = [self.everyone[:border], self.everyone[border:]]
        self.crowd.loop.after(0, lambda: self.crowd.rush(sides, VISITORS * self.load))

    def crash(self) -> None:
        """Three times, the router that has just sent an ACK dies. One comes back with each kind of disk.
        Other stations then want the address in that ACK."""
        for disk in self.random.sample(["kept", "old", "empty"], 3):
            self.crowd.air.granted.clear()
            self.crowd.air.granted.wait(5)
            ack = self.crowd.air.last_ack
            victim = ack.router
            self.district.kill(victim)
            if self.random.random() < 0.5:
                self.district.forget(victim)
            self.crowd.loop.after(self.random.uniform(0, 10), partial(self.crowd.covet, ack.phone))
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

    def stall(self) -> None:
        """Three routers stop for 0.8 s in every 3 s, and new phones come to them."""
        victims = self.random.sample(self.everyone, 3)
        self.crowd.loop.after(2, lambda: self.crowd.queue(victims * 2, 22))
        for victim in victims * 8:
            self.district.pause(victim)
            time.sleep(0.8)
            self.district.resume(victim)
            time.sleep(0.2)

    def crawl(self) -> None:
        """Every router runs for a sixth of the time, while visitors at both ends want the same addresses."""
        with self.district.slowed(list(self.everyone)):
            for _ in range(2):
                self._wait(1, 3)
                self._rush(10)
                self._wait(7, 9)

    def jam(self) -> None:
        """Floods fill the links from each uplink to two far routers and back. Visitors come, and a split."""
        with self.district.narrowed():
            far = [self.random.choice(side) for side in [self.everyone[12:-1], self.everyone[1:9]] * 2]
            self.crowd.loop.after(0, lambda: self.crowd.jam(far, 36))
            time.sleep(4)
            self._rush(10)
            time.sleep(10)
            self.district.cut_only(self.district.across(10))
            time.sleep(8)
            self.district.cut_only(set())
            time.sleep(15)

    def _power_cut(self, *waves: range) -> None:
        dark = [router for wave in waves for router in wave]
        self.district.kill(*dark)
        for router in dark:
            self.district.forget(router)
        for wave in waves:
            if wave is not waves[0]:
                self._wait(2, 7)
            for router in self.random.sample(wave, len(wave)):
                self.district.start(router)
                self._wait(0, 0.15)

    def blackout(self) -> None:
        self._power_cut(self.everyone)

    def dawn(self) -> None:
        """Power returns to one side first, whose disks may have older renewals than the other's."""
        border = self.random.randrange(6, 16)
        self._power_cut(*self.random.sample([self.everyone[:border], self.everyone[border:]], 2))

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
        """The split outlasts a 40 s lease, so both sides give firm ones on one address. Eight then meet."""
        self.district.cut_only(self.district.across(10))
        time.sleep(LEASE_S)
        self._rush(10)
        self._wait(4, 7)
        self.district.cut_only(self.district.across(6, 14))
        time.sleep(2 * CALM_S)
        self.district.cut_only(set())

    def rift(self) -> None:
        """One side of a split loses power, and has visitors once it is back."""
        border = self.random.choice([6, 9, 10, 12])
        self._split_at(border)
        self._power_cut(self.random.choice([self.everyone[:border], self.everyone[border:]]))
        self._wait(4, 7)
        self._rush(border)
        self._wait(6, 12)
        self.district.cut_only(set())

    def relics(self) -> None:
        """Four routers come back with old or empty disks. Then one does so with an old disk, and alone."""
        victims = self.random.sample(self.everyone, 4)
        self.district.kill(*victims)
        for victim, disk in zip(victims, ["old", "empty"] * 2):
            self._wait(0, 1)
            self.district.start(victim, disk)
        time.sleep(CALM_S)
        self.district.cut_only(self.district.across(1))
        self.district.kill(0)
        self.district.start(0, "old")
        self._wait(8, 14)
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

    def restart(self) -> None:
        """Six routers in turn are stopped cleanly and started again, as for an upgrade."""
        for victim in self.random.sample(self.everyone, 6):
            self.district.stop(victim)
            self._wait(0, 3)
            self.district.start(victim)
            self._wait(4, 6)

    def relaunch(self) -> None:
        """An uplink and three other routers in turn are stopped or killed, and are back within 6 s."""
        uplink = self.random.choice(self.district.record.uplinks)
        for victim in [uplink, *self.random.sample(self.everyone[1:-1], 3)]:
            with self.district.relaunching(victim, cleanly=self.random.random() < 0.5):
                self._wait(0, 6)
            self._wait(6, 7)

    def rekey(self) -> None:
        """The key is changed as the manual says. That is no fault, so it excuses nothing."""
        old, self._key = self._key, self.random.randbytes(32).hex()
        for keys in [(old, self._key), (self._key,)]:
            for router in self.random.sample(self.everyone, len(self.everyone)):
                self.district.set_keys(router, *keys)
                self._wait(0, 0.3)
            time.sleep(1)

    def upstream(self) -> None:
        """Each uplink in turn loses the internet, with no change of carrier."""
        for uplink in self.district.record.uplinks:
            for plugged in (False, True):
                self.district.plug(uplink, plugged)
                self._wait(3, 6)

    def ferry(self) -> None:
        """Everyone walks to three routers within 4 s. A router dies at the peak, just after phones left it."""
        terminal = self.random.sample(self.everyone, 3)
        self.crowd.loop.after(0, lambda: self.crowd.gather(terminal, 4))
        self._wait(1, 3)
        victim = self.random.choice([router for router in self.everyone if router not in terminal])
        self.district.kill(victim)
        self.district.forget(victim)
        self._wait(4, 7)
        self.district.start(victim)

    def commute(self) -> None:
        """Phones release their leases and come back, at two routers of which one keeps stalling."""
        link = self.random.choice(self.district.record.links)
        self.crowd.loop.after(0, lambda: self.crowd.commute(link, 12 * self.load, 30))
        for _ in range(15):
            self.district.pause(link[0])
            self._wait(0.2, 0.6)
            self.district.resume(link[0])
            self._wait(1.2, 2)

    def lampposts(self) -> None:
        """Four routers that are no borders lose power in turn, for up to 6 s."""
        lampposts = [router for router in self.everyone if router not in self.district.upstreams]
        for victim in self.random.sample(lampposts, 4):
            self._reboot(victim, self.random.uniform(0, 6))
            self._wait(2, 5)

    def outage(self) -> None:
        """A border loses power for 5 s, and later another for longer than a connection waits."""
        for border, seconds in zip(self.random.sample(self.district.record.uplinks, 2), [5, HANG_S]):
            self._reboot(border, seconds)
            time.sleep(HANG_S + 5 - seconds)

    def _reboot(self, router: int, dark_s: float) -> None:
        self.district.kill(router)
        self.district.forget(router)
        time.sleep(dark_s)
        self.district.start(router)

    def drought(self) -> None:
        """A provider is dead for longer than a connection waits."""
        border = self.random.choice(self.district.record.uplinks)
        self.district.plug(border, False)
        time.sleep(HANG_S)
        self.district.plug(border, True)

    def update(self) -> None:
        """A bundle that cannot start is given, and then a sound one."""
        assert self.chores
        self.chores.update(self.random.choice(self.everyone))

    def restore(self) -> None:
        """Three lampposts in turn are cut off, lose their disks, and get their backups."""
        assert self.chores
        for victim in self.random.sample(sorted({*self.everyone} - {*self.district.upstreams}), 3):
            self.chores.restore(victim)
            time.sleep(CALM_S)

    def revoke(self) -> None:
        """A lamppost is stolen, and revoked while another is off. Both then get power where they stood."""
        assert self.chores
        self.chores.revoke(*self.random.sample(self.everyone[12:19], 2))

    def tell(self, acts: list[str], only_surfers: bool) -> None:
        for router in self.everyone:
            self.district.start(router)
        time.sleep(5)
        if self.district.record.nat:
            for daemon in (router.daemon for router in self.district.routers):
                daemon.wait_for_output("\nready\n", STARTING_S)
            self.desk.admit_ahead()
            time.sleep(ADMITTING_S)
            self.crowd.loop.after(0, lambda: self.crowd.bring_surfers(SURFERS * self.load, only_surfers))
        if not only_surfers:
            self.crowd.loop.after(0, lambda: self.crowd.populate(RESIDENTS * self.load))
        time.sleep(6)
        self.district.back_up()
        for act in acts:
            self.district.record.acts.append((self.district.now(), act))
            ACTS[act](self)
            time.sleep(CALM_S)
            if self.district.record.nat:
                self.desk.read_lists()
        self.district.note_crashes()


ACTS: dict[str, Callable[[Story], None]] = {
    act.__name__: act
    for act in [Story.crash, Story.pause, Story.blackout, Story.flap, Story.split, Story.clash, Story.mayhem,
                Story.gale, Story.dawn, Story.restart, Story.rekey, Story.upstream, Story.ferry, Story.stall,
                Story.crawl, Story.jam, Story.rift, Story.relics, Story.relaunch, Story.commute,
                Story.lampposts, Story.outage, Story.drought, Story.update, Story.restore, Story.revoke]}
FOR_NAT = ["lampposts", "outage", "drought"]  # A run without NAT has these only if they are named.
CHORES = ["update", "restore", "revoke"]  # So has any run, which then has an operator's key.


def perform(folder: Path, given: Conditions, seed: int, acts: list[str], **settings: object) -> Record:
    routers, load = given.routers, given.load
    pool = f"100.64.0.0/{given.pool_bits + 1 - load.bit_length()}"
    record = Record(routers, grid(routers), given.lease_s, pool, uplinks=[0, routers - 1], nat=given.nat)
    if given.nat:
        record.uplinks.append(routers // 2)
        settings["portal_page"] = "http://10.99.0.1/"
    desk = updating.Desk(folder / "desk") if set(acts) & set(CHORES) else None
    settings["operator_key"] = desk and desk.key
    network, now = Network(folder), Clock()
    with contextlib.closing(network), contextlib.ExitStack() as helpers:
        district = District(network, record, now, seed, "jam" in acts, given.delay_ms > 0, pool=pool,
                            ipv6=prefix_for(pool), lease_s=given.lease_s, log_movements=True, **settings)
        if given.nat:
            for number, upstream in district.upstreams.items():
                upstream.translate(public_address(number))
        if given.mixed:
            for router in random.Random(seed).sample(district.routers, routers // 2):
                router.program = [BUILD / "tests/next_release/tidemeshd"]
        tracer = helpers.enter_context(contextlib.closing(Tracer(district.routers, now)))
        delay = Delay(network.air, district.ports, given.delay_ms / 1000) if given.delay_ms else None
        if delay:
            helpers.callback(delay.close)
        crowd = Crowd(network, district, seed, surfing=given.nat)
        crowd.air.pongs_by_scope = given.pongs_by_scope
        tables = Tables(district)
        with ThreadPoolExecutor(routers + 2) as threads:
            story = Story(district, crowd, seed, load, Chores(district, desk) if desk else None)
            told = threads.submit(story.tell, acts, given.only_surfers)
            readers = [threads.submit(tables.follow, router, lambda: not told.done())
                       for router in range(routers)]
            if given.nat:
                readers.append(threads.submit(story.desk.work, lambda: not told.done()))
            crowd.run_while(lambda: not told.done())
            for task in [told, *readers]:
                task.result()
        district.finish()
        tracer.finish(record)
        record.lag_s = max(record.lag_s, delay.finish() if delay else 0)
    record.tables = tables.parse()
    return record
