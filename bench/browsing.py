#!/usr/bin/python3 -B
"""Busy phones walk through a district with three providers, while its parts fail and return. Run it as root.

It fails if a connection is RESET or has HUNG, or a UDP flow has MOVED to another public address. Some of
those are known issues or limits (journal/browsing-phones.md)."""

import argparse
import asyncio
import math
import random
import sys
import tempfile
import threading
import time
from pathlib import Path
from typing import Callable

sys.path.insert(0, str(Path(__file__).parents[1] / "tests/system"))

from browsing_traffic import Traffic  # noqa: E402
from rig import Network, Phone, Router  # noqa: E402
from rig.border import POOL6, SERVER, SERVER6, add_border, add_internet  # noqa: E402
from rig.network import Link  # noqa: E402

PROVIDERS_KBPS = [20_000, 1000, 20_000]
LINK_KBPS = 4000
LOSS = 0.002
FAULTS = ["restart", "pause", "cut_border", "provider", "dead_lamp", "split"]


class District:
    """Two rows of five lampposts. The borders are at the ends and in the middle, and the last has IPv6."""

    def __init__(self, net: Network, phones: int, seed: int) -> None:
        self.net, self.server, self.dice = net, add_internet(net), random.Random(seed)
        self.borders = [add_border(net, self.server, f"b{n}", 11 + n, ipv6=POOL6) for n in range(3)]
        self.lamps = [net.router(f"r{n}", ipv6=POOL6) for n in range(10)]
        self.routers = self.borders + self.lamps
        self.column = {router.name: n // 2 for n, router in enumerate(self.lamps)}
        for n, lamp in enumerate(self.lamps):
            for other in self.lamps[n + 1 + n % 2:n + 3]:
                net.link(lamp, other, LOSS)
        for n, border in enumerate(self.borders):
            self.column[border.name] = 2 * n
            for lamp in self.lamps[4 * n:4 * n + 2]:
                net.link(border, lamp)
            self.server.run(f"tc qdisc add dev {border.name} root tbf rate {PROVIDERS_KBPS[n]}kbit "
                            "burst 16k latency 100ms")
        net.set_rate(LINK_KBPS)
        net.start(*self.routers)
        self.dead: set[Router] = set()
        self.at: dict[Phone, Router] = {}
        for n in range(phones):
            lamp = self.dice.choice(self.lamps)
            phone = net.phone(f"p{n}", lamp)
            self.at[phone] = lamp
            phone.lease(renew=True)
        for phone in self.at:
            phone.address6()
            for address in [SERVER, SERVER6]:
                phone.wait_to_ping(address)
        self.moving = {phone: threading.Lock() for phone in self.at}
        self.say: Callable[[str], None] = print

    def move(self, phone: Phone) -> None:
        """One move in five may be to anywhere."""
        with self.moving[phone]:
            old, reach = self.at[phone], self.dice.choice([1, 1, 1, 1, 4])
            new = self.at[phone] = self.dice.choice([
                lamp for lamp in self.lamps if lamp not in {old, *self.dead}
                and abs(self.column[lamp.name] - self.column[old.name]) <= reach])
            phone.roam(new)
            self.say(f"roam {phone.name} {old.name} {new.name}")

    def lasts(self, what: str, seconds: float) -> None:
        self.say(f"fault {what} for {seconds:.1f} s")
        time.sleep(seconds)

    def mend(self) -> None:
        for link in self.net.links:
            link.set_loss(LOSS)

    def restart(self) -> None:
        router = self.dice.choice(self.routers + self.borders)
        end = self.dice.choice([router.kill, router.stop])
        end()
        self.lasts(f"{end.__name__} {router.name}", self.dice.uniform(0, 2))
        router.start()
        router.wait_ready()

    def pause(self) -> None:
        router = self.dice.choice(self.routers + self.borders)
        with router.paused():
            self.lasts(f"pause {router.name}", self.dice.uniform(1, 8))

    def cut_border(self) -> None:
        border = self.dice.choice(self.borders)
        self.net.cut_off(border)
        self.lasts(f"cut {border.name}", 10)
        self.mend()

    def provider(self) -> None:
        border = self.dice.choice(self.borders)
        line = Link(border, "wan0", self.server, border.name)
        line.cut()
        self.lasts(f"provider {border.name}", self.dice.uniform(3, 15))
        line.mend()

    def dead_lamp(self) -> None:
        lamp = self.dice.choice(list(self.at.values()))
        self.dead.add(lamp)
        self.net.cut_off(lamp)
        lamp.lose("wlan0", 1)
        lamp.kill()
        self.say(f"fault power {lamp.name}")
        for phone in [phone for phone, at in self.at.items() if at is lamp]:
            self.move(phone)
        lamp.run(*lamp.program, "--config", lamp.configure(), "--clean")
        time.sleep(self.dice.uniform(2, 10))
        lamp.lose("wlan0", 0)
        self.mend()
        lamp.start()
        lamp.wait_ready()
        self.dead.remove(lamp)

    def split(self) -> None:
        edge = self.dice.randrange(4)
        for link in self.net.links:
            if (self.column[link.a.name] <= edge) != (self.column[link.b.name] <= edge):
                link.cut()
        self.lasts(f"split after r{2 * edge + 1}", 10)
        self.mend()


async def live(district: District, traffic: Traffic, phone: Phone, options: argparse.Namespace) -> None:
    dice = traffic.dice
    for address in [SERVER, SERVER6]:
        traffic.spawn(traffic.connection("chat", phone, address, 100, 0.5, math.inf))
        traffic.spawn(traffic.call("call", phone, address, 0.05, math.inf))
    while not traffic.over:
        for _ in range(dice.choice([2, 6, 6, options.burst])):
            address = dice.choice([SERVER, SERVER, SERVER, SERVER6])
            traffic.spawn(traffic.connection("page", phone, address, dice.choice([2000, 2000, 30_000])))
        for _ in range(options.idle):
            traffic.spawn(traffic.connection("idle connection", phone, SERVER, 100, 20, 40))
        if dice.random() < 0.3:
            traffic.spawn(traffic.connection("download", phone, SERVER, 600_000))
            traffic.spawn(traffic.call("call", phone, SERVER, 0.05, 20))
            if options.keepalive:
                traffic.spawn(traffic.call("tunnel", phone, SERVER, options.keepalive, 100))
        await asyncio.sleep(dice.uniform(1, 7))


async def walk(district: District, traffic: Traffic, phone: Phone, stay: float) -> None:
    while not traffic.over:
        await asyncio.sleep(traffic.dice.uniform(0.2, 1.8) * stay)
        await asyncio.to_thread(district.move, phone)


async def strike(district: District, traffic: Traffic, faults: list[str]) -> None:
    while faults and not traffic.over:
        await asyncio.sleep(traffic.dice.uniform(4, 12))
        await asyncio.to_thread(getattr(district, traffic.dice.choice(faults)))
        traffic.say("fault over")


async def perform(district: District, options: argparse.Namespace) -> bool:
    traffic = Traffic(district.server, options.seed)
    district.say = traffic.say
    servers = set(traffic.tasks)
    for phone in district.at:
        traffic.spawn(live(district, traffic, phone, options))
        if options.stay:
            traffic.spawn(walk(district, traffic, phone, options.stay))
    traffic.spawn(strike(district, traffic, options.faults))
    while traffic.now() < options.seconds:
        await asyncio.sleep(10)
        traffic.say(f"exits {sorted(traffic.exits.items())}")
        traffic.exits.clear()
    traffic.over = True
    await asyncio.gather(*traffic.tasks - servers)
    for kind, gaps in sorted(traffic.gaps.items()):
        gaps.sort()
        print(f"{kind}: {len(gaps)} waits, p50 {gaps[len(gaps) // 2]:.2f}, "
              f"p99 {gaps[len(gaps) * 99 // 100]:.2f}, longest {gaps[-1]:.2f} s")
    for counter in ["exits.scouts", "exits.lists_republished"]:
        traffic.counts[counter] = sum(router.number(counter) for router in district.routers)
    print(dict(traffic.counts))
    return not any(map(str.isupper, traffic.counts))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=600)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--phones", type=int, default=12)
    parser.add_argument("--stay", type=float, default=8, help="mean seconds at a lamppost, or 0 to stand still")
    parser.add_argument("--burst", type=int, default=20, help="connections of the largest page")
    parser.add_argument("--idle", type=int, default=1, help="connections that each page leaves open")
    parser.add_argument("--keepalive", type=float, default=20, help="the pause of a quiet UDP flow")
    parser.add_argument("--faults", nargs="*", choices=FAULTS, default=FAULTS)
    options = parser.parse_args()
    net = Network(Path(tempfile.mkdtemp(prefix="tidemesh-")))
    print(f"logs in {net.folder}")
    try:
        return 0 if asyncio.run(perform(District(net, options.phones, options.seed), options)) else 1
    finally:
        net.close()


if __name__ == "__main__":
    sys.exit(main())
