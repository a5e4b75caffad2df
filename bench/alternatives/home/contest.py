"""Compares labs on walkers, trams, a storm and a short cut, in the simulator (journal/home-or-flow.md).

    contest.py flow=build/tidemesh-lab "home=env HOME_PATIENCE_S=1 OTHER/build/tidemesh-lab"

Each argument names a command for a lab. The first writes the scenarios. It prints a row for each run.
"""

import argparse
import heapq
import json
import math
import random
import shlex
import subprocess
import tempfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

Line = dict[str, Any]
RIDERS = 24
CALLS = 400


def call(t: float, phone: int, seconds: float, pps: int = 50) -> Line:
    """Its datagrams are small, so that hundreds of calls fill no link."""
    return {"t": round(t, 3), "do": "flow", "phone": phone, "seconds": seconds, "pps": pps, "bytes": 20}


def call_through_roams(lines: list[Line], draw: random.Random, first: float, last: float) -> None:
    roams = [line for line in lines if line.get("do") == "roam" and first <= line["t"] <= last]
    count = min(CALLS, round(20 * (last - first)))
    lines += [call(roam["t"] - draw.uniform(2, 3), roam["phone"], 5) for roam in draw.sample(roams, count)]


def tramway(lines: list[Line]) -> list[int]:
    """From the west end to the east, by short links."""
    places = {line["router"]: (line["x"], line["y"]) for line in lines if "router" in line}
    links = defaultdict(list)
    for a, b in (line["link"] for line in lines if "link" in line):
        links[a].append(b)
        links[b].append(a)
    west, *_, east = sorted(places, key=lambda router: places[router])
    frontier, seen = [(0.0, [west])], set()
    while frontier[0][1][-1] != east:
        cost, path = heapq.heappop(frontier)
        if path[-1] not in seen:
            seen.add(path[-1])
            for to in links[path[-1]]:
                heapq.heappush(frontier, (cost + math.dist(places[path[-1]], places[to]) ** 2, [*path, to]))
    return frontier[0][1]


def ride_trams(lines: list[Line], draw: random.Random) -> None:
    """Each rider holds one slow connection all the way, and makes a new call every 5 s."""
    stops, seconds = tramway(lines), lines[0]["seconds"]
    for rider in range(RIDERS):
        phone, route, start = 1_000_000 + rider, stops[::1 if rider % 2 else -1], draw.uniform(1, 5)
        lines += [{"phone": phone, "at": route[0]}, call(0, phone, seconds, pps=1)]
        lines += [{"t": round(start + i * (seconds - 6) / len(route), 3), "do": "roam", "phone": phone,
                   "to": stop} for i, stop in enumerate(route[1:])]
        lines += [call(start + t, phone, 5) for t in range(0, int(seconds) - 5, 5)]


def cut_off_borders(lines: list[Line]) -> None:
    """Every second one, for 10 s."""
    borders = set([line["router"] for line in lines if line.get("uplink")][::2])
    links = [line["link"] for line in lines if borders & set(line.get("link", []))]
    lines += [{"t": 20, "do": "cut", "links": links}, {"t": 30, "do": "mend", "links": links}]


def scenario(lab: list[str], name: str, routers: int, seed: int, nat: bool) -> str:
    workload = {"walkers": ["rush"], "trams": ["ferry", "--seconds=300"],
                "fast-trams": ["ferry", "--seconds=100"], "storm": ["storm"], "cut": ["ferry"]}[name]
    text = subprocess.check_output([*lab, "generate", *workload, f"--routers={routers}",
                                    f"--phones={10 * routers}", f"--seed={seed}"])
    lines, draw = [json.loads(line) for line in text.splitlines()], random.Random(seed)
    lines[0]["nat"] = nat
    if name.endswith("trams"):
        ride_trams(lines, draw)
    else:
        call_through_roams(lines, draw, *((23, 31) if name == "storm" else (4, 45)))
    if name == "cut":
        cut_off_borders(lines)
    return "".join(json.dumps(line) + "\n" for line in sorted(lines, key=lambda line: float(line.get("t", -1))))


def figures(lab: list[str], text: str) -> list[object]:
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "scenario.jsonl").write_text(text)
        subprocess.run([*lab, "run", f"{folder}/scenario.jsonl", "--engine=sim", "--threads=1", "--quiet",
                        "--out", folder], stdout=subprocess.DEVNULL)
        report = json.loads(Path(folder, "report.json").read_text())
    kept = report["promises"]["connection_kept"]
    return [kept["checked"], kept["violations"], report["seen"]["resets_excused"],
            report["promises"]["roam_reached"]["violations"], f"{report['call_hops']['mean']:.1f}",
            *(f"{report[key]['p50']:.0f}, {report[key]['p99']:.0f}"
              for key in ("call_delay_ms", "call_gap_up_ms", "call_gap_down_ms", "all_handover_ms")),
            round(report["control_share"]["mean_bytes_per_s"]), f"{report['control_share']['worst']:.1%}"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("labs", nargs="+", metavar="NAME=COMMAND")
    parser.add_argument("--workloads", nargs="+", default=["walkers", "trams", "fast-trams", "storm", "cut"])
    parser.add_argument("--seeds", nargs="+", type=int, default=[5201, 5202, 5203])
    parser.add_argument("--routers", type=int, default=400)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--no-nat", action="store_true", help="for routers that keep no exits")
    options = parser.parse_args()
    labs = {name: shlex.split(command) for name, command in (lab.split("=", 1) for lab in options.labs)}
    print("| Workload | Seed | Design | Connections | Broken | Excused resets | Outages | Hops | Delay "
          "| Gap up | Gap down | Handover | Control bytes | Busiest link |")
    with ThreadPoolExecutor(options.jobs) as pool:
        runs = []
        for workload in options.workloads:
            for seed in options.seeds:
                text = scenario(next(iter(labs.values())), workload, options.routers, seed, not options.no_nat)
                runs += [([workload, seed, name], pool.submit(figures, lab, text))
                         for name, lab in labs.items()]
        for title, run in runs:
            print("|", " | ".join(map(str, title + run.result())), "|", flush=True)


if __name__ == "__main__":
    main()
