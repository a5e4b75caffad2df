# A released lease beat a running one

**Found by** recordings of real daemons under faults, and traced by the record's tester (a model). At a merge, a phone was thrown off and renumbered for a lease whose phone had released it. A phone that had released its lease also got a firm one from two routers.

**Cause.** A RELEASE wrote nothing, so the claim kept its rank.

**Fix.** The router ends the claim, and first publishes one in its place that lasts as long but is tentative and doubted. That is the lowest rank that 0.5.0 knows, so both releases name the same winner.
The address stays taken, so a RELEASE that is read late frees nothing. The phone's next request makes a new claim, as after a blackout.

**Tests.** `Releases.AFirmLeaseThenLoses…` and `Releases.TheNextLeaseIsFirmOnlyAmongTenRouters`. The model searches releases in a split, and late ones.

**What failed.** The ending was at first a plain revocation. A disk can publish it before the claim that replaces it, and the explorer then saw a lease revoked with no rival. It now has a stamp that marks it, and is not reported.

**Cost.** Two records in the flood and in memory for each RELEASE. `leases` shows a released lease as tentative. A phone with 32 records leaves its lease as it is.

**Open.** The record's tester (a model) showed that a released claim still bars a phone which walks in from across a split, with a lease that is unknown here (`AReleasedLeaseBarsNoPhoneFromAcrossASplit`).
To serve it would let any station that names the address take it, though the RELEASE may have been read late. No fix was tried.
