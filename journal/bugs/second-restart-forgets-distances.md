# A second restart forgot the distances on which a neighbour's trail rested

**Found by** the explorer (`--first 1010553`). The routes to a border's outbound address looped between two routers for 12 s, until the run ended.

**History.** Router 0 is cut off from router 1, and keeps its trails through it. Router 1 restarts twice while it has no route to the border. The link comes back, and router 0's
first page still offers its old routes, since it had nobody to send the retractions to. Router 1 takes one, loses it at once, and keeps a trail through router 0.

**Cause.** A daemon wrote a feasibility distance to the restart file only when it advertised it. So one that it had only inherited was lost at the next restart. That was meant to stop restarts
from keeping a trail for ever. But the third daemon's id still said that it had the distances, so router 0 kept its trail, and the old offer was feasible.

**Fix.** A daemon passes on every distance that it inherits, with the time since which none has advertised it. The distance and its trail then end after their usual ten and five minutes.
The time is in what was padding, so the file's version stays, and a time that makes no sense is ignored. The default route had the same fault, by reading. Its distance is passed on too, and its inherited way is not.

**Not chosen.** A neighbour could end its trails at a second restart. But it cannot tell that from a daemon that crashed before it took over, whose file is whole, so packets would be lost for nothing.

**Tests.** `two-restarts-keep-the-distances-that-trails-need` and `Restarts.ADistanceIsPassedFromDaemonToDaemonForTenMinutes`.
