# N69: a crowd with rapid commit paid the router's address limit twice

**Found by** the clients tester (a model), on real daemons.

**How it showed.** Of 2,500 new phones at a router 140 ms from the others, about 500 had no address after 34 s.

**Cause.** A DISCOVER with rapid commit paid for any address. When it got an offer, the REQUEST paid again for the one that it named.

**Fix.** The open exchange remembers that it has paid, so a repeat and the REQUEST for its offer are free. The stations' budgets are no place for that: they hold as few as 2,048 stations, so a larger crowd's retries would pay again.

**Cost.** None.

**Test.** `GuardTest.ACrowdPaysOnceForEachAddressThoughRapidCommitFallsBackToAnOffer`.
