# A ban lifted itself at a repeated upgrade

**Found by** the operator's tester (a model), with random bans across both releases: 3 seeds of 8. **Fixed.** It was never released.

**How it showed.** The district went back to 0.3.0, where a ban got a new note. One router was off while the rest upgraded and went back again.
At the next upgrade the ban was gone from every router, and nobody had run `unban`.

**Cause.** The returning router brought the ban's former name, which the others had handed over as lifted. The reader then names the ban after 0.3.0's record,
and lifts all its other names. But the upgrade before had given it that same name, so it was among those lifted.

**Fix.** The name that is being given is never lifted with the rest. It costs nothing.

**Test.** `NoticesFileTest.OrThoughARouterThatMissedAnUpgradeBringsItsFormerName`. The tester's script and its three seeds hold on real daemons.
