# A ban lifted itself at a repeated upgrade

**Found by** the operator's tester (a model), with random bans across both releases: 3 seeds of 8. **Fixed.** It was never released.

**How it showed.** The district went back to 0.3.0, where a ban got a new note. One router was off while the rest upgraded and went back again.
At the next upgrade the ban was gone from every router, and nobody had run `unban`.

**Cause.** The returning router brought the ban's former name, which the others had handed over as lifted. The reader then names the ban after 0.3.0's record,
and lifts all its other names. But the upgrade before had given it that same name, so it was among those lifted.

**Fix.** The name that is being given is never lifted with the rest. It costs nothing.

**Test.** `NoticesFileTest.OrThoughARouterThatMissedAnUpgradeBringsItsFormerName`. The tester's script and its three seeds hold on real daemons.

A throwaway program also gave random bans, unbans, switches, outages and restores to three routers' files, with a model of 0.3.0. Before the fix about 3% of runs lost a ban. After it none of 600,000 did,
including runs in which routers changed release one by one.

**Still open.** About 1 such run in 100,000 brought a lifted ban back. Under 0.3.0 a ban is repeated twice, and a router goes off before each repeat. The rest upgrade and go back.
The first router returns with the ban's oldest name, so the next upgrade lifts only the stamps below that. After an unban, the second router returns with the stamp in between, and the ban stands again.
Another `unban` lifts it. Lifting more stamps could lose a ban, so this is left. `TwoRoutersThatMissedAnUpgradeAndTheWayBackBringNoLiftedBanBack` expects the failure; it was not tried on real daemons.
