"""Prints a scenario: a new phone waits in a full pool, among more routers than a canvass can ask.

Another phone's lease of 30 s runs out. With 250 routers, the new phone gets that address.
"""
import json

ROUTERS = 260
PHONES = 13

lines: list[object] = [
    {"scenario": "full-pool-rests-among-260-routers", "seconds": 60, "lease_s": 30, "pool": "100.64.0.0/28"},
    {"expect": "seen.addresses_reused", "at_least": 1},
    *({"router": n} for n in range(ROUTERS)),
    *({"link": [(n - 1) // 4, n]} for n in range(1, ROUTERS)),
    *({"phone": n, "at": 0} for n in range(PHONES)),
    {"t": 1, "do": "leave", "phone": 0},
    {"t": 40, "do": "join", "phone": PHONES, "at": 0},
]
print(*map(json.dumps, lines), sep="\n")
