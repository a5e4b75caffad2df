#!/usr/bin/python3
"""Measures tidemesh beside batman-adv. docs/comparison.md has the method.

    bench/batman/measure.py run [--systems NAME...]    updates bench/compare-batman.csv
    bench/batman/measure.py table                      prints its figures as Markdown

Each run boots one of tests/radio's emulated machines, so it needs what `./test radio` does, and batctl.
A system such as IV-100 or V-250 is batman-adv, with that algorithm and that orig_interval in ms.
Aggregation and bridge loop avoidance are off, unless the name ends in -stock.
A name that begins with tidemesh is the daemon in --build.
"""

import argparse
import csv
import json
import re
import shutil
import statistics
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
OUT = ROOT / "out/batman"  # the kernel, and each run's console with every sample
BATCTL = Path("/usr/sbin/batctl")
BATMAN = re.compile(r"(IV|V)-(\d+)(-stock)?")

Row = dict[str, str]


def boot(options: argparse.Namespace, system: str, seed: int) -> Row | None:
    batman = BATMAN.fullmatch(system)
    job = {"seed": seed, "roams": options.roams, "cuts": options.cuts, "batman": batman and {
        "algorithm": f"BATMAN_{batman[1]}", "interval_ms": int(batman[2]), "stock": bool(batman[3])}}
    log = OUT / f"{system}.{seed}.log"
    with tempfile.TemporaryDirectory(prefix="tidemesh-batman-") as scratch, log.open("wb") as console:
        folder = Path(scratch)
        for target in options.build / "tidemeshd", options.build / "tidemeshctl", OUT / "radio":
            (folder / target.name).symlink_to(target.resolve())
        shutil.copytree(HERE, folder / "root/source/bench")
        (folder / "root/usr/sbin").mkdir(parents=True)
        shutil.copy(BATCTL, folder / "root/usr/sbin")  # its libraries come with iw
        (folder / "root/job.json").write_text(json.dumps(job))
        subprocess.run([ROOT / "tests/radio/boot", folder, folder, "bench/walk.py"], stdout=console)
    if found := re.search(r"^SAMPLES (.*)", log.read_text(errors="replace"), re.MULTILINE):
        return {"system": system, "seed": str(seed)} | figures_of(json.loads(found[1]))
    print(f"{system} did not finish with seed {seed}: see {log}", file=sys.stderr)
    return None


def figures_of(samples: dict[str, list[float]]) -> Row:
    """The median and the worst of each time, and the mean of everything else."""
    figures: dict[str, float] = {}
    for name, values in samples.items():
        if name.endswith("_ms"):
            figures |= {f"{name}_p50": statistics.median(values), f"{name}_max": max(values)}
        else:
            figures[name] = statistics.fmean(values)
    return {name: str(round(value, 2)) for name, value in figures.items()}


def load(data: Path) -> list[Row]:
    return list(csv.DictReader(data.read_text(encoding="utf-8-sig").splitlines())) if data.exists() else []


def save(data: Path, row: Row) -> None:
    by_run = {(each["system"], each["seed"]): each for each in [*load(data), row]}
    lines = [row.keys(), *(by_run[run].values() for run in sorted(by_run))]
    data.write_text("".join(",".join(line) + "\n" for line in lines))


def run(options: argparse.Namespace) -> int:
    for program in BATCTL, options.build / "tidemeshd", options.build / "tidemeshctl":
        if not program.exists():
            sys.exit(f"{program} is missing")
    subprocess.run([ROOT / "tests/radio/kernel", OUT / "radio", "sch_netem", "sch_fq_codel", "batman-adv"],
                   check=True)
    with ThreadPoolExecutor(options.jobs) as pool:
        runs = [pool.submit(boot, options, system, seed)
                for seed in options.seeds for system in options.systems]
        for finished in as_completed(runs):
            if row := finished.result():
                print(",".join(row.values()), flush=True)
                save(options.data, row)
    return 0 if all(finished.result() for finished in runs) else 1


def table(options: argparse.Namespace) -> int:
    """Each cell has the median run, and the worst in brackets."""
    rows = load(options.data) or sys.exit(f"{options.data} has no figures")
    systems = sorted({row["system"] for row in rows})
    print("| |", " | ".join(systems), "|\n" + "|---" * (1 + len(systems)) + "|")
    for column in list(rows[0])[2:]:
        cells = [sorted((float(row[column]) for row in rows if row["system"] == system),
                        reverse=column.endswith("kbps")) for system in systems]
        print(f"| {column} |", *(f"{statistics.median(cell):,.1f} ({cell[-1]:,.1f}) |" for cell in cells))
    return 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("action", choices=["run", "table"])
    parser.add_argument("--systems", nargs="+", metavar="NAME",
                        default=["tidemesh", "IV-1000-stock", "IV-1000", "IV-40", "V-40"])
    parser.add_argument("--seeds", nargs="+", type=int, default=[9501, 9502, 9503], metavar="N")
    parser.add_argument("--roams", type=int, default=30, help="on idle links, and again on full ones")
    parser.add_argument("--cuts", type=int, default=6)
    parser.add_argument("--jobs", type=int, default=4, help="machines at once, of one core and 1 GB each")
    parser.add_argument("--build", type=Path, default=ROOT / "build")
    parser.add_argument("--data", type=Path, default=ROOT / "bench/compare-batman.csv")
    options = parser.parse_args()
    for system in options.systems:
        if not (BATMAN.fullmatch(system) or re.fullmatch(r"tidemesh[\w.-]*", system)):
            parser.error(f"{system} is no system's name")
    if min(options.roams, options.cuts, options.jobs) < 1:
        parser.error("--roams, --cuts and --jobs must be at least 1")
    return run(options) if options.action == "run" else table(options)


if __name__ == "__main__":
    sys.exit(main())
