"""Checks tidemesh's promises from outside. Exit status: 0 held, 1 broken, 3 void (the machine was slow)."""

import argparse
import gc
import os
import random
import sys
import tempfile
from pathlib import Path

from .batch import BROKEN, CLOSING_LINES, HELD, VOID, run_seeds
from .checks import judge
from .history import read_lab_run
from .lateness import is_void, stalls
from .record import Record
from .story import ACTS, CHORES, FOR_NAT, LEASE_S, Conditions, perform
from .trace import trace


def main() -> int:
    parser = argparse.ArgumentParser(prog="tests/audit/run", description=__doc__)
    parser.add_argument("--seed", type=int, default=1, help="odd ones have a tight pool, and even a roomy one")
    parser.add_argument("--seeds", type=int, default=1, help="run this many from --seed, with a line for each")
    parser.add_argument("--jobs", type=int, default=4, help="runs side by side, each of about two cores")
    parser.add_argument("--routes", choices=["anchored", "plain"], default="anchored")
    parser.add_argument("--load", type=int, choices=[1, 2, 4, 8], default=1,
                        help="multiplies the 170 residents, the visitors and the pool")
    parser.add_argument("--routers", type=int, choices=range(20, 25), default=21)
    parser.add_argument("--pool-bits", type=int, choices=range(16, 25), metavar="16..24",
                        help="the pool's prefix length. From 18 down the routers do not count it as tight.")
    parser.add_argument("--lease", type=int, choices=[LEASE_S, 300, 3600], default=LEASE_S,
                        help="in seconds. Long leases fill a tight pool for good.")
    parser.add_argument("--delay", type=int, choices=range(5), default=0,
                        help="of each link, in milliseconds. It takes one more core.")
    # With it phones answer as Linux does, and so show their prefixes when asked. It is off because few runs
    # have had it, and the short audit must be steady. Turn it on for long runs (journal/independent-check.md).
    parser.add_argument("--pongs-by-scope", action="store_true",
                        help="phones answer a ping from a global address from their own, if they have one")
    parser.add_argument("--mixed", action="store_true", help="half of the routers run tests/next_release")
    parser.add_argument("--nat", action="store_true",
                        help="three borders with a NAT each, flows through them, bans and a portal")
    parser.add_argument("--only-surfers", action="store_true",
                        help="as --nat, but with no other residents: no sleepers, clones or squatters")
    parser.add_argument("--acts", nargs="+", choices=ACTS, help="the faults; by default all, in a seeded order")
    parser.add_argument("--out", type=Path, help="a new folder with a short path, for the record and the logs")
    parser.add_argument("--record", type=Path, help="run nothing, and check this record.json")
    parser.add_argument("--trace", nargs=2, metavar=("ADDRESS", "TIME"),
                        help="check nothing, and print what led up to that moment")
    parser.add_argument("--lab", type=Path, nargs=2, metavar=("SCENARIO", "HISTORY"),
                        help="run nothing, and check what the phones of a lab run saw")
    options = parser.parse_args()
    if "revoke" in (options.acts or [])[:-1] or (options.acts or []).count("update") > 1:
        parser.error("revoke can only be the last act, and update can be named only once")
    gc.disable()  # A collection over the growing record would stall the phones.
    if options.lab:
        record = read_lab_run(*options.lab)
    elif options.record:
        record = Record.load(options.record)
    else:
        folder = options.out or Path(tempfile.mkdtemp(prefix="tidemesh-audit-", dir="/tmp"))
        folder.mkdir(exist_ok=True)
        if options.seeds > 1:
            return run_seeds(range(options.seed, options.seed + options.seeds), options.jobs, folder,
                             sys.argv[1:])
        os.nice(-10)  # ahead of other tests
        nat = options.nat or options.only_surfers
        every = [act for act in ACTS if act not in CHORES and (nat or act not in FOR_NAT)]
        acts = options.acts or random.Random(options.seed).sample(every, len(every))
        print(f"{' '.join(acts)}; the record will be {folder / 'record.json'}", flush=True)
        # A tight pool reuses addresses. In a roomy one, no side of a split has cause to touch the other's.
        given = Conditions(options.routers, options.load, options.pool_bits or (24 if options.seed % 2 else 21),
                           options.lease, options.delay, options.pongs_by_scope, options.mixed, nat,
                           options.only_surfers)
        record = perform(folder.resolve(), given, options.seed, acts,
                         routes=options.routes)
        record.save(folder / "record.json")
    if options.trace:
        print(trace(record, options.trace[0], float(options.trace[1])))
        return 0
    verdict = judge(record)
    print("acts: " + ", ".join(f"{act} at t={t:.0f}" for t, act in record.acts))
    print(verdict.summary())
    void = is_void(record, verdict)
    findings = [f"{check} ({len(found)})" for check, found in sorted(verdict.broken.items())]
    delays = (f"the machine delayed phones by {record.lag_s:.2f} s at most, "
              f"and paused a daemon {stalls(record)} times")
    reasons = "; ".join([delays, *findings] if void else [*findings, delays])
    word, status = ("void", VOID) if void else ("broken", BROKEN) if findings else ("held", HELD)
    print("", *verdict.firsts()[:CLOSING_LINES - 1], f"{word}: {reasons}", sep="\n")
    return status


if __name__ == "__main__":
    sys.exit(main())
