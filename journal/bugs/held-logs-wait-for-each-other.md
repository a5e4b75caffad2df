# Two held logs waited for each other, at every hop

**Found by** the explorer, in `--sleepers` 72000813. A model traced it by printing each hold.

**How it showed.** After a merge, a phone at a new address got no packets from four hops away for 5 s. Its location took 3 s for each of two hops, and `holds_unanswered` counted five.

**Cause.** Routers A and B each had a phone in a conflict with one of the other's, and each had taken a route back before it knew the winner. One router held A's log for B's answer. That was in B's log, which its neighbour held for A's answer.
Neither A nor B conceded, since each had [a later location of its own](../locations-name-their-phone.md). So every router on the way waited its 3 s, with all the later locations of both logs.

**Fix.** A router that has been asked about one location for 3 s without a break concedes, although it has answered. So the routers on a path share one hold.

| Option | Why it lost |
|---|---|
| Concede once the later location is 3 s old. It needs no state, and mends the seed too. | By reading: a router that is merely behind on that log would follow a rival at once. And ages are in whole seconds. |
| Wait only briefly after word that an answer is on its way | The waits would still add up, and a slow flood would let a rival through. |

**What remains.** The first 3 s. A router that is in reach and silent still costs 3 s at each hop.

**Test.** `found-two-held-logs-wait-for-each-other`. It needs its seed: 100 others held without the fix.
