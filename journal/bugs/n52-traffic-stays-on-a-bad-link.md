# N52: traffic stayed on a bad link, or was not repaired through a stopping router

**Found by** the routing tester (a model), in three ways.

| How it showed | Cause | Fix |
|---|---|---|
| A 150 ms fade moved traffic to a link with 60% loss, where it stayed. | The detour's discount made the clean way unfeasible until the next seqno. | A router whose metric hides a link that loses packets asks for a seqno, and leaves such a link without the 1 s hold. |
| A link with 85% loss was preferred to eleven clean hops. | A link cost 500 at most. And the estimate of a young link still said 47% delivery after 28 s. | The ceiling is 2,048, and a collapse over 64 Hellos resets the estimate. |
| No repair went through a draining router. | It ignored every search and wish, and served no pages. | It ignores only voluntary searches. |

**Tried.** A collapse over 32 Hellos took a briefly overloaded link for a dead one, and slowed its recovery.

**Cost.** Extra seqnos where a link delivers under 55%. Three storms of 200 routers in the simulator asked for none.

**Still so.** A nearly dead link is preferred to more than 32 clean hops, since metrics have 16 bits.

**Tests.** `tests/unit/mesh/poor_links_test.cpp`.

**Broken again** by the tester of the link fixes (a model). At 2,048 each, 16 links that lost only the longest packets made an uplink look doubtful, and 32 left no route.
Now a link counts in full only in the first part of a metric, and as poor at worst beyond that. So the cost is that, about 100 clean hops from a destination, a nearly dead link counts as it did in 0.3.0.
`LongFrames.ALongPathThatLosesOnlyTheLongestKeepsItsRoutes` shows it.

**A flapping link** costs 500, and so is preferred to eight or more clean hops. Doubling that at the fourth failure and the fifth was tried, and [undone](healed-link-is-shunned.md).
`AFlappingLinkLosesToTwelveCleanHops` is expected to fail.
