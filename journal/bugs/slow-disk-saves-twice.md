# Slow disks starved phones

**Found by** the core's tester (a model), with syncs of 2.6 s on real daemons. A phone gave up its firm lease, and a new one had no ACK in 32 s.

**Cause.** A claim outlasts its lease by 2 s. If saving it took longer, it was saved and witnessed again. A retry with a new transaction began all that afresh.

**Fix.** The ACK gives the time that the saved claim has left, if that is seven eighths of a lease or more. A new transaction that asks the same takes over the save that is under way.

**Tests.** `SlowDisk.*`.

**Cost.** On such disks a lease is a few seconds shorter than `lease_s`.

**Still open.** With the fix, the tester's script no longer faults the new phone. The phone that reconnects still gave up after 5 s, and had its ACK after 11.2 s. That was not traced.
By reading, its save waits behind another write, such as the note of the table's era, and two syncs take 5.2 s.
