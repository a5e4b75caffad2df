# An earlier release ended a later lease at a merge

**Found by** the core tester (a model), on real daemons.

**How it showed.** A router gave a tentative lease, and lost power. The lease was made firm elsewhere, and released. The router started alone, and answered the phone's DISCOVER with the same address.
At the merge every table had only the release. In a tight pool another phone got the address 11 s later.

**Cause.** The new claim had a new nonce, but the generation of the one on the disk, and a stamp from a clock that had stood still. An ending supersedes a claim of its generation with another nonce
if it has the later stamp and lasts longer, which that of a firm lease does against any tentative one.

**Fix.** A tentative claim that a DISCOVER draws from a lease on a disk takes the next generation up. No earlier ending has that one.

**Not chosen.** An ending could spare all tentative claims with another nonce. But the firm record that it replaces supersedes those, so by reading, routers that never saw that record would keep a claim which the others have dropped.

**Cost.** The claim from the disk stays beside the new one until it runs out.

**Left.** A claim at generation 0 stays there, since any other would say that an owner had backed it. So the fault remains if the address's owner was out of reach both at the grant and at the promotion
(`EarlierReleaseExpectedToFail.SparesALeaseThatNoOwnerHasBacked`).

**Test.** `EarlierRelease.SparesALeaseFromARouterThatStartedAloneAfterIt`.
