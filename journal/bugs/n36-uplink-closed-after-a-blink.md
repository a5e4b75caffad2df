# N36: a blink of carrier, or a restart, closes the uplink for seconds

**Found by** the clients and routing testers (models), on real daemons.

**How it showed.** Behind a gateway that answers one ping a second, 0.3 s without carrier kept the uplink `down` for 8 s, and the standby took over. With `uplink_interval_ms = 5000`, a
restart whose first ping was lost closed it until the next.

**Cause.** Only answers ended `down`, eight of them after a failure. Phones' replies could not, since the uplink was not in use. A gateway's ration took three gaps to learn.

**Fix.** With a carrier and a route, an uplink is at once a last resort. Its probation is eight checks without a silence, however few of them are answered. One gap shows a ration. While the route
is missing or new, checks come at the default pace at least.

**Cost.** Up to 32 quick pings when a route appears, whatever the interval.

**Tests.** `UplinkVerdict.ARouteThatReturnsIsUsedAtOnceAndSoonTrustedThoughAnswersAreRationed` and `UplinkVerdict.AtAStartARationIsLearntBeforeAStandbyWouldTakeOver`.
