# An earlier release ended a later lease at a merge

**Found by** the core tester (a model), on real daemons.

**How it showed.** A router gave a tentative lease, and lost power. The lease was made firm elsewhere, and released. The router started alone, and answered the phone's DISCOVER with the same address.
At the merge every table had only the release. In a tight pool another phone got the address 11 s later.

**Cause.** The new claim had a new nonce, but the generation of the one on the disk, and a stamp from a clock that had stood still. An ending supersedes a claim of its generation with another nonce
if it has the later stamp and lasts longer, which that of a firm lease does against any tentative one.

**Fix.** A tentative claim that a DISCOVER draws from a lease on a disk takes the next generation up.

**Not chosen.** An ending could spare all tentative claims with another nonce. But the firm record that it replaces supersedes those, so by reading, routers that never saw that record would keep a claim which the others have dropped.

**Cost.** The claim from the disk stays beside the new one until it runs out.

**Left.** A claim at generation 0 stays there, since any other would say that an owner had backed it. So the fault remains if the address's owner was out of reach both at the grant and at the promotion
(`EarlierReleaseExpectedToFail.SparesALeaseThatNoOwnerHasBacked`).

**Test.** `EarlierRelease.SparesALeaseFromARouterThatStartedAloneAfterIt`.

## Still open: two more ways

**Found by** the leases tester (a model), on real daemons. Both end as above, with the lease lost at the merge.

- The lone router renews the lease from its disk before the phone walks away and releases. The renewal has no deadline and outranks the disk's record, so `Granter::write` does not raise the generation,
  though the clock still lags (`EarlierReleaseExpectedToFail.SparesALeaseFromALoneRouterThatHasRenewedTheOneOnItsDisk`).
- The granter and its witness both have the lease on disk, and start alone in turn. Each picks the same next generation, so an earlier ending can have it after all. This way has no test.

**Tried.** In `supersedes`, an ending superseded only records with its own nonce. Both expected failures then kept their leases, but four tests broke:

- `Merge.OrderAndRepetitionChangeNoAnswer` and `Merge.SurvivorsOfAnyPartStandForThatPart`. A renewal supersedes an older claim with another nonce, and its ending would not, so tables depend on the order of arrival.
- `Releases.ALeaseStaysReleasedWhenItsFirstGranterStartsAgainAlone` and `Store.AReleaseAlsoEndsWhatThePhoneLeftBehindByADiscover`. `Granter::end_claims` ends only the claims that are still in the table.
  One that a later DISCOVER superseded stays on its granter's disk, and comes back at a restart.

So that rule also needs live claims to spare other nonces, which leaves a record behind at every DISCOVER.
