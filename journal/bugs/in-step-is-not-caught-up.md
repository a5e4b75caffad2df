# "In step with my neighbours" was taken for "I have my fragment's table"

**Found by** a tester (a model) on real daemons, and by the explorer.

**How it showed.**

- Two routers started between the district and a lamppost that had been cut off. One was ready with 2,388 of 6,000 leases, and gave 11 of 20 new phones addresses that others held.
- A backlog crossed a starting router, and 6 to 10 of 20 tentative leases behind it were made firm before their firm rivals had come.
- In the first 2 s of a merge, 15 of 20 phones with firm leases got a NAK for a tentative rival.

**Cause.** A router is in step with a neighbour that is itself behind, between that neighbour's batches. Readiness then took the word of any neighbour that had once been whole.
Promotion went by that too, or by 10 s, and a refusal asked nothing.

**Fix.** `Arrivals` knows [whose leases have come](../when-a-merge-is-over.md), and all three ask it. So do the waits for a former owner and for a canvass, which were 10 s.
A phone that walked across without reconnecting was thrown off for its tentative rival in the same way (40 of 40 in a test), and now waits too. The history counts a router as catching up meanwhile.
A ballot's answer no longer says whether its router is behind.

A router beyond a link that is still opening has no route yet, so nobody awaits it. Routers that start already told each other of such links for a first start. With under ten in reach they now all do, and wait up to 8 s.
`router-is-ready-too-soon-beyond-wiped-ones` broke on 114 of 150 seeds, on 1 with `Arrivals` alone, and on none of 300 with both.

**Not fixed.** A link that takes over 3.5 s to be heard at all looks like no link (`start-beside-a-link-that-is-slow-to-be-heard`).

**Also mended.** A lease was tentative half a second after the tenth router became ready (95 of 100 seeds, and now none). In a tight pool phones waited over 10 s for a former owner's addresses (6 of 100, and now none of 800).

**Cost.** See the design's file. A phone whose lease is unknown and whose address is taken gets no NAK while a router is awaited. It goes on to DISCOVER after 5 s.

**Tests.** `StaleWord.*`, `WholeTable.NoRouterHasArrivedBeforeItsLeases`, `Pier.*`, and the scenarios `router-is-ready-too-soon-beyond-wiped-ones`, `wiped-router-is-ready-too-soon-behind-slow-links`,
`tentative-just-after-a-router-is-ready` and `loser-waits-for-loans-to-other-phones`.
