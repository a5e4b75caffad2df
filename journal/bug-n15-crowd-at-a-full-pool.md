# N15: a crowd at a nearly full pool stalls its router (open)

**Found by** the stress tester (a model), on real daemons.

**How it shows.** 200 addresses of a /14 are free, and 1,000 phones ask at one router. In the last run, on a busy machine, perfect links went down 13 times, and a roam between two other routers took 8 s.

**Cause.** Each attempt scans whole arcs for vacancies, and all that are due run in one turn of the event loop.

**Not tried.** A count of vacancies for each arc, and a bound on the work of one turn.

**Test.** `ExpectedToFail.ADiscoverReadsLittleOfANearlyFullPool` counts one search's lookups, and not the stall, so that it does not depend on the machine. In a pool that is 90% full it meets its bound.
