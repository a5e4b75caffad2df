# Admissions outgrew the room for their values

**Found by** a tester (a model), on real daemons, before any release. No fault is needed.

- Of 500,000 admitted phones, a second router could admit only 390,398 again. Then `admit` and `unadmit` were refused.
- After going back to 0.5.0, 218,591 of 250,000 admissions of 30 days were left, and 114,673 of 130,000 that two routers had given.
- With 105,000 that two routers had given, a router of 0.5.0 and the updated one behind it missed all of 100 new admissions, and 89 of 105 endings.

**Cause.** Admissions are bounded in bytes as well as in number: 2,560 kB in 0.5.0, and 12 MB here. A plain admission of 0.5.0's has no value. [Stamps](later-order-is-undone.md) and givers made it 6 to 12 bytes, and [the order that it replaced](thiefs-orders-outlast-revoke.md#the-fix-lost-honest-orders) 23 to 34. The first and third cases passed before that last change.

**Fix, for this release's routers.** The bound is 32 MB. The file may grow to twice what it needs, which could now have passed the 64 MB that a daemon reads, so it is also replaced at that size.

**Cost.** A full router can use 20 MB more. One that was under the old bound uses no more.

**Tests.** `RoomForAdmissions.*`, each of which failed without its half of the fix.

## 0.5.0's room

750,000 records leave 3 bytes for each. These ways were rejected, by reading:

- Writing the replaced order as differences saves about 5 bytes, and only moves the threshold.
- 0.5.0 counts a signature as it does a value, and keeps only 8,192 records of unknown kinds.
- What 0.5.0 skips, it neither relays nor puts in its checksums, so neighbours would pull from each other without end.

- One file, with the rest in entries that 0.5.0 passes over, would pass the 32 MB that it reads at about 600,000 admissions.

**Fix.** Plain forms, with checksums and a file of their own. A digest has both checksums, which shows the form that its sender reads. A neighbour gets no record before its digest has come.
I first used a feature bit, but one more byte in each Hello changed every seeded run. One downloader of `none-of-200-downloaders-starves` then starved, on its own seed and on 1 of 20 others. That was not traced.

A plain form looks like an order of 0.5.0's, which used to beat all of its version. It now goes by 0.5.0's own rank, and yields to a full form with its version and end.
A loser with no stamp is no longer kept as the replaced order, since a thief's own order would come back that way from any router of 0.5.0.

**Cost.** A second checksum of each record, and a second sync for each `admit`. If a thief's neighbours all run 0.5.0, `revoke` cannot undo its orders, as in 0.5.0.
An order that crossed the thief's by way of 0.5.0 is not put back.

**Tests.** `PlainForms.*`, `TheMostAdmissionsFitARouterOfTheLastRelease`, and `tests/system/test_admissions_beside_last_release.py` with the real 0.5.0, mixed and going back. `TIDEMESH_ADMISSIONS=750000` runs that at the full count, which passed in 394 s.
