# K20: routes looped for 1.4 s

**Found by** the explorer, seed 53207273.

**Cause.** A new address was routed toward whichever router published its claim. A granter that restarted published the claim again under a new
id, so two such routes had different routers and no order. One was frozen in a restarting router's kernel, and they pointed at each other.

**Fix and cost.** That route is gone; see [N16](n16-lasting-loop.md).

**Test.** `tests/scenarios/found-granter-restarts-before-a-location.sim.jsonl` is the seed, shrunk. It breaks `no_long_loop` on 0.3.0.
The shorter loops that were seen in `rush` on real processes were not traced.
