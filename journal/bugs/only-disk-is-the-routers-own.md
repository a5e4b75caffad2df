# Leases ran out at the only disk that worked

**Found by** a tester (a model), in a triangle whose other two disks hung. The lab allowed it.

**Cause.** A witness whose disk had failed said nothing, and the granter waited for it without end. Three more faults lay beside that: a duplicate once the only disk was lost, 30 s told from no disk,
and a stand-in that counted as two disks if it restarted, since routers were compared by their runs.

**Fix and cost.** [Renewing on one disk](../one-disk.md). Disks are counted by hardware id.

**The checks.** `address_kept` now demands a renewal if the router's disk or a neighbour's works. `lease_saved` no longer excuses a second grant after a short ACK to a reconnection, and a disk that failed before the last whole ACK excuses no short one.

**Tests.** `renewals-at-the-only-disk-that-works`, `granter-with-the-only-disk-is-lost`, `stand-ins-disk-is-lost-after-a-long-split`, `stopgap-is-lost-with-its-routers-disk`, `only-disk-comes-back-as-an-old-one`,
`far-steward-hears-of-a-lease-that-one-disk-renewed`, `second-restart-after-the-only-disk-is-lost`, `phones-wait-at-a-steward-that-lost-the-only-disk`, `failed-writes-outdate-a-lease-that-one-disk-renews`, `AStandInThatHasRestartedIsNotItsOwnWitness`, `ALeaseThatOnlyADiskVouchesForIsToldOnceOneDiskHasItsRenewal` and `model.only_disk_*`.
