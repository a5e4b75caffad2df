# A firm lease was granted though ten routers were never together

**Found by** the explorer, seed 970009194. **Open.** It has not been shown on real daemons.

**How it showed.** Of exactly ten routers, one was cut off for 0.1 s, a second for 1.1 s, and a third then died. A phone that asked meanwhile got a firm lease among nine.

**Cause,** by reading. A router that answers an earlier and a later ballot counts for those in between, so that a lost packet does not hold up a lease. The second router answered before and after its cut.

**Not fixed, and not tried.** From its answers, a short cut looks the same as lost packets.

**Test.** `ten-routers-never-at-once` is expected to fail.
