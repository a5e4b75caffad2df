# A released lease beat a running one

**Found by** recordings of real daemons under faults, and traced by the record's tester (a model). At a merge, a phone was thrown off and renumbered for a lease whose phone had released it. A phone that had released its lease also got a firm one from two routers.

**Cause.** A RELEASE wrote nothing, so the claim kept its rank.

**Fix.** The router ends the claim, and first publishes one in its place that lasts as long but is tentative and doubted. That is the lowest rank that 0.5.0 knows, so both releases name the same winner.
The address stays taken, so a RELEASE that is read late frees nothing. The phone's next request makes a new claim, as after a blackout.

**Tests.** `Releases.AFirmLeaseThenLoses…` and `Releases.TheNextLeaseIsFirmOnlyAmongTenRouters`. The model searches releases in a split, and late ones.

**What failed.** The ending was at first a plain revocation. A disk can publish it before the claim that replaces it, and the explorer then saw a lease revoked with no rival. It now has a stamp that marks it, and is not reported.

**Cost.** Two records in the flood and in memory for each RELEASE. `leases` shows a released lease as tentative. A phone with 32 records leaves its lease as it is.

**Open.** The record's tester (a model) showed that a released claim still bars a phone which walks in from across a split, with a lease that is unknown here (`AReleasedLeaseBarsNoPhoneFromAcrossASplit`).
To serve it would let any station that names the address take it, though the RELEASE may have been read late. These rules were reasoned through, and none was built:

| Rule | Why not |
|---|---|
| A claim that yields bars no phone that names its address. | An old holder that comes back with a dead lease names it too. If the RELEASE was late, one fragment has then granted the address twice, which is worse than a renumbering. |
| The same, but only if the kernel's time shows that the RELEASE came after the last renewal | That does rule out a stalled daemon. But a dual-stack phone goes on using its prefix after a RELEASE, and was told that it may. A forfeit makes the same record with no RELEASE at all, and 0.5.0's records have no field to tell them apart. |
| Ask the phone that released it. | A sleeper is as silent as one that has gone. |

Two histories give the walker's router the same table and frames. In one, the first phone released its lease and left, and the walker's lease runs beyond the cut: it should keep its address.
In the other, the RELEASE was held up before its router's kernel had it, the first phone has a later ACK and sleeps, and the walker's lease ran out long ago: it must be refused. An INIT-REBOOT does not say how old its lease is.
With stalls only in daemons, the second rule would separate them in a district without IPv6, so this stays a known issue.

**Also open: the grant crosses before its ending.** The same tester once saw a rival thrown off 14 ms after a merge, for a lease that had been released 25 s before. A model reproduced that in the simulator.
The grant was made before the cut was noticed, and so by reading waited in the link's stream, which resumes after an outage of up to 60 s. It crossed 8 ms ahead of its ending, and the rival's router acted at once.
There the rival keeps its address, since the ending comes before its next request. `released-lease-crosses-before-its-ending` is expected to fail. It does on 20 seeds of 20, and on none if the grant is 3 s later.
A wait before every eviction would cover it, but the rival's router cannot tell that more is on its way. No fix was tried.

**In 0.6** [a challenge](../challenges.md) replaced the rules for a winner that may be unused, and mended the conflicts that are called open above.
