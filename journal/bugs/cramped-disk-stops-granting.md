# A disk with room for leases saved none

**Found by** the table's tester and the tester of suspects (both models), on real daemons.

| How it showed | Cause | Fix |
|---|---|---|
| On a disk too small to replace the lease file, one stall stopped all granting. | Only a replacement could remove a save that had been given up. | An entry takes it back. |
| So did one restart. | The router noted its whole arc again, and every save failed with those notes. | It writes nothing that the file has. After a failure it tries the saves alone, with the endings that freed their addresses. |
| The history filled the disk, for good. | It kept no reserve. | It leaves room to replace the lease file, and removes its oldest files for that. It removes none if that would not be enough. |

A save that finds the disk full also removes the table's copy and an update's bundle.

**Tests.** `SmallDisk.*`, and `test_history_gives_way.py`.

**Cost.** On a small disk, the history is shorter than `history_days`, and has a gap of seconds where it makes room. Release 0.5.0 does not know the entry that takes a save back, and reads such a lease as granted.
