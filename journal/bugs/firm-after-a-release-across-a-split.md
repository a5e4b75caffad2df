# A phone that had released its lease got a firm one in a small fragment

**Open. Found by** the core tester (a model), on real daemons. A phone released its firm lease on the large side of a split, walked into a fragment of two, and sent DISCOVER. It got an hour, and not 120 s. 0.3.0 does the same.

**Cause.** The small side has not heard of the release, so it renews the firm lease that it knows.

**Why it stays.** Its routers see the same frames if the phone released nothing, and only reconnects by DISCOVER, as many do. That phone has an existing firm lease, which must stay firm.
A short first ACK was not built: the firm claim would still stand here, so the renewal a minute later would be firm in both histories.

**Test.** `ReleasesExpectedToFail.APhoneThatReleasedAcrossASplitStartsTentativelyInASmallFragment`.
