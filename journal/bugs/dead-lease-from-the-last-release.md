# A dead lease that 0.3.0 had saved took the address from a running firm one

**Found by** the operator tester (a model), on real daemons.

**How it showed.** A router that was off during the upgrade came back, or a backup from before it was restored. Phones with running firm leases got a NAK.

**Cause.** 0.3.0 wrote no [deadlines](k3-dead-lease-from-a-disk.md), so its leases ran again for all that the disk gave them. They won by their generation, since the later lease had none while its owner was off,
or since the clock had begun again at an upgrade with no lease running.

**Fix.** Such a record gets a deadline in an era that no clock has, which stays with it in the table and on every disk. Between two firm leases, or two tentative ones, it loses. A renewal has no such mark.
If it is dead, the running lease must win. If both run, one had to lose anyway. The claim keeps its name, so endings and disks still know it.

**Not chosen.** Dating it by 0.3.0's stamps would end running leases, as [that release did](n2-stamps-taken-for-time.md). [Lowering its generation](dead-lease-from-a-lost-era.md) has failed before.

**Cost.** Until its first renewal after the upgrade, a running lease loses a real conflict that its generation would have won.

**Left.** A dead firm lease from such a file still beats a tentative one, and keeps its address out of use for what the disk gave it.

**Tests.** `Upgrade.*` in `tests/unit/leasing/upgrade_test.cpp`.

## After going back

**Found by** a later tester (a model). 0.3.0 forgets the eras. So a router that is off while the district goes back to it, and until the next upgrade, brings dead leases that nothing can date. They beat 0.3.0's running ones,
which that release's own rule had let win. So did the copy in `/run` of a daemon that crashed before going back.

**Tried and undone.** A record whose deadline had a lower stamp than the renewal of one of 0.3.0's was ranked below it. That mended this case, and broke two others, both after a plain upgrade at which the clock began again:

- A dead lease of 0.3.0's won if it came back in a blackout (`ClockBegunAgain.NorDoesOneThatIsRestoredInTheBlackout`).
- The fix's tester (a model) showed on real daemons that routers named different winners, and that a running firm lease got a NAK. Only a copy from a disk has a deadline, so the rank differed between copies of one record.

Every district upgrades and few go back, so the old bug stays. `UpgradeExpectedToFail.ADeadLeaseOfARouterThatMissedTheWayBackAndTheNextUpgradeTakesNoAddress` shows it.
That tester also showed that the dead lease can win after the running one has renewed, by its generation, with or without that rank.

## After a lone renewal

A router that missed the upgrade may start alone and [renew a dead lease](dead-lease-from-a-lost-era.md). That beats a running one of 0.3.0's, where the later grant used to win. Both phones then hold an acknowledged firm lease, and one must lose
(`UpgradeExpectedToFail.ADeadLeaseThatALoneRouterRenewedTakesNoAddress`).
The merge has the same two records, a fresh renewal with low stamps and one of 0.3.0's with high ones, when the clock began again and a backup is restored, and there the renewal must win.

Letting a renewal among fewer than ten keep the mark of 0.3.0's was considered, and not built. A witness's copy has no deadline, so routers would rank one record in two ways.
