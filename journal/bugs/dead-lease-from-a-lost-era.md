# A dead lease came back from a disk or a backup after a blackout or a switch

**Found by** the core tester and the operator tester (both models), on real daemons.

**How it showed.** A router went off some time after a blackout, or missed a switch, or was given an older backup. Leases that had long run out ran again, and took their addresses from running firm ones.
After one restore, 27 of 40 phones got a NAK, and `history` named a phone that had gone.

**Cause.** A disk's [deadlines](k3-dead-lease-from-a-disk.md) were of an era that ended when every daemon stopped, so nobody could date them. The clock was saved only in leases, so with none running it began again at 1,
and new leases had lower generations than the dead. Two entries of one lease with deadlines of two eras were also read as having none.

**Fix.**
- A lease on a disk shows how far its era had come at least. So a router that starts runs that era on from there, and routers take the latest reading that they hear. That can only leave a lease too long, never too short.
- The lease file also has the clock and the readings of its eras.
- An entry is written to cover the earlier ones of its name, and its deadline then stands for them all.

**What failed.** If every disk was lost, nothing can date a backup, and its generations are by a clock that the district has forgotten. Two rules were tried for a lease from it that would beat a running firm one, and both were undone.
- Not publishing it broke `rival-known-only-from-disk`: it may be running, and its phone must be told that it has lost.
- Publishing it at generation 0 lost running firm leases, as the tester of the lease fixes (a model) showed on real daemons. The rival that seemed to be running could be a stale copy of a released lease, and the next power cut brought the old generation back.

**What is left.** That case (`DeadLeaseExpectedToFail.FromABackupTakesNoAddressFromARunningOneThoughEveryDiskWasLost`).
And a router that is alone cannot tell a second without power from a day, and must renew a firm lease as firm. So it renews one that has run out, if its phone asks
(`DeadLeaseExpectedToFail.IsNotRenewedAsFirmByARouterThatStartsAlone`). For the same reason it bars a phone that walks to it with a later lease on that address
(`DeadLeaseExpectedToFail.DoesNotBarARunningOneThatWalksToARouterThatStartsAlone`): after a second without power, the same frames would come from a squatter. Nor can anyone date a lease that such a router renewed before it went off again.

Renewing a lease from a disk as tentative, while fewer than ten routers are in reach, was tried and undone. It shortens running firm leases after any power cut, and leaves them revocable once the firm record has lapsed:
`small_fragment` broke in 23 of 2,000 explorer seeds.

**Cost.** Up to 201 bytes in the lease file, in an entry that 0.3.0 skips.

**Tests.** `DeadLease.*` in `tests/unit/leasing/eras_test.cpp`.
