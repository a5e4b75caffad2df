# K3: a dead firm lease came back from a disk, and beat a running one

**Found by** the audit and the explorer, and shown on real daemons by the promises tester (a model).

**How it showed.** A router was off while a firm lease on its disk was released or ran out. It came back, and the phone that now had the
address tentatively was refused.

**Cause.** Time stands still on a disk. The only cure was a list of the last 512 records that each router had freed, which is under a minute of a real district,
and which itself ended running leases ([N2](n2-stamps-taken-for-time.md)).

**Fix.** The routers that stayed up do know how long it has been. So the table's clock now has an *era*, which names one unbroken run: it spreads with the
readings, and a jump to a stamp from a disk begins a new one. Each lease on a disk has its deadline in the era of the clock that saved it, and carries it
through the table. Any router whose clock is of that era gives the record its true lifetime, as it arrives or when the router joins the era. So nothing is ended and nothing
races: the dead record is dropped at the first router of the running side. A record with such a deadline supersedes only those whose deadline is in the same era and no later, so it
cannot take a running lease with it.

**The first version failed** in a young, quiet district, as the tester of the disk fixes (a model) showed in 3 runs of 4. Routers that start together each have an era, and
swapped them back and forth for as long as one seemed a tick ahead, and only when a batch happened to go. A lease saved meanwhile had a deadline in an era that was then given up. Now the higher era stands between
clocks that are within a tick, a router that joins an era says so at once, and its disk is dated again.

The tester of the lease fixes (a model) then found that only the table's copy was given its true lifetime. The disk's kept the long one, passed it to the next renewal, and saved that as a true deadline.
The disk's copies are now dated too (`Store.AnOutageDoesNotLengthenTheNextRenewalOnTheDisk`).

That caused a worse bug, which the second tester of the core's fixes (a model) found. A record that had ended before the file's clock began was written with a negative time, and came back after a power cut
as firm for decades. Records that turn out to be over are now dropped as they are dated (`Store.ALeaseThatEndedBeforeTheFilesClockBeganIsNotWrittenAgain`).

That tester also showed that a router whose clock is ahead, as one with a battery is after a blackout, ends the district's era when it joins. A disk that was off then could no longer be dated, which
0.3.0 sometimes got right. Routers now keep the last 16 eras that they have left running, and pass them on. Only an era that two routers shared is kept, and only by a router that has known a lease,
or every restart would push one out. The message is some 12 bytes for each era, once a minute on each link.

Two testers (each a model) saw two more faults by reading, and unit tests showed both. A DECLINE kept its lease's deadline, so dating cut its quarantine; it now has none
(`DeadLease.ADeclineKeepsItsQuarantineThoughTheLeaseFromTheDiskProvesToBeOver`). And a dead lease whose prefix had been advertised was published again as firm, and beat a running firm one. It is now published as a new
tentative claim at generation 0 (`DeadPrefix.*`).

Later finds are [dead leases after a blackout or a switch](dead-lease-from-a-lost-era.md), and [from before the upgrade](dead-lease-from-the-last-release.md).

**What is left.** The old rules are not restored, since they lost running firm leases. If no router or disk of the fragment saw the lease's era pass its deadline, or the file is 0.3.0's, nothing shows that the lease is dead, and the firm one stands. A
district that was dark for a second and one that was dark for a day have the same disks. With IPv6, a lone router that has meanwhile hosted the phone keeps the longer
lifetime, since it may have advertised it. If it restarts before it meets the rest, it forgets that, and the prefix outlasts the lease. Clocks of one era that are cut off from each other drift, and the margin for that and for slow paths is 5 s.

A fix for that prefix was tried, and undone. A router among fewer than ten saved and published a tentative claim as soon as it hosted a phone with a lease from its disk. The prefix then stayed leased through
a restart. But a release across the split did not end that claim, so a released lease ran again after one restart (`DeadPrefix.DoesNotOutlastAReleaseAcrossASplit`).

**Cost.** 3 bytes in each message of the table, 7 in each lease on the disk (35 before), and 8 of memory for each lease from a disk until it is renewed. The file is still
version 1, and 0.3.0 reads it.

**Tests.** The scenario `dead-lease-from-two-disks-that-start-alone`, the `Deadline` tests in `tests/unit/table`, the `Eras` and `FormerEra` tests, and `dead-lease-after-an-older-clock-joins`, which fails on 20 of 20 seeds without former eras.

**Expected to fail.** `dead-lease-after-every-router-was-off`, and `APrefixThatWasAdvertisedFromAnOldDiskStaysLeased`.
