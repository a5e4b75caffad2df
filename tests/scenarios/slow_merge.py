"""Writes a scenario that is too long to keep: a line of slow routers heals after that many new leases."""

import json
import sys

ROUTERS = 56
PHONES = int(sys.argv[1]) if sys.argv[1:] else 36_000
CUT = [[ROUTERS // 2 - 1, ROUTERS // 2]]

lines: list[dict[str, object]] = [{"scenario": "merge-among-slow-routers", "seconds": 60}]
lines += [{"router": i, "x": 60 * i, "uplink": i in (0, ROUTERS - 1)} for i in range(ROUTERS)]
lines += [{"link": [i, i + 1], "loss": [0.25, 0.25], "delay_ms": 3} for i in range(ROUTERS - 1)]
lines += [{"t": 1, "do": "cut", "links": CUT}]
lines += [{"t": round(3 + 30 * i / PHONES, 3), "do": "join", "phone": i, "at": i % ROUTERS}
          for i in range(PHONES)]
lines += [{"t": 44, "do": "slow", "routers": list(range(ROUTERS)), "factor": 40}]
lines += [{"t": 50, "do": "mend", "links": CUT}]
for line in lines:
    print(json.dumps(line))
