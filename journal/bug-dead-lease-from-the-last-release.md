# A dead lease that 0.3.0 had saved took the address from a running firm one

**Found by** the operator tester (a model), on real daemons.

**How it showed.** A router that was off during the upgrade came back, or a backup from before it was restored. Phones with running firm leases got a NAK.

**Cause.** 0.3.0 wrote no [deadlines](bug-k3-dead-lease-from-a-disk.md), so its leases ran again for all that the disk gave them. They won by their generation, since the later lease had none while its owner was off,
or since the clock had begun again at an upgrade with no lease running.

**Fix.** Such a record gets a deadline in an era that no clock has, which stays with it in the table and on every disk. Between two firm leases, or two tentative ones, it loses. A renewal has no such mark.
If it is dead, the running lease must win. If both run, one had to lose anyway. The claim keeps its name, so endings and disks still know it.

**Not chosen.** Dating it by 0.3.0's stamps would end running leases, as [that release did](bug-n2-stamps-taken-for-time.md). [Lowering its generation](bug-dead-lease-from-a-lost-era.md) has failed before.

**Cost.** Until its first renewal after the upgrade, a running lease loses a real conflict that its generation would have won.

**Left.** A dead firm lease from such a file still beats a tentative one, and keeps its address out of use for what the disk gave it.

**Tests.** `Upgrade.*` in `tests/unit/leasing/upgrade_test.cpp`.

**What a later tester (a model) found.** The cost shows if a router that missed the upgrade starts alone and [renews a dead lease](bug-dead-lease-from-a-lost-era.md). That lease then beats a running one of 0.3.0's, where the later grant used to win.
And 0.3.0 forgets the eras. So a router that is off while the district goes back to it, and until the next upgrade, brings dead leases that nothing can date, and they beat 0.3.0's. So does the copy in `/run` of a daemon that crashed before going back.
The fix stays, since every district upgrades and few go back. `UpgradeExpectedToFail.ADeadLeaseOfARouterThatMissedTheWayBackAndTheNextUpgradeTakesNoAddress` shows it.
