# A router that only listed a sleeper took its route

**Found by** the core tester (a model), on real daemons. 0.3.0 held in the same case.

**How it showed.** A phone stepped over to a router whose daemon was away, went back, and slept. When its own router later restarted gracefully, the other took the route, and the phone got nothing for 7 s.
The same happened whenever that other router was cut off or paused.

**Cause.** A router that only lists a phone keeps its contest open, and must not win it just because nobody answers. That guard asked whether the phone had ever been heard, but a list's time can count as a sighting.

**Fix.** The guard also holds while the list is the latest evidence. The router probes the phone about once a second meanwhile, since a contest with nobody to ask sent no probes.

**Cost.** Those probes. A sleeper that did move to the listing router, and whose old router had won the route back and then dies, has no route until it answers or sends, or the old router returns.

**Tests.** `StaleList.*`.
