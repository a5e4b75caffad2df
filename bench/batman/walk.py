"""One run, inside the emulated machine: idle links, roams, roams beside downloads, and cuts.

It has the form of a test because pytest is what that machine starts.
"""

import contextlib
import itertools
import json
import math
import random
import socket
import time
from collections import defaultdict
from pathlib import Path

from ladder import LINKS, ROUTERS, Ladder, hops
from rig import Network, Phone
from rig.packets import EVERY_PROTOCOL
from traffic import PROBE_MARK, PROBE_S, Traffic

DARK_S, CONTROL_S, GIVE_UP_S = 0.03, 30, 90
FAR_END = ROUTERS[-1]
IN_FLIGHT, STEADY = 20, 200  # probes that may be on their way, and those in a row that end an outage

Samples = dict[str, list[float]]


def longest_silence_ms(times: list[float]) -> float:
    return 1000 * max((later - earlier for earlier, later in itertools.pairwise(times)), default=math.inf)


def measure_control(ladder: Ladder) -> Samples:
    before = ladder.bytes_sent()
    time.sleep(CONTROL_S)
    return {"bytes_s": [(new - old) / CONTROL_S for old, new in zip(before, ladder.bytes_sent())]}


def measure_roams(ladder: Ladder, phone: Phone, downloaders: list[Phone], count: int,
                  dice: random.Random) -> Samples:
    """Each stay lasts over 4 s, since batman-adv announces at most five roams of a phone in 20 s."""
    traffic = Traffic(ladder.server, phone, downloaders)
    traffic.run(5)
    assert len(traffic.times(0, traffic.sent)) > traffic.sent / 2, "few probes came before the first roam"
    began, downloaded, router = time.time(), traffic.downloaded, FAR_END
    samples: Samples = defaultdict(list)
    for _ in range(count):
        first, doubled = traffic.sent, traffic.doubled
        traffic.run(0.5)  # so that probes which are on their way at the roam count toward it
        ladder.plug(phone.name, None)
        traffic.run(DARK_S)
        router = dice.choice([n for n in ROUTERS if hops(n, router) in (1, 2)])
        joined, fresh = ladder.join(phone, router), traffic.sent
        traffic.run(dice.uniform(3, 3.5))
        end, ended = traffic.sent, time.time()
        traffic.run(0.5)
        times = traffic.times(first, end)
        samples["gap_ms"].append(1000 * (min((t for t in times if t > joined), default=math.inf) - joined))
        samples["fresh_ms"].append(1000 * (min(traffic.times(fresh, end), default=math.inf) - joined))
        samples["silence_ms"].append(longest_silence_ms([*times, ended]))
        samples["lost"].append(end - first - len(times))
        samples["doubled"].append(traffic.doubled - doubled)
    if downloaders:
        samples["download_kbps"] = [(traffic.downloaded - downloaded) / 125 / (time.time() - began)]
    traffic.close()
    ladder.join(phone, FAR_END)
    time.sleep(5)
    return samples


def path_of(ladder: Ladder, traffic: Traffic) -> list[tuple[int, int]]:
    """The links on which probes are seen."""
    ports = set()
    kind = socket.SOCK_RAW | socket.SOCK_NONBLOCK
    with ladder.net.air.socket(socket.AF_PACKET, kind, socket.htons(EVERY_PROTOCOL)) as tap:
        traffic.run(1.5 * PROBE_S)
        with contextlib.suppress(BlockingIOError):
            while True:
                frame, origin = tap.recvfrom(256)
                if PROBE_MARK in frame:
                    ports.add(origin[0])
    return [(a, b) for a, b in LINKS if {f"port{a}-{b}", f"port{b}-{a}"} & ports]


def outage_ms(traffic: Traffic) -> float:
    """The longest silence from just before now until probes flow steadily again."""
    first = traffic.sent - IN_FLIGHT
    assert traffic.times(first, traffic.sent), "no probes came before the cut"
    for _ in range(GIVE_UP_S // 3):
        traffic.run(3)
        end = traffic.sent - IN_FLIGHT
        if len(traffic.times(end - STEADY, end)) == STEADY:
            return longest_silence_ms(traffic.times(first, end))
    return math.inf


def measure_cuts(ladder: Ladder, phone: Phone, rest_s: float, count: int, dice: random.Random) -> Samples:
    outages = []
    for _ in range(count):
        time.sleep(rest_s)
        with contextlib.closing(Traffic(ladder.server, phone, [])) as traffic:
            traffic.run(dice.uniform(2, 3))
            a, b = dice.choice(path_of(ladder, traffic))
            traffic.run(2 * PROBE_S)  # closing the tap held the probes up
            ladder.plug(f"port{a}-{b}", None)
            outages.append(outage_ms(traffic))
        ladder.plug(f"port{a}-{b}", f"link{a}-{b}")
    return {"outage_ms": outages}


def test_measure() -> None:
    job = json.loads(Path("/job.json").read_text())
    ladder = Ladder(Network(Path("/tmp")))
    rest_s = 60.0  # to forget a cut: tidemesh judges a link by about 51 s, and BATMAN_IV by 64 intervals
    if batman := job["batman"]:
        ladder.start_batman(**batman)
        rest_s = max(10, 0.07 * batman["interval_ms"])
    else:
        ladder.start_tidemesh()
    time.sleep(rest_s)
    phone, *residents = [ladder.add_phone(name, router, dhcp=not batman)
                         for name, router in [("phone", FAR_END), ("left", FAR_END - 1), ("right", FAR_END)]]
    time.sleep(15)
    dice = random.Random(job["seed"])
    parts = {"control": measure_control(ladder),
             "idle": measure_roams(ladder, phone, [], job["roams"], dice),
             "full": measure_roams(ladder, phone, 2 * residents, job["roams"], dice),
             "cut": measure_cuts(ladder, phone, rest_s, job["cuts"], dice)}
    print("SAMPLES", json.dumps({f"{part}_{name}": values
                                 for part, samples in parts.items() for name, values in samples.items()}))
