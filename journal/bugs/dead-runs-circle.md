# The standings of a border's dead runs circled without end

**Found by** the core tester (a model). Real daemons sent megabytes of standings. In the simulator those also used up the links' budgets, and the flood stopped.

**Cause.** A router keeps four runs of a border. One that had been cut off through several restarts brought back older ones. Each pushed out another, and so was news again every time it came round a cycle of links.

**Fix.** A standing that takes another's place is passed on only once its router is in reach. Dead runs therefore cross one link and stop. That holds for the bound on all standings too.

**The option that lost.** Keeping the same four everywhere needs an order of runs. Their ids have none after a fresh start, and routers disagree on when each was lost.

**Cost.** From a border's fifth start in a day, its first standing goes no faster than its route.

**Test.** `DeadRunsThatAReturningRouterBringsDoNotCircle`.
