# With a low `link_kbps`, a lease took five times as long as in 0.3.0

**Found by** the tester of the routing fixes (a model), on real daemons. It is a regression from [K28](k28-late-leases.md).

**Cause.** Frames of routed messages were spaced so that their headers took 5% of a link, even an idle one. At 128 kbit/s that is 145 ms at each hop, and a lease needs several round trips.

**Fix.** That spacing holds only while the link has no time to spare, which is when a catch-up would have to wait.

Simulated, with four new phones a second on a line of 12:

| Median time to a lease | 0.3.0 | Before | After |
|---|---|---|---|
| 300 kbit/s | 0.10 s | 0.49 s | 0.11 s |
| 128 kbit/s | 0.18 s | 2.54 s | 0.44 s |

At 128 kbit/s the busiest links do reach their budget, so some of the wait stays. The merge over 300 kbit/s, for which the spacing was made, took no longer on six seeds.

**Cost.** Control took 34% of the busiest 128 kbit/s link in that run, against 25% before and 30% in 0.3.0. Above 1,300 kbit/s, the spacing is shorter than the limit of 70 frames a second.

**Test.** The scenario `leases-along-thin-links`, which fails on 30 of 30 seeds without the fix, and on none with it.
