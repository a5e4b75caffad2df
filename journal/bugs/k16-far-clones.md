# K16: far clones kept taking the route from each other

**Found by** the audit. The promises tester (a model) showed it on real daemons, 8 hops of 300 ms apart.

**Cause.** A router gave way after a number of rounds: three answers just after losing the route, and then two more take-backs if its phone kept asking for the gateway.
Each round takes a round trip, so at 4.8 s the fight lasted over 20 s. A clone also stayed reported only while the other's sighting was under 0.9 s old, with nothing allowed for the path.

**Fix.** Two such answers over a second apart make a router give way. After the first, it waits up to 0.2 s for the next before it takes the route back. The report allows for the round trip.

**Cost.** A phone that hovers between two lampposts with a round trip of over a second, and whose returns no access point reports, can be held for a contest.
Settling still takes one and a half round trips, and the report one more. Past a round trip of 10 s, the first answer is forgotten before the second comes.

**Test.** The scenario `far-clones`. The audit's own two seeds were not run again.

**What failed.** Counting the second answer alone saved only one round: the router had taken the route back on an older sighting before the answer came.
