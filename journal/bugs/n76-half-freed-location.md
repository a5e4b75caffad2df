# N76: a merge while routers were freeing a location left a black hole

**Found by** the core tester (a model), on real daemons.

**How it showed.** A phone stepped across a split and back. The split healed when only some routers had freed the location that it left. Those that had it kept it for good,
and the phone's router never learnt that it was beaten.

**Cause.** The router at the cut had freed the higher location, so did not pass it on. One further in rejected the true location, and said so only if the winner's router was out of reach.

**Fix.** Such a location now lasts a lease length, and by then the phone has renewed under a higher version, unless its side's clock lags. For that case, a router also tells the
loser's router when the winner is old enough to be freed. That message is rationed and is not repeated; a renewal is the fall-back.

**Cost.** That of [N16](n16-lasting-loop.md).

**Test.** `Locations.OneThatAPhoneLeftAcrossASplitGivesWayAtTheMerge`. None covers the message for a lagging clock.
