# A healed link lost to a very lossy one

**Found by** the tester of the routing fixes (a model), on real daemons.

**How it showed.** After five flaps a link was clean again, but packets went round by one that lost 68% of attempts. Pings lost 12 to 42% for the 70 s that were watched.

**Cause.** [A fix for flapping links](n52-traffic-stays-on-a-bad-link.md) made such a link cost 2,000 for 80 s. The lossy one cost about 1,000.

**Fix.** That change is undone, so a damped link costs 500 again. A path's metric does not tell many clean hops from one bad one, so no cost serves both cases.
The old bug loses packets only while a link is really failing, and needs a way round of eight hops or more.

**Cost.** The old bug is open again: `AFlappingLinkLosesToTwelveCleanHops` is expected to fail.

**Test.** `PoorLinks.OneThatIsVeryLossyLosesToOneThatHasStoppedFlapping`.
