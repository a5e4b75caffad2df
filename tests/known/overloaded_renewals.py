"""usage: overloaded_renewals.py LAB thin|thinnest|starved [SEED]

A crowd's roams overload twelve routers, or their links, while other phones stand still on leases of 30 s.
Every deadline is missed, so this judges only that none of those phones loses its lease.
"""
import json
import random
import re
import subprocess
import sys
import tempfile
from collections.abc import Iterator, Mapping

ROUTERS = 12
STANDING = 300
WALKING = 300
SECONDS = 60
ROAMS_A_SECOND = 60
KBPS = {"thin": 48, "thinnest": 24}


def lines(overload: str) -> Iterator[Mapping[str, object]]:
    draw = random.Random(1)
    links = [[n, n + 1] for n in range(ROUTERS) if n % 4 != 3] + [[n, n + 4] for n in range(ROUTERS - 4)]
    yield {"scenario": "overloaded-renewals", "seconds": SECONDS, "lease_s": 30}
    yield from ({"router": n} for n in range(ROUTERS))
    yield from ({"link": link, "loss": [0.05, 0.05]} for link in links)
    yield from ({"phone": n, "at": n % ROUTERS} for n in range(STANDING + WALKING))
    if overload in KBPS:
        yield {"t": 1, "do": "degrade", "links": links, "kbps": KBPS[overload]}
    else:
        yield {"t": 1, "do": "slow", "routers": list(range(ROUTERS)), "factor": 400}
    for n in range(ROAMS_A_SECOND, SECONDS * ROAMS_A_SECOND):
        yield {"t": round(n / ROAMS_A_SECOND, 3), "do": "roam", "phone": STANDING + draw.randrange(WALKING),
               "to": draw.randrange(ROUTERS)}


def main(lab: str, overload: str, seed: str = "1") -> bool:
    with tempfile.NamedTemporaryFile("w", suffix=".jsonl") as scenario:
        print(*map(json.dumps, lines(overload)), sep="\n", file=scenario, flush=True)
        command = [lab, "run", scenario.name, "--engine", "sim", "--threads", "1", "--quiet", "--trace-all",
                   "--seed", seed]
        trace = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout

    def standing_that_saw(what: str) -> set[int]:
        phones = re.findall(rf"^ +[\d.]+ router \d+: phone (\d+) saw {what}", trace, re.MULTILINE)
        return {int(n) for n in phones if int(n) < STANDING}

    renewed, lost = standing_that_saw("ack"), standing_that_saw("expired")
    print(f"{len(renewed)} standing phones were renewed, and {len(lost)} lost a lease: {sorted(lost)}")
    return len(renewed) == STANDING and not lost


if __name__ == "__main__":
    sys.exit(not main(*sys.argv[1:]))
