# Packets for an address with no lease looped for a minute after two links healed

**Found by** the tester of the routing fixes (a model), on real daemons. 0.3.0 has it too.

**How it showed.** Each side of a split had a location for a released address. One daemon on each side restarted, and so kept its side's for longer. Two links then healed together, and packets looped for 54 s.

**Cause.** Routes are free of loops because versions never fall along a path. A router that had freed the later location took the earlier one, and was not sent the later again. Its neighbour still followed the later.

**Fix.** Routers stop following a location before any of them frees it. One that is older than a lease length and a minute, with no claim, is *retired*: as it arrives, or by the sweep. It is freed a whole round of sweeps later, at the earliest.
That age is read from the version, so it holds on every router, and for every older location too.

A side whose clock lagged has only such locations at a merge. So a router now repeats its phones' locations as its clock jumps, and not within a minute. A running claim also brings its location back.
At first only an old claim did, which [cut off a sleeper](long-stay-sleeper-is-retired.md).

**Cost.** A dead location is kept for a minute and a round longer. At a merge with a side that lagged by over a lease length, that side's locations are all flooded again at once, and its phones on credit wait for that.

**Tests.** `freed-locations-cross-on-two-links` looped on 19 of 20 seeds, and does on none. Nor do 23 variants with other times for the restarts and the merge, of which 9 looped.
`Table.NoLocationIsFreedWhileAnotherRouterFollowsIt` and `Table.AnAbandonedLocationIsRetiredAsItComesAndWaitsForARunningClaim` check the rule.
Three in `Locations.*` check the phones that it could harm: one on credit, one on a lagging side, and one with a longer lease.

**Considered, and not built.**

- Keeping each freed version as a floor. A router that has restarted, or that was never sent the location, has no floor, so loops would remain.
- Retiring whatever the claims say. That needs no exception, but any location that its router failed to repeat would cut off a phone with a lease.

**What remains.** [A running claim can bring back both locations.](running-claim-revives-crossed-locations.md)
