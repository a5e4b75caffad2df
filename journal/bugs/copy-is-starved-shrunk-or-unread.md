# The table's copy was starved, shrunk or left unread

**Found by** a tester (a model), on real daemons, in three ways. Each time a phone with a firm lease got another address at a cut-off router.

| How it showed | Cause | Fix |
|---|---|---|
| With 70 reconnections a second and syncs of 80 ms, a pier forgot leases that were up to 16 s old. With syncs of 1 s, a quiet one forgot those of 8 s. | The write put itself off while the lease file was busy, and for seven turns of eight, with no bound. | It yields only until its deadline, which leaves room for a save's sync and its own. The loss of a router ends the wait too. |
| A second power cut lost about 2,000 saved renewals of 6,000. | A record that would displace one from a lease file waits in memory until it is published. The file was meanwhile replaced with the table. | Those records are written with the table's, in appends too. |
| A disk that was mounted a second late had 300 leases in its copy, and the router was ready with none. | Only a write looked for another copy, and an empty table is not written. | Finding another lease file has the copy read again, and a router that is starting waits for that. |

**The same mistakes elsewhere,** found by reading:

- A lease file that was replaced before the router had caught up lost its eras, without which the copy cannot be dated. That happened at once when a disk came late.
- A write of the copy could find a late disk before the lease file did. It could then date nothing, and replaced that copy. It now leaves it until the lease file is found, or for a minute.
- A router that took a late disk's id started again without the copy, which its first run had taken. And a tester (a model) showed that a disk could come between the reading of the copy and that of the lease file. Each run now reads the copy second.

**Cost.** On a disk whose syncs take 0.5 to 1 s, a save can wait behind the copy, and so take two syncs.

**The fix caused a bug,** found by a tester (a model). At first the deadline held for syncs of up to 2.1 s. At 1.9 s a new phone's three saves then each took two syncs, and 22 to 33 of 80 phones waited over 10 s (`SlowSyncs.ThatAreNoFaultStillPutSavesFirst`).

**Not fixed.** With syncs of over 1 s, two writes and the saves before them outlast the 5 s, and phones would wait for too long.
There the copy still takes [one turn in eight](copy-starves-the-lease-file.md), and yields for 16 at most.

**Tests.** `BusyDisk.StillHasALeaseOfFiveSecondsAgoWhenPowerFails`, `SlowCopy.HasALeaseOfFiveSecondsAgoIfPowerFailsAtTheCut` and `FarCopy.*`. The last two items of the list have none.
