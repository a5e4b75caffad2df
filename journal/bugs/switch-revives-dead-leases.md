# A planned switch revived firm leases that had just run out

**Found by** the operator tester (a model), on real daemons.

**How it showed.** Eight leases of 30 s ran out, and ten routers switched 14 s later. The leases were then firm again with 16 s left, and `find` and `history` named phones that had gone.

**Cause.** A lease file's clocks move only with a write, and a quiet router writes seldom. A stop saved only what was waiting. When all routers stopped together, nobody knew how much time had passed since the last write.

**Fix.** A clean stop or a switch replaces the lease file once more, with the clocks as they are. The eras in it also date the disk of a router that was off.
A router that has known no lease skips that. So does one whose disk is failing, and one that has not caught up, whose table may lack the file's clocks.

**Cost.** One more replacement of the file at each stop. A stop waits for a disk that has hung since the last write, as it already did for one that hung in a write.

**Left.** After a power cut, and after a switch from 0.3.0, the time since the last write is still lost (`dead-lease-after-every-router-was-off`). So is the time for which all daemons are down.

**Tests.** `StopOfEveryRouter.*`.
