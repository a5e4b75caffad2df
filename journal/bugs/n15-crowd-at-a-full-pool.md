# N15: a crowd at a nearly full pool stalls its router

**Found by** the stress tester (a model), on real daemons.

**How it showed.** 200 addresses of a /14 are free, and 1,000 phones ask at one router. In the last run, on a busy machine, perfect links went down 13 times, and a roam between two other routers took 8 s.

**Cause.** Each attempt scanned whole arcs for vacancies, and all that were due ran in one turn of the event loop.

**Fix.** In a large, tight pool, all phones share one search of each arc, which goes on from where it stopped and begins again every 0.5 s. A router that asks only whether its own arc has
an address stops at the first. The tester's script now holds.

**Cost.** An address that comes free there may be missed for 0.5 s. One turn may still read the whole pool once for each grade.

**Tests.** `NearlyFull.ADiscoverReadsLittleOfANearlyFullPool` and `NearlyFull.ACrowdSharesOneSearchOfThePool`. They count lookups, so that they do not depend on the machine.
