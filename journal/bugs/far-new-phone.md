# A new phone was reached late from the far end of a long mesh

**Found by** a model that ran `day --seconds 60 --seed 724` again in the simulator, on 1,200 routers, where five of 1,800 new phones had no packets from some far router until just after their 2 s.
CI then met it on real daemons, in `race-for-the-last-addresses`.

**How it showed.** `roam_reached` broke on 3 of 1,500 seeds of that scenario, and on none under 0.3.0. On a line of 55 routers whose links lose 15%, it broke on 41 of 60 seeds, and on 29 under 0.3.0.

**Cause.** A claim is taken from any neighbour, so it comes by the quickest of many paths. A location is taken only from the next hop, so it waits for a batch at every hop of one path, about 25 ms each.
It is also published a little after its claim, and is then often the last news of a burst, which waits longest and whose loss shows only at the next Hello.
Since [every host route is a location](n16-lasting-loop.md), a new phone's packets wait for it.

**Fix.** The first location of a lease is urgent once it is 0.75 s old. So near routers still batch it, and far ones pass it on at once, by unicast.

| Seconds from the ACK until the last router has the route, worst case | Before | After |
|---|---|---|
| That scenario: 24 routers in a line, 15 ms a hop | 1.59 (1,000 seeds) | 1.07 (600 seeds) |
| The line of 55, on 60 seeds | 2.30 | 1.08 |
| A strip of 58 by 3, with 30 new phones and 200 roams a second | 2.02 | 0.93 |

**Cost.** Up to 30 urgent batches a second at routers far from the new phones. The strip's control share did not rise (4.7% before, 4.4% after).

**Test.** The scenario `new-phone-far-along-lossy-links`.

**What failed.**
- Shorter waits at routers with few neighbours mended both lines, and not the district: a location has one path however many neighbours there are.
- Counting a late location as 200 items, at the same rate of batches, gained only 0.1 s on the strip.
