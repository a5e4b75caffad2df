# The table's copy starved the lease file

**Found by** a soak on real daemons, and traced by its tester (a model). With syncs of 2.6 s, seven of eight new phones waited 22 s or more.

**Cause.** The copy was synced whenever any lease in the district had changed, and so took every other turn of the disk. A save then took two syncs, and was given up at 5 s.

**Fix.** No copy is written while the lease file is busy, and the copy takes one turn in eight at most. A save that still queues behind it gets 5 s more. The same eight phones then waited 2.7 to 5.1 s, in one run.
A turn is the quicker of the last two writes, so that one pause of the router does not stop the copy for a minute.

**Cost.** On a disk whose syncs take over 0.25 s, the copy is more than 2 s behind.

**A side that loses power.** It forgot the leases that it had heard of since its last copy. The copy is now written at once when a router goes out of reach, on credit from the same budget, so the average rate is unchanged.
A power cut that comes before the cut is noticed still takes up to 2 s of other routers' leases from that side, until the merge. Their granters and witnesses have them, and a router has 5 s in which to know a lease.
To close that gap would need a write for each batch of the flood, which was put at 3.5 GB of flash a day.

**Tests.** `SlowSyncs.*`, `TenRouters.WriteTheirCopiesAtOnceWhenOneOfThemIsLost` and `TenRouters.GetBackAtTheMergeALeaseThatTheyHadNoTimeToWrite`.
