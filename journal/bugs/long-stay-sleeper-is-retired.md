# A phone that had stayed for an hour got no packets after every daemon restarted

**Found by** the second tester of the routing fixes (a model), on real daemons. [Retiring locations](freed-locations-cross-on-two-links.md) caused it, so 0.3.0 does not have it.

**How it showed.** A phone had been associated for over a lease length and a minute, and had renewed as usual. It dozed while all daemons restarted. Other routers then sent it nothing, even once it was awake.

**Cause.** No location survived, so the new one was dated by the association, and looked abandoned. Only a claim of the same age kept such a location in use, and this claim was fresh.

**Fix.** Any running claim keeps its address's location in use, or brings it back.

**Cost.** If a new holder's claim arrives before its location, packets follow the last holder's until it does, as in 0.3.0.

**Considered, and not built.** Dating the location no earlier than the claim's renewal. Two routers that both list the phone would then publish the same version, and the stale list could win.

**Tests.** `Locations.ASleeperThatHasStayedForOverALeaseIsReachedAfterEveryDaemonRestarts`. `Table.AnAbandonedLocationIsRetiredAsItComesAndWaitsForARunningClaim` used to require the faulty rule.
It now requires that an ending brings no location back, and that a running claim does.
