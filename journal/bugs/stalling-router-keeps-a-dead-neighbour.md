# A router that kept stalling never gave up a dead neighbour

**Found by** a model that traced `storm --routers 200 --phones 20000 --seconds 29 --slow 100 --seed 1041` in the simulator.

**How it showed.** The busiest router ran 98% of the time. It gave up a neighbour 14 s after that had lost power. Until then it took no locations of the routers behind that one,
so tables still differed 12 s after the run.

**Cause.** A stall of over 420 ms begins the check of every link again, and with it the 3 s after which a silent neighbour is given up regardless. Turns that long, one after another, never let a check end.

**Fix.** Those 3 s count from the first doubt. In that run the neighbour is given up after 3.2 s, and the tables agree. The overload itself still breaks `roam_reached`, 512 times against 521.

**Cost.** None known.

**Test.** `Neighbours.ARouterThatKeepsStallingGivesUpOnlyADeadOne`, which fails on all of its 20 seeds without the fix.
