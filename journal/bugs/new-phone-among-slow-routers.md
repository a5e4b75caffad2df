# K22: among slow routers, a new phone was reached late from far away (in part open)

**Found by** the lab. `arrivals --slow 40 --seed 1084` broke `roam_reached` 5 times in 0.3.0, and 72 times at cd3bfa0.

**How it showed.** Every lost probe in that run was dropped for want of a route, and in the six outages that were followed, at the router where it set out. The outages ended at most 0.5 s late. No link was full, and no router over 65% busy.

**Cause.** Since [every host route is a location](n16-lasting-loop.md), a new phone waits for its location, which [is hurried](far-new-phone.md) once it is late. But a router that runs late
spaces its urgent batches, and sent what came between them by multicast. So the location again waited for repairs on lossy links.

**Fix.** A batch with urgent news goes by unicast even then, within the same allowance. When it goes is unchanged.

| `roam_reached` broken | Before | After |
|---|---|---|
| That run | 72 | 2, by under 0.1 s |
| Its longest path and the routers beside it, 227 in all | 52 | 5 |
| `storm --routers 200 --phones 20000 --seconds 29 --slow 100 --seed 1041`, which saturates a router | 521 | 554 |

**Cost.** In that run the routers were 36% busy on average, against 29%, and the busiest 67% against 65%. A router that keeps up does as before.

**Test.** `Stream.UrgentNewsGoesByUnicastThoughItsRouterRunsLate`.

**What failed.** On the 227 routers, a quarter of the spacing left 3 alone and 5 with the fix. Hurrying from 0.5 or 0.25 s, in place of 0.75 s, left 4. None was kept.

**Still open.** Leases themselves take up to 1.7 s to cross that district, so little is left of the 2 s. `new-phone-far-among-slow-routers`, a line of 58 routers that are 130 times slower, is expected to fail.
At 100 times, it fails on about one seed in thirty now that [probes which only faded](faded-probes-lengthen-an-outage.md) lengthen no outage.
