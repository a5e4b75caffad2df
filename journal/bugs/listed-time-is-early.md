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

**Other orders were still missed.** A phone that roamed to one router, and within a second to another whose daemon was away, and then slept, could stay routed to the first until it woke or that access point dropped it. It did for six of ten.
So could one that asked for the gateway and roamed on within a second, shortly after a renewal. One reading of the list cannot tell these from the opposite order.
A later tester (a model) showed that on real daemons, for six phones of ten; 0.3.0 loses all ten. It also lost two of three that spent 0.4 s at the restarting router and came back with no renewal, where 0.3.0 loses none.

**The fix of the cause.** No rule can order two events by a time that is out by more than their distance. But hostapd keeps the association's time to the microsecond, and only rounds its answer.
So a daemon that attaches now reads the list ten times, 0.1 s apart. Each reading puts the association within one second, and the core keeps their overlap. That is over before the router has caught up.
On real daemons, with a stand-in for hostapd, eight sleepers that left or came back 0.2 to 0.3 s apart were all routed rightly. With one reading, five were not.

It costs hostapd nine more listings at each start of the daemon, one request at a time. Two sightings that are under 0.1 s apart can still be taken in the wrong order. So can those of a station whose report was lost while the daemon ran, since that is read only once.
The tests are `RereadList.*` and `AccessPointsTest.AListedStationIsDatedByItsAssociation`. `ASleeperThatCameBackWithinOneReadingKeepsItsRoute` is expected to fail.

`inactive_msec` would need one reading only. It was not used, since it comes from the driver, and no real one has been tried.

**What failed.** Giving every association its latest time reached all ten. But it took the route of a phone that had passed a router in 0.1 s and slept at the next (`--sleepers --most-routers 24`, seed 7101216).
A rule in the contest alone did nothing, since the new router takes the route without one, and the old wins it back.

**If the old router dies,** there is nobody to compare sightings with. The core tester (a model) showed on real daemons that a sleeper then got nothing until it woke, if it had left within 1.7 s of a renewal or a roam.
The finer time left 0.7 s of that, which is the allowance for clocks when a list is compared with a location's version. A contest with nobody to ask now makes no such allowance.
So a phone that passes a restarting router in under 0.25 s, and sleeps at the next, can lose its route while that next router's daemon is away. It has it back when the two can compare.

**Still open.** The second tester of the routing fixes (a model) showed that cost on real daemons. Phones that passed in 0.13 s or less got nothing for 5.5 s, awake or not, when the two restarts overlapped.
A version is rounded down to 0.25 s, so an earlier association can look later. The expected failure is `RereadListExpectedToFail.APhoneThatPassedByWithinATickIsLeftToItsRouterWhileThatIsAway`.

Allowing one tick mends that, but breaks `ASleeperThatLeftJustAfterARenewalIsFollowedThoughTheOldRouterDies`, so we undid it. Within a tick the two cases look alike, and that sleeper would get nothing until it woke.
The tester also saw phones that passed in up to 0.8 s lose 1.1 to 1.6 s just after their own router came back, in all 7 runs with the finer time and in 1 of 4 before it. That has not been traced, and has no test.
