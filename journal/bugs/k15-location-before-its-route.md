# K15: a router that a sleeper had left took its route at a merge

**Found by** the audit, seed 8123.

**Cause.** A location can come before the route to its router. The old router then had nobody to ask, and won its contest after 0.3 s.

**Fix.** A contest is won unopposed only once the other's location has been known for 1 to 2 s.

**Cost.** A sleeper waits that much longer for its route, if a new location from a router that is dead or cut off takes it. A route that lags by more still lets the old router in, until the two can compare sightings.

**Test.** `OnePhone.ARouterThatItLeftWaitsForTheRouteThatFollowsALocation`. The cause was found by reading, and the audit's seed was not run again. In that seed the sleeper's
real router also threw it off, which this test does not bring about.
