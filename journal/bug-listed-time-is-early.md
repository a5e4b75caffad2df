# A sleeper that roamed into a restart stayed routed to its old router

**Found by** the core tester (a model), on real daemons.

**How it showed.** Ten phones asked their router for the gateway, roamed within 0.4 s to one whose daemon was restarting, and slept. Seven got no packets.

**Cause.** hostapd's `connected_time` is in whole seconds, and the earliest time was taken. So the old router's last sighting seemed the later.

**Fix.** An association that is clearly later than the phone's location is given the latest time that it can have. Nine of the ten are then reached in 1.6 s.

**Cost.** A phone that visits a restarting router for under a second, goes back and sleeps at once can be routed to the wrong one until it wakes.

**Test.** `OnePhone.OneThatCameInARestartIsFollowedThoughItsListedTimeIsALittleEarly`.

**The first fix missed** a phone whose location was itself within about 2 s of the association, as after a renewal. The old router now says, in its answer, when the phone came to it.
An association after that is given its latest time too, so the cost above applies to such a phone as well. The tests are `CoarseList.*`.

**That caused a regression,** which a tester (a model) found on real daemons. Ten phones renewed, spent 0.4 s at the restarting router, went back and slept, and six got no packets.
Their access point still listed them, so it reported no return. Now a request for the gateway after 0.2 s of silence counts as one.
Counting every such request undid the fix for phones that send one after each ACK.

**Still open.** A phone that roams to one router, and within a second to another whose daemon is away, and then sleeps, may stay routed to the first until it wakes or that access point drops it. It did for six of ten.
So may one that asks for the gateway and roams on within a second, shortly after a renewal. The list's whole seconds cannot tell these from the opposite order.
A later tester (a model) showed that on real daemons, for six phones of ten; 0.3.0 loses all ten. It also lost two of three that spent 0.4 s at the restarting router and came back with no renewal, where 0.3.0 loses none.
The test is `CoarseListExpectedToFail.ASleeperThatCameInARestartJustAfterAnotherRoamIsFollowed`.

**What failed.** Giving every association its latest time reached all ten. But it took the route of a phone that had passed a router in 0.1 s and slept at the next (`--sleepers --most-routers 24`, seed 7101216).
A rule in the contest alone did nothing, since the new router takes the route without one, and the old wins it back.
