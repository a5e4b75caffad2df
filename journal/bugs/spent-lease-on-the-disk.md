# A lease that was found to be over stayed on the disk, or went back on it for decades

**Found by** the core tester (a model), on real daemons. Both came from the fixes for [K3](k3-dead-lease-from-a-disk.md).

**How it showed.** After the next power cut the lease ran again, in one case with 136 years left.

**Cause.** A record that was dated into the past, and not yet swept, was saved with a negative time. The earlier fix had closed only one path to that.
And the file was not written again if nothing was left in it.

**Fix.** The file's times are clamped where they are written, a spent record is not noted, and dropping one rewrites the file.

**Tests.** `Store.ASpentLeaseIsNotWrittenAgainBeforeTheTableSweepsIt` and `Store.ALeaseThatTurnsOutToBeOverLeavesTheFile`.
