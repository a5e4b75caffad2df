#!/usr/bin/python3
"""A daemon's processor time under the steady load of `ferry` and `churn` at full size. Run it as root:

    router_cost.py SEED FOLDER...

Each folder has a tidemesh-lab and a tidemeshd built with ghosts.patch, by which a few daemons stand for 1,200
routers (journal/flood-cost.md). The folders run at the same moment, and so share the machine's noise.
"""

import json
import random
import re
import struct
import subprocess
import sys
import time
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import cycle
from pathlib import Path

ROUTERS, GHOSTS = 16, 74
BORDERS = (0, ROUTERS - 1)
PHONES_PER_GHOST = 45
# Each phase's seconds, and its roams a second at each router. The first fills the table and the logs.
PHASES = {"filling": (10, 20.0), "churn": (10, 10.0), "ferry": (10, 0.85)}
START = 6
SETTLING = 2


def write_scenario(folder: Path, seed: int) -> Path:
    options = f"generate churn --routers {ROUTERS} --phones {50 * ROUTERS} --seed {seed} --seconds 1"
    generated = subprocess.check_output([folder / "tidemesh-lab", *options.split()])
    lines = [line for line in map(json.loads, generated.splitlines()) if not {"t", "expect"} & line.keys()]
    neighbours = defaultdict(list)
    for line in lines:
        if "router" in line:
            line["uplink"] = line["router"] in BORDERS
        if "link" in line:
            one, other = line["link"]
            neighbours[one].append(other)
            neighbours[other].append(one)
    at = {line["phone"]: line["at"] for line in lines if "phone" in line}
    dice = random.Random(seed)
    phones = cycle(dice.sample(list(at), len(at)))
    end = float(START)
    for seconds, rate in PHASES.values():
        now, end = end, end + seconds
        while (now := now + dice.expovariate(rate * ROUTERS)) < end:
            phone = next(phones)
            near = dice.choice(neighbours[at[phone]])
            further = dice.choice(neighbours[near])
            at[phone] = further if further != at[phone] and dice.random() < 0.4 else near
            lines.append({"t": round(now, 3), "do": "roam", "phone": phone, "to": at[phone]})
    lines[0]["seconds"] = end
    path = folder / "scenario.jsonl"
    path.write_text("".join(json.dumps(line) + "\n" for line in lines))
    return path


def set_ghost_rate(folder: Path, rate: float) -> None:
    (folder / "knobs").touch()
    # The daemons have it mapped, so it must never be truncated.
    with (folder / "knobs").open("r+b") as knobs:
        knobs.write(struct.pack("3i244x", GHOSTS, round(rate * 1000), PHONES_PER_GHOST * ROUTERS * GHOSTS))


def lampposts(lab: int) -> list[Path]:
    tasks = Path(f"/proc/{lab}/task").iterdir()
    children = [Path("/proc", pid) for task in tasks for pid in (task / "children").read_text().split()]
    daemons = [child for child in children if (child / "comm").read_text().startswith("tidemeshd")]
    return [daemon for daemon in daemons if "wan0" not in (daemon / "net/dev").read_text()]


def totals(daemons: list[Path]) -> Counter[str]:
    total: Counter[str] = Counter()
    for daemon in daemons:
        for task in (daemon / "task").iterdir():
            ran, _, runs = map(int, (task / "schedstat").read_text().split())
            total.update({"µs": ran // 1000, "wake-ups": runs})
        rows = (row.split(":") for row in (daemon / "net/dev").read_text().splitlines()[2:])
        devices = {name.strip(): list(map(int, figures.split())) for name, figures in rows}
        mesh, access = devices["mesh0"], devices["access0"]
        total.update({"sent": mesh[9], "bytes": mesh[8], "heard": mesh[1], "to phones": access[9]})
    return total


def measure(seed: int, folder: Path) -> list[str]:
    set_ghost_rate(folder, 0)
    options = "--engine procs --tail 3 --sample 223 --full-probes 2 --tick-us 1000 --out".split()
    command = [str(folder / "tidemesh-lab"), "run", str(write_scenario(folder, seed)), *options, str(folder)]
    rows = []
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as lab:
        assert lab.stderr
        said = ""
        while not (progress := re.search(r"^([1-9]\d*) s of", said, re.MULTILINE)):
            said += lab.stderr.readline() or sys.exit(said)
        end = time.monotonic() - int(progress[1]) + START - 1
        daemons = lampposts(lab.pid)
        for phase, (seconds, rate) in PHASES.items():
            set_ghost_rate(folder, rate)
            time.sleep(SETTLING)
            began, before = time.monotonic(), totals(daemons)
            end += seconds
            time.sleep(end - time.monotonic())
            share = 1 / (time.monotonic() - began) / len(daemons)
            figures = (f"{count * share:7.0f} {name}" for name, count in (totals(daemons) - before).items())
            rows.append(f"{phase:8}{folder.name:10}{''.join(figures)}")
        set_ghost_rate(folder, 0)
        lab.communicate()
    return [*rows[1:], f"{'status':8}{folder.name:10}{lab.returncode:7} (see {folder}/report.json)"]


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    folders = [Path(name).resolve() for name in sys.argv[2:]]
    with ProcessPoolExecutor(len(folders)) as pool:
        results = pool.map(partial(measure, int(sys.argv[1])), folders)
        print(*sorted(row for rows in results for row in rows), sep="\n")
