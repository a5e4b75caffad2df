# Packets looped between two runs of a restarted border

**Found by** the explorer, in 28 of 100,000 seeds, and traced by the design review (a model).

**How it showed.** After a border's daemon started afresh, packets for the internet went to and fro between two routers for 1 to 1.7 s.

**Cause.** Feasibility holds for the routes to one run. A wrapped packet names only the box, and each router mapped that to the run that it had heard of last, and kept to that run's trail for a second after losing it. Neighbours could choose differently.

**Fix.** `src/mesh/runs.cpp` makes the choice a function of what a router advertises: the highest id. A neighbour can therefore work it out, and drops a packet that its next hop would move to an unrelated run. Graceful restarts count upward, so their packets only move on to a later run, and none is dropped.
No trail is followed while another run has a route, or if two unrelated runs were lost within 3 s. Management addresses keep to the same rule. The simulator's watch on the tables now follows the wrapped route to each border.

**The option that lost.** The review proposed naming the run in the wrapping's spare bits. A few bits can name two runs alike, routers of 0.5.0 would ignore them, and packets for a router's own addresses have no wrapping.

**Cost.** If the dead run has the higher id, packets follow its route until that is withdrawn. They still arrive if it passes one of the box's neighbours. Beside routers of 0.5.0 the loop can remain.

**What the argument leaves open.** A neighbour's word is late by the link's delay, so a loop can last that long. The 3 s assumes that two routers hear of one loss within that time.

**Tests.** The scenarios `no-loop-as-a-border-restarts` and `loop-between-a-borders-runs` broke `no_long_loop` before. `tests/unit/mesh/runs_test.cpp` tries both orders of the ids.

## A restart forgot which run was the last

**Found by** the explorer, seed 9600514, and traced by a model. Packets for a dead border looped between its two neighbours for 11 s.

**How it showed.** The border had restarted just before it died. One neighbour was left with a trail to each run, by way of the other. Then its own daemon restarted.

**Cause.** The new daemon inherited the first run's trail. The second's had ended, so that run was never entered among its box's, and did not overrule the first. The other neighbour followed the second.

**Fix.** Every run whose distance is restored is entered.

**Cost.** A new daemon cannot order two unrelated runs that it has no route to. So for ten minutes after a border's reboot, a restart that overlaps another on the way drops packets for that border until the route is back. That is by reading.

**Test.** `found-restart-forgets-a-dead-borders-last-run` failed on 49 of 201 seeds, its own among them, and now fails on none.
