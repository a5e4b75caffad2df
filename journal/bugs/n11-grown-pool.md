# N11: growing the pool while a part was cut off made duplicates

**Found by** the operator tester (a model).

**Cause.** Seats depend on the pool's size, so every arc moved. The part that had not switched went on using its old arcs, and the rest handed them out.

**Fix.** The lease file keeps the size at which the ring was last agreed. After growth, each router is the former owner of its old arc until it has been seen with the new pool, as in N10.

**Rejected.** Seats that do not move as the pool grows. They would all have moved once, at the upgrade from 0.3.0.

**Still so.** 0.3.0 saved no size. So the switch that installs this release should not also grow the pool, unless every router is in reach.

**Test.** `GrownPool.TheAbsentRoutersOldArcIsLeftAloneThroughARestart`. The tester's script needs `switch --force` now, since half its routers are cut off, and holds with it.
