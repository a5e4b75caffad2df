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

## After going back

**Found by** a later tester (a model). 0.3.0 forgets the eras. So a router that is off while the district goes back to it, and until the next upgrade, brings dead leases that nothing can date. They beat 0.3.0's running ones,
which that release's own rule had let win. So did the copy in `/run` of a daemon that crashed before going back.

**Fix.** Both records are from disks, and the stamps say which is the older, since the clock goes on through every switch. A record whose deadline has a lower stamp than the renewal of one of 0.3.0's now ranks below it.
This only ranks two claims of which one must lose, and ends none. The bar is the latest such renewal on the address, so that three claims cannot beat each other in a ring.

**Cost.** If no lease ran at the upgrade, the clock began again, and a dead lease of 0.3.0's may have the higher stamp. It then wins, as it did in 0.3.0, if it is first heard of while the running lease is itself from a disk:
between a start of every router and that lease's next renewal (`ClockBegunAgainExpectedToFail.NorDoesOneThatIsRestoredInTheBlackout`). Once it has been heard of, the clock has jumped past it.
The two records are alike in both histories. The old fault could befall any district, and this one only a district that had no phone at its upgrade.

**Tests.** `Upgrade.ADeadLeaseOfARouterThatMissedTheWayBackAndTheNextUpgradeTakesNoAddress` and `Winner.ARecordOfTheLastRelease*`.

## After a lone renewal

A router that missed the upgrade may start alone and [renew a dead lease](bug-dead-lease-from-a-lost-era.md). That beats a running one of 0.3.0's, where the later grant used to win. Both phones then hold an acknowledged firm lease, and one must lose
(`UpgradeExpectedToFail.ADeadLeaseThatALoneRouterRenewedTakesNoAddress`).
The merge has the same two records, a fresh renewal with low stamps and one of 0.3.0's with high ones, when the clock began again and a backup is restored, and there the renewal must win.

Letting a renewal among fewer than ten keep the mark of 0.3.0's was considered, and not built. A witness's copy has no deadline, so routers would rank one record in two ways.
