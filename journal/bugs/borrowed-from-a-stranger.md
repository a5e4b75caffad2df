# One fragment granted an address twice as it met routers that it had never known

**Found by** the explorer: seed 960003806 with `--sleepers`. It was not tried on real daemons.

**How it showed.** Two phones got firm leases on one address, 16 ms apart, from two routers of one fragment of ten. A link to seven strangers had come up 80 ms before.

**Cause.** One of the two routers had no address left, and borrowed from a stranger. The other had not heard of that stranger yet, so both took the address for their own. Nobody borrows from a router
in its first 2 s back from a split, for this very reason, but a stranger had no seat to be absent from.

**Fix.** The 2 s also count from a router's first coming in reach. A route that is lost and repaired within them no longer ends them.

**Cost.** In a pool of 4,096 addresses or fewer, a phone waits up to 2 s if only a router that was just met has an address. A router that starts is not ready for longer than that, so a start costs nothing.

**Still so.** In a larger pool a router borrows from such a one at once, as it does after a split. The two would have to draw one address of a large arc within the time that a route takes to spread.

**Tests.** `crowd-as-strangers-meet` fails on 20 of 20 seeds without the fix, and on none with it. `Ring.ARouterHasJustComeIfItWasAStrangerOrAbsent` has the rule.

**Since 0.5** the 2 s hold in every pool. `Loans.NoneIsAskedOfARouterThatHasJustComeHoweverLargeThePool` has the rule.
