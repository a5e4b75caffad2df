# N78: after a restart in a split, the router that a sleeper had left took its route

**Found by** the core tester (a model), on real daemons.

**Cause.** A restart forgot when each phone was last heard. At the merge any older sighting won the contest.

**Fix.** The location that the last run published says when it saw the phone, and hostapd's list says when it associated. The later of them stands in a contest until the phone is
heard again, and dates the new run's location, so that a second restart does not make it look fresh.

**Cost.** None.

**Test.** `OnePhone.AsleepItKeepsItsRouteAtAMergeThoughItsRouterHasRestarted`.
