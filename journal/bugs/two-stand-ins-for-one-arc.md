# One fragment granted an address twice

**Found by** a tester (a model), in a split of 1,200 real daemons on an overloaded machine, and then with 13 daemons on links that took 4 s.

**How it showed.** One router had been off for 3 minutes. Routers with full arcs lost their routes for a few seconds, and gave the same addresses to two or three phones, some as firm leases.

**Causes, and a fix for each.**

| Cause | Fix | Test, in `StandIn` |
|---|---|---|
| Only the owner's absence was timed. Its stand-in was replaced after 2 s, so several routers drew from its arc at once. | A steward draws only as far as the first seat that has not been absent for 3 minutes. | `DrawsNothingWhileTheLastStandInMayOnlyBeSlow` |
| A draw walked from a random address to the first usable one. Most starts lay in the steward's own full arc, so every side reached the same address. | It walks an absent arc with a random stride. | `DrawsEvenly` |
| At a merge, the steward drew before it had heard what the other side's stand-in had lent. Found by reading. | It asks first, as it did for addresses that phones name. | `DrawsNothingAfterASplitUntil…` |
| A router that briefly lost its routes saw no other lender, and drew from the far side's arcs. The routes were back in time to make the lease firm. | It draws no absent address while more routers have gone in the last 3 minutes than are left. | `ThatHasJustLostMostOfItsRoutes…` |

**Cost.** A fragment whose own arcs are full makes new phones wait for up to 3 minutes after a second split, or after it loses the router before an absent one. The lab's `Share` counts those arcs as out of use too.

**Options that lost, by reasoning.**

- To look for the latest departure in `Ring::shared_since` walks the ring for every address of a search.
- To give such a loan back when the routes return gains little: the phone has its offer, and names that address.
- To wait while *any* router that has just gone has a free address would starve a large side, which loses a router every few minutes.
